//! Keeps an open watch from taking its client past a new [floor](crate::floor).

use std::sync::Arc;
use std::time::Duration;

use tidemark_history::Revision;
use tokio::time::{sleep, timeout};

use crate::State;
use crate::attributes::Attributes;
use crate::fallback::{WATCHES_OUTLAST_STORE, wait_for_return};
use crate::floor::{FloorNote, validity_in};
use crate::kinds::Routes;
use crate::memory::SharedMemory;

const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Fence {
    memory: SharedMemory,
    routes: Arc<Routes>,
    read: Arc<Attributes>,
    resource: String,
    /// The watch has been judged by the floors up to this revision.
    admitted_at: i64,
    /// A watch in another etcd goes on without ours, and so does one at a cache that had never read the store.
    needs_store: bool,
}

impl Fence {
    pub fn new(
        memory: &SharedMemory,
        routes: &Arc<Routes>,
        read: Attributes,
        resumes_from: Option<i64>,
    ) -> Option<Self> {
        let resource = read.resource();
        let state = memory.last_state();
        let is_elsewhere = |state| {
            FloorNote::in_state(state, &resource).is_some_and(|it| it.is_elsewhere)
                && routes.shares_revisions(&read) != Some(true)
        };
        Some(Self {
            memory: memory.clone(),
            routes: routes.clone(),
            admitted_at: (state.as_ref().map(|it| it.position().revision)).or(resumes_from)?,
            needs_store: state.as_deref().is_some_and(|it| !is_elsewhere(it)),
            read: read.into(),
            resource,
        })
    }

    /// Returns some seconds after the floor has risen, for a watch that has no events.
    pub async fn floor_rises(&self) {
        let has_risen = || (self.memory.last_state()).is_some_and(|it| self.has_risen(&*it));
        wait_for_return(|| std::future::ready(has_risen())).await;
    }

    /// Whether an event may be sent. While that is unknown it is held, unless the watch `should_move`.
    pub async fn lets_pass(
        &self,
        mut revision: Option<i64>,
        should_move: impl Future<Output = ()>,
    ) -> bool {
        if let Some(verdict) = self.judge(&mut revision).await {
            return verdict;
        }
        let holding = async {
            loop {
                sleep(RETRY_PAUSE).await;
                if let Some(verdict) = self.judge(&mut revision).await {
                    return verdict;
                }
            }
        };
        tokio::select! {
            verdict = timeout(WATCHES_OUTLAST_STORE, holding) => verdict.unwrap_or(false),
            () = should_move => false,
        }
    }

    /// `None` if the cache cannot reach the event's `revision`, or a changed CRD has yet to raise the floor.
    /// An event that names no revision gets that of the first proof.
    async fn judge(&self, revision: &mut Option<i64>) -> Option<bool> {
        let memory = &self.memory;
        let reached = || memory.last_state().map(|it| it.position().revision);
        let is_known = revision.is_some() && *revision <= reached()
            || (self.needs_store || memory.state().is_some()) && memory.prove_fresh().await.is_ok();
        if is_known {
            *revision = revision.or_else(reached);
        }
        // This comes first, so that the state has the floor that the settling has raised.
        let is_settled = revision.is_some_and(|it| self.routes.is_settled_through(&self.read, it));
        match memory.last_state() {
            Some(state) if self.has_risen(&*state) => Some(false),
            Some(_) if is_known && is_settled => Some(true),
            _ => (!self.needs_store).then_some(true),
        }
    }

    fn has_risen(&self, state: &dyn State) -> bool {
        validity_in(state, &self.resource)
            .check(Revision(self.admitted_at))
            .is_err()
    }
}
