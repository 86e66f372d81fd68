//! Turns an old state and the events since into a history, without replaying them.
//!
//! Replaying costs a tree search and a copied path for each event, on one core. Here every key
//! gets a slot in a flat array, the events are run over plain numbers, and trees are bulk-loaded.

use std::sync::Arc;

use rayon::prelude::*;
use tidemark_history::{Event, History, HistoryId, Record, Revision, Snapshot};

/// Each checkpoint here is a whole tree, so there are few. Until these events are trimmed, a read
/// of the past may undo as many as lie between two.
const MOST_CHECKPOINTS: usize = 32;
/// Bulk-loading this many keys costs about as much as handling one event.
const KEYS_PER_EVENT: usize = 8;

/// A position in the list of all versions.
type Version = u32;
const ABSENT: Version = Version::MAX;

/// The first `live_at_floor` of `versions` are in key order, and the rest are events in theirs.
/// `None` if an event has a key that neither was live nor is created.
pub(super) fn history(
    identity: HistoryId,
    versions: &[Arc<Record>],
    live_at_floor: usize,
    floor: Revision,
    head: Revision,
) -> Option<History> {
    assert!(versions.len() < ABSENT as usize, "too many versions");
    let (slot_of, slot_count) = slots(versions, live_at_floor)?;
    let events = &versions[live_at_floor..];
    let spacing = (events.len() / MOST_CHECKPOINTS).max(slot_count / KEYS_PER_EVENT);

    let mut latest = vec![ABSENT; slot_count];
    let mut replaced = Vec::with_capacity(versions.len());
    let (mut states, mut next_checkpoint) = (Vec::new(), live_at_floor + spacing);
    for (position, &slot) in slot_of.iter().enumerate() {
        if position > next_checkpoint {
            let completed = versions[position - 1].mod_revision;
            if completed < versions[position].mod_revision {
                states.push((completed, latest.clone()));
                next_checkpoint = position + spacing;
            }
        }
        replaced.push(std::mem::replace(&mut latest[slot], position as Version));
    }
    states.push((head, latest));

    let live =
        |&version: &Version| (versions.get(version as usize)).filter(|it| !it.is_tombstone());
    let state = |(revision, latest): (Revision, Vec<Version>)| {
        let records: Vec<_> = latest.par_iter().filter_map(live).collect();
        Snapshot::from_sorted_slice(revision, &records)
    };
    let mut states = Vec::from_iter(states.into_iter().map(state));
    let event = |(record, replaced): (&Arc<Record>, _)| {
        Event::new(&(), record.clone(), live(replaced).cloned())
    };
    let events: Vec<_> = (events.par_iter().zip(&replaced[live_at_floor..]))
        .map(event)
        .collect();

    let mut history = History::new(identity, states.pop().expect("the head was pushed"), ());
    history.prepend_events(floor, events);
    history.prepend_checkpoints(states);
    Some(history)
}

/// The rank of each version's key among all keys, and the number of keys.
fn slots(versions: &[Arc<Record>], live_at_floor: usize) -> Option<(Vec<usize>, usize)> {
    if versions.len() == live_at_floor {
        return Some(((0..live_at_floor).collect(), live_at_floor));
    }
    let (old, events) = versions.split_at(live_at_floor);
    let mut keys: Vec<&[u8]> = old.par_iter().map(|record| &*record.key).collect();
    let created = events
        .par_iter()
        .filter(|record| record.version == 1)
        .map(|record| &*record.key);
    let mut created: Vec<_> = created
        .filter(|key| keys.binary_search(key).is_err())
        .collect();
    if !created.is_empty() {
        created.par_sort_unstable();
        created.dedup();
        keys.extend(created);
        // A stable sort finds the two sorted runs, and only merges them.
        keys.par_sort();
    }
    let slot_of = versions
        .par_iter()
        .map(|record| keys.binary_search(&&*record.key).ok())
        .collect::<Option<_>>()?;
    Some((slot_of, keys.len()))
}
