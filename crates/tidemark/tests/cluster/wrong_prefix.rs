//! A cache that looks for its objects in the wrong place never says that there are none.

use std::ops::ControlFlow::Continue;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use crate::harness::*;
use crate::store::new_history::{back_up, run_restore};
use crate::strays::names_once_served;

const ON_N1: &str = "/api/v1/pods?fieldSelector=spec.nodeName=n1";

/// A store, a full cache and an edge. Only the store has been started.
async fn store_with_caches(arguments: &[&str]) -> Cluster {
    let mut cluster = Cluster::builder().cache_args(arguments).build();
    cluster.add_edge(0, arguments);
    cluster.stores[0].start();
    cluster.stores[0].ready().await;
    cluster
}

async fn expect_refusal(cache: &Node) {
    cache.listening().await;
    let refusal = cache.http().get(ON_N1).await;
    assert_eq!(refusal.status, 429, "{}", refusal.text());
    assert!(refusal.text().contains("--prefix"), "{}", refusal.text());
    assert!(cache.log().contains("/registry/pods/default/a"));
}

async fn expect_refusals(cache: &Node) {
    expect_refusal(cache).await;
    let readiness = cache.http().get("/readyz").await;
    assert!(readiness.status != 200 && readiness.text().contains("--prefix"));
    assert_eq!(
        cache.metric("tidemark_cache_collections_refused").await,
        1.0
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prefix_is_checked_again_in_a_restored_history() {
    let cluster = store_with_caches(&["--prefix", "/blue/", "--tenant", "/blue/"]).await;
    let store = &cluster.stores[0];
    store.etcd().put_pod("a", "n1").await;
    let declare = [
        "collections",
        "apply",
        "--prefix",
        "/blue/",
        "--tenant",
        "/blue/",
    ];
    cluster.cli(&declare).await.success();
    let backup = back_up(&cluster).await;
    store
        .etcd()
        .put("/blue/pods/default/b", pod("b", "n1").to_string())
        .await;
    cluster.caches.iter().for_each(Node::start);
    cluster.ready().await;

    store.wipe();
    run_restore(&cluster, &backup, &[]).await.success();
    store.start();
    for cache in &cluster.caches {
        until("the cache to refuse its prefix", async || {
            let reply = cache.http().get(ON_N1).await;
            assert_ne!(reply.status, 200, "{}", reply.text());
            reply.text().contains("--prefix")
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistyped_prefix_is_refused_by_name_until_its_first_key() {
    for prefix in ["registry/", "/registy", "/reg", "/"] {
        let cluster = store_with_caches(&["--prefix", prefix, "--tenant", prefix]).await;
        let store = cluster.stores[0].etcd();
        let others = (0..1200).map(|nth| (format!("/locks/{nth}"), String::new()));
        for some in Vec::from_iter(others).chunks(100) {
            store.put_all(some.to_vec()).await;
        }
        store.put_pod("a", "n1").await;
        for (cache, has_etcd_port) in cluster.caches.iter().zip([true, false]) {
            cache.start();
            match has_etcd_port && "/registry/".starts_with(prefix) {
                true => expect_refusal(cache).await,
                false => expect_refusals(cache).await,
            }
        }
        let key = format!("{}/pods/default/b", prefix.trim_end_matches('/'));
        store.put(&key, pod("b", "n1").to_string()).await;
        cluster.ready().await;
        for cache in &cluster.caches {
            assert_eq!(cache.http().names(ON_N1).await, ["b"]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_a_cache_holds_are_served_to_etcds_clients_although_no_collection_has_them() {
    for (prefix, key) in [
        ("--prefix=", "/pods/default/a"),
        ("--prefix=/registry/pods/", "/registry/pods/default/a"),
    ] {
        let cluster = store_with_caches(&[prefix]).await;
        let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
        store.put(key, "{}").await;
        cache.start();
        cache.ready().await;
        store.put(key, "{ }").await;
        assert_eq!(cache.etcd().get(key).await.unwrap(), "{ }");
        assert_eq!(cache.http().get(ON_N1).await.status, 429);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_bookmark_passes_an_object_that_a_cache_holds_outside_its_collections() {
    let cluster = store_with_caches(&["--prefix=/", "--tenant=/", "--window-age=1s"]).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let start = store.put("lock", "").await;
    cache.start();
    cache.ready().await;
    let path = format!("{ON_N1}&watch=true&allowWatchBookmarks=true&timeoutSeconds=2");
    let resume = format!("{path}&resourceVersion={start}");
    let mut watch = cache.http().watch(&resume).await;
    let misplaced = store.put_pod("a", "n1").await;
    expect_refusal(cache).await;
    while let Some(event) = watch.try_next().await.unwrap() {
        assert!(revision_of(&event["object"]) < misplaced, "{event}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_behind_one_with_the_same_wrong_prefix_refuses_too() {
    let arguments = ["--prefix=/", "--tenant=/"];
    let mut cluster = Cluster::builder().cache_args(&arguments).start().await;
    let upstream = cluster.caches[0].proxied_etcd_url.clone();
    cluster.add_cache(&upstream, &arguments).start();
    cluster.ready().await;
    let (store, last) = (cluster.stores[0].etcd(), &cluster.caches[1]);
    assert!(last.http().names(ON_N1).await.is_empty());
    store.put_pod("a", "n1").await;
    expect_refusal(last).await;
    last.restart().await;
    expect_refusal(last).await;
    let healing = pod("b", "n1").to_string();
    store.put("/pods/default/b", healing).await;
    assert_eq!(last.http().names(ON_N1).await, ["b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prefix_that_ends_in_two_slashes_is_taken_as_it_was_meant() {
    let cluster = store_with_caches(&["--prefix=/registry//"]).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    cluster.caches.iter().for_each(Node::start);
    cluster.ready().await;
    for cache in &cluster.caches {
        assert_eq!(cache.http().names(ON_N1).await, ["a"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_under_another_root_are_found_behind_thousands_of_custom_ones() {
    let cluster = store_with_caches(&[]).await;
    let store = cluster.stores[0].etcd();
    let custom = (0..9000).map(|nth| (format!("/k8s/acme.io/things/{nth}/t"), String::new()));
    for some in Vec::from_iter(custom).chunks(100) {
        store.put_all(some.to_vec()).await;
    }
    let key = "/k8s/pods/default/a";
    store.put(key, pod("a", "n1").to_string()).await;
    for cache in &cluster.caches {
        cache.start();
        cache.listening().await;
        assert_eq!(cache.http().get(ON_N1).await.status, 429);
        until("the key in the log", async || cache.log().contains(key)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_are_found_below_a_directory_whose_own_keys_fill_a_page() {
    let cluster = store_with_caches(&[]).await;
    let store = cluster.stores[0].etcd();
    let locks = (0..600).map(|nth| (format!("/zone/lock-{nth}"), String::new()));
    for some in Vec::from_iter(locks).chunks(100) {
        store.put_all(some.to_vec()).await;
    }
    store.put("/zone/west/pods/default/a", "{}").await;
    for cache in &cluster.caches {
        cache.start();
        cache.listening().await;
        assert_eq!(cache.http().get(ON_N1).await.status, 429);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_store_is_served_and_no_bookmark_passes_the_first_object_elsewhere() {
    let arguments = ["--prefix=/registy", "--tenant=/registy", "--window-age=1s"];
    let cluster = store_with_caches(&arguments).await;
    cluster.caches.iter().for_each(Node::start);
    cluster.ready().await;
    let store = cluster.stores[0].etcd();
    let start = store.put("/locks/a", "").await;
    let path = format!("{ON_N1}&watch=true&allowWatchBookmarks=true&timeoutSeconds=2");
    let mut watches = Vec::new();
    for cache in &cluster.caches {
        assert!(cache.http().names(ON_N1).await.is_empty());
        let resume = format!("{path}&resourceVersion={start}");
        watches.push(cache.http().watch(&resume).await);
    }
    store.put_pod("a", "n1").await;
    for (cache, mut watch) in cluster.caches.iter().zip(watches) {
        assert_eq!(cache.http().get(ON_N1).await.status, 429);
        while let Some(event) = watch.try_next().await.unwrap() {
            assert_eq!(revision_of(&event["object"]), start, "{event}");
        }
        expect_refusals(cache).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_tenant_is_served_if_it_has_an_object_or_is_allowed_to_be_empty() {
    for allowed in [true, false] {
        let arguments = [
            "--prefix=/tenant/",
            "--tenant=/tenant/",
            "--allow-empty-prefix",
        ];
        let cluster = store_with_caches(&arguments[..2 + usize::from(allowed)]).await;
        let store = cluster.stores[0].etcd();
        store.put_pod("a", "n1").await;
        if !allowed {
            store.put("/tenant/undeclared/a", "{}").await;
            store.put("/tenant/services/specs/default/a", "{}").await;
        }
        cluster.caches.iter().for_each(Node::start);
        cluster.ready().await;
        for cache in &cluster.caches {
            assert!(cache.http().names(ON_N1).await.is_empty());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_no_object_does_not_make_a_prefix_right() {
    for objects_come_first in [true, false] {
        let cluster = store_with_caches(&["--prefix=/registy/", "--tenant=/registy/"]).await;
        let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
        store.put("/registy/lock", "").await;
        if objects_come_first {
            store.put_pod("a", "n1").await;
        }
        cluster.caches.iter().for_each(Node::start);
        cache.ready().await;
        if !objects_come_first {
            cluster.ready().await;
            store.put_pod("a", "n1").await;
            until("the next search", async || {
                cache.http().get(ON_N1).await.status != 200
            })
            .await;
        }
        expect_refusal(cache).await;
        expect_refusals(&cluster.caches[1]).await;
        assert!(cache.etcd().get("/registy/lock").await.is_some());
    }
}

async fn put_keys_in_directories_of_their_own(store: &Etcd) {
    let others = (0..9000).map(|nth| (format!("/apps/a{nth:04}/config"), String::new()));
    for some in Vec::from_iter(others).chunks(100) {
        store.put_all(some.to_vec()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_are_found_behind_any_number_of_other_directories() {
    for objects_come_first in [true, false] {
        let cluster = store_with_caches(&[]).await;
        let store = cluster.stores[0].etcd();
        put_keys_in_directories_of_their_own(&store).await;
        if !objects_come_first {
            cluster.caches.iter().for_each(Node::start);
            cluster.ready().await;
        }
        store.put("/zone/pods/default/a", "{}").await;
        for cache in &cluster.caches {
            if objects_come_first {
                cache.start();
                cache.listening().await;
            }
            assert_eq!(cache.http().get(ON_N1).await.status, 429);
        }
    }
}

async fn start_cache_and_count_its_ranges(cluster: &mut Cluster) -> Arc<AtomicUsize> {
    let ranges = Arc::new(AtomicUsize::new(0));
    let counted = ranges.clone();
    start_cache_behind(cluster, &[], move |request| {
        let is_range = request.uri().path() == "/etcdserverpb.KV/Range";
        counted.fetch_add(is_range.into(), SeqCst);
        Continue(request)
    })
    .await;
    ranges
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_with_an_empty_prefix_does_not_read_the_other_keys_again_for_each_write() {
    let mut cluster = Cluster::start(1, 0).await;
    put_keys_in_directories_of_their_own(&cluster.stores[0].etcd()).await;
    let searches = start_cache_and_count_its_ranges(&mut cluster).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    cache.ready().await;
    assert!(names_once_served(cache).await.is_empty());
    assert!(searches.swap(0, SeqCst) > 0);
    let ranges = "tidemark_etcd_requests_total{method=\"Range\"}";
    let before = store.metric(ranges).await;
    for _ in 0..10 {
        store.etcd().put("/apps/counter", "").await;
        assert!(cache.http().names(ON_N1).await.is_empty());
    }
    assert_eq!(searches.load(SeqCst), 0);
    // Nor has it gone to the store directly.
    assert_eq!(store.metric(ranges).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_with_other_keys_serves_again_once_the_misplaced_objects_are_gone() {
    let cluster = store_with_caches(&["--prefix=/registy/", "--tenant=/registy/"]).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    store.put("/registy/lock", "").await;
    store.put_pod("a", "n1").await;
    cache.start();
    cache.ready().await;
    expect_refusal(cache).await;
    store.delete(&pod_key("a")).await;
    until("the next search", async || {
        cache.http().get(ON_N1).await.status == 200
    })
    .await;
}
