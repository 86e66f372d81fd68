//! The waits of those who read a reflected kind.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_gateway::Upstream;
use tidemark_history::{Reader, Revision};
use tidemark_kube::{Catalog, Expiry, Read};
use tidemark_mirror::selection::watch_topic;
use tidemark_mirror::source::{Abilities, Age, Past, Refusal, Source, State};
use tidemark_mirror::{BACKFILL_TIMEOUT, Hold, Holds, Index, Metrics, Trimmed, View, Watch};
use tidemark_replica::CheckedRevision;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::writer::Writer;

/// How long a read waits for the kind's list and its barrier together.
const PATIENCE: Duration = Duration::from_secs(10);
/// Reading so many pods from etcd takes kube-apiserver half a second.
const COSTLY_SCAN_OBJECTS: usize = 10_000;
const ENDED: Refusal = Refusal::NotYet("the cache is listing this kind again");

pub struct Reflected {
    /// It holds this one kind.
    pub catalog: Arc<Catalog>,
    pub history: Reader<Index>,
    /// A source that stands for no kind has none, and proves nothing.
    pub upstream: Option<Arc<dyn Upstream>>,
    /// See [`tidemark_gateway::Reflection::defined_at`].
    defined_at: Revision,
    /// Objects are served at no later revision, though watchers get later changes. Zero at first.
    pub listable: watch::Sender<Revision>,
    /// Whether a list has left out such changes since the last heartbeat.
    pub has_listed_behind: AtomicBool,
    /// The window cannot be extended below this. It is sent again after each attempt.
    pub lowest: watch::Sender<Revision>,
    /// The lowest revision that a reader waits for the window to reach back to.
    pub wanted_past: Mutex<Option<Revision>>,
    pub past_is_wanted: Notify,
    pub has_short_past: AtomicBool,
    pub holds: Holds,
    pub trimmed: Mutex<Trimmed>,
    pub ended: CancellationToken,
    pub metrics: Arc<Metrics>,
    pub waiting_reads: AtomicUsize,
    /// When the first read arrived of those that have failed at the barrier since one passed.
    pub unproven_since: Mutex<Option<Instant>>,
}

impl Reflected {
    pub fn new(
        writer: &Writer,
        upstream: Option<Arc<dyn Upstream>>,
        defined_at: Revision,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        Arc::new(Self {
            catalog: writer.admitter.catalog.clone(),
            history: writer.history.reader(),
            upstream,
            defined_at,
            listable: watch::Sender::default(),
            has_listed_behind: false.into(),
            lowest: watch::Sender::new(defined_at),
            wanted_past: Mutex::default(),
            past_is_wanted: Notify::new(),
            has_short_past: false.into(),
            holds: Holds::default(),
            trimmed: Mutex::default(),
            ended: CancellationToken::new(),
            metrics,
            waiting_reads: 0.into(),
            unproven_since: Mutex::default(),
        })
    }

    async fn prove(&self) -> Option<i64> {
        let (upstream, was_listed) = (self.upstream.as_ref()?, self.history.view().has_state);
        match upstream.pass_barrier().await {
            None if !was_listed => {
                self.history.wait_until(|it| it.has_state).await;
                upstream.pass_barrier().await
            }
            proven => proven,
        }
    }

    /// Waits for a view with a listable revision of that `age`. What cannot be proven in time is left
    /// to kube-apiserver.
    pub async fn view(&self, age: Age) -> Result<Arc<View>, Refusal> {
        let waiting = async {
            let revision = match age {
                Age::Fresh => self.prove().await?,
                Age::Any => 1,
            };
            _ = (self.listable.subscribe().wait_for(|it| it.0 >= revision)).await;
            Some(self.history.wait_until(|it| it.has_state).await)
        };
        let began = Instant::now();
        let outcome = self.ended.run_until_cancelled(timeout(PATIENCE, waiting));
        let view = outcome.await.ok_or(ENDED)?.ok().flatten();
        if age == Age::Fresh {
            let mut since = self.unproven_since.lock();
            *since = view.is_none().then(|| since.unwrap_or(began));
        }
        view.ok_or_else(|| self.refusal_of_late_read())
    }

    /// A forwarded list would wait for the same watch cache. Kubernetes 1.34 then reads the whole kind from
    /// etcd, whatever the selector, and a few such lists keep that cache from ever catching up.
    fn refusal_of_late_read(&self) -> Refusal {
        let view = self.history.view();
        let may_be_large = !view.has_state || view.head.records().len() >= COSTLY_SCAN_OBJECTS;
        match may_be_large && (self.upstream.as_ref()).is_some_and(|it| it.is_lagging()) {
            true => Refusal::NotYet("kube-apiserver's watch cache lags behind etcd"),
            false => Refusal::PassOn,
        }
    }

    /// The same for a client, whose wait is counted.
    async fn counted_view(&self, age: Age) -> Result<Arc<View>, Refusal> {
        let _counting = (age == Age::Fresh).then(|| {
            self.waiting_reads.fetch_add(1, Relaxed);
            scopeguard::guard(Instant::now(), |began| {
                self.waiting_reads.fetch_sub(1, Relaxed);
                (self.metrics.barrier_wait).observe(began.elapsed().as_secs_f64());
            })
        });
        self.view(age).await
    }

    /// A view with a floor at or below `revision`, if that can be had.
    async fn back_to(&self, revision: Revision) -> Result<Arc<View>, Refusal> {
        let reaching = async {
            let mut lowest = self.lowest.subscribe();
            loop {
                let (is_possible, view) =
                    (*lowest.borrow_and_update() <= revision, self.history.view());
                if !is_possible || view.has_state && view.floor <= revision {
                    return;
                }
                drop(view);
                {
                    let mut wanted = self.wanted_past.lock();
                    *wanted = Some(wanted.map_or(revision, |it| it.min(revision)));
                }
                self.past_is_wanted.notify_one();
                _ = lowest.changed().await;
            }
        };
        let reached = self
            .ended
            .run_until_cancelled(timeout(BACKFILL_TIMEOUT, reaching));
        let is_late = reached.await.ok_or(ENDED)?.is_err();
        // kube-apiserver may well have those changes. It also sends no bookmark while etcd stands still.
        let may_pass_on = revision >= self.defined_at
            && (self.upstream.as_ref()).is_some_and(|it| it.lacks_bookmarks());
        if is_late && !may_pass_on {
            return Err(Refusal::NotYet("the cache is still fetching older events"));
        }
        let view = self.view(Age::Any).await?;
        match may_pass_on && revision < view.floor {
            true => Err(Refusal::PassOn),
            false => Ok(view),
        }
    }
}

#[async_trait::async_trait]
impl Source for Reflected {
    async fn position(&self, age: Age) -> Result<Arc<View>, Refusal> {
        self.counted_view(age).await
    }

    async fn state(&self, _: &Read, age: Age) -> Result<State, Refusal> {
        self.counted_view(age).await?;
        let listable = *self.listable.borrow();
        let view = self.history.view();
        if listable < view.revision() {
            self.has_listed_behind.store(true, Relaxed);
        }
        match State::at(view, listable) {
            Err(Refusal::TooOld { .. }) => Err(Refusal::PassOn),
            outcome => outcome,
        }
    }

    /// One from before the window is left to kube-apiserver, which would have to list it for us anyway.
    async fn past_state(&self, _: &Read, at: Past) -> Result<State, Refusal> {
        State::at(self.view(Age::Any).await?, at.revision)
    }

    async fn forgotten_state(
        &self,
        _: &Read,
        _: CheckedRevision,
    ) -> Result<Option<State>, Refusal> {
        Ok(None)
    }

    async fn changes(&self, _: &Read, after: Option<Past>) -> Result<Arc<View>, Refusal> {
        match after {
            // A resume asks for its own revision too, only to count that one's events.
            Some(past) => self.back_to(past.revision + 1).await,
            None => self.position(Age::Fresh).await,
        }
    }

    fn follow(&self, view: &View, read: &Read, after: Revision) -> Watch {
        let topic = watch_topic(view, read, after);
        (self
            .history
            .watch_in_group(None, topic, after, |latest| latest.has_state))
        .into()
    }

    /// kube-apiserver changes one object in a revision, so the floor's own needs no count.
    fn was_quiet_from(&self, view: &View, read: &Read, revision: Revision) -> bool {
        revision >= view.floor || self.trimmed.lock().is_quiet_from(view, read, revision)
    }

    fn why_too_old(&self, revision: Revision) -> Expiry {
        match revision + 1 < self.defined_at {
            true => Expiry::Redefined,
            false => Expiry::Window,
        }
    }

    async fn fetch_events_of(&self, _: &View) {}

    fn history(&self) -> &Reader<Index> {
        &self.history
    }

    fn hold_window(&self, revision: Revision) -> Hold {
        self.holds.hold(revision)
    }

    fn has_short_past(&self) -> bool {
        self.has_short_past.load(Relaxed)
    }

    fn abilities(&self) -> Abilities {
        Abilities {
            has_every_change: true,
            counts_forgotten_events: false,
            has_fallback: true,
        }
    }
}
