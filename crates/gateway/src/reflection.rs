//! What a cache that has only the Kubernetes API gets of one kind.

use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};

use crate::showing::{List, Replayed, Unfetched, WatchCache};

/// All that such a cache needs to keep one history of a kind.
pub struct Reflection {
    /// The history begins with the objects at this revision.
    pub start: i64,
    /// A watcher at an earlier revision may hold objects of another form or history, and has to list again.
    pub defined_at: i64,
    /// The 34 of the kube-apiserver 1.34 that all the objects come from.
    pub minor_release: Option<u32>,
    /// Those objects, and then every later change, in order.
    pub news: mpsc::Receiver<News>,
    /// For what the news does not bring.
    pub upstream: Arc<dyn Upstream>,
}

/// The next thing that is known about a kind.
#[derive(Debug)]
pub enum News {
    /// The objects after all earlier news, as shown by the process that brings the next. The cache
    /// answers once it has taken the first list, or has found a later one equal to its state.
    Listed(List, oneshot::Sender<()>),
    /// A [`Replayed::Through`] may repeat an earlier revision. One before the first list is sent again.
    Watched(Replayed),
}

/// kube-apiserver's answers about one kind.
#[async_trait::async_trait]
pub trait Upstream: WatchCache {
    /// The objects exactly at `revision`, unless several attempts fail.
    async fn list_at(&self, revision: i64) -> Result<List, Unfetched>;

    /// How many replays have failed without an answer. Those say nothing of what kube-apiserver remembers.
    fn unanswered_replays(&self) -> u64;

    /// A revision that the news has reached, at or above that of every write which was acknowledged
    /// before this call. `None` if there is no proof of one within a few seconds.
    async fn pass_barrier(&self) -> Option<i64>;
}

/// In the extensions of a refusal by [`crate::Memory::read`]: the cache could not prove an answer in time.
#[derive(Clone)]
pub struct NotProven;
