//! Remembers where each collection last changed among the events that have left the window.
//!
//! A watch from before the window misses nothing if none of those events were in its collection.
//! So the watcher of an idle collection can resume from a revision of any age.

use std::collections::BTreeMap;

use tidemark_history::Revision;
use tidemark_kube::Collection;

use crate::index::{View, group_of};

/// It describes one unbroken run of the window, and must be cleared before another is published.
#[derive(Default)]
pub struct Trimmed {
    /// For each collection, by its group: the lowest revision such that the trimmed events include
    /// none of the collection after it, and at most one in it.
    quiet_from: BTreeMap<u64, Revision>,
}

impl Trimmed {
    /// Call before publishing a view in which `view`'s events up to `floor` are gone.
    pub fn note(&mut self, view: &View, floor: Revision) {
        let catalog = &view.indexes.catalog;
        // Nothing is known of a collection from before it was first seen here.
        let known = catalog.collections().iter().map(|collection| {
            let group = group_of(collection);
            let from = self.quiet_from.get(&group);
            (group, from.copied().unwrap_or(view.floor + 1))
        });
        self.quiet_from = known.collect();
        let mut previous = BTreeMap::new();
        for event in view.events(view.floor, floor) {
            if let Some(group) = catalog
                .collection_of(&event.record.key)
                .map(|it| group_of(it))
            {
                let is_first = previous.insert(group, event.revision) != Some(event.revision);
                let from = event.revision + i64::from(!is_first);
                self.quiet_from.insert(group, from);
            }
        }
    }

    pub fn is_quiet_from(&self, collection: &Collection, revision: Revision) -> bool {
        let from = self.quiet_from.get(&group_of(collection));
        from.is_some_and(|&from| from <= revision)
    }
}
