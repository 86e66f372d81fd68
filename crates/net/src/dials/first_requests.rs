//! Counts the requests that were waiting for a connection when it became ready. Each of those had dialled.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

/// A client sends them at once. A later request is a heartbeat or has waited out a backoff, and made no dial.
const AT_ONCE: Duration = Duration::from_millis(100);

/// The count of one connection. It only rises.
pub(crate) type FirstRequests = Arc<AtomicU32>;

pub(crate) struct RequestCounter {
    count: FirstRequests,
    first: Option<Instant>,
    /// When the client was found to have acknowledged our settings. A busy server may read some of the
    /// requests much later than the first, but not much later than that.
    acknowledged: Option<Instant>,
}

impl RequestCounter {
    pub fn new(count: FirstRequests) -> Self {
        Self {
            count,
            first: None,
            acknowledged: None,
        }
    }

    pub fn note_acknowledgement(&mut self, now: Instant) {
        self.acknowledged.get_or_insert(now);
    }

    /// Call for each request. Only those that are `open` together count, since a watch that follows
    /// its list made no dial. Returns whether further requests could count.
    pub fn count(&mut self, now: Instant, open: usize, is_read: bool) -> bool {
        let is_recent = |then: Instant| now - then < AT_ONCE;
        let is_early = is_recent(*self.first.get_or_insert(now))
            || (is_read && self.acknowledged.is_none_or(is_recent));
        if is_early {
            self.count.fetch_max(open as u32, Relaxed);
        }
        is_early
    }
}

#[test]
fn a_request_that_a_busy_server_reads_late_counts_but_one_that_was_sent_late_does_not() {
    let (count, start) = (FirstRequests::default(), Instant::now());
    let at = |millis| start + Duration::from_millis(millis);
    let mut counter = RequestCounter::new(count.clone());
    counter.count(at(0), 1, true);
    counter.count(at(700), 2, true);
    counter.note_acknowledgement(at(700));
    assert!(counter.count(at(701), 3, true));
    assert!(!counter.count(at(900), 4, true));
    assert_eq!(count.load(Relaxed), 3);
}
