//! Watches and pages from revisions that have left a cache's window.

use futures::future::join_all;

use super::*;
use crate::harness::{Cluster, Node, until};

const FETCHES: &str = "tidemark_cache_old_state_fetches_total";

async fn forgetful_cluster(caches: usize) -> Cluster {
    let builder = Cluster::builder().stores(1).caches(caches);
    builder.cache_args(&["--window-age", "1s"]).start().await
}

/// Writes to another collection until `revision` has left the window.
async fn outlive(store: &Etcd, cache: &Node, revision: i64) {
    until("the window to move on", async || {
        store.put("/registry/leases/default/l", "{}").await;
        cache.metric("tidemark_cache_window_floor").await > revision as f64
    })
    .await;
}

/// kubernetes/kubernetes#6489
#[tokio::test]
async fn a_watch_of_any_age_resumes_if_its_collection_has_not_changed_outside_the_window() {
    let cluster = forgetful_cluster(1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let http = cache.http();
    store.put_pod("a", "n1").await;
    let before_deletion = store.put_pod("b", "n1").await;
    let deletion = store.delete(&pod_key("a")).await;
    outlive(&store, cache, deletion + 1).await;

    let mut missed = http.watch(&watch_path(before_deletion, "")).await;
    expect_error(&mut missed, 410).await;
    let mut idle = http.watch(&watch_path(deletion, "")).await;
    let mut bookmarked = http.watch(&watch_path(deletion + 1, "")).await;
    let pair = |name| (pod_key(name), pod(name, "n1").to_string());
    let split = store.put_all(["c", "d"].map(pair)).await;
    for watch in [&mut idle, &mut bookmarked] {
        expect_change(watch, "ADDED", "c", split).await;
    }

    outlive(&store, cache, split + 1).await;
    for lost in [deletion, split] {
        expect_error(&mut http.watch(&watch_path(lost, "")).await, 410).await;
    }
    let mut after_split = http.watch(&watch_path(split + 1, "")).await;
    let next = store.put_pod("e", "n1").await;
    expect_change(&mut after_split, "ADDED", "e", next).await;
}

#[tokio::test]
async fn a_cache_does_not_call_a_collection_idle_for_a_time_that_it_did_not_see() {
    let cluster = forgetful_cluster(1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let old = store.put_pod("a", "n1").await;
    outlive(&store, cache, old).await;
    cache.kill();
    store.delete(&pod_key("a")).await;
    let compacted = store.put("/registry/leases/default/l", "{}").await;
    store.compact(compacted).await;
    cache.restart().await;
    outlive(&store, cache, compacted).await;
    expect_error(&mut cache.http().watch(&watch_path(old, "")).await, 410).await;
}

#[tokio::test]
async fn late_pages_come_from_one_fetch_on_any_cache_and_equal_the_first_pages_snapshot() {
    let cluster = forgetful_cluster(2).await;
    let (store, other) = (cluster.stores[0].etcd(), &cluster.caches[1]);
    let name = |number: usize| format!("p{number:04}");
    let pair = |number| {
        let node = format!("n{}", number % 3);
        (
            pod_key(&name(number)),
            pod(&name(number), &node).to_string(),
        )
    };
    for batch in 0..30 {
        store
            .put_all((batch * 100..batch * 100 + 100).map(pair))
            .await;
    }
    let http = cluster.caches[0].http();
    let first = http.json(&format!("{PODS}?limit=1")).await;
    let token = first["metadata"]["continue"].as_str().unwrap();
    let paths = ["", "fieldSelector=spec.nodeName=n1", "limit=700"]
        .map(|options| format!("{PODS}?continue={token}&{options}"));
    let expected = join_all(paths.iter().map(|path| http.json(path))).await;
    assert_eq!(versions(&expected[0]).len(), 2999);

    // More keys in a row are deleted than one request to the store brings back.
    let deletion = tidemark_proto::etcdserverpb::DeleteRangeRequest {
        key: pod_key(&name(1200)).into(),
        range_end: pod_key(&name(2900)).into(),
        prev_kv: false,
    };
    store.kv().delete_range(deletion).await.unwrap();
    store.put_pod(&name(4), "n2").await;
    let last = store.put_pod("p0004-new", "n1").await;
    outlive(&store, other, last).await;

    let http = other.http();
    let late = join_all(paths.iter().cycle().take(30).map(|path| http.json(path))).await;
    assert!(late.chunks(paths.len()).all(|pages| pages == expected));
    let token = late[2]["metadata"]["continue"].as_str().unwrap();
    let rest = http.json(&format!("{PODS}?continue={token}")).await;
    assert_eq!(versions(&rest), versions(&expected[0])[700..]);
    assert_eq!(other.metric(FETCHES).await, 1.0);
}

#[tokio::test]
async fn an_expired_token_is_answered_with_one_that_goes_on_at_a_newer_revision() {
    let cluster = forgetful_cluster(1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    for name in ["a", "b", "c"] {
        store.put_pod(name, "n1").await;
    }
    let http = cache.http();
    let first = http.json(&format!("{PODS}?limit=1")).await;
    let changed = store.put_pod("c", "n2").await;
    store.compact(store.delete(&pod_key("b")).await).await;
    outlive(&store, cache, changed).await;

    let next = |answer: &Value| {
        let token = answer["metadata"]["continue"].as_str().unwrap();
        format!("{PODS}?continue={token}")
    };
    http.get(&next(&first)).await;
    let expired = http.get(&next(&first)).await;
    let message = expect_status(&expired, 410);
    assert_eq!(cache.metric(FETCHES).await, 1.0);
    let rest = http.json(&next(&expired.json())).await;
    assert_eq!(versions(&rest), [format!("c@{changed}")]);
    assert_eq!(revision_of(&rest), store.revision().await);
    assert!(
        message.ends_with(&format!(" {}", revision_of(&rest))),
        "{message}"
    );

    let labels = r#"{verb="list",resource="pods",code="410"}"#;
    let counted = format!("tidemark_cache_responses_total{labels}");
    assert_eq!(cache.metric(&counted).await, 2.0);
}
