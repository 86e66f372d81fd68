//! Finds the snapshot for a later page of a list, which must be the one that its first page came from.

use std::sync::Arc;

use tidemark_history::{HistoryId, Revision};
use tidemark_kube::{Continue, Freshness, Status};
use tidemark_mirror::View;
use tidemark_mirror::source::{Age, State};

use super::Call;

impl Call {
    /// The state at `revision` of the history `identity`, as a continue token names them.
    pub async fn continued_state(
        &self,
        identity: HistoryId,
        revision: Revision,
    ) -> Result<State, Status> {
        // The store had reached a token's revision, so it lacks it only if its history was replaced.
        let has_first_page =
            |view: Arc<View>| view.identity == identity && view.revision() >= revision;
        if has_first_page(self.position(Age::Any).await?)
            || has_first_page(self.position(Age::Fresh).await?)
        {
            let found = match self.state(Freshness::Exact(revision)).await {
                Err(too_old) if too_old.code == 410 => {
                    match self
                        .ask(self.source.forgotten_state(&self.read, revision))
                        .await
                    {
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
        self.require_trusted_revision(revision).await?;
        Err(Status::continue_expired(&Continue {
            identity: latest.identity,
            revision: latest.revision(),
            next_key: self.read.keys.start.to_vec(),
        }))
    }
}
