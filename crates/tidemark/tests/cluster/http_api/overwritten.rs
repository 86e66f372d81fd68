//! Every cache and edge agrees on whom it concerns when an object is overwritten with something else.

use super::*;
use crate::harness::{Cluster, start_as_if_on_etcd};

const NOT_THAT_POD: [&str; 6] = [
    "{}",
    r#"{"spec":"{}"}"#,
    r#"{"kind":"ConfigMap","metadata":{"labels":{"app":"shop"}}}"#,
    r#"{"apiVersion":"v2","spec":{}}"#,
    r#"{"metadata":{"name":"else"},"spec":{"nodeName":"elsewhere"}}"#,
    r#"{"metadata":{"labels":{"tier":2}},"spec":{}}"#,
];

fn on_node(nth: usize) -> String {
    format!("{PODS}?fieldSelector=spec.nodeName=n{nth}")
}

/// Gives each sort of value a pod on a node of its own, and writes it over that pod twice.
async fn overwrite_pods(store: &Etcd, prefix: &str) -> i64 {
    for (nth, value) in NOT_THAT_POD.into_iter().enumerate() {
        let key = format!("/registry/{prefix}/default/p{nth}");
        let good = json!({"spec": {"nodeName": format!("n{nth}")}});
        for value in [&good.to_string(), value, value] {
            store.put(&key, value).await;
        }
    }
    let never_bound = format!("/registry/{prefix}/other/waiting");
    store.put(&never_bound, "{}").await;
    store.put(&never_bound, "{}").await
}

async fn assert_only_their_nodes_fail(cluster: &Cluster) {
    for cache in &cluster.caches {
        let http = cache.http();
        for nth in 0..NOT_THAT_POD.len() {
            let message = expect_status(&http.get(&on_node(nth)).await, 500);
            assert!(message.contains(&format!("default/p{nth}")), "{message}");
        }
        assert!(http.names(&on_node(99)).await.is_empty());
        assert_eq!(
            http.names("/api/v1/namespaces/other/pods").await,
            ["waiting"]
        );
    }
}

fn declare(cluster: &Cluster, collections: &str) -> String {
    let path = cluster.path().join("collections.toml");
    std::fs::write(&path, collections).unwrap();
    path.to_str().unwrap().to_owned()
}

#[tokio::test]
async fn an_overwritten_pod_fails_its_node_alone_under_any_prefix_and_after_compaction() {
    for prefix in ["pods", "workloads"] {
        let mut cluster = Cluster::start(1, 0).await;
        let pods = "[[collection]]\nplural = 'pods'\nowner = 'spec.nodeName'";
        let file = declare(&cluster, &format!("{pods}\nprefix = '{prefix}'"));
        let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
        let arguments = ["--collections", &file];
        cluster.add_cache(&url, &arguments).start();
        cluster.ready().await;
        store.compact(overwrite_pods(&store, prefix).await).await;
        cluster.add_cache(&url, &arguments).start();
        cluster.add_edge(1, &arguments).start();
        cluster.ready().await;
        assert_only_their_nodes_fail(&cluster).await;
    }
}

#[tokio::test]
async fn in_front_of_etcd_the_history_tells_whom_an_overwritten_pod_concerns() {
    let cluster = start_as_if_on_etcd(&[]).await;
    overwrite_pods(&cluster.stores[0].etcd(), "pods").await;
    assert_only_their_nodes_fail(&cluster).await;
    cluster.caches[0].restart().await;
    assert_only_their_nodes_fail(&cluster).await;
}

#[tokio::test]
async fn an_edge_looks_up_whom_a_damaged_secret_concerns() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    for name in ["a", "b"] {
        let value = json!({"metadata": {"labels": {"app": name}}}).to_string();
        store
            .put(&format!("/registry/secrets/default/{name}"), value)
            .await;
    }
    store.put("/registry/secrets/default/a", "{").await;
    let file = declare(&cluster, "[[collection]]\nplural = 'secrets'");
    cluster.add_edge(0, &["--collections", &file]).start();
    cluster.ready().await;
    let (http, path) = (
        cluster.caches[0].http(),
        "/api/v1/secrets?labelSelector=app",
    );
    assert_eq!(http.names(&format!("{path}=b")).await, ["b"]);
    expect_status(&http.get(&format!("{path}=a")).await, 500);
}

#[tokio::test]
async fn an_edge_is_not_sent_one_nodes_damaged_pods_for_another_node() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let mut misnamed = pod("else", "n1");
    misnamed["padding"] = "x".repeat(100_000).into();
    store.put(&pod_key("bad"), misnamed.to_string()).await;
    store.put_pod("good", "n2").await;
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    let (edge, http) = (&cluster.caches[0], cluster.caches[0].http());
    let other = http.get(&on_node(2)).await;
    assert!(other.status == 200 && !other.headers.contains_key("warning"));
    assert!(edge.metric("tidemark_cache_slice_bytes").await < 50_000.0);
    expect_status(&http.get(&on_node(1)).await, 500);
    store.delete(&pod_key("bad")).await;
    assert!(http.names(&on_node(1)).await.is_empty());
}
