//! The kinds that a cache is following.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tidemark_gateway::KindName;
use tidemark_mirror::{Report, foreign_topic, malformed_topic};

use super::Shown;

#[derive(Default)]
pub struct ShownKinds(RwLock<BTreeMap<KindName, Arc<Shown>>>);

/// Dropping it ends the kind's history, and takes it out again.
pub struct Entered<'a> {
    kinds: &'a ShownKinds,
    name: KindName,
}

impl ShownKinds {
    pub(in crate::gateway) fn get(&self, name: &KindName) -> Option<Arc<Shown>> {
        self.0.read().get(name).cloned()
    }

    pub(in crate::gateway) fn names(&self) -> Vec<KindName> {
        self.0.read().keys().cloned().collect()
    }

    pub(in crate::gateway) fn enter(&self, name: KindName, shown: Arc<Shown>) -> Entered<'_> {
        self.0.write().insert(name.clone(), shown);
        Entered { kinds: self, name }
    }

    /// Counts the clients' watchers, given those of the mirror, which include each kind's follower.
    pub fn watchers(&self, of_mirror: usize) -> usize {
        let kinds = self.0.read();
        let of_kinds: usize = kinds
            .values()
            .map(|kind| kind.replica.history.cursors())
            .sum();
        of_mirror.saturating_sub(kinds.len()) + of_kinds
    }

    /// The kind that has been [stalled](super::lag::Lag::step) for longest, and for how long.
    pub fn longest_stall(&self) -> Option<(Duration, String)> {
        let kinds = self.0.read();
        let stalls =
            (kinds.iter()).filter_map(|(name, kind)| Some(((*kind.stalled_since.lock())?, name)));
        stalls
            .min()
            .map(|(since, name)| (since.elapsed(), name.0.to_string()))
    }

    /// Makes the mirror's report count what is served. How a value is stored matters to no reader.
    pub fn amend(&self, report: &mut Report) {
        report.watchers = self.watchers(report.watchers);
        report.stalled_kind = self.longest_stall().map(|(_, resource)| resource);
        for kind in self.0.read().values() {
            let (view, collection) = (
                kind.replica.history.view(),
                &kind.replica.catalog.collections()[0],
            );
            report.malformed_values += view.indexes.all_keys(malformed_topic(collection)).count();
            report.foreign_values += view.indexes.all_keys(foreign_topic(collection)).count();
        }
    }
}

impl Drop for Entered<'_> {
    fn drop(&mut self) {
        if let Some(shown) = self.kinds.0.write().remove(&self.name) {
            shown.end();
            shown.has_stopped.cancel();
        }
    }
}
