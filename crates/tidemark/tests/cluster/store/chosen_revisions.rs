//! A revision that the operator chooses need only be above those that were issued.

use super::new_history::{back_up, run_restore};
use super::*;

#[tokio::test]
async fn a_watcher_that_was_up_to_date_is_cancelled_after_a_restore_just_above_it() {
    let cluster = stores(1, &[]).await;
    let store = &cluster.stores[0];
    let file = back_up(&cluster).await;
    let next = store.etcd().put("/lost", "").await + 1;
    store.wipe();
    let flag = format!("--revision={next}");
    run_restore(&cluster, &file, &[&flag]).await.success();
    store.start();
    store.ready().await;
    store.etcd().put("/new", "").await;
    assert!(too_old(&store.etcd(), next).await > next);
}

#[tokio::test]
async fn the_same_holds_for_a_new_cluster() {
    let cluster = stores(1, &["--first-revision=500"]).await;
    let etcd = cluster.stores[0].etcd();
    etcd.put("/new", "").await;
    assert!(too_old(&etcd, 500).await > 500);
}

/// The revision that the operator names may have been the last of an earlier cluster.
#[tokio::test]
async fn no_cache_answers_a_read_at_the_revision_below_the_first() {
    let builder = Cluster::builder().store_args(&["--first-revision=500"]);
    let mut cluster = builder.start().await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    let first_cache = cluster.caches[0].proxied_etcd_url.clone();
    cluster.add_cache(&first_cache, &[]).start();
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    for (revision, exists) in [(501, true), (500, false)] {
        for node in [&cluster.stores[0], &cluster.caches[0], &cluster.caches[1]] {
            let read = pb::RangeRequest {
                key: pod_key("a").into(),
                revision,
                ..Default::default()
            };
            let refusal = node.etcd().try_range(read).await.err();
            let expected = (!exists).then_some(tonic::Code::OutOfRange);
            assert_eq!(refusal.map(|it| it.code()), expected, "{}", node.name);
        }
        let path = format!(
            "/api/v1/pods?fieldSelector=spec.nodeName=n1&resourceVersionMatch=Exact&resourceVersion={revision}"
        );
        for cache in &cluster.caches {
            let status = cache.http().get(&path).await.status;
            assert_eq!(status, if exists { 200 } else { 410 }, "{}", cache.name);
        }
    }
}
