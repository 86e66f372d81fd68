//! What a cache that has only the Kubernetes API gets of one kind.

use std::sync::Arc;

use futures::future::BoxFuture;
use tokio::sync::{mpsc, oneshot, watch};

use crate::showing::{Change, List, Replayed, Unfetched, WatchCache};

/// All that such a cache needs to keep one history of a kind.
pub struct Reflection {
    /// The history begins with the objects at this revision.
    pub start: i64,
    /// A watcher at an earlier revision may hold objects of another form or history, and has to list again.
    pub defined_at: i64,
    /// The 34 of the kube-apiserver 1.34 that all the objects come from.
    pub minor_release: Option<u32>,
    /// Those objects, and every later change in order.
    pub news: mpsc::Receiver<News>,
    /// How many more bytes of changes may wait to be published. The cache gives room at first, and back
    /// for each change that it publishes. The watch is not read while there is none.
    pub room: watch::Sender<isize>,
    /// For what the news does not bring.
    pub upstream: Arc<dyn Upstream>,
}

impl Replayed {
    /// What it takes of [`Reflection::room`].
    pub fn room_taken(&self) -> isize {
        match self {
            Self::Change(change) => change.version.object.len() as isize,
            Self::Through(_) | Self::TooOld => 0,
        }
    }
}

/// The next thing that is known about a kind.
pub enum News {
    /// The objects at the start. Later changes may come before this.
    Listed(List),
    /// A [`Replayed::Through`] may repeat an earlier revision. More changes of the latest may follow.
    Watched(Replayed),
    /// A watch has begun, or may lack a change. What it brings from now on is held back.
    Moved,
    /// What the earliest such watch has brought may be published.
    Compared,
    /// The objects up to this revision may be served: it is whole, and they are not in doubt.
    Listable(i64),
    /// Asks for the objects at a revision. The cache answers once it has its list and all earlier news.
    Asked(i64, oneshot::Sender<Held>),
}

/// A test of whether a list has exactly the objects that the cache was asked for.
pub type Held = Box<dyn FnOnce(List) -> BoxFuture<'static, bool> + Send>;

/// kube-apiserver's answers about one kind.
#[async_trait::async_trait]
pub trait Upstream: WatchCache {
    /// The objects exactly at `revision`, unless several attempts fail. It may leave out those that none of
    /// the `later` changes touches.
    async fn list_at(&self, revision: i64, later: &[Change]) -> Result<List, Unfetched>;

    /// How many replays have failed without an answer. Those say nothing of what kube-apiserver remembers.
    fn unanswered_replays(&self) -> u64;

    /// Whether the latest replay ran to its timeout without a bookmark, as for a kind with no watch cache.
    /// Then nothing shows that it has brought all changes.
    fn lacks_bookmarks(&self) -> bool;

    /// Whether a consistent list has lately been slow at kube-apiserver, as it is while its watch cache lags.
    fn is_lagging(&self) -> bool;

    /// A revision that the news makes listable, at or above that of every write which was acknowledged
    /// before this call. `None` if there is no proof of one within a few seconds.
    async fn pass_barrier(&self) -> Option<i64>;

    /// Returns once the cache has taken all the news so far.
    async fn flush(&self);

    /// Has the kind listed if nothing else makes `revision` listable, as when it has no bookmarks.
    fn list_if_stuck_in(&self, revision: i64);
}

/// In the extensions of a refusal by [`crate::Memory::read`]: the cache could not prove an answer in time.
#[derive(Clone)]
pub struct NotProven;
