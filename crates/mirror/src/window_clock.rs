//! The clock by which a window's events age.

use std::time::Duration;

use tokio::time::Instant;

/// Longer than the time between two trims of a process that runs.
const LONGEST_STEP: Duration = Duration::from_millis(500);

/// Leaves out the time for which the process was frozen, since no watcher had a turn in it.
#[derive(Default)]
pub struct WindowClock {
    last_read: Option<Instant>,
    skipped: Duration,
}

impl WindowClock {
    /// Call it at each trim. Compare the result only with others from this clock.
    pub fn now(&mut self) -> Instant {
        let now = Instant::now();
        let step = now - self.last_read.replace(now).unwrap_or(now);
        self.skipped += step.saturating_sub(LONGEST_STEP);
        now - self.skipped
    }
}
