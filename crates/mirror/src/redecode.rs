//! Brings what was decoded under one catalog in line with another, when collections come or go.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_history::{History, KeyRange};
use tidemark_kube::{Catalog, Collection};

use crate::index::{Event, Index, Record, Snapshot, admit_as, group_of};

/// The way from one catalog to another, which is nearly always the same one.
#[derive(Clone, Copy)]
pub struct Redecoder<'a> {
    pub from: &'a Arc<Catalog>,
    pub to: &'a Arc<Catalog>,
}

impl Redecoder<'_> {
    pub fn record(self, record: Arc<Record>) -> Arc<Record> {
        match self.concerns(&record) {
            true => admit_as(self.to, (&*record).into(), record.value.clone()),
            false => record,
        }
    }

    /// The event under the new catalog, which `index` must have, if that makes a difference.
    pub fn event(self, index: &Index, event: &Event) -> Option<Event> {
        self.concerns(&event.record).then(|| {
            let previous = event.previous.clone().map(|old| self.record(old));
            Event::new(index, self.record(event.record.clone()), previous)
        })
    }

    /// It costs only as much as the collections that differ hold.
    pub fn state(self, state: &mut Snapshot, index: &mut Index) {
        let changed = missing_from(self.to, self.from).chain(missing_from(self.from, self.to));
        let records = changed.flat_map(|it| state.range(&KeyRange::prefix(it.prefix.as_bytes())));
        // A new collection may cover the keys of an old one, so each key is taken once.
        let records =
            BTreeMap::from_iter(records.map(|record| (record.key.clone(), record.clone())));
        for (key, old) in &records {
            index.change(Some(old), &Record::tombstone(key.clone(), old.mod_revision));
        }
        index.catalog = self.to.clone();
        for (key, old) in records {
            let new = self.record(old);
            index.change(None, &new);
            state.set(&key, Some(new));
        }
    }

    /// Publishes `history` under the new catalog. The watchers of collections that it lacks are ended.
    pub fn history(self, history: &mut History<Index>) {
        let (mut state, mut index) = (
            history.draft().head.clone(),
            history.draft().indexes.clone(),
        );
        self.state(&mut state, &mut index);
        history.revise(state, index, |index, event| self.event(index, event));
        let gone = Vec::from_iter(missing_from(self.to, self.from).map(group_of));
        history.orphan(|group| gone.contains(&group));
    }

    fn concerns(self, record: &Record) -> bool {
        let id_in = |catalog: &Catalog| catalog.collection_of(&record.key).map(|it| it.id);
        !Arc::ptr_eq(self.from, self.to) && id_in(self.from) != id_in(self.to)
    }
}

/// The collections of `other` that `catalog` lacks.
fn missing_from<'a>(
    catalog: &'a Catalog,
    other: &'a Catalog,
) -> impl Iterator<Item = &'a Collection> {
    let collections = other.collections().iter().map(|it| &**it);
    collections.filter(|it| catalog.get(it.id).is_none())
}
