//! Writes one of the cache's own keys, if the store is as the cache has seen it.

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_mirror::Mirror;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{Compare, PutRequest, RequestOp, TxnRequest};

/// Writes if each of `keys` was last written at its revision, and returns whether it did. A key that
/// does not exist was written at zero.
pub async fn put_if_written_at<const N: usize>(
    mirror: &Mirror,
    keys: [(Bytes, Revision); N],
    put: PutRequest,
) -> tonic::Result<bool> {
    let compare = keys.map(|(key, revision)| Compare {
        key,
        target: CompareTarget::Mod.into(),
        result: CompareResult::Equal.into(),
        target_union: Some(TargetUnion::ModRevision(revision.0)),
        ..Compare::default()
    });
    let request = Some(RequestPut(put));
    let write = TxnRequest {
        compare: compare.into(),
        success: vec![RequestOp { request }],
        failure: Vec::new(),
    };
    Ok(mirror.txn(write).await?.succeeded)
}
