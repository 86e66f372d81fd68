//! Revoking a lease deletes its keys, and any writer can attach one until the last moment. So our store
//! looks at them as it applies the revocation. Where that cannot be had, the call is refused.

use tidemark_history::KeyRange;
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::{
    LeaseRevokeRequest, LeaseRevokeResponse, LeaseTimeToLiveRequest, LeaseTimeToLiveResponse,
};
use tonic::Status;

use super::rules::Rules;
use super::{Judging, Rights};
use crate::access::{self, Footprint};
use crate::backend::{Backend, Store};
use crate::call::Call;
use crate::front::Front;
use crate::grpc::Reply;
use crate::lease::TIME_TO_LIVE;
use crate::upstream::Upstream;

pub async fn revoke<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LeaseRevokeRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    let (front, rights) = (call.front.clone(), call.route.rights());
    if rights.are_limited() {
        // A cache learns from its first probe which store it follows.
        if front.upstream_if_etcd().is_some() {
            front.backend.barrier_for_watches().await?;
        }
        check_file(&call).await?;
        if let Some(etcd) = front.upstream_if_etcd() {
            check_at_etcd(&call, &*etcd, request.id).await?;
        }
    }
    call.delegate(request, async move |store, request| {
        revoke_at_member(&front, &*store, rights, request).await
    })
    .await
}

/// The store judges by its records alone, so those must close all that the cache's file closes.
async fn check_file<B: Backend>(call: &Call<B>) -> Result<(), Status> {
    let (closed, writer) = (Vec::from_iter(call.closed_by_file()), call.route.writer);
    if closed.is_empty() {
        return Ok(());
    }
    let judge = |rules: &Rules| {
        match closed.iter().find(|it| !rules.close(it, writer)) {
        Some(only_here) => Err(only_here.refusal(
            " in this cache's file, so it can revoke no lease here while the store's record is less strict",
        )),
        None => Ok(()),
    }
    };
    Judging::new(&call.front).afresh().next(judge).await
}

async fn revoke_at_member<B: Backend>(
    front: &Front<B>,
    store: &dyn Store,
    rights: Rights,
    request: LeaseRevokeRequest,
) -> Result<LeaseRevokeResponse, Status> {
    let judge = |rules: &Rules| {
        if !rights.are_limited() {
            return Ok(None);
        }
        let protection = rules.protection(rights);
        if let Some(key) = store.find_lease_key(request.id, &|key| protection.covers(key)) {
            return Err(refusal_for(rules, rights, &key));
        }
        Ok(Some(protection))
    };
    let mut judging = Judging::new(front);
    loop {
        let protection = judging.next(judge).await?;
        if let Some(answer) = store.lease_revoke(request, protection).await? {
            return Ok(answer);
        }
    }
}

/// etcd revokes on no condition, so only a caller who may write every object is let through. A look at
/// the lease is enough for Tidemark's own keys, since a cache puts none on another's lease.
async fn check_at_etcd<B: Backend>(
    call: &Call<B>,
    etcd: &dyn Upstream,
    id: i64,
) -> Result<(), Status> {
    let rights = call.route.rights();
    if !rights.has_secrets {
        return Err(Status::permission_denied(
            "tidemark: in front of etcd, revoking a lease needs the right to secrets: let it expire instead",
        ));
    }
    let judge =
        |rules: &Rules| match rules.any_closed_to(rights.writer) {
            Some(closed) => Err(closed
                .refusal(", so in front of etcd it can revoke no lease: let it expire instead")),
            None => Ok(rules.clone()),
        };
    let rules: Rules = Judging::new(&call.front).afresh().next(judge).await?;
    let request = LeaseTimeToLiveRequest { id, keys: true };
    let lease: LeaseTimeToLiveResponse = call.ask_upstream(etcd, TIME_TO_LIVE, request).await?;
    let protection = rules.protection(rights);
    lease.keys.iter().try_for_each(|key| {
        access::require(!protection.covers(key))?;
        rules.require_readable(rights.writer, &KeyRange::key(key))
    })
}

/// The words with which a deletion of `key` would be refused.
fn refusal_for(rules: &Rules, rights: Rights, key: &[u8]) -> Status {
    let verdict = rules.judge(rights, &Footprint::of_change(KeyRange::key(key)));
    verdict.err().unwrap_or(Error::PermissionDenied.into())
}
