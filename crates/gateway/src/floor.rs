//! The revision before which a client may hold a resource's objects in another form, or from another etcd.
//!
//! The store keeps this *floor*, in the record of defaults and in a note for each resource, so all caches
//! have the same. One rule holds for watches from memory and for forwarded ones: none resumes from below
//! the floor, and an open one ends before it takes its client past a new floor. See journal/floors.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidemark_kube::own_keys::{OWN_NAME, THIS_WRITE};
use tokio::time::sleep;

use crate::{Memory, State};

/// In place of a resource, for the note that holds for all.
pub const EVERY_RESOURCE: &str = "*";
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// What the store has noted of one resource, in JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct FloorNote {
    pub(crate) since: i64,
    /// Whether some kube-apiserver keeps the resource in another etcd. The next cache that finds it in
    /// this one raises the floor.
    pub(crate) is_elsewhere: bool,
    /// The latest revision that a cache has seen in that etcd, or zero.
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

    /// The floor while the store is at `revision`. Another etcd's revisions are refused for being ahead
    /// until the store passes them, and for being below the floor from then on.
    pub fn floor_at(&self, revision: i64) -> i64 {
        match (1..revision).contains(&self.reached_elsewhere) {
            true => self.since.max(self.reached_elsewhere + 1),
            false => self.since,
        }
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
}

/// A resource's floor in `state`. It says nothing about the revisions of another etcd.
pub fn floor_in(state: &dyn State, resource: &str) -> i64 {
    let note = FloorNote::in_state(state, resource).unwrap_or_default();
    (note.floor_at(state.position().revision)).max(defaults_since(state).unwrap_or(0))
}

/// The notes do not cover the time before this revision. Only kube-apiserver can vouch for that.
pub fn first_floor_in(state: &dyn State) -> i64 {
    FloorNote::in_state(state, EVERY_RESOURCE).map_or(0, |it| it.since)
}

/// What [`Recording::Since`](crate::Recording::Since) would say, for a kind that is not being followed.
fn defaults_since(state: &dyn State) -> Option<i64> {
    let key = format!("{OWN_NAME}defaults");
    let record: Value = serde_json::from_slice(&state.value(&key)?).ok()?;
    Some(record["since"].as_i64()?.min(state.revision_of(&key)?))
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
    let (key, mut has_written) = (FloorNote::key(resource), false);
    loop {
        let state = fresh_state(memory).await;
        let note = FloorNote::in_state(&*state, resource);
        let Some(changed) = change(note).filter(|_| !has_written) else {
            return Ok(note.map_or(0, |it| it.floor_at(state.position().revision)));
        };
        let written_at = state.revision_of(&key).unwrap_or(0);
        drop(state);
        let value = serde_json::to_vec(&changed).expect("it is plain data");
        has_written = memory.put_own_key(&key, written_at, value).await?;
        if !has_written {
            sleep(RETRY_PAUSE).await;
        }
    }
}

#[test]
fn the_floor_rises_when_the_store_passes_the_last_revision_of_another_etcd() {
    let note = FloorNote::decode(br#"{"since":10,"reached_elsewhere":50}"#, 10);
    assert_eq!(
        [10, 50, 51, 90].map(|it| note.floor_at(it)),
        [10, 10, 51, 51]
    );
    assert_eq!(FloorNote::decode(b"{", 7).floor_at(90), 7);
}
