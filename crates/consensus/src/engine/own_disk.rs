//! A member confirms and shows only what it has synced, since an overrule keeps nothing else.
//!
//! So its clients wait for its disk, although the cluster does not. If that takes too long, it sends
//! them elsewhere. It stays in Raft meanwhile. `journal/showing-what-is-written.md` has the argument.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::{Engine, Readiness};
use crate::Error;
use crate::config::ELECTION_TICKS;

/// Lets the engine see whether the fetch of a snapshot waits for the disk or for the network.
/// It counts the beginnings and the ends of writes, so it is odd during one, and after one that failed.
#[derive(Clone, Default)]
pub struct FetchWrites(Arc<AtomicU64>);

impl FetchWrites {
    pub async fn track<T>(&self, write: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        self.0.fetch_add(1, Ordering::Relaxed);
        let outcome = write.await?;
        self.0.fetch_add(1, Ordering::Relaxed);
        Ok(outcome)
    }

    fn unfinished(&self) -> Option<u64> {
        Some(self.0.load(Ordering::Relaxed)).filter(|it| it % 2 == 1)
    }
}

/// What keeps this member from showing entries that a majority has synced.
#[derive(Clone, Copy, PartialEq)]
enum AwaitedWrite {
    LogAfter(u64),
    /// The count of [`FetchWrites`].
    OfSnapshot(u64),
}

#[derive(Clone, Copy)]
pub struct DiskLag {
    awaited: AwaitedWrite,
    /// The tick at which that was first seen.
    since: u64,
}

impl<R: Send + 'static> Engine<R> {
    fn awaited_write(&self) -> Option<AwaitedWrite> {
        let log = &self.raft.raft_log;
        if log.applied > log.persisted {
            return Some(AwaitedWrite::LogAfter(log.persisted));
        }
        let count = self.snapshots.fetch_writes.unfinished()?;
        Some(AwaitedWrite::OfSnapshot(count))
    }

    fn ticks_without_sync(&self) -> u64 {
        let awaited = self.awaited_write();
        let lag = self.disk_lag.filter(|lag| Some(lag.awaited) == awaited);
        lag.map_or(0, |lag| self.now - lag.since)
    }

    /// Clients gain nothing from other members whose disks are about as slow.
    fn patience_ticks(&self) -> u64 {
        ELECTION_TICKS.max(self.ticks_of_sick_sync())
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.ticks_without_sync() >= self.patience_ticks()
    }

    fn send_clients_elsewhere(&mut self) {
        if self.readiness == Readiness::Serving {
            tracing::warn!("the disk has stalled; clients must use the other members");
            self.is_waiting_for_disk = true;
            self.readiness = Readiness::Behind { rounds: 0 };
            self.proposals.refuse_unsent(Error::Recovering);
            self.reads.refuse_all(Error::Recovering);
        }
    }

    /// A disk that refuses the snapshot keeps this member behind, as one does that stalls.
    pub(super) fn note_end_of_fetch(&mut self) {
        let writes = std::mem::take(&mut self.snapshots.fetch_writes);
        if writes.unfinished().is_some() {
            self.send_clients_elsewhere();
        }
    }

    pub(super) fn tick_own_disk(&mut self) {
        let (awaited, since) = (self.awaited_write(), self.now);
        if awaited != self.disk_lag.map(|lag| lag.awaited) {
            self.disk_lag = awaited.map(|awaited| DiskLag { awaited, since });
        }
        if self.is_stalled() {
            self.send_clients_elsewhere();
        }
        // A write that is under way can only be given up as unknown, so it waits longer than others.
        if self.ticks_without_sync() >= self.patience_ticks() + ELECTION_TICKS {
            self.applier.give_up_replies();
        }
    }
}
