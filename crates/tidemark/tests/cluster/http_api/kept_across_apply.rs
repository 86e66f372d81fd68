//! Nothing that was decoded under one catalog is used under the next.

use super::definitions::*;
use super::*;
use crate::harness::{Cluster, until};

/// Writes to another collection until all that was written before has left the cache's window.
async fn let_window_pass(cluster: &Cluster) {
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let write = async || store.put("/registry/leases/default/l", "{}").await;
    let first = write().await;
    until("the window to move on", async || {
        write().await;
        cache.metric("tidemark_cache_window_floor").await > first as f64
    })
    .await;
}

#[tokio::test]
async fn a_late_page_is_right_after_its_collection_has_got_another_field() {
    let builder = Cluster::builder().stores(1).caches(1);
    let cluster = builder.cache_args(&["--window-age", "1s"]).start().await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let good = r#"{"metadata":{"labels":{"app":"x"}},"host":"n1"}"#;
    for (name, value) in [("a", good), ("b", good), ("c", good)] {
        let key = format!("/registry/example.com/tasks/a/{name}");
        store.put(&key, value).await;
    }
    store.put("/registry/example.com/tasks/b/d", "junk").await;
    apply(&cluster, "").await;
    let first = http.json(&format!("{TASKS}?limit=1")).await;
    let token = first["metadata"]["continue"].as_str().unwrap();
    let rest = format!("{TASKS}?continue={token}");
    let labelled = format!("{rest}&limit=1&labelSelector=app=x");
    let_window_pass(&cluster).await;
    assert_eq!(http.names(&labelled).await, ["b"]);

    apply(&cluster, "selectable = ['wish']").await;
    http.json(PODS).await;
    let_window_pass(&cluster).await;
    expect_status(&http.get(&rest).await, 500);
    assert_eq!(http.names(&labelled).await, ["b"]);
}

#[tokio::test]
async fn a_running_cache_judges_an_object_without_a_spec_by_the_owner_that_is_declared_now() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    for _ in 0..2 {
        store.put("/registry/example.com/tasks/a/draft", "{}").await;
    }
    http.json(PODS).await;
    apply(&cluster, "").await;
    // This waits for the whole copy, so that no slice answers the next read.
    http.json("/api/v1/namespaces").await;
    assert_eq!(http.names(TASKS).await, ["draft"]);
}
