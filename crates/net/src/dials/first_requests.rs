//! Counts the requests that were waiting for a connection when it became ready. Each of those had dialled.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

/// A client sends them at once, but a busy server may read some of them much later than the first.
const READS_WITHIN: Duration = Duration::from_secs(2);
/// Heartbeats come at any time, and a late one made no dial.
const WRITES_WITHIN: Duration = Duration::from_millis(100);

/// The count of one connection. It only rises.
pub(crate) type FirstRequests = Arc<AtomicU32>;

pub(crate) struct RequestCounter {
    count: FirstRequests,
    first: Option<Instant>,
}

impl RequestCounter {
    pub fn new(count: FirstRequests) -> Self {
        Self { count, first: None }
    }

    /// Call for each request. Only those that are `open` together count, since a watch that follows
    /// its list made no dial. Returns whether further requests could count.
    pub fn count(&mut self, now: Instant, open: usize, is_read: bool) -> bool {
        let limit = if is_read { READS_WITHIN } else { WRITES_WITHIN };
        let is_early = now - *self.first.get_or_insert(now) < limit;
        if is_early {
            self.count.fetch_max(open as u32, Relaxed);
        }
        is_early
    }
}
