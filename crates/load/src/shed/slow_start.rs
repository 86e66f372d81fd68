//! Raises the weight of a cache slowly if it starts in a rolling restart.
//!
//! A balancer that counts connections gives the emptiest cache every client of those that drain.
//! With a weight of w, it stops once that cache has w times as many as the others.

use std::time::Duration;

use super::Report;

/// A cache then gets at most a sixth of its share in a second.
const PERIOD: Duration = Duration::from_secs(12);
/// A cache with fewer peers drains slowly enough for one of them to take everybody. And behind a
/// balancer that draws lots, the few others would have to carry what the new one did not take.
const FEWEST_PEERS: usize = 4;

#[derive(Default)]
pub struct SlowStart {
    /// Caches that start together must all have their full weight at once.
    is_in_rolling_restart: bool,
}

impl SlowStart {
    /// The part of its weight that a cache of this `age` shows the balancer.
    pub fn step(&mut self, age: Duration, peers: &[Report]) -> f64 {
        self.is_in_rolling_restart |=
            peers.len() >= FEWEST_PEERS && peers.iter().any(|it| it.is_draining);
        match self.is_in_rolling_restart {
            // It rises ever more slowly, since a fuller cache has less time for arrivals.
            true => 1.0 - PERIOD.saturating_sub(age).div_duration_f64(PERIOD).powi(2),
            false => 1.0,
        }
    }
}
