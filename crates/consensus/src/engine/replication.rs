//! Moves entries between the Raft library, the disk, the peers and the applier.
//!
//! The leader sends entries while it syncs them, and counts itself only afterwards. A follower
//! acknowledges only what it has synced. The applier gets what is committed only once
//! [this member has synced it](super::own_disk) too.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};
use rand::rngs::StdRng;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::{Engine, Event, Readiness};
use crate::applier::Job;
use crate::config::ELECTION_TICKS;
use crate::node::Shared;
use crate::storage::Loaded;
use crate::storage::log::LogWriter;
use crate::wire::{Batch, Entry, Position, frame};
use crate::workers::Workers;
use crate::{Disk, MemberId};

/// Bytes waiting for the disk, or for the applier, at which a member takes no more entries.
const BACKLOG_BYTES: u64 = 256 << 20;
const GROUP_COMMIT_BYTES: u64 = 16 << 20;
const READ_BACK_BYTES: u64 = 4 << 20;

/// The batches on their way to the disk.
pub struct Writes {
    /// With each batch goes whether this member's sync alone may commit it.
    writer: mpsc::UnboundedSender<(Batch, bool)>,
    unsynced: VecDeque<Unsynced>,
    unsynced_bytes: u64,
    /// For how many ticks the writes of the last sync had waited.
    last_sync_ticks: u64,
    /// The term and vote that were last given to the writer. `synced_vote` holds the last durable
    /// ones.
    written_vote: (u64, MemberId),
    synced_vote: (u64, MemberId),
    /// What the next batch will carry.
    entries: Vec<Entry>,
    pub restart_after: Option<Position>,
    /// The commit index that the followers were last told.
    announced_commit: u64,
    /// Appends that wait for their entries to be committed.
    until_committed: Vec<Message>,
    /// Indexes being read back.
    reading: BTreeSet<u64>,
}

struct Unsynced {
    vote: (u64, MemberId),
    last: Option<Position>,
    bytes: u64,
    /// The tick at which it went to the writer.
    since: u64,
    /// Messages that may leave only when this batch is durable, because they promise that it or an
    /// earlier one is.
    held: Vec<Message>,
}

impl Writes {
    pub(super) fn start(
        shared: &Shared,
        disk: &Arc<dyn Disk>,
        workers: &Workers,
        loaded: &Loaded,
        events: mpsc::UnboundedSender<Event>,
        random: StdRng,
    ) -> Self {
        let (writer, mut batches) = mpsc::unbounded_channel::<(Batch, bool)>();
        let mut log = LogWriter::new(
            disk.clone(),
            &loaded.log,
            shared.config.segment_bytes(),
            random,
        );
        let metrics = shared.metrics.clone();
        workers.spawn("log", async move {
            while let Some((first, mut is_only_copy)) = batches.recv().await {
                let mut bytes = weight(&first.entries);
                let mut group = vec![first];
                while bytes < GROUP_COMMIT_BYTES
                    && let Ok((batch, is_alone)) = batches.try_recv()
                {
                    bytes += weight(&batch.entries);
                    is_only_copy |= is_alone;
                    group.push(batch);
                }
                let start = Instant::now();
                match log.commit(&group, is_only_copy).await {
                    Ok(written) => metrics.log_written_bytes.inc_by(written),
                    Err(error) => return drop(events.send(Event::DiskFailed(error))),
                };
                drop(events.send(Event::Synced(group.len())));
                metrics.fsync_seconds.observe(start.elapsed().as_secs_f64());
            }
        });
        let vote = (loaded.log.term, loaded.log.vote);
        Self {
            writer,
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
            last_sync_ticks: 0,
            written_vote: vote,
            synced_vote: vote,
            entries: Vec::new(),
            restart_after: loaded.restart_after,
            announced_commit: 0,
            until_committed: Vec::new(),
            reading: BTreeSet::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub fn is_disk_backlogged(&self) -> bool {
        self.unsynced_bytes > BACKLOG_BYTES
    }

    /// Whether a write has waited for the disk for an election timeout.
    pub fn has_stalled(&self, now: u64) -> bool {
        self.ticks_waited(now) >= ELECTION_TICKS
    }

    /// For how many ticks the oldest write has waited for the disk.
    pub fn ticks_waited(&self, now: u64) -> u64 {
        (self.unsynced.front()).map_or(0, |oldest| now - oldest.since)
    }

    /// How many ticks a write takes on this disk at present.
    pub fn sync_ticks(&self, now: u64) -> u64 {
        self.last_sync_ticks.max(self.ticks_waited(now))
    }

    pub fn drop_held_for(&mut self, peer: MemberId) {
        self.until_committed.retain(|message| message.to != peer);
        self.unsynced
            .iter_mut()
            .for_each(|batch| batch.held.retain(|message| message.to != peer));
    }

    /// Forgets entries not yet written, because a snapshot has replaced the log.
    pub fn restart(&mut self, position: Position) {
        self.entries.clear();
        self.restart_after = Some(position);
    }
}

fn weight(entries: &[Entry]) -> u64 {
    entries.iter().map(Entry::weight).sum()
}

impl<R: Send + 'static> Engine<R> {
    pub(super) fn is_backlogged(&self) -> bool {
        self.writes.is_disk_backlogged()
            || self.snapshots.races.is_any_overrun()
            || self.shared.unapplied_bytes.load(Ordering::Relaxed) > BACKLOG_BYTES
    }

    /// Takes the library's new entries into our log, to be written at the end of the turn.
    pub(super) fn store_new_entries(&mut self) {
        let log = &mut self.raft.raft_log;
        let new: Vec<Entry> = log
            .unstable_entries()
            .iter()
            .cloned()
            .map(Entry::from)
            .collect();
        let (Some(first), Some(last)) = (new.first(), new.last()) else {
            return;
        };
        log.stable_entries(last.index, last.term);
        self.writes
            .entries
            .retain(|entry| entry.index < first.index);
        for entry in new {
            log.store.append(entry.clone());
            self.writes.entries.push(entry);
        }
    }

    pub(super) fn apply_committed(&mut self) {
        let mut backlog = Vec::new();
        while self.raft.raft_log.applied < self.raft.raft_log.committed && self.exit.is_none() {
            let log = &mut self.raft.raft_log;
            log.applied += 1;
            let entry = log
                .store
                .recent_from(log.applied)
                .next()
                .expect("unapplied entries stay in memory")
                .clone();
            log.store.applied = Position::of(&entry);
            if let Some(membership) = entry.membership() {
                self.replay(std::mem::take(&mut backlog));
                self.commit_membership(membership);
            }
            let (repliers, patience) = self.settle_proposals(&entry);
            let (index, comparison_round) = (entry.index, entry.comparison());
            self.shared
                .unapplied_bytes
                .fetch_add(entry.weight(), Ordering::Relaxed);
            if self.readiness == Readiness::Serving {
                self.submit(Job::Apply {
                    entry,
                    unpacked: None,
                    history: self.membership.history,
                    repliers,
                    patience,
                });
            } else {
                backlog.push(entry);
            }
            self.take_digest_if_asked(index, comparison_round);
        }
        self.replay(backlog);
        let log = &mut self.raft.raft_log;
        log.store.evict(
            log.applied.min(log.persisted),
            self.shared.config.snapshot_log_bytes / 8,
        );
    }

    fn replay(&self, entries: Vec<Entry>) {
        if !entries.is_empty() {
            let history = self.membership.history;
            self.submit(Job::Replay { entries, history });
        }
    }

    /// Starts the turn's write, and sends or holds its messages.
    pub(super) fn replicate(&mut self) {
        self.store_new_entries();
        let committed = self.raft.raft_log.committed;
        // One broadcast a turn carries both the new entries and the new commit index.
        if self.is_leader()
            && (!self.writes.entries.is_empty() || self.writes.announced_commit < committed)
        {
            self.broadcast();
            self.writes.announced_commit = committed;
        }
        self.write_batch();

        let vote_is_synced = self.writes.synced_vote == self.writes.written_vote;
        for message in self.take_messages() {
            use MessageType::{
                MsgAppend, MsgHeartbeat, MsgHeartbeatResponse, MsgSnapshot, MsgTimeoutNow,
            };
            let promises_nothing = match message.msg_type {
                MsgHeartbeatResponse => true,
                // The leader sends nothing of use until it hears of the gap.
                MessageType::MsgAppendResponse => message.reject,
                // A sole voter leads before its term is durable. If it told anyone and then
                // crashed, it could lead that same term again with other entries.
                MsgAppend | MsgHeartbeat | MsgSnapshot | MsgTimeoutNow => vote_is_synced,
                _ => false,
            };
            match self.writes.unsynced.back_mut() {
                Some(batch) if !promises_nothing => batch.held.push(message),
                _ => self.send_raft(message),
            }
        }
        self.read_back_missed();
    }

    fn broadcast(&mut self) {
        let earlier = self.raft.msgs.len();
        self.raft.bcast_append();
        // Held appends bring the commit index themselves.
        let (held, committed) = (&self.writes.until_committed, self.raft.raft_log.committed);
        let is_needless = |new: &mut Message| {
            new.msg_type == MessageType::MsgAppend
                && new.entries.is_empty()
                && (held.iter()).any(|it| it.to == new.to && last_index(it) == committed)
        };
        self.raft
            .msgs
            .extract_if(earlier.., is_needless)
            .for_each(drop);
    }

    /// Takes the messages that may go out. A reserve is sent only committed entries, and so is a learner.
    /// Recovery waits for a leader whose log is as long as any, so after a power loss the longest log
    /// must not belong to a learner, which can never lead.
    fn take_messages(&mut self) -> Vec<Message> {
        let (term, committed) = (self.raft.term, self.raft.raft_log.committed);
        let mut messages = std::mem::take(&mut self.writes.until_committed);
        messages.retain(|message| message.term == term && self.is_leader());
        // A held message gets the current commit index. A learner that was promoted meanwhile then
        // learns of that no later than it gets its first uncommitted entry.
        messages
            .iter_mut()
            .for_each(|message| message.commit = committed);
        messages.append(&mut self.raft.msgs);
        let is_early = |message: &mut Message| {
            message.msg_type == MessageType::MsgAppend
                && last_index(message) > committed
                && (self.is_reserve(message.to)
                    || (self.membership.member(message.to)).is_some_and(|it| !it.votes()))
        };
        self.writes.until_committed = messages.extract_if(.., is_early).collect();
        messages
    }

    /// One that is being probed must answer at once.
    fn is_reserve(&self, follower: MemberId) -> bool {
        self.proposals.rounds.is_reserve(follower)
            && (self.raft.prs().get(follower))
                .is_some_and(|it| it.state == ProgressState::Replicate)
    }

    fn write_batch(&mut self) {
        let writes = &mut self.writes;
        let entries = std::mem::take(&mut writes.entries);
        let vote = (self.raft.term, self.raft.vote);
        // The commit index alone is not worth a write: it can be learned again.
        if entries.is_empty() && writes.restart_after.is_none() && vote == writes.written_vote {
            return;
        }
        let bytes = weight(&entries);
        writes.unsynced.push_back(Unsynced {
            vote,
            last: entries.last().map(Position::of),
            bytes,
            since: self.now,
            held: Vec::new(),
        });
        writes.unsynced_bytes += bytes;
        writes.written_vote = vote;
        let (commit, restart_after) = (self.raft.raft_log.committed, writes.restart_after.take());
        let batch = Batch {
            term: vote.0,
            vote: vote.1,
            commit,
            restart_after,
            entries,
        };
        let is_alone = self.may_lead_alone();
        drop(self.writes.writer.send((batch, is_alone)));
    }

    pub(super) fn handle_synced(&mut self, batches: usize) {
        self.writes.last_sync_ticks = self.writes.ticks_waited(self.now);
        let mut held: Vec<Message> = Vec::new();
        for batch in self.writes.unsynced.drain(..batches) {
            self.writes.unsynced_bytes -= batch.bytes;
            self.writes.synced_vote = batch.vote;
            if let Some(last) = batch.last {
                self.raft.on_persist_entries(last.index, last.term);
            }
            for message in batch.held {
                held.pop_if(|earlier| supersedes(&message, earlier));
                held.push(message);
            }
        }
        held.into_iter().for_each(|message| self.send_raft(message));
    }

    pub(super) fn send_raft(&mut self, message: Message) {
        if !self.repeats_large_probe(&message) {
            self.send(message.to, frame::Body::Raft(message.into()));
        }
    }

    fn read_back_missed(&mut self) {
        let last = self.raft.store().first_recent_index() - 1;
        for first in self.raft.store().missed.take() {
            if self.writes.reading.insert(first) {
                let (segments, disk) = (self.segments.clone(), self.disk.clone());
                self.in_background("read-log", async move {
                    let entries = segments.read(&*disk, first, last, READ_BACK_BYTES);
                    let explain = |error| {
                        std::io::Error::other(format!("{error}; a restart repairs the log"))
                    };
                    entries
                        .map_err(explain)
                        .map_or_else(Event::DiskFailed, |entries| Event::Read(first, entries))
                });
            }
        }
    }

    pub(super) fn handle_entries_read(&mut self, first: u64, entries: Vec<Entry>) {
        self.writes.reading.remove(&first);
        if entries.is_empty() || !self.is_leader() {
            return;
        }
        self.raft.mut_store().keep_read_back(entries);
        self.raft.bcast_append();
    }
}

fn last_index(append: &Message) -> u64 {
    append.index + append.entries.len() as u64
}

/// Whether an acknowledgement makes an earlier one needless.
fn supersedes(later: &Message, earlier: &Message) -> bool {
    let acknowledges =
        |message: &Message| message.msg_type == MessageType::MsgAppendResponse && !message.reject;
    acknowledges(later)
        && acknowledges(earlier)
        && (later.to, later.term) == (earlier.to, earlier.term)
        && later.index >= earlier.index
}
