//! Lets a storm of joins go before the large transfers that the same restart brings.
//!
//! Agents need little each, and are many. A cache can pace its own copy for its own agents, but only
//! their source sees that the agents of an edge wait behind another cache's copy.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// One turn of one stream that cuts this many joins shows a storm.
const JOINS: usize = 8;
/// A storm counts as over this long after such a turn. Until then a large transfer pauses for as long
/// after each block, so it slows down and never stops.
const PAUSE: Duration = Duration::from_millis(50);

/// When a storm of joins was last seen.
#[derive(Default)]
pub struct Rush(Mutex<Option<Instant>>);

impl Rush {
    pub fn note_turn(&self, joins: usize) {
        if joins >= JOINS {
            *self.0.lock() = Some(Instant::now());
        }
    }

    /// When a large transfer may send its next block, if not at once.
    pub fn next_block(&self) -> Option<Instant> {
        let (seen, now) = ((*self.0.lock())?, Instant::now());
        (now - seen < PAUSE).then_some(now + PAUSE)
    }
}
