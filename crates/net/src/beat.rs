//! Lets periodic tasks share their wake-ups, each of which costs more than most such tasks do.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::Instant;

use crate::threads::is_single_threaded;

/// The next multiple of `period` on a clock that the whole process shares. A simulation has to replay, so
/// there it is one `period` from now.
pub fn next_beat(period: Duration) -> Instant {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    if is_single_threaded() {
        return Instant::now() + period;
    }
    let beats = FIRST.elapsed().as_nanos() / period.as_nanos() + 1;
    *FIRST + Duration::from_nanos((beats * period.as_nanos()) as u64)
}
