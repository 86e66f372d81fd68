//! Remembers where each collection and each owner's objects last changed, among the events that have
//! left the window.
//!
//! A watch from before the window misses nothing if none of those events concerned it. So the watcher
//! of an idle collection, namespace, object or node can resume from a revision of any age.

use std::collections::HashMap;

use tidemark_history::{LastChanges, Revision, Topic};
use tidemark_kube::{Collection, Read};

use crate::index::{View, group_of, malformed_topic};
use crate::selection::sole_owner;

/// It describes one unbroken run of the window, and must be cleared before another is published.
#[derive(Default)]
pub struct Trimmed {
    /// For each topic, the lowest revision such that the trimmed events include none on the topic
    /// after it, and at most one in it. `None` until something is trimmed.
    quiet_from: Option<LastChanges>,
}

impl Trimmed {
    /// Call before publishing a view in which `view`'s events up to `floor` are gone.
    pub fn note(&mut self, view: &View, floor: Revision) {
        let quiet_from = (self.quiet_from).get_or_insert_with(|| LastChanges::new(view.floor + 1));
        let mut previous = HashMap::new();
        for event in view.events(view.floor, floor) {
            let (key, revision) = (&event.record.key, event.revision);
            let Some(collection) = view.indexes.catalog.collection_of(key) else {
                continue;
            };
            let mut topics = vec![topic_of(collection, None)];
            let versions = event.versions().filter_map(|it| it.note.as_ref());
            for version in versions.filter(|_| collection.owner_field().is_some()) {
                match version.owner(collection, key) {
                    Some(owner) => topics.push(topic_of(collection, Some(owner))),
                    // It could be anybody's, and so a second event in anybody's revision.
                    None => quiet_from.note(malformed_topic(collection), revision + 1),
                }
            }
            topics.dedup();
            for topic in topics {
                let is_second = previous.insert(topic, revision) == Some(revision);
                quiet_from.note(topic, revision + i64::from(is_second));
            }
        }
    }

    /// Call when the window, which begins at `floor`, gains these collections. Nothing was noted of
    /// their keys' earlier events.
    pub fn begin_collections(&mut self, added: &[&Collection], floor: Revision) {
        let Some(quiet_from) = &mut self.quiet_from else {
            return;
        };
        for collection in added {
            for topic in [topic_of(collection, None), malformed_topic(collection)] {
                quiet_from.note(topic, floor + 1);
            }
        }
    }

    /// See [`crate::source::Source::was_quiet_from`].
    pub fn is_quiet_from(&self, view: &View, read: &Read, revision: Revision) -> bool {
        let (collection, owner) = (read.collection(), sole_owner(&read.selector));
        let unreadable = owner.map(|_| malformed_topic(collection));
        let mut topics = unreadable.into_iter().chain([topic_of(collection, owner)]);
        (self.quiet_from.as_ref()).is_some_and(|from| topics.all(|it| from.of(it) <= revision))
            // A node must not learn whether the other objects of a namespace have changed.
            || owner.is_none() && view.was_quiet_in(&read.keys, revision)
    }
}

fn topic_of(collection: &Collection, owner: Option<&[u8]>) -> Topic {
    let whole = Topic(group_of(collection));
    owner.map_or(whole, |owner| whole.and(owner))
}
