//! The live keys at one revision.

use std::ops::Range;
use std::sync::Arc;

use crate::{Iter, KeyRange, Record, Revision, Tree};

/// About twice the reads from memory that a core can have under way.
const KEYS_IN_STEP: usize = 32;

/// Every live key at one revision. Cloning is O(1).
pub struct Snapshot<N = ()> {
    /// The revision that the contents are exact at.
    pub revision: Revision,
    /// Sorted by key, without tombstones.
    records: Tree<Arc<Record<N>>>,
    bytes: usize,
}

impl<N> Clone for Snapshot<N> {
    fn clone(&self) -> Self {
        Self {
            records: self.records.clone(),
            ..*self
        }
    }
}

impl<N> Snapshot<N> {
    /// Loads live records that arrive in ascending key order.
    pub fn from_sorted(
        revision: Revision,
        records: impl IntoIterator<Item = Arc<Record<N>>>,
    ) -> Self {
        let mut bytes = 0;
        let records = records
            .into_iter()
            .inspect(|record| bytes += record.bytes())
            .collect();
        Self {
            revision,
            records,
            bytes,
        }
    }

    /// Roughly the memory that the records hold.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Every record, in key order, for access by position.
    pub fn records(&self) -> &Tree<Arc<Record<N>>> {
        &self.records
    }

    /// The live version of a key.
    pub fn get(&self, key: &[u8]) -> Option<&Arc<Record<N>>> {
        self.find(key).1
    }

    /// The live version of each key. Faster than [`Snapshot::get`] on each.
    pub fn get_each<'k>(
        &self,
        keys: impl IntoIterator<Item = &'k [u8]>,
    ) -> impl Iterator<Item = Option<&Arc<Record<N>>>> {
        let mut keys = keys.into_iter();
        let groups = std::iter::from_fn(move || {
            let group: Vec<_> = keys.by_ref().take(KEYS_IN_STEP).collect();
            (!group.is_empty()).then(|| self.records.find_each(&group, |record| &record.key))
        });
        groups.flatten()
    }

    /// Where the keys of `range` stand in [`Snapshot::records`]. Its length counts them.
    pub fn positions(&self, range: &KeyRange) -> Range<usize> {
        let start = self.find(&range.start).0;
        let end = range
            .end
            .as_ref()
            .map_or(self.records.len(), |end| self.find(end).0);
        start..end.max(start)
    }

    /// The records of `range`, in key order.
    pub fn range(&self, range: &KeyRange) -> Iter<'_, Arc<Record<N>>> {
        self.records.slice(self.positions(range))
    }

    /// Gives `key` this version, or none, and returns the one that it had.
    pub fn set(&mut self, key: &[u8], version: Option<Arc<Record<N>>>) -> Option<Arc<Record<N>>> {
        let (position, found) = self.find(key);
        let exists = found.is_some();
        self.bytes += version.as_ref().map_or(0, |new| new.bytes());
        let replaced = match version {
            Some(record) if exists => self.records.replace(position, record),
            None if exists => self.records.remove(position),
            Some(record) => {
                self.records.insert(position, record);
                return None;
            }
            None => return None,
        };
        self.bytes -= replaced.bytes();
        Some(replaced)
    }

    fn find(&self, key: &[u8]) -> (usize, Option<&Arc<Record<N>>>) {
        let (position, next) = self.records.search_cold(
            |record| record.key.last().copied().unwrap_or(0),
            |record| *record.key < *key,
        );
        (position, next.filter(|record| *record.key == *key))
    }
}
