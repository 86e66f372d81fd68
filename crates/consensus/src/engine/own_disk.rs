//! A member confirms and shows only what it has synced, since an overrule keeps nothing else.
//!
//! So its clients wait for its disk, although the cluster does not. If that takes too long, it sends
//! them elsewhere. It stays in Raft meanwhile. `journal/showing-what-is-written.md` has the argument.

use super::{Engine, Readiness};
use crate::Error;
use crate::config::ELECTION_TICKS;

/// Where this member's synced log ends, while a majority has synced more.
#[derive(Clone, Copy)]
pub struct DiskLag {
    persisted: u64,
    /// The tick at which that was first seen.
    since: u64,
}

impl<R: Send + 'static> Engine<R> {
    fn ticks_without_sync(&self) -> u64 {
        let persisted = self.raft.raft_log.persisted;
        let lag = self.disk_lag.filter(|lag| lag.persisted == persisted);
        lag.map_or(0, |lag| self.now - lag.since)
    }

    /// Clients gain nothing from other members whose disks are about as slow.
    fn patience_ticks(&self) -> u64 {
        ELECTION_TICKS.max(self.ticks_of_sick_sync())
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.ticks_without_sync() >= self.patience_ticks()
    }

    pub(super) fn tick_own_disk(&mut self) {
        let (applied, persisted) = (self.raft.raft_log.applied, self.raft.raft_log.persisted);
        let since = self.now - self.ticks_without_sync();
        self.disk_lag = (applied > persisted).then_some(DiskLag { persisted, since });
        if self.is_stalled() && self.readiness == Readiness::Serving {
            tracing::warn!("the disk has stalled; clients must use the other members");
            self.is_waiting_for_disk = true;
            self.readiness = Readiness::Behind { rounds: 0 };
            self.proposals.refuse_unsent(Error::Recovering);
            self.reads.refuse_all(Error::Recovering);
        }
        // A write that is under way can only be given up as unknown, so it waits longer than others.
        if self.ticks_without_sync() >= self.patience_ticks() + ELECTION_TICKS {
            self.applier.give_up_replies();
        }
    }
}
