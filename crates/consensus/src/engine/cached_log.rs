//! The log as the Raft library sees it: the newest entries in memory, the rest on demand.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};

use raft::eraftpb::{self, HardState};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::storage::Loaded;
use crate::storage::summary::LogSummary;
use crate::wire::{Entry, Position};

/// Runs read back from the disk that are kept: one for each follower of a cluster of five.
const READ_BACK_RUNS: usize = 4;

pub struct CachedLog {
    initial: RaftState,
    pub summary: LogSummary,
    /// The newest entries, including all that are not yet synced or not yet handed to the applier.
    recent: VecDeque<Entry>,
    recent_bytes: u64,
    /// Older entries for followers that are behind. They are committed, so they cannot go stale.
    read_back: VecDeque<Vec<Entry>>,
    /// Indexes that the library asked for and memory lacks.
    pub missed: RefCell<BTreeSet<u64>>,
    /// The last entry handed to the applier, which a snapshot taken now would include.
    pub applied: Position,
}

impl CachedLog {
    pub fn new(
        Loaded {
            log,
            membership,
            uncommitted,
            ..
        }: &Loaded,
    ) -> Self {
        let hard_state = HardState {
            term: log.term,
            vote: log.vote,
            commit: log.commit,
            ..HardState::default()
        };
        Self {
            initial: RaftState::new(hard_state, membership.conf_state()),
            summary: log.summary.clone(),
            recent: uncommitted.iter().cloned().collect(),
            recent_bytes: uncommitted.iter().map(Entry::weight).sum(),
            read_back: VecDeque::new(),
            missed: RefCell::default(),
            applied: log
                .summary
                .position(log.commit)
                .expect("the log holds its commit index"),
        }
    }

    /// Adds an entry, dropping any from its index on.
    pub fn append(&mut self, entry: Entry) {
        self.summary.append(&entry);
        while let Some(replaced) = self.recent.pop_back_if(|last| last.index >= entry.index) {
            self.recent_bytes -= replaced.weight();
        }
        self.recent_bytes += entry.weight();
        self.recent.push_back(entry);
    }

    /// Replaces the whole log with a snapshot.
    pub fn restart_after(&mut self, position: Position) {
        self.summary = LogSummary::after(position);
        self.applied = position;
        self.recent.clear();
        self.recent_bytes = 0;
        self.read_back.clear();
    }

    /// Drops entries up to `index` from memory, until `max_bytes` remain.
    pub fn evict(&mut self, index: u64, max_bytes: u64) {
        while self.recent_bytes > max_bytes
            && let Some(evicted) = self.recent.pop_front_if(|first| first.index <= index)
        {
            self.recent_bytes -= evicted.weight();
        }
    }

    pub fn first_recent_index(&self) -> u64 {
        self.summary.last_index + 1 - self.recent.len() as u64
    }

    /// The entries from `index` on, which must be in memory.
    pub fn recent_from(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.recent
            .range((index - self.first_recent_index()) as usize..)
    }

    pub fn keep_read_back(&mut self, entries: Vec<Entry>) {
        self.read_back.truncate(READ_BACK_RUNS - 1);
        self.read_back.push_front(entries);
    }
}

fn take<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    end: u64,
    max_bytes: u64,
) -> Vec<eraftpb::Entry> {
    let mut bytes = 0;
    let fits = |entry: &&Entry| {
        let is_first = bytes == 0;
        bytes += entry.weight();
        entry.index < end && (is_first || bytes <= max_bytes)
    };
    entries
        .take_while(fits)
        .cloned()
        .map(eraftpb::Entry::from)
        .collect()
}

impl raft::Storage for CachedLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        first: u64,
        end: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        if first >= self.first_recent_index() {
            return Ok(take(self.recent_from(first), end, max_bytes));
        }
        for run in &self.read_back {
            if let Ok(start) = run.binary_search_by_key(&first, |entry| entry.index) {
                return Ok(take(run[start..].iter(), end, max_bytes));
            }
        }
        self.missed.borrow_mut().insert(first);
        Err(StorageError::LogTemporarilyUnavailable.into())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self
            .summary
            .position(index)
            .ok_or(StorageError::Unavailable)?
            .term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.summary.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.summary.last_index)
    }

    /// Only an invitation: the follower fetches the state itself, as it is by then.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(describe_snapshot(self.applied))
    }
}

pub fn describe_snapshot(position: Position) -> eraftpb::Snapshot {
    let mut snapshot = eraftpb::Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (position.term, position.index);
    snapshot
}
