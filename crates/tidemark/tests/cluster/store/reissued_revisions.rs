//! A revision that a lost history has issued is not taken for one of the present.

use super::new_history::{back_up, run_restore};
use super::*;
use crate::continuity::go_back;

async fn resume(cache: &Node, revision: i64) -> serde_json::Value {
    let path = format!("/api/v1/pods?watch=1&resourceVersion={revision}");
    cache.http().watch(&path).await.next_change().await
}

#[tokio::test]
async fn a_lone_store_on_an_old_disk_cancels_a_watch_from_beyond_its_revision() {
    let mut cluster = stores(1, &[]).await;
    cluster.add_cache(&cluster.stores[0].url.clone(), &[]);
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let kept = store.etcd().put_pod("kept", "n1").await;
    store.pause();
    let disk = store.copy_disk();
    store.resume();
    // More than the cache writes for itself as it starts.
    let lost = kept + 50;
    while store.etcd().put_pod("lost", "n1").await < lost {}
    store.kill();
    go_back(store, &disk).await;

    cache.start();
    cache.ready().await;
    let mut watches = Vec::new();
    for node in [store, cache] {
        for after in [kept, lost] {
            watches.push((after, node.etcd().watch("/registry/pods/", after + 1).await));
        }
    }
    while store.etcd().put_pod("new", "n1").await <= lost {}
    for (after, mut watch) in watches {
        assert_eq!(watch.next().await.canceled, after == lost);
    }
}

#[tokio::test]
async fn a_cache_refuses_a_revision_that_it_has_seen_two_restores_issue() {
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
    restore_and_put("new").await;
    put_until(1100).await;
    assert_eq!(resume(cache, 1050).await["object"]["code"], 410);
    assert_eq!(resume(cache, 1090).await["type"], "MODIFIED");
}
