//! Begins to fetch the changes of an outage as soon as the kind is located.
//!
//! In a storm a history begins some 3 s later, and kube-apiserver goes on forgetting meanwhile. Only large
//! kinds have a [note](super::comparison), which says when the outage began. See journal/one-replay.md.

use tidemark_history::Revision;
use tidemark_mirror::MAX_REVISIONS;
use tokio::time::timeout;

use super::comparison::Comparison;
use super::past::{Linked, Past, Sources, Witness, with_margin};
use super::peers::{STORE_PATIENCE, Whom};
use crate::gateway::own_keys::read;

/// In revisions.
const SHORTEST_OUTAGE: i64 = 20_000;

pub enum Early {
    /// It needs nothing more.
    Ready(Past),
    Replayed(Linked),
}

/// The outage's changes up to `through`. `None` if there was no long outage.
pub async fn replay_early(
    sources: Sources,
    note_key: String,
    through: Revision,
    max_bytes: usize,
) -> Option<Early> {
    let mirror = &sources.mirror;
    let note = timeout(STORE_PATIENCE, read(mirror, &note_key))
        .await
        .ok()??;
    // Nothing but the length of the replay rests on it, so a note of any scope will do.
    let note: Comparison = serde_json::from_slice(&note.value).ok()?;
    let began = Revision(note.revision);
    // etcd names a short past. And a quiet kind's note can be of any age.
    let is_replayed = through.0 - began.0 >= SHORTEST_OUTAGE
        && (sources.is_busy_since(began) || through.0 - began.0 < MAX_REVISIONS);
    let is_near = || mirror.past_reader(began).is_near() && mirror.oldest() <= began;
    (is_replayed && !is_near()).then_some(())?;
    let after = (note.oldest_bookmark).map_or(with_margin(began, through, true), Revision);
    let after = after.min(began);
    for whom in [Whom::Running, Whom::Reader] {
        if let Some(peers) = &sources.peers
            && let Some(past) = peers.past(whom, [after, after, through], max_bytes).await
        {
            return Some(Early::Ready(past));
        }
    }
    let resource = sources.admitter.collection().resource();
    tracing::debug!(resource, %after, %through, "replaying early");
    let apiservers = sources.all_apiservers(began, through);
    let replaying = sources.replay(apiservers, after, through, max_bytes);
    Some(replaying.await.map_or_else(Early::Ready, Early::Replayed))
}

/// Its outcome for a history that has begun.
pub async fn finish(sources: Sources, early: impl Future<Output = Option<Early>>) -> Past {
    match early.await {
        None => Past::Unanswered,
        Some(Early::Ready(Past::Lost { below, .. })) => Past::Lost {
            below,
            is_since_note: true,
        },
        Some(Early::Ready(past)) => past,
        Some(Early::Replayed(Linked {
            floor,
            events,
            mut shown,
            is_exhausted,
        })) => {
            sources.recall_replaced(floor, &events, &mut shown).await;
            Past::Named {
                floor,
                events,
                shown,
                exhausted: is_exhausted.then_some(Witness::ApiServer),
            }
        }
    }
}
