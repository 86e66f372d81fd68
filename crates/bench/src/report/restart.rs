//! What the fleet did in each moment after a restart of the caches.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::clock::{self, Micros, SECOND};
use crate::observation::{Interruption, Observation};

const STEP: Micros = SECOND / 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// A connection was refused, or closed before its handshake had ended.
    FailedDials,
    Connections,
    /// The server asked the client to come back later.
    Refusals,
    /// A watch was accepted, or an initial state was complete.
    Watches,
    Fresh,
}

impl Step {
    pub fn of(observation: &Observation) -> Option<Self> {
        use Interruption::{NoHandshake, Refused, Unreachable};
        match observation {
            Observation::Interrupted(Unreachable | NoHandshake) => Some(Self::FailedDials),
            Observation::Connected => Some(Self::Connections),
            Observation::Interrupted(Refused(_)) => Some(Self::Refusals),
            Observation::Watching { .. } | Observation::Synced(_) => Some(Self::Watches),
            _ => None,
        }
    }
}

/// How often each step was taken, in each interval since the first cache started.
#[derive(Clone, Default, Serialize)]
pub struct Counts(BTreeMap<Step, Vec<u32>>);

impl Counts {
    pub fn note(&mut self, step: Step, since_start: Micros) {
        self.add(step, (since_start / STEP) as usize, 1);
    }

    pub fn merge(&mut self, other: &Self) {
        for (step, counts) in &other.0 {
            for (interval, count) in counts.iter().enumerate() {
                self.add(*step, interval, *count);
            }
        }
    }

    fn add(&mut self, step: Step, interval: usize, count: u32) {
        let counts = self.0.entry(step).or_default();
        counts.resize(counts.len().max(interval + 1), 0);
        counts[interval] += count;
    }
}

/// What `scripts/profile` needs to lay a profile over a restart.
#[derive(Serialize)]
pub struct Restart {
    start_unix: f64,
    /// Until 99% of each class were fresh, or the phase ended.
    fresh_seconds: f64,
    /// Until every cache was ready as well.
    seconds: f64,
    interval_seconds: f64,
    counts: Counts,
}

impl Restart {
    pub fn new(start_unix: f64, fresh: Micros, ready: Micros, counts: Counts) -> Self {
        Self {
            start_unix,
            fresh_seconds: clock::seconds(fresh),
            seconds: clock::seconds(ready),
            interval_seconds: clock::seconds(STEP),
            counts,
        }
    }
}
