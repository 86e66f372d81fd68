//! Calls that a cache passes on, while the server behind it stalls, lags or ends them oddly.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::future::{join_all, pending};
use futures::{FutureExt, StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use prost::Message;
use rustix::process::Resource;
use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::v3lockpb::LockRequest;
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tokio::task::JoinHandle;
use tonic::Code;
use tonic::body::Body;

use super::{bytes, watch_of};
use crate::harness::*;

/// A stream of one message, which ends with no trailers unless it `is_complete`.
fn answer_of(message: impl Message, is_complete: bool) -> http::Response<Body> {
    let length = (message.encoded_len() as u32).to_be_bytes();
    let framed = [&[0], &length[..], &message.encode_to_vec()].concat();
    let trailers = [("grpc-status".parse().unwrap(), 0.into())];
    let trailers = is_complete.then(|| Frame::trailers(http::HeaderMap::from_iter(trailers)));
    let frames = [Frame::data(bytes::Bytes::from(framed))].into_iter();
    let frames = stream::iter(frames.chain(trailers).map(Ok::<_, tonic::Status>));
    let response = http::Response::builder().header("content-type", "application/grpc");
    response.body(Body::new(StreamBody::new(frames))).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_that_is_stuck_is_sent_again_so_that_those_behind_it_go_on() {
    let mut cluster = Cluster::start(1, 0).await;
    let has_swallowed_one = Arc::new(AtomicBool::new(false));
    start_cache_behind(&mut cluster, &[], move |request| {
        let is_renewal = request.uri().path().ends_with("/LeaseKeepAlive");
        match is_renewal && !has_swallowed_one.swap(true, SeqCst) {
            true => Break(pending().boxed()),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let store = cluster.stores[0].etcd();
    let leases = join_all((0..300).map(|_| store.grant(600))).await;
    let renewals = stream::iter(leases.clone()).map(|id| LeaseKeepAliveRequest { id });
    let mut client = cluster.caches[0].etcd().lease();
    let answers = client.lease_keep_alive(renewals).await.unwrap();
    let answers = answers.into_inner().map(|it| it.unwrap().id).collect();
    let renewed: Vec<_> = patiently("every renewal", answers).await;
    assert_eq!(renewed, leases);
}

/// A member of etcd answers a Txn from its own state unless an operation asks for more.
#[tokio::test(flavor = "multi_thread")]
async fn a_txn_with_only_compares_is_linearizable_in_front_of_a_member_of_etcd_that_lags() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let behind = store.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        if !request.uri().path().ends_with("/Txn") {
            return Continue(request);
        }
        let store = behind.clone();
        let answering = async move {
            let framed = request.into_body().collect().await.unwrap().to_bytes();
            let txn = TxnRequest::decode(framed.slice(5..)).unwrap();
            let mut operations = txn.success.iter().chain(&txn.failure);
            let is_linearizable = operations.any(|it| {
                matches!(&it.request, Some(request_op::Request::RequestRange(it)) if !it.serializable)
            });
            let answer = match is_linearizable {
                true => store.kv().txn(txn).await.unwrap().into_inner(),
                false => TxnResponse::default(),
            };
            answer_of(answer, true)
        };
        Break(answering.boxed())
    })
    .await;
    cluster.ready().await;
    store.put("/app/owner", "me").await;
    for (value, holds) in [("me", true), ("you", false)] {
        let compare = vec![Compare {
            key: bytes("/app/owner"),
            target: compare::CompareTarget::Value.into(),
            target_union: Some(compare::TargetUnion::Value(bytes(value))),
            ..Default::default()
        }];
        let txn = TxnRequest {
            compare,
            ..Default::default()
        };
        let answer = cluster.caches[0].etcd().kv().txn(txn).await.unwrap();
        let answer = answer.into_inner();
        assert_eq!((answer.succeeded, answer.responses), (holds, vec![]));
    }
}

/// An etcd with TLS ends its streams so when it is told to stop.
#[tokio::test(flavor = "multi_thread")]
async fn a_passed_on_watch_that_ends_with_no_status_can_be_resumed() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let status = store.maintenance().status(StatusRequest {}).await.unwrap();
    let header = status.into_inner().header;
    let is_stopping = Arc::new(AtomicBool::new(false));
    let stopping = is_stopping.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        if !(request.uri().path().ends_with("/Watch") && stopping.load(SeqCst)) {
            return Continue(request);
        }
        let created = WatchResponse {
            header,
            created: true,
            ..Default::default()
        };
        Break(async move { answer_of(created, false) }.boxed())
    })
    .await;
    cluster.ready().await;
    is_stopping.store(true, SeqCst);
    let mut watch = cluster.caches[0].etcd().watch("/app/", 0).await;
    let ending = watch.try_next().await.unwrap_err();
    assert_eq!(ending.code(), Code::Unavailable, "{ending}");
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_that_wait_for_a_connection_do_not_wait_for_each_other() {
    let cluster = Cluster::start(1, 1).await;
    cluster.link(&cluster.caches[0], &cluster.stores[0], Link::BlackHole);
    let mut client = cluster.caches[0].patient_etcd().kv();
    let put = PutRequest {
        key: bytes("/app/key"),
        ..Default::default()
    };
    // One after the other, their dials would take over three minutes.
    let clients = vec![client.clone(); 20].into_iter();
    let writes = clients.map(async |mut client| client.put(put.clone()).await);
    for outcome in patiently("the refusals", join_all(writes)).await {
        assert_eq!(outcome.unwrap_err().code(), Code::Unavailable);
    }
    cluster.heal();
    until("a write", async || client.put(put.clone()).await.is_ok()).await;
    let (written, _) = cluster.stores[0].etcd().list("/app/").await;
    assert_eq!(written[0].version, 1, "a refused write was sent later");
}

#[tokio::test(flavor = "multi_thread")]
async fn passed_on_watches_leave_a_cache_the_files_that_it_needs() {
    let cluster = Cluster::builder().build();
    let cache = &cluster.caches[0];
    cache.limits.lock().push((Resource::Nofile, 512));
    cluster.nodes().for_each(Node::start);
    cluster.ready().await;
    let (etcd, mut open) = (cache.etcd(), Vec::new());
    let refusal = loop {
        let mut watch = etcd.try_watch_stream().await.unwrap();
        watch.create(watch_of("/app/", 0));
        match watch.next().await {
            created if created.canceled => break created.cancel_reason,
            _ => open.push(watch),
        }
    };
    assert_eq!(refusal, "tidemark: too many watches");
    assert!((200..256).contains(&open.len()), "{}", open.len());
    assert!(cache.http().try_get("/livez").await.is_ok());
    cluster.stores[0].etcd().put("/app/key", "").await;
    open[0].events(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn passed_on_watches_with_a_long_way_to_go_take_little_memory_and_do_not_stop_their_stream() {
    const WATCHES: usize = 24;
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let start = store.revision().await + 1;
    let written = super::rewrite(&store, "/app/key", &"x".repeat(20_000), 500).await;
    let before = cache.peak_memory_bytes();
    let mut watch = cache.etcd().try_watch_stream().await.unwrap();
    (0..WATCHES).for_each(|_| watch.create(watch_of("/app/", start)));
    let mut events = 0;
    while events < WATCHES * written.len() {
        events += watch.next().await.events.len();
    }
    let growth = cache.peak_memory_bytes() - before;
    assert!(growth < 100 << 20, "it grew by {growth}");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_slow_reader_of_a_cache_leaves_its_other_clients_their_share_of_the_store() {
    let cluster = Cluster::builder().tls().start().await;
    let store = cluster.stores[0].etcd();
    for nth in 0..24 {
        store.put(&format!("/app/{nth}"), vec![0; 1 << 20]).await;
    }
    let connect = |name| {
        let credentials = cluster.credentials(&Subject::client(name, &[Role::Reader]));
        Etcd::new(&credentials, &cluster.caches[0].etcd_url)
    };
    // Called as a stream, so that it returns before the answer is read.
    let begin_list = async |etcd: Etcd| {
        let mut client = tonic::client::Grpc::new(etcd.channel);
        client.ready().await.unwrap();
        let request = tonic::Request::new(super::range_of("/app/"));
        let path = "/etcdserverpb.KV/Range".parse().unwrap();
        let codec = tonic_prost::ProstCodec::<_, ()>::default();
        client.server_streaming(request, path, codec).await
    };
    let unread = join_all((0..16).map(|_| begin_list(connect("slow")))).await;
    assert!(unread.iter().all(Result::is_ok));
    begin_list(connect("other")).await.unwrap();
}

/// Starts a Lock call at the cache, which waits at the first member behind the key `line/holder`.
async fn wait_at_first_member(cluster: &Cluster) -> JoinHandle<Result<(), tonic::Status>> {
    let (cache, store) = (&cluster.caches[0], cluster.stores[1].etcd());
    store.put_eventually("line/holder", "").await;
    let (name, lease) = (bytes("line"), store.grant(600).await);
    cluster.separate(cache, &cluster.stores[1..], Link::Cut);
    cache.etcd().put_eventually("settled", "").await;
    let mut client = LockClient::new(cache.etcd().channel);
    let call =
        tokio::spawn(async move { client.lock(LockRequest { name, lease }).await.map(drop) });
    until("its key", async || store.list("line/").await.0.len() == 2).await;
    cluster.heal();
    call
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_call_fails_once_the_member_that_has_it_is_cut_off_from_a_store_that_goes_on() {
    let cluster = Cluster::start(3, 1).await;
    let call = wait_at_first_member(&cluster).await;
    cluster.separate(&cluster.stores[0], &cluster.stores, Link::Cut);
    let failure = patiently("its end", call).await.unwrap().unwrap_err();
    assert_eq!(failure.code(), Code::Unavailable, "{failure}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_call_outlasts_an_outage_from_which_its_member_is_the_last_to_recover() {
    let cluster = Cluster::start(3, 1).await;
    let call = wait_at_first_member(&cluster).await;
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    for store in &cluster.stores {
        cluster.separate(store, &cluster.stores, Link::Cut);
    }
    until("the outage", async || !member.is_ready().await).await;
    // By then the member has told the cache that it has no leader.
    until("a refusal", async || {
        cache.etcd().try_get(&pod_key("a")).await.is_err()
    })
    .await;
    cluster.separate(&cluster.stores[1], &cluster.stores[2..], Link::Open);
    cache.ready().await;
    // The cache looks at the member again once a second.
    tokio::time::sleep(std::time::Duration::from_millis(1200)).await;
    cluster.heal();
    member.ready().await;
    member.etcd().put_eventually("settled", "").await;
    member.etcd().delete("line/holder").await;
    patiently("the lock", call).await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn large_writes_that_wait_for_a_paused_member_keep_their_part_of_the_memory() {
    let mut cluster = Cluster::start(1, 0).await;
    let arrived = Arc::new(AtomicUsize::new(0));
    let counted = arrived.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        if !request.uri().path().ends_with("/Put") {
            return Continue(request);
        }
        counted.fetch_add(1, SeqCst);
        Break(request.into_body().collect().then(|_| pending()).boxed())
    })
    .await;
    cluster.ready().await;
    let (etcd, value) = (cluster.caches[0].patient_etcd(), vec![0; 2 << 20]);
    let puts = (0..40).map(|_| etcd.try_put("/app/key", &value).boxed());
    // Dropping the others would cancel them, and so let those through that still wait for memory.
    let (refusal, _, _others) = futures::future::select_all(puts).await;
    assert_eq!(refusal.unwrap_err().code(), Code::ResourceExhausted);
    // One client's share is 64 MiB.
    assert_eq!(arrived.load(SeqCst), 31);
}
