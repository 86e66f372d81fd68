//! The history of one kind as kube-apiserver has shown it, and the waits of those who read it.
//!
//! A [`follower`] feeds the [`matcher`], which writes the history. A consistent read takes the
//! mirror's barrier as usual, and then waits for the kind's history to reach the barrier's revision.

mod admit;
mod comparison;
mod definition;
mod early_replay;
mod follower;
mod ip_families;
mod kinds;
mod lag;
mod matcher;
mod past;
mod peers;
mod quiet;
mod read_ahead;
mod recall;
mod replayed;
#[cfg(test)]
mod resume_tests;
mod second_watch;
#[cfg(test)]
mod tests;
mod upgrade;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_history::{History, HistoryId, Reader, Revision};
use tidemark_kube::{Catalog, Expiry, Read, Verb};
use tidemark_mirror::selection::watch_topic;
use tidemark_mirror::source::{Abilities, Age, Past, Refusal, Source, State};
use tidemark_mirror::{Hold, Holds, Index, Mirror, Need, Trimmed, View, Watch};
use tidemark_replica::CheckedRevision;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

pub use self::admit::{Admitter, Listed};
pub use self::follower::{Surroundings, follow};
pub use self::kinds::ShownKinds;
pub use self::peers::give;
pub use self::replayed::Unlinked;

/// How long a read is held before it is told to come back.
const PATIENCE: Duration = Duration::from_secs(10);
/// A large kind's past and copy can take longer than that, and a refused client backs off meanwhile.
const LONG_PATIENCE: Duration = Duration::from_secs(25);
/// A get costs kube-apiserver little, so it does not wait out a long list.
const PATIENCE_OF_A_GET: Duration = Duration::from_secs(1);
/// How long kube-apiserver has to show the last changes of a kind that is gone.
const PATIENCE_AT_THE_END: Duration = Duration::from_secs(3);

const NOT_YET: Refusal = Refusal::NotYet("the cache is waiting for kube-apiserver");

/// What a read needs of a kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wanted {
    Changes,
    Object,
    State,
}

impl Wanted {
    fn objects_of(read: &Read) -> Self {
        match read.verb {
            Verb::Get(_) => Self::Object,
            _ => Self::State,
        }
    }
}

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
    why_no_lower: Expiry,
    /// Below this, kube-apiserver cannot show the kind to have been quiet either.
    forgotten_below: Revision,
    /// Only etcd can name the events below this revision, and does so only for enough readers.
    needs_etcd_below: Revision,
    /// The usual size of a version, if those events are [a gap](past::Witness::Gap).
    gap_version_bytes: Option<usize>,
    /// Counts the attempts that have ended, after each of which the waiters ask again.
    attempts: u64,
    /// Whether older events are on their way.
    is_extending: bool,
    has_lost_supply: bool,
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
    /// Whether a reader has had to wait for the state since that was last served.
    is_state_wanted: AtomicBool,
    /// See [`lag::Lag::step`].
    stalled_since: Mutex<Option<Instant>>,
    has_short_past: AtomicBool,
    /// Whether its state is being made with no list: from [`peers`], or from a [note](recall).
    is_recalling: AtomicBool,
    holds: Holds,
    /// See [`tidemark_gateway::Supply::defined_at`].
    defined_at: Mutex<Revision>,
    /// Set when the history begins.
    build: OnceLock<upgrade::Build>,
    /// See [`peers::form_name`]. It is set before the history begins, if other caches may have the kind.
    form: OnceLock<String>,
    frames: peers::SharedFrames,
    trimmed: Mutex<Trimmed>,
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
                why_no_lower: Expiry::Window,
                forgotten_below: Revision(0),
                needs_etcd_below: Revision(0),
                gap_version_bytes: None,
                attempts: 0,
                is_extending: false,
                has_lost_supply: false,
            }),
            wanted_past: Mutex::default(),
            is_window_wanted: false.into(),
            is_state_wanted: false.into(),
            stalled_since: Mutex::default(),
            has_short_past: false.into(),
            is_recalling: false.into(),
            holds: Holds::default(),
            defined_at: Mutex::default(),
            build: OnceLock::new(),
            form: OnceLock::new(),
            frames: peers::SharedFrames::default(),
            trimmed: Mutex::default(),
            nudge: Notify::new(),
            give_up: CancellationToken::new(),
            has_stopped: CancellationToken::new(),
        };
        (Arc::new(shown), history)
    }

    /// It holds this one kind.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Returns once kube-apiserver is failing to show the kind, as one unreadable object makes it.
    pub async fn failing(&self) {
        _ = self.is_failing.subscribe().wait_for(|it| *it).await;
    }

    pub fn has_ended(&self) -> bool {
        *self.standing.borrow() == Standing::Ended
    }

    /// See [`tidemark_gateway::Memory::finish`].
    pub async fn finish(&self) {
        let has_begun = self.history.view().revision() > Revision(0);
        let catching_up = timeout(PATIENCE_AT_THE_END, self.position(Age::Fresh));
        if has_begun && !matches!(catching_up.await, Ok(Ok(_))) {
            self.give_up.cancel();
            self.has_stopped.cancelled().await;
        }
    }

    /// Releases all who wait, now that nothing writes the history any more.
    fn end(&self) {
        self.standing.send_replace(Standing::Ended);
        let never = Revision(i64::MAX);
        self.reach.send_modify(|reach| {
            (reach.lowest, reach.forgotten_below) = (never, never);
            reach.why_no_lower = Expiry::StartedOver;
        });
    }

    /// Waits for a view of the mirror's present era. A fresh one is as far as the mirror's barrier.
    async fn view(&self, wanted: Wanted, age: Age) -> Result<Arc<View>, Refusal> {
        let proven = self.mirror.view(Need::Changes, age).await?;
        let era = proven.indexes.era;
        let revision = match age {
            Age::Fresh => proven.revision(),
            Age::Any => Revision(0),
        };
        drop(proven);
        let needs_state = wanted != Wanted::Changes;
        let is_reached = |view: &View| view.indexes.era == era && view.revision() >= revision;
        let verdict = |standing: Standing| match standing {
            Standing::Ended if wanted == Wanted::Object => Some(Err(Refusal::PassOn)),
            Standing::Ended => Some(Err(NOT_YET)),
            Standing::Refused if needs_state => Some(Err(Refusal::PassOn)),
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
        self.is_state_wanted.fetch_or(now.is_none(), Relaxed);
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
                .or(Err(Refusal::PassOn))?,
            Wanted::State if self.is_recalling.load(Relaxed) => {
                timeout(LONG_PATIENCE, waiting).await.or(Err(NOT_YET))?
            }
            _ => timeout(PATIENCE, waiting).await.or(Err(NOT_YET))?,
        }
    }

    /// `view`, or a later one with a floor at or below `revision`, if that can be had.
    async fn back_to(&self, view: Arc<View>, revision: Revision) -> Result<Arc<View>, Refusal> {
        // The window may begin before the definition did, since the kind is located first.
        let (asked, floor) = (revision, *self.defined_at.lock() - 1);
        if asked < floor {
            return Err(Refusal::TooOld { asked, floor });
        } else if view.floor <= revision {
            return Ok(view);
        }
        let era = view.indexes.era;
        drop(view);
        match timeout(LONG_PATIENCE, self.reach_back(revision)).await {
            Ok(view) if view.indexes.era == era && !self.has_ended() => Ok(view),
            // It has ended meanwhile, which says nothing of how far back the next history will reach.
            Ok(_) => Err(Refusal::NotYet("the cache is listing this kind again")),
            Err(_) => Err(Refusal::NotYet("the cache is still fetching older events")),
        }
    }

    /// Extends the window towards `revision`, and returns a view from after the attempt.
    async fn reach_back(&self, revision: Revision) -> Arc<View> {
        let mut changes = self.reach.subscribe();
        loop {
            let reach = *changes.borrow_and_update();
            let is_settled = reach.quiet_from <= revision + 1 || revision < reach.forgotten_below;
            if reach.floor <= revision || revision < reach.lowest && is_settled {
                return self.history.view();
            }
            let reader = match (revision.max(reach.lowest), reach.gap_version_bytes) {
                (after, Some(version_bytes)) => self.mirror.gap_reader(after, version_bytes),
                (after, None) => self.mirror.past_reader(after),
            };
            if revision < reach.needs_etcd_below && is_settled && !reader.await_grant().await {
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
}

/// The mirror's values are never served in front of kube-apiserver. A kind has the mirror's keys and
/// revisions, and kube-apiserver's bytes.
#[async_trait::async_trait]
impl Source for Shown {
    async fn position(&self, age: Age) -> Result<Arc<View>, Refusal> {
        self.view(Wanted::Changes, age).await
    }

    async fn state(&self, read: &Read, age: Age) -> Result<State, Refusal> {
        State::latest(self.view(Wanted::objects_of(read), age).await?)
    }

    async fn past_state(&self, read: &Read, at: Past) -> Result<State, Refusal> {
        let view = self.view(Wanted::objects_of(read), Age::Any).await?;
        let view = self.back_to(view, at.revision).await?;
        self.mirror.state_at(view, at.revision)
    }

    /// The store has only its own bytes.
    async fn forgotten_state(
        &self,
        _: &Read,
        _: CheckedRevision,
    ) -> Result<Option<State>, Refusal> {
        Ok(None)
    }

    async fn changes(&self, read: &Read, after: Option<Past>) -> Result<Arc<View>, Refusal> {
        let age = after.map_or(Age::Fresh, |_| Age::Any);
        let view = self.view(Wanted::Changes, age).await?;
        let Some(Past { revision, .. }) = after else {
            return Ok(view);
        };
        self.prepare_to_pass_upgrades(read, &view, revision).await?;
        self.back_to(view, revision).await
    }

    fn follow(&self, view: &View, read: &Read, after: Revision) -> Watch {
        let can_follow = |latest: &View| latest.indexes.era == view.indexes.era;
        let topic = watch_topic(view, read, after);
        (self.history.watch_in_group(None, topic, after, can_follow)).into()
    }

    fn was_quiet_from(&self, view: &View, read: &Read, revision: Revision) -> bool {
        let is_kind_quiet = self.reach.borrow().quiet_from <= revision;
        is_kind_quiet || self.trimmed.lock().is_quiet_from(view, read, revision)
    }

    fn why_too_old(&self, revision: Revision) -> Expiry {
        let reach = *self.reach.borrow();
        match revision < reach.lowest {
            _ if revision + 1 < *self.defined_at.lock() || revision + 1 < self.last_upgrade() => {
                Expiry::Redefined
            }
            true => reach.why_no_lower,
            false => self.mirror.why_too_old(revision),
        }
    }

    async fn fetch_events_of(&self, view: &View) {
        self.reach_back(view.revision() - 1).await;
    }

    fn history(&self) -> &Reader<Index> {
        &self.history
    }

    fn hold_window(&self, revision: Revision) -> Hold {
        self.holds.hold(revision)
    }

    fn has_short_past(&self) -> bool {
        self.has_short_past.load(Relaxed)
    }

    fn last_upgrade(&self) -> Revision {
        Revision((self.build.get()).map_or(0, |it| it.defaults.verdicts.last_removal()))
    }

    fn may_pass_upgrades(&self, read: &Read, from: Revision) -> bool {
        self.holds_only_compared(read, from)
    }

    fn abilities(&self) -> Abilities {
        Abilities {
            has_every_change: true,
            counts_forgotten_events: false,
            has_fallback: true,
        }
    }
}
