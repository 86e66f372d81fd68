//! Remembers when things last changed among the events that have left the window, so that a reader
//! which none of them concerned can resume from a revision of any age.

use crate::{Event, KeyRange, LastChanges, Revision, Topic};

/// What is known of the keys' forgotten events. A key that exists tells of its own last change.
pub struct Forgotten {
    /// Nothing is known of the events up to here.
    pub known_from: Revision,
    directories: LastChanges,
    deleted_keys: LastChanges,
}

impl Forgotten {
    /// It is to be told of every event after `known_from` that is forgotten.
    pub fn new(known_from: Revision) -> Self {
        Self {
            known_from,
            directories: LastChanges::new(known_from),
            deleted_keys: LastChanges::new(known_from),
        }
    }

    /// Notes an event that is leaving the window.
    pub fn note<N>(&mut self, event: &Event<N>) {
        let key = &event.record.key;
        Topic::of_directories(key).for_each(|topic| self.directories.note(topic, event.revision));
        if event.record.is_tombstone() {
            (self.deleted_keys).note(Topic::of_name(key), event.revision);
        }
    }

    /// A revision at or above the last forgotten event in `keys`. For a single key, only its
    /// deletion counts.
    pub fn last_in(&self, keys: &KeyRange) -> Revision {
        let changes = match keys.single_key() {
            Some(_) => &self.deleted_keys,
            None => &self.directories,
        };
        changes.of(Topic::of_range(keys))
    }
}
