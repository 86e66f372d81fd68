//! Decides how often crowds write, from the processor time that is free.
//!
//! A write costs about the same however many events it carries, here, at the balancer and at the client.
//! So a crowd gets a budget of time for its writes, and a smaller budget only makes its batches larger.
//! See journal/crowd-budget.md.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

/// Fewer watchers of one topic are no crowd, and write at once.
const SMALLEST_CROWD: usize = 32;
/// What one write to a watcher costs a server, with TLS.
const WRITE_COST: Duration = Duration::from_micros(25);
/// The part of an idle server's cores that a crowd may use. The part falls as the cores fill.
const IDLE_SHARE: f64 = 1.0 / 8.0;
/// The cores that a crowd may use even if none is free.
const LEAST_CORES: f64 = 1.0 / 32.0;
/// The budget is this much smaller in a storm, whose limit may be the balancer's cores and not ours.
const STORM_DIVISOR: f64 = 4.0;
/// No budget makes a period longer. An event can wait for one and a half, and should arrive within a second.
const LONGEST_PERIOD: Duration = Duration::from_millis(500);
/// The same while many wait for their first copy, whose need is greater.
const LONGEST_PERIOD_BESIDE_QUEUE: Duration = Duration::from_secs(1);
/// It is a storm if so many connections join crowds within the time, and for as long again.
const STORM_JOINS: (u32, Duration) = (32, Duration::from_millis(250));

/// The watchers of one topic, if they are many.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crowd {
    watchers: u32,
}

impl Crowd {
    /// The number is rounded down by up to an eighth, so that the result seldom changes while watchers come and go.
    pub fn of(watchers: usize) -> Option<Self> {
        let watchers = u32::try_from(watchers).unwrap_or(u32::MAX);
        (watchers >= SMALLEST_CROWD as u32).then(|| {
            let dropped_bits = watchers.ilog2() - 3;
            let watchers = watchers >> dropped_bits << dropped_bits;
            Self { watchers }
        })
    }

    /// Its period however many cores are free. A round of writes takes about this long anyway.
    fn shortest_period(self) -> Duration {
        let up_to_limit =
            (Duration::from_micros(32) * self.watchers).min(Duration::from_millis(64));
        up_to_limit.max(Duration::from_micros(4) * self.watchers)
    }
}

/// All times are since the scheduler began. Every event reads it for every watcher, which takes no lock.
pub(super) struct Budget {
    /// The cores that one crowd may use, as the bits of an `f64`. It is infinite until they are measured.
    cores: AtomicU64,
    has_cores_to_spare: AtomicBool,
    /// The joins since a moment.
    joins: Mutex<(u32, Duration)>,
    storm_until_millis: AtomicU64,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            cores: f64::INFINITY.to_bits().into(),
            has_cores_to_spare: true.into(),
            joins: Mutex::default(),
            storm_until_millis: AtomicU64::new(0),
        }
    }
}

impl Budget {
    pub fn set_free_cores(&self, free: f64, all: f64) {
        let cores = free * (free / all) * IDLE_SHARE;
        self.cores.store(cores.to_bits(), Relaxed);
        self.has_cores_to_spare.store(free >= all / 2.0, Relaxed);
    }

    pub fn has_cores_to_spare(&self) -> bool {
        self.has_cores_to_spare.load(Relaxed)
    }

    /// A connection has joined its first crowd.
    pub fn note_join(&self, now: Duration) {
        let (count, since) = &mut *self.joins.lock();
        if now.saturating_sub(*since) > STORM_JOINS.1 {
            (*count, *since) = (0, now);
        }
        *count += 1;
        if *count >= STORM_JOINS.0 {
            let until = (now + STORM_JOINS.1).as_millis() as u64;
            self.storm_until_millis.store(until, Relaxed);
        }
    }

    /// The mean time between two writes to a watcher of `crowd`. `has_queue` says that many wait to join one.
    pub fn period(&self, crowd: Crowd, has_queue: bool, now: Duration) -> Duration {
        let mut cores = f64::from_bits(self.cores.load(Relaxed));
        if has_queue || now < Duration::from_millis(self.storm_until_millis.load(Relaxed)) {
            cores /= STORM_DIVISOR;
        }
        let affordable = (WRITE_COST * crowd.watchers).div_f64(cores.max(LEAST_CORES));
        let longest = match has_queue {
            true => LONGEST_PERIOD_BESIDE_QUEUE,
            false => LONGEST_PERIOD,
        };
        affordable.min(longest).max(crowd.shortest_period())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn millis(budget: &Budget, watchers: usize, has_queue: bool, now_millis: u64) -> u128 {
        let (crowd, now) = (
            Crowd::of(watchers).unwrap(),
            Duration::from_millis(now_millis),
        );
        budget.period(crowd, has_queue, now).as_millis()
    }

    #[test]
    fn a_crowd_writes_promptly_while_cores_are_free_and_ever_less_often_as_they_fill() {
        let periods = |free| {
            let budget = Budget::default();
            budget.set_free_cores(free, 8.0);
            [32, 1024, 8192].map(|watchers| millis(&budget, watchers, false, 0))
        };
        assert_eq!(Crowd::of(31), None);
        assert_eq!(periods(8.0), [1, 32, 204]);
        assert_eq!(periods(4.0), [3, 102, 500]);
        assert_eq!(periods(0.0), [25, 500, 500]);
        let full = Budget::default();
        full.set_free_cores(0.0, 8.0);
        assert_eq!(millis(&full, 8192, true, 0), 1000);
    }

    #[test]
    fn the_budget_is_smaller_only_while_many_join_or_wait_to() {
        let period = |gap: u64, later: u64, has_queue| {
            let budget = Budget::default();
            budget.set_free_cores(4.0, 4.0);
            (1..=100).for_each(|nth| budget.note_join(Duration::from_millis(nth * gap)));
            millis(&budget, 1024, has_queue, 100 * gap + later)
        };
        assert_eq!(period(1, 100, false), 204);
        assert_eq!(period(1, 300, false), 51);
        assert_eq!(period(20, 0, false), 51);
        assert_eq!(period(20, 0, true), 204);
    }
}
