//! Keeps a kind's history from passing a higher floor, or a removal of defaults that it is not exempt from.

use std::sync::Arc;

use tidemark_gateway::{Defaults, Ending, Exemption, FloorNote, FormsNote};
use tidemark_history::Revision;
use tidemark_kube::Collection;
use tidemark_mirror::Snapshot;

use super::Keys;

/// Tells one kind's history whether it may go on.
pub struct Permit {
    keys: Arc<Keys>,
    /// Their `since` is the last removal that the history may pass.
    defaults: Defaults,
    floor_key: String,
    forms_key: String,
    /// The floor that the history began with.
    floor: i64,
    /// The last write of the record that was found to allow it.
    allowed_by: Option<Revision>,
}

/// What a history may do about a later state of the store.
#[derive(Debug, PartialEq, Eq)]
pub enum Passage {
    Follow,
    /// It must stay where it is until [`Permit::next_verdict`] returns.
    Wait,
}

impl Permit {
    pub fn new(keys: Arc<Keys>, defaults: Defaults, kind: &Collection, floor: i64) -> Self {
        Self {
            floor_key: keys.floor_note(&kind.resource()),
            forms_key: keys.forms_note(&(kind.resource(), kind.version.clone())),
            floor,
            keys,
            defaults,
            allowed_by: None,
        }
    }

    /// Whether the history may be taken as far as `state`. Even a bookmark past a removal would let
    /// its watcher resume with the defaults that were removed.
    pub fn passage_to(&mut self, state: &Snapshot) -> Result<Passage, Ending> {
        let written_at = (state.get(self.keys.record.as_bytes())).map(|it| it.mod_revision);
        if written_at.is_none() || written_at != self.allowed_by {
            if self.pass_record(state)? == Passage::Wait {
                return Ok(Passage::Wait);
            }
            self.allowed_by = written_at;
        }
        match self.has_floor_risen(state) {
            true => Err(Ending::Interrupted),
            false => Ok(Passage::Follow),
        }
    }

    /// Returns when there is a verdict on a removal that the history has not passed.
    pub async fn next_verdict(&self) {
        let Defaults {
            since, verdicts, ..
        } = &self.defaults;
        verdicts.wait_for_one_after(*since).await;
    }

    fn pass_record(&mut self, state: &Snapshot) -> Result<Passage, Ending> {
        let (record, _) = self.keys.record_in(state).ok_or(Ending::Broken)?;
        let verdicts = self.defaults.verdicts.after(self.defaults.since);
        for verdict in verdicts.iter().filter(|it| it.removed_at <= record.since) {
            match verdict.exemption {
                Some(Exemption { from, .. }) if from == self.defaults.since => {
                    self.defaults.since = verdict.removed_at;
                }
                _ => return Err(Ending::Broken),
            }
        }
        let Defaults { name, since, .. } = &self.defaults;
        if record.allows(name, *since) {
            return Ok(Passage::Follow);
        }
        let note = state.get(self.forms_key.as_bytes());
        let note = note.map_or_else(FormsNote::default, |it| FormsNote::decode(&it.value.read()));
        let is_still_recorded = *since < record.since && record.allows(name, record.since);
        if !is_still_recorded && note.names().any(|it| it == name) {
            // The kind may be exempt at the caches that are left.
            Err(Ending::Interrupted)
        } else if !is_still_recorded || note.names().all(|it| it == name) {
            Err(Ending::Broken)
        } else if self.allowed_by.is_some() {
            Ok(Passage::Wait)
        } else {
            // It has only just begun, and may be past the removal already.
            Err(Ending::Interrupted)
        }
    }

    /// Whether the kind's own note has a higher floor in `state`.
    fn has_floor_risen(&self, state: &Snapshot) -> bool {
        state.get(self.floor_key.as_bytes()).is_some_and(|stored| {
            let note = FloorNote::decode(&stored.value.read(), stored.mod_revision.0);
            note.since > self.floor
        })
    }
}
