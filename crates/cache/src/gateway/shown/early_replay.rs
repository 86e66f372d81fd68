//! Begins to fetch the changes of an outage as soon as the kind is located.
//!
//! In a storm a history begins some 3 s later, and kube-apiserver goes on forgetting meanwhile. Only large
//! kinds have a [note](super::comparison), which says when the outage began. See journal/one-replay.md.

use tidemark_history::Revision;
use tokio::time::timeout;

use super::comparison::Comparison;
use super::past::{Linked, Past, REPLAYED_OUTAGES, Sources, Witness, with_margin};
use super::peers::{STORE_PATIENCE, Whom};
use crate::gateway::own_keys::read;

pub enum Early {
    FromPeer(Past),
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
    let is_replayed =
        REPLAYED_OUTAGES.contains(&(through.0 - began.0)) && !mirror.past_reader(began).is_near();
    is_replayed.then_some(())?;
    let after = (note.oldest_bookmark).map_or(with_margin(began, through, true), Revision);
    let after = after.min(began);
    for whom in [Whom::Running, Whom::Reader] {
        if let Some(peers) = &sources.peers
            && let Some(past) = peers.past(whom, [after, after, through], max_bytes).await
        {
            return Some(Early::FromPeer(past));
        }
    }
    let resource = sources.admitter.collection().resource();
    tracing::debug!(resource, %after, %through, "replaying early");
    let apiservers = sources.all_apiservers(through);
    let replaying = sources.replay(apiservers, after, through, max_bytes);
    replaying.await.map(Early::Replayed)
}

/// Its outcome for a history that has begun.
pub async fn finish(sources: Sources, early: impl Future<Output = Option<Early>>) -> Past {
    match early.await {
        None => Past::Unanswered,
        Some(Early::FromPeer(past)) => past,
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
