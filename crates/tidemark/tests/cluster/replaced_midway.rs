//! Requests that are under way while the store's history is replaced.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::FutureExt;
use tonic::Status;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";

/// The path of a list's second page, once its revision has left the cache's window.
async fn late_page(cluster: &Cluster) -> String {
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    for name in ["a", "b"] {
        store.put_eventually(&pod_key(name), "{}").await;
    }
    let first = eventually("a page", async || {
        Some(cache.http().get(&format!("{PODS}?limit=1")).await).filter(|page| page.status == 200)
    });
    let first = first.await.json();
    store.put_pod("c", "n1").await;
    store.put_pod("d", "n1").await;
    until("the window to move on", async || {
        let status = cache.http().json("/tidemark/status").await;
        status["window_floor"].as_i64().unwrap() > revision_of(&first)
    })
    .await;
    let token = first["metadata"]["continue"].as_str().unwrap();
    format!("{PODS}?continue={token}")
}

/// Only one such fetch runs at a time, so one that never ended would fail every later one.
#[tokio::test(flavor = "multi_thread")]
async fn a_fetch_of_an_old_state_ends_with_its_history() {
    let mut cluster = Cluster::start(1, 0).await;
    let (is_cut_off, connections) = (Arc::new(AtomicBool::new(false)), Arc::default());
    let (refuses, counted): (_, Arc<AtomicUsize>) = (is_cut_off.clone(), Arc::clone(&connections));
    start_cache_behind(&mut cluster, &["--window-age", "1s"], move |request| {
        let path = request.uri().path();
        counted.fetch_add(path.ends_with("/Status").into(), SeqCst);
        match path.ends_with("/Probe") && refuses.load(SeqCst) {
            true => refuse(Status::unavailable("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let (store, http) = (&cluster.stores[0], cluster.caches[0].http());
    let page = late_page(&cluster).await;

    // The fetch connects, and then waits for a probe to show where that connection leads.
    is_cut_off.store(true, SeqCst);
    let before = connections.load(SeqCst);
    let replace = async {
        until("the fetch to connect", async || {
            connections.load(SeqCst) > before
        })
        .await;
        store.wipe();
        store.start_new_store();
        store.ready().await;
        is_cut_off.store(false, SeqCst);
    };
    let (expired, ()) = tokio::join!(http.get(&page), replace);
    assert_eq!(expired.status, 410, "{}", expired.text());

    let rest = http.json(&late_page(&cluster).await).await;
    assert_eq!(name_of(&rest["items"][0]), "b");
}

/// A list at a revision of several events waits for a later one, and etcd may be restored meanwhile.
#[tokio::test(flavor = "multi_thread")]
async fn a_streamed_list_of_one_history_is_not_followed_by_the_events_of_another() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = &cluster.stores[0];
    leave_note(store).await;
    store.kill();
    let empty = store.copy_disk();
    store.restart().await;
    leave_note(store).await;
    let is_waiting = Arc::new(AtomicBool::new(false));
    let noted = is_waiting.clone();
    start_cache_behind(
        &mut cluster,
        &["--stateless"],
        move |request| match request.uri().path() {
            path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
            path if path.ends_with("/Txn") => {
                noted.store(true, SeqCst);
                Break(std::future::pending().boxed())
            }
            _ => Continue(request),
        },
    )
    .await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    cluster.ready().await;
    let lost = ["lost-1", "lost-2"].map(|name| (pod_key(name), pod(name, "n1").to_string()));
    store.etcd().put_eventually("/registry/other", "").await;
    store.etcd().put_all(lost).await;

    let replace = async {
        until("the list to wait", async || is_waiting.load(SeqCst)).await;
        store.restore_disk(&empty);
        store.start();
    };
    let options = "sendInitialEvents=true&resourceVersionMatch=NotOlderThan";
    let path = format!("{PODS}?watch=true&allowWatchBookmarks=true&{options}");
    let http = cache.http();
    let (mut watch, ()) = tokio::join!(http.watch(&path), replace);
    until("the refill", async || {
        let list = http.get(PODS).await;
        list.status == 200 && list.json()["items"] == serde_json::json!([])
    })
    .await;
    for name in ["x", "y", "z"] {
        store.etcd().put_pod(name, "n1").await;
    }
    assert_eq!(watch.initial_state().await.0.len(), 2);
    let event = watch.next_change().await;
    assert_eq!(event["object"]["code"], 410, "{event}");
}
