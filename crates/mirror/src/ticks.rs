//! The clock that patience is measured on.

use std::time::Duration;

use tokio::time::Instant;

/// How often the cache does its housekeeping.
pub const TICK: Duration = Duration::from_millis(100);

/// A count of housekeeping rounds. It stands still while the process is frozen, so that a thaw
/// does not find every client and every probe overdue at once.
pub type Ticks = u64;

/// Counts the ticks between the wakes of a timer. One freeze is forgiven, but a process that is
/// late again and again is starved, and its clients have really waited that long.
#[derive(Default)]
pub(crate) struct TickCounter {
    last_wake: Option<Instant>,
    /// How many more wakes have to be on time before a freeze is forgiven.
    probation: Ticks,
}

impl TickCounter {
    /// The ticks to count for a wake at `now`.
    pub fn wake(&mut self, now: Instant) -> Ticks {
        let since = (self.last_wake.replace(now)).map_or(TICK, |last| now - last);
        let passed = since.div_duration_f64(TICK) as Ticks;
        if passed <= 1 {
            self.probation = self.probation.saturating_sub(1);
            return 1;
        }
        match std::mem::replace(&mut self.probation, seconds(1)) {
            0 => 1,
            // A hiccup may be followed by a freeze, which should not end all watches by itself.
            _ => passed.min(seconds(2)),
        }
    }
}

/// The ticks in this many seconds.
pub const fn seconds(seconds: u64) -> Ticks {
    seconds * 1000 / TICK.as_millis() as u64
}

#[test]
fn one_freeze_is_forgiven_and_starvation_is_not() {
    let (mut counter, mut now) = (TickCounter::default(), Instant::now());
    let mut wake_after = |ticks: u32| {
        now += TICK * ticks;
        counter.wake(now)
    };
    assert_eq!(
        [1, 600, 1, 6, 6, 600].map(&mut wake_after),
        [1, 1, 1, 6, 6, 20]
    );
    assert_eq!([1; 10].map(&mut wake_after), [1; 10]);
    assert_eq!(wake_after(600), 1);
}
