//! A limit on a rate, kept as the time until which the past use has been paid for.

use std::time::{Duration, Instant};

/// A client that has been idle may use this much of its rate at once.
const BURST: Duration = Duration::from_secs(1);
/// What a client with a rate of zero is told to wait.
const CLOSED: Duration = Duration::from_secs(10);

/// Whether a limit may allow this many requests a second: none, or from 0.001 to a billion.
pub fn is_request_rate(per_second: f64) -> bool {
    per_second == 0.0 || (0.001..=1e9).contains(&per_second)
}

/// The generic cell rate algorithm, which equals a token bucket.
#[derive(Clone, Copy)]
pub struct Bucket {
    paid_until: Instant,
}

impl Bucket {
    /// That of a client which has been idle.
    pub fn full(now: Instant) -> Self {
        Self { paid_until: now }
    }

    pub(crate) fn is_full(&self, now: Instant) -> bool {
        self.paid_until <= now
    }

    /// Takes one, or says how long it is until there is one.
    pub fn take_one(&mut self, per_second: f64, now: Instant) -> Result<(), Duration> {
        let interval = Duration::try_from_secs_f64(1.0 / per_second).or(Err(CLOSED))?;
        let latest = now + BURST.saturating_sub(interval);
        if self.paid_until > latest {
            return Err(self.paid_until - latest);
        }
        self.paid_until = self.paid_until.max(now) + interval;
        Ok(())
    }

    /// Takes what has been used already, even if that leaves a debt.
    pub(crate) fn charge(&mut self, amount: u64, per_second: u64, now: Instant) {
        let time = Duration::from_secs_f64(amount as f64 / per_second as f64);
        self.paid_until = self.paid_until.max(now) + time;
    }

    /// How long it is until the debt is paid.
    pub(crate) fn debt(&self, now: Instant) -> Duration {
        self.paid_until.saturating_duration_since(now + BURST)
    }
}

#[test]
fn a_client_that_never_pauses_gets_its_rate_and_one_burst() {
    for (per_second, expected) in [(0.0, 0), (0.1, 6), (1.0, 60), (50.0, 3049)] {
        let start = Instant::now();
        let mut bucket = Bucket::full(start);
        let times = (0..60_000).map(|millis| start + Duration::from_millis(millis));
        let taken = times.filter(|&now| bucket.take_one(per_second, now).is_ok());
        assert_eq!(taken.count(), expected, "at {per_second} a second");
    }
}
