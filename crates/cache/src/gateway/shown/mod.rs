//! The history of one kind as kube-apiserver has shown it, and the waits of those who read it.
//!
//! A [`follower`] feeds the [`matcher`], which writes the history. A consistent read takes the
//! mirror's barrier as usual, and then waits for the kind's history to reach the barrier's revision.

mod admit;
mod definition;
mod follower;
mod ip_families;
mod kinds;
mod matcher;
mod past;
mod quiet;
#[cfg(test)]
mod resume_tests;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_history::{History, HistoryId, Reader, Revision};
use tidemark_kube::Catalog;
use tidemark_mirror::{Era, Hold, Holds, Index, Mirror, Need, View};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub use self::follower::follow;
pub use self::kinds::ShownKinds;
use crate::http::{ShownKind, Unshown, Wanted};

/// How long a read is held before it is told to come back.
const PATIENCE: Duration = Duration::from_secs(10);
/// A get costs kube-apiserver little, so it does not wait out a long list.
const PATIENCE_OF_A_GET: Duration = Duration::from_secs(1);
/// How long kube-apiserver has to show the last changes of a kind that is gone.
const PATIENCE_AT_THE_END: Duration = Duration::from_secs(3);

/// Whether the history's state may be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    /// A list is awaited.
    Loading,
    Served,
    /// kube-apiserver has been failing to list or watch the kind for long.
    Refused,
    /// The history is followed no more.
    Ended,
}

/// What those who wait for older events go by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Reach {
    floor: Revision,
    /// See [`quiet::Quiet::from`].
    quiet_from: Revision,
    /// The window cannot be extended below this.
    lowest: Revision,
    /// Below this, kube-apiserver cannot show the kind to have been quiet either.
    forgotten_below: Revision,
    /// Counts the attempts that have ended, after each of which the waiters ask again.
    attempts: u64,
}

pub struct Shown {
    mirror: Arc<Mirror>,
    catalog: Arc<Catalog>,
    history: Reader<Index>,
    standing: watch::Sender<Standing>,
    /// Whether kube-apiserver answers, but will not show the kind or its next change.
    is_failing: watch::Sender<bool>,
    reach: watch::Sender<Reach>,
    /// The lowest revision that a reader waits for the window to reach back to.
    wanted_past: Mutex<Option<Revision>>,
    is_window_wanted: AtomicBool,
    holds: Holds,
    /// Has the follower look at the mirror and at the readers' wishes. It is woken by the kind's
    /// own events, but not by those of the others.
    nudge: Notify,
    /// Has the follower end the history, and tell every watcher that it is too old.
    give_up: CancellationToken,
    /// Cancelled once the follower has returned.
    has_stopped: CancellationToken,
}

impl Shown {
    /// An empty history of the one kind in `catalog`, and its writer.
    pub fn new(mirror: Arc<Mirror>, catalog: Catalog) -> (Arc<Self>, History<Index>) {
        let catalog = Arc::new(catalog);
        let index = Index::assemble(catalog.clone(), Vec::new());
        let history = History::without_state(HistoryId(0), Revision(0), index);
        let shown = Self {
            mirror,
            catalog,
            history: history.reader(),
            standing: watch::Sender::new(Standing::Loading),
            is_failing: watch::Sender::new(false),
            reach: watch::Sender::new(Reach {
                floor: Revision(i64::MAX),
                quiet_from: Revision(i64::MAX),
                lowest: Revision(0),
                forgotten_below: Revision(0),
                attempts: 0,
            }),
            wanted_past: Mutex::default(),
            is_window_wanted: false.into(),
            holds: Holds::default(),
            nudge: Notify::new(),
            give_up: CancellationToken::new(),
            has_stopped: CancellationToken::new(),
        };
        (Arc::new(shown), history)
    }

    /// Returns once kube-apiserver is failing to show the kind, as one unreadable object makes it.
    pub async fn failing(&self) {
        _ = self.is_failing.subscribe().wait_for(|it| *it).await;
    }

    /// See [`tidemark_gateway::Memory::finish`].
    pub async fn finish(&self) {
        let has_begun = self.history.view().revision() > Revision(0);
        let catching_up = timeout(PATIENCE_AT_THE_END, self.fresh_view(Wanted::Changes));
        if has_begun && !matches!(catching_up.await, Ok(Ok(_))) {
            self.give_up.cancel();
            self.has_stopped.cancelled().await;
        }
    }

    /// Releases all who wait, now that nothing writes the history any more.
    fn end(&self) {
        self.standing.send_replace(Standing::Ended);
        let never = Revision(i64::MAX);
        self.reach
            .send_modify(|reach| (reach.lowest, reach.forgotten_below) = (never, never));
    }

    /// Waits for a view of the mirror's era `era` at or past `revision`.
    async fn view(
        &self,
        era: Era,
        revision: Revision,
        wanted: Wanted,
    ) -> Result<Arc<View>, Unshown> {
        let needs_state = wanted != Wanted::Changes;
        let is_reached = |view: &View| view.indexes.era == era && view.revision() >= revision;
        let verdict = |standing: Standing| match standing {
            Standing::Ended if wanted == Wanted::Object => Some(Err(Unshown::PassOn)),
            Standing::Ended => Some(Err(Unshown::NotYet)),
            Standing::Refused if needs_state => Some(Err(Unshown::PassOn)),
            Standing::Loading if needs_state => None,
            _ => Some(Ok(())),
        };
        if !needs_state && !self.is_window_wanted.swap(true, Relaxed) {
            self.nudge.notify_one();
        }
        // The standing is read first, since it changes only after the view that it is about.
        let now = verdict(*self.standing.borrow());
        if let Some(view) =
            Some(self.history.view()).filter(|it| now == Some(Ok(())) && is_reached(it))
        {
            return Ok(view);
        }
        self.nudge.notify_one();
        let waiting = async {
            let mut standing = self.standing.subscribe();
            loop {
                let is_served = verdict(*standing.borrow_and_update())
                    .transpose()?
                    .is_some();
                tokio::select! {
                    biased;
                    _ = standing.changed() => {}
                    view = self.history.wait_until(is_reached), if is_served => return Ok(view),
                }
            }
        };
        match wanted {
            Wanted::Object => timeout(PATIENCE_OF_A_GET, waiting)
                .await
                .or(Err(Unshown::PassOn))?,
            _ => timeout(PATIENCE, waiting).await.or(Err(Unshown::NotYet))?,
        }
    }
}

#[async_trait::async_trait]
impl ShownKind for Shown {
    fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn history(&self) -> &Reader<Index> {
        &self.history
    }

    async fn fresh_view(&self, wanted: Wanted) -> Result<Arc<View>, Unshown> {
        let proven = self.mirror.fresh_view(Need::Changes).await?;
        let (era, revision) = (proven.indexes.era, proven.revision());
        drop(proven);
        self.view(era, revision, wanted).await
    }

    async fn any_view(&self, wanted: Wanted) -> Result<Arc<View>, Unshown> {
        let era = self.mirror.any_view(Need::Changes).await?.indexes.era;
        self.view(era, Revision(0), wanted).await
    }

    async fn reach_back(&self, revision: Revision) -> Arc<View> {
        let mut changes = self.reach.subscribe();
        loop {
            let reach = *changes.borrow_and_update();
            let is_settled = reach.quiet_from <= revision + 1 || revision < reach.forgotten_below;
            if reach.floor <= revision || revision < reach.lowest && is_settled {
                return self.history.view();
            }
            {
                let mut wanted = self.wanted_past.lock();
                *wanted = Some(wanted.map_or(revision, |it| it.min(revision)));
            }
            self.nudge.notify_one();
            changes.changed().await.expect("we hold the sender");
        }
    }

    fn was_quiet_from(&self, revision: Revision) -> bool {
        self.reach.borrow().quiet_from <= revision
    }

    fn hold_window(&self, revision: Revision) -> Hold {
        self.holds.hold(revision)
    }
}
