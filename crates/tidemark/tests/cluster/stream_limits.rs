//! A cache's upstream allows only so many streams on one connection, as proxies do.

use std::ops::ControlFlow::Continue;

use tidemark_proto::v3lockpb::lock_client::LockClient;
use tidemark_proto::v3lockpb::{LockRequest, UnlockRequest};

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
    let mut waiters = tokio::task::JoinSet::new();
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
