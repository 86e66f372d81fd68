//! An etcd that goes back to an earlier state uses revisions for the second time. Here it goes back to an
//! older disk, which a running cache notices. compat/suite restores real etcd, which any cache notices.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use http_body_util::{BodyExt, BodyStream, Full, StreamBody};
use serde_json::Value;
use tidemark_mirror::restores::NOTE_KEY;
use tidemark_proto::etcdserverpb::{RangeRequest, WatchCreateRequest, WatchResponse};
use tidemark_proto::v3electionpb::election_client::ElectionClient;
use tidemark_proto::v3electionpb::{CampaignRequest, ProclaimRequest, ResignRequest};
use tidemark_proto::v3lockpb::LockRequest;
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tonic::body::Body;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";

/// Puts an older disk under a cache, and writes until a revision of the lost history has been used
/// again. Returns the revision, and a page's token from then.
async fn restore_and_pass(cache_arguments: &[&str]) -> (Cluster, i64, String) {
    let cluster = start_as_if_on_etcd(cache_arguments).await;
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    for name in ["a", "b"] {
        member.etcd().put_pod(name, "n1").await;
    }
    cache.http().names(PODS).await;
    member.stop().await;
    let backup = member.copy_disk();
    member.start();
    member.ready().await;
    let (store, mut page) = (member.etcd(), Value::Null);
    for nth in 0..100 {
        let lost = pod("lost", "n1").to_string();
        store.put_eventually(&pod_key("lost"), &lost).await;
        if nth == 10 || nth == 99 {
            let listed = eventually("a page", async || {
                Some(cache.http().get(&format!("{PODS}?limit=1")).await)
                    .filter(|it| it.status == 200)
            });
            let listed = listed.await.json();
            page = if nth == 10 { listed } else { page };
        }
    }
    member.stop().await;
    member.restore_disk(&backup);
    member.start();
    member.ready().await;
    until("the restore", async || {
        let list = cache.http().get(PODS).await;
        list.status == 200 && !list.text().contains("lost")
    })
    .await;
    let held = revision_of(&page);
    while member.etcd().put_pod("new", "n1").await < held + 3 {}
    let token = page["metadata"]["continue"].as_str().unwrap().to_owned();
    (cluster, held, token)
}

/// Checks that every kind of request that names `revision` is told "too old".
async fn assert_refused(cache: &Node, revision: i64) {
    // Reads on the same connection, of the same keys, prove nothing.
    let client = cache.patient_client(&cache.etcd_url);
    for key in [&*pod_key("new"), "/other/a"] {
        client.list(key).await;
        let read = RangeRequest {
            key: key.to_owned().into(),
            revision,
            ..Default::default()
        };
        let refusal = client.try_range(read).await.unwrap_err();
        assert!(refusal.message().contains("compacted"), "{refusal}");
        let response = client.watch(key, revision + 1).await.next().await;
        assert!(response.compact_revision > revision, "{response:?}");
    }
    let watch = format!("{PODS}?watch=true&resourceVersion={revision}");
    let refusal = cache.http().watch(&watch).await.next().await;
    assert_eq!(refusal["object"]["code"], 410, "{refusal}");
    let exact = format!("{PODS}?resourceVersion={revision}&resourceVersionMatch=Exact");
    assert_eq!(cache.http().get(&exact).await.status, 410);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_served_from_a_revision_until_the_operator_accepts_the_restore() {
    let (cluster, held, token) = restore_and_pass(&[]).await;
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let listed = cache.http().get(PODS).await.json();
    for revision in [held, revision_of(&listed)] {
        assert_refused(cache, revision).await;
    }
    let page = cache.http().get(&format!("{PODS}?continue={token}")).await;
    assert_eq!(page.status, 410);
    // A token for the rest of the list would be refused too.
    assert!(page.json()["metadata"]["continue"].is_null());

    let streamed = "sendInitialEvents=true&resourceVersionMatch=NotOlderThan";
    let streamed = format!("{PODS}?watch=true&{streamed}&fieldSelector=metadata.name=last");
    let mut informer = cache
        .http()
        .watch(&format!("{streamed}&allowWatchBookmarks=true"))
        .await;
    assert_eq!(informer.next().await["type"], "BOOKMARK");
    let written = cache.etcd().put_pod("last", "n1").await;
    assert_eq!(name_of(&informer.next().await["object"]), "last");

    let status = tidemark([
        "status",
        "--endpoints",
        &member.url,
        "--cache-urls",
        &cache.url,
    ])
    .await;
    for said in [status.stdout + &status.stderr, cache.log()] {
        assert!(said.contains("tidemark accept-restore"), "{said}");
    }
    assert_eq!(cache.metric("tidemark_cache_revisions_refused").await, 1.0);

    accept_restore(&cluster).await;
    let watch = format!("{PODS}?watch=true&resourceVersion={}", written - 1);
    let event = cache.http().watch(&watch).await.next().await;
    assert_eq!(name_of(&event["object"]), "last");
    let mut other = cache.etcd().watch("/other/", written + 1).await;
    cache.etcd().put("/other/a", "").await;
    assert_eq!(other.events(1).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revision_that_has_left_the_window_is_not_passed_on() {
    let (cluster, held, _) = restore_and_pass(&["--window-age=1s"]).await;
    let cache = &cluster.caches[0];
    until("the window to move on", async || {
        cache.metric("tidemark_cache_window_floor").await > held as f64
    })
    .await;
    assert_refused(cache, held).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_refusal_holds_at_a_cache_that_starts_later_and_at_one_behind_it() {
    let (mut cluster, held, _) = restore_and_pass(&[]).await;
    cluster.caches[0].restart().await;
    let upstream = cluster.caches[0].etcd_url.clone();
    cluster.add_cache(&upstream, &[]).start();
    cluster.ready().await;
    for cache in &cluster.caches {
        assert_refused(cache, held).await;
    }
    accept_restore(&cluster).await;
}

/// Cuts a cache off from its etcd, and returns the revision before that of the pod "lost".
async fn cut_off() -> (Cluster, i64) {
    let mut cluster = Cluster::start(1, 0).await;
    let is_cut = Arc::new(AtomicBool::new(false));
    let link = is_cut.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        match (
            request.uri().path().starts_with("/tidemark."),
            link.load(SeqCst),
        ) {
            (true, _) => refuse(Status::unimplemented("")),
            (false, true) => refuse(Status::unavailable("cut off")),
            (false, false) => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let revision = store.put_pod("a", "n1").await;
    cache.reached(store.put_pod("lost", "n1").await).await;
    is_cut.store(true, SeqCst);
    (cluster, revision)
}

/// Its client could go on from that state at another cache, once a restore has been accepted.
#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_is_cut_off_serves_no_state_of_any_age() {
    let (cluster, _) = cut_off().await;
    let cache = &cluster.caches[0];
    let (http, etcd) = (cache.http(), cache.patient_client(&cache.etcd_url));
    let read = RangeRequest {
        key: pod_key("lost").into(),
        serializable: true,
        ..Default::default()
    };
    let (any, not_older, get, read) = tokio::join!(
        http.get("/api/v1/pods?resourceVersion=0"),
        http.get("/api/v1/pods?resourceVersion=1&resourceVersionMatch=NotOlderThan"),
        http.get("/api/v1/namespaces/default/pods/lost?resourceVersion=0"),
        etcd.try_range(read),
    );
    let codes = [any.status, not_older.status, get.status];
    let refusal = read.err().map(|it| it.code());
    assert_eq!(refusal, Some(Code::Unavailable), "{codes:?}");
    assert_eq!(codes, [429; 3]);
}

/// Its client may have that revision from a restored etcd, through another cache.
#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_is_cut_off_serves_nothing_from_a_revision() {
    let (cluster, revision) = cut_off().await;
    let cache = &cluster.caches[0];
    let from = format!("{PODS}?resourceVersion={revision}");
    let watch = format!("{from}&watch=true&timeoutSeconds=1");
    let exact = format!("{from}&resourceVersionMatch=Exact");
    let read = RangeRequest {
        key: pod_key("a").into(),
        revision,
        serializable: true,
        ..Default::default()
    };
    let (http, etcd) = (cache.http(), cache.patient_client(&cache.etcd_url));
    let etcd_watch = async {
        let mut stream = etcd.try_watch_stream().await?;
        stream.create(WatchCreateRequest {
            key: pod_key("lost").into(),
            start_revision: revision + 1,
            ..Default::default()
        });
        stream.try_next().await
    };
    let (watch, exact, read, etcd_watch) = tokio::join!(
        http.get(&watch),
        http.get(&exact),
        etcd.try_range(read),
        etcd_watch
    );
    assert_eq!([watch.status, exact.status], [429, 429]);
    assert_eq!(read.unwrap_err().code(), Code::Unavailable);
    assert_eq!(etcd_watch.unwrap_err().code(), Code::Unavailable);
}

/// An election fails the calls of that check, as this etcd does.
#[tokio::test(flavor = "multi_thread")]
async fn a_request_from_a_revision_waits_for_the_check_of_a_new_connection() {
    let mut cluster = Cluster::start(1, 0).await;
    let is_electing = Arc::new(AtomicBool::new(true));
    let (fails, channel) = (is_electing.clone(), cluster.stores[0].etcd().channel);
    start_cache_behind(&mut cluster, &[], move |request| {
        let path = request.uri().path();
        if path.starts_with("/tidemark.") {
            return refuse(Status::unimplemented(""));
        }
        if !path.ends_with("/Range") || !fails.load(SeqCst) {
            return Continue(request);
        }
        let ((head, body), channel) = (request.into_parts(), channel.clone());
        Break(Box::pin(async move {
            let message = body.collect().await.unwrap_or_default().to_bytes();
            if message.ends_with(&NOTE_KEY) {
                return Status::unavailable("etcdserver: leader changed").into_http();
            }
            let request = http::Request::from_parts(head, Body::new(Full::new(message)));
            channel.oneshot(request).await.unwrap()
        }))
    })
    .await;
    cluster.ready().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let revision = store.put_pod("a", "n1").await;
    cache.reached(store.put_pod("b", "n1").await).await;
    let from = format!("{PODS}?resourceVersion={revision}");
    let watch = format!("{from}&watch=true&timeoutSeconds=1");
    let exact = format!("{from}&resourceVersionMatch=Exact");
    let (http, etcd) = (cache.http(), cache.patient_client(&cache.etcd_url));
    let refusal = http.get(&exact).await;
    assert!(refusal.status == 429 && refusal.text().contains("yet to check"));

    let read = RangeRequest {
        key: pod_key("a").into(),
        revision,
        ..Default::default()
    };
    let etcd_watch = async {
        etcd.watch(&pod_key("b"), revision + 1)
            .await
            .events(1)
            .await
    };
    let election = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        is_electing.store(false, SeqCst);
    };
    let (watch, exact, read, events, ()) = tokio::join!(
        http.get(&watch),
        http.get(&exact),
        etcd.try_range(read),
        etcd_watch,
        election
    );
    assert_eq!([watch.status, exact.status], [200, 200]);
    assert_eq!([read.unwrap().kvs.len(), events.len()], [1, 1]);
}

/// The lost history may have given out the very same leader key.
#[tokio::test(flavor = "multi_thread")]
async fn a_leader_key_changes_nothing_until_the_operator_accepts_the_restore() {
    let (cluster, ..) = restore_and_pass(&[]).await;
    let store = cluster.stores[0].etcd();
    let mut client = ElectionClient::new(cluster.caches[0].patient_etcd().channel);
    let campaign = CampaignRequest {
        name: "election".into(),
        lease: store.grant(600).await,
        value: "new".into(),
    };
    let leader = client.campaign(campaign).await.unwrap().into_inner().leader;
    let elected = store.list("election/").await.0;
    let proclaim = ProclaimRequest {
        leader: leader.clone(),
        value: "lost".into(),
    };
    let resign = ResignRequest { leader };
    for refusal in [
        client.proclaim(proclaim).await.unwrap_err(),
        client.resign(resign.clone()).await.unwrap_err(),
    ] {
        assert!(refusal.message().contains("restored"), "{refusal}");
    }
    assert_eq!(store.list("election/").await.0, elected);

    accept_restore(&cluster).await;
    client.resign(resign).await.unwrap();
    assert_eq!(store.list("election/").await.0, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn callers_take_turns_at_a_lock_behind_two_caches_while_revisions_are_refused() {
    let (mut cluster, ..) = restore_and_pass(&[]).await;
    let first = cluster.caches[0].etcd_url.clone();
    cluster.add_cache(&first, &[]).start();
    cluster.ready().await;
    let (store, cache) = (cluster.stores[0].etcd(), cluster.caches[1].patient_etcd());
    let lock = async || {
        let (name, lease) = ("lock".into(), store.grant(600).await);
        let mut client = LockClient::new(cache.channel.clone());
        let locked = patiently("the lock", client.lock(LockRequest { name, lease })).await;
        String::from_utf8(locked.unwrap().into_inner().key.into()).unwrap()
    };
    let holder = lock().await;
    let unlocking = async {
        until("a waiter", async || store.list("lock/").await.0.len() == 2).await;
        store.delete(&holder).await;
    };
    tokio::join!(lock(), unlocking);
}

/// Passes a watch on to `store`, but answers a sentinel itself and for ever, as a member does that keeps running.
async fn keep_sentinel(store: Etcd, request: http::Request<Body>) -> http::Response<Body> {
    let (head, body) = request.into_parts();
    let mut frames = BodyStream::new(body);
    let first = frames.next().await;
    let bytes = (first.iter().flatten()).find_map(|frame| frame.data_ref());
    if bytes.is_some_and(|it| String::from_utf8_lossy(it).contains("tidemark-probe")) {
        let created = answer_with(WatchResponse::default());
        return created.map(|body| {
            let message = BodyStream::new(body).take(1);
            let requests = frames.filter_map(|_| async { None });
            Body::new(StreamBody::new(message.chain(requests)))
        });
    }
    let body = Body::new(StreamBody::new(futures::stream::iter(first).chain(frames)));
    let answer = store.channel.oneshot(http::Request::from_parts(head, body));
    (answer.await).unwrap_or_else(|_| Status::unavailable("").into_http())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_kept_running_and_never_had_the_lost_write_hides_no_rollback() {
    let mut cluster = Cluster::start(1, 0).await;
    let (member, store) = (&cluster.stores[0], cluster.stores[0].etcd());
    store.put_pod("kept", "n1").await;
    member.stop().await;
    let backup = member.copy_disk();
    member.start();
    member.ready().await;
    let watched = store.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        match request.uri().path() {
            path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
            "/etcdserverpb.Watch/Watch" => Break(keep_sentinel(watched.clone(), request).boxed()),
            _ => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let lost = store
        .put_eventually(&pod_key("lost"), pod("lost", "n1").to_string())
        .await;
    assert_eq!(cache.http().names(PODS).await, ["kept", "lost"]);

    cache.pause();
    member.stop().await;
    member.restore_disk(&backup);
    // The older disk is one term behind, and the survivor would have moved it on.
    for _ in 0..2 {
        member.start();
        member.ready().await;
        member.stop().await;
    }
    member.start();
    member.ready().await;
    let new = pod("new", "n1").to_string();
    while store.put_eventually(&pod_key("new"), &new).await < lost + 10 {}
    cache.resume();

    let list = eventually("a list", async || {
        Some(cache.http().get(PODS).await).filter(|it| it.status == 200)
    });
    let list = list.await.text();
    assert!(!list.contains("lost"), "{list}");
    assert_refused(cache, lost).await;
}
