//! Where watches start, what they send as objects cross their selectors, and how they end.

use super::*;
use crate::harness::{Cluster, Link};

const NO_INITIAL_EVENTS: &str = "sendInitialEvents=false&resourceVersionMatch=NotOlderThan";

#[tokio::test]
async fn each_kind_of_watch_starts_where_it_asks_to() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let first = store.put_pod("a", "n1").await;
    let second = store.put_pod("b", "n1").await;

    let (a, b) = (("a", first), ("b", second));
    let mut watches = Vec::new();
    for (path, before) in [
        (format!("{PODS}?watch=true"), vec![a, b]),
        (watch_path(0, ""), vec![a, b]),
        (watch_path(first, ""), vec![b]),
        (watch_path(first, NO_INITIAL_EVENTS), vec![b]),
        (watch_path(second, ""), vec![]),
        (format!("{PODS}?watch=true&{NO_INITIAL_EVENTS}"), vec![]),
        ("/api/v1/watch/namespaces/default/pods/a".into(), vec![a]),
    ] {
        watches.push((http.watch(&path).await, before));
    }

    let third = store.put_pod("a", "n2").await;
    let fourth = store.delete(&pod_key("a")).await;
    for (mut watch, before) in watches {
        for (name, revision) in before {
            expect_change(&mut watch, "ADDED", name, revision).await;
        }
        expect_change(&mut watch, "MODIFIED", "a", third).await;
        expect_change(&mut watch, "DELETED", "a", fourth).await;
    }
}

/// Such a revision is from another history. To wait for it would skip every change until then.
#[tokio::test]
async fn a_watch_from_a_revision_that_the_store_has_not_reached_has_to_list_again() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    for options in ["", NO_INITIAL_EVENTS] {
        let next = store.put_pod("a", "n1").await + 1;
        let mut watch = http.watch(&watch_path(next, options)).await;
        store.put_pod("skipped", "n1").await;
        store.put_pod("later", "n1").await;
        let message = expect_error(&mut watch, 410).await;
        assert!(message.contains("has not reached"), "{message}");
    }
}

/// kubernetes/kubernetes#122805
#[tokio::test]
async fn a_streamed_list_of_an_empty_or_idle_collection_ends_with_a_fresh_bookmark() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    for held in 0..2 {
        for elsewhere in ["/registry/leases/default/l", "/outside/the/prefix"] {
            for revision in ["", "0", "1"] {
                let written = store.put(elsewhere, "{}").await;
                let mut stream = http
                    .stream(&format!("{PODS}?resourceVersion={revision}"))
                    .await;
                let (objects, bookmark) = stream.initial_state().await;
                assert_eq!((objects.len(), bookmark), (held, written));
            }
        }
        store.put_pod("a", "n1").await;
    }
}

/// kubernetes/kubernetes#58545
#[tokio::test]
async fn leaving_a_selector_is_a_deletion_of_the_last_match_at_the_revision_of_the_change() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let start = store.revision().await;
    let selectors = [
        "labelSelector=app=x",
        "labelSelector=app!=y",
        "fieldSelector=spec.nodeName=n1",
    ];
    let mut watches = Vec::new();
    for selector in selectors {
        watches.push((http.watch(&watch_path(start, selector)).await, 0));
    }

    let mut changes = vec![
        ("ADDED", "a", put_labelled(&store, "a", "n1", "x").await),
        ("ADDED", "b", put_labelled(&store, "b", "n1", "x").await),
        ("DELETED", "a", put_labelled(&store, "a", "n2", "y").await),
    ];
    put_labelled(&store, "a", "n3", "y").await;
    changes.extend([
        ("ADDED", "a", put_labelled(&store, "a", "n1", "x").await),
        ("DELETED", "b", store.delete(&pod_key("b")).await),
        ("MODIFIED", "a", put_labelled(&store, "a", "n1", "x").await),
    ]);

    for selector in selectors {
        for (position, (.., revision)) in changes.iter().enumerate() {
            watches.push((
                http.watch(&watch_path(*revision, selector)).await,
                position + 1,
            ));
        }
    }
    for (mut watch, seen) in watches {
        for (kind, name, revision) in &changes[seen..] {
            let object = expect_change(&mut watch, kind, name, *revision).await;
            assert!(
                object["metadata"]["labels"]["app"] == "x" && object["spec"]["nodeName"] == "n1",
                "{object}"
            );
        }
    }
}

/// etcd-io/etcd#10681
#[tokio::test]
async fn a_deletion_at_the_compacted_revision_still_carries_the_old_object() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    put_labelled(&store, "a", "n1", "x").await;
    let mut watch = http.stream(&format!("{PODS}?labelSelector=app=x")).await;
    assert_eq!(watch.initial_state().await.0.len(), 1);

    cluster.link(&cluster.caches[0], &cluster.stores[0], Link::Cut);
    let deleted = store.delete(&pod_key("a")).await;
    store.compact(deleted).await;
    cluster.heal();

    let object = expect_change(&mut watch, "DELETED", "a", deleted).await;
    assert_eq!(object["metadata"]["labels"]["app"], "x");
}

#[tokio::test]
async fn a_lost_revision_is_a_410_status_for_a_list_and_a_410_event_for_a_watch() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let lost = store.put_pod("a", "n1").await;
    store.put_pod("a", "n2").await;
    store.compact(store.put_pod("a", "n3").await).await;
    cluster.caches[0].restart().await;

    let list = http
        .get(&format!(
            "{PODS}?resourceVersion={lost}&resourceVersionMatch=Exact"
        ))
        .await;
    let mut watch = http.watch(&watch_path(lost, "")).await;
    for message in [
        expect_status(&list, 410),
        expect_error(&mut watch, 410).await,
    ] {
        assert!(
            message.starts_with(&format!("too old resource version: {lost} (")),
            "{message}"
        );
    }
}

#[tokio::test]
async fn a_timeout_ends_a_watch_cleanly_and_bookmarks_go_only_to_those_who_allow_them() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let start = store.revision().await;
    let elsewhere = store.put("/registry/leases/default/l", "{}").await;
    http.json(PODS).await;

    let mut allowing = http
        .watch(&watch_path(
            start,
            "timeoutSeconds=1&allowWatchBookmarks=true",
        ))
        .await;
    let mut plain = http.watch(&watch_path(start, "timeoutSeconds=1")).await;
    let mut last = start;
    while let Some(event) = allowing.try_next().await.unwrap() {
        assert_eq!(event["type"], "BOOKMARK");
        last = revision_of(&event["object"]);
    }
    assert_eq!(last, elsewhere);
    assert_eq!(plain.try_next().await.unwrap(), None);
}
