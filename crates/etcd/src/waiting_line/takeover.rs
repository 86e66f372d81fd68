//! Notices a client that takes over a key in a line without the Lock or Election service.
//!
//! Go's `concurrency` package creates `NAME/LEASE`, or only reads it if it exists. A failed call may
//! have left that key, and is then yet to delete it, or its [mark](super::marks) has it evicted. Neither
//! happens to a key that has been written since, so that write is added: by the member, or by a cache
//! in front of etcd.

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_proto::etcdserverpb::range_request::{SortOrder, SortTarget};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{PutRequest, RangeRequest, RequestOp, TxnRequest};

use super::{created_at, key_suffix};
use crate::access::Footprint;
use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::Reply;
use crate::upstream::Upstream;

/// If `request` joins a line, puts a write of its key first in its failure branch, and returns true.
pub fn write_key_if_taken_over(request: &mut TxnRequest) -> bool {
    let Some(key) = key_that_joins(request) else {
        return false;
    };
    let rewrite = Some(Request::RequestPut(PutRequest {
        key: key.clone(),
        ignore_value: true,
        ignore_lease: true,
        ..PutRequest::default()
    }));
    request.failure.insert(0, RequestOp { request: rewrite });
    true
}

/// Passes on a request to which [`write_key_if_taken_over`] has added, and leaves that out of the answer.
pub async fn pass_on_with_added_write<B: Backend>(
    call: &Call<B>,
    upstream: &dyn Upstream,
    request: TxnRequest,
    footprint: &Footprint,
) -> Reply {
    let _turn = call.take(&call.front.reading_writes, 1).await?;
    let mut answer = call
        .judged_txn_at_etcd(upstream, &request, footprint)
        .await?;
    if !answer.succeeded && !answer.responses.is_empty() {
        answer.responses.remove(0);
    }
    call.reply(answer).await
}

/// Only Go's very requests count. Any other read could select or sort by what the added write changes.
fn key_that_joins(request: &TxnRequest) -> Option<&Bytes> {
    let Some(Request::RequestPut(put)) = &request.success.first()?.request else {
        return None;
    };
    if put.lease == 0 || request.compare != [created_at(put.key.clone(), Revision(0))] {
        return None;
    }
    let line = put.key.strip_suffix(key_suffix(put.lease).as_bytes())?;
    let name = line.strip_suffix(b"/")?;
    let own = RangeRequest {
        key: put.key.clone(),
        ..RangeRequest::default()
    };
    let holder = RangeRequest {
        key: put.key.slice(..line.len()),
        range_end: [name, b"0"].concat().into(),
        limit: 1,
        sort_order: SortOrder::Ascend.into(),
        sort_target: SortTarget::Create.into(),
        ..RangeRequest::default()
    };
    let reads = [own, holder].map(|read| RequestOp {
        request: Some(Request::RequestRange(read)),
    });
    // The mutex also asks for the holder, in both branches. The election does not.
    let joins = (request.failure == reads || request.failure == reads[..1])
        && request.success[1..] == request.failure[1..];
    joins.then_some(&put.key)
}
