//! A few ranges of keys, which a starting mirror reads ahead of its copy.
//!
//! They are read at one revision of the window, and the window's events then keep them exact.

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, Origin};
use tidemark_kube::Decoded;
use tidemark_net::threads;
use tokio_util::sync::CancellationToken;

use crate::source::Age;
use crate::upstream::ranges_at;
use crate::{Mirror, Need, Snapshot, Unproven, View};

/// Gives some keys exactly, from soon after the mirror's start. Once the mirror has its copy, it gives that.
pub struct Excerpt {
    mirror: Arc<Mirror>,
    ranges: Vec<KeyRange>,
    early: Mutex<Option<Early>>,
    /// Cancelled once the one attempt to read the ranges is over. After a failure, readers wait for the copy.
    was_tried: CancellationToken,
}

struct Early {
    state: Snapshot,
    /// It holds only for this window, and while no doubt about the store's history has come up since.
    origin: Origin<Option<Decoded>>,
    doubts: u64,
}

/// The mirror's newest view, and the excerpt at its revision.
pub struct Excerpted {
    /// It may have no state.
    pub view: Arc<View>,
    /// All keys if the view has a state, and otherwise only those of the excerpt's ranges.
    pub state: Snapshot,
}

impl Excerpt {
    /// Begins to read `ranges`, which must not overlap.
    pub fn start(mirror: Arc<Mirror>, ranges: Vec<KeyRange>) -> Arc<Self> {
        let excerpt = Arc::new(Self {
            mirror,
            ranges,
            early: Mutex::default(),
            was_tried: CancellationToken::new(),
        });
        let this = excerpt.clone();
        tokio::spawn(threads::run_apart(async move {
            let filled = || this.mirror.history().wait_until(|view| view.has_state);
            tokio::select! {
                early = this.read() => *this.early.lock() = early,
                _ = filled() => {}
            }
            this.was_tried.cancel();
            filled().await;
            this.early.lock().take();
        }));
        excerpt
    }

    async fn read(&self) -> Option<Early> {
        let upstream = &self.mirror.upstream;
        let doubts = upstream.members.doubts();
        let view = self.mirror.any_view(Need::Changes).await.ok()?;
        let (origin, revision) = (view.origin(), view.revision());
        drop(view);
        let state = ranges_at(upstream, &self.ranges, revision).await;
        let state =
            state.inspect_err(|why| tracing::info!("cannot read keys ahead of the copy: {why:#}"));
        Some(Early {
            state: state.ok()?,
            origin,
            doubts,
        })
    }

    /// The newest, however stale, if there is one.
    pub fn latest(&self) -> Option<Excerpted> {
        let whole = |view: Arc<View>| {
            Some(Excerpted {
                state: view.head.clone(),
                view,
            })
        };
        let view = self.mirror.history().view();
        if view.has_state {
            return whole(view);
        }
        // The view is taken under the lock, so that the state is never ahead of it.
        let (mut early, view) = (self.early.lock(), self.mirror.history().view());
        if view.has_state {
            return whole(view);
        }
        let Early {
            state,
            origin,
            doubts,
        } = early.as_mut()?;
        if *origin != view.origin()
            || *doubts != self.mirror.upstream.members.doubts()
            || state.revision < view.floor
        {
            return None;
        }
        for event in view.events(state.revision, view.revision()) {
            if self.ranges.iter().any(|it| it.contains(&event.record.key)) {
                state.set(&event.record.key, event.current().cloned());
            }
        }
        state.revision = view.revision();
        Some(Excerpted {
            state: state.clone(),
            view,
        })
    }

    /// Waits for one of this age.
    pub async fn view(&self, age: Age) -> Result<Excerpted, Unproven> {
        if !self.mirror.history().view().has_state {
            Box::pin(
                self.mirror
                    .while_in_touch(self.was_tried.cancelled().map(Ok)),
            )
            .await?;
            Box::pin(self.mirror.view(Need::Changes, age)).await?;
            if let Some(excerpted) = self.latest() {
                return Ok(excerpted);
            }
        }
        self.mirror.view(Need::Everything, age).await?;
        self.latest().ok_or(Unproven::Filling)
    }
}
