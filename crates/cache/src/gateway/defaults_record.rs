//! One key in the store that says which defaults kube-apiserver applies, and since when.
//!
//! A cache keeps nothing on disk. Without this key, one that restarts together with kube-apiserver
//! could not tell a plain restart from an upgrade.
//!
//! While kube-apiservers with different defaults run side by side, a revision does not tell which of
//! them a client has seen. Each cache then keeps writing its own over the other's, marked as contested.
//! When that has stopped the mark is removed, and no watch goes on from before that moment.
//! While that may be near, the kinds' histories [wait for each reading](Clearance) of the key.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, Revision};
use tidemark_mirror::{Mirror, Need};
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{Compare, PutRequest, RangeRequest, RequestOp, TxnRequest};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::refused_write::is_refused_write;

pub const DEFAULTS_KEY_PREFIX: &str = "tidemark_defaults";
const CONTESTED: &str = ", beside others";
/// Several times the interval at which a cache with other defaults would write.
const SETTLING: Duration = Duration::from_secs(5);
/// A contest that has been still for this long may end at any moment. The rest of [`SETTLING`] is
/// for the time until the next reading.
const NEAR_ITS_END: Duration = Duration::from_secs(2);

pub struct DefaultsRecord {
    key: Bytes,
    contest: Mutex<Contest>,
    pub clearance: watch::Sender<Clearance>,
}

/// How far the kinds' histories may follow the store. A bookmark past the end of a contest would let
/// its watcher resume with the defaults that have lost.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Clearance {
    /// While a contest may be about to end, the store's revision when it was last seen to go on.
    lasted_through: Option<i64>,
    /// The revision at which the last one ended, or zero.
    settled_at: i64,
}

impl Clearance {
    /// For a history that resumes nobody from before `defined_at`. One from before the end is about to be given up.
    pub fn limit(self, defined_at: i64) -> Option<Revision> {
        let before_end = (self.settled_at > defined_at).then(|| self.settled_at - 1);
        before_end.or(self.lasted_through).map(Revision)
    }
}

/// What one cache has seen of the contests.
#[derive(Default)]
struct Contest {
    /// While one lasts: the revision of its latest write, and when that was first read.
    latest: Option<(i64, Instant)>,
    /// The write that the first reading found, which may be of any age.
    first: Option<i64>,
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
    /// The store's revision.
    read_at: i64,
}

impl DefaultsRecord {
    /// That of the cluster under `root`. Its key has no slash, so it lies in no collection.
    pub fn new(root: &str) -> Self {
        let root = root.trim_end_matches('/').replace('/', "_");
        Self {
            key: format!("{DEFAULTS_KEY_PREFIX}{root}").into(),
            contest: Mutex::default(),
            clearance: watch::Sender::default(),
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
            // That may not stop the reads.
            Err(why) if is_refused_write(&why) => {
                tracing::warn!(
                    key = ?self.key,
                    why = why.message(),
                    "cannot record kube-apiserver's release and feature gates, so a cache that restarts will not notice that they have changed"
                );
                match self.read(mirror).await {
                    Ok(found) if found.written_at > 0 && found.defaults != defaults => Ok(Some(
                        mirror.fresh_view(Need::Changes).await?.revision().0 + 1,
                    )),
                    Err(why) if !is_refused_write(&why) => Err(why.into()),
                    _ => Ok(None),
                }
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
                true if !have_changed && found.version > 1 => return Ok(written_at),
                true if !have_changed => return change_in_first_record(mirror, written_at).await,
                _ => {}
            }
            let replacing = self.replace(mirror, &found, defaults, found.is_contested);
            if let Some(revision) = replacing.await? {
                return match have_changed || written_at > 0 {
                    true => Ok(revision),
                    false => change_in_first_record(mirror, revision).await,
                };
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
            let still_for = contest.latest.map(|(_, at)| at.elapsed());
            let is_first = *contest.first.get_or_insert(found.written_at) == found.written_at;
            let may_end = still_for.is_some_and(|it| it >= NEAR_ITS_END || is_first);
            let clearance = Clearance {
                lasted_through: may_end.then_some(found.read_at),
                settled_at: contest.settled_at,
            };
            (self.clearance)
                .send_if_modified(|known| std::mem::replace(known, clearance) != clearance);
            let has_settled = still_for > Some(SETTLING);
            (has_settled, contest.settled_at)
        };
        let other = shown.iter().find(|it| **it != found.defaults);
        if let Some(defaults) = other.or(shown.first().filter(|_| has_settled)) {
            // Without a record nobody is known to show others.
            let is_contested = other.is_some() && found.written_at > 0;
            // Histories wait for the end that has just been read, so a failure must not hide it.
            if let Err(why) = self.replace(mirror, &found, defaults, is_contested).await {
                tracing::debug!(%why, "cannot write the record of defaults");
            }
        }
        Ok(settled_at)
    }

    async fn read(&self, mirror: &Mirror) -> tonic::Result<Entry> {
        let read = RangeRequest {
            key: self.key.clone(),
            ..RangeRequest::default()
        };
        let channel = mirror.shared_channel();
        let found = KvClient::new(channel.clone()).range(read).await?;
        (mirror.check_origin(&channel, found.get_ref().header)).await?;
        let read_at = found.get_ref().header.unwrap_or_default().revision;
        let found = found.into_inner().kvs.pop().unwrap_or_default();
        let value = String::from_utf8_lossy(&found.value);
        Ok(Entry {
            defaults: value.trim_end_matches(CONTESTED).to_owned(),
            is_contested: value.ends_with(CONTESTED),
            written_at: found.mod_revision,
            version: found.version,
            read_at,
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
        let channel = mirror.shared_channel();
        let outcome = KvClient::new(channel.clone()).txn(write).await?;
        let outcome = outcome.into_inner();
        mirror.check_origin(&channel, outcome.header).await?;
        let header = outcome.header.filter(|_| outcome.succeeded);
        Ok(header.map(|it| it.revision))
    }
}

/// A prefix's first record notes no change, which gives zero, unless another prefix had one before.
/// Clients may then have come from there, with that prefix's objects.
async fn change_in_first_record(mirror: &Mirror, written_at: i64) -> tonic::Result<i64> {
    let all = KeyRange::prefix(DEFAULTS_KEY_PREFIX.as_bytes());
    let read = RangeRequest {
        key: all.start,
        range_end: all.end.unwrap_or_default(),
        keys_only: true,
        ..RangeRequest::default()
    };
    let records = match KvClient::new(mirror.shared_channel()).range(read).await {
        // The cache's user may have the right to its own key alone.
        Err(why) if is_refused_write(&why) => return Ok(0),
        answer => answer?.into_inner().kvs,
    };
    let is_change = records.iter().any(|it| it.create_revision < written_at);
    Ok(if is_change { written_at } else { 0 })
}
