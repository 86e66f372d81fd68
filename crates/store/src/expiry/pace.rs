//! Decides how many of the leases that have run out end now. Their cost is in their keys.
//!
//! An election starts every lease afresh, so one TTL later they all run out together. Each key is then a
//! deletion that other writes wait for, and an event that every cache must take before it can answer a
//! consistent read. See journal/leases.md.

use std::time::Duration;

use tidemark_mvcc::{LeaseId, LeaseStamp};

/// Deleting this many takes about 30 ms, and other writes get in between two commands. A lease without
/// keys counts for one. A larger lease gets a command of its own, since its keys go in one revision.
pub(super) const KEYS_PER_COMMAND: usize = 4000;
/// This many may go without a pause. A cache takes them in under a second.
pub(super) const BURST_KEYS: i64 = 100_000;
/// After that, expiries take about a quarter of the thread that applies writes.
pub(super) const KEYS_PER_SECOND: usize = 30_000;
/// The rate rises so that all leased keys could go in this many seconds. Writers therefore cannot outrun it.
const SECONDS_FOR_ALL_KEYS: usize = 60;
/// This many may go at any tick, so that a lock does not wait out the pause after a huge lease.
const UNPACED_KEYS: usize = 200;

pub(super) struct Pace {
    /// How many keys may go now. A lease is never split, so it can fall below zero.
    allowance: i64,
}

/// The leases of one command.
#[derive(Default)]
pub(super) struct Batch {
    pub leases: Vec<LeaseStamp>,
    pub keys: usize,
    /// The next lease, if only the size of a command has kept it out.
    pub left_out: Option<LeaseId>,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            allowance: BURST_KEYS,
        }
    }
}

impl Pace {
    pub fn advance(&mut self, elapsed: Duration, leased_keys: usize) {
        let rate = KEYS_PER_SECOND.max(leased_keys / SECONDS_FOR_ALL_KEYS);
        let gained = (elapsed.as_secs_f64() * rate as f64) as i64;
        self.allowance = BURST_KEYS.min(self.allowance + gained);
    }

    /// Takes the first of `expired`, which come with the numbers of their keys.
    pub fn next_batch(&self, expired: impl Iterator<Item = (LeaseStamp, usize)>) -> Batch {
        let (mut batch, mut cost) = (Batch::default(), 0);
        for (lease, keys) in expired {
            if batch.keys as i64 >= self.allowance && batch.keys + keys > UNPACED_KEYS {
                break;
            }
            cost += keys.max(1);
            if cost > KEYS_PER_COMMAND && !batch.leases.is_empty() {
                batch.left_out = Some(lease.id);
                break;
            }
            batch.leases.push(lease);
            batch.keys += keys;
        }
        batch
    }

    pub fn spend(&mut self, keys: usize) {
        self.allowance -= keys as i64;
    }
}
