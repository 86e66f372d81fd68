//! What the mirror counts.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

/// Totals since the process started.
pub struct Metrics {
    /// Seconds that reads spent at the barrier.
    pub barrier_wait: Histogram,
    /// Revision probes begun.
    pub probes: Counter,
    /// Changes applied.
    pub events: Counter,
    /// The memory of the versions that those changes replaced.
    pub replaced_bytes: Counter,
    /// Complete copies taken from upstream.
    pub refills: Counter,
    /// Slices fetched for readers.
    pub slice_joins: Counter,
    /// Older events fetched for resuming clients.
    pub backfilled: Counter,
    /// Fetches of an old state, for the late pages of a list.
    pub old_states: Counter,
    /// Times that the upstream watch was reopened.
    pub feed_moves: Counter,
    /// Keys of its copies that other caches have sent.
    pub keys_from_peers: Counter,
    /// Those that it has read upstream, even if another cache sent them first.
    pub keys_from_store: Counter,
    /// Bytes of copies and of older events that other caches have sent.
    pub received_from_peers: Counter,
    /// The same that it has sent them.
    pub sent_to_peers: Counter,
    /// Copies from other caches that differed from etcd.
    pub wrong_copies: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            barrier_wait: Histogram::new(exponential_buckets(0.000_25, 2.0, 17)),
            probes: Counter::default(),
            events: Counter::default(),
            replaced_bytes: Counter::default(),
            refills: Counter::default(),
            slice_joins: Counter::default(),
            backfilled: Counter::default(),
            old_states: Counter::default(),
            feed_moves: Counter::default(),
            keys_from_peers: Counter::default(),
            keys_from_store: Counter::default(),
            received_from_peers: Counter::default(),
            sent_to_peers: Counter::default(),
            wrong_copies: Counter::default(),
        }
    }
}
