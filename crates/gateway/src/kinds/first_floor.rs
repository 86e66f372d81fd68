//! Bounds the resumes from before any cache took notes of where resources lie, as 0.6.0 did not.
//!
//! Only kube-apiserver can vouch for that time, since a resource moves only when it restarts. Any revision
//! that one of its watch caches holds is from after its start, so memory serves those. For an older one,
//! the resource's own watch cache decides.

use std::time::Duration;

use anyhow::anyhow;
use tokio::time::{sleep, timeout};

use super::location::{Failure, shares_prefix};
use super::wire::{Event, Wire};
use super::{Routes, Shared};
use crate::Kind;
use crate::apiservers::{ApiServers, JSON, Query};
use crate::attributes::Attributes;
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
        match timeout(ASK_TIMEOUT, oldest_of_namespaces(&shared.servers)).await {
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

/// Whether kube-apiserver's watch cache shows that a read's kind has not moved since `revision`.
pub async fn has_stayed_since(
    servers: &ApiServers,
    routes: &Routes,
    read: &Attributes,
    revision: i64,
) -> bool {
    let Some((kind, oldest)) = routes.kind_of(read).zip(routes.oldest_resumed(read)) else {
        return false;
    };
    let asking = oldest.get_or_try_init(|| oldest_in_watch_cache(servers, &kind));
    matches!(timeout(ASK_TIMEOUT, asking).await, Ok(Ok(it)) if (1..=revision).contains(it))
}

/// The oldest revision from which a kube-apiserver resumes a watch of namespaces. Zero if it names none.
async fn oldest_of_namespaces(servers: &ApiServers) -> Result<i64, Failure> {
    read_until(servers, &Kind::namespaces().watch_path(1, 1), |_| true).await
}

/// Where a kind's watch cache begins, or zero if it has none. It may begin at revision 1, and then only
/// a bookmark tells it from etcd. That comes 2 s before the timeout.
async fn oldest_in_watch_cache(servers: &ApiServers, kind: &Kind) -> Result<i64, Failure> {
    let path = kind.watch_path(1, 4) + "&allowWatchBookmarks=true";
    read_until(servers, &path, |it| matches!(it, Event::Failure(_))).await
}

/// Reads a watch from revision 1, and returns the oldest revision that it has shown a watch cache to hold.
async fn read_until(
    servers: &ApiServers,
    path: &str,
    is_last: fn(&Event) -> bool,
) -> Result<i64, Failure> {
    let server = servers.next();
    let (response, _connection) = server.open_stream(Query::get(path, JSON)).await?;
    Failure::unless_ok(response.status(), "watch", server)?;
    let mut wire = Wire::new(response);
    loop {
        match wire.event().await? {
            Some(Event::Failure(code)) if code != 410 => {
                return Err(Failure::Refused(anyhow!("a watch got {code}")));
            }
            Some(Event::Bookmark(_)) => return Ok(1),
            Some(event) if !is_last(&event) => {}
            _ => return Ok(wire.oldest_accepted),
        }
    }
}
