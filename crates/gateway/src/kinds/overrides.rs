//! Finds and notes that some kube-apiserver keeps a kind in another etcd, by `--etcd-servers-overrides`.
//!
//! A list that is forwarded to such a server bears the other etcd's revision, so no watch may resume from
//! memory while the kind is [marked](crate::returned).

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::location::{Failure, confirm_override, find_in_store, shares_prefix};
use super::looks::keep_looking;
use super::reason::Reason;
use super::{LongPast, Shared};
use crate::Kind;
use crate::apiservers::{Pinned, Server};
use crate::floor::{FloorNote, amend};
use crate::returned::{mark, mark_key};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// It raises no floor. That would end the histories of caches whose kube-apiserver has no override.
pub async fn note_elsewhere(shared: &Shared, kind: &Kind, server: &Server) -> Option<i64> {
    // Under another cluster's prefix, the note would end that cluster's resumes.
    shares_prefix(shared).await.ok()?.then_some(())?;
    let source = Pinned::to(&shared.servers, server).await.ok()?;
    confirm_override(shared, kind, &source)
        .await
        .then_some(())?;
    let (memory, resource) = (&*shared.memory, kind.resource());
    mark(memory, &resource, |_| true).await.ok()?;
    let leave = |note: Option<FloorNote>| {
        let note = note.unwrap_or_default();
        (!note.is_elsewhere).then_some(FloorNote {
            is_elsewhere: true,
            ..note
        })
    };
    amend(memory, &resource, leave).await.ok()
}

/// Returns once it has marked the kind for a server that is not the followed one. A server gets an
/// override by a restart, at which every kind leaves it, so the first to have one is never followed.
pub async fn until_found_at_other_server(past: &LongPast) {
    let (found, cleared) = (CancellationToken::new(), Mutex::default());
    let look = async |position| {
        if note_override_at(past, &cleared, position).await.is_some() {
            found.cancel();
        }
    };
    (found.run_until_cancelled(keep_looking(&past.shared.servers, &look))).await;
}

/// `cleared` are the processes that need no further look.
async fn note_override_at(
    past: &LongPast,
    cleared: &Mutex<Vec<Pinned>>,
    position: usize,
) -> Option<i64> {
    let (shared, kind) = (&*past.shared, &past.archive.kind);
    let server = shared.servers.all().nth(position)?;
    let followed = past.archive.source.load_full()?;
    let mark = (shared.memory.state()?).revision_of(&mark_key(&kind.resource()));
    if mark.is_some() || !server.is_ready.load(Relaxed) || std::ptr::eq(followed.server(), server) {
        return None;
    }
    let process = Pinned::to(&shared.servers, server).await.ok()?;
    if cleared.lock().iter().any(|it| it.is_same_process(&process)) {
        return None;
    }
    match locate_twice(past, &process).await {
        Err(Failure::Found(Reason::Elsewhere)) => note_elsewhere(shared, kind, server).await,
        outcome => {
            cleared.lock().extend(outcome.is_ok().then_some(process));
            None
        }
    }
}

/// An etcd that was made from a snapshot of the store can be at the same revision. So the second look
/// waits until the store has moved on.
async fn locate_twice(past: &LongPast, process: &Pinned) -> Result<(), Failure> {
    let memory = &past.shared.memory;
    past.locate(process).await?;
    let looked_at = memory.store_revision().await?;
    while (memory.state()).is_none_or(|it| it.position().revision <= looked_at) {
        sleep(POLL_INTERVAL).await;
    }
    find_in_store(&past.shared, &past.archive.kind, process).await
}
