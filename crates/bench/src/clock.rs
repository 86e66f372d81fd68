//! Time for measurements. No check depends on it.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime};

/// Microseconds on the coordinator's monotonic clock.
pub type Micros = i64;

pub const SECOND: Micros = 1_000_000;

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// What a worker adds to its own clock to get the coordinator's. Zero in the coordinator.
static OFFSET: AtomicI64 = AtomicI64::new(0);

/// This process's clock, which never jumps.
pub fn local() -> Micros {
    ORIGIN.elapsed().as_micros() as Micros
}

/// The coordinator's clock, as well as this process knows it.
pub fn now() -> Micros {
    local() + OFFSET.load(Ordering::Relaxed)
}

pub fn unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs_f64()
}

pub fn seconds(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}

pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64) as Micros
}

pub async fn sleep_seconds(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds.max(0.0))).await;
}

/// Follows the coordinator's clock by the quickest recent round trip, whose error is smallest.
#[derive(Default)]
pub struct OffsetEstimator {
    /// The best round trip, and the local time at which it ended.
    best: Option<(Micros, Micros)>,
}

impl OffsetEstimator {
    /// Clocks are taken to drift apart by at most one part in this many.
    const DRIFT: Micros = 20_000;

    /// Takes a reading of the coordinator's clock that was asked for at local time `asked`.
    pub fn observe(&mut self, asked: Micros, reading: Micros) {
        let answered = local();
        let round_trip = answered - asked;
        if self
            .best
            .is_none_or(|(best, at)| round_trip <= best + (answered - at) / Self::DRIFT)
        {
            self.best = Some((round_trip, answered));
            OFFSET.store(reading - (asked + round_trip / 2), Ordering::Relaxed);
        }
    }
}
