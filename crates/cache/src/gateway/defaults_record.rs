//! One key in the store that says which defaults kube-apiserver applies, and since when.
//!
//! A cache keeps nothing on disk. Without this key, one that restarts together with kube-apiserver
//! could not tell a plain restart from an upgrade.
//!
//! While kube-apiservers with different defaults run side by side, a revision does not tell which of
//! them a client has seen. Each cache then keeps writing its own over the other's, marked as contested.
//! When that has stopped the mark is removed, and no watch goes on from before that moment.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_mirror::Mirror;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{Compare, PutRequest, RangeRequest, RequestOp, TxnRequest};
use tokio::time::Instant;
use tonic::Code;

pub const DEFAULTS_KEY_PREFIX: &str = "tidemark_defaults";
const CONTESTED: &str = ", beside others";
/// Several times the interval at which a cache with other defaults would write.
const SETTLING: Duration = Duration::from_secs(5);

pub struct DefaultsRecord {
    key: Bytes,
    contest: Mutex<Contest>,
}

/// What one cache has seen of the contests.
#[derive(Default)]
struct Contest {
    /// While one lasts: the revision of its latest write, and when that was first read.
    latest: Option<(i64, Instant)>,
    /// The revision at which the last one ended, or zero.
    settled_at: i64,
}

/// The key's contents. All are empty or zero if it does not exist.
#[derive(Default)]
struct Entry {
    defaults: String,
    is_contested: bool,
    written_at: i64,
    version: i64,
}

impl DefaultsRecord {
    /// That of the cluster under `root`. Its key has no slash, so it lies in no collection.
    pub fn new(root: &str) -> Self {
        let root = root.trim_end_matches('/').replace('/', "_");
        Self {
            key: format!("{DEFAULTS_KEY_PREFIX}{root}").into(),
            contest: Mutex::default(),
        }
    }

    /// See [`tidemark_gateway::Memory::record_defaults`].
    pub async fn record(
        &self,
        mirror: &Mirror,
        defaults: &str,
        have_changed: bool,
    ) -> anyhow::Result<Option<i64>> {
        match self.try_record(mirror, defaults, have_changed).await {
            Ok(since) => Ok(Some(since)),
            // The store checks rights, or is full. Neither may stop the reads.
            Err(why) if matches!(why.code(), Code::PermissionDenied | Code::ResourceExhausted) => {
                tracing::warn!(
                    key = ?self.key,
                    why = why.message(),
                    "cannot record kube-apiserver's release and feature gates, so a cache that restarts will not notice that they have changed"
                );
                Ok(None)
            }
            Err(why) => Err(why.into()),
        }
    }

    async fn try_record(
        &self,
        mirror: &Mirror,
        defaults: &str,
        have_changed: bool,
    ) -> tonic::Result<i64> {
        let mut read_before = None;
        loop {
            let found = self.read(mirror).await?;
            let written_at = found.written_at;
            // Any write during this call will do, so all kinds and all caches can share one.
            let is_new = written_at > *read_before.get_or_insert(written_at);
            match found.defaults == defaults {
                true if have_changed && is_new => return Ok(written_at),
                // The first record notes no change.
                true if !have_changed => return Ok(if found.version > 1 { written_at } else { 0 }),
                _ => {}
            }
            let replacing = self.replace(mirror, &found, defaults, found.is_contested);
            if let Some(revision) = replacing.await? {
                let is_change = have_changed || written_at > 0;
                return Ok(if is_change { revision } else { 0 });
            }
        }
    }

    /// See [`tidemark_gateway::Memory::review_defaults`].
    pub async fn review(&self, mirror: &Mirror, shown: &[String]) -> anyhow::Result<i64> {
        let found = self.read(mirror).await?;
        let (has_settled, settled_at) = {
            let mut contest = self.contest.lock();
            let earlier = contest.latest.take();
            if found.is_contested {
                let unchanged = earlier.filter(|(revision, _)| *revision == found.written_at);
                contest.latest = unchanged.or(Some((found.written_at, Instant::now())));
            } else if earlier.is_some() {
                contest.settled_at = found.written_at;
            }
            // A restore can take the store back to before that.
            contest.settled_at = contest.settled_at.min(found.written_at);
            let has_settled = (contest.latest).is_some_and(|(_, at)| at.elapsed() > SETTLING);
            (has_settled, contest.settled_at)
        };
        let other = shown.iter().find(|it| **it != found.defaults);
        if let Some(defaults) = other.or(shown.first().filter(|_| has_settled)) {
            // Without a record nobody is known to show others.
            let is_contested = other.is_some() && found.written_at > 0;
            (self.replace(mirror, &found, defaults, is_contested)).await?;
        }
        Ok(settled_at)
    }

    async fn read(&self, mirror: &Mirror) -> tonic::Result<Entry> {
        let read = RangeRequest {
            key: self.key.clone(),
            ..RangeRequest::default()
        };
        let found = KvClient::new(mirror.shared_channel()).range(read).await?;
        let found = found.into_inner().kvs.pop().unwrap_or_default();
        let value = String::from_utf8_lossy(&found.value);
        Ok(Entry {
            defaults: value.trim_end_matches(CONTESTED).to_owned(),
            is_contested: value.ends_with(CONTESTED),
            written_at: found.mod_revision,
            version: found.version,
        })
    }

    /// Returns the revision of the write, or nothing if another has come since `found` was read.
    async fn replace(
        &self,
        mirror: &Mirror,
        found: &Entry,
        defaults: &str,
        is_contested: bool,
    ) -> tonic::Result<Option<i64>> {
        let unchanged = Compare {
            key: self.key.clone(),
            target: CompareTarget::Mod.into(),
            result: CompareResult::Equal.into(),
            target_union: Some(TargetUnion::ModRevision(found.written_at)),
            ..Compare::default()
        };
        let mark = if is_contested { CONTESTED } else { "" };
        let put = RequestPut(PutRequest {
            key: self.key.clone(),
            value: [defaults, mark].concat().into(),
            ..PutRequest::default()
        });
        let write = TxnRequest {
            compare: vec![unchanged],
            success: vec![RequestOp { request: Some(put) }],
            failure: Vec::new(),
        };
        let outcome = KvClient::new(mirror.shared_channel()).txn(write).await?;
        let outcome = outcome.into_inner();
        let header = outcome.header.filter(|_| outcome.succeeded);
        Ok(header.map(|it| it.revision))
    }
}
