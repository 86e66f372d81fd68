//! Counts every 410 by its cause, and logs a few of them.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tidemark_kube::Expiry;
use tokio::time::Instant;

/// Each cause is logged at most this often, since a whole fleet may meet it at once.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct Expiries {
    pub counts: Family<[(&'static str, &'static str); 1], Counter>,
    logged_at: Mutex<HashMap<Expiry, Instant>>,
}

impl Default for Expiries {
    /// Each cause starts at 0, because Prometheus sees no rise in a series' first value.
    fn default() -> Self {
        let counts = Family::default();
        for expiry in Expiry::ALL {
            drop(counts.get_or_create(&[("cause", expiry.label())]));
        }
        Self {
            counts,
            logged_at: Mutex::default(),
        }
    }
}

impl Expiries {
    pub fn note(&self, expiry: Expiry, answer: &str) {
        let cause = expiry.label();
        let total = self.counts.get_or_create(&[("cause", cause)]).inc() + 1;
        if self.is_due(expiry, Instant::now()) {
            tracing::info!(
                cause,
                total,
                answer,
                "a client got 410, and must list again"
            );
        }
    }

    fn is_due(&self, expiry: Expiry, now: Instant) -> bool {
        let mut logged_at = self.logged_at.lock();
        let is_due = (logged_at.get(&expiry)).is_none_or(|&last| now - last >= LOG_INTERVAL);
        if is_due {
            logged_at.insert(expiry, now);
        }
        is_due
    }
}

#[test]
fn a_flood_of_one_cause_is_logged_rarely_and_hides_no_other() {
    let (expiries, start) = (Expiries::default(), Instant::now());
    let at = |seconds| start + Duration::from_secs(seconds);
    let logged = (0..25).filter(|&second| expiries.is_due(Expiry::Window, at(second)));
    assert_eq!(Vec::from_iter(logged), [0, 10, 20]);
    assert!(expiries.is_due(Expiry::Compacted, at(25)));
}

#[test]
fn a_cause_has_its_series_before_its_first_count() {
    let counts = Expiries::default().counts;
    let count = counts.get(&[("cause", "compacted")]).map(|it| it.get());
    assert_eq!(count, Some(0));
}
