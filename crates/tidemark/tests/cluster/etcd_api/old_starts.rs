//! A cache's short window ends no watch that has missed nothing.

use tidemark_proto::etcdserverpb::*;

use super::{bytes, put_of, revisions, txn_of, watch_of};
use crate::harness::{Cluster, Etcd, Node, Watch, until};

async fn with_a_short_window() -> Cluster {
    let builder = Cluster::builder().cache_args(&["--window-age=1s"]);
    builder.start().await
}

async fn open(etcd: &Etcd, request: WatchCreateRequest) -> Watch {
    let mut watch = etcd.try_watch_stream().await.unwrap();
    watch.create(request);
    assert!(watch.next().await.created);
    watch
}

fn watch_of_key(key: &str, start_revision: i64) -> WatchCreateRequest {
    WatchCreateRequest {
        key: bytes(key),
        start_revision,
        ..Default::default()
    }
}

async fn until_the_window_starts_after(cache: &Node, revision: i64) {
    until("the window to move on", async || {
        cache.metric("tidemark_cache_window_floor").await > revision as f64
    })
    .await;
}

/// Moves the window past everything that has been written so far.
async fn outlast_the_window(cluster: &Cluster) {
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let first = store.put("/registry/busy/a", "").await;
    cache.reached(first).await;
    store.put("/registry/busy/a", "").await;
    store.put("/registry/busy/a", "").await;
    until_the_window_starts_after(cache, first).await;
}

/// Go's `Election.Observe` watches from the revision of its read.
#[tokio::test(flavor = "multi_thread")]
async fn the_current_revision_can_be_watched_however_old_or_large_it_is() {
    for limit in ["--window-age=1s", "--window-bytes=1KB"] {
        let cluster = Cluster::builder().cache_args(&[limit]).start().await;
        let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
        let value = "x".repeat(10_000);
        let both = txn_of(["/registry/e/a", "/registry/e/b"].map(|key| put_of(key, &value)));
        let mut head = 0;
        for _ in 0..3 {
            let written = store.kv().txn(both.clone()).await.unwrap().into_inner();
            head = written.header.unwrap().revision;
        }
        until_the_window_starts_after(cache, head - 2).await;
        let mut watch = cache.etcd().watch("/registry/e/", head).await;
        assert_eq!(revisions(&watch.events(2).await), [head; 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_resumes_from_before_the_window_only_if_its_keys_were_quiet() {
    let cluster = with_a_short_window().await;
    let (store, cache) = (cluster.stores[0].etcd(), cluster.caches[0].etcd());
    store.put("/registry/lock/holder", "").await;
    store.put("/registry/deleted/a", "").await;
    let start = store.put("/registry/rewritten/a", "").await + 1;
    store.put("/registry/rewritten/a", "").await;
    store.delete("/registry/deleted/a").await;
    store.put("/registry/fleeting/a", "").await;
    store.delete("/registry/fleeting/a").await;
    outlast_the_window(&cluster).await;

    for directory in ["rewritten", "deleted", "fleeting"] {
        let key = watch_of_key(&format!("/registry/{directory}/a"), start);
        for request in [key, watch_of(&format!("/registry/{directory}/"), start)] {
            let response = open(&cache, request).await.next().await;
            assert!(response.canceled && response.compact_revision > start);
        }
    }
    let mut of_absent_key = open(&cache, watch_of_key("/registry/lock/next", start)).await;
    let mut of_key = open(&cache, watch_of_key("/registry/lock/holder", start)).await;
    let mut of_prefix = open(&cache, watch_of("/registry/lock/", start)).await;
    let released = store.delete("/registry/lock/holder").await;
    let taken = store.put("/registry/lock/next", "").await;
    assert_eq!(revisions(&of_key.events(1).await), [released]);
    assert_eq!(revisions(&of_absent_key.events(1).await), [taken]);
    assert_eq!(revisions(&of_prefix.events(2).await), [released, taken]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_resumes_on_a_cache_that_started_later_unless_the_store_has_compacted() {
    let cluster = with_a_short_window().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let compacted_start = store.put("/registry/lock/holder", "").await + 1;
    store.put("/registry/busy/a", "").await;
    let start = store.put("/registry/busy/a", "").await;
    store.compact(start).await;
    store.put("/registry/busy/a", "").await;
    cache.restart().await;
    outlast_the_window(&cluster).await;

    let from = |start| watch_of_key("/registry/lock/holder", start);
    let mut watch = open(&cache.etcd(), from(start)).await;
    let refused = open(&cache.etcd(), from(compacted_start))
        .await
        .next()
        .await;
    assert!(refused.canceled);
    let released = store.delete("/registry/lock/holder").await;
    assert_eq!(revisions(&watch.events(1).await), [released]);
}
