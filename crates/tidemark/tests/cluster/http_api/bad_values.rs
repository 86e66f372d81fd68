//! Stored values that are odd, broken or in another encoding.

use std::ops::ControlFlow::{Break, Continue};

use futures::FutureExt;
use tidemark_proto::etcdserverpb::PutRequest;

use super::*;
use crate::harness::{
    Cluster, Node, start_as_if_on_etcd, start_cache_behind, start_with_damage_of_0_5,
    unreadable_pod,
};
use crate::store::new_history::{back_up, restore};

#[tokio::test]
async fn json_as_people_write_it_is_selected_and_sent_as_one_line() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let value = "{\r\n\t\"spec\": {\"node\\u004eame\": \"n\\u0031\", \"text\": \"a\\nb\"},\r\n\t\"metadata\": {\r\n\t\t\"resourceVersion\": \"999\"\r\n\t}\r\n}\r\n";
    let mut watch = http
        .watch(&watch_path(
            store.revision().await,
            "fieldSelector=spec.nodeName=n1",
        ))
        .await;
    let revision = store.put(&pod_key("a"), value).await;

    let object = expect_change(&mut watch, "ADDED", "a", revision).await;
    assert!(
        object["kind"] == "Pod" && object["spec"]["text"] == "a\nb",
        "{object}"
    );
    assert_eq!(http.json(&pod_path("a")).await, object);
}

/// kube-rs/kube#774
#[tokio::test]
async fn a_malformed_value_fails_only_the_answers_that_would_hold_it_until_it_heals() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let (http, key) = (cache.http(), &pod_key("b"));
    store.put_pod("a", "n1").await;
    store.put_pod("b", "n2").await;
    let good = store.put_pod("c", "n1").await;
    let (on_n1, on_n2) = (
        "fieldSelector=spec.nodeName=n1",
        "fieldSelector=spec.nodeName=n2",
    );
    let mut everything = http.watch(&watch_path(good, "")).await;
    let mut holder = http.watch(&watch_path(good, on_n2)).await;
    let mut bystander = http.watch(&watch_path(good, on_n1)).await;

    let unreadable = unreadable_pod("default", "b");
    store.put(key, &unreadable).await;
    let updated = store.put_pod("c", "n1").await;
    assert!(expect_error(&mut everything, 500).await.contains(key));
    assert!(expect_error(&mut holder, 500).await.contains(key));
    expect_change(&mut bystander, "MODIFIED", "c", updated).await;

    for _ in ["before a restart", "after it"] {
        assert_eq!(cache.etcd().get(key).await.unwrap(), unreadable);
        for path in [
            PODS,
            &pod_path("b"),
            &format!("{PODS}?labelSelector=!app"),
            &format!("{PODS}?limit=2"),
            &format!("{PODS}?{on_n2}"),
            &watch_path(0, ""),
        ] {
            assert!(
                expect_status(&http.get(path).await, 500).contains(key),
                "{path}"
            );
        }
        let others = http.get(&format!("{PODS}?{on_n1}")).await;
        assert_eq!(versions(&others.json()).len(), 2);
        assert!(others.headers["warning"].to_str().unwrap().contains(key));
        assert_eq!(http.names(&format!("{PODS}?limit=1")).await, ["a"]);
        let mut resumed = http.watch(&watch_path(good, on_n2)).await;
        assert!(expect_error(&mut resumed, 500).await.contains(key));
        cache.restart().await;
    }

    store.delete(key).await;
    let healed = http.get(PODS).await;
    assert_eq!(versions(&healed.json()).len(), 2);
    assert!(!healed.headers.contains_key("warning"));
}

async fn damage(store: &Etcd, name: &str) -> i64 {
    let value = unreadable_pod("default", name);
    store.put(&pod_key(name), value).await
}

/// Pod `bad` was on n1 and labelled `app=a`, and is then damaged twice. `new` has never been good.
/// Returns the revision of a later write.
async fn damage_a_pod(store: &Etcd) -> i64 {
    put_labelled(store, "bad", "n0", "z").await;
    put_labelled(store, "bad", "n1", "a").await;
    store.put_pod("waiting", "").await;
    for name in ["bad", "new", "bad", "new"] {
        damage(store, name).await;
    }
    put_labelled(store, "other", "n2", "b").await
}

async fn assert_only_its_readers_fail(cache: &Node) {
    let (http, key) = (cache.http(), &pod_key("bad"));
    for query in ["fieldSelector=spec.nodeName=n1", "labelSelector=app=a"] {
        for path in [format!("{PODS}?{query}"), watch_path(0, query)] {
            assert!(expect_status(&http.get(&path).await, 500).contains(key));
        }
    }
    for (query, names) in [
        ("fieldSelector=spec.nodeName=", &["waiting"][..]),
        ("fieldSelector=spec.nodeName=n0", &[]),
        ("fieldSelector=spec.nodeName=n2", &["other"]),
        ("labelSelector=app=b", &["other"]),
    ] {
        assert_eq!(http.names(&format!("{PODS}?{query}")).await, names);
    }
}

#[tokio::test]
async fn a_value_that_was_damaged_in_0_5_stays_with_its_readers_through_compaction_and_restore() {
    let mut cluster = start_with_damage_of_0_5("twice").await;
    let url = cluster.stores[0].url.clone();
    cluster.add_cache(&url, &[]).start();
    cluster.ready().await;
    assert_only_its_readers_fail(&cluster.caches[0]).await;

    restore(&cluster, &back_up(&cluster).await).await;
    cluster.caches[0].restart().await;
    let cache = cluster.caches[0].etcd_url.clone();
    cluster.add_cache(&cache, &[]).start();
    cluster.add_edge(1, &[]).start();
    cluster.ready().await;
    for cache in &cluster.caches {
        assert_only_its_readers_fail(cache).await;
    }
    // The note passes from one damaged version to the next.
    let store = cluster.stores[0].etcd();
    damage(&store, "bad").await;
    for cache in &cluster.caches {
        assert_only_its_readers_fail(cache).await;
    }
    // So it does by a put that keeps the value.
    damage(&store, "new").await;
    for name in ["bad", "new"] {
        let keep = PutRequest {
            key: pod_key(name).into(),
            ignore_value: true,
            ..PutRequest::default()
        };
        store.kv().put(keep).await.unwrap();
    }
    for cache in &cluster.caches {
        assert_only_its_readers_fail(cache).await;
        cache.restart().await;
        assert_only_its_readers_fail(cache).await;
    }
}

/// Its feed brings the damaged version as the one that an event replaced, and without the note.
#[tokio::test]
async fn a_starting_cache_asks_the_store_whom_a_damaged_value_concerned() {
    let mut cluster = start_with_damage_of_0_5("twice").await;
    let store = cluster.stores[0].etcd();
    let damaged = store.put_pod("other", "n2").await;
    start_cache_behind(&mut cluster, &[], |request| match request.uri().path() {
        "/tidemark.v1.Refill/Scan" => Break(std::future::pending().boxed()),
        _ => Continue(request),
    })
    .await;
    let cache = &cluster.caches[0];
    cache.listening().await;
    let on_n2 = watch_path(damaged, "fieldSelector=spec.nodeName=n2");
    let mut bystander = cache.http().watch(&on_n2).await;
    store.delete(&pod_key("bad")).await;
    let later = store.put_pod("later", "n2").await;
    expect_change(&mut bystander, "ADDED", "later", later).await;
}

#[tokio::test]
async fn a_value_that_the_store_had_to_take_could_be_anybodys_only_once_it_is_compacted() {
    could_be_anybodys_only_once_it_is_compacted(Cluster::start(1, 1).await).await;
}

#[tokio::test]
async fn in_front_of_etcd_a_damaged_value_could_be_anybodys_only_once_it_is_compacted() {
    could_be_anybodys_only_once_it_is_compacted(start_as_if_on_etcd(&[]).await).await;
}

async fn could_be_anybodys_only_once_it_is_compacted(cluster: Cluster) {
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let damaged = damage_a_pod(&store).await;
    assert_only_its_readers_fail(cache).await;
    cache.restart().await;
    assert_only_its_readers_fail(cache).await;
    store.compact(damaged).await;
    damage(&store, "bad").await;
    assert_only_its_readers_fail(cache).await;

    store.delete(&pod_key("new")).await;
    cache.restart().await;
    let http = cache.http();
    for query in ["fieldSelector=spec.nodeName=n2", "labelSelector=app=b"] {
        let reply = http.get(&format!("{PODS}?{query}")).await;
        assert!(expect_status(&reply, 500).contains(&pod_key("bad")));
    }
    assert!(http.names("/api/v1/namespaces/other/pods").await.is_empty());
    store.put_pod("bad", "n1").await;
    assert_eq!(http.names(PODS).await, ["bad", "other", "waiting"]);
}

#[tokio::test]
async fn deleting_a_copy_of_an_object_tells_nobody_that_the_original_went() {
    let mut cluster = start_with_damage_of_0_5("copied").await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    cluster.add_cache(&url, &[]).start();
    cluster.add_edge(1, &[]).start();
    cluster.ready().await;
    for (original, node, copy) in [
        ("db", "n1", "/registry/pods/staging/db"),
        ("web", "n3", &pod_key("web-2")),
    ] {
        let own = format!("fieldSelector=spec.nodeName={node}");
        let before = store.put_pod("good", "n2").await;
        for http in cluster.caches.iter().map(Node::http) {
            let list = http.get(&format!("{PODS}?{own}")).await;
            assert!(expect_status(&list, 500).contains(copy));
            let other = format!("{PODS}?fieldSelector=spec.nodeName=n2");
            assert_eq!(http.names(&other).await, ["good"]);
        }
        store.delete(copy).await;
        for http in cluster.caches.iter().map(Node::http) {
            assert_eq!(http.names(&format!("{PODS}?{own}")).await, [original]);
            let mut watch = http.watch(&watch_path(before, &own)).await;
            assert!(expect_error(&mut watch, 410).await.contains(copy));
        }
    }
}

/// A client resumes from its last event, so a part of the revision would hide the rest from it.
#[tokio::test]
async fn a_revision_that_holds_a_malformed_value_is_not_sent_in_part() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    // The second is more than a watcher renders at once.
    for padding in [0, 1 << 20] {
        store.put_pod("start", "n1").await;
        let before = store.put_pod("before", "n1").await;
        let mut large = pod("a", "n1");
        large["padding"] = "x".repeat(padding).into();
        let values = [
            ("a", large.to_string()),
            ("b", unreadable_pod("default", "b")),
            ("c", pod("c", "n1").to_string()),
        ];
        store
            .put_all(values.map(|(name, value)| (pod_key(name), value)))
            .await;
        let mut watch = http.watch(&watch_path(before - 1, "")).await;
        assert_eq!(revision_of(&watch.next_change().await["object"]), before);
        assert!(expect_error(&mut watch, 500).await.contains(&pod_key("b")));
    }
}

#[tokio::test]
async fn a_value_that_heals_is_added_for_the_watchers_it_now_matches() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let broken = damage(&store, "a").await;
    let mut watch = http
        .watch(&watch_path(broken, "fieldSelector=spec.nodeName=n1"))
        .await;
    expect_change(&mut watch, "ADDED", "a", store.put_pod("a", "n1").await).await;
}

#[tokio::test]
async fn a_value_in_another_encoding_fails_its_whole_collection_and_no_other() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let (key, selector) = ("/registry/pods/other/b", "fieldSelector=spec.nodeName=n1");
    store.put_pod("a", "n1").await;
    for (value, cause) in [
        (&b"\xd9\xd9\xf7\xa0"[..], "CBOR"),
        (b"k8s:enc:aescbc:v1:key:", "encrypted"),
    ] {
        let mut watch = http
            .watch(&watch_path(store.revision().await, selector))
            .await;
        let written = store.put(key, value).await;

        let mut messages = vec![expect_error(&mut watch, 500).await];
        for path in [
            &format!("{PODS}?{selector}"),
            "/api/v1/namespaces/default/pods",
            &pod_path("a"),
            &watch_path(0, selector),
            &watch_path(written, selector),
        ] {
            messages.push(expect_status(&http.get(path).await, 500));
        }
        assert!(
            messages
                .iter()
                .all(|message| message.contains(key) && message.contains(cause)),
            "{messages:?}"
        );
        assert!(http.names("/api/v1/nodes").await.is_empty());

        store.delete(key).await;
        assert_eq!(http.names(PODS).await, ["a"]);
    }
}

/// Only a collection's first such value is on every topic, and only if the cache saw it arrive.
#[tokio::test]
async fn a_selective_resume_meets_a_value_in_another_encoding_that_has_healed_since() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let (key, selector) = ("/registry/pods/other/b", "fieldSelector=spec.nodeName=n1");
    let start = store.put_pod("a", "n1").await;
    let updated = store.put_pod("a", "n1").await;
    let written = store.put(key, "k8s:enc:aescbc:v1:key:").await;
    // The older events are fetched while the head holds the value.
    cache.restart().await;
    let http = cache.http();
    expect_status(&http.get(&watch_path(start, selector)).await, 500);
    let healed = store.delete(key).await;
    let later = store.put_pod("c", "n1").await;
    cache.reached(later).await;

    let mut before = http.watch(&watch_path(start, selector)).await;
    expect_change(&mut before, "MODIFIED", "a", updated).await;
    assert!(expect_error(&mut before, 410).await.contains(key));
    let mut during = http.watch(&watch_path(written, selector)).await;
    assert!(expect_error(&mut during, 410).await.contains(key));
    let mut after = http.watch(&watch_path(healed, selector)).await;
    expect_change(&mut after, "ADDED", "c", later).await;
}

/// No list that succeeded at that revision has held the object.
#[tokio::test]
async fn a_version_that_replaces_an_unreadable_one_is_added() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    store.put_pod("a", "n1").await;
    let damaged = store
        .put(&pod_key("a"), &unreadable_pod("default", "a"))
        .await;
    let mended = store.put_pod("a", "n1").await;
    cache.reached(mended).await;

    let mut watch = cache.http().watch(&watch_path(damaged, "")).await;
    expect_change(&mut watch, "ADDED", "a", mended).await;
}

/// kube-rs lists again only after a 410, and repeats a resume that fails otherwise.
#[tokio::test]
async fn a_resume_that_meets_a_value_which_has_healed_is_told_to_list_again() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.add_edge(1, &[]).start();
    cluster.ready().await;
    let (store, key) = (cluster.stores[0].etcd(), &pod_key("a"));
    let on_node = "fieldSelector=spec.nodeName=n1";
    let expect_resumes_to_get = async |from, code| {
        for cache in &cluster.caches {
            // The cache has applied the last write once it has answered this.
            cache.http().get(&format!("{PODS}?{on_node}")).await;
            let mut resumed = cache.http().watch(&watch_path(from, on_node)).await;
            assert!(expect_error(&mut resumed, code).await.contains(key));
        }
    };
    let good = store.put_pod("a", "n1").await;
    for _ in 0..2 {
        damage(&store, "a").await;
        expect_resumes_to_get(good, 500).await;
    }
    store.put_pod("a", "n1").await;
    expect_resumes_to_get(good, 410).await;
    damage(&store, "a").await;
    store.delete(key).await;
    expect_resumes_to_get(good, 410).await;
}
