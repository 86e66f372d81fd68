//! Revisions of several events, inside which a connection can break.

use super::*;
use crate::harness::{Cluster, Link, eventually, until};

/// Writes these pods in one revision.
async fn put_together(store: &Etcd, pods: &[(&str, &str)]) -> i64 {
    let pair = |&(name, node)| (pod_key(name), pod(name, node).to_string());
    store.put_all(pods.iter().map(pair)).await
}

#[tokio::test]
async fn a_watch_from_a_revision_of_several_of_its_events_is_too_old() {
    let cluster = Cluster::start(1, 2).await;
    let store = cluster.stores[0].etcd();
    let split = put_together(&store, &[("a", "n1"), ("b", "n1"), ("c", "n2")]).await;
    let later = put_together(&store, &[("d", "n2"), ("e", "n3")]).await;
    // One cache saw that revision go by, and the other has to fetch it.
    cluster.caches[1].restart().await;

    for http in cluster.caches.iter().map(|cache| cache.http()) {
        for selector in ["", "fieldSelector=spec.nodeName=n1"] {
            let mut watch = http.watch(&watch_path(split, selector)).await;
            let message = expect_error(&mut watch, 410).await;
            assert!(message.contains("several"), "{message}");
        }
        for (node, name) in [("n2", "d"), ("n3", "e")] {
            let selector = format!("fieldSelector=spec.nodeName={node}");
            let mut watch = http.watch(&watch_path(split, &selector)).await;
            expect_change(&mut watch, "ADDED", name, later).await;
        }
    }
}

#[tokio::test]
async fn a_cache_that_lags_judges_the_revision_when_it_gets_there() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let next = store.revision().await + 1;
    let path = watch_path(next, "allowWatchBookmarks=true");
    let mut watch = cache.http().watch(&path).await;
    assert_eq!(
        put_together(&store, &[("a", "n1"), ("b", "n1")]).await,
        next
    );
    store.put_pod("c", "n1").await;
    assert_eq!(watch.next().await["object"]["code"], 410);
}

#[tokio::test]
async fn lists_and_bookmarks_of_an_idle_store_name_a_revision_that_any_cache_resumes() {
    let cluster = Cluster::start(1, 2).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    // `None` if the cache gave up on its own write, as it may once the disk has taken a second over it.
    let resume_point = async |way| {
        let start = store.put_pod("first", "n1").await;
        let path = watch_path(start, "allowWatchBookmarks=true");
        let live = match way {
            "bookmark" => Some(http.watch(&path).await),
            _ => None,
        };
        let split = put_together(&store, &[("a", "n1"), ("b", "n1")]).await;
        cluster.caches[0].reached(split).await;
        if way == "compacted" {
            store.compact(split).await;
            cluster.caches[0].restart().await;
        }
        let failures = || {
            cluster.caches[0]
                .log()
                .matches("cannot write the key")
                .count()
        };
        let (asked, failed_before) = (std::time::Instant::now(), failures());
        let revision = match (way, live) {
            (_, Some(mut live)) => {
                expect_change(&mut live, "MODIFIED", "a", split).await;
                expect_change(&mut live, "MODIFIED", "b", split).await;
                revision_of(&live.next().await["object"])
            }
            ("stream", _) => http.stream(PODS).await.initial_state().await.1,
            ("any list", _) => revision_of(&http.json(&format!("{PODS}?resourceVersion=0")).await),
            _ => revision_of(&http.json(PODS).await),
        };
        if revision == split && way != "bookmark" && asked.elapsed().as_secs() >= 1 {
            let has_failed = || failures() > failed_before;
            let has_tried = async || store.revision().await > split || has_failed();
            until("that write to arrive or fail", has_tried).await;
            return None;
        }
        assert_eq!(revision, split + 1, "{way}");
        Some(revision)
    };
    for way in ["list", "any list", "stream", "bookmark", "compacted"] {
        let revision = eventually(way, async || resume_point(way).await).await;
        // Every later reader, on any cache, makes do with that one write.
        let other = cluster.caches[1].http();
        assert_eq!(revision_of(&other.json(PODS).await), revision);

        let mut watch = other.watch(&watch_path(revision, "")).await;
        let next = store.put_pod("a", "n2").await;
        assert_eq!(next, revision + 1);
        expect_change(&mut watch, "MODIFIED", "a", next).await;
    }
}

#[tokio::test]
async fn a_revision_of_one_event_costs_no_write_even_on_a_restarted_cache() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let last = put_together(&store, &[("a", "n1"), ("b", "n2")]).await;
    cluster.caches[0].restart().await;
    let own = format!("{PODS}?fieldSelector=spec.nodeName=n1");
    assert_eq!(revision_of(&http.json(&own).await), last);
    let exact = format!("{PODS}?resourceVersion={last}&resourceVersionMatch=Exact");
    assert_eq!(revision_of(&http.json(&exact).await), last);
    assert_eq!(store.revision().await, last);
}

#[tokio::test]
async fn a_cache_that_cannot_write_lists_all_the_same_and_refuses_the_watch() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let split = put_together(&store, &[("a", "n1"), ("b", "n1")]).await;
    cache.reached(split).await;
    cluster.link(cache, &cluster.stores[0], Link::Frozen);
    let http = cache.http();
    let list = http.json(&format!("{PODS}?resourceVersion=0")).await;
    assert_eq!((revision_of(&list), versions(&list).len()), (split, 2));
    cluster.heal();
    cache.ready().await;
    expect_error(&mut http.watch(&watch_path(split, "")).await, 410).await;
}

#[tokio::test]
async fn a_stopping_cache_leaves_its_watchers_at_a_revision_that_another_resumes() {
    let cluster = Cluster::start(1, 2).await;
    let store = cluster.stores[0].etcd();
    let mut watch = cluster.caches[0].http().stream(PODS).await;
    watch.initial_state().await;
    let split = put_together(&store, &[("a", "n1"), ("b", "n1")]).await;
    expect_change(&mut watch, "ADDED", "a", split).await;
    let (_, last) = tokio::join!(cluster.caches[0].stop(), async {
        let mut last = split;
        while let Some(event) = watch.try_next().await.unwrap() {
            last = revision_of(&event["object"]);
        }
        last
    });
    let mut watch = cluster.caches[1].http().watch(&watch_path(last, "")).await;
    let next = store.put_pod("c", "n1").await;
    expect_change(&mut watch, "ADDED", "c", next).await;
}

#[tokio::test]
async fn a_cache_that_is_killed_right_after_such_a_revision_has_sent_a_resume_point_with_it() {
    let cluster = Cluster::start(1, 2).await;
    let store = cluster.stores[0].etcd();
    let mut watch = cluster.caches[0].http().stream(PODS).await;
    watch.initial_state().await;
    let (split, first) = tokio::join!(put_together(&store, &[("a", "n1"), ("b", "n1")]), async {
        let first = watch.next_change().await;
        cluster.caches[0].kill();
        first
    });
    let mut last = revision_of(&first["object"]);
    while let Ok(Some(event)) = watch.try_next().await {
        last = revision_of(&event["object"]);
    }
    assert!(last > split);
    let mut watch = cluster.caches[1].http().watch(&watch_path(last, "")).await;
    let next = store.put_pod("c", "n1").await;
    expect_change(&mut watch, "ADDED", "c", next).await;
}

#[tokio::test]
async fn a_cache_whose_own_write_has_failed_tries_again_unasked() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let split = put_together(&store, &[("a", "n1"), ("b", "n1")]).await;
    cache.reached(split).await;
    cluster.link(cache, &cluster.stores[0], Link::Frozen);
    cache
        .http()
        .json(&format!("{PODS}?resourceVersion=0"))
        .await;
    until("the failure", async || {
        cache.log().contains("cannot write the key")
    })
    .await;
    cluster.heal();
    until("the write", async || store.revision().await > split).await;
}
