//! Decides how many parts of a long copy are read at once.
//!
//! Agents do not wait for the copy, so it should take only what writers and waiting clients leave.
//! A probe crosses the same links and queues as a write. When probes take longer than usual, or
//! clients queue for their own objects, the copy halves its pace. Otherwise it speeds up by a step.
//! Even one stream for each cache can fill the store's links, so it may stop altogether for a while.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::timing::{LULL, MAX_REFILL_REST, THROTTLE_INTERVAL, TOLERATED_PROBE_DELAY};

/// Longer than a storm keeps every probe slow.
const ROUND_TRIP_PERIOD: Duration = Duration::from_secs(30);
/// So many resumes or connections within one [`LULL`] are a storm. That is 640 a second.
const ARRIVALS_IN_A_STORM: u64 = 32;
/// The longest that a copy stands still for a resuming fleet. Go gives up its dials after as long.
const MAX_REST_FOR_RESUMES: Duration = Duration::from_secs(10);

/// What a copy would take from others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    None,
    /// The store, the network or this process has too much to do.
    Congested,
    /// A fleet that needs no copy waits for this process's cores, and nobody waits for the copy.
    ResumingFleet,
}

/// A running count of resumes or of connections.
#[derive(Default)]
struct Arrivals {
    count: u64,
    /// When that last passed a multiple of [`ARRIVALS_IN_A_STORM`].
    counted_at: Option<Instant>,
}

impl Arrivals {
    /// Returns the time if the new count shows a storm.
    fn advance(&mut self, count: u64, clock: impl FnOnce() -> Instant) -> Option<Instant> {
        let earlier = std::mem::replace(&mut self.count, count);
        let now = (count / ARRIVALS_IN_A_STORM > earlier / ARRIVALS_IN_A_STORM).then(clock)?;
        (now - self.counted_at.replace(now)? < LULL).then_some(now)
    }
}

/// The signs that the store, the network or this process has too much to do.
#[derive(Default)]
pub struct Congestion {
    /// When clients last had to queue for the store.
    backlog: Option<Instant>,
    /// When nodes last had to, for their own objects.
    nodes_backlog: Option<Instant>,
    resumes: Arrivals,
    connections: Arrivals,
    /// How many reads have needed a state before the copy, and whether any has had to wait for that.
    lists: u64,
    is_copy_awaited: bool,
    probe_sent: Option<Instant>,
    last_round_trip: Duration,
    /// The least round trips of this [`ROUND_TRIP_PERIOD`] and of the one before, and when this one began.
    /// The least of all time may be that of a near member which has died since.
    least_round_trips: Option<([Duration; 2], Instant)>,
}

impl Congestion {
    pub fn note_backlog(&mut self, now: Instant) {
        self.backlog = Some(now);
    }

    /// A storm of resumes needs the cores, even when it asks nothing of the store.
    pub fn note_resume(&mut self, clock: impl FnOnce() -> Instant) {
        let storm = self.resumes.advance(self.resumes.count + 1, clock);
        self.backlog = storm.or(self.backlog);
    }

    /// So do the handshakes that come before them. `accepted` counts all connections so far.
    pub fn note_connections(&mut self, accepted: u64, now: Instant) {
        self.backlog = self.connections.advance(accepted, || now).or(self.backlog);
    }

    /// A read needs a state, and there is no copy yet. It `waits` for that if no slice can serve it.
    pub fn note_list(&mut self, waits: bool) {
        self.lists += 1;
        self.is_copy_awaited |= waits;
    }

    pub fn note_nodes_backlog(&mut self, now: Instant) {
        self.nodes_backlog = Some(now);
    }

    /// Whether nodes are queueing for their own objects, so that wider reads should give way.
    pub fn do_nodes_wait(&self, now: Instant) -> bool {
        self.nodes_backlog.is_some_and(|last| now - last < LULL)
    }

    pub fn note_probe_sent(&mut self, now: Instant) {
        self.probe_sent = Some(now);
    }

    pub fn note_probe_answered(&mut self, now: Instant) {
        let round_trip = self
            .probe_sent
            .take()
            .map_or(Duration::ZERO, |sent| now - sent);
        self.last_round_trip = round_trip;
        let ([latest, earlier], began) =
            (self.least_round_trips).get_or_insert(([round_trip; 2], now));
        if now - *began >= ROUND_TRIP_PERIOD {
            (*earlier, *latest, *began) = (*latest, round_trip, now);
        }
        *latest = round_trip.min(*latest);
    }

    pub fn demand(&self, now: Instant, do_dials_wait: bool) -> Demand {
        let is_resuming = self.resumes.count > self.lists && !self.is_copy_awaited;
        if is_resuming && do_dials_wait {
            Demand::ResumingFleet
        } else if do_dials_wait || self.is_present(now) {
            Demand::Congested
        } else {
            Demand::None
        }
    }

    fn is_present(&self, now: Instant) -> bool {
        let unanswered_for = self.probe_sent.map_or(Duration::ZERO, |sent| now - sent);
        let usual = (self.least_round_trips).map_or(Duration::ZERO, |([a, b], _)| a.min(b));
        self.backlog.is_some_and(|last| now - last < LULL)
            || unanswered_for.max(self.last_round_trip) > 2 * usual + TOLERATED_PROBE_DELAY
    }
}

/// Lets up to `most` streams run, in turns.
pub struct Throttle {
    turns: Semaphore,
    most: usize,
    count: Mutex<Count>,
}

struct Count {
    allowed: usize,
    /// Turns that exist, free or taken. Those above `allowed` are not passed on when they end.
    issued: usize,
    /// How much longer the copy may stand still. It earns more by running, so it always ends.
    rest_left: Duration,
    /// The same for a resuming fleet. This is not earned again.
    rest_for_resumes_left: Duration,
}

impl Throttle {
    pub fn new(allowed: usize, most: usize) -> Self {
        Self {
            turns: Semaphore::new(allowed),
            most,
            count: Mutex::new(Count {
                allowed,
                issued: allowed,
                rest_left: MAX_REFILL_REST,
                rest_for_resumes_left: MAX_REST_FOR_RESUMES,
            }),
        }
    }

    pub async fn turn(&self) -> SemaphorePermit<'_> {
        loop {
            let turn = self.turns.acquire().await.expect("it is never closed");
            let mut count = self.count.lock();
            if count.issued <= count.allowed {
                return turn;
            }
            count.issued -= 1;
            turn.forget();
        }
    }

    /// Call once in each [`THROTTLE_INTERVAL`].
    pub fn adjust(&self, demand: Demand) {
        let mut count = self.count.lock();
        count.allowed = match demand {
            Demand::None => self.most.min(count.allowed + 1),
            Demand::ResumingFleet if !count.rest_for_resumes_left.is_zero() => 0,
            _ => (count.allowed / 2).max(usize::from(count.rest_left.is_zero())),
        };
        if count.allowed == 0 {
            count.rest_left = count.rest_left.saturating_sub(THROTTLE_INTERVAL);
            count.rest_for_resumes_left = count
                .rest_for_resumes_left
                .saturating_sub(THROTTLE_INTERVAL);
        } else {
            count.rest_left = MAX_REFILL_REST.min(count.rest_left + THROTTLE_INTERVAL);
        }
        if count.issued < count.allowed {
            count.issued += 1;
            self.turns.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_copy_speeds_up_to_its_most_and_stops_but_not_for_good() {
        let throttle = Throttle::new(1, 8);
        let running =
            || Vec::from_iter(std::iter::from_fn(|| throttle.turn().now_or_never())).len();
        let after = |is_congested| {
            throttle.adjust(if is_congested {
                Demand::Congested
            } else {
                Demand::None
            });
            running()
        };
        assert_eq!([false; 9].map(after), [2, 3, 4, 5, 6, 7, 8, 8, 8]);
        assert_eq!([true; 4].map(after), [4, 2, 1, 0]);
        let stopped = std::iter::repeat_with(|| after(true)).take_while(|&running| running == 0);
        assert_eq!(
            THROTTLE_INTERVAL * (stopped.count() as u32 + 1),
            MAX_REFILL_REST
        );
        assert_eq!([true; 4].map(after), [0, 1, 0, 1]);
    }

    #[test]
    fn a_copy_that_nobody_waits_for_stands_still_for_longer_while_a_resuming_fleet_dials() {
        let seconds_stopped = |resumes, lists, waits, dials| {
            let (mut congestion, now) = (Congestion::default(), Instant::now());
            (0..resumes).for_each(|_| congestion.note_resume(|| now));
            (0..lists).for_each(|_| congestion.note_list(waits));
            congestion.note_backlog(now);
            let throttle = Throttle::new(0, 8);
            let stopped = (1..).find(|_| {
                throttle.adjust(congestion.demand(now, dials));
                throttle.turn().now_or_never().is_some()
            });
            (THROTTLE_INTERVAL * stopped.unwrap()).as_secs()
        };
        assert_eq!(seconds_stopped(100, 5, false, true), 10);
        assert_eq!(seconds_stopped(100, 5, false, false), 4);
        assert_eq!(seconds_stopped(100, 1, true, true), 4);
        assert_eq!(seconds_stopped(5, 100, false, true), 4);
        assert_eq!(seconds_stopped(0, 0, false, true), 4);
    }

    #[test]
    fn a_storm_of_resumes_holds_the_copy_back_and_a_trickle_does_not() {
        let is_congested = |gap: Duration| {
            let (mut congestion, start) = (Congestion::default(), Instant::now());
            (1..=128).for_each(|nth| congestion.note_resume(|| start + gap * nth));
            congestion.is_present(start + gap * 128)
        };
        assert!(is_congested(Duration::from_millis(1)));
        assert!(!is_congested(Duration::from_millis(10)));
    }

    #[test]
    fn a_storm_of_connections_holds_the_copy_back_and_a_trickle_does_not() {
        let is_congested = |per_interval: u64| {
            let (mut congestion, start) = (Congestion::default(), Instant::now());
            let at = |nth| start + THROTTLE_INTERVAL * nth as u32;
            (1..=100).for_each(|nth| congestion.note_connections(nth * per_interval, at(nth)));
            congestion.is_present(at(100))
        };
        assert_eq!(
            [0, 2, 10, 500].map(is_congested),
            [false, false, true, true]
        );
    }

    #[test]
    fn a_probe_counts_as_slow_before_it_is_answered_and_only_beside_the_usual_round_trip() {
        let (mut congestion, start) = (Congestion::default(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        congestion.note_probe_sent(at(0));
        congestion.note_probe_answered(at(100));
        congestion.note_probe_sent(at(100));
        assert!(!congestion.is_present(at(250)) && congestion.is_present(at(400)));
        congestion.note_probe_answered(at(400));
        assert!(congestion.is_present(at(500)));
    }

    #[test]
    fn the_round_trip_to_a_more_distant_member_becomes_the_usual_one() {
        let (mut congestion, start) = (Congestion::default(), Instant::now());
        let mut is_slow = |second, round_trip_ms| {
            let sent = start + Duration::from_secs(second);
            let answered = sent + Duration::from_millis(round_trip_ms);
            congestion.note_probe_sent(sent);
            congestion.note_probe_answered(answered);
            congestion.is_present(answered)
        };
        assert!(!is_slow(0, 1));
        assert_eq!((1..200).filter(|second| is_slow(*second, 30)).count(), 59);
    }
}
