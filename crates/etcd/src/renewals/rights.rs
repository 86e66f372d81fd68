//! Who may renew a lease in front of etcd. Our store checks a lease's keys itself.

use tidemark_history::KeyRange;
use tidemark_kv::secrets::SECRETS;
use tidemark_proto::etcdserverpb::{LeaseTimeToLiveRequest, LeaseTimeToLiveResponse};
use tonic::Status;

use super::attempt::Attempt;
use crate::backend::Backend;
use crate::lease::TIME_TO_LIVE;

pub async fn may_renew<B: Backend>(attempt: &Attempt<'_, B>, id: i64) -> Result<bool, Status> {
    let call = attempt.call;
    // A starting cache does not know the writers yet, and a lease could end while it waited.
    let closed = match call.front.backend.collections_with_writers() {
        Some(_) => Some(call.closed_collections().await?).filter(|it| !it.is_empty()),
        None => None,
    };
    if closed.is_none() && !call.route.spares_secrets {
        return Ok(true);
    }
    let request = LeaseTimeToLiveRequest { id, keys: true };
    let answer: LeaseTimeToLiveResponse = attempt.ask(TIME_TO_LIVE, request).await?;
    Ok(!answer.keys.iter().any(|key| {
        let is_closed = (closed.as_ref()).is_some_and(|it| it.check(&KeyRange::key(key)).is_err());
        is_closed || (call.route.spares_secrets && SECRETS.contains(key))
    }))
}
