//! What used to cost a starting cache its memory, its time or its clients.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use futures::future::{join_all, pending, ready};
use futures::{FutureExt, StreamExt};
use http_body_util::{BodyStream, StreamBody};
use hyper::body::Frame;
use tidemark_proto::etcdserverpb::DeleteRangeRequest;
use tonic::Status;
use tower::ServiceExt;

use crate::harness::*;

const MIB: usize = 1 << 20;
const PODS: &str = "/api/v1/pods";
const ON_N1: &str = "/api/v1/pods?fieldSelector=spec.nodeName=n1";

/// A member that never lets a refill end, and that refuses the slice stream with `refusal`, if any.
async fn member(cluster: &Cluster, refusal: Option<Status>) -> String {
    go_between(cluster, move |request| {
        match (request.uri().path().rsplit('/').next(), &refusal) {
            (Some("Scan"), _) => refuse(Status::unavailable("")),
            (Some("Follow"), Some(refusal)) => refuse(refusal.clone()),
            _ => Continue(request),
        }
    })
    .await
}

async fn start_for_good(cluster: &mut Cluster) {
    let url = member(cluster, None).await;
    cluster.add_cache(&url, &[]).start();
    cluster.caches[0].listening().await;
}

/// Writes `count` pods of 64 KiB on node n1.
async fn put_large_pods(store: &Etcd, count: usize) {
    let large = |nth: usize| {
        let mut value = pod(&format!("p{nth}"), "n1");
        value["padding"] = "x".repeat(MIB / 16).into();
        (pod_key(&format!("p{nth}")), value.to_string())
    };
    for first in (0..count).step_by(16) {
        store.put_all((first..first + 16).map(large)).await;
    }
}

async fn first_event(cache: &Node, path: &str, revision: i64) -> serde_json::Value {
    let separator = if path.contains('?') { '&' } else { '?' };
    let path = format!("{path}{separator}watch=true&resourceVersion={revision}");
    cache.http().watch(&path).await.next().await
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_that_do_not_read_share_one_state_and_one_past() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let before = store.put_pod("other", "n2").await;
    put_large_pods(&store, 128).await;
    store.put_pod("other", "n2").await;
    start_for_good(&mut cluster).await;
    let (cache, mut stalled) = (&cluster.caches[0], Vec::new());
    let resume = format!("{ON_N1}&watch=true&resourceVersion={before}");
    for path in [ON_N1, &resume].repeat(20) {
        stalled.push(cache.http().watch(path).await);
    }
    assert_eq!(cache.metric("tidemark_cache_slice_joins_total").await, 2.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fleet_resumes_from_one_past_or_from_slices_if_that_does_not_come() {
    for sends_past in [true, false] {
        let mut cluster = Cluster::start(1, 0).await;
        let store = cluster.stores[0].etcd();
        let before = store.put_pod("other", "other").await;
        for nth in (0..100).chain(0..100) {
            store.put_pod(&format!("p{nth}"), &format!("n{nth}")).await;
        }
        start_cache_behind(&mut cluster, &[], move |request| {
            match request.uri().path().ends_with("/Changes") && !sends_past {
                true => refuse(Status::unavailable("")),
                false => Continue(request),
            }
        })
        .await;
        let cache = &cluster.caches[0];
        cache.ready().await;
        let agent = async |nth| {
            let query = format!("fieldSelector=spec.nodeName=n{nth}&resourceVersion={before}");
            let path = format!("{PODS}?watch=true&{query}");
            let mut watch = cache.http().watch(&path).await;
            for (kind, revision) in [
                ("ADDED", before + 1 + nth),
                ("MODIFIED", before + 101 + nth),
            ] {
                let event = watch.next().await;
                assert_eq!(event["type"], kind);
                assert_eq!(revision_of(&event["object"]), revision);
            }
        };
        join_all((0..100).map(agent)).await;
        let joins = cache.metric("tidemark_cache_slice_joins_total").await;
        assert_eq!(joins < 90.0, sends_past, "{joins} slices were joined");
    }
}

/// A refusal would make a fleet dial again, over the link that the feed needs.
#[tokio::test(flavor = "multi_thread")]
async fn reads_wait_for_a_first_feed_that_is_slow_to_open() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    let is_open = Arc::new(AtomicBool::new(false));
    let opens = is_open.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        match request.uri().path().ends_with("/Watch") && !opens.load(SeqCst) {
            true => refuse(Status::unavailable("")),
            false => Continue(request),
        }
    })
    .await;
    let cache = &cluster.caches[0];
    cache.listening().await;
    cache.http().names(PODS).await;
    store.put_pod("b", "n1").await;
    let open_late = async {
        tokio::time::sleep(std::time::Duration::from_secs(4)).await;
        is_open.store(true, SeqCst);
    };
    let http = cache.http();
    let (list, ()) = tokio::join!(http.get(PODS), open_late);
    assert_eq!(list.status, 200, "{}", list.text());
}

#[tokio::test(flavor = "multi_thread")]
async fn members_that_decline_cost_no_agent_its_answer() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    for nth in 0..100 {
        store.put_pod(&format!("p{nth}"), &format!("n{nth}")).await;
    }
    let upstream = [
        member(&cluster, Some(Status::unimplemented(""))).await,
        member(&cluster, Some(Status::resource_exhausted(""))).await,
        member(&cluster, None).await,
    ];
    cluster.add_cache(&upstream.join(","), &[]).start();
    cluster.caches[0].listening().await;
    let http = cluster.caches[0].http();
    let agent = async |nth| {
        let path = format!("{PODS}?fieldSelector=spec.nodeName=n{nth}");
        assert_eq!(http.names(&path).await, [format!("p{nth}")]);
    };
    join_all((0..100).map(agent)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_from_before_the_compaction_fetches_nothing_and_spoils_no_other() {
    for cluster in [Cluster::start(1, 1).await, start_as_if_on_etcd(&[]).await] {
        let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
        let too_old = store.put_pod("a", "n1").await;
        store.put_pod("a", "n1").await;
        let compacted = store.put_pod("a", "n1").await;
        let kept = store.put_pod("a", "n1").await;
        let last = store.put_pod("a", "n1").await;
        store.compact(compacted).await;
        cache.restart().await;
        for path in [ON_N1, PODS] {
            let event = first_event(cache, path, too_old).await;
            assert_eq!(event["object"]["code"], 410, "{event}");
        }
        let backfilled = cache.metric("tidemark_cache_backfilled_events_total");
        assert_eq!(backfilled.await, 0.0);
        let event = first_event(cache, PODS, kept).await;
        assert_eq!(revision_of(&event["object"]), last);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_past_of_objects_that_are_no_longer_live_stays_within_the_window() {
    let cluster = start_as_if_on_etcd(&["--window-bytes", "2MiB"]).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let before = store.put_pod("first", "n1").await;
    put_large_pods(&store, 320).await;
    // What is still live costs the window nothing, as it did before the restart.
    cache.restart().await;
    assert_eq!(first_event(cache, PODS, before).await["type"], "ADDED");
    put_large_pods(&store, 320).await;
    cache.restart().await;
    let event = first_event(cache, PODS, before).await;
    assert_eq!(event["object"]["code"], 410, "{:.200}", event.to_string());
    let backfilled = cache.metric("tidemark_cache_backfilled_events_total");
    assert!(backfilled.await <= 32.0, "2 MiB hold no more");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_past_that_cannot_fit_is_refused_unfetched_and_spoils_no_shorter_one() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let too_old = store.put_pod("other", "n2").await;
    for _ in 0..4 {
        put_large_pods(&store, 128).await;
    }
    let recent = store.put_pod("other", "n2").await;
    put_large_pods(&store, 16).await;
    store.put_pod("other", "n2").await;
    let flags = ["--window-bytes", "2MiB", "--slice-bytes", "4MiB"];
    start_cache_behind(&mut cluster, &flags, Continue).await;
    let cache = &cluster.caches[0];
    cache.ready().await;
    let backfilled = async || cache.metric("tidemark_cache_backfilled_events_total").await;
    let event = first_event(cache, PODS, too_old).await;
    assert_eq!(event["object"]["code"], 410, "{:.200}", event.to_string());
    assert_eq!(backfilled().await, 0.0);
    assert_eq!(first_event(cache, PODS, recent).await["type"], "MODIFIED");
    assert!(backfilled().await >= 16.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mass_delete_is_not_fetched_with_all_that_it_deleted() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    put_large_pods(&store, 1600).await;
    start_for_good(&mut cluster).await;
    delete_all_pods_unfetched(&cluster).await;
}

/// The member first falls silent, and then breaks off each time before the revision counts as slow or as too large.
#[tokio::test(flavor = "multi_thread")]
async fn a_mass_delete_is_given_up_although_the_feed_begins_it_again_and_again() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    put_large_pods(&store, 512).await;
    let has_stalled = Arc::new(AtomicBool::new(false));
    start_cache_behind(&mut cluster, &[], move |request| {
        match request.uri().path().rsplit('/').next() {
            Some("Scan") => return refuse(Status::unavailable("")),
            Some("Watch") => {}
            _ => return Continue(request),
        }
        let (answer, has_stalled) = (store.channel.clone().oneshot(request), has_stalled.clone());
        let mut bytes = 0;
        let faulty = move |frame: Result<Frame<Bytes>, Status>| {
            bytes += frame
                .iter()
                .flat_map(Frame::data_ref)
                .map(Bytes::len)
                .sum::<usize>();
            if bytes > MIB && !has_stalled.swap(true, SeqCst) {
                return pending().left_future();
            }
            ready(if bytes > 16 * MIB {
                Err(Status::unavailable(""))
            } else {
                frame
            })
            .right_future()
        };
        let through_faults =
            |body| tonic::body::Body::new(StreamBody::new(BodyStream::new(body).then(faulty)));
        Break(
            answer
                .map(|answer| answer.unwrap().map(through_faults))
                .boxed(),
        )
    })
    .await;
    cluster.caches[0].listening().await;
    delete_all_pods_unfetched(&cluster).await;
}

/// The starting cache must get past that revision without taking its events.
async fn delete_all_pods_unfetched(cluster: &Cluster) {
    let store = cluster.stores[0].etcd();
    let (cache, path) = (&cluster.caches[0], "/api/v1/configmaps");
    cache.http().json(path).await;
    let request = DeleteRangeRequest {
        key: "/registry/pods/".into(),
        range_end: prefix_end("/registry/pods/"),
        ..DeleteRangeRequest::default()
    };
    let deleted = store.kv().delete_range(request).await.unwrap();
    let deleted = deleted.into_inner().header.unwrap().revision;
    assert!(revision_of(&cache.http().json(path).await) >= deleted);
    assert!(cache.http().names(ON_N1).await.is_empty());
    assert_eq!(cache.metric("tidemark_cache_events_total").await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_have_gone_leave_nothing_queued() {
    let mut cluster = Cluster::start(1, 0).await;
    start_cache_behind(&mut cluster, &[], |request| {
        match request.uri().path().rsplit('/').next() {
            Some("Scan" | "Follow") => Break(pending().boxed()),
            _ => Continue(request),
        }
    })
    .await;
    let cache = &cluster.caches[0];
    cache.listening().await;
    let ask = async |nth| cache.http().get(&format!("/api/v1/nodes/n{nth}")).await;
    let has_slices = async |count| cache.metric("tidemark_cache_slices").await == count;
    tokio::select! {
        _ = join_all((0..50).map(ask)) => panic!("they were answered"),
        () = until("all to wait", async || has_slices(50.0).await) => {}
    }
    until("all to be forgotten", async || has_slices(0.0).await).await;
    assert_eq!(cache.metric("tidemark_cache_slice_bytes").await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_cache_that_is_cut_off_sends_its_clients_elsewhere() {
    let mut cluster = Cluster::start(1, 0).await;
    let before = cluster.stores[0].etcd().put_pod("a", "n1").await;
    start_for_good(&mut cluster).await;
    let http = cluster.caches[0].http();
    assert_eq!(http.names(ON_N1).await, ["a"]);
    cluster.stores[0].kill();
    let paths = [
        PODS.to_owned(),
        format!("{PODS}?fieldSelector=spec.nodeName=n2&resourceVersion=0"),
        format!("/api/v1/services?watch=true&resourceVersion={before}"),
    ];
    for reply in join_all(paths.iter().map(|path| http.get(path))).await {
        let text = reply.text();
        assert!(
            reply.status == 429 && text.contains("cannot prove"),
            "{text}"
        );
        assert_eq!(reply.headers["connection"], "close");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_behind_a_starting_one_resumes_watches() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let held = store.put_pod("a", "n1").await;
    let missed = store.put_pod("a", "n1").await;
    start_for_good(&mut cluster).await;
    let first = cluster.caches[0].etcd_url.clone();
    cluster.add_cache(&first, &[]).start();
    cluster.caches[1].listening().await;
    let path = format!("{ON_N1}&watch=true&resourceVersion={held}");
    let mut watch = cluster.caches[1].http().watch(&path).await;
    assert_eq!(revision_of(&watch.next().await["object"]), missed);
    let later = store.put_pod("a", "n1").await;
    assert_eq!(revision_of(&watch.next().await["object"]), later);
    assert!(!cluster.caches[0].is_ready().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_pods_change_only_together_gets_its_list_without_the_copy() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let both = || ["a", "b"].map(|name| (pod_key(name), pod(name, "n1").to_string()));
    store.put_all(both()).await;
    start_for_good(&mut cluster).await;
    let write = async |_| loop {
        store.put_all(both()).await;
    };
    let read = async {
        for _ in 0..30 {
            let list = cluster.caches[0].http().json(ON_N1).await;
            let changed = revision_of(&list["items"][0]);
            assert!(changed < revision_of(&list), "no watch can follow {list}");
        }
    };
    tokio::select! {
        _ = join_all((0..8).map(write)) => unreachable!(),
        () = read => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chained_cache_does_not_take_a_compaction_of_etcd_for_a_restore() {
    let mut cluster = start_as_if_on_etcd(&[]).await;
    let first = cluster.caches[0].etcd_url.clone();
    cluster.add_cache(&first, &[]).start();
    cluster.ready().await;
    let (store, last) = (cluster.stores[0].etcd(), &cluster.caches[1]);
    let mut revision = store.put_pod("a", "n1").await;
    let path = format!("{ON_N1}&watch=true&resourceVersion={revision}");
    let mut watch = last.http().watch(&path).await;
    for _ in 0..3 {
        revision = store.put_pod("a", "n1").await;
        assert_eq!(revision_of(&watch.next().await["object"]), revision);
        let elsewhere = store.put("/outside", "").await;
        last.reached(elsewhere).await;
        store.compact(elsewhere).await;
        cluster.caches[0].restart().await;
    }
    revision = store.put_pod("a", "n1").await;
    assert_eq!(revision_of(&watch.next().await["object"]), revision);
    assert_eq!(last.metric("tidemark_cache_refills_total").await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_of_etcd_is_noticed_although_a_compaction_hides_its_events() {
    let mut cluster = Cluster::start(1, 0).await;
    let is_silent = Arc::new(AtomicBool::new(false));
    let hangs = is_silent.clone();
    start_cache_behind(&mut cluster, &["--stateless"], move |request| match request
        .uri()
        .path()
        .starts_with("/tidemark.")
    {
        _ if hangs.load(SeqCst) => Break(pending().boxed()),
        true => refuse(Status::unimplemented("")),
        false => Continue(request),
    })
    .await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    leave_note(store).await;
    store.kill();
    let empty = store.copy_disk();
    store.restart().await;
    let write = async |node: &str| {
        let value = pod("a", node).to_string();
        store.etcd().put_eventually(&pod_key("a"), value).await;
        store.etcd().put("/outside", "").await
    };
    let reached = write("n1").await;
    cache.ready().await;
    cache.reached(reached).await;
    // The server in between outlasts the restore, so the cache has to give its connection up.
    is_silent.store(true, SeqCst);
    let failures = || cache.log().matches("no answer to a revision probe").count();
    let before = failures();
    until("a probe to fail", async || failures() > before).await;
    store.restore_disk(&empty);
    store.start();
    assert_eq!(write("n2").await, reached);
    store.etcd().compact(reached).await;
    is_silent.store(false, SeqCst);
    let list = eventually("a list", async || {
        Some(cache.http().get(PODS).await).filter(|reply| reply.status == 200)
    });
    assert_eq!(list.await.json()["items"][0]["spec"]["nodeName"], "n2");
}
