//! What a client names is kept for as long as it watches, so its size is bounded.

use crate::harness::*;

#[tokio::test]
async fn an_overlong_name_namespace_or_owner_is_refused_before_an_edge_follows_it() {
    let mut cluster = Cluster::start(1, 0).await;
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    for (length, status) in [(1024, 200), (1025, 400)] {
        let name = "a".repeat(length);
        for path in [
            format!("/api/v1/watch/namespaces/default/services/{name}"),
            format!("/api/v1/namespaces/{name}/services"),
            format!("/api/v1/pods?fieldSelector=spec.nodeName={name}"),
        ] {
            let answer = cluster.caches[0].http().try_send("GET", &path).await;
            assert_eq!(answer.unwrap().status(), status);
        }
    }
}

#[tokio::test]
async fn a_watch_with_thousands_of_label_values_takes_less_than_its_allowance() {
    const WATCHES: u64 = 500;
    let cluster = Cluster::start(1, 1).await;
    let (cache, http) = (&cluster.caches[0], cluster.caches[0].http());
    let values = Vec::from_iter((0..4000).map(|nth| format!("{nth:x}"))).join(",");
    let path = format!("/api/v1/pods?watch=1&labelSelector=a+in+({values})");
    let (mut watches, idle) = (Vec::new(), cache.peak_memory_bytes());
    for _ in 0..WATCHES {
        watches.push(http.watch(&path).await);
    }
    let each = (cache.peak_memory_bytes() - idle) / WATCHES;
    assert!(each < 128 << 10, "{each} bytes");
}
