//! What a cache that has only the Kubernetes API gets of one kind.

use std::sync::Arc;

use tokio::sync::mpsc;

use crate::showing::{List, Replayed, WatchCache};

/// All that such a cache needs to keep one history of a kind.
pub struct Reflection {
    /// The history begins with the objects at this revision.
    pub start: i64,
    /// A watcher at an earlier revision may hold objects of another form or history, and has to list again.
    pub defined_at: i64,
    /// The 34 of the kube-apiserver 1.34 that all the objects come from.
    pub minor_release: Option<u32>,
    /// Every later change, in order. A [`Replayed::Through`] may repeat an earlier revision.
    pub news: mpsc::Receiver<Replayed>,
    /// For what the news does not bring.
    pub upstream: Arc<dyn Upstream>,
}

/// kube-apiserver's answers about one kind.
#[async_trait::async_trait]
pub trait Upstream: WatchCache {
    /// The objects exactly at `revision`, unless several attempts fail.
    async fn list_at(&self, revision: i64) -> Option<List>;

    /// A revision that the news has reached, at or above that of every write which was acknowledged
    /// before this call. `None` if there is no proof of one within a few seconds.
    async fn pass_barrier(&self) -> Option<i64>;
}

/// In the extensions of a refusal by [`crate::Memory::read`]: the cache could not prove an answer in time.
#[derive(Clone)]
pub struct NotProven;
