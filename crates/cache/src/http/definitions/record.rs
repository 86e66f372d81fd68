//! What the store holds about the caches' definitions, and how one cache amends it.
//!
//! A name is listed only if some cache has given it another meaning than the built-in one. While it
//! has several, each is kept alive by a count that its caches raise. One whose count stands still is
//! dropped, and every revision up to then may have been served under it.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidemark_history::Revision;
use tidemark_kube::Meaning;
use tokio::time::Instant;

use crate::timing::DEFINITIONS_SILENCE;

/// By the meanings' names.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Record(BTreeMap<String, Entry>);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Entry {
    /// The count of each meaning that is in use.
    meanings: BTreeMap<String, u64>,
    /// No revision from this one on was served under a meaning that has been dropped.
    since: i64,
}

/// Which revisions a client may go on from, as far as one meaning is concerned.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Validity {
    pub since: Revision,
    /// Whether any revision may have come from a cache with another meaning, or from this one.
    pub is_disputed: bool,
    /// Caches with another meaning do not know of ours, or may drop it, since it cannot be written.
    /// They would go on from any revision that was served under it.
    pub is_unheard: bool,
}

impl Validity {
    /// That of every meaning, for a cache that may not read the record.
    pub const UNKNOWN: Self = Self {
        since: Revision(0),
        is_disputed: true,
        is_unheard: true,
    };
}

/// For each name and meaning, its count and when one cache first saw that.
#[derive(Default)]
pub struct Sightings(HashMap<(String, String), (u64, Instant)>);

impl Sightings {
    /// Counts every silence from `now`.
    pub fn restart(&mut self, now: Instant) {
        self.0.values_mut().for_each(|(_, since)| *since = now);
    }
}

impl Record {
    /// Reads a value that was written at `mod_revision`.
    pub fn decode(value: &[u8], mod_revision: i64) -> serde_json::Result<Self> {
        let mut record: Self = serde_json::from_slice(value)?;
        // No drop is later than the write that notes it, unless the key was copied from another store.
        (record.0.values_mut()).for_each(|it| it.since = it.since.min(mod_revision));
        Ok(record)
    }

    /// Whether a cache that reads it learns of `own`, or takes that for granted.
    pub fn has(&self, own: &Meaning) -> bool {
        let entry = self.0.get(&own.name);
        entry.map_or(own.is_built_in(), |it| it.meanings.contains_key(&own.text))
    }

    /// Adds `own`, or keeps it alive, and drops the meanings that no cache has any longer. The
    /// record was read at `revision`, some time `during` that span.
    pub fn amend(
        &mut self,
        own: &Meaning,
        seen: &mut Sightings,
        revision: Revision,
        during: &Range<Instant>,
    ) {
        if !self.0.contains_key(&own.name) && own.is_built_in() {
            return;
        }
        let entry = self.0.entry(own.name.clone()).or_insert_with(|| Entry {
            meanings: own.built_in.iter().map(|text| (text.clone(), 0)).collect(),
            since: 0,
        });
        entry.meanings.entry(own.text.clone()).or_default();
        if entry.meanings.len() == 1 {
            seen.0.retain(|(name, _), _| *name != own.name);
            return;
        }
        let before = entry.meanings.len();
        entry.meanings.retain(|text, count| {
            let key = (own.name.clone(), text.clone());
            let earlier = seen.0.get(&key).copied();
            let unchanged = earlier.filter(|(earlier, _)| earlier == count);
            let sighting = unchanged.unwrap_or((*count, during.end));
            seen.0.insert(key, sighting);
            // Of many caches with one meaning, only the first in each interval writes.
            let has_risen = earlier.is_some() && unchanged.is_none();
            if *text == own.text && !has_risen {
                *count += 1;
            }
            *text == own.text || during.start - sighting.1 < DEFINITIONS_SILENCE
        });
        if entry.meanings.len() < before {
            entry.since = revision.0 + 1;
        }
    }

    /// A meaning that the record lacks counts as disputed, since another cache may lack its own too.
    pub fn validity(&self, own: &Meaning, is_refused: bool) -> Validity {
        let entry = self.0.get(&own.name);
        let is_disputed = !self.has(own) || entry.is_some_and(|it| it.meanings.len() > 1);
        Validity {
            since: Revision(entry.map_or(0, |it| it.since)),
            is_disputed,
            is_unheard: is_refused && is_disputed,
        }
    }
}
