//! Ends the wait of resources that have returned from another etcd.

use anyhow::Context;
use bytes::Bytes;
use tidemark_gateway::{FloorNote, mark_key};
use tidemark_history::KeyRange;
use tidemark_kube::own_keys::normal_prefix;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request::{RequestDeleteRange, RequestPut};
use tidemark_proto::etcdserverpb::{
    Compare, DeleteRangeRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
};
use tidemark_proto::mvccpb::KeyValue;

use super::remote::Remote;

/// The marks and floors under one prefix.
pub struct Returns<'a> {
    etcd: &'a Remote,
    root: String,
}

impl<'a> Returns<'a> {
    pub fn new(etcd: &'a Remote, prefix: &str) -> Self {
        let root = normal_prefix(prefix);
        Self { etcd, root }
    }

    /// The resources that a cache has seen in another etcd, whether they are back or not.
    pub async fn marked(&self) -> tonic::Result<Vec<String>> {
        let start = self.key(mark_key(""));
        let marks = self.read(KeyRange::prefix(&start)).await?;
        let resource = |it: &KeyValue| String::from_utf8_lossy(&it.key[start.len()..]).into_owned();
        Ok(marks.iter().map(resource).collect())
    }

    /// Deletes a resource's mark and raises its floor, and says whether it did. Unless the operator
    /// `has_named` the resource, it leaves one that a cache last saw elsewhere.
    pub async fn accept(&self, resource: &str, has_named: bool) -> anyhow::Result<bool> {
        let key = self.key(FloorNote::key(resource));
        loop {
            let stored = self.read(KeyRange::key(&key[..])).await?.pop();
            let written_at = stored.as_ref().map_or(0, |it| it.mod_revision);
            let note = stored.map_or_else(FloorNote::default, |it| {
                FloorNote::decode(&it.value, written_at)
            });
            if note.is_elsewhere && !has_named {
                return Ok(false);
            }
            let is_unchanged = Compare {
                key: key.clone(),
                target: CompareTarget::Mod.into(),
                result: CompareResult::Equal.into(),
                target_union: Some(TargetUnion::ModRevision(written_at)),
                ..Compare::default()
            };
            let unmark = RequestDeleteRange(DeleteRangeRequest {
                key: self.key(mark_key(resource)),
                ..DeleteRangeRequest::default()
            });
            let raise = RequestPut(PutRequest {
                key: key.clone(),
                value: note.arrived().encode().into(),
                ..PutRequest::default()
            });
            let request = TxnRequest {
                compare: vec![is_unchanged],
                success: Vec::from([unmark, raise].map(|it| RequestOp { request: Some(it) })),
                failure: Vec::new(),
            };
            let outcome = self.etcd.kv().txn(request).await;
            let cannot = || format!("cannot write the key {}", key.escape_ascii());
            if outcome.with_context(cannot)?.into_inner().succeeded {
                return Ok(true);
            }
        }
    }

    fn key(&self, below_root: String) -> Bytes {
        (self.root.clone() + &below_root).into()
    }

    async fn read(&self, keys: KeyRange) -> tonic::Result<Vec<KeyValue>> {
        let (key, range_end) = keys.to_etcd();
        let request = RangeRequest {
            key,
            range_end,
            ..RangeRequest::default()
        };
        Ok(self.etcd.kv().range(request).await?.into_inner().kvs)
    }
}
