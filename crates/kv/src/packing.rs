//! Packs the values that did not come packed: those from etcd, from kube-apiserver and from 0.5.0.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rayon::prelude::*;
use tidemark_history::{Base, Indexes, Origin, Reader, Record, Revision, Value, View};

use crate::bases::{BaseChooser, MAX_DIRECTORIES, base_directory};

/// A value is packed between one and two of these after it arrived.
const INTERVAL: Duration = Duration::from_millis(250);

/// Packs a cache's values once their watchers have had them, until it is dropped. It keeps a thread
/// busy, so run it on the threads for heavy work.
pub async fn keep_packed<I: Indexes>(history: Reader<I>) -> Infallible {
    let (mut packer, mut packed) = (Packer::default(), None);
    loop {
        let noticed = history.view().revision();
        tokio::time::sleep(INTERVAL).await;
        let records = unvisited(&history.view(), &mut packed, noticed);
        for record in records {
            if let Some(record) = record.upgrade() {
                packer.pack(&record.key, &record.value);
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

/// Packs values in place, against bases that only this process knows.
#[derive(Default)]
pub struct Packer {
    bases: BTreeMap<Box<[u8]>, Base>,
    chooser: BaseChooser,
}

impl Packer {
    /// Packs on all cores, and blocks meanwhile. Bases are chosen in order, so the number of cores
    /// has no bearing on the result.
    pub fn pack_all<'a>(&mut self, records: impl Iterator<Item = &'a Record>) {
        let chosen: Vec<_> = records
            .filter(|record| record.value.awaits_packing())
            .map(|record| (record, self.choose(&record.key, &record.value.read())))
            .collect();
        (chosen.into_par_iter()).for_each(|(record, base)| record.value.pack(|_| base));
    }

    /// Packs the value of `key`, if it [awaits that](Value::awaits_packing).
    pub fn pack(&mut self, key: &[u8], value: &Value) {
        value.pack(|bytes| self.choose(key, bytes));
    }

    fn choose(&mut self, key: &[u8], value: &[u8]) -> Base {
        let fits =
            |name: &&[u8]| self.bases.len() < MAX_DIRECTORIES || self.bases.contains_key(*name);
        let Some(name) = base_directory(key).filter(fits) else {
            return Base::default();
        };
        if let Some(better) = self.chooser.consider(name, value, self.bases.get(name)) {
            self.bases.insert(name.into(), better);
        }
        self.bases[name].clone()
    }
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
            ("/other/prefix/secrets/a/one", None),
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
            bases.pack(&record.key, &record.value);
            assert_eq!(base_of(&record), Some(base.map(text).unwrap_or_default()));
        }
    }
}
