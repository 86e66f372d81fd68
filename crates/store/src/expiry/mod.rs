//! Counts leases down. The leader does it, and a new leader starts every lease afresh.
//!
//! A lease's time counts only while the store could take a renewal. A leader cannot tell that from
//! its own state: it goes on leading for a while without a majority, and passes read barriers while
//! it appends nothing. So it commits an empty expiry now and then, and before each real one. That
//! takes the path of a renewal, behind every renewal that has been proposed here.

mod countdowns;
mod crowding;
mod pace;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_mvcc::{Command, Expiry, Leases};
use tidemark_net::threads::end_step;
use tokio::time::{Instant, sleep};

pub(crate) use self::countdowns::Countdowns;
use self::crowding::Crowding;
use self::pace::Pace;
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
/// This many take under a millisecond, after which the other tasks of the thread get a turn.
const LEASES_PER_STEP: usize = 500;

/// How a probe ended.
#[derive(Clone, Copy, PartialEq)]
enum Probe {
    Prompt,
    Slow(Duration),
    Failed,
}

/// A new leader visits every lease once, so this must not share Raft's task.
pub(crate) async fn run(member: Arc<Member>, countdowns: Arc<Mutex<Countdowns>>) -> Infallible {
    let (mut counted_until, mut counted_term) = (Instant::now(), 0);
    let mut quorum = member.has_quorum.subscribe();
    // The time that has been counted since the last probe.
    let (mut unproven, mut last_probe) = (Duration::ZERO, Probe::Prompt);
    let mut longest_counted = LONGEST_COUNTED_GAP;
    let (mut tracker, mut pace) = (Tracker::new(countdowns), Pace::default());
    let (mut crowding, mut is_crowded) = (Crowding::default(), false);
    let mut has_more_to_end = false;
    loop {
        if !std::mem::take(&mut has_more_to_end) {
            sleep(TICK).await;
        }
        let is_writable = |_: &u64| !member.published.state().is_read_only;
        let Some(term) = member.leading_term().filter(is_writable) else {
            tracker.reset();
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
        // Nobody could renew without a leader, so every lease starts afresh after one.
        if term != counted_term || !has_kept_quorum {
            tracker.reset();
        }
        // While renewals wait behind slow commits, each round counts as if its commit had been quick.
        let counted = if is_crowded {
            elapsed.min(TICK)
        } else {
            elapsed
        };
        let visits = tracker.advance(&leases, now, counted).await;
        is_crowded = crowding.note(now, visits.renewed);
        (counted_until, counted_term) = (now, term);
        unproven += counted;
        pace.advance(elapsed, leases.total_key_count());
        if leases.all().is_empty() {
            unproven = Duration::ZERO;
            continue;
        }
        let batch = pace.next_batch(tracker.countdowns.lock().expired(&leases));
        let is_probe_due = unproven >= PROBE_INTERVAL || last_probe == Probe::Failed || is_crowded;
        if batch.leases.is_empty() && !is_probe_due {
            continue;
        }
        let began = Instant::now();
        let probe = probe(&member, term).await;
        if probe != Probe::Failed {
            crowding.commit_time = began.elapsed();
        }
        // Two slow commits in a row show a store that is slow and works. Its leases must still end.
        let is_working = match (probe, last_probe) {
            (Probe::Slow(took), Probe::Slow(before)) => {
                longest_counted = took.min(before).min(SLOWEST_COUNTED_PACE);
                true
            }
            _ => probe == Probe::Prompt,
        };
        if !is_working {
            // The outage may have begun at any time since the last probe.
            tracker.countdowns.lock().give_back(unproven);
            counted_until = Instant::now();
        } else if !batch.leases.is_empty() {
            pace.spend(batch.keys);
            tracker.countdowns.lock().put_first(batch.left_out);
            let leases = batch.leases;
            // Whatever a failure leaves undone is found again at the next tick.
            let outcome = member.propose(Command::Expire(Expiry { term, leases }));
            has_more_to_end = matches!(outcome.await, Ok(Ok(_))) && batch.left_out.is_some();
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

/// Keeps the countdowns in step with the leases. It visits only the leases that change or run out.
struct Tracker {
    countdowns: Arc<Mutex<Countdowns>>,
    /// The leases that have a countdown.
    known: Leases,
}

/// How many leases a tick has visited.
#[derive(Default)]
struct Visits {
    all: usize,
    renewed: usize,
}

impl Tracker {
    fn new(countdowns: Arc<Mutex<Countdowns>>) -> Self {
        let known = Leases::default();
        Self { countdowns, known }
    }

    fn reset(&mut self) {
        // Millions take a while to free, which must not happen under the lock.
        let _old = std::mem::take(&mut *self.countdowns.lock());
        self.known = Leases::default();
    }

    /// Counts `elapsed` against each of `leases`, unless it is new or renewed. They were read before `now`.
    async fn advance(&mut self, leases: &Leases, now: Instant, elapsed: Duration) -> Visits {
        self.countdowns.lock().advance(now, elapsed);
        let earlier = std::mem::replace(&mut self.known, leases.clone());
        let mut changes = leases.all().changes_since(earlier.all(), |lease| lease.id);
        let mut visits = Visits::default();
        loop {
            match changes.next() {
                Some((was, is)) => {
                    visits.renewed += usize::from(was.is_some() && is.is_some());
                    self.countdowns.lock().replace(was, is);
                }
                None if self.countdowns.lock().rank_next_expired(leases) => {}
                None => return visits,
            }
            visits.all += 1;
            if visits.all % LEASES_PER_STEP == 0 {
                end_step().await;
            }
        }
    }
}

#[cfg(test)]
mod tests;
