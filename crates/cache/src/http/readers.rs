//! Counts how many clients have lately read the same thing, to tell shared answers from own ones.
//!
//! Reads count as the same if they begin at the same key. That holds for a fleet that copies a
//! collection, a namespace or a page of either, at any revision and under most selectors. It does not
//! hold for two nodes' pods. A wrong guess costs only time, since blocks are found by their records.

use std::collections::HashMap;

use parking_lot::Mutex;
use tidemark_mirror::ticks::{Ticks, seconds};
use xxhash_rust::xxh3::xxh3_64;

/// A key's count is forgotten when nobody has read from it for one to two of these.
const GENERATION: Ticks = seconds(10);

#[derive(Default)]
pub struct Readers(Mutex<Generations>);

/// By the hash of the first key.
#[derive(Default)]
struct Generations {
    newer: HashMap<u64, Count>,
    older: HashMap<u64, Count>,
}

#[derive(Clone, Copy, Default)]
struct Count {
    readers: usize,
    last_connection: Option<u64>,
}

impl Readers {
    /// Notes a read that begins at `key`, and returns the number of such readers. A client that asks
    /// again and again on one connection counts once.
    pub fn count(&self, key: &[u8], connection: u64) -> usize {
        let key = xxh3_64(key);
        let Generations { newer, older } = &mut *self.0.lock();
        // Halved, so that a trickle of readers never adds up to a crowd.
        let count = newer.entry(key).or_insert_with(|| {
            let earlier = older.get(&key).copied().unwrap_or_default();
            Count {
                readers: earlier.readers.div_ceil(2),
                ..earlier
            }
        });
        count.readers += usize::from(count.last_connection.replace(connection) != Some(connection));
        count.readers
    }

    pub fn tick(&self, now: Ticks) {
        if now.is_multiple_of(GENERATION) {
            let mut generations = self.0.lock();
            generations.older = std::mem::take(&mut generations.newer);
        }
    }
}

#[test]
fn readers_are_counted_by_their_first_key_and_forgotten_in_time() {
    let readers = Readers::default();
    let counts = [1, 1, 2, 3, 4].map(|connection| readers.count(b"/services/a", connection));
    assert_eq!(counts, [1, 1, 2, 3, 4]);
    assert_eq!(readers.count(b"/pods/a", 5), 1);
    readers.tick(GENERATION);
    assert_eq!(readers.count(b"/services/a", 6), 3);
    readers.tick(2 * GENERATION);
    readers.tick(3 * GENERATION);
    assert_eq!(readers.count(b"/services/a", 7), 1);
}
