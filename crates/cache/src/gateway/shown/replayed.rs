//! Turns a replay by kube-apiserver into events, each with the version that it replaced.
//! Nothing here touches a socket or a clock.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use tidemark_gateway::{Change, Version};
use tidemark_history::{Key, Revision};
use tidemark_mirror::{Event, Index, Record};

use super::admit::Admitter;

/// The changes of a replay, which do not yet say what they replaced.
pub struct Unlinked {
    /// A version or a tombstone for each, oldest first.
    records: Vec<Arc<Record>>,
}

/// What a replay has shown, for the matcher.
#[derive(Default)]
pub struct ShownVersions {
    pub admitted: Vec<Arc<Record>>,
    pub raw: Vec<Version>,
}

/// The versions that some keys had in the store at one revision.
pub struct VersionsAt {
    pub revision: Revision,
    pub versions: Vec<(Key, Option<Arc<Record>>)>,
}

impl Unlinked {
    /// Decodes `changes` on all cores.
    pub fn new(admitter: &Admitter, changes: Vec<Change>) -> (Self, ShownVersions) {
        let record = |Change {
                          version,
                          is_deletion,
                      }: &Change| match is_deletion {
            true => Arc::new(Record::tombstone(
                admitter.key(version),
                Revision(version.revision),
            )),
            false => admitter.unshared(version),
        };
        let records: Vec<_> = changes.par_iter().with_min_len(1024).map(record).collect();
        let deletions = changes.into_iter().filter(|it| it.is_deletion);
        let shown = ShownVersions {
            admitted: records
                .iter()
                .filter(|it| !it.is_tombstone())
                .cloned()
                .collect(),
            raw: deletions.map(|it| it.version).collect(),
        };
        (Self { records }, shown)
    }

    /// The keys that changed, each once.
    pub fn keys(&self) -> Vec<Key> {
        self.sort_out(Revision(0), &[]).1
    }

    /// The versions that changed keys had at `floor`, where the changes begin, as far as they are among
    /// those `read`. Then the keys for which they are not.
    pub fn sort_out(&self, floor: Revision, read: &[VersionsAt]) -> (Vec<Arc<Record>>, Vec<Key>) {
        let newest_first = self.records.iter().rev();
        let mut first_changes: HashMap<_, _> =
            newest_first.map(|it| (&it.key, it.mod_revision)).collect();
        let mut before = Vec::with_capacity(first_changes.len());
        for VersionsAt { revision, versions } in read.iter().filter(|it| floor <= it.revision) {
            for (key, version) in versions {
                if first_changes.get(key).is_some_and(|first| revision < first) {
                    first_changes.remove(key);
                    before.extend(version.clone());
                }
            }
        }
        (before, first_changes.into_keys().cloned().collect())
    }

    /// Drops the changes up to `revision`, and returns the revision of the last of them.
    pub fn drop_through(
        &mut self,
        shown: &mut ShownVersions,
        revision: Revision,
    ) -> Option<Revision> {
        shown.admitted.retain(|it| it.mod_revision > revision);
        shown.raw.retain(|it| it.revision > revision.0);
        let count = self
            .records
            .partition_point(|it| it.mod_revision <= revision);
        self.records
            .drain(..count)
            .next_back()
            .map(|it| it.mod_revision)
    }

    /// The events, given the versions that the changed keys had `before` them. `written` are any
    /// versions that are known to have been written in the replay's range. It gives `None` if either
    /// shows that the replay lacks a change.
    pub fn link<'a>(
        self,
        index: &Index,
        before: impl IntoIterator<Item = Arc<Record>>,
        mut written: impl Iterator<Item = &'a Arc<Record>>,
    ) -> Option<Vec<Event>> {
        let replayed: HashSet<_> = self
            .records
            .iter()
            .map(|it| (it.mod_revision, &it.key))
            .collect();
        written
            .all(|it| replayed.contains(&(it.mod_revision, &it.key)))
            .then_some(())?;
        let mut state: HashMap<_, _> = before.into_iter().map(|it| (it.key.clone(), it)).collect();
        let changes = self.records.into_iter().map(|record| {
            let previous = match record.is_tombstone() {
                true => Some(state.remove(&record.key)?),
                false => state.insert(record.key.clone(), record.clone()),
            };
            Some((record, previous))
        });
        let changes = changes
            .collect::<Option<Vec<_>>>()?
            .into_par_iter()
            .with_min_len(1024);
        Some(
            changes
                .map(|(record, previous)| Event::new(index, record, previous))
                .collect(),
        )
    }
}

#[test]
fn a_version_that_was_read_ahead_counts_only_from_the_floor_up_to_its_keys_first_change() {
    let key = |name: &str| Key::from(name.as_bytes());
    let version = |name, revision| Arc::new(Record::tombstone(key(name), Revision(revision)));
    let changes = [("a", 12), ("b", 13), ("c", 14), ("a", 15), ("d", 16)];
    let records = changes.map(|(name, at)| version(name, at)).into();
    let read = [
        (9, "c", Some(1)),
        (11, "b", Some(2)),
        (14, "a", Some(12)),
        (15, "d", None),
    ];
    let read = read.map(|(revision, name, written)| VersionsAt {
        revision: Revision(revision),
        versions: vec![(key(name), written.map(|at| version(name, at)))],
    });
    let (before, mut unread) = Unlinked { records }.sort_out(Revision(10), &read);
    unread.sort();
    assert_eq!(Vec::from_iter(before.iter().map(|it| &it.key)), [&key("b")]);
    assert_eq!(unread, [key("a"), key("c")]);
}
