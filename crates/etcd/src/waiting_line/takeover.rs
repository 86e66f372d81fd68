//! Notices a client that takes over a key in a line without the Lock or Election service.
//!
//! Go's `concurrency` package creates `NAME/LEASE`, or only reads it if it exists. A failed call may
//! have left that key, and is then yet to delete it, or its [mark](super::marks) has it evicted. Neither
//! happens to a key that has been written since, so the member adds that write.

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{PutRequest, RequestOp, TxnRequest};

use super::{created_at, key_suffix};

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

fn key_that_joins(request: &TxnRequest) -> Option<&Bytes> {
    let (Some(Request::RequestPut(put)), Some(Request::RequestRange(get))) = (
        &request.success.first()?.request,
        &request.failure.first()?.request,
    ) else {
        return None;
    };
    let is_read = |it: &RequestOp| matches!(it.request, Some(Request::RequestRange(_)));
    let is_named_after_lease = || {
        let line = put.key.strip_suffix(key_suffix(put.lease).as_bytes());
        line.is_some_and(|line| line.ends_with(b"/"))
    };
    let joins = put.lease != 0
        && get.key == put.key
        && request.compare == [created_at(put.key.clone(), Revision(0))]
        && request.failure.iter().all(is_read)
        && is_named_after_lease();
    joins.then_some(&put.key)
}
