//! A cache that compaction has overtaken fills again, and lets other caches resume its watchers.

use serde_json::Value;
use tonic::Code;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";

fn resume(revision: i64) -> String {
    format!("{PODS}?watch=true&allowWatchBookmarks=true&resourceVersion={revision}")
}

/// Resumes on `cache` for as long as it ends the watch cleanly, as an informer would. Returns the
/// first event. A bookmark would vouch for a revision that this cache knows nothing of.
async fn insist(cache: &Node, revision: i64) -> Value {
    eventually("an event", async || {
        let response = cache.http().try_send("GET", &resume(revision)).await;
        let (head, body) = response.unwrap().into_parts();
        if head.status == 429 {
            return None;
        }
        let mut watch = Events::from(body);
        if let Some(event) = watch.try_next().await.unwrap() {
            assert_ne!(event["type"], "BOOKMARK");
            return Some(event);
        }
        assert_eq!(head.headers["connection"], "close");
        None
    })
    .await
}

/// Writes `b`, `c`, `d` and `e` while the first cache is cut off, and compacts at `c`. The others
/// keep up. Returns the revision of `c`.
async fn overtake(cluster: &Cluster) -> i64 {
    let store = cluster.stores[0].etcd();
    let refills = async || {
        cluster.caches[0]
            .metric("tidemark_cache_refills_total")
            .await
    };
    let before = refills().await;
    cluster.isolate(&cluster.caches[0], Link::Cut);
    store.put_pod("b", "n1").await;
    let compacted = store.put_pod("c", "n1").await;
    store.put_pod("d", "n1").await;
    store.put_pod("e", "n1").await;
    for cache in &cluster.caches[1..] {
        cache.http().names(PODS).await;
    }
    store.compact(compacted).await;
    cluster.heal();
    until("the refill", async || refills().await > before).await;
    compacted
}

#[tokio::test]
async fn its_watchers_are_sent_away_and_go_on_elsewhere_without_a_gap() {
    let cluster = Cluster::start(1, 2).await;
    let (lagging, other) = (&cluster.caches[0], &cluster.caches[1]);
    let start = cluster.stores[0].etcd().put_pod("a", "n1").await;
    let mut watch = lagging.http().stream(PODS).await;
    assert_eq!(watch.initial_state().await.1, start);
    let mut etcd_watch = lagging.etcd().watch("/registry/", start + 1).await;
    overtake(&cluster).await;

    let mut last = Value::Null;
    while let Some(event) = watch.try_next().await.unwrap() {
        assert_eq!(event["type"], "BOOKMARK", "{event}");
        last = event;
    }
    assert_eq!(revision_of(&last["object"]), start);
    let mut resumed = other.http().watch(&resume(start)).await;
    for name in ["b", "c", "d", "e"] {
        assert_eq!(name_of(&resumed.next_change().await["object"]), name);
    }
    let ending = etcd_watch.try_next().await.unwrap_err();
    assert_eq!(ending.code(), Code::Unavailable, "{ending}");
}

#[tokio::test]
async fn alone_it_resumes_whom_the_store_still_covers_and_tells_the_rest_too_old() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let start = store.etcd().put_pod("a", "n1").await;
    cache.http().names(PODS).await;
    let compacted = overtake(&cluster).await;

    assert_eq!(insist(cache, start).await["object"]["code"], 410);
    assert_eq!(name_of(&insist(cache, compacted).await["object"]), "d");
    let mut etcd_watch = cache.etcd().watch("/registry/", start + 1).await;
    assert!(etcd_watch.next().await.compact_revision > start);
}

#[tokio::test]
async fn its_window_can_be_extended_in_a_history_that_replaced_another() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    store.etcd().put_pod("a", "n1").await;
    let backup = crate::store::new_history::back_up(&cluster).await;
    crate::store::new_history::restore(&cluster, &backup).await;
    until("the refill", async || {
        cache.metric("tidemark_cache_refills_total").await == 2.0
    })
    .await;
    let compacted = overtake(&cluster).await;
    assert_eq!(name_of(&insist(cache, compacted).await["object"]), "d");
}

#[tokio::test]
async fn a_watch_that_waited_through_it_and_began_in_the_new_window_stays() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let http = cache.http();
    cluster.isolate(cache, Link::Cut);
    let (mut watch, _) = tokio::join!(http.stream(PODS), async {
        until("the request to wait", async || {
            cache.metric("tidemark_cache_waiting_reads").await > 0.0
        })
        .await;
        overtake(&cluster).await
    });
    watch.initial_state().await;
    // A watch asks whether it should leave each time that a bookmark is due.
    for _ in 0..2 {
        assert_eq!(watch.next().await["type"], "BOOKMARK");
    }
    store.put_pod("later", "n1").await;
    assert_eq!(name_of(&watch.next_change().await["object"]), "later");
}
