//! Who may renew a lease in front of etcd. Our store checks a lease's keys itself.

use async_trait::async_trait;
use tidemark_proto::etcdserverpb::{
    LeaseTimeToLiveRequest, LeaseTimeToLiveResponse, RangeRequest, RangeResponse,
};
use tonic::{Code, Status};

use super::attempt::Attempt;
use crate::backend::Backend;
use crate::lease::TIME_TO_LIVE;
use crate::rights::ReadRange;

pub async fn may_renew<B: Backend>(attempt: &Attempt<'_, B>, id: i64) -> Result<bool, Status> {
    let call = attempt.call;
    if !call.route.rights().are_limited() {
        return Ok(true);
    }
    let request = LeaseTimeToLiveRequest { id, keys: true };
    let lease: LeaseTimeToLiveResponse = attempt.ask(TIME_TO_LIVE, request).await?;
    match call.authorize_renewal_at_etcd(attempt, &lease.keys).await {
        Err(refusal) if refusal.code() == Code::PermissionDenied => Ok(false),
        verdict => verdict.map(|()| true),
    }
}

#[async_trait]
impl<B: Backend> ReadRange for Attempt<'_, B> {
    async fn read_range(&self, request: RangeRequest) -> Result<RangeResponse, Status> {
        self.ask("/etcdserverpb.KV/Range", request).await
    }
}
