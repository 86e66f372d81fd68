//! A cache judges each answer of Tidemark's store by its timeline, whichever server has sent it.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use tidemark_proto::etcdserverpb::{MoveLeaderRequest, PutRequest, RangeRequest, StatusRequest};
use tidemark_proto::tidemark::v1::barrier_client::BarrierClient;
use tidemark_proto::tidemark::v1::{ProbeRequest, ProbeResponse, Timeline};
use tonic::body::Body;
use tonic::transport::Channel;
use tonic::{Code, Status};
use tonic_prost::ProstCodec;
use tower::ServiceExt;

use crate::continuity::go_back;
use crate::harness::*;
use crate::strays::names_once_served;

const ON_N1: &str = "/api/v1/pods?fieldSelector=spec.nodeName=n1";

/// For a [`go_between`]: has `server` answer a probe, and lets `edit` change that answer.
pub fn edit_probe(
    server: &Channel,
    request: http::Request<Body>,
    edit: impl Fn(&mut ProbeResponse) + Clone + Send + 'static,
) -> ControlFlow<BoxFuture<'static, http::Response<Body>>, http::Request<Body>> {
    if !request.uri().path().ends_with("/Probe") {
        return Continue(request);
    }
    let server = BarrierClient::new(server.clone());
    let probe = tower::service_fn(move |request: tonic::Request<ProbeRequest>| {
        let (mut server, edit) = (server.clone(), edit.clone());
        async move {
            let mut answer = server.probe(request.into_inner()).await?.into_inner();
            edit(&mut answer);
            Ok(tonic::Response::new(answer))
        }
    });
    let mut grpc = tonic::server::Grpc::new(ProstCodec::default());
    Break(async move { grpc.unary(probe, request).await }.boxed())
}

fn as_of_0_5(answer: &mut ProbeResponse) {
    (answer.has_timelines, answer.timelines) = Default::default();
}

/// Makes a probe's answer like that of a cache in front of etcd.
pub fn hide_timelines(answer: &mut ProbeResponse) {
    (answer.names_history, answer.has_timelines, answer.timelines) = Default::default();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_disk_that_lacks_only_a_relayed_write_gets_no_call() {
    let mut cluster = Cluster::start(1, 0).await;
    let holds_probes = Arc::new(AtomicBool::new(false));
    let holds = holds_probes.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        match request.uri().path().ends_with("/Probe") && holds.load(SeqCst) {
            true => refuse(Status::unavailable("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    cache.etcd().put("/connected", "").await;
    store.pause();
    let disk = store.copy_disk();
    store.resume();
    holds_probes.store(true, SeqCst);
    let confirmed = cache.patient_etcd().put("/outside", "").await;
    store.kill();
    go_back(store, &disk).await;
    assert_eq!(store.etcd().put("/other", "").await, confirmed);
    holds_probes.store(false, SeqCst);
    assert!(cache.patient_etcd().try_put("/late", "").await.is_err());
    assert_eq!(store.etcd().get("/late").await, None);
    assert!(cache.log().contains("is not the one"), "{}", cache.log());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_takes_a_call_only_if_its_history_contains_the_position() {
    let cluster = Cluster::start(1, 1).await;
    let read = RangeRequest {
        key: "/a".into(),
        ..RangeRequest::default()
    };
    for server in [&cluster.stores[0], &cluster.caches[0]] {
        // The cache has not heard of this write, so it has to catch up first.
        cluster.stores[0].etcd().put("/a", "").await;
        let answer = cluster.stores[0].etcd().try_range(read.clone()).await;
        let header = answer.unwrap().header.unwrap();
        let put_at = async |identity: u64, timeline: u64, revision: i64| {
            let mut put = tonic::Request::new(PutRequest {
                key: "/b".into(),
                ..PutRequest::default()
            });
            let position = format!("{identity}/{timeline}/{revision}");
            (put.metadata_mut()).insert("tidemark-position", position.parse().unwrap());
            server.etcd().kv().put(put).await.map_err(|it| it.code())
        };
        let (identity, timeline, revision) = (header.cluster_id, header.timeline, header.revision);
        assert!(put_at(identity, timeline, revision).await.is_ok());
        for refused in [
            put_at(identity ^ 1, timeline, revision).await,
            put_at(identity, timeline ^ 1, revision).await,
            put_at(identity, timeline, revision + 2).await,
        ] {
            assert_eq!(refused.err(), Some(Code::Unavailable));
        }
        assert_eq!(cluster.stores[0].etcd().revision().await, revision + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_gets_ready_behind_a_proxy_that_deals_calls_out_to_three_caches() {
    let mut cluster = Cluster::start(1, 3).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    let caches = Vec::from_iter(cluster.caches.iter().map(|it| it.patient_etcd().channel));
    let probes = Arc::new(AtomicUsize::new(0));
    start_cache_behind(&mut cluster, &[], move |request| {
        let is_probe = request.uri().path().ends_with("/Probe");
        let cache = caches[probes.fetch_add(is_probe.into(), SeqCst) % caches.len()].clone();
        Break(cache.oneshot(request).map(Result::unwrap).boxed())
    })
    .await;
    cluster.ready().await;
    let last = &cluster.caches[3];
    last.patient_etcd().put_pod("b", "n1").await;
    assert_eq!(last.http().names("/api/v1/pods").await, ["a", "b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proxy_that_deals_calls_out_to_servers_without_timelines_is_refused() {
    let mut cluster = Cluster::start(1, 2).await;
    let caches = Vec::from_iter(cluster.caches.iter().map(|it| it.patient_etcd().channel));
    let probes = Arc::new(AtomicUsize::new(0));
    start_cache_behind(&mut cluster, &[], move |request| {
        let cache = &caches[probes.fetch_add(1, SeqCst) % caches.len()];
        edit_probe(cache, request, hide_timelines)
    })
    .await;
    let last = &cluster.caches[2];
    until("the refusal", async || !last.is_running()).await;
    assert!(last.log().contains("deals the calls"), "{}", last.log());
}

/// Calls, probes and feeds reach members that are at different points of the log, and answers overtake
/// each other.
#[tokio::test(flavor = "multi_thread")]
async fn elections_under_load_fail_no_write_and_make_no_member_a_stray() {
    let mut cluster = Cluster::start(3, 0).await;
    let members = Vec::from_iter(cluster.stores.iter().map(|it| it.patient_etcd().channel));
    let calls = Arc::new(AtomicUsize::new(0));
    start_cache_behind(&mut cluster, &[], move |request| {
        let member = members[calls.fetch_add(1, SeqCst) % members.len()].clone();
        Break(member.oneshot(request).map(Result::unwrap).boxed())
    })
    .await;
    let upstream = cluster.caches[0].etcd_url.clone();
    cluster.add_cache(&upstream, &[]).start();
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    let edge = &cluster.caches[2];
    let listed = revision_of(&edge.http().json(ON_N1).await);
    let path = format!("{ON_N1}&watch=true&resourceVersion={listed}");
    let mut watch = edge.http().watch(&path).await;

    let is_over = AtomicBool::new(false);
    let write = async |writer: usize| {
        let (client, key) = (
            cluster.caches[writer % 2].patient_etcd(),
            format!("/w{writer}"),
        );
        let mut written = 0;
        while !is_over.load(SeqCst) {
            client.put(&key, "").await;
            written += 1;
        }
        assert_eq!(client.list(&key).await.0[0].version, written);
    };
    let elect = async {
        for turn in 0..9 {
            let successor = &cluster.stores[turn % 3];
            let status = successor
                .etcd()
                .maintenance()
                .status(StatusRequest {})
                .await;
            let target_id = status.unwrap().into_inner().header.unwrap().member_id;
            let mut leader = cluster.leader().await.etcd().maintenance();
            leader
                .move_leader(MoveLeaderRequest { target_id })
                .await
                .unwrap();
            let name = format!("p{turn}");
            successor.etcd().put_pod(&name, "n1").await;
            assert_eq!(name_of(&watch.next_change().await["object"]), name);
        }
        is_over.store(true, SeqCst);
    };
    tokio::join!(join_all((0..8).map(write)), elect);
    for cache in &cluster.caches {
        assert_eq!(cache.http().names(ON_N1).await.len(), 9);
        assert!(!cache.log().contains("history"), "{}", cache.log());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_is_older_than_the_list_of_timelines_copies_again() {
    let mut cluster = Cluster::start(1, 0).await;
    let (store, is_late) = (
        cluster.stores[0].patient_etcd(),
        Arc::new(AtomicBool::new(false)),
    );
    let late = is_late.clone();
    let after_many_elections = move |answer: &mut ProbeResponse| {
        if let Some(&newest) = answer.timelines.last().filter(|_| late.load(SeqCst)) {
            let (first, last) = (newest.first, newest.first);
            let earlier = (1..1024).map(|id| Timeline { id, first, last });
            answer.timelines = earlier.chain([newest]).collect();
        }
    };
    start_cache_behind(&mut cluster, &[], move |request| {
        edit_probe(&store.channel, request, after_many_elections.clone())
    })
    .await;
    cluster.ready().await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    store.etcd().put_pod("a", "n1").await;
    assert_eq!(names_once_served(cache).await, ["a"]);
    cache.pause();
    is_late.store(true, SeqCst);
    store.restart().await;
    store.etcd().put_pod("b", "n1").await;
    cache.resume();
    assert_eq!(names_once_served(cache).await, ["a", "b"]);
    assert!(cache.log().contains("starting over"), "{}", cache.log());
}

/// A snapshot from a member of 0.5.0 leaves such a list, and so does an older disk of that release.
#[tokio::test(flavor = "multi_thread")]
async fn a_cache_refuses_a_list_of_timelines_that_begins_too_late_and_names_the_remedy() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].patient_etcd();
    start_cache_behind(&mut cluster, &[], move |request| {
        edit_probe(&store.channel, request, |answer| {
            answer.timelines = Vec::from_iter(answer.timelines.pop());
        })
    })
    .await;
    cluster.ready().await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    store.etcd().put_pod("a", "n1").await;
    assert_eq!(names_once_served(cache).await, ["a"]);
    store.restart().await;
    store.etcd().put_pod("b", "n1").await;
    cache.etcd().try_get("/registry/a").await.unwrap_err();
    until("the remedy", async || {
        let status = cache.http().json("/tidemark/status").await;
        status["refused"].to_string().contains("restart this cache")
    })
    .await;
    assert_eq!(cache.metric("tidemark_cache_refused_members").await, 1.0);
    cache.restart().await;
    assert_eq!(names_once_served(cache).await, ["a", "b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upstream_of_a_release_before_0_5_is_refused_by_name() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].patient_etcd();
    start_cache_behind(&mut cluster, &[], move |request| {
        edit_probe(&store.channel, request, |answer| answer.run_id = 0)
    })
    .await;
    let cache = &cluster.caches[0];
    until("the refusal", async || !cache.is_running()).await;
    assert!(cache.log().contains("before 0.5.0"), "{}", cache.log());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upstream_of_0_5_is_refused_by_name_until_it_is_upgraded() {
    let mut cluster = Cluster::start(1, 0).await;
    let (store, is_old) = (
        cluster.stores[0].patient_etcd(),
        Arc::new(AtomicBool::new(true)),
    );
    let old = is_old.clone();
    start_cache_behind(&mut cluster, &[], move |request| match old.load(SeqCst) {
        true => edit_probe(&store.channel, request, as_of_0_5),
        false => Continue(request),
    })
    .await;
    let cache = &cluster.caches[0];
    until("the refusal", async || cache.log().contains("is of 0.5.0")).await;
    is_old.store(false, SeqCst);
    cluster.ready().await;
    for refused in [true, false] {
        is_old.store(refused, SeqCst);
        until("the metric to follow", async || {
            cache.metric("tidemark_cache_refused_members").await == f64::from(refused)
        })
        .await;
        let status = cache.http().json("/tidemark/status").await;
        assert_eq!(status["refused"].to_string().contains("0.5.0"), refused);
    }
}

/// Such a server ignores the position, as releases before 0.5.0 do.
#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_another_cluster_takes_is_not_confirmed() {
    let (mut cluster, other) = (Cluster::start(1, 0).await, Cluster::start(1, 0).await);
    let stray = other.stores[0].patient_etcd().channel;
    start_cache_behind(&mut cluster, &[], move |mut request| {
        if !request.uri().path().ends_with("/Put") {
            return Continue(request);
        }
        for name in ["tidemark-position", "tidemark-run"] {
            request.headers_mut().remove(name);
        }
        Break(stray.clone().oneshot(request).map(Result::unwrap).boxed())
    })
    .await;
    cluster.ready().await;
    let client = cluster.caches[0].patient_etcd();
    let refusal = client.try_put("/written", "").await.unwrap_err();
    assert!(refusal.message().contains("withheld"), "{refusal}");
    assert!(other.stores[0].etcd().get("/written").await.is_some());
}
