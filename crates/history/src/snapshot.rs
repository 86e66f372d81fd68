//! The live keys at one revision.

use std::cmp::Ordering;
use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::tree::CopiedPath;
use crate::{Iter, KeyRange, Record, Revision, Tree};

/// About twice the reads from memory that a core can have under way.
const KEYS_IN_STEP: usize = 32;
/// Walking further than this costs more than a search from the root.
const MAX_STEPS_FROM_FINGER: usize = 10;
/// Comparing this many addresses is quicker than a search, which waits for each key that it reads.
const MAX_SCANNED: usize = 256;

/// Every live key at one revision. Cloning is O(1).
pub struct Snapshot<N = ()> {
    /// The revision that the contents are exact at.
    pub revision: Revision,
    /// Sorted by key, without tombstones.
    records: Tree<Arc<Record<N>>>,
    bytes: usize,
    /// Where the next key to be looked up is expected. It is only a hint, and is always checked.
    finger: Option<usize>,
}

/// Where a key is in some snapshot, or would be. Dropping it can take as long as a change.
pub struct Place<N = ()> {
    /// At or next to the key's own position.
    pub position: usize,
    path: Option<CopiedPath<Arc<Record<N>>>>,
}

impl<N> Clone for Snapshot<N> {
    fn clone(&self) -> Self {
        Self {
            records: self.records.clone(),
            finger: None,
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
            finger: None,
        }
    }

    /// The same on all cores.
    pub fn from_sorted_slice(revision: Revision, records: &[&Arc<Record<N>>]) -> Self
    where
        N: Send + Sync,
    {
        let bytes = AtomicUsize::new(0);
        let records = Tree::from_parts(records.len(), |positions| {
            let part = records[positions].iter().copied();
            bytes.fetch_add(part.clone().map(|it| it.bytes()).sum(), Relaxed);
            part.cloned()
        });
        Self {
            revision,
            records,
            bytes: bytes.into_inner(),
            finger: None,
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
        self.find_each(keys).map(|(_, record)| record)
    }

    /// For each key, a position at or next to where it is or would be, for [`History::point_at`].
    ///
    /// [`History::point_at`]: crate::History::point_at
    pub fn locate_each<'k>(
        &self,
        keys: impl IntoIterator<Item = &'k [u8]>,
    ) -> impl Iterator<Item = usize> {
        self.find_each(keys).map(|(position, _)| position)
    }

    /// Does the part of changing each key that needs no order, for [`History::expect_changes`].
    ///
    /// [`History::expect_changes`]: crate::History::expect_changes
    pub fn places_of<'k>(
        &self,
        keys: impl IntoIterator<Item = &'k [u8]>,
    ) -> impl Iterator<Item = Place<N>> {
        self.locate_each(keys).map(|position| Place {
            position,
            path: self.records.copy_path(position),
        })
    }

    fn find_each<'k>(
        &self,
        keys: impl IntoIterator<Item = &'k [u8]>,
    ) -> impl Iterator<Item = (usize, Option<&Arc<Record<N>>>)> {
        let mut keys = keys.into_iter();
        let groups = std::iter::from_fn(move || {
            let group: Vec<_> = keys.by_ref().take(KEYS_IN_STEP).collect();
            (!group.is_empty()).then(|| self.records.find_each(&group, |record| &record.key))
        });
        groups.flatten()
    }

    /// Where the keys of `range` stand in [`Snapshot::records`]. Its length counts them.
    pub fn positions(&self, range: &KeyRange) -> Range<usize> {
        let (start, first) = self.find(&range.start);
        if range.single_key().is_some() {
            return start..start + usize::from(first.is_some());
        }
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

    /// Takes out the records at `positions`, whose [`Record::bytes`] add up to `bytes`.
    pub(crate) fn remove_range(&mut self, positions: Range<usize>, bytes: usize) {
        self.records.remove_range(positions);
        self.bytes -= bytes;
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

    /// Puts `new` in the place of `old`, an earlier version of its key. Returns whether `old` was here.
    pub fn replace(&mut self, old: &Arc<Record<N>>, new: &Arc<Record<N>>) -> bool {
        let is_old = |record| Arc::ptr_eq(record, old);
        let position = if self.records.len() <= MAX_SCANNED {
            self.records.iter().position(is_old)
        } else {
            let (position, found) = self.find(&old.key);
            found.is_some_and(is_old).then_some(position)
        };
        if let Some(position) = position {
            self.records.replace(position, new.clone());
            self.bytes = self.bytes + new.bytes() - old.bytes();
        }
        position.is_some()
    }

    pub(crate) fn point_at(&mut self, position: Option<usize>) {
        self.finger = position;
    }

    /// An edit at `position` will increment these counts in turn. Plain reads first let the waits overlap.
    pub(crate) fn warm_leaf(&self, position: usize) {
        let (leaf, _) = self.records.leaf_at(position);
        black_box(leaf.iter().fold(0, |all, it| all ^ Arc::strong_count(it)));
    }

    pub(crate) fn expect_changes(&mut self, places: &mut [Place<N>]) {
        for Place { position, path } in &mut *places {
            if let Some(path) = path {
                self.records.take_path(*position, path);
            }
        }
        let positions = places.iter().map(|place| place.position);
        self.records.warm(positions, last_key_byte);
    }

    /// Like [`Snapshot::find`], if `key` belongs within a few steps of `position`.
    fn find_near(&self, key: &[u8], position: usize) -> Option<(usize, Option<&Arc<Record<N>>>)> {
        // Whether the record before `position` is known to be below the key, or the one after it above.
        let (mut position, mut is_rising, mut is_falling) =
            (position.min(self.records.len()), false, false);
        for _ in 0..MAX_STEPS_FROM_FINGER {
            let record = self.records.get(position);
            match record.map_or(Ordering::Greater, |record| (*record.key).cmp(key)) {
                Ordering::Equal => return Some((position, record)),
                Ordering::Less if is_falling => return Some((position + 1, None)),
                Ordering::Less => (position, is_rising) = (position + 1, true),
                Ordering::Greater if is_rising || position == 0 => return Some((position, None)),
                Ordering::Greater => (position, is_falling) = (position - 1, true),
            }
        }
        None
    }

    /// The first position whose key is not below `key`, and the record there if it has that key.
    fn find(&self, key: &[u8]) -> (usize, Option<&Arc<Record<N>>>) {
        if let Some(found) = self.finger.and_then(|finger| self.find_near(key, finger)) {
            return found;
        }
        let is_before = |record: &Arc<Record<N>>| *record.key < *key;
        let (position, next) = self.records.search_cold(last_key_byte, is_before);
        (position, next.filter(|record| *record.key == *key))
    }
}

fn last_key_byte<N>(record: &Arc<Record<N>>) -> u8 {
    record.key.last().copied().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_finger_changes_what_is_found(count in 0..60u8, key in 0..130u8, finger in 0..70usize) {
            let record = |number: u8| Arc::new(Record::<()>::tombstone([2 * number + 1].into(), Revision(1)));
            let mut snapshot = Snapshot::from_sorted(Revision(1), (0..count).map(record));
            let found = |snapshot: &Snapshot| {
                let (position, record) = snapshot.find(&[key]);
                (position, record.cloned())
            };
            let expected = found(&snapshot);
            let located = snapshot.locate_each([&[key][..]]).next().unwrap();
            prop_assert!(located.abs_diff(expected.0) <= 1);
            snapshot.point_at(Some(finger));
            prop_assert_eq!(found(&snapshot), expected);
        }
    }
}
