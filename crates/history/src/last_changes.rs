//! Remembers when each topic last changed, for longer than the window keeps the events.
//!
//! A reader whose topic has not changed since its revision can resume from it, however old it is.

use std::collections::HashMap;

use crate::{Revision, Topic};

/// About 9 MB. It is more than the nodes of the largest fleets.
const MAX_TOPICS: usize = 1 << 18;

/// For each topic, a revision at or above its last change. No topic's answer depends on when another
/// changed, because a caller could learn from that about objects that it may not read.
#[derive(Clone)]
pub struct LastChanges {
    /// Nothing is known of the changes up to here.
    known_from: Revision,
    revisions: HashMap<Topic, Revision>,
}

impl LastChanges {
    /// It is to be told of every change after `known_from`.
    pub fn new(known_from: Revision) -> Self {
        Self {
            known_from,
            revisions: HashMap::new(),
        }
    }

    /// Notes a change. When there are too many topics, the older half is forgotten.
    pub fn note(&mut self, topic: Topic, revision: Revision) {
        let last = self.revisions.entry(topic).or_insert(revision);
        *last = revision.max(*last);
        if self.revisions.len() > MAX_TOPICS {
            let mut all = Vec::from_iter(self.revisions.values().copied());
            let median = *all.select_nth_unstable(MAX_TOPICS / 2).1;
            self.known_from = self.known_from.max(median);
            self.revisions.retain(|_, last| *last > median);
        }
    }

    /// Nothing is known of the changes up to this revision.
    pub fn known_from(&self) -> Revision {
        self.known_from
    }

    /// Each topic that has changed since, and when it last did, in no order.
    pub fn iter(&self) -> impl Iterator<Item = (Topic, Revision)> {
        self.revisions.iter().map(|(topic, last)| (*topic, *last))
    }

    /// A revision after which `topic` has not changed.
    pub fn of(&self, topic: Topic) -> Revision {
        let last = self.revisions.get(&topic).copied();
        last.unwrap_or_default().max(self.known_from)
    }
}

#[test]
fn a_forgotten_topic_never_seems_quieter_than_it_was() {
    let mut changes = LastChanges::new(Revision(5));
    assert_eq!(changes.of(Topic(0)), Revision(5));
    let last = 2 * MAX_TOPICS as u64;
    (10..=last).for_each(|nth| changes.note(Topic(nth), Revision(nth as i64)));
    assert!(changes.revisions.len() <= MAX_TOPICS);
    assert!((10..=last).all(|nth| changes.of(Topic(nth)) >= Revision(nth as i64)));
    assert_eq!(changes.of(Topic(last - 9)), Revision(last as i64 - 9));
}
