//! A revision that a lost history has issued is not taken for one of the present.

use super::new_history::{back_up, run_restore};
use super::*;

async fn resume(cache: &Node, revision: i64) -> serde_json::Value {
    let path = format!("/api/v1/pods?watch=1&resourceVersion={revision}");
    cache.http().watch(&path).await.next_change().await
}

#[tokio::test]
async fn a_restarted_lone_store_and_its_cache_let_a_watch_wait_for_its_revision() {
    let mut cluster = stores(1, &[]).await;
    cluster.add_cache(&cluster.stores[0].url.clone(), &[]);
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    store.kill();
    for node in [store, cache] {
        node.start();
        node.ready().await;
    }
    // More than the cache writes for itself as it starts.
    let start = store.etcd().put_pod("a", "n1").await + 50;
    let mut watches = Vec::new();
    for node in [store, cache] {
        watches.push(node.etcd().watch("/registry/pods/", start).await);
    }
    while store.etcd().put_pod("a", "n1").await < start {}
    for mut watch in watches {
        assert!(!watch.next().await.canceled);
    }
}

#[tokio::test]
async fn a_cache_refuses_a_revision_that_it_has_seen_two_restores_issue() {
    check_two_restores(false).await;
}

#[tokio::test]
async fn a_cache_refuses_a_reissued_revision_from_before_its_own_start() {
    check_two_restores(true).await;
}

async fn check_two_restores(restarts_cache: bool) {
    let cluster = Cluster::builder().counting_from_one().start().await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let file = back_up(&cluster).await;
    let restore_and_put = async |name: &str| {
        store.wipe();
        (run_restore(&cluster, &file, &["--revision=1000"]).await).success();
        store.start();
        store.ready().await;
        store.etcd().put_pod(name, "n1").await;
        until("the cache to follow", async || {
            matches!(cache.etcd().try_get(&pod_key(name)).await, Ok(Some(_)))
        })
        .await;
    };
    let put_until = async |revision: i64| {
        while store.etcd().put_pod("busy", "n1").await < revision {}
        cache.reached(revision).await;
    };
    restore_and_put("lost").await;
    put_until(1050).await;
    if restarts_cache {
        put_until(1060).await;
        cache.restart().await;
    }
    restore_and_put("new").await;
    put_until(1100).await;
    assert_eq!(resume(cache, 1050).await["object"]["code"], 410);
    assert_eq!(resume(cache, 1090).await["type"], "MODIFIED");
}

#[tokio::test]
async fn a_history_that_outlasts_an_overrule_can_be_watched_again() {
    let cluster = Cluster::start(3, 1).await;
    let (overruled, cache) = (&cluster.stores[0], &cluster.caches[0]);
    put_and_follow(overruled, cache, "first").await;
    cluster.stores[1..].iter().for_each(Node::kill);
    order(overruled, &["overrule", "--accept-data-loss"]).await;
    put_and_follow(overruled, cache, "lost").await;

    overruled.kill();
    overruled.wipe();
    cluster.stores.iter().for_each(Node::start_without_order);
    order(overruled, &["member", "disk-lost"]).await;
    assert_resumes(overruled, cache).await;
}

#[tokio::test]
async fn a_history_that_returns_after_a_mistaken_founding_can_be_watched_again() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    put_and_follow(store, cache, "first").await;
    store.kill();
    let volume = store.copy_disk();
    store.wipe();
    store.start_without_order();
    order(store, &["found"]).await;
    put_and_follow(store, cache, "lost").await;

    store.kill();
    store.restore_disk(&volume);
    store.start();
    assert_resumes(store, cache).await;
}

async fn put_and_follow(store: &Node, cache: &Node, name: &str) -> i64 {
    let value = pod(name, "n1").to_string();
    let revision = store.etcd().put_eventually(&pod_key(name), value).await;
    until("the cache to follow", async || {
        matches!(cache.etcd().try_get(&pod_key(name)).await, Ok(Some(_)))
    })
    .await;
    revision
}

async fn order(store: &Node, words: &[&str]) {
    let command = [words, &["--endpoints", &store.url]].concat();
    until("the member to take the order", async || {
        tidemark(&command).await.succeeded
    })
    .await;
}

async fn assert_resumes(store: &Node, cache: &Node) {
    put_and_follow(store, cache, "second").await;
    let listed = put_and_follow(store, cache, "third").await;
    put_and_follow(store, cache, "fourth").await;
    assert_eq!(resume(cache, listed).await["type"], "ADDED");
}
