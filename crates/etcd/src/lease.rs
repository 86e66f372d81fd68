//! The Lease service, which the store decides.

use tidemark_history::KeyRange;
use tidemark_kv::Error;
use tidemark_net::Permit;
use tidemark_proto::etcdserverpb::{LeaseGrantRequest, LeaseLeasesRequest, LeaseTimeToLiveRequest};

use crate::access;
use crate::backend::{Authority, Backend};
use crate::call::Call;
use crate::grpc::Reply;
use crate::renewals::grant_upstream;

pub const TIME_TO_LIVE: &str = "/etcdserverpb.Lease/LeaseTimeToLive";

pub async fn grant<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LeaseGrantRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    // A cache that has just started may not know yet whether its store is etcd.
    if let Authority::Upstream(upstream) = &call.front.authority {
        let answer = grant_upstream(&call, &**upstream, request).await?;
        return call.reply(answer).await;
    }
    let flow = call.flow;
    call.delegate(request, async move |store, request| {
        store.lease_grant(flow, request).await
    })
    .await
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
    if !answer.keys.is_empty() {
        call.recheck_secrets(&[]).await?;
    }
    for key in &answer.keys {
        call.locate_secrets().await?;
        call.check_secrets(&KeyRange::key(key))?;
    }
    call.reply(answer).await
}

/// A list of keys or leases is held whole while it waits for memory. This bounds how many can wait.
async fn turn_to_list<B: Backend>(call: &Call<B>) -> Result<Permit, Error> {
    call.take(&call.front.lease_lists, 1).await
}

pub async fn list<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LeaseLeasesRequest = call.request().await?;
    let _turn = turn_to_list(&call).await?;
    call.delegate(request, async |store, request| {
        store.lease_leases(request).await
    })
    .await
}
