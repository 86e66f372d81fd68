//! Notices that a crowd of clients has arrived, and is still being brought up to date.
//!
//! Equal caches finish that seconds apart, and the last then looks far later than the rest. Moving its
//! clients, or evening out the load, would only begin their work again.

use std::time::{Duration, Instant};

/// A storm is over once the cache has been on time for this long.
const CALM: Duration = Duration::from_secs(3);
/// A crowd that has not made the cache late by then explains no later delay.
const SHOWS_WITHIN: Duration = Duration::from_secs(1);
/// A cache that is still late then has another trouble.
const LONGEST_STORM: Duration = Duration::from_secs(60);
/// Large lists go on after the rest, and make nobody late.
const AFTERMATH: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Storm {
    /// When the latest crowd arrived, and when that last showed.
    latest: Option<(Instant, Instant)>,
    has_made_late: bool,
}

impl Storm {
    pub fn step(&mut self, now: Instant, is_filling: bool, is_late: bool) {
        let goes_on = is_late && self.is_raging(now);
        self.has_made_late = goes_on || (self.has_made_late && self.is_raging(now));
        match &mut self.latest {
            latest if is_filling => *latest = Some((now, now)),
            Some((arrived, showed)) if goes_on && now - *arrived < LONGEST_STORM => *showed = now,
            _ => {}
        }
    }

    pub fn is_raging(&self, now: Instant) -> bool {
        let calm = if self.has_made_late {
            CALM
        } else {
            SHOWS_WITHIN
        };
        self.latest.is_some_and(|(_, showed)| now - showed < calm)
    }

    pub fn is_recent(&self, now: Instant) -> bool {
        self.latest
            .is_some_and(|(_, showed)| now - showed < AFTERMATH)
    }
}
