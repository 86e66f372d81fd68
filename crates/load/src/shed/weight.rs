//! A cache's weight: lowered quickly while it is sick, and doubled slowly while it is not.
//!
//! A cache without clients cannot tell whether it has healed, so it has to try some. Each try that
//! fails doubles the rest before the next, and every rest ends.

use std::time::{Duration, Instant};

use super::NOTICEABLE_DELAY;

/// A shorter delay is a hiccup, and over before any client could have moved.
const SICK_AFTER: Duration = Duration::from_secs(1);
/// How long a balancer may need to learn of a lower weight. Clients that left sooner would come back.
const SHED_AFTER: Duration = Duration::from_secs(1);
/// How long a lower weight is given to show an effect, once the clients have left.
const TRIAL: Duration = Duration::from_millis(500);
/// A delay that has shrunk to this part during a trial is going away by itself.
const DRAINING: f64 = 0.8;
/// The weight of a first try. With three caches it has under 1% of the fleet's clients.
const LEAST: f64 = 1.0 / 64.0;
/// Long enough for the clients of one weight to arrive before the next is tried.
const DOUBLING_PERIOD: Duration = Duration::from_secs(10);
const DOUBLING_PERIOD_IF_NEEDED: Duration = Duration::from_secs(2);
const SHORTEST_REST: Duration = Duration::from_secs(10);
const LONGEST_REST: Duration = Duration::from_secs(320);

/// How a cache compares with its peers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It is far later than they are.
    Sick,
    Well,
    /// They are far later than it is.
    Needed,
    /// None of them has its full weight.
    Indispensable,
}

/// How a cache's connections compare with its weight's share of all.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fill {
    Lacking,
    AtShare,
    Excess,
}

pub struct Weight {
    value: f64,
    sickness: Option<Sickness>,
    lowered: Option<Instant>,
    /// How long it stays as it is after it was lowered.
    rest: Duration,
    stepped: Instant,
}

/// One unbroken time of being sick.
struct Sickness {
    began: Instant,
    /// Since when the present weight has been on trial, and the delay then.
    trial: (Instant, Duration),
}

impl Weight {
    pub fn new(now: Instant) -> Self {
        Self {
            value: 1.0,
            sickness: None,
            lowered: None,
            rest: SHORTEST_REST,
            stepped: now,
        }
    }

    pub fn get(&self) -> f64 {
        self.value
    }

    pub fn must_shed(&self, now: Instant) -> bool {
        let is_known = self.lowered.is_some_and(|at| now - at >= SHED_AFTER);
        is_known && (self.value == 0.0 || self.sickness.is_some())
    }

    /// A weight changes only once the clients have followed it, or it would run far ahead of its effect.
    pub fn step(&mut self, now: Instant, standing: Standing, fill: Fill, delay: Duration) {
        let elapsed = now - std::mem::replace(&mut self.stepped, now);
        let sickness = self.sickness.take();
        let rested = self.lowered.map_or(Duration::MAX, |at| now - at);
        match standing {
            Standing::Indispensable => self.value = 1.0,
            Standing::Sick => {
                let (began, trial) = (now, (now, delay));
                let sickness = sickness.unwrap_or(Sickness { began, trial });
                self.sickness = Some(self.stay_sick(now, sickness, fill, delay));
            }
            _ if fill == Fill::Lacking || delay > NOTICEABLE_DELAY => {}
            Standing::Well if rested >= self.rest => self.grow(elapsed, DOUBLING_PERIOD),
            Standing::Needed if rested >= SHORTEST_REST => {
                self.grow(elapsed, DOUBLING_PERIOD_IF_NEEDED);
            }
            Standing::Well | Standing::Needed => {}
        }
    }

    fn stay_sick(
        &mut self,
        now: Instant,
        sickness: Sickness,
        fill: Fill,
        delay: Duration,
    ) -> Sickness {
        let Sickness { began, trial } = sickness;
        let is_first = self.lowered.is_none_or(|at| at < began);
        if is_first || fill != Fill::Excess {
            if now - trial.0 < if is_first { SICK_AFTER } else { TRIAL } {
                return sickness;
            }
            if delay >= trial.1.mul_f64(DRAINING) {
                let divisor = if is_first || delay < trial.1 {
                    2.0
                } else {
                    4.0
                };
                self.lower(now, divisor, is_first);
            }
        }
        let trial = (now, delay);
        Sickness { began, trial }
    }

    fn lower(&mut self, now: Instant, divisor: f64, is_first_of_sickness: bool) {
        match self.lowered.replace(now) {
            _ if !is_first_of_sickness => {}
            Some(at) if now - at < 2 * LONGEST_REST => {
                self.rest = (2 * self.rest).min(LONGEST_REST)
            }
            _ => self.rest = SHORTEST_REST,
        }
        self.value /= divisor;
        if self.value < LEAST {
            self.value = 0.0;
        }
    }

    fn grow(&mut self, elapsed: Duration, doubling_period: Duration) {
        // A process that was paused has shown nothing in that time.
        let doublings = elapsed.min(SICK_AFTER).div_duration_f64(doubling_period);
        self.value = (self.value * doublings.exp2()).clamp(LEAST, 1.0);
    }
}
