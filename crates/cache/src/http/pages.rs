//! Finds the snapshot for a later page of a list, which must be the one that its first page came from.

use std::sync::Arc;

use tidemark_history::{HistoryId, Revision};
use tidemark_kube::{Continue, Freshness, Status};
use tidemark_mirror::{Need, Snapshot, View};
use tokio::time::timeout;

use super::Call;
use crate::timing::BACKFILL_TIMEOUT;

impl Call {
    /// The state at `revision` of the history `identity`, as a continue token names them.
    pub async fn continued_state(
        &self,
        identity: HistoryId,
        revision: Revision,
    ) -> Result<(Arc<View>, Snapshot), Status> {
        // The store had reached a token's revision, so it lacks it only if its history was replaced.
        let has_first_page =
            |view: Arc<View>| view.identity == identity && view.revision() >= revision;
        if has_first_page(self.any_view(Need::Changes).await?)
            || has_first_page(self.fresh_view(Need::Changes).await?)
        {
            let found = match self.snapshot(Freshness::Exact(revision)).await {
                Err(too_old) if too_old.code == 410 => Box::pin(self.old_state(revision)).await?,
                outcome => Some(outcome?),
            };
            if let Some(found) = found.filter(|(view, _)| view.identity == identity) {
                return Ok(found);
            }
        }
        let latest = self.fresh_view(Need::Changes).await?;
        // A token for the rest of the list would be refused too.
        self.require_trusted_revisions()?;
        Err(Status::continue_expired(&Continue {
            identity: latest.identity,
            revision: latest.revision(),
            next_key: self.read.keys.start.to_vec(),
        }))
    }

    /// The rest of the list at a revision that has left the window, if the store still has it.
    async fn old_state(&self, revision: Revision) -> Result<Option<(Arc<View>, Snapshot)>, Status> {
        // The store has only its own bytes.
        if self.shown.is_some() {
            return Ok(None);
        }
        drop(self.any_view(Need::Everything).await?);
        let fetched = timeout(
            BACKFILL_TIMEOUT,
            self.api.mirror.old_state(&self.read.keys, revision),
        );
        let why = "the cache is still fetching the state that this list began with";
        let Some(view) = self.hold(async { fetched.await.or(Err(why)) }).await? else {
            return Ok(None);
        };
        let state = view.head.clone();
        Ok(Some((self.noted(view)?, state)))
    }
}
