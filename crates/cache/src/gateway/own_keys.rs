//! Reads and writes the keys that the gateway keeps in the store.

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_mirror::Mirror;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{Compare, PutRequest, RangeRequest, RequestOp, TxnRequest};
use tidemark_proto::mvccpb::KeyValue;

/// `None` if the store does not answer. A key that does not exist is empty, and was written at zero.
pub async fn read(mirror: &Mirror, key: &str) -> Option<KeyValue> {
    let request = RangeRequest {
        key: key.to_owned().into(),
        ..RangeRequest::default()
    };
    let mut answer = mirror.range_beside_probes(request).await.ok()?;
    Some(answer.kvs.pop().unwrap_or_default())
}

/// Writes if each of `keys` was last written at its revision, and returns whether it did. A key that
/// does not exist was written at zero.
pub async fn put_if_written_at<const N: usize>(
    mirror: &Mirror,
    keys: [(Bytes, Revision); N],
    put: PutRequest,
) -> tonic::Result<bool> {
    put_all_if_written_at(mirror, keys, vec![put]).await
}

/// The same for several writes, which then have one revision.
pub async fn put_all_if_written_at<const N: usize>(
    mirror: &Mirror,
    keys: [(Bytes, Revision); N],
    puts: Vec<PutRequest>,
) -> tonic::Result<bool> {
    let compare = keys.map(|(key, revision)| Compare {
        key,
        target: CompareTarget::Mod.into(),
        result: CompareResult::Equal.into(),
        target_union: Some(TargetUnion::ModRevision(revision.0)),
        ..Compare::default()
    });
    let requests = puts.into_iter().map(|put| Some(RequestPut(put)));
    let write = TxnRequest {
        compare: compare.into(),
        success: requests.map(|request| RequestOp { request }).collect(),
        failure: Vec::new(),
    };
    Ok(mirror.txn(write).await?.succeeded)
}
