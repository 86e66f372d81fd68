//! A call meets a server that lags, has gone back, or has lost its answer.

use std::ops::ControlFlow::Continue;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use serde_json::json;
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::v3lockpb::LockRequest;
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tonic::{Code, Status};

use crate::continuity::{go_back, old_disk};
use crate::harness::*;

/// Starts a cache that takes the store for etcd. Its clients' calls get `refusal` as long as the number
/// that is returned is above zero, and lower it by one.
async fn cache_on_etcd(cluster: &mut Cluster, refusal: Status) -> Arc<AtomicUsize> {
    let to_refuse = Arc::<AtomicUsize>::default();
    let left = to_refuse.clone();
    start_cache_behind(cluster, &[], move |request| {
        if request.uri().path().starts_with("/tidemark.") {
            return refuse(Status::unimplemented(""));
        }
        let take_one = || left.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1));
        match request.headers().contains_key("tidemark-client") && take_one().is_ok() {
            true => refuse(refusal.clone()),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    to_refuse
}

/// Sets the store back, after a write that its cache has seen.
async fn lose_a_write(cluster: &Cluster, disk: &tempfile::TempDir) {
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    cache
        .reached(store.etcd().put_pod("lost", "n1").await)
        .await;
    store.kill();
    go_back(store, disk).await;
    let is_refusing = async || cache.metric("tidemark_cache_revisions_refused").await == 1.0;
    until("the verdict", is_refusing).await;
}

fn read_at(revision: i64) -> RangeRequest {
    RangeRequest {
        key: "/outside".into(),
        revision,
        serializable: true,
        ..RangeRequest::default()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_precondition_is_compared_while_etcd_may_reuse_revisions() {
    let mut cluster = Cluster::start(1, 0).await;
    let written = cluster.stores[0].etcd().put("/outside", "").await;
    let disk = old_disk(&cluster).await;
    cache_on_etcd(&mut cluster, Status::ok("")).await;
    lose_a_write(&cluster, &disk).await;
    let cache = &cluster.caches[0];
    let put = Request::RequestPut(PutRequest {
        key: "/outside".into(),
        ..PutRequest::default()
    });
    let swap = TxnRequest {
        compare: vec![Compare {
            key: "/outside".into(),
            target: CompareTarget::Mod.into(),
            target_union: Some(TargetUnion::ModRevision(written)),
            ..Compare::default()
        }],
        success: vec![RequestOp { request: Some(put) }],
        failure: Vec::new(),
    };
    let patch = async || {
        let (path, labels) = (
            "/api/v1/namespaces/default/pods/old",
            json!({"metadata": {"labels": {"a": "b"}}}),
        );
        cache.http().write("PATCH", path, &labels).await.status
    };
    cache.etcd().put_eventually("/plain", "").await;
    let refusal = cache.etcd().kv().txn(swap.clone()).await.unwrap_err();
    assert_eq!(refusal.code(), Code::Unavailable);
    assert_eq!(patch().await, 429);
    accept_restore(&cluster).await;
    assert!(
        cache
            .etcd()
            .kv()
            .txn(swap)
            .await
            .unwrap()
            .get_ref()
            .succeeded
    );
    until("a patch", async || patch().await == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_at_a_revision_that_waits_for_etcd_does_not_reach_a_restored_one() {
    let mut cluster = Cluster::start(1, 0).await;
    let revision = cluster.stores[0].etcd().put("/outside", "").await;
    let disk = old_disk(&cluster).await;
    let to_refuse = cache_on_etcd(&mut cluster, tidemark_net::not_serving("")).await;
    to_refuse.store(usize::MAX, SeqCst);
    let client = cluster.caches[0].patient_etcd();
    let restoring = async {
        until("an attempt", async || to_refuse.load(SeqCst) < usize::MAX).await;
        lose_a_write(&cluster, &disk).await;
        to_refuse.store(0, SeqCst);
    };
    let (read, ()) = tokio::join!(client.try_range(read_at(revision)), restoring);
    read.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_lags_does_not_make_a_revision_a_future_one() {
    let mut cluster = Cluster::start(1, 0).await;
    let to_refuse = cache_on_etcd(&mut cluster, Error::FutureRevision.into()).await;
    let revision = cluster.stores[0].etcd().put("/outside", "").await;
    to_refuse.store(1, SeqCst);
    let read = cluster.caches[0].etcd().try_range(read_at(revision)).await;
    assert_eq!((read.unwrap().count, to_refuse.load(SeqCst)), (1, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_is_not_granted_while_its_first_join_may_yet_take_effect() {
    let mut cluster = Cluster::start(1, 0).await;
    let to_refuse = cache_on_etcd(&mut cluster, Error::Timeout.into()).await;
    let (name, lease) = ("lock".into(), cluster.stores[0].etcd().grant(600).await);
    let request = LockRequest { name, lease };
    let mut client = LockClient::new(cluster.caches[0].etcd().channel);
    to_refuse.store(1, SeqCst);
    assert!(Error::Timeout.is(&client.lock(request.clone()).await.unwrap_err()));
    client.lock(request).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_disk_that_lacks_only_what_a_range_stream_has_shown_is_not_read() {
    let mut cluster = Cluster::start(1, 0).await;
    let holds_probes = Arc::new(AtomicBool::new(false));
    let holds = holds_probes.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        match !request.uri().path().ends_with("/RangeStream") && holds.load(SeqCst) {
            true => refuse(Status::unavailable("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let (store, cache) = (&cluster.stores[0], cluster.caches[0].patient_etcd());
    store.pause();
    let disk = store.copy_disk();
    store.resume();
    holds_probes.store(true, SeqCst);
    store.etcd().put("/outside", "").await;
    let messages = cache.kv().range_stream(read_at(0)).await.unwrap();
    let shown = messages.into_inner().message().await.unwrap().unwrap();
    assert_eq!(shown.range_response.unwrap().kvs.len(), 1);
    store.kill();
    go_back(store, &disk).await;
    holds_probes.store(false, SeqCst);
    cache.try_get("/outside").await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_slept_through_its_retry_and_the_unlock_does_not_take_the_lock_again() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let (follower, etcd) = (cluster.stores_except(leader)[0], leader.etcd());
    let lock = async |at: &Node, lease| {
        let (name, mut client) = ("lock".into(), LockClient::new(at.patient_etcd().channel));
        let key = client
            .lock(LockRequest { name, lease })
            .await?
            .into_inner()
            .key;
        Ok::<_, Status>(String::from_utf8(key.into()).unwrap())
    };
    let held = lock(leader, etcd.grant(600).await).await.unwrap();
    let lease = etcd.grant(600).await;
    let retrying = async {
        until("the call to wait", async || {
            follower.etcd().list("lock/").await.0.len() == 2
        })
        .await;
        cluster.separate(follower, cluster.stores_except(follower), Link::Frozen);
        etcd.delete(&held).await;
        etcd.delete(&lock(leader, lease).await.unwrap()).await;
        cluster.heal();
    };
    let (first_call, ()) = tokio::join!(lock(follower, lease), retrying);
    first_call.unwrap_err();
    assert!(etcd.list("lock/").await.0.is_empty());
}
