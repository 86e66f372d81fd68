//! Remembers when things last changed among the events that have left the window, so that a reader
//! which none of them concerned can resume from a revision of any age.

use crate::{Event, KeyRange, LastChanges, Revision, Topic};

/// What is known of the keys' forgotten events. A key that exists tells of its own last change.
pub struct Forgotten {
    /// Nothing is known of the events up to here.
    pub known_from: Revision,
    directories: LastChanges,
    deleted_keys: LastChanges,
    /// The revisions that held several events of one directory or key.
    split: LastChanges,
}

impl Forgotten {
    /// It is to be told of every event after `known_from` that is forgotten.
    pub fn new(known_from: Revision) -> Self {
        Self {
            known_from,
            directories: LastChanges::new(known_from),
            deleted_keys: LastChanges::new(known_from),
            split: LastChanges::new(known_from),
        }
    }

    /// Notes an event that is leaving the window.
    pub fn note<N>(&mut self, event: &Event<N>) {
        let (key, revision) = (&event.record.key, event.revision);
        for topic in Topic::of_directories(key) {
            if self.directories.of(topic) == revision {
                self.split.note(topic, revision);
            }
            self.directories.note(topic, revision);
        }
        let name = Topic::of_name(key);
        let before = (event.previous.as_ref()).map(|previous| previous.mod_revision);
        if before.unwrap_or_else(|| self.deleted_keys.of(name)) == revision {
            self.split.note(name, revision);
        }
        if event.record.is_tombstone() {
            self.deleted_keys.note(name, revision);
        }
    }

    /// A revision at or above the last forgotten one that held several events in `keys`.
    pub fn last_split_in(&self, keys: &KeyRange) -> Revision {
        self.split.of(Topic::of_range(keys))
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
