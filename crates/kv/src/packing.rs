//! Packs a history's values in the background, once their watchers have had them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rayon::prelude::*;
use tidemark_history::{Base, Indexes, Origin, Reader, Record, Revision, View};

use crate::secrets::SECRETS;

/// A value is packed between one and two of these after it arrived.
const INTERVAL: Duration = Duration::from_millis(250);
/// Keys in further directories are packed with no base.
const MAX_DIRECTORIES: usize = 1024;
/// A base stays in memory while one value refers to it, so a directory takes a new one only when
/// it has seen this many times more values.
const REBASE_FACTOR: u64 = 16;
/// The base is chosen among this many. A long one has more in common with the others, but an outlier
/// would serve badly, so it is the one that is longer than two thirds of them.
const CANDIDATES: u64 = 15;

/// Runs until it is dropped. It keeps a thread busy, so run it on the threads for heavy work.
pub async fn keep_packed<I: Indexes>(history: Reader<I>) -> Infallible {
    keep_packed_by(Packer::default(), history).await
}

/// The same with a packer of the caller's.
pub async fn keep_packed_by<I: Indexes>(mut packer: Packer, history: Reader<I>) -> Infallible {
    let mut packed = None;
    loop {
        let noticed = history.view().revision();
        tokio::time::sleep(INTERVAL).await;
        let records = unvisited(&history.view(), &mut packed, noticed);
        for record in records {
            if let Some(record) = record.upgrade() {
                packer.pack(&record);
            }
            tokio::task::coop::consume_budget().await;
        }
    }
}

/// The records since `visited` and up to `through`, held weakly so that packing keeps nothing alive.
fn unvisited<I: Indexes>(
    view: &View<I>,
    visited: &mut Option<(Origin<I::Note>, Revision)>,
    through: Revision,
) -> Vec<Weak<Record<I::Note>>> {
    let mut records = Vec::new();
    let through = through.clamp(view.floor, view.revision());
    let after = match visited.replace((view.origin(), through)) {
        Some((origin, after)) if origin == view.origin() && after >= view.floor => after,
        _ => {
            records.extend(view.head.records().iter().map(Arc::downgrade));
            view.floor
        }
    };
    for event in view.events(after, through) {
        records.extend(
            event
                .previous
                .iter()
                .chain([&event.record])
                .map(Arc::downgrade),
        );
    }
    records
}

/// Chooses the bases that values are packed against.
///
/// A scan sends a value with its base, so a base comes only from the value's own directory, to
/// which the same rights apply.
pub struct Packer {
    directories: BTreeMap<Box<[u8]>, Directory>,
    outline: Outliner,
}

/// Makes the outline of a key's value.
type Outliner = fn(&[u8], &[u8]) -> Vec<u8>;

impl Default for Packer {
    fn default() -> Self {
        Self::outlining(|_, _| Vec::new())
    }
}

#[derive(Default)]
struct Directory {
    base: Base,
    seen: u64,
    rebased_at: u64,
    /// The last few values before the next base is due.
    candidates: Vec<Base>,
}

impl Directory {
    fn base_for(&mut self, value: &[u8]) -> Base {
        self.seen += 1;
        let due = self.rebased_at * REBASE_FACTOR;
        if self.seen + CANDIDATES > due {
            self.candidates.push(Base::new(value));
        }
        if self.seen >= due {
            let mut candidates = std::mem::take(&mut self.candidates);
            candidates.sort_by_key(|base| base.text().len());
            self.base = candidates.swap_remove(candidates.len() * 2 / 3);
            self.rebased_at = self.seen;
        }
        self.base.clone()
    }
}

impl Packer {
    /// A packer that keeps an outline with each value that it packs.
    pub fn outlining(outline: Outliner) -> Self {
        Self {
            directories: BTreeMap::new(),
            outline,
        }
    }

    /// Packs on all cores, and blocks meanwhile. Bases are chosen in order, so the number of cores
    /// has no bearing on the result.
    pub fn pack_all<'a>(&mut self, records: impl Iterator<Item = &'a Record>) {
        let chosen: Vec<_> = records
            .filter(|record| record.value.awaits_packing())
            .map(|record| (record, self.choose(&record.key, &record.value.read())))
            .collect();
        chosen.into_par_iter().for_each(|(record, base)| {
            let outline = |bytes: &[u8]| (self.outline)(&record.key, bytes);
            record.value.pack_with_outline(|_| base, outline);
        });
    }

    fn pack<N>(&mut self, record: &Record<N>) {
        let (key, outline) = (&record.key, self.outline);
        (record.value)
            .pack_with_outline(|bytes| self.choose(key, bytes), |bytes| outline(key, bytes));
    }

    fn choose(&mut self, key: &[u8], value: &[u8]) -> Base {
        let name = directory_of(key);
        // A base outlives the value that it was taken from, which a secret must not.
        if SECRETS.contains(key)
            || (self.directories.len() >= MAX_DIRECTORIES && !self.directories.contains_key(name))
        {
            return Base::default();
        }
        self.directories
            .entry(name.into())
            .or_default()
            .base_for(value)
    }
}

/// `/registry/pods/`, or for a kind in a group `/registry/example.com/widgets/`.
pub fn directory_of(key: &[u8]) -> &[u8] {
    let directories = || {
        key.split_inclusive(|&byte| byte == b'/')
            .filter(|it| it.ends_with(b"/"))
    };
    let is_in_group = directories().nth(2).is_some_and(|it| it.contains(&b'.'));
    let depth = if is_in_group { 4 } else { 3 };
    &key[..directories().take(depth).map(<[u8]>::len).sum()]
}

#[cfg(test)]
mod tests {

    use tidemark_history::{History, HistoryId, Snapshot, ValueRef};

    use super::*;

    fn text(key: &str) -> String {
        format!("{key} and what every value says; ").repeat(100)
    }

    fn record(key: &str, revision: i64) -> Arc<Record> {
        Arc::new(Record {
            value: text(key).as_bytes().into(),
            version: 1,
            ..Record::tombstone(key.as_bytes().into(), Revision(revision))
        })
    }

    fn holding(record: &Arc<Record>) -> History {
        let state = Snapshot::from_sorted(record.mod_revision, [record.clone()]);
        History::new(HistoryId(1), state, ())
    }

    /// The text of its base, if it is packed.
    fn base_of(record: &Record) -> Option<String> {
        let key = str::from_utf8(&record.key).unwrap();
        assert_eq!(*record.value.read(), *text(key).as_bytes());
        ValueRef::Value(&record.value)
            .if_packed(|packed| str::from_utf8(packed.base.text()).unwrap().into())
    }

    #[tokio::test(start_paused = true)]
    async fn loaded_written_and_reloaded_values_are_packed_but_not_at_once() {
        let [loaded, written, reloaded] =
            [("/a", 1), ("/b", 2), ("/c", 2)].map(|(key, at)| record(key, at));
        let mut history = holding(&loaded);
        tokio::spawn(keep_packed(history.reader()));
        tokio::time::sleep(INTERVAL * 3).await;
        assert!(base_of(&loaded).is_some());

        history.change(written.clone());
        history.publish();
        tokio::time::sleep(INTERVAL / 2).await;
        assert!(base_of(&written).is_none());
        tokio::time::sleep(INTERVAL * 3).await;
        assert!(base_of(&written).is_some());

        history.replace(holding(&reloaded));
        tokio::time::sleep(INTERVAL * 3).await;
        assert!(base_of(&reloaded).is_some());
    }

    #[test]
    fn a_base_is_from_its_own_directory_and_never_a_secret() {
        let mut bases = Packer::default();
        for (key, base) in [
            ("/registry/secrets/a/one", None),
            ("/registry/pods/a/one", Some("/registry/pods/a/one")),
            ("/registry/pods/b/two", Some("/registry/pods/a/one")),
            ("/registry/secrets/a/two", None),
            ("/registry/secrets", Some("/registry/secrets")),
            (
                "/registry/x.io/cats/a/one",
                Some("/registry/x.io/cats/a/one"),
            ),
            (
                "/registry/x.io/dogs/a/one",
                Some("/registry/x.io/dogs/a/one"),
            ),
            (
                "/registry/x.io/dogs/b/two",
                Some("/registry/x.io/dogs/a/one"),
            ),
        ] {
            let record = record(key, 1);
            bases.pack(&record);
            assert_eq!(base_of(&record), Some(base.map(text).unwrap_or_default()));
        }
    }
}
