//! The revision before which a client may hold a resource's objects in another form, or from another etcd.
//!
//! The store keeps this *floor*, in the record of defaults and in a note for each resource, so all caches
//! have the same. One rule holds for watches from memory and for forwarded ones: none resumes from below
//! the floor, and an open one ends before it takes its client past a new floor. See journal/floors.md.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidemark_history::Revision;
use tidemark_kube::own_keys::{OWN_NAME, THIS_WRITE};
use tidemark_replica::Validity;
use tokio::time::sleep;

use crate::{Memory, State};

/// In place of a resource, for the note that holds for all.
pub const EVERY_RESOURCE: &str = "*";
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// What the store has noted of one resource, in JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct FloorNote {
    /// The floor.
    pub since: i64,
    /// Whether some kube-apiserver keeps the resource in another etcd. The next cache that finds it in
    /// this one raises the floor, and the resource waits for the operator.
    pub is_elsewhere: bool,
    /// Where 0.7.0 last saw that etcd. It is read to take over a return that 0.7.0 has found, and never written.
    #[serde(skip_serializing)]
    pub(crate) reached_elsewhere: i64,
    /// Whether some kube-apiserver has yet to hear of the CRD's last change. The floor rises once all have.
    pub(crate) has_late_server: bool,
}

impl FloorNote {
    /// Below the root of all keys. A right to the keys of the record of defaults covers it.
    pub fn key(resource: &str) -> String {
        format!("{OWN_NAME}defaults-floor-{resource}")
    }

    /// A damaged one says nothing of the revisions before it.
    pub fn decode(value: &[u8], written_at: i64) -> Self {
        let note: Self = serde_json::from_slice(value).unwrap_or(Self::default().raised());
        Self {
            since: note.since.min(written_at),
            ..note
        }
    }

    /// Its value in the store.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it is plain data")
    }

    pub(crate) fn in_state(state: &dyn State, resource: &str) -> Option<Self> {
        let key = Self::key(resource);
        Some(Self::decode(&state.value(&key)?, state.revision_of(&key)?))
    }

    /// Its own write is the new floor, so that a list can bear that revision at once.
    pub(crate) fn raised(self) -> Self {
        Self {
            since: THIS_WRITE,
            ..self
        }
    }

    /// The note of a resource that lies in this store from this write on.
    pub fn arrived(self) -> Self {
        Self {
            is_elsewhere: false,
            ..self.raised()
        }
    }
}

/// What the floors in `state` leave of a resource's revisions. Restores are judged apart, and first.
pub fn validity_in(state: &dyn State, resource: &str) -> Validity {
    Validity {
        form_since: Revision(floor_in(state, resource)),
        forms_recorded_since: Revision(first_floor_in(state)),
        ..Validity::default()
    }
}

/// A resource's floor in `state`. It says nothing about the revisions of another etcd.
pub fn floor_in(state: &dyn State, resource: &str) -> i64 {
    let note = FloorNote::in_state(state, resource).unwrap_or_default();
    note.since.max(defaults_since(state).unwrap_or(0))
}

/// The notes do not cover the time before this revision. Only kube-apiserver can vouch for that.
pub fn first_floor_in(state: &dyn State) -> i64 {
    FloorNote::in_state(state, EVERY_RESOURCE).map_or(0, |it| it.since)
}

/// What [`Recording::Since`](crate::Recording::Since) would say, for a kind that is not being followed.
pub fn defaults_since(state: &dyn State) -> Option<i64> {
    let (record, written_at) = record_of_defaults(state)?;
    Some(record["since"].as_i64()?.min(written_at))
}

/// The names in the record of defaults.
pub fn defaults_in(state: &dyn State) -> BTreeSet<String> {
    let names = record_of_defaults(state).map(|(mut record, _)| record["defaults"].take());
    serde_json::from_value(names.unwrap_or_default()).unwrap_or_default()
}

fn record_of_defaults(state: &dyn State) -> Option<(Value, i64)> {
    let key = format!("{OWN_NAME}defaults");
    let record = serde_json::from_slice(&state.value(&key)?).ok()?;
    Some((record, state.revision_of(&key)?))
}

/// Waits for a state that holds every write which was acknowledged before this call.
pub async fn fresh_state(memory: &dyn Memory) -> Box<dyn State> {
    loop {
        if memory.prove_fresh().await.is_ok()
            && let Some(state) = memory.last_state()
        {
            return state;
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Rewrites a resource's note, unless `change` finds nothing to change, and returns its floor.
/// It fails, with the reason, only if the store refuses the write.
pub async fn amend(
    memory: &dyn Memory,
    resource: &str,
    change: impl Fn(Option<FloorNote>) -> Option<FloorNote>,
) -> Result<i64, String> {
    let changed = |state: &dyn State| Some(change(FloorNote::in_state(state, resource))?.encode());
    let state = write_own_key(memory, &FloorNote::key(resource), changed).await?;
    Ok(FloorNote::in_state(&*state, resource).map_or(0, |it| it.since))
}

/// Gives `key` the value that a fresh state calls for, if any. Returns a state from after that.
pub async fn write_own_key(
    memory: &dyn Memory,
    key: &str,
    value_for: impl Fn(&dyn State) -> Option<Vec<u8>>,
) -> Result<Box<dyn State>, String> {
    let (mut has_written, mut tried_at) = (false, None);
    loop {
        let state = fresh_state(memory).await;
        let Some(value) = value_for(&*state).filter(|_| !has_written) else {
            return Ok(state);
        };
        let written_at = state.revision_of(key).unwrap_or(0);
        drop(state);
        // A write that only lost to another cache's is tried again at once.
        if tried_at.replace(written_at) == Some(written_at) {
            sleep(RETRY_PAUSE).await;
        }
        has_written = memory.put_own_key(key, written_at, value).await?;
    }
}

#[test]
fn a_damaged_note_has_its_own_write_as_the_floor() {
    assert_eq!(FloorNote::decode(b"{", 7).since, 7);
}
