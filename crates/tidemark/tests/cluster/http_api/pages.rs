//! Lists in pages.

use super::*;
use crate::harness::{Cluster, Http};

/// Follows `first` to the end, asking `caches` in turn, and returns every page's names.
async fn pages_from(first: Value, path: &str, caches: &[Http]) -> Vec<String> {
    let names = |page: &Value| {
        page["items"]
            .as_array()
            .unwrap()
            .iter()
            .map(name_of)
            .collect()
    };
    let (revision, mut pages, mut page) = (revision_of(&first), vec![names(&first)], first);
    while let Some(token) = page["metadata"]["continue"].as_str() {
        let cache = &caches[pages.len() % caches.len()];
        page = cache.json(&format!("{path}&continue={token}")).await;
        assert_eq!(revision_of(&page), revision);
        pages.push(names(&page));
    }
    pages
}

/// k3s-io/k3s#10023
#[tokio::test]
async fn pages_come_from_one_snapshot_on_any_cache_or_expire() {
    let cluster = Cluster::start(1, 2).await;
    let store = cluster.stores[0].etcd();
    let caches = [cluster.caches[0].http(), cluster.caches[1].http()];
    for name in ["e", "b", "d", "a", "c"] {
        store.put_pod(name, "n1").await;
    }
    let path = &format!("{PODS}?limit=2");
    let first = caches[0].json(path).await;
    assert_eq!(first["metadata"]["remainingItemCount"], 3);

    store.delete(&pod_key("d")).await;
    store.put_pod("bb", "n1").await;
    assert_eq!(
        pages_from(first.clone(), path, &caches).await,
        ["ab", "cd", "e"]
    );

    // A restarted cache has never held that snapshot, and goes back through the store's history.
    cluster.caches[1].restart().await;
    assert_eq!(
        pages_from(first.clone(), path, &caches).await,
        ["ab", "cd", "e"]
    );

    store.compact(store.put_pod("f", "n1").await).await;
    cluster.stores[0].restart().await;
    cluster.caches[1].restart().await;
    let token = first["metadata"]["continue"].as_str().unwrap();
    let expired = caches[1].get(&format!("{path}&continue={token}")).await;
    expect_status(&expired, 410);
    assert_eq!(expired.json()["reason"], "Expired");
}

#[tokio::test]
async fn pages_under_a_selector_hold_only_its_matches() {
    let cluster = Cluster::start(1, 1).await;
    let (store, caches) = (cluster.stores[0].etcd(), [cluster.caches[0].http()]);
    for selector in [
        "fieldSelector=spec.nodeName=n1",
        "labelSelector=app=x",
        "labelSelector=app!=y",
    ] {
        for name in "abcdefghi".chars() {
            let (node, app) = if "acdgh".contains(name) {
                ("n1", "x")
            } else {
                ("n2", "y")
            };
            put_labelled(&store, &name.to_string(), node, app).await;
        }
        let path = &format!("{PODS}?limit=2&{selector}");
        let first = caches[0].json(path).await;
        assert!(first["metadata"]["remainingItemCount"].is_null());

        put_labelled(&store, "g", "n2", "y").await;
        put_labelled(&store, "e", "n1", "x").await;
        assert_eq!(
            pages_from(first, path, &caches).await,
            ["ac", "dg", "h"],
            "{selector}"
        );
    }
}

#[tokio::test]
async fn a_token_from_another_store_has_expired_even_where_its_revision_exists() {
    let (one, other) = tokio::join!(Cluster::start(1, 1), Cluster::start(1, 1));
    for cluster in [&one, &other] {
        for name in ["a", "b"] {
            cluster.stores[0].etcd().put_pod(name, "n1").await;
        }
    }
    let first = one.caches[0].http().json(&format!("{PODS}?limit=1")).await;
    let token = first["metadata"]["continue"].as_str().unwrap();
    expect_status(
        &other.caches[0]
            .http()
            .get(&format!("{PODS}?continue={token}"))
            .await,
        410,
    );
}
