//! One key in the store that says which defaults kube-apiserver applies, and since when.
//!
//! A cache keeps nothing on disk. Without this key, one that restarts together with kube-apiserver
//! could not tell a plain restart from an upgrade.

use bytes::Bytes;
use tidemark_mirror::Mirror;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{Compare, PutRequest, RangeRequest, RequestOp, TxnRequest};
use tonic::Code;

/// The key of the cluster under `root`. It has no slash, so it lies in no collection.
fn key(root: &str) -> Bytes {
    let root = root.trim_end_matches('/').replace('/', "_");
    format!("tidemark_defaults{root}").into()
}

/// See [`tidemark_gateway::Memory::record_defaults`].
pub async fn record(
    mirror: &Mirror,
    root: &str,
    defaults: &str,
    have_changed: bool,
) -> anyhow::Result<Option<i64>> {
    let key = key(root);
    match try_record(mirror, &key, defaults, have_changed).await {
        Ok(since) => Ok(Some(since)),
        // The store checks rights, or is full. Neither may stop the reads.
        Err(why) if matches!(why.code(), Code::PermissionDenied | Code::ResourceExhausted) => {
            tracing::warn!(
                ?key,
                why = why.message(),
                "cannot record kube-apiserver's release and feature gates, so a cache that restarts will not notice that they have changed"
            );
            Ok(None)
        }
        Err(why) => Err(why.into()),
    }
}

async fn try_record(
    mirror: &Mirror,
    key: &Bytes,
    defaults: &str,
    have_changed: bool,
) -> tonic::Result<i64> {
    let mut store = KvClient::new(mirror.shared_channel());
    let mut read_before = None;
    loop {
        let read = RangeRequest {
            key: key.clone(),
            ..RangeRequest::default()
        };
        let found = store.range(read).await?.into_inner().kvs.pop();
        let written_at = found.as_ref().map_or(0, |it| it.mod_revision);
        // Any write during this call will do, so all kinds and all caches can share one.
        let is_new = written_at > *read_before.get_or_insert(written_at);
        match found.filter(|it| it.value == defaults.as_bytes()) {
            Some(_) if have_changed && is_new => return Ok(written_at),
            // The first record notes no change.
            Some(it) if !have_changed => return Ok(if it.version > 1 { written_at } else { 0 }),
            _ => {}
        }
        let unchanged = Compare {
            key: key.clone(),
            target: CompareTarget::Mod.into(),
            result: CompareResult::Equal.into(),
            target_union: Some(TargetUnion::ModRevision(written_at)),
            ..Compare::default()
        };
        let put = RequestPut(PutRequest {
            key: key.clone(),
            value: Bytes::copy_from_slice(defaults.as_bytes()),
            ..PutRequest::default()
        });
        let write = TxnRequest {
            compare: vec![unchanged],
            success: vec![RequestOp { request: Some(put) }],
            failure: Vec::new(),
        };
        let outcome = store.txn(write).await?.into_inner();
        if outcome.succeeded {
            let is_change = have_changed || written_at > 0;
            let header = outcome.header.filter(|_| is_change);
            return Ok(header.map_or(0, |it| it.revision));
        }
    }
}
