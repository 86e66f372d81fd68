//! Shares and bounds the objects that are made for lists of namespaces.
//!
//! Each has its list's revision, so lists of different revisions have none in common.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_history::{Origin, Revision};

use crate::index::Note;
use crate::source::Refusal;
use crate::{Record, Snapshot};

/// About 100 MB. While unfinished lists hold more objects, those of further revisions are refused.
const MAX_HELD_OBJECTS: usize = 150_000;

#[derive(Default)]
pub struct ListedNamespaces(Mutex<Listed>);

#[derive(Default)]
struct Listed {
    latest: Option<(Origin<Note>, Snapshot)>,
    /// The last object of each list, which lasts until that has been sent, and the number of all.
    held: Vec<(Weak<Record>, usize)>,
}

impl ListedNamespaces {
    /// The namespaces at `revision` of the history with that `origin`.
    pub fn get_or_make(
        &self,
        origin: Origin<Note>,
        revision: Revision,
        make: impl FnOnce() -> Snapshot,
    ) -> Result<Snapshot, Refusal> {
        let Listed { latest, held } = &mut *self.0.lock();
        latest.take_if(|it| it.0 != origin || it.1.revision != revision);
        if let Some((_, snapshot)) = latest {
            return Ok(snapshot.clone());
        }
        held.retain(|(last, _)| last.strong_count() > 0);
        if held.iter().map(|(_, count)| count).sum::<usize>() > MAX_HELD_OBJECTS {
            return Err(Refusal::NotYet(
                "too many lists of namespaces are being sent",
            ));
        }
        let snapshot = make();
        let records = snapshot.records();
        held.extend(
            records
                .iter()
                .next_back()
                .map(|last| (Arc::downgrade(last), records.len())),
        );
        *latest = Some((origin, snapshot.clone()));
        Ok(snapshot)
    }
}
