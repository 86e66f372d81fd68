//! Makes the routine timers of many connections fire together.
//!
//! Waking a thread costs more than a ping or a bookmark does. Thousands of connections with timers
//! of their own would wake one in every millisecond, and it would wake others in turn.

use std::pin::Pin;
use std::time::Duration;

use hyper::rt::{Sleep, Timer};
use hyper_util::rt::TokioTimer;
use tokio::time::Instant;

/// With 20,000 connections and a timer of 4 s on each, about a hundred fire at once.
const STEP: Duration = Duration::from_millis(20);

/// Rounds deadlines up to a whole number of steps from when it was made.
#[derive(Clone, Copy)]
pub struct CoarseClock {
    origin: Instant,
}

impl Default for CoarseClock {
    fn default() -> Self {
        Self {
            origin: Instant::now(),
        }
    }
}

impl CoarseClock {
    /// `deadline`, or at most 20 ms later.
    pub fn round_up(self, deadline: Instant) -> Instant {
        let exact = (deadline - self.origin).as_nanos();
        deadline + Duration::from_nanos((exact.next_multiple_of(STEP.as_nanos()) - exact) as u64)
    }
}

impl Timer for CoarseClock {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        self.sleep_until(self.now() + duration)
    }

    fn sleep_until(&self, deadline: std::time::Instant) -> Pin<Box<dyn Sleep>> {
        TokioTimer::new().sleep_until(self.round_up(deadline.into()).into())
    }

    fn reset(&self, sleep: &mut Pin<Box<dyn Sleep>>, deadline: std::time::Instant) {
        TokioTimer::new().reset(sleep, self.round_up(deadline.into()).into());
    }

    fn now(&self) -> std::time::Instant {
        Instant::now().into()
    }
}

#[test]
fn nearby_deadlines_meet_and_none_comes_early() {
    let clock = CoarseClock::default();
    let at = |millis| clock.origin + Duration::from_millis(millis);
    let rounded = [4000, 4001, 4019, 4021].map(|millis| clock.round_up(at(millis)));
    assert_eq!(rounded, [4000, 4020, 4020, 4040].map(at));
}
