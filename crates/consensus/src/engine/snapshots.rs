//! Taking snapshots, trimming the log behind them, and catching a follower up with one.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, ProgressState, StateRole};
use rand::RngExt;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::cached_log::describe_snapshot;
use super::own_disk::FetchWrites;
use super::pacing::{Leeway, Pace, Races, growth, removal_pace};
use super::{Engine, Event};
use crate::applier::Job;
use crate::config::ELECTION_TICKS;
use crate::node::{LogCopy, Shared};
use crate::parts::Joiner;
use crate::storage::Loaded;
use crate::storage::segments::Retention;
use crate::storage::snapshot::{Snapshot, SnapshotWriter};
use crate::wire::snapshot_piece::Body;
use crate::wire::{Membership, SnapshotHeader, SnapshotPiece, SnapshotRequest};
use crate::{Chunks, Disk, MayRest, MemberId};

/// The log grows to this many times the last snapshot's size. Writing a snapshot takes about as long as
/// replaying that much log, and is done far more often. See journal/rounds.md.
const LOG_PER_SNAPSHOT: u64 = 2;
const RETRY_TICKS: u64 = 5 * ELECTION_TICKS;
/// How long the receiver of a transfer waits for one part.
const TRANSFER_PATIENCE: Duration = Duration::from_secs(5);
/// Shorter rests than this are saved up, since a timer cannot keep them.
const MIN_REST: Duration = Duration::from_millis(2);

pub struct Snapshots {
    /// The newest on disk.
    index: u64,
    bytes: u64,
    saving: Option<Saving>,
    /// The tick at which a snapshot that failed is tried again.
    retry_at: Option<u64>,
    pub trimming: bool,
    pub fetching: bool,
    pub fetch_writes: FetchWrites,
    pub races: Races,
    /// On the leader: for each invited follower, ticks since it was last seen fetching.
    idle_ticks: BTreeMap<MemberId, u64>,
}

/// A snapshot of this member's own that is being saved.
#[derive(Clone, Default)]
struct Saving {
    superseded: CancellationToken,
    state_dropped: CancellationToken,
}

impl Saving {
    /// Its frozen state would keep the old history in memory beside that of a fetched snapshot.
    async fn give_up(self) {
        self.superseded.cancel();
        self.state_dropped.cancelled().await;
    }
}

impl Snapshots {
    pub fn new(loaded: &Loaded) -> Self {
        Self {
            index: loaded.snapshot_index,
            bytes: loaded.snapshot_bytes,
            saving: None,
            retry_at: None,
            trimming: false,
            fetching: false,
            fetch_writes: FetchWrites::default(),
            races: Races::default(),
            idle_ticks: BTreeMap::new(),
        }
    }

    fn note(&mut self, snapshot: &Snapshot) {
        if snapshot.position.index > self.index {
            (self.index, self.bytes) = (snapshot.position.index, snapshot.size);
        }
    }
}

impl<R: Send + 'static> Engine<R> {
    pub(super) fn tick_snapshots(&mut self) {
        let snapshots = &self.snapshots;
        self.shared.disk_bytes.store(
            self.segments.bytes_after(0) + snapshots.bytes,
            Ordering::Relaxed,
        );
        let least = self.shared.config.snapshot_log_bytes;
        let threshold = least.max(LOG_PER_SNAPSHOT * snapshots.bytes);
        let grown = growth(&self.shared, &self.segments, snapshots.index);
        let is_due = (snapshots.retry_at).map_or(grown >= threshold, |at| self.now >= at);
        let has_news = self.raft.raft_log.applied > snapshots.index && self.membership.history != 0;
        if is_due && has_news && snapshots.saving.is_none() && !snapshots.fetching {
            // The snapshot should be done by the time that the log is half again as large. If it
            // begins late, it has that much less room.
            self.save_snapshot((threshold + threshold / 2).saturating_sub(grown));
        }
        if !self.snapshots.trimming {
            self.trim_log(4 * least.max(self.snapshots.bytes));
        }
        self.watch_invited_followers();
    }

    /// The state as of the last entry handed to the applier, for a reader of this version.
    fn freeze(&self, version: u32) -> (SnapshotHeader, oneshot::Receiver<Chunks>) {
        let (sender, chunks) = oneshot::channel();
        self.submit(Job::Freeze(version, sender));
        (self.snapshot_header(), chunks)
    }

    pub(super) fn copy_log(&mut self) -> LogCopy {
        self.store_new_entries();
        let rest = (self.raft.store()).recent_from(self.raft.raft_log.applied + 1);
        (
            self.freeze(self.shared.config.version).1,
            rest.cloned().collect(),
        )
    }

    pub(super) fn snapshot_header(&self) -> SnapshotHeader {
        SnapshotHeader {
            position: Some(self.raft.store().applied),
            membership: Some(self.membership.clone()),
            copied_from: self.comparison.copied_from,
        }
    }

    fn save_snapshot(&mut self, hurry_bytes: u64) {
        let saving = Saving::default();
        (self.snapshots.saving, self.snapshots.retry_at) = (Some(saving.clone()), None);
        self.shared.replay_cost.store(0, Ordering::Relaxed);
        let (header, chunks) = self.freeze(self.shared.config.version);
        let race = self.snapshots.races.start(&self.shared);
        let pace = Pace {
            race: Arc::downgrade(&race),
            shared: self.shared.clone(),
            segments: self.segments.clone(),
            index: self.raft.raft_log.applied,
            hurry_bytes,
        };
        let (disk, salt, seconds) = (
            self.disk.clone(),
            self.random.random(),
            self.shared.metrics.snapshot_seconds.clone(),
        );
        self.in_background("snapshot", async move {
            let start = Instant::now();
            let saved = async {
                let holds_state = saving.state_dropped.drop_guard();
                let chunks = race.track(chunks.await.map_err(io::Error::other)?);
                let writing = write(&*disk, &header, chunks, salt, &pace);
                let written = saving.superseded.run_until_cancelled(writing).await;
                drop(holds_state);
                let Some(writer) = written else {
                    return Ok(None);
                };
                // Older snapshots can be removed: the applier froze this state, so it is no longer
                // restoring any of them.
                let saved = writer?.finish_gently(&removal_pace(&pace.shared)).await?;
                Ok(Some(Box::new(saved)))
            }
            .await;
            seconds.observe(start.elapsed().as_secs_f64());
            Event::SnapshotSaved(saved)
        });
    }

    pub(super) fn handle_snapshot_saved(&mut self, result: io::Result<Option<Box<Snapshot>>>) {
        self.snapshots.saving = None;
        match result {
            Ok(None) => tracing::info!("gave up saving a snapshot, since a newer one has come"),
            Ok(Some(snapshot)) => {
                tracing::info!(
                    index = snapshot.position.index,
                    bytes = snapshot.size,
                    "saved a snapshot"
                );
                self.snapshots.note(&snapshot);
            }
            Err(error) => {
                tracing::error!(%error, "could not save a snapshot; the log grows until one succeeds");
                self.shared.metrics.snapshot_failures.inc();
                self.snapshots.retry_at = Some(self.now + RETRY_TICKS);
            }
        }
    }

    fn trim_log(&mut self, max_bytes: u64) {
        let followers = self.raft.prs().iter().filter(|_| self.is_leader());
        let followers = followers.filter_map(|(id, it)| Some((it, self.live_report(*id)?.last?)));
        let held = followers.map(|(progress, last)| match progress.state {
            ProgressState::Snapshot => progress.pending_snapshot,
            // One that has just started answers no probe yet, but says where its log ends.
            ProgressState::Probe => last.index.min(progress.next_idx - 1),
            ProgressState::Replicate => progress.matched,
        });
        let log = &self.raft.raft_log;
        let (names, last_index) = self.segments.release(&Retention {
            snapshot_index: self.snapshots.index.min(log.applied).min(log.persisted),
            min_bytes: self.shared.config.snapshot_log_bytes / 2,
            follower_index: held.min().unwrap_or(u64::MAX),
            max_bytes,
        });
        if names.is_empty() {
            return;
        }
        self.raft.mut_store().summary.trim(last_index);
        self.snapshots.trimming = true;
        let (disk, may_rest) = (self.disk.clone(), removal_pace(&self.shared));
        self.in_background("trim-log", async move {
            remove_in_order(&*disk, names, &may_rest)
                .await
                .map_or_else(Event::DiskFailed, |()| Event::Trimmed)
        });
    }

    /// Invites a follower again if its invitation was lost or its fetch failed.
    fn watch_invited_followers(&mut self) {
        let earlier = std::mem::take(&mut self.snapshots.idle_ticks);
        let invited = self
            .raft
            .prs()
            .iter()
            .filter(|(_, progress)| progress.state == ProgressState::Snapshot);
        for follower in invited
            .map(|(id, _)| *id)
            .collect::<std::collections::BTreeSet<_>>()
        {
            let is_fetching = self
                .live_report(follower)
                .is_some_and(|report| report.fetching_snapshot);
            let idle = if is_fetching {
                0
            } else {
                earlier.get(&follower).map_or(0, |idle| idle + 1)
            };
            self.snapshots.idle_ticks.insert(follower, idle);
            if idle >= ELECTION_TICKS {
                let progress = self.raft.mut_prs().get_mut(follower).expect("listed above");
                progress.snapshot_failure();
                progress.become_probe();
            }
        }
    }

    pub(super) fn send_snapshot(&mut self, version: u32, sender: mpsc::Sender<SnapshotPiece>) {
        if self.membership.history == 0 || self.raft.raft_log.applied == 0 {
            return;
        }
        let (header, chunks) = self.freeze(version);
        let race = self.snapshots.races.start(&self.shared);
        self.workers.spawn("send-snapshot", async move {
            let Ok(chunks) = chunks.await else { return };
            let mut leeway = Leeway::new(&race);
            for body in [Body::Header(header)]
                .into_iter()
                .chain(race.track(chunks).map(Body::Chunk))
                .chain([Body::End(true)])
            {
                let Some(Ok(room)) = leeway.wait_for(sender.reserve()).await else {
                    return;
                };
                if let Body::Chunk(chunk) = &body {
                    leeway.note_sent(chunk.len());
                }
                room.send(SnapshotPiece { body: Some(body) });
            }
        });
    }

    pub(super) fn accept_snapshot_invitation(&mut self, leader: MemberId, index: u64) {
        if index <= self.raft.raft_log.committed {
            return self.acknowledge_committed();
        }
        if std::mem::replace(&mut self.snapshots.fetching, true) {
            return;
        }
        tracing::info!("fetching a snapshot from the leader");
        self.reports_due = true;
        let (shared, disk, url) = (
            self.shared.clone(),
            self.disk.clone(),
            self.peers[&leader].url.clone(),
        );
        let (membership, salt) = (self.membership.clone(), self.random.random());
        let writes = self.snapshots.fetch_writes.clone();
        // No other begins during the fetch.
        let saving = self.snapshots.saving.clone();
        self.in_background("fetch-snapshot", async move {
            let fetched = async {
                let writer =
                    fetch(shared, &*disk, leader, &url, &membership, salt, &writes).await?;
                let snapshot = writes.track(writer.finish()).await?;
                if let Some(saving) = saving {
                    saving.give_up().await;
                }
                Ok(snapshot)
            };
            Event::SnapshotFetched(fetched.await.map(Box::new))
        });
    }

    pub(super) fn handle_snapshot_fetched(&mut self, result: io::Result<Box<Snapshot>>) {
        self.snapshots.fetching = false;
        self.note_end_of_fetch();
        let snapshot = match result {
            Ok(snapshot) => snapshot,
            Err(error) => {
                tracing::warn!(%error, "could not fetch a snapshot");
                self.shared.metrics.snapshot_failures.inc();
                return;
            }
        };
        self.snapshots.note(&snapshot);
        let position = snapshot.position;
        if self.is_leader() || position.index <= self.raft.raft_log.committed {
            return self.acknowledge_committed();
        }
        if self.raft.state != StateRole::Follower || position.term > self.raft.term {
            self.raft
                .become_follower(self.raft.term.max(position.term), INVALID_ID);
        }
        self.store_new_entries();
        self.commit_membership(snapshot.membership.clone());
        let mut description = describe_snapshot(position);
        description
            .mut_metadata()
            .set_conf_state(self.membership.conf_state());
        // The library declines the snapshot if the log has reached it meanwhile. It then only moves
        // the commit index.
        if self.exit.is_none() && self.raft.restore(description) {
            let log = &mut self.raft.raft_log;
            log.stable_snap(position.index);
            log.store.restart_after(position);
            (log.applied, log.persisted) = (position.index, position.index);
            self.writes.restart(position);
            self.proposals.abandon_sent();
            (self.comparison).note_copy(snapshot.copied_from, position.index);
            self.shared.metrics.snapshots_installed.inc();
            self.submit(Job::Restore(snapshot));
        }
        self.acknowledge_committed();
    }

    /// Tells the leader where to go on from. Committed entries match those of every leader.
    fn acknowledge_committed(&mut self) {
        if let Some(to) = self.leader().filter(|leader| *leader != self.id) {
            let (msg_type, term, index) = (
                MessageType::MsgAppendResponse,
                self.raft.term,
                self.raft.raft_log.committed,
            );
            self.raft.msgs.push(Message {
                msg_type,
                to,
                term,
                index,
                ..Message::default()
            });
        }
    }
}

/// Rests for as long as it works, while `pace` allows. Returns a writer that has been given all `chunks`.
async fn write<'a>(
    disk: &'a dyn Disk,
    header: &SnapshotHeader,
    chunks: impl Iterator<Item = Bytes>,
    salt: u64,
    pace: &Pace,
) -> io::Result<SnapshotWriter<'a>> {
    let mut writer = SnapshotWriter::create(disk, header, salt)?;
    let mut rested_at = Instant::now();
    for chunk in chunks {
        writer.check_room_for(&chunk)?;
        writer.push(&chunk).await?;
        let worked = rested_at.elapsed();
        if worked >= MIN_REST {
            if pace.may_rest() {
                tokio::time::sleep(worked).await;
            }
            rested_at = Instant::now();
        }
        // Lets a shutdown through.
        tokio::task::yield_now().await;
    }
    Ok(writer)
}

/// A gap among the segments would look like damage, so each removal is durable before the next.
async fn remove_in_order(
    disk: &dyn Disk,
    names: Vec<String>,
    may_rest: MayRest<'_>,
) -> io::Result<()> {
    for name in names {
        disk.remove_gently(&name, may_rest).await?;
    }
    Ok(())
}

/// Returns a writer that has been given the whole snapshot.
pub(super) async fn fetch<'a>(
    shared: Arc<Shared>,
    disk: &'a dyn Disk,
    source: MemberId,
    url: &str,
    membership: &Membership,
    salt: u64,
    writes: &FetchWrites,
) -> io::Result<SnapshotWriter<'a>> {
    let mut client = shared.dial(url).map_err(io::Error::other)?;
    let opened = timeout(
        TRANSFER_PATIENCE,
        client.fetch_snapshot(SnapshotRequest {
            protocol: shared.config.version,
        }),
    )
    .await?;
    let mut pieces = opened.map_err(io::Error::other)?.into_inner();
    let (mut writer, mut joiner) = (None, Joiner::default());
    loop {
        let piece = timeout(TRANSFER_PATIENCE, pieces.message())
            .await?
            .map_err(io::Error::other)?;
        let is_ours = |header: &SnapshotHeader| {
            header.membership.as_ref().is_some_and(|its| {
                its.is_compatible(membership) && !its.has_forked_from(membership)
            })
        };
        writer = match (piece.and_then(|piece| piece.body), writer) {
            (Some(Body::Header(mut header)), None) if is_ours(&header) => {
                header.copied_from = source;
                let creation = async { SnapshotWriter::create(disk, &header, salt) };
                Some(writes.track(creation).await?)
            }
            (Some(Body::Chunk(chunk)), Some(mut writer)) => {
                writes.track(writer.push(&chunk)).await?;
                Some(writer)
            }
            (Some(Body::Part(part)), Some(mut writer)) => {
                if let Some(chunk) = joiner.push(part).map_err(io::Error::other)? {
                    writes.track(writer.push(&chunk)).await?;
                }
                Some(writer)
            }
            (Some(Body::End(_)), Some(writer)) => return Ok(writer),
            _ => {
                return Err(io::Error::other(
                    "the stream ended early or holds another history",
                ));
            }
        };
    }
}
