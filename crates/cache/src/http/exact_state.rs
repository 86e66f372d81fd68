//! Finds the state at a revision that a client names: for an exact list, or for a later page, which must
//! come from the same snapshot as the first.

use std::sync::Arc;

use tidemark_history::{HistoryId, Revision};
use tidemark_kube::{Continue, Status};
use tidemark_mirror::View;
use tidemark_mirror::source::{Age, State};
use tidemark_replica::CheckedRevision;

use super::Call;

impl Call {
    /// `continued` is the history that the first page came from, if this is for a later one.
    pub async fn exact_state(
        &self,
        revision: Revision,
        continued: Option<HistoryId>,
    ) -> Result<State, Status> {
        // Also for a first page, since a cache that is cut off would let its client go on from there.
        let checked = self.check(revision).await?;
        self.hear_of_restores().await?;
        let state = match continued {
            Some(identity) => self.continued_state(identity, checked).await?,
            None => self.state_at(checked).await?,
        };
        // A restore may have been found meanwhile.
        self.check(revision).await?;
        Ok(state)
    }

    async fn state_at(&self, at: CheckedRevision) -> Result<State, Status> {
        self.state_from(Age::Any, at.get()).await?;
        self.ask(self.source.past_state(&self.read, self.past(at)))
            .await
    }

    /// The state at a revision of the history `identity`, as a continue token names them.
    async fn continued_state(
        &self,
        identity: HistoryId,
        at: CheckedRevision,
    ) -> Result<State, Status> {
        // The store had reached a token's revision, so it lacks it only if its history was replaced.
        let has_first_page =
            |view: Arc<View>| view.identity == identity && view.revision() >= at.get();
        if has_first_page(self.position(Age::Any).await?)
            || has_first_page(self.position(Age::Fresh).await?)
        {
            let found = match self.state_at(at).await {
                Err(too_old) if too_old.code == 410 => {
                    match self.ask(self.source.forgotten_state(&self.read, at)).await {
                        // An edge leaves that to a full cache. Without one, upstream's refusal stands.
                        Err(too_wide)
                            if too_wide.code == 421 && self.api.full_caches.is_empty() =>
                        {
                            None
                        }
                        outcome => outcome?,
                    }
                }
                outcome => Some(outcome?),
            };
            if let Some(found) = found.filter(|state| state.view.identity == identity) {
                return Ok(found);
            }
        }
        let latest = self.position(Age::Fresh).await?;
        // A token for the rest of the list would be refused too.
        self.check(at.get()).await?;
        Err(Status::continue_expired(&Continue {
            identity: latest.identity,
            revision: latest.revision(),
            next_key: self.read.keys.start.to_vec(),
        }))
    }
}
