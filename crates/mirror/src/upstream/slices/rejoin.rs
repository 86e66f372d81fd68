//! Makes one run of events out of what an edge's slices missed between two streams.

use std::collections::{BTreeMap, HashSet};

use tidemark_history::Revision;

use crate::change::Change;

/// Puts `runs` in the order of their revisions, with each event once. Each run is in the store's
/// order already, and an event may be in several.
pub fn merge(runs: impl IntoIterator<Item = Vec<Change>>) -> Vec<Change> {
    let mut revisions = BTreeMap::<Revision, Vec<Vec<Change>>>::new();
    for run in runs {
        let mut last = None;
        for change in run {
            let revision = change.record.mod_revision;
            let parts = revisions.entry(revision).or_default();
            if last.replace(revision) != Some(revision) {
                parts.push(Vec::new());
            }
            parts.last_mut().expect("it has begun").push(change);
        }
    }
    let mut merged = Vec::new();
    for mut parts in revisions.into_values() {
        // Where one slice lies within another, the wider one knows the order of all their events.
        parts.sort_by_key(|part| std::cmp::Reverse(part.len()));
        let mut seen = HashSet::new();
        let is_new = |it: &Change| seen.insert((it.record.key.clone(), it.record.version));
        merged.extend(parts.into_iter().flatten().filter(is_new));
    }
    merged
}

#[test]
fn overlapping_slices_give_each_event_once_and_in_the_stores_order() {
    let run = |events: &[(i64, &str)]| {
        Vec::from_iter(events.iter().map(|&(revision, key)| Change {
            record: crate::Record::tombstone(key.as_bytes().into(), Revision(revision)).into(),
            previous: None,
        }))
    };
    let name = |it: &Change| (it.record.mod_revision, it.record.key.clone());
    let merged = merge([
        run(&[(5, "a"), (9, "a")]),
        run(&[(5, "z"), (5, "a"), (7, "z"), (9, "a")]),
        run(&[(4, "other"), (8, "other")]),
    ]);
    let expected = [
        (4, "other"),
        (5, "z"),
        (5, "a"),
        (7, "z"),
        (8, "other"),
        (9, "a"),
    ];
    assert!(merged.iter().map(name).eq(run(&expected).iter().map(name)));
}
