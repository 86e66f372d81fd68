//! Deleting many keys together has exactly the effect of deleting them one by one.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use tidemark_history::*;

const KEYS: usize = 12_000;

fn key(number: usize) -> Key {
    format!("/{}/{number:05}", number / 1500).as_bytes().into()
}

fn full_history() -> History {
    let record = |number| {
        Arc::new(Record {
            value: vec![0; number % 50][..].into(),
            version: 1,
            ..Record::tombstone(key(number), Revision(1))
        })
    };
    History::new(
        HistoryId(1),
        Snapshot::from_sorted(Revision(1), (0..KEYS).map(record)),
        (),
    )
}

/// The keys that a cursor on `range` is shown.
fn follow(history: &History, range: KeyRange) -> impl FnOnce() -> Vec<Key> + use<> {
    let mut cursor = history
        .reader()
        .watch(HistoryId(1), Topic::of_range(&range), Revision(1));
    move || {
        let mut seen = Vec::new();
        let visit = |event: &Event| {
            seen.extend(
                range
                    .contains(&event.record.key)
                    .then(|| event.record.key.clone()),
            );
            Flow::More
        };
        cursor.read(visit).unwrap();
        seen
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// Runs may overlap, so some tombstones are for keys that are gone already.
    #[test]
    fn together_is_the_same_as_one_by_one(revisions in vec(vec((0..KEYS, 1..7000_usize), 1..3), 1..3), watched in 0..KEYS) {
        let outcomes = [true, false].map(|together| {
            let mut history = full_history();
            let cursors = [KeyRange::key(&key(watched)), KeyRange::prefix(b"/3/"), KeyRange::default()].map(|range| follow(&history, range));
            for (revision, runs) in (2..).zip(&revisions) {
                let numbers = runs.iter().flat_map(|&(start, length)| start..KEYS.min(start + length));
                let tombstones: Vec<_> = numbers.map(|number| Arc::new(Record::tombstone(key(number), Revision(revision)))).collect();
                match together {
                    true => history.delete_all(&tombstones),
                    false => tombstones.into_iter().for_each(|tombstone| _ = history.change(tombstone)),
                }
                history.publish();
            }
            let view = history.reader().view();
            let events = view.events(Revision(1), view.revision());
            (
                (view.revision(), view.head.bytes(), view.window_bytes),
                Vec::from_iter(view.head.records().iter().cloned()),
                Vec::from_iter(events.map(|event| (event.record.clone(), event.previous.clone()))),
                view.snapshot_at(Revision(1)).unwrap().records().len(),
                cursors.map(|seen| seen()),
            )
        });
        prop_assert!(outcomes[0] == outcomes[1]);
    }
}
