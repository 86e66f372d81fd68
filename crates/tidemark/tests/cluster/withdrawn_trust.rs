//! Nobody keeps or borrows a right that they do not have now.

use std::fs;

use tidemark_net::pki::{Authority, Subject};
use tidemark_net::{Role, SecurityArgs};

use crate::harness::*;

const PODS: &str = "/api/v1/pods";

#[tokio::test]
async fn a_watch_ends_once_its_authority_is_removed() {
    let cluster = Cluster::builder().tls().caches(0).start().await;
    let (store, trusted) = (&cluster.stores[0], cluster.path().join("pki/ca.crt"));
    let former = Authority::open_or_create(&cluster.path().join("former")).unwrap();
    let reader = former
        .issue(&Subject::client("ann", &[Role::Admin]))
        .unwrap();
    let own = fs::read_to_string(&trusted).unwrap();
    let other = fs::read_to_string(reader.ca.as_ref().unwrap()).unwrap();
    fs::write(&trusted, own.clone() + &other).unwrap();
    let reader = SecurityArgs {
        ca: Some(trusted.clone()),
        ..reader
    };
    let reader = Etcd::new(&reader.load().unwrap(), &store.url);
    until("it is trusted", async || reader.try_get("/a").await.is_ok()).await;
    let (mut ended, mut kept) = (reader.watch("/", 0).await, store.etcd().watch("/", 0).await);

    fs::write(&trusted, own).unwrap();
    assert!(ended.try_next().await.is_err());
    store.etcd().put("/a", "").await;
    kept.events(1).await;
}

/// A full cache and an edge. Only the edge has the file of denied names, whose path is returned.
async fn cluster_with_denying_edge() -> (Cluster, std::path::PathBuf) {
    let mut cluster = Cluster::builder().tls().start().await;
    let denied = cluster.path().join("denied");
    fs::write(&denied, "").unwrap();
    cluster
        .add_edge(1, &["--denied", denied.to_str().unwrap()])
        .start();
    cluster.ready().await;
    (cluster, denied)
}

#[tokio::test]
async fn an_edge_takes_no_answer_from_a_denied_cache() {
    let (cluster, denied) = cluster_with_denying_edge().await;
    let edge = &cluster.caches[1];
    let list = async || edge.http().get("/api/v1/namespaces").await.status;
    until("the list is passed on", async || list().await == 200).await;
    fs::write(denied, &cluster.caches[0].name).unwrap();
    until("it is denied", async || {
        edge.metric("tidemark_denied_names").await == 1.0
    })
    .await;
    assert_eq!(list().await, 429);
}

#[tokio::test]
async fn a_name_is_denied_in_whatever_encoding_its_file_was_saved() {
    let (cluster, denied) = cluster_with_denying_edge().await;
    let utf16 = "\u{feff}ann\r\n".encode_utf16().flat_map(u16::to_le_bytes);
    for (name, file) in [
        ("zoë", b"# vol\xe9\nzo\xc3\xab\n".to_vec()),
        ("rené", b"ren\xe9\n".to_vec()),
        ("ann", utf16.collect()),
    ] {
        let credentials = cluster.credentials(&Subject::client(name, &[Role::Reader]));
        let list = async || {
            Http::new(&credentials, &cluster.caches[1].url)
                .try_get(PODS)
                .await
        };
        assert_eq!(list().await.unwrap().status, 200);
        fs::write(&denied, file).unwrap();
        until("it is denied", async || {
            list().await.is_ok_and(|it| it.status == 401)
        })
        .await;
    }
}

#[tokio::test]
async fn no_request_is_served_that_asks_to_act_as_another() {
    let cluster = Cluster::builder().tls().start().await;
    for path in [
        PODS,
        "/api/v1/namespaces",
        "/api/v1/pods?watch=1&timeoutSeconds=1",
        "/tidemark/top",
    ] {
        for header in ["impersonate-user", "impersonate-group"] {
            let client = cluster.caches[0].http().header(header, "dashboard");
            assert_eq!(client.get(path).await.status, 403, "{header} at {path}");
        }
    }
}

#[tokio::test]
async fn a_monitor_is_not_told_what_a_refusal_quotes() {
    let cluster = Cluster::builder().tls().start().await;
    let cache = &cluster.caches[0];
    let refusal = cache.etcd().try_put(&pod_key("payroll"), "hunter2").await;
    assert!(refusal.unwrap_err().message().contains("payroll"));
    let monitor = cluster.credentials(&Subject::client("monitor", &[Role::Monitor]));
    let report = eventually("the put is counted", async || {
        let report = Http::new(&monitor, &cache.url)
            .get("/tidemark/top")
            .await
            .text();
        report.to_lowercase().contains("put").then_some(report)
    })
    .await;
    assert!(!report.contains("payroll"), "{report}");
}
