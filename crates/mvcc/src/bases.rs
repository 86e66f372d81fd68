//! The bases that a transaction in a log of 0.6.0 may name.
//!
//! This table is replicated state, so all members take or refuse a packed transaction alike. It only
//! serves to read those: nothing is packed against it, and no applied value needs it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_history::{Base, BaseId, KeyRange, Snapshot};

use crate::Rebase;

/// Logs of 0.6.0 were applied with this limit, so it must never change.
const MAX_DIRECTORIES: usize = 1024;

/// The base of each directory that has one. Cloning is O(1).
#[derive(Clone, Default)]
pub struct Bases(Arc<Table>);

#[derive(Default)]
struct Table {
    by_directory: BTreeMap<Bytes, Base>,
    by_id: BTreeMap<BaseId, Base>,
}

impl Bases {
    /// The command that empties a base which still holds a client's bytes, if there is one. A member
    /// of 0.6.0 never replaces an empty base.
    pub fn next_erasure(&self) -> Option<Rebase> {
        let mut all = self.0.by_directory.iter();
        let (directory, base) = all.find(|(_, base)| !base.text().is_empty())?;
        Some(Rebase {
            directory: directory.clone(),
            text: Bytes::new(),
            replaces: Some(base.id()),
        })
    }

    pub(crate) fn find(&self, id: BaseId) -> Option<&Base> {
        self.0.by_id.get(&id)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Bytes, Base)> {
        let all = self.0.by_directory.iter();
        all.map(|(directory, base)| (directory.clone(), base.clone()))
    }

    pub(crate) fn rebase(&mut self, rebase: &Rebase) {
        let current = self.0.by_directory.get(&rebase.directory);
        let has_room = current.is_some() || self.0.by_directory.len() < MAX_DIRECTORIES;
        if has_room && current.map(Base::id) == rebase.replaces {
            let directory = Bytes::copy_from_slice(&rebase.directory);
            *self = self
                .iter()
                .chain([(directory, Base::new(&rebase.text))])
                .collect();
        }
    }

    /// Retires the bases of the directories that have no key in `head`.
    pub(crate) fn retire_unused(&mut self, head: &Snapshot) {
        let is_used = |(directory, _): &(Bytes, Base)| {
            !head.positions(&KeyRange::prefix(directory)).is_empty()
        };
        *self = self.iter().filter(is_used).collect();
    }
}

impl FromIterator<(Bytes, Base)> for Bases {
    /// The last base of each directory counts.
    fn from_iter<T: IntoIterator<Item = (Bytes, Base)>>(bases: T) -> Self {
        let mut by_directory = BTreeMap::new();
        by_directory.extend(bases);
        let by_id = (by_directory.values()).map(|base: &Base| (base.id(), base.clone()));
        Self(Arc::new(Table {
            by_id: by_id.collect(),
            by_directory,
        }))
    }
}
