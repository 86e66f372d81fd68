//! The clock that patience is measured on.

use std::time::Duration;

/// How often the cache does its housekeeping.
pub const TICK: Duration = Duration::from_millis(100);

/// A count of housekeeping rounds. It stands still while the process is frozen, so that a thaw
/// does not find every client and every probe overdue at once.
pub type Ticks = u64;

/// The ticks in this many seconds.
pub const fn seconds(seconds: u64) -> Ticks {
    seconds * 1000 / TICK.as_millis() as u64
}
