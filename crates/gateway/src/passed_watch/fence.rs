//! Keeps an open watch from taking its client past a new [floor](crate::floor).

use crate::State;
use crate::fallback::wait_for_return;
use crate::floor::{FloorNote, floor_in};
use crate::memory::SharedMemory;

#[derive(Clone)]
pub struct Fence {
    memory: SharedMemory,
    resource: String,
    /// The watch has been judged by the floors up to this revision.
    admitted_at: i64,
    /// A watch in another etcd goes on without ours, and so does one at a cache that had never read the store.
    needs_store: bool,
}

impl Fence {
    pub fn new(memory: &SharedMemory, resource: String, resumes_from: Option<i64>) -> Option<Self> {
        let state = memory.last_state();
        let is_elsewhere =
            |state| FloorNote::in_state(state, &resource).is_some_and(|it| it.is_elsewhere);
        Some(Self {
            memory: memory.clone(),
            admitted_at: (state.as_ref().map(|it| it.position().revision)).or(resumes_from)?,
            needs_store: state.as_deref().is_some_and(|it| !is_elsewhere(it)),
            resource,
        })
    }

    /// Returns some seconds after the floor has risen, for a watch that has no events.
    pub async fn floor_rises(&self) {
        let has_risen = || (self.memory.last_state()).is_some_and(|it| self.has_risen(&*it));
        wait_for_return(|| std::future::ready(has_risen())).await;
    }

    /// Whether an event may be sent. kube-apiserver may have heard of its `revision` before the cache.
    pub async fn lets_pass(&self, revision: Option<i64>) -> bool {
        let memory = &self.memory;
        let reached = memory.last_state().map(|it| it.position().revision);
        let is_known = revision.is_some() && revision <= reached
            || (self.needs_store || memory.state().is_some()) && memory.prove_fresh().await.is_ok();
        match memory.last_state() {
            Some(state) if self.has_risen(&*state) => false,
            Some(_) if is_known => true,
            _ => !self.needs_store,
        }
    }

    fn has_risen(&self, state: &dyn State) -> bool {
        floor_in(state, &self.resource) > self.admitted_at
    }
}
