//! Deletes many neighbouring keys at once, on all cores.
//!
//! No read can pass a revision until the whole of it is applied. Key by key, a delete of 400,000
//! takes seconds. But neighbours leave the head as one cut, and their events can be built apart.

use std::sync::Arc;

use rayon::prelude::*;

use super::History;
use crate::{Event, Indexes, Record, Topic, Tree};

/// The keys that one core takes at a time, and the fewest that are worth deleting together.
const KEYS_PER_PART: usize = 2048;

/// What deleting some consecutive keys adds to the window.
struct Part<N> {
    events: Tree<Event<N>>,
    /// Sorted, with no repeats.
    topics: Vec<Topic>,
    event_bytes: usize,
    deleted_bytes: usize,
}

impl<I: Indexes> History<I> {
    /// Has the effect of [`History::change`] on each of `tombstones`, which are of one revision.
    /// It is much faster where their keys are neighbours in the head, in ascending order.
    pub fn delete_all(&mut self, mut tombstones: &[Arc<Record<I::Note>>]) {
        while tombstones.len() >= KEYS_PER_PART {
            let first = &tombstones[0].key;
            let start = self
                .draft
                .head
                .records()
                .partition_point(|record| record.key < *first);
            let neighbours = self.count_neighbours(start, tombstones);
            let (now, later) = tombstones.split_at(neighbours.max(KEYS_PER_PART));
            match neighbours {
                0 => self.delete_each(now),
                _ => self.delete_neighbours(start, now),
            }
            tombstones = later;
        }
        self.delete_each(tombstones);
    }

    fn delete_each(&mut self, tombstones: &[Arc<Record<I::Note>>]) {
        for tombstone in tombstones {
            self.change(tombstone.clone());
        }
    }

    /// How many of `tombstones` delete the keys from position `start` on, counted in whole parts.
    fn count_neighbours(&self, start: usize, tombstones: &[Arc<Record<I::Note>>]) -> usize {
        let differs = |(nth, part): (usize, &[Arc<Record<I::Note>>])| {
            let live = self
                .draft
                .head
                .records()
                .slice(start + nth * KEYS_PER_PART..usize::MAX);
            !live
                .take(part.len())
                .map(|old| &old.key)
                .eq(part.iter().map(|new| &new.key))
        };
        // Scattered keys should not wake the other cores.
        if differs((0, &tombstones[..KEYS_PER_PART])) {
            return 0;
        }
        let parts = tombstones.par_chunks(KEYS_PER_PART).enumerate();
        parts
            .position_first(differs)
            .map_or(tombstones.len(), |nth| nth * KEYS_PER_PART)
    }

    fn delete_neighbours(&mut self, start: usize, tombstones: &[Arc<Record<I::Note>>]) {
        assert!(
            self.draft.has_state,
            "a history without a state was changed"
        );
        let revision = tombstones[0].mod_revision;
        self.open(revision);
        let parts = tombstones.par_chunks(KEYS_PER_PART).enumerate();
        let parts: Vec<_> = parts
            .map(|(nth, part)| self.build_part(start + nth * KEYS_PER_PART, part))
            .collect();
        let mut topics = Vec::from_iter(parts.iter().map(|part| &part.topics[..])).concat();
        topics.par_sort_unstable();
        topics.dedup();

        let view = &mut self.draft;
        self.retired.push(view.clone());
        let keys = &tombstones[0].key[..]..=&tombstones[tombstones.len() - 1].key[..];
        view.indexes.remove_range(keys, &topics);
        let deleted_bytes = parts.iter().map(|part| part.deleted_bytes).sum();
        view.head
            .remove_range(start..start + tombstones.len(), deleted_bytes);
        for part in parts {
            assert_eq!(
                part.events.get(0).map(|event| event.revision),
                Some(revision)
            );
            part.events
                .iter()
                .for_each(|event| view.indexes.remember(event));
            view.window_bytes += part.event_bytes;
            view.window.append(part.events);
        }
        self.touched
            .extend(topics.into_iter().map(|topic| (topic, revision)));
        self.events_since_checkpoint += tombstones.len();
    }

    fn build_part(&self, start: usize, tombstones: &[Arc<Record<I::Note>>]) -> Part<I::Note> {
        let (mut topics, mut event_bytes, mut deleted_bytes) = (Vec::new(), 0, 0);
        let live = self.draft.head.records().slice(start..usize::MAX);
        let events = tombstones.iter().zip(live).map(|(tombstone, old)| {
            assert!(
                tombstone.is_tombstone() && tombstone.mod_revision == tombstones[0].mod_revision
            );
            let (record, previous) = (tombstone.clone(), Some(old.clone()));
            let event = Event::reporting_topics(&self.draft.indexes, record, previous, |topic| {
                topics.push(topic)
            });
            event_bytes += event.bytes();
            deleted_bytes += old.bytes();
            event
        });
        let events = events.collect();
        topics.sort_unstable();
        topics.dedup();
        topics.shrink_to_fit();
        Part {
            events,
            topics,
            event_bytes,
            deleted_bytes,
        }
    }
}
