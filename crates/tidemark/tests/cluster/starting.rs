//! What a starting cache serves before it has its copy of the state.

use std::ops::ControlFlow::Continue;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::FutureExt;
use serde_json::Value;
use tonic::Status;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";
const ON_N1: &str = "/api/v1/pods?fieldSelector=spec.nodeName=n1";

/// Starts a cache whose copy cannot finish until the returned flag is cleared. Its first two calls
/// of each other kind fail, as if their member had died.
async fn start_unfilled_cache(cluster: &mut Cluster) -> Arc<AtomicBool> {
    let is_held = Arc::new(AtomicBool::new(true));
    let (holds, calls) = (is_held.clone(), Arc::new([0, 0].map(AtomicUsize::new)));
    // So that a few thousand pods or events are too many for one slice.
    start_cache_behind(cluster, &["--slice-bytes", "4MiB"], move |request| {
        let fails = match request.uri().path().rsplit('/').next() {
            Some("Scan") => holds.load(SeqCst),
            Some("Follow") => calls[0].fetch_add(1, SeqCst) < 2,
            Some("Changes") => calls[1].fetch_add(1, SeqCst) < 2,
            _ => false,
        };
        match fails {
            true => refuse(Status::unavailable("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.caches[0].listening().await;
    is_held
}

fn summary(event: &Value) -> (&str, String, i64) {
    let object = &event["object"];
    (
        event["type"].as_str().unwrap(),
        name_of(object),
        revision_of(object),
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_resumes_before_the_state_has_arrived_and_goes_on_after() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    for name in ["leaves", "goes", "stays"] {
        store.put_pod(name, "n1").await;
    }
    let held = store.put_pod("comes", "n2").await;
    // Enough for several segments of the past, and for whole blocks of the window's search.
    for nth in 0..2500 {
        store.put_pod(&format!("other-{}", nth % 7), "n3").await;
    }
    let left = store.put_pod("leaves", "n2").await;
    let is_held = start_unfilled_cache(&mut cluster).await;
    let cache = &cluster.caches[0];

    let mut watch = cache
        .http()
        .watch(&format!("{ON_N1}&watch=true&resourceVersion={held}"))
        .await;
    assert_eq!(
        summary(&watch.next().await),
        ("DELETED", "leaves".into(), left)
    );
    let came = store.put_pod("comes", "n1").await;
    let gone = store.delete(&pod_key("goes")).await;
    assert_eq!(
        summary(&watch.next().await),
        ("ADDED", "comes".into(), came)
    );
    assert_eq!(
        summary(&watch.next().await),
        ("DELETED", "goes".into(), gone)
    );
    assert!(!cache.is_ready().await);
    let backfilled = async || cache.metric("tidemark_cache_backfilled_events_total").await;
    assert_eq!(backfilled().await, 0.0, "a node needs only its own past");

    let mut all = cache
        .http()
        .watch(&format!("{PODS}?watch=true&resourceVersion={held}"))
        .await;
    for revision in held + 1..=gone {
        assert_eq!(revision_of(&all.next().await["object"]), revision);
    }
    assert!(backfilled().await >= 2500.0);

    is_held.store(false, SeqCst);
    cache.ready().await;
    let changed = store.put_pod("stays", "n1").await;
    assert_eq!(
        summary(&watch.next().await),
        ("MODIFIED", "stays".into(), changed)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_gets_its_own_pods_while_a_list_of_all_waits_for_the_state() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    // More than one slice may hold.
    for batch in 0..50 {
        let names = (0..100).map(|nth| format!("bulk-{batch}-{nth}"));
        store
            .put_all(names.map(|name| (pod_key(&name), pod(&name, "n9").to_string())))
            .await;
    }
    store.put_pod("a", "n1").await;
    store.put_pod("b", "n2").await;
    let is_held = start_unfilled_cache(&mut cluster).await;
    let http = cluster.caches[0].http();
    let mut everything = Box::pin(http.names(PODS));
    assert!((&mut everything).now_or_never().is_none());

    assert_eq!(http.names(ON_N1).await, ["a"]);
    for (name, node, expected) in [
        ("b", "n1", &["a", "b"][..]),
        ("a", "n2", &["b"]),
        ("c", "n1", &["b", "c"]),
    ] {
        let written = store.put_pod(name, node).await;
        let list = http.json(ON_N1).await;
        assert_eq!(revision_of(&list), written);
        assert_eq!(
            Vec::from_iter(list["items"].as_array().unwrap().iter().map(name_of)),
            expected
        );
    }
    let one = http.json("/api/v1/namespaces/default/pods/a").await;
    assert_eq!(one["spec"]["nodeName"], "n2");
    assert_eq!(
        http.get("/api/v1/namespaces/default/pods/none")
            .await
            .status,
        404
    );
    assert!(http.names("/api/v1/services").await.is_empty());

    store.put_pod("broken", "n1").await;
    store
        .put(&pod_key("broken"), unreadable_pod("default", "broken"))
        .await;
    assert_eq!(http.get(ON_N1).await.status, 500);
    let warned = http.get(&format!("{ON_N1},metadata.name=b")).await;
    assert!(
        warned.headers["warning"]
            .to_str()
            .unwrap()
            .contains("broken")
    );
    store.delete(&pod_key("broken")).await;

    assert!((&mut everything).now_or_never().is_none());
    is_held.store(false, SeqCst);
    assert_eq!(everything.await.len(), 5003);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_encrypted_value_fails_early_lists_and_ends_the_watches_that_could_not_know_of_it() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store
        .put(&pod_key("sealed"), "k8s:enc:aescbc:v1:key:...")
        .await;
    let held = store.put_pod("a", "n1").await;
    let is_held = start_unfilled_cache(&mut cluster).await;
    let http = cluster.caches[0].http();
    let resume = format!("watch=true&resourceVersion={held}");
    let mut pods = http.watch(&format!("{ON_N1}&{resume}")).await;
    let mut services = http.watch(&format!("/api/v1/services?{resume}")).await;
    let list = http.get(ON_N1).await;
    assert!(
        list.status == 500 && list.text().contains("sealed"),
        "{}",
        list.text()
    );

    is_held.store(false, SeqCst);
    assert_eq!(pods.next().await["type"], "ERROR");
    store.put("/registry/services/specs/default/s", "{}").await;
    assert_eq!(services.next().await["type"], "ADDED");
}

/// Our store never goes back under one identity, so the cache waits for a member that has not.
#[tokio::test]
async fn a_member_that_lost_writes_proves_nothing_even_once_it_has_passed_their_revisions() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    store.kill();
    let empty = store.copy_disk();
    store.restart().await;
    for name in ["a", "b", "c"] {
        store.etcd().put_eventually(&pod_key(name), "{}").await;
    }
    until("the writes", async || {
        let list = cache.http().get(PODS).await;
        list.status == 200 && list.json()["items"].as_array().unwrap().len() == 3
    })
    .await;
    let good = store.copy_disk();
    store.restore_disk(&empty);
    store.start();
    for names in [&["w"][..], &["x", "y", "z"]] {
        for name in names {
            store.etcd().put_eventually(&pod_key(name), "{}").await;
        }
        assert_eq!(cache.http().get(PODS).await.status, 429);
    }
    assert!(
        cache
            .log()
            .contains("is not the one that this cache has followed")
    );
    let status = tidemark([
        "status",
        "--endpoints",
        &store.url,
        "--cache-urls",
        &cache.url,
    ])
    .await;
    let said = status.stdout + &status.stderr;
    assert!(said.contains("restart the cache and its clients"), "{said}");
    store.restore_disk(&good);
    store.start();
    cluster.ready().await;
    assert_eq!(cache.http().names(PODS).await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_etcd_watch_resumes_with_previous_values_before_the_state_has_arrived() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let held = store.put("/registry/key", "held").await;
    store.put("/registry/key", "missed").await;
    let is_held = start_unfilled_cache(&mut cluster).await;
    let cache = &cluster.caches[0];

    let mut watch = cache.etcd().try_watch_stream().await.unwrap();
    watch.create(tidemark_proto::etcdserverpb::WatchCreateRequest {
        key: "/registry/key".into(),
        start_revision: held + 1,
        prev_kv: true,
        ..Default::default()
    });
    let mut expect = async |before: &str, after: &str| {
        let event = watch.events(1).await.remove(0);
        assert_eq!(event.prev_kv.unwrap().value, before);
        assert_eq!(event.kv.unwrap().value, after);
    };
    expect("held", "missed").await;
    store.put("/registry/key", "while filling").await;
    expect("missed", "while filling").await;
    assert!(!cache.is_ready().await);

    is_held.store(false, SeqCst);
    cache.ready().await;
    store.put("/registry/key", "filled").await;
    expect("while filling", "filled").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_gets_a_list_that_it_can_resume_from_among_transactions_without_the_state() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    let _is_held = start_unfilled_cache(&mut cluster).await;
    let http = cluster.caches[0].http();
    let write = async {
        loop {
            let names = &["a", "b"][..1 + usize::from(rand::random_bool(0.3))];
            let pairs = names
                .iter()
                .map(|name| (pod_key(name), pod(name, "n1").to_string()));
            store.put_all(pairs).await;
        }
    };
    let read = async {
        for _ in 0..200 {
            let list = http.get(ON_N1).await.json();
            let pods = list["items"].as_array().unwrap().iter();
            let newest = pods.filter(|pod| revision_of(pod) == revision_of(&list));
            assert!(newest.count() <= 1, "no watch can follow {list}");
        }
    };
    tokio::select! {
        () = write => unreachable!(),
        () = read => {}
    }
}
