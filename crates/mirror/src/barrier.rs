//! The freshness barrier: which waiting reads the applied revision is proven fresh for.
//!
//! A probe asks the store for its current revision. A read may go ahead once a probe that was
//! sent after it arrived has been answered, and the cache has applied that answer's revision.

use std::collections::VecDeque;

use tidemark_history::{HistoryId, Revision};

use crate::ticks::{Ticks, seconds};

/// Forgetting an answer is safe: a later one releases the same reads.
const MAX_ANSWERS: usize = 4096;
/// Outlasts an election, and a feed's move to another member after it.
const PATIENCE: Ticks = seconds(3);
/// A refused client backs off for longer than a refill takes, so a filling cache holds it instead.
const PATIENCE_WHILE_FILLING: Ticks = seconds(15);

/// Why a read could not be proven fresh. Asking again later may work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    /// The cache holds no complete state yet.
    #[error("the cache is still filling from the store")]
    Filling,
    /// The store does not answer, or the cache is too far behind it.
    #[error("the cache cannot prove that it is as fresh as the store")]
    Stale,
    /// Too many reads are waiting already.
    #[error(
        "too many reads are waiting for the cache to catch up; the limit is set by --max-waiting-reads"
    )]
    Crowded,
}

/// What a probe found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    /// Counts the histories that this cache has seen, from 1. Revisions compare only within one.
    pub era: u64,
    pub identity: HistoryId,
    pub revision: Revision,
    /// The cached keys did not change between this and `revision`.
    pub quiet_after: Revision,
}

/// A probe that has been sent.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    number: u64,
    sent: Ticks,
    /// The store had reached this before the probe was sent.
    known: Revision,
    /// The cache had every change up to this one then.
    pub applied: Revision,
}

impl Probe {
    pub fn is_first(self) -> bool {
        self.number == 1
    }
}

struct Waiter<W> {
    /// The first probe sent after it arrived.
    probe: u64,
    arrived: Ticks,
    read: W,
}

/// Holds reads of type `W` in order of arrival. One probe is in flight at a time.
pub struct Barrier<W> {
    waiting: VecDeque<Waiter<W>>,
    max_waiting: usize,
    probes_sent: u64,
    /// Answers of this era that are not applied yet, in ascending order of probe and revision.
    answers: VecDeque<(Probe, Revision)>,
    latest: Mark,
    /// `None` until the cache holds a state of this era.
    applied: Option<Revision>,
    /// The newest probe whose answer is applied.
    proven: Option<Probe>,
    now: Ticks,
}

impl<W> Barrier<W> {
    pub fn new(max_waiting: usize) -> Self {
        Self {
            waiting: VecDeque::new(),
            max_waiting,
            probes_sent: 0,
            answers: VecDeque::new(),
            latest: Mark::default(),
            applied: None,
            proven: None,
            now: 0,
        }
    }

    /// Queues a read, or refuses it at once if it could only time out.
    pub fn arrive(&mut self, read: W) -> Result<(), Unproven> {
        if self.waiting.len() >= self.max_waiting {
            return Err(Unproven::Crowded);
        }
        if self.is_filled() && self.staleness() > PATIENCE {
            return Err(Unproven::Stale);
        }
        // Not the probe in flight: the store may have answered it before a write that this read
        // has to see.
        let probe = self.probes_sent + 1;
        self.waiting.push_back(Waiter {
            probe,
            arrived: self.now,
            read,
        });
        Ok(())
    }

    /// Call before sending a probe.
    pub fn begin_probe(&mut self) -> Probe {
        self.probes_sent += 1;
        let known = self.latest.revision.max(self.applied.unwrap_or_default());
        Probe {
            number: self.probes_sent,
            sent: self.now,
            known,
            applied: self.applied.unwrap_or_default(),
        }
    }

    /// Takes a probe's answer. One from another history starts a new era, which the cache must
    /// fill again for.
    pub fn answer(&mut self, probe: Probe, identity: HistoryId, revision: Revision) -> Mark {
        // A member that lags cannot answer a probe, so a lower answer is no lag: the store was
        // restored from a backup under its old identity.
        if self.latest.era == 0 || identity != self.latest.identity || revision < probe.known {
            self.latest.era += 1;
            self.answers.clear();
            self.applied = None;
        }
        self.latest = Mark {
            era: self.latest.era,
            identity,
            revision,
            quiet_after: revision,
        };
        if self.answers.len() == MAX_ANSWERS {
            self.answers.pop_front();
        }
        self.answers.push_back((probe, revision));
        self.latest
    }

    /// Notes the revision that readers now see, or with `None` that the cache is filling again.
    pub fn apply(&mut self, era: u64, revision: Option<Revision>) {
        if era == self.latest.era {
            self.applied = revision;
        }
    }

    /// Takes out the reads that may go ahead, oldest first.
    pub fn release(&mut self) -> Vec<W> {
        while let Some((probe, _)) = self
            .answers
            .pop_front_if(|(_, at)| Some(*at) <= self.applied)
        {
            self.proven = Some(probe);
        }
        let proven = self.proven.map_or(0, |probe| probe.number);
        self.take_while(|waiter| waiter.probe <= proven)
    }

    /// Lets one tick pass, and takes out the reads that have waited too long.
    pub fn tick(&mut self) -> (Vec<W>, Unproven) {
        self.now += 1;
        let now = self.now;
        // A read held through a refill gets the usual patience for the catch-up after it.
        let (patience, why) = match self.is_filled() {
            true if self.staleness() > PATIENCE => (PATIENCE, Unproven::Stale),
            true => (PATIENCE_WHILE_FILLING, Unproven::Stale),
            false => (PATIENCE_WHILE_FILLING, Unproven::Filling),
        };
        (
            self.take_while(|waiter| now - waiter.arrived > patience),
            why,
        )
    }

    /// Whether the cache holds a state of the store's present history.
    pub fn is_filled(&self) -> bool {
        self.applied.is_some()
    }

    /// How long ago the cache's state was last known to be the store's.
    pub fn staleness(&self) -> Ticks {
        self.now - self.proven.map_or(0, |probe| probe.sent)
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    fn take_while(&mut self, done: impl Fn(&Waiter<W>) -> bool) -> Vec<W> {
        let count = self.waiting.partition_point(done);
        self.waiting
            .drain(..count)
            .map(|waiter| waiter.read)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STORE: HistoryId = HistoryId(7);
    const MAX_WAITING: usize = 1000;

    fn filled_at(revision: i64) -> Barrier<&'static str> {
        let mut barrier = Barrier::new(MAX_WAITING);
        probe(&mut barrier, STORE, revision);
        barrier.apply(1, Some(Revision(revision)));
        barrier.release();
        barrier
    }

    fn probe(barrier: &mut Barrier<&str>, identity: HistoryId, revision: i64) -> Mark {
        let probe = barrier.begin_probe();
        barrier.answer(probe, identity, Revision(revision))
    }

    #[test]
    fn a_read_never_joins_a_probe_in_flight() {
        let mut barrier = filled_at(10);
        barrier.arrive("early").unwrap();
        let in_flight = barrier.begin_probe();
        barrier.arrive("late").unwrap();
        barrier.arrive("later").unwrap();
        barrier.answer(in_flight, STORE, Revision(10));
        assert_eq!(barrier.release(), ["early"]);
        probe(&mut barrier, STORE, 10);
        assert_eq!(barrier.release(), ["late", "later"]);
    }

    #[test]
    fn reads_leave_in_order_as_their_revisions_are_applied() {
        let mut barrier = filled_at(10);
        for (read, revision) in [("a", 12), ("b", 15), ("c", 15)] {
            barrier.arrive(read).unwrap();
            probe(&mut barrier, STORE, revision);
        }
        for (applied, released) in [(11, &[][..]), (14, &["a"]), (15, &["b", "c"])] {
            barrier.apply(1, Some(Revision(applied)));
            assert_eq!(barrier.release(), released);
        }
    }

    #[test]
    fn a_replaced_history_proves_nothing_until_it_is_filled() {
        for (identity, revision) in [(HistoryId(8), 10), (STORE, 9)] {
            let mut barrier = filled_at(10);
            barrier.arrive("read").unwrap();
            assert_eq!(probe(&mut barrier, identity, revision).era, 2);
            barrier.apply(1, Some(Revision(99)));
            assert!(barrier.release().is_empty());
            barrier.apply(2, Some(Revision(revision)));
            assert_eq!(barrier.release(), ["read"]);
        }
    }

    #[test]
    fn events_that_overtake_a_probe_are_no_restore() {
        let mut barrier = filled_at(10);
        let in_flight = barrier.begin_probe();
        barrier.apply(1, Some(Revision(20)));
        assert_eq!(barrier.answer(in_flight, STORE, Revision(11)).era, 1);
    }

    #[test]
    fn a_cut_off_cache_times_reads_out_and_then_refuses_them_early() {
        let mut barrier = filled_at(10);
        barrier.arrive("read").unwrap();
        assert!((0..PATIENCE).all(|_| barrier.tick().0.is_empty()));
        assert_eq!(barrier.tick(), (vec!["read"], Unproven::Stale));
        assert_eq!(barrier.arrive("next"), Err(Unproven::Stale));
        probe(&mut barrier, STORE, 10);
        barrier.release();
        assert_eq!(barrier.arrive("healed"), Ok(()));
    }

    #[test]
    fn a_filling_cache_holds_a_bounded_number_of_reads_for_a_bounded_time() {
        let mut barrier = Barrier::new(MAX_WAITING);
        (0..MAX_WAITING).for_each(|read| barrier.arrive(read).unwrap());
        assert_eq!(barrier.arrive(0), Err(Unproven::Crowded));
        assert!((0..PATIENCE_WHILE_FILLING).all(|_| barrier.tick().0.is_empty()));
        let (expired, why) = barrier.tick();
        assert_eq!((expired.len(), why), (MAX_WAITING, Unproven::Filling));
    }
}
