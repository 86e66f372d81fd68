//! How fast one kind of caller's queue moves, for as long as it is never empty.

use std::time::{Duration, Instant};

/// The pace is that of the last window. A window lasts this long, and until a request starts.
const WINDOW: Duration = Duration::from_secs(1);

pub struct Backlog {
    since: Instant,
    window_began: Instant,
    starts_in_window: u32,
    time_per_start: Duration,
}

impl Backlog {
    pub fn new(now: Instant) -> Self {
        Self {
            since: now,
            window_began: now,
            starts_in_window: 0,
            time_per_start: Duration::ZERO,
        }
    }

    pub fn note_start(&mut self, now: Instant) {
        self.starts_in_window += 1;
        if now - self.window_began >= WINDOW {
            self.time_per_start = (now - self.window_began) / self.starts_in_window;
            (self.window_began, self.starts_in_window) = (now, 0);
        }
    }

    pub fn age(&self, now: Instant) -> Duration {
        now - self.since
    }

    pub fn time_for(&self, requests: usize) -> Duration {
        let requests = requests.try_into().unwrap_or(u32::MAX);
        self.time_per_start.saturating_mul(requests)
    }
}
