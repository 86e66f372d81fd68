//! Lets crowds write less often while thousands are still joining them.
//!
//! In a restart, the writes to those who are back take about as much as all the handshakes do, here and at
//! the balancer. Larger batches leave that to those who have nothing yet. See journal/gathering-crowds.md.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

/// A crowd is gathering if so many connections join within the time, and for as long again.
const JOINS: (u32, Duration) = (32, Duration::from_millis(250));
const STRETCH: u32 = 3;
/// No period is stretched beyond this.
const LONGEST: Duration = Duration::from_millis(200);

/// All times are since the scheduler began.
#[derive(Default)]
pub(super) struct Gathering {
    /// The joins since a moment.
    joins: Mutex<(u32, Duration)>,
    /// Every event reads it for every member, so it takes no lock.
    until_millis: AtomicU64,
}

impl Gathering {
    pub fn note_join(&self, now: Duration) {
        let (count, since) = &mut *self.joins.lock();
        if now.saturating_sub(*since) > JOINS.1 {
            (*count, *since) = (0, now);
        }
        *count += 1;
        if *count >= JOINS.0 {
            (self.until_millis).store((now + JOINS.1).as_millis() as u64, Relaxed);
        }
    }

    /// The period of a crowd that otherwise has the `usual` one.
    pub fn period(&self, usual: Duration, now: Duration) -> Duration {
        match now < Duration::from_millis(self.until_millis.load(Relaxed)) {
            true => (STRETCH * usual).min(LONGEST).max(usual),
            false => usual,
        }
    }
}

#[test]
fn a_period_is_longer_only_while_many_join_and_never_much_longer() {
    let millis = Duration::from_millis;
    let periods = |gap: u64, later: u64| {
        let gathering = Gathering::default();
        (1..=100).for_each(|nth| gathering.note_join(millis(nth * gap)));
        let now = millis(100 * gap + later);
        [2, 100, 500].map(|usual| gathering.period(millis(usual), now).as_millis())
    };
    assert_eq!(periods(1, 100), [6, 200, 500]);
    assert_eq!(periods(1, 300), [2, 100, 500]);
    assert_eq!(periods(20, 0), [2, 100, 500]);
}
