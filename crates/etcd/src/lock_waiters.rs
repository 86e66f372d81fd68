//! Lets those who wait for a lock or an election go on across a restart of etcd.
//!
//! Go's `concurrency` package watches the key ahead of its own, and gives up if that is "too old".

use std::time::Duration;

use tidemark_history::Revision;
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::{RangeRequest, WatchCreateRequest};
use tidemark_proto::mvccpb::KeyValue;
use tokio::time::timeout;
use tonic::Code;

use crate::backend::Backend;
use crate::call::Call;
use crate::upstream::Lane;

/// The stream's other watches wait meanwhile.
const PATIENCE: Duration = Duration::from_secs(3);

/// Whether nothing shows a restore, and `request` watches one key that was a lock's at `after`. In any
/// history that key is its lease's holder's, and the watch will bring its deletion.
pub async fn awaits_holder<B: Backend>(
    call: &Call<B>,
    request: &WatchCreateRequest,
    after: Revision,
) -> Result<bool, Error> {
    let is_trusted = call.front.backend.validity().check_verdict().is_ok();
    let etcd = call.front.upstream_if_etcd();
    let Some(etcd) = etcd.filter(|_| is_trusted && request.range_end.is_empty()) else {
        return Ok(false);
    };
    let read = RangeRequest {
        key: request.key.clone(),
        revision: after.0,
        ..RangeRequest::default()
    };
    match timeout(PATIENCE, etcd.range(Lane::Shared, read)).await {
        Ok(Ok(found)) => Ok(found.kvs.iter().any(is_named_after_its_lease)),
        Ok(Err(why)) if why.status().code() == Code::OutOfRange => Ok(false),
        _ => Err(Error::Unhealthy),
    }
}

fn is_named_after_its_lease(stored: &KeyValue) -> bool {
    let name = stored.key.rsplit(|it| *it == b'/').next();
    let lease = format!("{:x}", stored.lease);
    stored.lease != 0 && name.is_some_and(|it| it.starts_with(lease.as_bytes()))
}
