//! A cache behind a server that works only in part, or whose history is large or gets replaced.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::future::ready;
use futures::{FutureExt, stream};
use tidemark_proto::etcdserverpb::{RangeRequest, WatchRequest, WatchResponse};
use tonic::{Status, Streaming};
use tonic_prost::ProstCodec;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";
const MIB: usize = 1 << 20;
/// Several times an idle cache, and well below what [`rewrite_a_large_pod`] writes.
const MEMORY_CAP: u64 = 256 << 20;

/// Writes one pod again and again, and returns the revisions.
async fn rewrite_a_large_pod(store: &Etcd) -> Vec<i64> {
    let mut large = pod("large", "n1");
    large["padding"] = "x".repeat(MIB).into();
    let (large, mut revisions) = (large.to_string(), Vec::new());
    for _ in 0..400 {
        revisions.push(store.put(&pod_key("large"), &large).await);
    }
    revisions
}

fn resume(revision: i64) -> String {
    format!("{PODS}?watch=true&resourceVersion={revision}")
}

/// The first event of a watch that the cache does not put off.
async fn first_event(cache: &Node, revision: i64) -> serde_json::Value {
    let body = eventually("a watch", async || {
        let response = cache.http().try_send("GET", &resume(revision)).await;
        Some(response.unwrap()).filter(|response| response.status() != 429)
    });
    Events::from(body.await.into_body()).next().await
}

/// A cache upstream says so to every watch that is open when it has filled again.
#[tokio::test(flavor = "multi_thread")]
async fn a_watch_that_ends_compacted_is_followed_by_a_fill_although_nothing_is_written() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let written = store.put_pod("a", "n1").await;
    let any = RangeRequest {
        key: "any".into(),
        ..Default::default()
    };
    let compacted = WatchResponse {
        header: store.try_range(any).await.unwrap().header,
        canceled: true,
        compact_revision: written + 1,
        ..Default::default()
    };
    let watches = Arc::new(AtomicUsize::new(0));
    let (opened, scans_wait) = (watches.clone(), watches.clone());
    start_cache_behind(&mut cluster, &[], move |request| {
        let path = request.uri().path();
        // So that the first fill cannot finish before its watch has ended.
        if path.ends_with("/Scan") && scans_wait.load(SeqCst) < 2 {
            return refuse(Status::unavailable(""));
        }
        if !path.ends_with("/Watch") || opened.fetch_add(1, SeqCst) > 0 {
            return Continue(request);
        }
        let compacted = compacted.clone();
        let watch = tower::service_fn(move |_: tonic::Request<Streaming<WatchRequest>>| {
            let responses = stream::iter([Ok(compacted.clone())]);
            ready(Ok(tonic::Response::new(responses)))
        });
        let mut server = tonic::server::Grpc::new(ProstCodec::default());
        Break(async move { server.streaming(watch, request).await }.boxed())
    })
    .await;
    cluster.ready().await;
    assert_eq!(cluster.caches[0].http().names(PODS).await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fill_whose_scans_fail_keeps_one_version_of_what_is_written_meanwhile() {
    let mut cluster = Cluster::start(1, 0).await;
    let is_failing = Arc::new(AtomicBool::new(true));
    let refuses = is_failing.clone();
    // The window is kept during a fill too, so it is small here and all else counts against the cap.
    start_cache_behind(
        &mut cluster,
        &["--window-bytes", "16MiB"],
        move |request| match request.uri().path().ends_with("/Scan") && refuses.load(SeqCst) {
            true => refuse(Status::unavailable("")),
            false => Continue(request),
        },
    )
    .await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    until("the cache's watch", async || {
        store.metric("tidemark_etcd_watches").await > 0.0
    })
    .await;
    let revisions = rewrite_a_large_pod(&store.etcd()).await;
    is_failing.store(false, SeqCst);
    cache.ready().await;
    let list = cache.http().json(PODS).await;
    assert_eq!(revision_of(&list["items"][0]), *revisions.last().unwrap());
    let peak = cache.peak_memory_bytes();
    assert!(peak < MEMORY_CAP, "it took {peak} bytes");
}

#[tokio::test]
async fn a_resume_fetches_no_more_older_events_than_the_window_holds() {
    let builder = Cluster::builder().cache_args(&["--window-bytes", "16MiB"]);
    let cluster = builder.start().await;
    let cache = &cluster.caches[0];
    cache.kill();
    let revisions = rewrite_a_large_pod(&cluster.stores[0].etcd()).await;
    cache.restart().await;
    let oldest = first_event(cache, revisions[0]).await;
    let peak = cache.peak_memory_bytes();
    assert!(peak < MEMORY_CAP, "it took {peak} bytes");
    assert_eq!(oldest["object"]["code"], 410);
    let recent = revisions[revisions.len() - 10];
    let event = first_event(cache, recent).await;
    assert_eq!(revision_of(&event["object"]), recent + 1);
}

/// Otherwise it would wait for its revision in the new history, and miss everything before that.
#[tokio::test]
async fn a_resume_that_waits_for_older_events_while_the_history_is_replaced_is_too_old() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    store.etcd().put_pod("a", "n1").await;
    let held = store.etcd().put_pod("b", "n1").await;
    store.etcd().put_pod("c", "n1").await;
    cache.restart().await;
    store.wipe();
    let replace = async {
        until("the resume to arrive", async || {
            let watches = "tidemark_cache_requests_total{verb=\"watch\"}";
            cache.metric(watches).await > 0.0
        })
        .await;
        store.start_new_store();
    };
    let (event, ()) = tokio::join!(first_event(cache, held), replace);
    assert_eq!(event["object"]["code"], 410, "{event}");
}

/// As when etcd is restored under its old cluster id.
#[tokio::test]
async fn a_compaction_is_forgotten_with_the_history_that_it_was_made_in() {
    let cluster = start_as_if_on_etcd(&[]).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let kept = store.etcd().put_pod("kept", "n1").await;
    store.kill();
    let backup = store.copy_disk();
    store.restart().await;
    let mut lost = kept;
    for _ in 0..5 {
        lost = store.etcd().put_eventually(&pod_key("lost"), "{}").await;
    }
    let etcd = cache.etcd();
    let revision = async || {
        let any = RangeRequest {
            key: pod_key("kept").into(),
            ..Default::default()
        };
        Some(etcd.try_range(any).await.ok()?.header?.revision)
    };
    until("the writes", async || revision().await == Some(lost)).await;
    etcd.compact(lost).await;
    store.restore_disk(&backup);
    store.start();
    until("the older history", async || {
        revision().await.is_some_and(|it| it < lost)
    })
    .await;

    accept_restore(&cluster).await;
    let listed = etcd.list("/registry/").await.1;
    assert!(listed < lost);
    let mut watch = etcd.watch("/registry/", listed + 1).await;
    store.etcd().put_pod("new", "n1").await;
    let response = watch.next().await;
    assert_eq!((response.compact_revision, response.events.len()), (0, 1));
}

/// Caches lose their store at different revisions, and its clients then come back to any of them.
#[tokio::test]
async fn a_resume_from_a_replaced_history_is_too_old_also_where_the_cache_never_got_that_far() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    store.etcd().put_pod("a", "n1").await;
    cluster.isolate(cache, Link::Cut);
    let held = store.etcd().put_pod("b", "n1").await;
    store.wipe();
    store.start_new_store();
    store.ready().await;
    cluster.heal();
    until_it_lists_nothing(cache).await;
    let watch = cache.http().try_send("GET", &resume(held)).await.unwrap();
    for name in ["x", "y", "z"] {
        store.etcd().put_pod(name, "n1").await;
    }
    let event = Events::from(watch.into_body()).next().await;
    assert_eq!(event["object"]["code"], 410, "{event}");
}

async fn until_it_lists_nothing(cache: &Node) {
    until("the refill", async || {
        let list = cache.http().get(PODS).await;
        list.status == 200 && list.json()["items"] == serde_json::json!([])
    })
    .await;
}

/// Otherwise its next page would wait for that revision, and come from the new history.
#[tokio::test]
async fn a_token_has_expired_if_the_store_went_back_under_the_same_identity() {
    let cluster = start_as_if_on_etcd(&[]).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    store.kill();
    let empty = store.copy_disk();
    store.restart().await;
    for name in ["a", "b"] {
        store.etcd().put_pod(name, "n1").await;
    }
    let first = eventually("a page", async || {
        Some(cache.http().get(&format!("{PODS}?limit=1")).await).filter(|page| page.status == 200)
    });
    let first = first.await.json();
    store.restore_disk(&empty);
    store.start();
    until_it_lists_nothing(cache).await;
    let token = first["metadata"]["continue"].as_str().unwrap();
    let next = cache.http().get(&format!("{PODS}?continue={token}")).await;
    assert_eq!(next.status, 410, "{}", next.text());
}

/// As when `--upstream` names both a cache and etcd, and the fill moves from one to the other.
#[tokio::test(flavor = "multi_thread")]
async fn a_fill_that_begins_in_tidemarks_own_way_can_end_in_etcds() {
    let mut cluster = Cluster::start(1, 0).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    start_cache_behind(&mut cluster, &[], |request| {
        match request.uri().path().ends_with("/Scan") {
            true => refuse(Status::unimplemented("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    assert_eq!(cluster.caches[0].http().names(PODS).await, ["a"]);
}

/// So etcd 3.6.9 answers a user who is not root. The cache could not notice a restore.
#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_may_not_ask_for_the_status_stops_and_names_the_cure() {
    let mut cluster = Cluster::start(1, 0).await;
    start_cache_behind(&mut cluster, &[], |request| match request.uri().path() {
        path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
        path if path.ends_with("/Status") => refuse(Status::permission_denied("")),
        _ => Continue(request),
    })
    .await;
    let cache = &cluster.caches[0];
    assert!(!cache.exited().await.success());
    assert!(cache.log().contains("role root"), "{}", cache.log());
}

/// Such a cache has no event and no state to compare a new connection with.
#[tokio::test(flavor = "multi_thread")]
async fn a_filling_cache_does_not_take_a_slow_etcd_for_a_restored_one() {
    let mut cluster = Cluster::start(1, 0).await;
    let kv = cluster.stores[0].etcd().kv();
    let [is_slow, may_fill] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let greetings = Arc::new(AtomicUsize::new(0));
    let (flags, greeted) = ((is_slow.clone(), may_fill.clone()), greetings.clone());
    start_cache_behind(&mut cluster, &[], move |request| {
        let path = request.uri().path();
        if path.starts_with("/tidemark.") {
            greeted.fetch_add(path.ends_with("/Probe").into(), SeqCst);
            return refuse(Status::unimplemented(""));
        } else if !path.ends_with("/Range") {
            return Continue(request);
        }
        let (kv, is_slow, may_fill) = (kv.clone(), flags.0.load(SeqCst), flags.1.load(SeqCst));
        let range = tower::service_fn(move |request: tonic::Request<RangeRequest>| {
            let (mut kv, request) = (kv.clone(), request.into_inner());
            async move {
                match request.count_only {
                    true if is_slow => std::future::pending().await,
                    false if !may_fill => Err(Status::unavailable("")),
                    _ => Ok(tonic::Response::new(kv.range(request).await?.into_inner())),
                }
            }
        });
        let mut server = tonic::server::Grpc::new(ProstCodec::default());
        Break(async move { server.unary(range, request).await }.boxed())
    })
    .await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    until("the cache's watch", async || {
        store.metric("tidemark_etcd_watches").await > 0.0
    })
    .await;
    is_slow.store(true, SeqCst);
    let before = greetings.load(SeqCst);
    until("a new connection", async || greetings.load(SeqCst) > before).await;
    is_slow.store(false, SeqCst);
    may_fill.store(true, SeqCst);
    cache.ready().await;
    until("a proof", async || {
        cache.http().get(PODS).await.status == 200
    })
    .await;
    assert!(!cache.log().contains("starting over"), "{}", cache.log());
}
