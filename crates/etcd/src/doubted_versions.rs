//! Keeps a precondition from matching a version whose revision etcd may have issued twice.
//!
//! A writer that has read the lost version sends the same number as one that has read the present
//! one. To refuse both would leave the key unwritable. So the key is first written again as it is:
//! both then get a conflict, and whoever reads again has a revision that is beyond doubt.

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_kube::own_keys;
use tidemark_net::not_taken;
use tidemark_proto::etcdserverpb::compare::TargetUnion::{CreateRevision, ModRevision};
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{Compare, PutRequest, RangeRequest, RequestOp, TxnRequest};
use tidemark_proto::mvccpb::KeyValue;
use tonic::Status;

use crate::access::Footprint;
use crate::backend::Backend;
use crate::call::Call;
use crate::upstream::{Lane, Upstream};

/// The transaction that gives `key` a new revision if it still has `revision`, and changes nothing else.
pub fn rewrite_unchanged(key: Bytes, revision: Revision) -> TxnRequest {
    let is_that_version = Compare {
        key: key.clone(),
        target: CompareTarget::Mod.into(),
        result: CompareResult::Equal.into(),
        target_union: Some(ModRevision(revision.0)),
        ..Compare::default()
    };
    let put = Request::RequestPut(PutRequest {
        key,
        ignore_value: true,
        ignore_lease: true,
        ..PutRequest::default()
    });
    TxnRequest {
        compare: vec![is_that_version],
        success: vec![RequestOp { request: Some(put) }],
        failure: Vec::new(),
    }
}

/// The compares of `request`, at any depth, whose revision may come from a lost history.
pub fn doubted_compares<'a>(backend: &impl Backend, request: &'a TxnRequest) -> Vec<&'a Compare> {
    let is_doubted = |it: &&Compare| {
        let Some(CreateRevision(named @ 1..) | ModRevision(named @ 1..)) = it.target_union else {
            return false;
        };
        // "Unchanged since R" is written as "less than R + 1".
        let held = named - i64::from(it.result() == CompareResult::Less);
        backend.may_be_reissued(Revision(held)) && !own_keys::is_own(&it.key)
    };
    let mut found = Vec::from_iter(request.compare.iter().filter(is_doubted));
    for operation in request.success.iter().chain(&request.failure) {
        if let Some(Request::RequestTxn(nested)) = &operation.request {
            found.extend(doubted_compares(backend, nested));
        }
    }
    found
}

/// Sees to it that a doubted `compare` cannot take the present version of its key for a lost one.
pub async fn prevent_false_match<B: Backend>(
    call: &Call<B>,
    etcd: &(dyn Upstream + 'static),
    compare: &Compare,
) -> Result<(), Status> {
    const IN_DOUBT: &str = "tidemark: etcd has restarted and may have used the compared revision twice; if it kept all its data, run `tidemark accept-restore`";
    let refusal = || Status::failed_precondition(IN_DOUBT);
    let unsent = |why: &Status| not_taken(Status::new(why.code(), why.message()));
    if !compare.range_end.is_empty() {
        return Err(refusal());
    }
    let read = RangeRequest {
        key: compare.key.clone(),
        ..RangeRequest::default()
    };
    let found = etcd.range(Lane::Shared, read).await;
    let found = found.map_err(|why| unsent(why.status()))?.kvs.pop();
    let Some(stored) = found.filter(|it| !is_named_after_its_lease(it)) else {
        return Ok(());
    };
    let is_doubted = |revision| call.front.backend.may_be_reissued(Revision(revision));
    match compare.target_union {
        // No write changes that one.
        Some(CreateRevision(_)) if is_doubted(stored.create_revision) => Err(refusal()),
        Some(ModRevision(_)) if is_doubted(stored.mod_revision) => {
            let rewrite = rewrite_unchanged(stored.key, Revision(stored.mod_revision));
            let footprint = Footprint::of(&rewrite);
            call.authorize_write(&footprint).map_err(|_| refusal())?;
            let outcome = call.judged_txn_at_etcd(etcd, &rewrite, &footprint).await;
            outcome.map(drop).map_err(|why| unsent(&why))
        }
        _ => Ok(()),
    }
}

/// So is the key of a lock or an election. In every history, it is that of the lease's holder.
fn is_named_after_its_lease(stored: &KeyValue) -> bool {
    let name = stored.key.rsplit(|it| *it == b'/').next();
    let lease = format!("{:x}", stored.lease);
    stored.lease != 0 && name.is_some_and(|it| it.starts_with(lease.as_bytes()))
}
