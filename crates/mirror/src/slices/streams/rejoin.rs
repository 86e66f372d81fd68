//! Makes one run of events out of what an edge's slices missed between two streams.

use std::collections::{BTreeMap, HashMap};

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
    revisions.into_values().flat_map(interleave).collect()
}

/// The events of one revision, each once, in an order that agrees with every one of `parts`. So a
/// watcher of any slice sees the store's order.
fn interleave(parts: Vec<Vec<Change>>) -> Vec<Change> {
    let name = |it: &Change| (it.record.key.clone(), it.record.version);
    // For each event, how many parts have yet to reach it, and those that wait at it.
    let mut meetings = HashMap::<_, (usize, Vec<_>)>::new();
    for change in parts.iter().flatten() {
        meetings.entry(name(change)).or_default().0 += 1;
    }
    let (mut going, mut merged) = (
        Vec::from_iter(parts.into_iter().map(Vec::into_iter)),
        vec![],
    );
    while let Some(mut part) = going.pop() {
        let Some(change) = part.next() else { continue };
        let (missing, waiting) = meetings.get_mut(&name(&change)).expect("it was counted");
        *missing -= 1;
        waiting.push(part);
        if *missing == 0 {
            going.append(waiting);
            merged.push(change);
        }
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
