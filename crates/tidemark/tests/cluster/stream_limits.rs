//! Many streams on one connection. A cache's upstream may allow only a few, as proxies do.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use tidemark_proto::etcdserverpb::lease_client::LeaseClient;
use tidemark_proto::etcdserverpb::{LeaseRevokeRequest, WatchCreateRequest};
use tidemark_proto::v3lockpb::lock_client::LockClient;
use tidemark_proto::v3lockpb::{LockRequest, UnlockRequest};
use tokio::task::JoinSet;

use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn waiting_lock_calls_hold_up_no_renewal_and_no_unlock() {
    let mut cluster = Cluster::start(1, 0).await;
    start_cache_behind(&mut cluster, &[], Continue).await;
    cluster.ready().await;
    let (client, store) = (cluster.caches[0].patient_etcd(), cluster.stores[0].etcd());
    let mut locks = LockClient::new(client.channel.clone());
    let request = |lease| LockRequest {
        name: "/mutex".into(),
        lease,
    };
    let holder = store.grant(600).await;
    let key = locks.lock(request(holder)).await.unwrap().into_inner().key;
    let mut waiters = JoinSet::new();
    for _ in 0..MAX_STREAMS {
        let (mut locks, request) = (locks.clone(), request(store.grant(600).await));
        waiters.spawn(async move {
            let key = locks.lock(request).await?.into_inner().key;
            locks.unlock(UnlockRequest { key }).await
        });
    }
    let all_wait = async || store.list("/mutex/").await.0.len() > MAX_STREAMS as usize;
    until("all to wait", all_wait).await;
    assert!(client.renew(holder).await.is_some_and(|ttl| ttl > 0));
    locks.unlock(UnlockRequest { key }).await.unwrap();
    for outcome in patiently("each to have its turn", waiters.join_all()).await {
        outcome.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_connections_of_lock_calls_that_have_waited_close_with_them() {
    /// They fill six connections, of which only the first may stay.
    const WAITERS: usize = 240;
    let cluster = Cluster::start(1, 1).await;
    let (client, store) = (cluster.caches[0].patient_etcd(), cluster.stores[0].etcd());
    let (holder, waiter) = (store.grant(600).await, store.grant(600).await);
    let lock = |nth, lease| {
        let mut locks = LockClient::new(client.channel.clone());
        let name = format!("/mutex/{nth}").into();
        async move { locks.lock(LockRequest { name, lease }).await.unwrap() }
    };
    for nth in 0..WAITERS {
        lock(nth, holder).await;
    }
    let connections = async || cluster.stores[0].metric("tidemark_connections").await;
    let before = connections().await;
    let waiters: JoinSet<_> = (0..WAITERS).map(|nth| lock(nth, waiter)).collect();
    let all_wait = async || store.list("/mutex/").await.0.len() == 2 * WAITERS;
    until("all to wait", all_wait).await;
    // A call gets its second stream only after it has waited for a second.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(connections().await > before + 2.0);
    let mut leases = LeaseClient::new(store.channel.clone());
    (leases.lease_revoke(LeaseRevokeRequest { id: holder }).await).unwrap();
    patiently("each to have its turn", waiters.join_all()).await;
    until("them to close", async || {
        connections().await <= before + 2.0
    })
    .await;
}

fn watch_of(key: &str) -> WatchCreateRequest {
    WatchCreateRequest {
        key: key.to_owned().into(),
        ..WatchCreateRequest::default()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_may_pass_on_more_watches_than_one_connection_carries() {
    let mut cluster = Cluster::start(1, 0).await;
    start_cache_behind(&mut cluster, &[], Continue).await;
    cluster.ready().await;
    let client = cluster.caches[0].patient_etcd();
    let mut stream = client.try_watch_stream().await.unwrap();
    for _ in 0..=MAX_STREAMS {
        stream.create(watch_of("/other"));
        let answer = stream.next().await;
        assert!(answer.created && !answer.canceled, "{answer:?}");
    }
    client.put("/other", "").await;
    stream.events(MAX_STREAMS as usize + 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_may_open_a_stream_for_each_of_12_000_watches() {
    let cluster = Cluster::start(1, 1).await;
    for node in cluster.nodes() {
        let (client, mut open) = (node.patient_etcd(), Vec::new());
        for _ in 0..120 {
            let watches = (0..100).map(|_| client.watch("/registry/quiet/", 0));
            open.extend(futures::future::join_all(watches).await);
        }
        assert_eq!(client.get("/registry/quiet/a").await, None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_client_may_have_3000_watches_passed_on() {
    let cluster = Cluster::start(1, 1).await;
    let client = cluster.caches[0].patient_etcd();
    let mut stream = client.try_watch_stream().await.unwrap();
    (0..3000).for_each(|nth| stream.create(watch_of(&format!("/other/{nth}"))));
    for _ in 0..3000 {
        let answer = stream.next().await;
        assert!(answer.created && !answer.canceled, "{answer:?}");
    }
    client.put("/other/2999", "").await;
    stream.events(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn watches_that_upstream_never_creates_fail_alone() {
    let mut cluster = Cluster::start(1, 0).await;
    let is_full = Arc::new(AtomicBool::new(false));
    let holds = is_full.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        match holds.load(SeqCst) && request.uri().path().ends_with("/Watch") {
            true => Break(std::future::pending().boxed()),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let client = cluster.caches[0].patient_etcd();
    let mut stream = client.try_watch_stream().await.unwrap();
    stream.create(watch_of("/other"));
    assert!(stream.next().await.created);
    is_full.store(true, SeqCst);
    (0..10).for_each(|_| stream.create(watch_of("/more")));
    for _ in 0..10 {
        let answer = stream.next().await;
        assert!(answer.canceled && answer.cancel_reason.contains("in time"));
    }
    client.put("/other", "").await;
    stream.events(1).await;
}
