//! The writers' record of what they sent and what the store said.
//!
//! A write that got no answer may have been applied, at any later time. If so, it took a revision
//! that no acknowledgement accounts for. Only such revisions are looked up in the store, and what
//! is found there counts only if it is exactly one of the unanswered writes.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::model::{Change, Version};
use super::{Verdict, Violation};
use crate::clock::Micros;
use crate::objects::{KeyId, Revision};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub sent: Micros,
    /// When it was acknowledged, or `Micros::MAX`.
    pub answered: Micros,
    /// The newest revision acknowledged before it was sent.
    pub floor: Revision,
    pub effects: Vec<Effect>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Effect {
    pub key: KeyId,
    /// For a put: the object, and a hash of the bytes that stand for it in the store.
    pub put: Option<(Version, u64)>,
}

/// A change read back from the store's history: the key, and for a put the hash of its bytes.
pub type Witnessed = (KeyId, Option<u64>);

impl Effect {
    fn as_witnessed(&self) -> Witnessed {
        (self.key, self.put.map(|(_, stored)| stored))
    }
}

impl Write {
    fn changes<'a>(&'a self, revision: Revision) -> impl Iterator<Item = Change> + 'a {
        let change = move |effect: &Effect| Change {
            revision,
            key: effect.key,
            version: effect.put.map(|(version, _)| version),
            sent: self.sent,
            answered: self.answered,
        };
        self.effects.iter().map(change)
    }

    /// Whether applying this write could have changed exactly `seen`.
    fn explains(&self, seen: &[Witnessed]) -> bool {
        let asked = |change: &Witnessed| {
            self.effects
                .iter()
                .any(|effect| effect.as_witnessed() == *change)
        };
        // Deleting an absent key changes nothing, so only puts are sure to show.
        let shown = |effect: &Effect| effect.put.is_none() || seen.contains(&effect.as_witnessed());
        seen.iter().all(asked) && self.effects.iter().all(shown)
    }
}

#[derive(Default)]
pub struct Ledger {
    acknowledged: BTreeMap<Revision, Write>,
    /// Acknowledgements that cannot be true, and why.
    contradictions: Vec<(Violation, String)>,
    unanswered: Vec<Write>,
    witnessed: BTreeMap<Revision, Vec<Witnessed>>,
    /// No revision up to this one needs looking up.
    explained: Revision,
}

impl Ledger {
    /// Records an acknowledgement. `write` holds only the effects that the store said it had.
    pub fn acknowledge(&mut self, revision: Revision, write: Write) {
        let floor = write.floor;
        if write.effects.is_empty() {
            return;
        }
        if self.acknowledged.insert(revision, write).is_some() {
            self.contradictions.push((
                Violation::LostWrite,
                format!("two writes were given revision {revision}"),
            ));
        } else if revision <= floor {
            let description = format!(
                "a write sent after {floor} was acknowledged was given revision {revision}"
            );
            self.contradictions
                .push((Violation::Reordered, description));
        }
    }

    pub fn give_up(&mut self, write: Write) {
        self.unanswered.push(write);
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered.len()
    }

    /// Says that every write which could have taken a revision up to this one is over. If all were
    /// answered, the unaccounted revisions there are other programs' and need not be looked up.
    pub fn excuse(&mut self, revision: Revision) {
        if self.unanswered.is_empty() {
            self.explained = self.explained.max(revision);
        }
    }

    /// The span that holds the unaccounted revisions up to `limit`.
    pub fn unexplained(&mut self, limit: Revision) -> Option<RangeInclusive<Revision>> {
        let mut open = (self.explained + 1..=limit).filter(|revision| {
            !self.acknowledged.contains_key(revision) && !self.witnessed.contains_key(revision)
        });
        let span = open
            .next()
            .map(|first| first..=open.next_back().unwrap_or(first));
        self.explained = span
            .as_ref()
            .map_or(self.explained.max(limit), |span| span.start() - 1);
        span
    }

    /// Records what the store's history shows of the simulator's keys at one revision.
    pub fn witness(&mut self, revision: Revision, changes: Vec<Witnessed>) {
        self.witnessed.insert(revision, changes);
    }

    /// Every committed change, in no particular order.
    pub(super) fn history(&self, verdict: &mut Verdict) -> Vec<Change> {
        for (violation, description) in &self.contradictions {
            verdict.report(*violation, || description.clone());
        }
        let mut history: Vec<_> = self
            .acknowledged
            .iter()
            .flat_map(|(revision, write)| write.changes(*revision))
            .collect();
        let mut candidates = HashMap::<Witnessed, Vec<usize>>::new();
        for (position, write) in self.unanswered.iter().enumerate() {
            for effect in &write.effects {
                candidates
                    .entry(effect.as_witnessed())
                    .or_default()
                    .push(position);
            }
        }
        let mut applied = vec![false; self.unanswered.len()];
        for (&revision, seen) in &self.witnessed {
            if let Some(write) = self.acknowledged.get(&revision) {
                if !write.explains(seen) || seen.len() != write.effects.len() {
                    verdict.report(Violation::LostWrite, || {
                        format!("revision {revision} is {seen:?}, not {write:?}")
                    });
                }
                continue;
            }
            let Some(first) = seen.first() else { continue };
            let fits = |&position: &usize| {
                let write = &self.unanswered[position];
                !applied[position] && write.floor < revision && write.explains(seen)
            };
            let Some(position) = candidates
                .get(first)
                .into_iter()
                .flatten()
                .copied()
                .find(fits)
            else {
                verdict.report(Violation::PhantomWrite, || {
                    format!("nobody asked for {seen:?} at {revision}")
                });
                continue;
            };
            applied[position] = true;
            let changes = self.unanswered[position].changes(revision);
            history.extend(changes.filter(|change| seen.iter().any(|(key, _)| *key == change.key)));
        }
        history
    }
}
