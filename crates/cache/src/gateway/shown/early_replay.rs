//! Begins the replay of an outage as soon as the kind is located.
//!
//! In a storm a history begins some 3 s later, and kube-apiserver goes on forgetting meanwhile. Only large
//! kinds have a [note](super::comparison), which says when the outage began. See journal/one-replay.md.

use std::net::SocketAddr;
use std::sync::Arc;

use tidemark_gateway::{LongPast, Replay, replay};
use tidemark_history::Revision;
use tidemark_mirror::Mirror;
use tokio::time::timeout;

use super::comparison::Comparison;
use super::past::{REPLAYED_OUTAGES, with_margin};
use super::replayer::{Replayer, STORE_PATIENCE};
use crate::gateway::defaults::Keys;
use crate::gateway::own_keys::read;

/// The outage's changes up to `through`. `None` if there was no long outage, or another cache replays it.
pub async fn replay_early(
    mirror: Arc<Mirror>,
    past: LongPast,
    own_keys: Arc<Keys>,
    resource: String,
    listening: SocketAddr,
    through: Revision,
    max_bytes: usize,
) -> Option<Replay> {
    let claiming = async {
        let note = read(&mirror, &(own_keys.comparisons.clone() + &resource)).await?;
        // Nothing but the length of the replay rests on it, so a note of any scope will do.
        let Comparison { revision, .. } = serde_json::from_slice(&note.value).ok()?;
        let is_replayed = REPLAYED_OUTAGES.contains(&(through.0 - revision))
            && !mirror.past_reader(Revision(revision)).is_near();
        is_replayed.then_some(())?;
        let replayer = Replayer {
            mirror: mirror.clone(),
            past: past.clone(),
            key: own_keys.replayers.clone() + &resource,
            defaults: past.defaults().await?,
            listening,
        };
        replayer.is_first(revision).await.then_some(revision)
    };
    let began = timeout(STORE_PATIENCE, claiming).await.ok()??;
    let after = with_margin(Revision(began), through, true);
    tracing::debug!(resource, %after, %through, "replaying early");
    Some(replay(past.at_apiservers(), after.0, through.0, max_bytes).await)
}
