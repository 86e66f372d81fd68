//! Serves the slice stream, whose promises are in [`tidemark_slices`].
//!
//! One task follows the history for all streams: it indexes each event, looks up who follows it,
//! and leaves it in their mailboxes. Each stream has a task that cuts its joins and writes its
//! messages. All of them run side by side, on the threads for heavy work.

mod older;
mod storm;
mod stream;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use tidemark_history::{Revision, View};
use tidemark_net::threads;
use tidemark_slices::source::Source;
use tokio::sync::{Notify, RwLock, RwLockMappedWriteGuard, RwLockWriteGuard};
use tokio::time::timeout;

pub use self::storm::JoinStorm;
use crate::backend::Backend;
use crate::call::Call;
use crate::front::Front;
use crate::grpc::Reply;
use crate::refill::SharedFrames;

/// Events gather for this long between two rounds, unless a stream asks for progress.
const ROUND_PAUSE: Duration = Duration::from_millis(1);
/// The same while there is no stream. It is shorter than the wait before values are packed, so that
/// few have to be unpacked for the index.
const IDLE_PAUSE: Duration = Duration::from_millis(100);

/// What the slice streams of one server share.
pub struct Slices<B: Backend> {
    front: Arc<Front<B>>,
    frames: Arc<SharedFrames>,
    /// Streams share it while they cut. It is held alone to advance, and to add a stream or an index.
    source: RwLock<Option<Source<B::Indexes>>>,
    /// Cuts a pause between two rounds short.
    hurry: Notify,
    next_stream: AtomicU64,
}

impl<B: Backend> Slices<B> {
    /// Starts the task that follows the history, which ends when the server stops.
    pub fn start(front: Arc<Front<B>>, frames: Arc<SharedFrames>) -> Arc<Self> {
        let slices = Arc::new(Self {
            source: RwLock::default(),
            hurry: Notify::new(),
            next_stream: AtomicU64::new(0),
            frames,
            front,
        });
        threads::pool().spawn(slices.clone().keep_up());
        slices
    }

    async fn keep_up(self: Arc<Self>) {
        let shutdown = &self.front.shutdown;
        if self.front.is_cache() {
            shutdown.run_until_cancelled(self.hurry.notified()).await;
        }
        while !shutdown.is_cancelled() {
            let mut source = self.catch_up().await;
            let is_building = source.build_further();
            let is_idle = source.streams() == 0;
            let (origin, revision) = (source.view().origin(), source.view().revision());
            drop(source);
            if is_building {
                tokio::task::yield_now().await;
                continue;
            }
            let pause = if is_idle { IDLE_PAUSE } else { ROUND_PAUSE };
            _ = timeout(pause, self.hurry.notified()).await;
            if is_idle {
                continue;
            }
            // A trim or a new index brings no new revision, and can wait for a while.
            let has_moved = |view: &View<_>| view.revision() > revision || view.origin() != origin;
            _ = timeout(
                IDLE_PAUSE,
                self.front.backend.history().wait_until(has_moved),
            )
            .await;
        }
    }

    /// The source, brought to the latest view. It must not be cancelled.
    async fn catch_up(&self) -> RwLockMappedWriteGuard<'_, Source<B::Indexes>> {
        let mut held = self.source.write().await;
        let view = self.front.view();
        let floor = self.floor_of(&view);
        held.take_if(|source| !source.leads_to(&view));
        let new = || {
            let mut source = Source::new(view.clone(), floor);
            // A member indexes from the start, since all caches may restart at once. A cache waits
            // until it is asked for an owner or a shard, which most never are.
            if !self.front.is_cache() {
                source.index_own_collections();
                self.front.backend.note_index_begun(&view);
            }
            source
        };
        let mut source = RwLockWriteGuard::map(held, |held| held.get_or_insert_with(new));
        source.advance(view, floor).await;
        source
    }

    /// A compaction keeps the events of its own revision, as it does for a watch.
    fn floor_of(&self, view: &View<B::Indexes>) -> Revision {
        let compacted = self.front.compacted(view) - 1;
        view.floor.max(compacted).min(view.revision())
    }
}

pub async fn follow<B: Backend>(call: Call<B>, slices: Arc<Slices<B>>) -> Reply {
    let slot = call.take(&call.front.slice_streams, 1).await?;
    // The caller has other ways, and should not wait for a cache's refill.
    if !call.front.backend.is_serving() {
        let why = "tidemark: this server is not serving slices yet";
        return Err(tonic::Status::failed_precondition(why));
    }
    call.front.backend.ready().await?;
    Ok(stream::start(call, slices, slot))
}
