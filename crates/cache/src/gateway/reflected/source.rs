//! The waits of those who read a reflected kind.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_gateway::Upstream;
use tidemark_history::{Reader, Revision};
use tidemark_kube::{Expiry, Read};
use tidemark_mirror::source::{Abilities, Age, Past, Refusal, Source, State};
use tidemark_mirror::{BACKFILL_TIMEOUT, Hold, Index, Metrics, View, Watch};
use tidemark_replica::CheckedRevision;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::writer::Writer;
use crate::gateway::replica::Replica;

/// How long a read waits for the kind's list and its barrier together.
const PATIENCE: Duration = Duration::from_secs(10);
const ENDED: Refusal = Refusal::NotYet("the cache is listing this kind again");

pub struct Reflected {
    /// Its reach is the revision below which the window cannot be extended.
    pub replica: Replica<Revision>,
    /// A source that stands for no kind has none, and proves nothing.
    pub upstream: Option<Arc<dyn Upstream>>,
    /// See [`tidemark_gateway::Reflection::defined_at`].
    defined_at: Revision,
    /// Objects are served at no later revision, though watchers get later changes. Zero at first.
    pub listable: watch::Sender<Revision>,
    /// Whether a list has left out such changes since the last heartbeat.
    pub has_listed_behind: AtomicBool,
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
            replica: Replica::new(&writer.window.history, defined_at),
            upstream,
            defined_at,
            listable: watch::Sender::default(),
            has_listed_behind: false.into(),
            ended: CancellationToken::new(),
            metrics,
            waiting_reads: 0.into(),
            unproven_since: Mutex::default(),
        })
    }

    async fn prove(&self) -> Option<i64> {
        let (upstream, was_listed) = (
            self.upstream.as_ref()?,
            self.replica.history.view().has_state,
        );
        match upstream.pass_barrier().await {
            None if !was_listed => {
                self.replica.history.wait_until(|it| it.has_state).await;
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
            Some(self.replica.history.wait_until(|it| it.has_state).await)
        };
        let began = Instant::now();
        let outcome = self.ended.run_until_cancelled(timeout(PATIENCE, waiting));
        let view = outcome.await.ok_or(ENDED)?.ok().flatten();
        if age == Age::Fresh {
            let mut since = self.unproven_since.lock();
            *since = view.is_none().then(|| since.unwrap_or(began));
        }
        view.ok_or(Refusal::PassOn)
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
        let reaching = self.replica.reach_back(revision, |lowest| {
            let view = self.replica.history.view();
            std::future::ready(revision < lowest || view.has_state && view.floor <= revision)
        });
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
        let view = self.replica.history.view();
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
        self.replica.follow(view, read, after)
    }

    /// kube-apiserver changes one object in a revision, so the floor's own needs no count.
    fn was_quiet_from(&self, view: &View, read: &Read, revision: Revision) -> bool {
        revision >= view.floor
            || self
                .replica
                .trimmed
                .lock()
                .is_quiet_from(view, read, revision)
    }

    fn why_too_old(&self, revision: Revision) -> Expiry {
        match revision + 1 < self.defined_at {
            true => Expiry::Redefined,
            false => Expiry::Window,
        }
    }

    async fn fetch_events_of(&self, _: &View) {}

    fn history(&self) -> &Reader<Index> {
        &self.replica.history
    }

    fn hold_window(&self, revision: Revision) -> Hold {
        self.replica.holds.hold(revision)
    }

    fn has_short_past(&self) -> bool {
        self.replica.has_short_past.load(Relaxed)
    }

    fn abilities(&self) -> Abilities {
        Abilities {
            has_every_change: true,
            counts_forgotten_events: false,
            has_fallback: true,
        }
    }
}
