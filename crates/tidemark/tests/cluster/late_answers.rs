//! An HTTP/2 proxy delivers a call to etcd after the cache has lost the process that it trusted.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::FutureExt;
use tidemark_proto::etcdserverpb::{PutRequest, RangeRequest};
use tidemark_proto::v3lockpb::LockRequest;
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::harness::*;

/// How many of a Lock call's transactions come before each of its two writes.
const FENCE_AND_JOIN: [usize; 2] = [0, 1];

/// Makes a `call` at a cache that takes the store for etcd. The proxy holds what the cache sends for it
/// by `method`, after the first `passed`, until `fault` is over.
async fn held_during<T>(
    cluster: &mut Cluster,
    method: &'static str,
    passed: usize,
    call: impl AsyncFnOnce(Etcd) -> T,
    fault: impl AsyncFnOnce(&Node),
) -> T {
    let (is_held, is_over) = (Arc::new(Notify::new()), CancellationToken::new());
    let (held, over) = (is_held.clone(), is_over.clone());
    let sent = Arc::new(AtomicUsize::new(0));
    let behind = cluster.stores[0].patient_etcd().channel;
    start_cache_behind(cluster, &[], move |request| match request.uri().path() {
        path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
        // The cache makes transactions of its own too.
        _ if !request.headers().contains_key("tidemark-client") => Continue(request),
        path if path.ends_with(method)
            && sent.fetch_add(1, SeqCst) >= passed
            && !over.is_cancelled() =>
        {
            held.notify_one();
            let (over, behind) = (over.clone().cancelled_owned(), behind.clone());
            let answer = over.then(|()| behind.oneshot(request));
            Break(answer.map(Result::unwrap).boxed())
        }
        _ => Continue(request),
    })
    .await;
    cluster.ready().await;
    let meanwhile = async {
        patiently("the call at the proxy", is_held.notified()).await;
        fault(&cluster.stores[0]).await;
        is_over.cancel();
    };
    tokio::join!(call(cluster.caches[0].patient_etcd()), meanwhile).0
}

#[tokio::test(flavor = "multi_thread")]
async fn the_refusal_of_a_stray_is_not_passed_on() {
    let mut cluster = Cluster::start(1, 0).await;
    let request = PutRequest {
        key: "/late".into(),
        lease: cluster.stores[0].etcd().grant(600).await,
        ..PutRequest::default()
    };
    let put = async |cache: Etcd| cache.kv().put(request).await;
    let come_back_empty = async |store: &Node| {
        store.kill();
        store.wipe();
        store.start_new_store();
        store.ready().await;
    };
    let answer = held_during(&mut cluster, "/Put", 0, put, come_back_empty).await;
    let refusal = answer.unwrap_err();
    assert_eq!(refusal.code(), Code::Unavailable, "{refusal}");
}

/// The cache cannot tell this restart from a reload of the proxy.
#[tokio::test(flavor = "multi_thread")]
async fn a_lock_that_was_granted_meanwhile_reaches_its_caller() {
    for passed in FENCE_AND_JOIN {
        let mut cluster = Cluster::start(1, 0).await;
        let request = LockRequest {
            name: "/mutex".into(),
            lease: cluster.stores[0].etcd().grant(600).await,
        };
        let lock = async |cache: Etcd| LockClient::new(cache.channel).lock(request).await;
        let locked = held_during(&mut cluster, "/Txn", passed, lock, Node::restart).await;
        let key = locked.unwrap().into_inner().key;
        let (line, _) = cluster.stores[0].etcd().list("/mutex/").await;
        assert_eq!(Vec::from_iter(line.into_iter().map(|it| it.key)), [key]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_without_a_lease_does_not_wait_behind_its_own_key() {
    for passed in FENCE_AND_JOIN {
        let mut cluster = Cluster::start(1, 0).await;
        let request = LockRequest {
            name: "/mutex".into(),
            lease: 0,
        };
        let store = cluster.stores[0].patient_etcd();
        let lock = async |cache: Etcd| {
            let mut client = LockClient::new(cache.channel);
            let has_two_keys = async || {
                let line = store.try_range(RangeRequest {
                    key: "/mutex/".into(),
                    range_end: "/mutex0".into(),
                    ..RangeRequest::default()
                });
                line.await.is_ok_and(|it| it.count > 1)
            };
            tokio::select! {
                locked = client.lock(request) => locked,
                () = until("the lock", has_two_keys) => panic!("the call has two keys"),
            }
        };
        let locked = held_during(&mut cluster, "/Txn", passed, lock, Node::restart).await;
        assert!(locked.is_ok(), "{locked:?}");
    }
}
