//! The freshness barrier: which waiting reads the applied revision is proven fresh for.
//!
//! A probe asks the store for its current revision. A read may go ahead once a probe that was
//! sent after it arrived has been answered, and the cache has applied that answer's revision.

use std::collections::VecDeque;

use tidemark_history::{HistoryId, Revision};

use crate::Era;
use crate::ticks::Ticks;
use crate::timing::{HEARTBEAT, LONG_REFILL_TIMEOUT, PROOF_TIMEOUT, REFILL_TIMEOUT};

/// At this many, every other answer is forgotten. That is safe, since the next releases the same reads.
const MAX_ANSWERS: usize = 4096;

/// Why a read gets no view. Asking again later may work, except if it is too wide.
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
    /// The slices that other clients are reading take all the room.
    #[error("the cache has no room for another slice; the limit is set by --slice-bytes")]
    Full,
    /// An edge cannot hold what the read needs. Only a full cache can answer it.
    #[error("this cache is an edge, and the read is too wide for it")]
    TooWide,
    /// The cache looks for its objects in the wrong place.
    #[error(
        "no objects lie under the cache's --prefix, but the store has some elsewhere; correct it, or give --allow-empty-prefix"
    )]
    WrongPrefix,
}

/// What a probe found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Probed {
    pub era: Era,
    pub identity: HistoryId,
    pub revision: Revision,
    /// The mirrored keys did not change between this and `revision`.
    pub quiet_after: Revision,
}

/// A probe that has been sent, and what the mirror knew then.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    number: u64,
    sent: Ticks,
    /// [`Era::NONE`] for the first probe.
    pub era: Era,
    pub identity: HistoryId,
    /// The store had reached this.
    pub known: Revision,
    /// The mirror had every change up to this one.
    pub applied: Revision,
}

/// What readers see of the present era, and up to which revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    Nothing,
    /// The changes, but no state yet.
    Window(Revision),
    State(Revision),
}

impl Holding {
    pub fn meets(self, wants: Wants) -> bool {
        matches!(
            (self, wants),
            (Self::State(_), _) | (Self::Window(_), Wants::Window)
        )
    }

    fn revision(self) -> Option<Revision> {
        match self {
            Self::Nothing => None,
            Self::Window(revision) | Self::State(revision) => Some(revision),
        }
    }
}

/// What the mirror must hold before a read may go ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wants {
    Window,
    State,
}

struct Waiter<W> {
    /// The first probe sent after it arrived.
    probe: u64,
    arrived: Ticks,
    read: W,
}

/// Holds reads of type `W` in order of arrival. One probe is in flight at a time.
pub struct Barrier<W> {
    /// One queue for each of [`Wants`].
    waiting: [VecDeque<Waiter<W>>; 2],
    max_waiting: usize,
    probes_sent: u64,
    last_sent: Ticks,
    /// From when on a waiter that is in no hurry gets a probe of its own again.
    next_extra_probe: Ticks,
    /// Answers of this era that are not applied yet, in ascending order of probe and revision.
    answers: VecDeque<(Probe, Revision)>,
    latest: Probed,
    holding: Holding,
    /// The newest probe whose answer is applied.
    proven: Option<Probe>,
    /// Set with the first window. Until then it counts as starting, and not as stale.
    starts_until: Option<Ticks>,
    /// When a piece of a copy last arrived.
    copied_at: Option<Ticks>,
    now: Ticks,
}

impl<W> Barrier<W> {
    pub fn new(max_waiting: usize) -> Self {
        Self {
            waiting: Default::default(),
            max_waiting,
            probes_sent: 0,
            last_sent: 0,
            next_extra_probe: 0,
            answers: VecDeque::new(),
            latest: Probed::default(),
            holding: Holding::Nothing,
            proven: None,
            starts_until: None,
            copied_at: None,
            now: 0,
        }
    }

    /// Queues a read, or refuses it at once if it could only time out.
    pub fn arrive(&mut self, wants: Wants, read: W) -> Result<(), Unproven> {
        if self.waiting() >= self.max_waiting {
            return Err(Unproven::Crowded);
        }
        if self.is_stale() {
            return Err(Unproven::Stale);
        }
        // Not the probe in flight: the store may have answered it before a write that this read
        // has to see.
        let probe = self.probes_sent + 1;
        self.waiting[wants as usize].push_back(Waiter {
            probe,
            arrived: self.now,
            read,
        });
        Ok(())
    }

    /// Call before sending a probe.
    pub fn begin_probe(&mut self) -> Probe {
        (self.probes_sent, self.last_sent) = (self.probes_sent + 1, self.now);
        self.trial_probe()
    }

    /// Whether a probe has to be sent although no read asks for one.
    pub fn is_heartbeat_due(&self) -> bool {
        self.now - self.last_sent >= HEARTBEAT
    }

    /// Whether a waiter that is in no hurry gets a probe now. One does in each heartbeat's time.
    pub fn grants_extra_probe(&mut self) -> bool {
        let is_granted = self.now >= self.next_extra_probe;
        if is_granted {
            self.next_extra_probe = self.now + HEARTBEAT;
        }
        is_granted
    }

    /// A probe that only tries a member out. Its answer must not be given to [`Barrier::answer`].
    pub fn trial_probe(&self) -> Probe {
        let applied = self.holding.revision().unwrap_or_default();
        Probe {
            number: self.probes_sent,
            sent: self.now,
            era: self.latest.era,
            identity: self.latest.identity,
            known: self.latest.revision.max(applied),
            applied,
        }
    }

    /// Takes a probe's answer. One from another history starts a new era, which the mirror must
    /// refill for. `is_replaced` says that it is another although the identity is the same.
    pub fn answer(
        &mut self,
        probe: Probe,
        identity: HistoryId,
        revision: Revision,
        is_replaced: bool,
    ) -> Probed {
        // A member that lags cannot answer a probe, so a lower answer is no lag: the store was
        // restored from a backup under its old identity.
        let is_replaced = is_replaced || revision < probe.known;
        if self.latest.era == Era::NONE || identity != self.latest.identity || is_replaced {
            self.latest.era = self.latest.era.next();
            self.answers.clear();
            self.holding = Holding::Nothing;
        }
        self.latest = Probed {
            era: self.latest.era,
            identity,
            revision,
            quiet_after: revision,
        };
        // Forgetting the oldest instead would forget each just before a lagging feed reached it.
        if self.answers.len() == MAX_ANSWERS {
            self.answers = self.answers.drain(..).step_by(2).collect();
        }
        self.answers.push_back((probe, revision));
        self.latest
    }

    /// Notes what readers now see.
    pub fn hold(&mut self, era: Era, holding: Holding) {
        if era == self.latest.era {
            self.holding = holding;
            if let Holding::Window(_) = holding {
                self.starts_until.get_or_insert(self.now + REFILL_TIMEOUT);
            }
        }
    }

    /// Notes that a piece of a copy has arrived.
    pub fn note_copy_progress(&mut self) {
        self.copied_at = Some(self.now);
    }

    /// Notes that the mirror has all the connections that it needs. It has the usual time for its proof.
    pub fn end_start(&mut self) {
        self.starts_until = (self.starts_until).map(|until| until.min(self.now + PROOF_TIMEOUT));
    }

    /// Takes out the reads that may go ahead, oldest first among those that want the same.
    pub fn release(&mut self) -> Vec<W> {
        let applied = self.holding.revision();
        while let Some((probe, _)) = self.answers.pop_front_if(|(_, at)| Some(*at) <= applied) {
            self.proven = Some(probe);
        }
        let proven = self.proven.map_or(0, |probe| probe.number);
        let mut released = Vec::new();
        for wants in [Wants::Window, Wants::State] {
            if self.holding.meets(wants) {
                released.extend(self.take_while(wants, |waiter| waiter.probe <= proven));
            }
        }
        released
    }

    /// Lets one tick pass, and takes out the reads that have waited too long.
    pub fn tick(&mut self) -> Vec<(W, Unproven)> {
        self.now += 1;
        let now = self.now;
        // A read held through a refill gets the usual time for the catch-up after it.
        let (timeout, why) = match self.is_filled() {
            _ if self.is_stale() => (PROOF_TIMEOUT, Unproven::Stale),
            true => (REFILL_TIMEOUT, Unproven::Stale),
            false => (REFILL_TIMEOUT, Unproven::Filling),
        };
        let is_copying = self.copied_at.is_some_and(|at| now - at <= REFILL_TIMEOUT);
        let mut expired = Vec::new();
        for wants in [Wants::Window, Wants::State] {
            let timeout = match wants == Wants::State && is_copying && !self.is_stale() {
                true => LONG_REFILL_TIMEOUT,
                false => timeout,
            };
            let reads = self.take_while(wants, |waiter| now - waiter.arrived > timeout);
            expired.extend(reads.map(|read| (read, why)));
        }
        expired
    }

    pub fn holding(&self) -> Holding {
        self.holding
    }

    /// Whether the mirror holds a state of the store's present history.
    fn is_filled(&self) -> bool {
        self.holding.meets(Wants::State)
    }

    /// Whether the mirror serves, but has gone so long without proof that no read should wait for one.
    ///
    /// A refusal makes its client dial again. So a starting mirror holds its reads longer, or a fleet's
    /// dials could fill the link that its own first connections need.
    pub fn is_stale(&self) -> bool {
        self.holding != Holding::Nothing
            && self.staleness() > PROOF_TIMEOUT
            && self.starts_until < Some(self.now)
    }

    /// How long ago the mirror was last known to be level with the store.
    pub fn staleness(&self) -> Ticks {
        self.now - self.proven.map_or(0, |probe| probe.sent)
    }

    pub fn waiting(&self) -> usize {
        self.waiting.iter().map(VecDeque::len).sum()
    }

    fn take_while(
        &mut self,
        wants: Wants,
        done: impl Fn(&Waiter<W>) -> bool,
    ) -> impl Iterator<Item = W> {
        let queue = &mut self.waiting[wants as usize];
        let count = queue.partition_point(done);
        queue.drain(..count).map(|waiter| waiter.read)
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
        barrier.hold(Era(1), Holding::State(Revision(revision)));
        barrier.release();
        barrier
    }

    fn probe(barrier: &mut Barrier<&str>, identity: HistoryId, revision: i64) -> Probed {
        let probe = barrier.begin_probe();
        barrier.answer(probe, identity, Revision(revision), false)
    }

    #[test]
    fn frequent_checks_need_no_more_probes_than_heartbeats_do() {
        let mut barrier = Barrier::<()>::new(1);
        let mut probes_with = |checks_a_tick: usize| {
            let ticks = (0..20).filter(|_| {
                barrier.tick();
                let granted = (0..checks_a_tick).filter(|_| barrier.grants_extra_probe());
                let wanted = granted.count() + usize::from(barrier.is_heartbeat_due());
                wanted > 0 && barrier.begin_probe().number > 0
            });
            ticks.count()
        };
        assert_eq!([0, 10].map(&mut probes_with), [10, 10]);
    }

    #[test]
    fn a_read_never_joins_a_probe_in_flight() {
        let mut barrier = filled_at(10);
        barrier.arrive(Wants::State, "early").unwrap();
        let in_flight = barrier.begin_probe();
        barrier.arrive(Wants::State, "late").unwrap();
        barrier.arrive(Wants::State, "later").unwrap();
        barrier.answer(in_flight, STORE, Revision(10), false);
        assert_eq!(barrier.release(), ["early"]);
        probe(&mut barrier, STORE, 10);
        assert_eq!(barrier.release(), ["late", "later"]);
    }

    #[test]
    fn reads_leave_in_order_as_their_revisions_are_applied() {
        let mut barrier = filled_at(10);
        for (read, revision) in [("a", 12), ("b", 15), ("c", 15)] {
            barrier.arrive(Wants::State, read).unwrap();
            probe(&mut barrier, STORE, revision);
        }
        for (applied, released) in [(11, &[][..]), (14, &["a"]), (15, &["b", "c"])] {
            barrier.hold(Era(1), Holding::State(Revision(applied)));
            assert_eq!(barrier.release(), released);
        }
    }

    #[test]
    fn a_replaced_history_proves_nothing_until_it_is_filled() {
        for (identity, revision) in [(HistoryId(8), 10), (STORE, 9)] {
            let mut barrier = filled_at(10);
            barrier.arrive(Wants::State, "read").unwrap();
            assert_eq!(probe(&mut barrier, identity, revision).era, Era(2));
            barrier.hold(Era(1), Holding::State(Revision(99)));
            assert!(barrier.release().is_empty());
            barrier.hold(Era(2), Holding::State(Revision(revision)));
            assert_eq!(barrier.release(), ["read"]);
        }
    }

    #[test]
    fn events_that_overtake_a_probe_are_no_restore() {
        let mut barrier = filled_at(10);
        let in_flight = barrier.begin_probe();
        barrier.hold(Era(1), Holding::State(Revision(20)));
        assert_eq!(
            barrier.answer(in_flight, STORE, Revision(11), false).era,
            Era(1)
        );
    }

    #[test]
    fn a_cut_off_cache_times_reads_out_and_then_refuses_them_early() {
        let mut barrier = filled_at(10);
        barrier.arrive(Wants::State, "read").unwrap();
        assert!((0..PROOF_TIMEOUT).all(|_| barrier.tick().is_empty()));
        assert_eq!(barrier.tick(), [("read", Unproven::Stale)]);
        assert_eq!(barrier.arrive(Wants::State, "next"), Err(Unproven::Stale));
        probe(&mut barrier, STORE, 10);
        barrier.release();
        assert_eq!(barrier.arrive(Wants::State, "healed"), Ok(()));
    }

    #[test]
    fn a_cache_is_not_stale_while_it_opens_its_first_feed_unless_that_takes_too_long() {
        let stale_at = |opened_at| {
            let mut barrier = Barrier::<&str>::new(MAX_WAITING);
            probe(&mut barrier, STORE, 10);
            barrier.hold(Era(1), Holding::Window(Revision(10)));
            barrier.release();
            while !barrier.is_stale() {
                if barrier.now >= opened_at {
                    barrier.end_start();
                }
                barrier.tick();
            }
            barrier.now - 1
        };
        assert_eq!(stale_at(0), PROOF_TIMEOUT);
        assert_eq!(stale_at(2 * PROOF_TIMEOUT), 3 * PROOF_TIMEOUT);
        assert_eq!(stale_at(Ticks::MAX), REFILL_TIMEOUT);
    }

    #[test]
    fn a_filling_cache_holds_a_bounded_number_of_reads_for_a_bounded_time() {
        let mut barrier = Barrier::new(MAX_WAITING);
        (0..MAX_WAITING).for_each(|read| barrier.arrive(Wants::State, read).unwrap());
        assert_eq!(barrier.arrive(Wants::State, 0), Err(Unproven::Crowded));
        assert!((0..REFILL_TIMEOUT).all(|_| barrier.tick().is_empty()));
        let expired = (0..MAX_WAITING).map(|read| (read, Unproven::Filling));
        assert_eq!(barrier.tick(), Vec::from_iter(expired));
    }

    #[test]
    fn a_read_is_held_for_longer_while_the_copy_keeps_arriving() {
        let held_for = |last_piece_at: Ticks| {
            let mut barrier = Barrier::new(MAX_WAITING);
            barrier.arrive(Wants::State, "list").unwrap();
            while barrier.tick().is_empty() {
                if barrier.now <= last_piece_at {
                    barrier.note_copy_progress();
                }
            }
            barrier.now - 1
        };
        assert_eq!(held_for(0), REFILL_TIMEOUT);
        assert_eq!(held_for(REFILL_TIMEOUT), 2 * REFILL_TIMEOUT);
        assert_eq!(held_for(Ticks::MAX), LONG_REFILL_TIMEOUT);
    }

    #[test]
    fn a_window_releases_only_the_reads_that_need_no_state() {
        let mut barrier = Barrier::new(MAX_WAITING);
        barrier.arrive(Wants::State, "list").unwrap();
        barrier.arrive(Wants::Window, "resume").unwrap();
        probe(&mut barrier, STORE, 10);
        barrier.hold(Era(1), Holding::Window(Revision(10)));
        assert_eq!(barrier.release(), ["resume"]);
        barrier.hold(Era(1), Holding::State(Revision(12)));
        assert_eq!(barrier.release(), ["list"]);
    }

    #[test]
    fn reads_keep_leaving_behind_a_feed_that_lags_by_more_probes_than_are_remembered() {
        const LAG: i64 = 2 * MAX_ANSWERS as i64;
        let mut barrier = filled_at(10);
        barrier.max_waiting = usize::MAX;
        for revision in 11..10 * LAG {
            barrier.arrive(Wants::State, "read").unwrap();
            probe(&mut barrier, STORE, revision);
            barrier.hold(Era(1), Holding::State(Revision((revision - LAG).max(10))));
            barrier.release();
            assert!(
                barrier.waiting() < LAG as usize * 11 / 10,
                "at revision {revision}"
            );
        }
    }
}
