//! A call's waits for its [`Source`](tidemark_mirror::source::Source), and what a refusal by that
//! means to the client.

use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use tidemark_history::Revision;
use tidemark_kube::{Freshness, Status, Verb};
use tidemark_mirror::source::{Age, Past, Refusal, State};
use tidemark_mirror::{Unproven, View, Watch};
use tidemark_replica::CheckedRevision;
use tokio::time::{Instant, timeout};

use super::Call;
use super::rights::Rights;
use crate::timing::FUTURE_REVISION_TIMEOUT;

impl Call {
    /// Every answer of the source goes through here. It is either what was asked for, or "too old".
    pub async fn try_ask<T>(
        &self,
        asking: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<Result<T, Refusal>, Status> {
        let answer = self.hold(asking.map(Ok::<_, Infallible>)).await?;
        match answer {
            Ok(_) | Err(Refusal::TooOld { .. }) => self.require_current_definitions()?,
            Err(refusal) => return Err(self.refused(refusal)),
        }
        if self.api.store.is_followed() {
            *self.viewed.lock() = Instant::now();
        }
        Ok(answer)
    }

    pub async fn ask<T>(
        &self,
        asking: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Status> {
        (self.try_ask(asking).await?).map_err(|refusal| self.refused(refusal))
    }

    pub fn refused(&self, refusal: Refusal) -> Status {
        match refusal {
            Refusal::TooOld { asked, floor } => {
                Status::too_old(self.source.why_too_old(asked), asked, floor)
            }
            Refusal::Unproven(Unproven::TooWide) => Status::too_wide(),
            Refusal::Unproven(why @ (Unproven::Filling | Unproven::Crowded)) => {
                self.retry_later(why)
            }
            Refusal::Unproven(why @ (Unproven::Stale | Unproven::Full)) => {
                // The client's next attempt should get the chance of another cache. Its watches stay,
                // since in a storm the others are as far behind, and would have to begin them again.
                if matches!(why, Unproven::Full) || self.api.hand_off.may_have_better_peer() {
                    self.transfer.connection.retire();
                }
                self.retry_later(why)
            }
            Refusal::Unproven(why @ Unproven::WrongPrefix) => {
                self.transfer.connection.close_gracefully();
                self.retry_later(why)
            }
            Refusal::NotYet(why) => self.retry_later(why),
            Refusal::PassOn => Status::not_shown(),
        }
    }

    pub async fn position(&self, age: Age) -> Result<Arc<View>, Status> {
        self.ask(self.source.position(age)).await
    }

    pub async fn latest_state(&self, age: Age) -> Result<State, Status> {
        self.seated(self.unseated_state(age).await?).await
    }

    async fn unseated_state(&self, age: Age) -> Result<State, Status> {
        self.ask(self.source.state(&self.read, age)).await
    }

    /// Seats are taken after the last wait, or an idle cache would fill its priority levels.
    async fn seated(&self, state: State) -> Result<State, Status> {
        if let Some(seat) = &self.seat {
            self.hold(seat.take()).await?;
        }
        Ok(state)
    }

    /// The latest state, once that has reached `revision`.
    pub async fn state_from(&self, age: Age, revision: Revision) -> Result<State, Status> {
        let mut current = Revision(0);
        // The barrier tells a cache that lags from a revision that does not exist yet.
        for age in [age, Age::Fresh] {
            let state = self.unseated_state(age).await?;
            if state.snapshot.revision >= revision {
                return self.seated(state).await;
            }
            current = state.view.revision();
        }
        let reached = (self.source.history()).wait_until(|view| view.revision() >= revision);
        timeout(FUTURE_REVISION_TIMEOUT, reached)
            .await
            .map_err(|_| Status::too_large_revision(revision, current))?;
        self.latest_state(Age::Fresh).await
    }

    /// The state that a get or a list is answered from.
    pub async fn state(&self, freshness: Freshness) -> Result<State, Status> {
        if matches!(freshness, Freshness::Any | Freshness::NotOlderThan(_)) {
            self.hear_of_restores().await?;
        }
        let state = match freshness {
            Freshness::Consistent => self.latest_state(Age::Fresh).await?,
            Freshness::Any => self.latest_state(Age::Any).await?,
            Freshness::NotOlderThan(revision) => self.state_from(Age::Any, revision).await?,
            // Boxed, because no get comes here and all would pay for its size.
            Freshness::Exact(revision) => return Box::pin(self.exact_state(revision, None)).await,
        };
        Ok(match self.read.verb {
            Verb::List { .. } => self.resumable_state(state).await,
            _ => state,
        })
    }

    /// How this caller may reach back to `revision`.
    pub fn past(&self, revision: CheckedRevision) -> Past {
        let selector = &self.read.selector;
        // A node may ask for its own name in all namespaces, whose slice is the whole collection. Some
        // of those objects are not its to read, so only the past of all keys may decide.
        let is_own = || selector.owner().is_some() || selector.keys().single_key().is_some();
        let is_shared = matches!(self.rights, Rights::Selection) && !is_own();
        let is_in_window = || self.source.history().view().floor <= revision.get();
        Past::new(revision, !is_shared || is_in_window())
    }

    /// Follows the changes after `after` that the read may select.
    pub fn cursor(&self, view: &View, after: CheckedRevision) -> Result<Watch, Status> {
        let cursor = self.source.follow(view, &self.read, after.get());
        self.require_current_definitions().map(|()| cursor)
    }
}
