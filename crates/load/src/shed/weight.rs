//! A cache's weight: halved quickly while it is sick, and doubled slowly while it is not.
//!
//! A cache without clients cannot tell whether it has healed, so it has to try some. Each try that
//! fails doubles the rest before the next, and every rest ends.

use std::time::{Duration, Instant};

/// A shorter delay is a hiccup, and over before any client could have moved.
const SICK_AFTER: Duration = Duration::from_secs(1);
/// A lower weight steers new clients away, which costs nothing. Moving one costs a handshake.
const SHED_AFTER: Duration = Duration::from_secs(2);
const HALVING_PERIOD: Duration = Duration::from_millis(500);
/// A delay that has shrunk to this part since the last halving is going away by itself.
const DRAINING: f64 = 0.9;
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

pub struct Weight {
    value: f64,
    sick_since: Option<Instant>,
    /// When it was last halved, and the delay then.
    halved: Option<(Instant, Duration)>,
    /// How long it stays as it is after a halving.
    rest: Duration,
    stepped: Instant,
}

impl Weight {
    pub fn new(now: Instant) -> Self {
        Self {
            value: 1.0,
            sick_since: None,
            halved: None,
            rest: SHORTEST_REST,
            stepped: now,
        }
    }

    pub fn get(&self) -> f64 {
        self.value
    }

    pub fn must_shed(&self, now: Instant) -> bool {
        self.value == 0.0 || (self.sick_since).is_some_and(|since| now - since >= SHED_AFTER)
    }

    pub fn step(&mut self, now: Instant, standing: Standing, delay: Duration) {
        let elapsed = now - std::mem::replace(&mut self.stepped, now);
        let sick_since = self.sick_since.take().unwrap_or(now);
        let rested = self.halved.map_or(Duration::MAX, |(at, _)| now - at);
        match standing {
            Standing::Indispensable => self.value = 1.0,
            Standing::Sick => {
                self.sick_since = Some(sick_since);
                if now - sick_since >= SICK_AFTER && rested >= HALVING_PERIOD {
                    self.halve(now, sick_since, delay);
                }
            }
            Standing::Well if rested >= self.rest => self.grow(elapsed, DOUBLING_PERIOD),
            Standing::Needed if rested >= SHORTEST_REST => {
                self.grow(elapsed, DOUBLING_PERIOD_IF_NEEDED);
            }
            Standing::Well | Standing::Needed => {}
        }
    }

    fn halve(&mut self, now: Instant, sick_since: Instant, delay: Duration) {
        match self.halved.replace((now, delay)) {
            Some((at, before)) if at >= sick_since && delay < before.mul_f64(DRAINING) => return,
            Some((at, _)) if at >= sick_since => {}
            Some((at, _)) if now - at < 2 * LONGEST_REST => {
                self.rest = (2 * self.rest).min(LONGEST_REST);
            }
            _ => self.rest = SHORTEST_REST,
        }
        self.value /= 2.0;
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
