//! The postings of labels that a burst has put off, since all readers would wait for them.
//!
//! Until the ingest has time for them, such a key keeps the labels' postings that it had, and is on
//! [`many_labels_topic`](super::many_labels_topic). So it is a candidate for any label's selector.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidemark_history::{Key, Topic, Tree};

/// One key whose postings are not those of its value. The topics are sorted.
#[derive(Clone)]
pub struct Pending {
    pub key: Key,
    pub posted: Arc<[Topic]>,
    pub wanted: Arc<[Topic]>,
}

/// Sorted by key.
#[derive(Clone, Default)]
pub struct Backlog(Tree<Pending>);

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Its key must not be there.
    pub fn add(&mut self, pending: Pending) {
        let position = self.0.partition_point(|it| it.key < pending.key);
        self.0.insert(position, pending);
    }

    /// Takes out the first entry among `keys`.
    pub fn take_in(&mut self, keys: &RangeInclusive<&[u8]>) -> Option<Pending> {
        let (position, first) = self.0.search(|it| *it.key < **keys.start());
        let is_among = first.is_some_and(|it| *it.key <= **keys.end());
        is_among.then(|| self.0.remove(position))
    }

    pub fn take_first(&mut self) -> Option<Pending> {
        (!self.is_empty()).then(|| self.0.remove(0))
    }
}
