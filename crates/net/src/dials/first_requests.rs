//! Counts the requests that were waiting for a connection when it became ready. Each of those had dialled.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

/// A client sends them at once. A later request is a heartbeat or has waited out a backoff, and made no dial.
const AT_ONCE: Duration = Duration::from_millis(100);
/// A client that is short of processor time can take this long from its first read to its last.
/// Stock clients back off for longer.
const READS_AT_ONCE: Duration = Duration::from_millis(500);

/// The count of one connection. It only rises.
pub(crate) type FirstRequests = Arc<AtomicU32>;

pub(crate) struct RequestCounter {
    count: FirstRequests,
    first: Option<Instant>,
    /// When the client was found to have acknowledged our settings. A busy server may read some of the
    /// requests much later than the first, but not much later than that.
    acknowledged: Option<Instant>,
    latest: Option<Instant>,
    reads: usize,
    has_write: bool,
}

impl RequestCounter {
    pub fn new(count: FirstRequests) -> Self {
        Self {
            count,
            first: None,
            acknowledged: None,
            latest: None,
            reads: 0,
            has_write: false,
        }
    }

    pub fn note_acknowledgement(&mut self, now: Instant) {
        self.acknowledged.get_or_insert(now);
    }

    /// Call for each request. Only those that are `open` together count, since a watch that follows
    /// its list made no dial. Returns whether further requests could count.
    pub fn count(&mut self, now: Instant, open: usize, is_read: bool) -> bool {
        let is_recent = |then: Instant| now - then < AT_ONCE;
        let takes_reads = now - *self.first.get_or_insert(now) < READS_AT_ONCE
            || self.acknowledged.is_none_or(is_recent);
        if takes_reads && (is_read || self.latest.is_none_or(is_recent)) {
            self.latest = Some(now);
            self.reads += usize::from(is_read);
            // A heartbeat that has dialled with the watches can be over before the last of them comes.
            let has_lost_write = self.has_write && open == self.reads && open > 1;
            self.has_write |= !is_read;
            (self.count).fetch_max(open as u32 + u32::from(has_lost_write), Relaxed);
        }
        takes_reads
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

#[test]
fn a_slow_clients_watches_count_and_so_does_a_heartbeat_that_came_with_them() {
    let count_of = |requests: &[(u64, usize, bool)]| {
        let (count, start) = (FirstRequests::default(), Instant::now());
        let mut counter = RequestCounter::new(count.clone());
        counter.note_acknowledgement(start);
        for &(millis, open, is_read) in requests {
            counter.count(start + Duration::from_millis(millis), open, is_read);
        }
        count.load(Relaxed)
    };
    assert_eq!(
        count_of(&[(0, 1, true), (300, 2, true), (301, 3, false)]),
        3
    );
    assert_eq!(count_of(&[(0, 1, false), (50, 1, true), (51, 2, true)]), 3);
    let later_heartbeat = [(0, 1, true), (1, 2, true), (300, 3, false)];
    assert_eq!(count_of(&later_heartbeat), 2);
    let one_by_one = [(0, 1, true), (5, 1, false), (10, 1, true)];
    assert_eq!(count_of(&one_by_one), 1);
}
