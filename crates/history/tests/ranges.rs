//! An event wakes exactly the cursors whose keys it concerns.

use std::sync::Arc;
use std::task::{Context, Waker};

use proptest::collection::vec;
use proptest::prelude::*;
use tidemark_history::{Flow, History, HistoryId, KeyRange, Record, Revision, Snapshot};

fn key() -> impl Strategy<Value = Vec<u8>> {
    vec(prop::sample::select(&b"/0ab"[..]), 1..4)
}

fn range() -> impl Strategy<Value = KeyRange> {
    prop_oneof![
        key().prop_map(|key| KeyRange::key(&key)),
        key().prop_map(|key| KeyRange::prefix(&key)),
        key().prop_map(|key| KeyRange::from_etcd(&key, &[0])),
        (key(), key()).prop_map(|(start, end)| KeyRange::from_etcd(&start, &end)),
    ]
}

fn put(history: &mut History, key: &[u8]) {
    let revision = history.draft().revision() + 1;
    history.change(Arc::new(Record {
        version: 1,
        ..Record::tombstone(key.into(), revision)
    }));
}

fn empty_history() -> History {
    History::new(HistoryId(1), Snapshot::from_sorted(Revision(1), []), ())
}

proptest! {
    #[test]
    fn only_the_ranges_that_hold_a_key_are_woken(
        ranges in vec((range(), any::<bool>()), 0..60), rounds in vec(vec(key(), 1..4), 1..6),
    ) {
        let mut history = empty_history();
        let reader = history.reader();
        let watch = |(keys, stays): (KeyRange, bool)| {
            (reader.watch_keys(&keys, Revision(1), |_| true), keys, stays)
        };
        let mut cursors = Vec::from_iter(ranges.into_iter().map(watch));
        for written in rounds {
            written.iter().for_each(|key| put(&mut history, key));
            history.publish();
            for (cursor, keys, _) in &mut cursors {
                let wanted = written.iter().filter(|key| keys.contains(key)).count();
                let is_woken = cursor.poll_ready(&mut Context::from_waker(Waker::noop())).is_ready();
                prop_assert_eq!(is_woken, wanted > 0);
                let mut read = 0;
                cursor.read(|event| {
                    read += usize::from(keys.contains(&event.record.key));
                    Flow::More
                }).unwrap();
                prop_assert_eq!(read, wanted);
            }
            cursors.retain(|(.., stays)| *stays);
            prop_assert_eq!(reader.cursors(), cursors.len());
        }
    }
}

#[test]
fn an_event_that_is_trimmed_before_its_publication_is_not_skipped_silently() {
    let mut history = empty_history();
    let keys = KeyRange::prefix(b"a-");
    let mut cursor = history.reader().watch_keys(&keys, Revision(1), |_| true);
    put(&mut history, b"a-1");
    history.trim(Revision(2));
    history.publish();
    assert!(cursor.read(|_| Flow::More).is_err());
}

#[test]
fn an_event_that_is_trimmed_before_its_publication_concerns_no_other_range() {
    let mut history = empty_history();
    let keys = KeyRange::prefix(b"a-");
    let mut cursor = history.reader().watch_keys(&keys, Revision(1), |_| true);
    put(&mut history, b"b-1");
    history.trim(Revision(2));
    history.publish();
    assert!(cursor.read(|_| Flow::More).is_ok());
}

proptest! {
    #[test]
    fn a_directory_or_key_is_quiet_exactly_from_its_last_forgotten_event(
        revisions in vec(proptest::collection::btree_set(0..4usize, 1..3), 1..12),
        deletes: u64, kept in 0..4i64,
    ) {
        let names: [&[u8]; 4] = [b"a/x", b"a/y", b"b/x", b"b/y"];
        let mut history = empty_history();
        history.keep_track_of_forgotten();
        for (nth, changed) in revisions.iter().enumerate() {
            let revision = history.draft().revision() + 1;
            for &key in changed {
                let exists = history.draft().head.get(names[key]).is_some();
                let version = i64::from(!exists || deletes >> (4 * nth + key) & 1 == 0);
                history.change(Arc::new(Record { version, ..Record::tombstone(names[key].into(), revision) }));
            }
        }
        let whole = history.draft().clone();
        history.trim(whole.revision() - kept);
        let view = history.draft();
        for keys in names.map(KeyRange::key).into_iter().chain([KeyRange::prefix(b"a/")]) {
            let count = |after, through| {
                whole.events(after, through).filter(|it| keys.contains(&it.record.key)).count()
            };
            for from in (2..=view.floor.0).map(Revision) {
                let is_quiet = count(from, view.floor) == 0 && count(from - 1, from) <= 1;
                prop_assert_eq!(view.was_quiet_in(&keys, from), is_quiet);
            }
        }
    }
}
