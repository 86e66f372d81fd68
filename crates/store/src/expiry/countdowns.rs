//! When each lease ends, by a clock that runs only while the store could take a renewal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_mvcc::{Lease, LeaseId, LeaseStamp, Leases};
use tokio::time::Instant;

use super::SLOWEST_COUNTED_PACE;

const FIRST_RANK: u64 = 0;

/// A countdown starts only once its renewal has been applied here, so it can end late but never early.
#[derive(Default)]
pub(crate) struct Countdowns {
    /// The time that has been counted in all.
    clock: Duration,
    /// The time of the last tick.
    advanced_at: Option<Instant>,
    /// Each is in either `by_deadline` or `by_rank`.
    all: BTreeMap<LeaseId, Countdown>,
    by_deadline: BTreeSet<(Duration, LeaseId)>,
    /// Those that have run out, in the order in which they should end.
    by_rank: BTreeSet<(u64, LeaseId)>,
}

struct Countdown {
    stamp: u64,
    deadline: Duration,
    /// Set once it has run out.
    rank: u64,
}

impl Countdowns {
    /// Rounded down as etcd does, so a lease that was just renewed shows one second less.
    pub fn whole_seconds_left(&self, lease: Lease) -> i64 {
        let running = (self.all.get(&lease.id)).filter(|it| it.stamp == lease.stamp);
        // A probe delays the next tick, which may then count this much at once.
        let uncounted =
            (self.advanced_at).map_or(Duration::ZERO, |at| at.elapsed().min(SLOWEST_COUNTED_PACE));
        let spent = running.map_or(Duration::ZERO, |it| {
            (self.clock + uncounted).saturating_sub(it.deadline - ttl(&lease))
        });
        (lease.ttl_seconds - spent.as_secs() as i64 - 1).max(0)
    }

    pub(super) fn advance(&mut self, now: Instant, elapsed: Duration) {
        self.clock += elapsed;
        self.advanced_at = Some(now);
    }

    pub(super) fn give_back(&mut self, time: Duration) {
        self.clock = self.clock.saturating_sub(time);
    }

    /// Follows a grant, a renewal or the end of a lease.
    pub(super) fn replace(&mut self, was: Option<&Lease>, is: Option<&Lease>) {
        if let Some((id, old)) = was.and_then(|it| self.all.remove_entry(&it.id)) {
            self.by_deadline.remove(&(old.deadline, id));
            self.by_rank.remove(&(old.rank, id));
        }
        if let Some(lease) = is {
            let countdown = Countdown {
                stamp: lease.stamp,
                deadline: self.clock + ttl(lease),
                rank: 0,
            };
            self.by_deadline.insert((countdown.deadline, lease.id));
            self.all.insert(lease.id, countdown);
        }
    }

    /// Gives one lease that has run out its place among the others. Returns false if there is none.
    ///
    /// A lease with few keys delays the others least, and one with a short TTL is the least able to
    /// wait. So a lock or a session goes before a crowd of Events.
    pub(super) fn rank_next_expired(&mut self, leases: &Leases) -> bool {
        let Some(&(deadline, id)) = self.by_deadline.first().filter(|it| it.0 <= self.clock) else {
            return false;
        };
        let (lease, countdown) = (leases.get(id).zip(self.all.get_mut(&id)))
            .expect("the countdowns are those of these leases");
        let weight = (leases.key_count(id) as u64).saturating_mul(lease.ttl_seconds as u64);
        countdown.rank = weight.saturating_add(FIRST_RANK + 1);
        self.by_deadline.remove(&(deadline, id));
        self.by_rank.insert((countdown.rank, id));
        true
    }

    /// A lease that did not fit into one command leads the next. Otherwise it would never fit, as long
    /// as a smaller one ran out during each commit.
    pub(super) fn put_first(&mut self, left_out: Option<LeaseId>) {
        if let Some(id) = left_out
            && let Some(countdown) = self.all.get_mut(&id)
            && self.by_rank.remove(&(countdown.rank, id))
        {
            countdown.rank = FIRST_RANK;
            self.by_rank.insert((FIRST_RANK, id));
        }
    }

    /// The leases that should end, in order, each with the number of its keys.
    pub(super) fn expired(&self, leases: &Leases) -> impl Iterator<Item = (LeaseStamp, usize)> {
        self.by_rank.iter().filter_map(|&(_, id)| {
            let Countdown {
                stamp, deadline, ..
            } = self.all[&id];
            // Time may have been given back since it ran out.
            (deadline <= self.clock).then(|| (LeaseStamp { id, stamp }, leases.key_count(id)))
        })
    }
}

fn ttl(lease: &Lease) -> Duration {
    Duration::from_secs(lease.ttl_seconds as u64)
}
