//! The mirror's public face: its views, the ways to wait for them, and its status.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_history::{History, HistoryId, KeyRange, Reader, Revision};
use tidemark_kube::Catalog;
use tidemark_net::Dialer;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, MissedTickBehavior, timeout};
use tonic::transport::Channel;

use crate::barrier::{Barrier, Mark, Unproven};
use crate::index::{Index, Snapshot, View};
use crate::ticks::{TICK, Ticks, seconds};
use crate::upstream::Members;
use crate::{Metrics, Need, Settings};

/// How long to wait for somebody else's write, before making one to reach a later revision.
const WAIT_FOR_A_WRITE: Duration = Duration::from_millis(20);
/// A reader gives up on a later revision after this long.
const ADVANCE_TIMEOUT: Duration = Duration::from_secs(1);
/// With no reads at all, probes still measure the lag and move a quiet cache's revision forward.
const HEARTBEAT: Ticks = 2;
/// After this long without proof, watchers are sent off to find a better cache.
const CUT_OFF: Ticks = seconds(10);

const HOMECOMING_INTERVAL: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(20);

/// Waking a read can cost a system call, so a longer run is split between tasks.
const WOKEN_BY_ONE_TASK: usize = 16;

type Release = oneshot::Sender<Result<(), Unproven>>;

/// A copy of upstream's keys under one prefix.
pub struct Mirror {
    pub(crate) settings: Settings,
    pub(crate) catalog: Arc<Catalog>,
    /// Until the first fill it shows an empty state of no history, which is never served.
    pub(crate) history: Reader<Index>,
    pub(crate) members: Members,
    /// The answer to the latest probe.
    pub(crate) upstream: watch::Sender<Mark>,
    pub(crate) reach: watch::Sender<Reach>,
    /// The opposite of [`Mirror::is_cut_off`] as of the last tick, for streams that wait on it.
    pub(crate) in_touch: watch::Sender<bool>,
    /// When the window was last lost to compaction, within the present history.
    pub(crate) window_lost: watch::Sender<Option<Instant>>,
    /// Held by the one reader that is bringing about a later revision for all.
    advancing: tokio::sync::Mutex<()>,
    pub(crate) metrics: Metrics,
    barrier: Mutex<Barrier<Release>>,
    probe_wanted: Notify,
    random: Mutex<SmallRng>,
}

/// How far back the window may be extended, and how far clients want it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reach {
    /// The lowest revision that a client waits to resume from.
    pub wanted: Option<Revision>,
    /// Whether upstream may still have events from before the window.
    pub extensible: bool,
    /// How many histories the cache held before this one. Clients may still have their revisions.
    pub replacements: u64,
}

/// A cache's condition, as `/tidemark/status` gives it.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs)] // Each is described as the metric of the same name.
pub struct Report {
    /// Whether it holds a state of the store's present history.
    pub filled: bool,
    /// The member that answered the latest probe.
    pub upstream: String,
    /// The member that it returns to, drawn at random so that caches spread over the members.
    pub home: String,
    pub revision: i64,
    pub lag_revisions: i64,
    pub staleness_seconds: f64,
    pub objects: usize,
    pub live_bytes: usize,
    pub window_floor: i64,
    pub window_events: usize,
    pub window_bytes: usize,
    pub watchers: usize,
    pub waiting_reads: usize,
}

impl Mirror {
    /// Makes an empty cache, and the future that fills it and keeps it fresh. That future ends
    /// only if upstream cannot be trusted. `seed` decides everything random.
    pub fn new(
        settings: Settings,
        catalog: Catalog,
        dialer: Dialer,
        seed: u64,
    ) -> anyhow::Result<(Arc<Self>, impl Future<Output = anyhow::Error> + Send)> {
        let mut random = SmallRng::seed_from_u64(seed);
        let catalog = Arc::new(catalog);
        let empty = Snapshot::from_sorted(Revision(0), []);
        let index = Index::assemble(catalog.clone(), Vec::new(), empty.revision);
        let history = History::new(HistoryId(0), empty, index);
        let mirror = Arc::new(Self {
            members: Members::new(
                &settings,
                dialer,
                random.random_range(0..settings.upstream.len()),
            )?,
            barrier: Mutex::new(Barrier::new(settings.max_waiting_reads)),
            history: history.reader(),
            settings,
            catalog,
            upstream: watch::Sender::default(),
            reach: watch::Sender::default(),
            in_touch: watch::Sender::new(true),
            window_lost: watch::Sender::default(),
            advancing: tokio::sync::Mutex::default(),
            metrics: Metrics::default(),
            probe_wanted: Notify::new(),
            random: Mutex::new(random),
        });
        Ok((mirror.clone(), mirror.maintain(history)))
    }

    /// Waits for a view that holds every write acknowledged before this call.
    pub async fn fresh_view(&self, _need: Need<'_>) -> Result<Arc<View>, Unproven> {
        let arrived = Instant::now();
        let (release, released) = oneshot::channel();
        self.barrier.lock().arrive(release)?;
        self.request_probe();
        let outcome = released.await.unwrap_or(Err(Unproven::Stale));
        self.metrics
            .barrier_wait
            .observe(arrived.elapsed().as_secs_f64());
        outcome.map(|()| self.history.view())
    }

    /// A true state of the store's present history, however stale. Waits only while filling.
    pub async fn any_view(&self, need: Need<'_>) -> Result<Arc<View>, Unproven> {
        if self.is_filled() {
            Ok(self.history.view())
        } else {
            self.fresh_view(need).await
        }
    }

    /// Extends the window back to `revision` if upstream still has those events, and returns a
    /// view from after the attempt. It waits for as long as upstream is unreachable.
    pub async fn reach_back(&self, revision: Revision) -> Arc<View> {
        let is_settled = |reach: &Reach| !reach.extensible || self.history.view().floor <= revision;
        let mut changes = self.reach.subscribe();
        while !is_settled(&changes.borrow_and_update()) {
            self.reach.send_if_modified(|reach| {
                let is_lower = reach.wanted.is_none_or(|wanted| revision < wanted);
                is_lower.then(|| reach.wanted = Some(revision)).is_some()
            });
            changes.changed().await.expect("the cache holds the sender");
        }
        self.history.view()
    }

    /// Waits until the mirror is past `revision`, and says whether it got there within a second.
    /// If nobody else writes, it makes one write outside the collections, for all who wait.
    pub async fn advance_past(&self, revision: Revision) -> bool {
        let is_past = |view: &View| view.revision() > revision;
        let advance = async {
            let _turn = self.advancing.lock().await;
            let written = self.history.wait_until(is_past);
            if timeout(WAIT_FOR_A_WRITE, written).await.is_ok() {
                return;
            }
            // The store may be further already, with writes that do not concern this mirror.
            if self
                .fresh_view(Need::Changes)
                .await
                .is_ok_and(|view| !is_past(&view))
                && self.members.preferred().raise_revision().await
            {
                _ = self.fresh_view(Need::Changes).await;
            }
        };
        if !is_past(&self.history.view()) {
            _ = timeout(ADVANCE_TIMEOUT, advance).await;
        }
        is_past(&self.history.view())
    }

    /// The published history. Only a view from [`Mirror::fresh_view`] or [`Mirror::any_view`] is
    /// known to hold a state.
    pub fn history(&self) -> &Reader<Index> {
        &self.history
    }

    /// The collections whose values are decoded.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.catalog.clone()
    }

    /// The keys that the mirror copies.
    pub fn keys(&self) -> &KeyRange {
        &self.members.range
    }

    /// What the mirror has counted.
    pub fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// The store's revision, as of the latest probe.
    pub fn probed_revision(&self) -> Revision {
        self.upstream.borrow().revision
    }

    /// How many histories the mirror held before this one. Clients may still have their revisions.
    pub fn replacements(&self) -> u64 {
        self.reach.borrow().replacements
    }

    /// Follows the opposite of [`Mirror::is_cut_off`].
    pub fn in_touch(&self) -> watch::Receiver<bool> {
        self.in_touch.subscribe()
    }

    /// Follows when the mirror last fell so far behind that it lost its window. Other mirrors may
    /// still have theirs. It goes back to `None` when the store's history is replaced.
    pub fn window_lost(&self) -> watch::Receiver<Option<Instant>> {
        self.window_lost.subscribe()
    }

    /// The connection that clients' calls to upstream share. It leads to the member that answered
    /// the latest probe, which keeps requests out of cycles: a cache answers a probe only after its
    /// own was answered, so the chain of such members ends at the store.
    pub fn shared_channel(&self) -> Channel {
        self.members.preferred().passing_on()
    }

    /// A new connection to the same member.
    pub fn dedicated_channel(&self) -> Channel {
        self.members.preferred().dial()
    }

    /// The cache's present condition.
    pub fn report(&self) -> Report {
        let view = self.history.view();
        let probed = self.upstream.borrow().revision;
        let watchers = self.history.cursors();
        let barrier = self.barrier.lock();
        Report {
            filled: barrier.is_filled(),
            upstream: self.members.preferred().url.clone(),
            home: self.members.home().url.clone(),
            revision: view.revision().0,
            lag_revisions: (probed.0 - view.revision().0).max(0),
            staleness_seconds: TICK.as_secs_f64() * barrier.staleness() as f64,
            objects: view.head.records().len(),
            live_bytes: view.head.bytes(),
            window_floor: view.floor.0,
            window_events: view.events(view.floor, view.revision()).len(),
            window_bytes: view.window_bytes,
            watchers,
            waiting_reads: barrier.waiting(),
        }
    }

    /// Whether the mirror holds the whole state of the store's present history.
    pub fn is_filled(&self) -> bool {
        self.barrier.lock().is_filled()
    }

    /// Whether the cache has gone so long without proof that its watchers are better off elsewhere.
    pub fn is_cut_off(&self) -> bool {
        self.barrier.lock().staleness() > CUT_OFF
    }

    pub(crate) fn request_probe(&self) {
        self.probe_wanted.notify_one();
    }

    /// Tells the barrier what readers now see; `None` when a refill begins.
    pub(crate) fn note_applied(&self, era: u64, revision: Option<Revision>) {
        self.release_after(|barrier| barrier.apply(era, revision));
    }

    fn release_after<T>(&self, change: impl FnOnce(&mut Barrier<Release>) -> T) -> T {
        let mut barrier = self.barrier.lock();
        let result = change(&mut barrier);
        let released = barrier.release();
        drop(barrier);
        wake(released);
        result
    }

    async fn maintain(self: Arc<Self>, history: History<Index>) -> anyhow::Error {
        // Separate tasks, so that a busy ingest delays no probe. Dropping the set stops them.
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(self.clone().send_probes());
        tasks.spawn(self.clone().keep_house());
        tasks.spawn(self.clone().return_home());
        let packing =
            tidemark_net::threads::run_pooled(tidemark_kv::keep_packed(self.history.clone()));
        tasks.spawn(async { match packing.await {} });
        tasks.spawn(crate::ingest::run(self, history));
        tasks
            .join_next()
            .await
            .expect("there are tasks")
            .unwrap_or_else(Into::into)
    }

    async fn send_probes(self: Arc<Self>) -> anyhow::Error {
        loop {
            let probe = self.barrier.lock().begin_probe();
            self.metrics.probes.inc();
            let answer = match self.members.probe(probe.is_first(), probe.applied).await {
                Ok(answer) => answer,
                Err(untrusted) => return untrusted.into(),
            };
            let mut mark = self
                .release_after(|barrier| barrier.answer(probe, answer.identity, answer.revision));
            mark.quiet_after = answer.quiet_after;
            self.upstream
                .send_if_modified(|known| std::mem::replace(known, mark) != mark);
            self.probe_wanted.notified().await;
        }
    }

    async fn return_home(self: Arc<Self>) -> anyhow::Error {
        loop {
            let pause = self.random.lock().random_range(HOMECOMING_INTERVAL);
            tokio::time::sleep(pause).await;
            self.members.try_home().await;
        }
    }

    async fn keep_house(self: Arc<Self>) -> anyhow::Error {
        let mut ticker = tokio::time::interval(TICK);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut now: Ticks = 0;
        loop {
            ticker.tick().await;
            now += 1;
            if now.is_multiple_of(HEARTBEAT) {
                self.request_probe();
            }
            let (expired, why) = self.barrier.lock().tick();
            expired.into_iter().for_each(|read| _ = read.send(Err(why)));
            let in_touch = !self.is_cut_off();
            self.in_touch
                .send_if_modified(|was| std::mem::replace(was, in_touch) != in_touch);
        }
    }
}

/// Lets proven reads go, without holding up the next probe or the ingest for long.
fn wake(mut reads: Vec<Release>) {
    while reads.len() > WOKEN_BY_ONE_TASK {
        let later = reads.split_off(reads.len() / 2);
        tokio::spawn(async move { wake(later) });
    }
    reads.into_iter().for_each(|read| _ = read.send(Ok(())));
}
