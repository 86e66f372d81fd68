//! Finds out what became of the writes that got no answer, before the store compacts the evidence.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use anyhow::{Result, bail};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::{CompactionRequest, WatchCreateRequest};
use tidemark_proto::mvccpb::event::EventType;
use tonic::Status;
use twox_hash::XxHash3_64;

use super::store::{PATIENCE, REQUEST_TIMEOUT, RETRY_PAUSE};
use super::{Books, OFFERED};
use crate::check::Witnessed;
use crate::clock::{self, Micros, SECOND};
use crate::objects::{Revision, key_of};
use crate::reader::etcd::watch_stream;

const TICK: Duration = Duration::from_secs(1);
/// By then, every write that was in flight has been answered or given up.
const TICKS_UNTIL_EXCUSED: usize =
    2 * (OFFERED.overall.as_secs() + OFFERED.attempt.as_secs()) as usize;
/// Nothing is excused while a writer's records are later than this, as they may hold a failed write.
const LATEST_RECORDS: Micros = 3 * SECOND;
const TICKS_REMEMBERED: usize = 600;

impl Books {
    /// Settles in the background, and compacts when the phase asks for that. Runs until it fails.
    pub async fn keep_settling(self: Arc<Self>) -> Result<()> {
        // The acknowledged revision at each past tick, the newest first.
        let mut past = VecDeque::new();
        loop {
            past.push_front(self.acknowledged());
            past.truncate(TICKS_REMEMBERED);
            tokio::time::sleep(TICK).await;
            let recent =
                |until: &AtomicI64| clock::now() - until.load(Ordering::SeqCst) < LATEST_RECORDS;
            if let Some(&old) = past.get(TICKS_UNTIL_EXCUSED)
                && self.entered_until.iter().all(recent)
            {
                self.ledger.lock().excuse(old);
            }
            let keep = *self.compact_keeping_seconds.lock();
            if keep.is_some() || self.ledger.lock().unanswered() > 0 {
                self.settle(past[0]).await?;
            }
            if let Some(&revision) =
                keep.and_then(|seconds| past.get((seconds as usize).saturating_sub(1)))
            {
                let request = CompactionRequest {
                    revision,
                    physical: false,
                };
                // The next tick makes up for one that fails, and "already compacted" is no fault of the member's.
                _ = self
                    .store
                    .call(REQUEST_TIMEOUT, |channel| async move {
                        Ok(KvClient::new(channel).compact(request).await)
                    })
                    .await;
            }
        }
    }

    /// Once every writer's last records are in, accounts for the revisions that remain.
    pub async fn close(&self) -> Result<()> {
        let last = self.store.revision().await?;
        self.ledger.lock().excuse(last);
        self.settle(last).await
    }

    /// Accounts for every revision up to `limit`.
    async fn settle(&self, limit: Revision) -> Result<()> {
        let mut deadline = tokio::time::Instant::now() + PATIENCE;
        let mut last_start = 0;
        loop {
            let Some(span) = self.ledger.lock().unexplained(limit) else {
                return Ok(());
            };
            if std::mem::replace(&mut last_start, *span.start()) < *span.start() {
                deadline = tokio::time::Instant::now() + PATIENCE;
            }
            match self
                .store
                .call(REQUEST_TIMEOUT, |channel| {
                    self.witness(channel, span.clone())
                })
                .await
            {
                Ok(true) => {}
                Ok(false) => bail!(
                    "revisions {span:?} were compacted before unanswered writes could be looked up there"
                ),
                Err(error) if tokio::time::Instant::now() > deadline => {
                    bail!("looking up revisions {span:?}: {error}")
                }
                Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Watches every key, so that each revision shows up, whoever wrote it. False if too old.
    async fn witness(
        &self,
        channel: tonic::transport::Channel,
        span: RangeInclusive<Revision>,
    ) -> Result<bool, Status> {
        let create = WatchCreateRequest {
            key: "\0".into(),
            range_end: "\0".into(),
            start_revision: *span.start(),
            ..Default::default()
        };
        let mut responses = watch_stream(channel, create).await?;
        while let Some(response) = responses.message().await? {
            if response.canceled {
                return if response.compact_revision > 0 {
                    Ok(false)
                } else {
                    Err(Status::aborted(response.cancel_reason))
                };
            }
            let mut revisions = BTreeMap::<Revision, Vec<Witnessed>>::new();
            for event in response.events {
                let put = event.r#type() == EventType::Put;
                let stored = event.kv.unwrap_or_default();
                let ours = |&key: &_| {
                    self.catalog
                        .owner(key)
                        .is_some_and(|owner| owner.storage_key(key) == stored.key)
                };
                let change = key_of(&stored.key)
                    .filter(ours)
                    .map(|key| (key, put.then(|| XxHash3_64::oneshot(&stored.value))));
                revisions
                    .entry(stored.mod_revision)
                    .or_default()
                    .extend(change);
            }
            let done = revisions
                .last_key_value()
                .is_some_and(|(last, _)| last >= span.end());
            let mut ledger = self.ledger.lock();
            revisions
                .into_iter()
                .for_each(|(revision, changes)| ledger.witness(revision, changes));
            if done {
                return Ok(true);
            }
        }
        Err(Status::unavailable("the watch ended"))
    }
}
