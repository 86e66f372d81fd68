//! Bounds the resumes from before any cache took notes of where resources lie, as 0.6.0 did not.
//!
//! Only kube-apiserver can vouch for that time, since a resource moves only when it restarts.

use std::time::Duration;

use anyhow::anyhow;
use tokio::time::{sleep, timeout};

use super::Shared;
use super::location::{Failure, shares_prefix};
use super::wire::{Event, Wire};
use crate::Kind;
use crate::apiservers::{JSON, Query};
use crate::floor::{EVERY_RESOURCE, FloorNote, amend};
use crate::memory::current_state;

const RETRY_PAUSE: Duration = Duration::from_millis(500);
const ASK_TIMEOUT: Duration = Duration::from_secs(10);

/// Notes it at once, so that it does not cover a later restart of kube-apiserver.
pub async fn note_at_start(shared: &Shared) {
    let is_prefix_right = loop {
        match shares_prefix(shared).await {
            Ok(is_right) => break is_right,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    };
    if is_prefix_right {
        first_floor(shared).await;
    }
}

/// The floor of every resource. The prefix must be kube-apiserver's.
pub async fn first_floor(shared: &Shared) -> i64 {
    let memory = &*shared.memory;
    let since = loop {
        if let Some(note) = FloorNote::in_state(&*current_state(memory).await, EVERY_RESOURCE) {
            return note.since;
        }
        match timeout(ASK_TIMEOUT, oldest_resumed(shared)).await {
            Ok(Ok(oldest)) => break oldest,
            Ok(Err(Failure::Found(_))) => break current_state(memory).await.position().revision,
            _ => sleep(RETRY_PAUSE).await,
        }
    };
    let first = FloorNote {
        since,
        ..FloorNote::default()
    };
    // If the store refuses it, the next cache asks kube-apiserver too.
    let noting = amend(memory, EVERY_RESOURCE, |note| {
        note.is_none().then_some(first)
    });
    noting.await.unwrap_or(since)
}

/// The oldest revision from which a kube-apiserver resumes the watch of a quiet kind. That is usually
/// the one at its start. Zero if it names none, as without a watch cache.
async fn oldest_resumed(Shared { servers, .. }: &Shared) -> Result<i64, Failure> {
    let namespaces = Kind {
        version: "v1".into(),
        plural: "namespaces".into(),
        ..Kind::default()
    };
    let (server, path) = (servers.next(), namespaces.watch_path(1, 1));
    let (response, _connection) = server.open_stream(Query::get(&path, JSON)).await?;
    Failure::unless_ok(response.status(), "watch", server)?;
    let mut wire = Wire::new(response);
    match wire.event().await? {
        Some(Event::Failure(code)) if code != 410 => {
            Err(Failure::Refused(anyhow!("a watch got {code}")))
        }
        _ => Ok(wire.oldest_accepted),
    }
}
