//! A Lock call outlasts its caller's interest, its cache's start, or its connection to a member.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::FutureExt;
use http_body_util::{BodyExt, Full};
use tidemark_kv::Error;
use tidemark_net::pki::{Authority, Subject};
use tidemark_proto::v3lockpb::LockRequest;
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tokio::sync::{RwLock, mpsc};
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use super::bytes;
use crate::harness::*;

async fn lock(at: Etcd, name: &str, lease: i64) -> Result<String, Status> {
    let (name, mut client) = (bytes(name), LockClient::new(at.channel));
    let locked = patiently("a lock", client.lock(LockRequest { name, lease })).await?;
    Ok(String::from_utf8(locked.into_inner().key.into()).unwrap())
}

async fn until_line_has(etcd: &Etcd, length: usize) {
    until("the line", async || {
        etcd.list("lock/").await.0.len() == length
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_that_reaches_etcd_after_the_retry_and_the_unlock_has_no_effect() {
    assert_late_write_takes_no_lock(1, Retry::AtCache).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fence_that_reaches_etcd_after_the_retry_and_the_unlock_takes_no_lock() {
    assert_late_write_takes_no_lock(0, Retry::AtCache).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_that_reaches_etcd_after_a_retry_there_and_the_unlock_has_no_effect() {
    assert_late_write_takes_no_lock(1, Retry::AtEtcd).await;
}

enum Retry {
    AtCache,
    /// This writes no fence.
    AtEtcd,
}

/// The `nth` write of a Lock call times out, and reaches etcd later.
async fn assert_late_write_takes_no_lock(nth: usize, retry: Retry) {
    let mut cluster = Cluster::start(1, 0).await;
    let (keep, mut kept) = mpsc::unbounded_channel();
    let writes = Arc::new(AtomicUsize::new(0));
    start_cache_behind(&mut cluster, &[], move |request| {
        if request.uri().path().starts_with("/tidemark.") {
            return refuse(Status::unimplemented(""));
        }
        if !request.headers().contains_key("tidemark-client") || writes.fetch_add(1, SeqCst) != nth
        {
            return Continue(request);
        }
        let ((head, body), keep) = (request.into_parts(), keep.clone());
        let failing = async move {
            let body = Body::new(Full::new(body.collect().await.unwrap().to_bytes()));
            keep.send(http::Request::from_parts(head, body)).unwrap();
            Status::from(Error::Timeout).into_http()
        };
        Break(failing.boxed())
    })
    .await;
    cluster.ready().await;
    let (store, cache) = (cluster.stores[0].etcd(), cluster.caches[0].patient_etcd());
    let lease = store.grant(600).await;
    let failure = lock(cache.clone(), "lock", lease).await.unwrap_err();
    assert!(Error::Timeout.is(&failure), "{failure}");
    let server = match retry {
        Retry::AtCache => cache,
        Retry::AtEtcd => store.clone(),
    };
    store
        .delete(&lock(server, "lock", lease).await.unwrap())
        .await;
    let late = store.channel.clone().oneshot(kept.recv().await.unwrap());
    let answer = late.await.unwrap().into_body().collect().await.unwrap();
    assert_eq!(answer.trailers().unwrap()["grpc-status"], "0");
    assert_eq!(store.list("lock/").await.0, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_lease_takes_many_locks_at_once_in_front_of_etcd_and_leaves_no_fence() {
    let mut cluster = Cluster::start(1, 0).await;
    cache_with_gate(&mut cluster).await;
    let (store, cache) = (cluster.stores[0].etcd(), cluster.caches[0].patient_etcd());
    let lease = store.grant(600).await;
    let take = async |number| {
        lock(cache.clone(), &format!("lock-{number}"), lease)
            .await
            .unwrap()
    };
    futures::future::join_all((0..200).map(take)).await;
    assert_eq!(store.list("tidemark_join").await.0, []);
    // Each takes a fence, a join and a look at its line. The rest is for the cache's own.
    let transactions = super::calls_at(&cluster.stores[0], "requests", "Txn").await;
    assert!(transactions < 3 * 200 + 20, "{transactions}");
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_share_a_lease_and_a_lock_in_front_of_etcd_are_all_granted() {
    let mut cluster = Cluster::start(1, 0).await;
    const CALLS: usize = 100;
    let gate = cache_with_gate(&mut cluster).await;
    let (store, cache) = (cluster.stores[0].etcd(), cluster.caches[0].patient_etcd());
    let lease = store.grant(600).await;
    let closed = gate.write().await;
    let calls = (0..CALLS).map(|_| lock(cache.clone(), "lock", lease));
    let opening = async {
        let arrived = async || super::calls_at(&cluster.caches[0], "requests", "Lock").await;
        until("the calls", async || arrived().await as usize == CALLS).await;
        drop(closed);
    };
    let (granted, ()) = tokio::join!(futures::future::try_join_all(calls), opening);
    granted.unwrap();
    assert_eq!(store.list("tidemark_join").await.0, []);
    // Each takes at most a fence, a join, a claim and four reads of its line. The rest is for the cache.
    let transactions = super::calls_at(&cluster.stores[0], "requests", "Txn").await as usize;
    assert!(transactions < 10 * CALLS, "{transactions}");
}

/// Starts a cache that takes the store for etcd. Its clients' calls wait while the gate is locked.
async fn cache_with_gate(cluster: &mut Cluster) -> Arc<RwLock<()>> {
    let gate = Arc::<RwLock<()>>::default();
    let (held, behind) = (gate.clone(), cluster.stores[0].patient_etcd().channel);
    start_cache_behind(cluster, &[], move |request| match request.uri().path() {
        path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
        _ if !request.headers().contains_key("tidemark-client") => Continue(request),
        _ => {
            let (open, behind) = (held.clone().read_owned(), behind.clone());
            Break(
                open.then(|_| behind.oneshot(request))
                    .map(Result::unwrap)
                    .boxed(),
            )
        }
    })
    .await;
    cluster.ready().await;
    gate
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_in_front_of_etcd_that_missed_its_retry_and_the_unlock_does_not_join_again() {
    let mut cluster = Cluster::start(1, 0).await;
    let gate = cache_with_gate(&mut cluster).await;
    let (store, cache) = (cluster.stores[0].etcd(), cluster.caches[0].patient_etcd());
    store.put("lock/holder", "").await;
    let lease = store.grant(600).await;
    let first_call = tokio::spawn(lock(cache, "lock", lease));
    until_line_has(&store, 2).await;
    let closed = gate.write().await;
    store.delete("lock/holder").await;
    store
        .delete(&lock(store.clone(), "lock", lease).await.unwrap())
        .await;
    drop(closed);
    first_call.await.unwrap().unwrap_err();
    assert_eq!(store.list("lock/").await.0, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_is_cancelled_while_etcd_is_out_of_reach_loses_its_place_afterwards() {
    let mut cluster = Cluster::start(1, 0).await;
    let is_down = Arc::<AtomicBool>::default();
    let down = is_down.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        match request.uri().path() {
            path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
            _ if down.load(SeqCst) => refuse(tidemark_net::not_serving("it is down")),
            _ => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    store.put("lock/holder", "").await;
    let call = tokio::spawn(lock(cache.patient_etcd(), "lock", store.grant(600).await));
    // It reads its position once it knows that it has joined.
    let attempts = async || super::calls_at(cache, "passed_on", "Lock").await;
    until("the join", async || attempts().await >= 3).await;
    is_down.store(true, SeqCst);
    cache.patient_etcd().try_put("any", "").await.unwrap_err();
    call.abort();
    let before = attempts().await;
    until("the repeats", async || attempts().await > before + 4).await;
    is_down.store(false, SeqCst);
    until_line_has(&store, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_cache_leaves_a_lock_call_to_a_member() {
    let mut cluster = Cluster::start(1, 0).await;
    let (is_open, calls) = (Arc::<AtomicBool>::default(), Arc::<AtomicUsize>::default());
    let (open, counted) = (is_open.clone(), calls.clone());
    start_cache_behind(&mut cluster, &[], move |request| {
        if !open.load(SeqCst) {
            return refuse(Status::unavailable(""));
        }
        counted.fetch_add(request.uri().path().ends_with("/Lock").into(), SeqCst);
        Continue(request)
    })
    .await;
    let (cache, lease) = (
        &cluster.caches[0],
        cluster.stores[0].etcd().grant(600).await,
    );
    cache.listening().await;
    let locking = until("the lock", async || {
        lock(cache.patient_etcd(), "lock", lease).await.is_ok()
    });
    let opening = async {
        until("the call", async || {
            super::calls_at(cache, "requests", "Lock").await > 0
        })
        .await;
        is_open.store(true, SeqCst);
    };
    tokio::join!(locking, opening);
    assert_ne!(calls.load(SeqCst), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiter_and_a_forwarded_watch_outlast_their_caches_former_certificate() {
    let cluster = Cluster::builder().tls().start().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let subject = Subject::cache(&cache.name, &[cache.ip.to_string()]);
    let read = |path: &Option<std::path::PathBuf>| std::fs::read(path.as_ref().unwrap()).unwrap();
    let write = |path: &Option<std::path::PathBuf>, pem: &[u8]| {
        std::fs::write(path.as_ref().unwrap(), pem).unwrap()
    };
    cache.kill();
    let files = cluster.issue(&subject);
    let former = Authority::open_or_create(&cluster.path().join("former")).unwrap();
    let former = former.issue(&subject).unwrap();
    let [ca, cert, key] = [&files.ca, &files.cert, &files.key].map(read);
    write(&files.ca, &[ca.clone(), read(&former.ca)].concat());
    write(&files.cert, &read(&former.cert));
    write(&files.key, &read(&former.key));
    cache.start();
    let client = Etcd::new(&cluster.administrator.load().unwrap(), &cache.etcd_url);
    client.put_eventually("lock/holder", "").await;
    let (name, lease) = (bytes("lock"), store.grant(600).await);
    let mut locker = LockClient::new(client.channel.clone());
    let call = tokio::spawn(async move { locker.lock(LockRequest { name, lease }).await });
    until_line_has(&store, 2).await;
    let place = store.list(&format!("lock/{lease:x}")).await.0;
    let mut watch = client.watch("/outside/", 0).await;
    let witness = tidemark_net::SecurityArgs {
        ca: files.ca.clone(),
        ..former
    };
    let witness = Etcd::new(&witness.load().unwrap(), &cluster.stores[0].url);
    let mut witness = witness.watch("/quiet/", 0).await;

    write(&files.cert, &cert);
    write(&files.key, &key);
    until("the renewal", async || {
        cache.log().contains("reloaded the certificates")
    })
    .await;
    write(&files.ca, &ca);
    witness.try_next().await.unwrap_err();
    let is_repeated = async || super::calls_at(&cluster.stores[0], "requests", "Lock").await > 1;
    until("the repeat", async || {
        call.is_finished() || is_repeated().await
    })
    .await;
    store.put("/outside/key", "").await;
    watch.events(1).await;
    assert_eq!(store.list(&format!("lock/{lease:x}")).await.0, place);
    store.delete("lock/holder").await;
    patiently("the lock", call).await.unwrap().unwrap();
}
