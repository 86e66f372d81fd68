//! How fast one kind of caller's queue moves, for as long as it is never empty.

use std::time::{Duration, Instant};

/// A window lasts this long, and until a request starts.
const WINDOW: Duration = Duration::from_secs(1);

pub struct Backlog {
    since: Instant,
    window_began: Instant,
    starts_in_window: u32,
    /// In the last two windows. The quicker counts, so that one stall, such as an election, does not.
    time_per_start: [Duration; 2],
}

impl Backlog {
    pub fn new(now: Instant) -> Self {
        Self {
            since: now,
            window_began: now,
            starts_in_window: 0,
            time_per_start: [Duration::ZERO; 2],
        }
    }

    pub fn note_start(&mut self, now: Instant) {
        self.starts_in_window += 1;
        if now - self.window_began >= WINDOW {
            let latest = (now - self.window_began) / self.starts_in_window;
            self.time_per_start = [latest, self.time_per_start[0]];
            (self.window_began, self.starts_in_window) = (now, 0);
        }
    }

    pub fn age(&self, now: Instant) -> Duration {
        now - self.since
    }

    pub fn time_for(&self, requests: usize) -> Duration {
        let requests = requests.try_into().unwrap_or(u32::MAX);
        let [latest, earlier] = self.time_per_start;
        latest.min(earlier).saturating_mul(requests)
    }
}
