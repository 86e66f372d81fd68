//! Counts leases down. The leader does it, and a new leader starts every lease afresh.
//!
//! A lease's time counts only while the store could take a renewal. A leader cannot tell that from
//! its own state: it goes on leading for a while without a majority, and passes read barriers while
//! it appends nothing. So it commits an empty expiry now and then, and before each real one. That
//! takes the path of a renewal, and behind every renewal that is waiting here.

use std::convert::Infallible;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tidemark_mvcc::{Command, Expiry, Lease, LeaseStamp};
use tokio::time::{Instant, sleep};

use crate::member::Member;

/// A lease is noticed up to one tick after its renewal, and found expired up to one tick late.
const TICK: Duration = Duration::from_millis(100);
/// How often the leader tries a commit while there are leases.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A probe that takes longer than this has met an outage. A longer gap between ticks means the same,
/// or that this process was frozen.
const LONGEST_COUNTED_GAP: Duration = Duration::from_millis(500);
/// While every probe is slow, that is the store's pace and no outage, so up to this much of it counts.
const SLOWEST_COUNTED_PACE: Duration = Duration::from_secs(2);
/// A command of this many takes a few milliseconds to apply, and other writes get in between.
const EXPIRIES_PER_COMMAND: usize = 2000;
/// Enough that one command is being applied while the next are being synced.
const COMMANDS_IN_FLIGHT: usize = 4;

/// How long each lease has gone without renewal. A countdown starts only once its renewal has been
/// applied here, so it can end late but never early.
#[derive(Default)]
pub(crate) struct Countdowns {
    /// In order of id.
    running: Vec<(Lease, Duration)>,
    /// The time of the last tick.
    advanced_at: Option<Instant>,
}

impl Countdowns {
    /// Rounded down as etcd does, so a lease that was just renewed shows one second less.
    pub fn whole_seconds_left(&self, lease: Lease) -> i64 {
        let position = self
            .running
            .partition_point(|(known, _)| known.id < lease.id);
        let running = self
            .running
            .get(position)
            .filter(|(known, _)| *known == lease);
        // A probe delays the next tick, which may then count this much at once.
        let uncounted =
            (self.advanced_at).map_or(Duration::ZERO, |at| at.elapsed().min(SLOWEST_COUNTED_PACE));
        let spent = running.map_or(0, |(_, spent)| (*spent + uncounted).as_secs() as i64);
        (lease.ttl_seconds - spent - 1).max(0)
    }

    /// Adds `elapsed` to each of `leases`, which are in order of id, unless it is new or renewed.
    fn advance(&mut self, leases: impl Iterator<Item = Lease>, elapsed: Duration) {
        let mut before = std::mem::take(&mut self.running).into_iter().peekable();
        self.running.extend(leases.map(|lease| {
            while before.next_if(|(known, _)| known.id < lease.id).is_some() {}
            let same = before.next_if(|(known, _)| *known == lease);
            (
                lease,
                same.map_or(Duration::ZERO, |(_, spent)| spent + elapsed),
            )
        }));
        debug_assert!(self.running.is_sorted_by_key(|(lease, _)| lease.id));
    }

    fn give_back(&mut self, time: Duration) {
        for (_, spent) in &mut self.running {
            *spent = spent.saturating_sub(time);
        }
    }

    fn expired(&self) -> impl Iterator<Item = LeaseStamp> {
        self.running
            .iter()
            .filter(|(lease, spent)| spent.as_secs() as i64 >= lease.ttl_seconds)
            .map(|(lease, _)| LeaseStamp {
                id: lease.id,
                stamp: lease.stamp,
            })
    }
}

/// How a probe ended.
#[derive(Clone, Copy, PartialEq)]
enum Probe {
    Prompt,
    Slow(Duration),
    Failed,
}

pub(crate) async fn run(member: &Member, countdowns: &Mutex<Countdowns>) -> Infallible {
    let (mut counted_until, mut counted_term) = (Instant::now(), 0);
    let mut quorum = member.has_quorum.subscribe();
    // The time that has been counted since the last probe.
    let (mut unproven, mut last_probe) = (Duration::ZERO, Probe::Prompt);
    let mut longest_counted = LONGEST_COUNTED_GAP;
    loop {
        sleep(TICK).await;
        let is_writable = |_: &u64| !member.published.state().is_read_only;
        let Some(term) = member.leading_term().filter(is_writable) else {
            *countdowns.lock() = Countdowns::default();
            continue;
        };
        let leases = member.published.state().leases.clone();
        let now = Instant::now();
        let elapsed = (now - counted_until).min(longest_counted);
        longest_counted = LONGEST_COUNTED_GAP;
        let has_kept_quorum = {
            let has_quorum = quorum.borrow_and_update();
            *has_quorum && !has_quorum.has_changed()
        };
        let expired: Vec<_> = {
            let mut countdowns = countdowns.lock();
            // Nobody could renew without a leader, so every lease starts afresh after one.
            if term != counted_term || !has_kept_quorum {
                *countdowns = Countdowns::default();
            }
            countdowns.advance(leases.all().iter().copied(), elapsed);
            countdowns.advanced_at = Some(now);
            countdowns.expired().collect()
        };
        (counted_until, counted_term) = (now, term);
        unproven += elapsed;
        if leases.all().is_empty() {
            unproven = Duration::ZERO;
            continue;
        }
        if expired.is_empty() && unproven < PROBE_INTERVAL && last_probe != Probe::Failed {
            continue;
        }
        let probe = probe(member, term).await;
        // Two slow commits in a row show a store that is slow and works. Its leases must still end.
        let is_working = match (probe, last_probe) {
            (Probe::Slow(took), Probe::Slow(before)) => {
                longest_counted = took.min(before).min(SLOWEST_COUNTED_PACE);
                true
            }
            _ => probe == Probe::Prompt,
        };
        if is_working {
            expire(member, term, &expired).await;
        } else {
            // The outage may have begun at any time since the last probe.
            countdowns.lock().give_back(unproven);
            counted_until = Instant::now();
        }
        (unproven, last_probe) = (Duration::ZERO, probe);
    }
}

async fn probe(member: &Member, term: u64) -> Probe {
    let (began, leases) = (Instant::now(), Vec::new());
    match member
        .propose(Command::Expire(Expiry { term, leases }))
        .await
    {
        Ok(Ok(_)) if began.elapsed() <= LONGEST_COUNTED_GAP => Probe::Prompt,
        Ok(Ok(_)) => Probe::Slow(began.elapsed()),
        _ => Probe::Failed,
    }
}

/// Whatever a failure leaves undone is found again at the next tick.
async fn expire(member: &Member, term: u64, expired: &[LeaseStamp]) {
    let commands: Vec<_> = expired
        .chunks(EXPIRIES_PER_COMMAND)
        .map(|leases| {
            Command::Expire(Expiry {
                term,
                leases: leases.to_vec(),
            })
        })
        .collect();
    _ = futures::stream::iter(commands)
        .map(Ok)
        .try_for_each_concurrent(COMMANDS_IN_FLIGHT, |command| async {
            member.propose(command).await.map(drop)
        })
        .await;
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lease(id: i64, stamp: u64) -> Lease {
        Lease {
            id,
            ttl_seconds: 10,
            stamp,
        }
    }

    fn expired_after(countdowns: &mut Countdowns, leases: &[Lease], seconds: u64) -> Vec<i64> {
        countdowns.advance(leases.iter().copied(), Duration::from_secs(seconds));
        countdowns.expired().map(|expired| expired.id).collect()
    }

    #[test]
    fn time_before_a_lease_was_seen_does_not_count() {
        let (mut countdowns, leases) = (Countdowns::default(), [lease(1, 1)]);
        assert!(expired_after(&mut countdowns, &leases, 60).is_empty());
        assert_eq!(countdowns.whole_seconds_left(leases[0]), 9);
        assert!(expired_after(&mut countdowns, &leases, 9).is_empty());
        assert_eq!(countdowns.whole_seconds_left(leases[0]), 0);
        assert_eq!(expired_after(&mut countdowns, &leases, 1), [1]);
    }

    #[tokio::test(start_paused = true)]
    async fn time_that_the_next_tick_will_count_is_not_shown_as_left() {
        let (mut countdowns, leases) = (Countdowns::default(), [lease(1, 1)]);
        for elapsed in [Duration::ZERO, Duration::from_millis(900)] {
            countdowns.advance(leases.iter().copied(), elapsed);
        }
        countdowns.advanced_at = Some(Instant::now());
        assert_eq!(countdowns.whole_seconds_left(leases[0]), 9);
        sleep(Duration::from_millis(350)).await;
        assert_eq!(countdowns.whole_seconds_left(leases[0]), 8);
    }

    #[test]
    fn a_renewal_restarts_only_its_own_countdown() {
        let mut countdowns = Countdowns::default();
        let granted = [lease(1, 1), lease(2, 2), lease(3, 3), lease(4, 4)];
        expired_after(&mut countdowns, &granted, 0);
        expired_after(&mut countdowns, &granted, 9);
        assert_eq!(countdowns.whole_seconds_left(lease(2, 5)), 9);
        assert_eq!(
            expired_after(&mut countdowns, &[lease(2, 5), lease(4, 4)], 1),
            [4]
        );
    }
}
