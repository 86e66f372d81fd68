//! The Lease service, which the store decides.

use tidemark_history::KeyRange;
use tidemark_kv::{Error, StoreKind};
use tidemark_net::Permit;
use tidemark_proto::etcdserverpb::{
    LeaseGrantRequest, LeaseLeasesRequest, LeaseRevokeRequest, LeaseTimeToLiveRequest,
};
use tonic::Status;

use crate::access;
use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::Reply;

pub const TIME_TO_LIVE: &str = "/etcdserverpb.Lease/LeaseTimeToLive";

pub async fn grant<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LeaseGrantRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    let flow = call.flow;
    call.delegate(request, async move |store, request| {
        store.lease_grant(flow, request).await
    })
    .await
}

pub async fn revoke<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LeaseRevokeRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    call.route.spares_secrets |= !call.peer.caller.may_read_secrets();
    let spares_secrets = call.route.spares_secrets;
    if spares_secrets && call.front.is_cache() {
        require_guard(&*call.front.backend).await?;
    }
    require_writable_keys(&call, request.id).await?;
    call.delegate(request, async |store, request| {
        store.lease_revoke(request, spares_secrets).await
    })
    .await
}

/// Refuses to revoke or renew a lease that holds a key of a collection whose writers the caller is not among.
/// One of those writers could attach a key just after this look, and would then lose it.
pub async fn require_writable_keys<B: Backend>(call: &Call<B>, id: i64) -> Result<(), Status> {
    let closed = call.closed_collections().await?;
    if closed.is_empty() {
        return Ok(());
    }
    let request = LeaseTimeToLiveRequest { id, keys: true };
    let asking = call.ask(TIME_TO_LIVE, request, async |store, request| {
        store.lease_time_to_live(request).await
    });
    (asking.await?.keys.iter()).try_for_each(|key| closed.check(&KeyRange::key(key)))
}

/// Revoking deletes the lease's keys. Our store checks them in the same step, and etcd does not.
/// Looking first would not do, because a secret could be attached in between.
async fn require_guard(backend: &impl Backend) -> Result<(), Status> {
    // A cache learns from its first probe which store it follows.
    if backend.store_kind().is_etcd() {
        backend.barrier_for_watches().await?;
    }
    match backend.store_kind() {
        StoreKind::Tidemark => Ok(()),
        StoreKind::Etcd => Err(Status::permission_denied(
            "tidemark: in front of etcd, revoking a lease needs the right to secrets: let it expire instead",
        )),
    }
}

pub async fn time_to_live<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LeaseTimeToLiveRequest = call.request().await?;
    let _turn = match request.keys {
        true => Some(turn_to_list(&call).await?),
        false => None,
    };
    let answer = call
        .ask(TIME_TO_LIVE, request, async |store, request| {
            store.lease_time_to_live(request).await
        })
        .await?;
    for key in &answer.keys {
        access::keys(&call.peer.caller, &KeyRange::key(key))?;
    }
    call.reply(answer).await
}

/// A list of keys or leases is held whole while it waits for memory. Counting it as a large read
/// bounds how many can wait.
async fn turn_to_list<B: Backend>(call: &Call<B>) -> Result<Permit, Error> {
    call.admit_large_read(0).await
}

pub async fn list<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LeaseLeasesRequest = call.request().await?;
    let _turn = turn_to_list(&call).await?;
    call.delegate(request, async |store, request| {
        store.lease_leases(request).await
    })
    .await
}
