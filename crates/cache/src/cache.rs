//! The state that all of a cache's tasks share, and the ways to wait for it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_history::{History, HistoryId, Reader, Revision};
use tidemark_kube::Catalog;
use tidemark_net::Dialer;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, MissedTickBehavior};

use crate::Settings;
use crate::admission::Admission;
use crate::barrier::{Barrier, Mark, Unproven};
use crate::evacuation::{Evacuation, MIN_PAUSE};
use crate::http::SharedBlocks;
use crate::index::{Index, Snapshot, View};
use crate::metrics::Metrics;
use crate::outflow::Outflows;
use crate::rebalance::Rebalancer;
use crate::sightings::Sightings;
use crate::ticks::{TICK, Ticks, seconds};
use crate::upstream::Members;

/// With no reads at all, probes still measure the lag and move a quiet cache's revision forward.
const HEARTBEAT: Ticks = 2;
/// After this long without proof, watchers are sent off to find a better cache.
const CUT_OFF: Ticks = seconds(10);

const HOMECOMING_INTERVAL: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(20);
const MIN_SNAPSHOT_ALLOWANCE: usize = 64 << 20;

/// Waking a read can cost a system call, so a longer run is split between tasks.
const WOKEN_BY_ONE_TASK: usize = 16;

type Release = oneshot::Sender<Result<(), Unproven>>;

/// One cache, without its sockets.
pub struct Cache {
    pub(crate) settings: Settings,
    pub(crate) catalog: Arc<Catalog>,
    /// Until the first fill it shows an empty state of no history, which is never served.
    pub(crate) history: Reader<Index>,
    pub(crate) members: Members,
    /// The answer to the latest probe.
    pub(crate) upstream: watch::Sender<Mark>,
    pub(crate) reach: watch::Sender<Reach>,
    /// The opposite of [`Cache::is_cut_off`] as of the last tick, for streams that wait on it.
    pub(crate) in_touch: watch::Sender<bool>,
    pub(crate) evacuation: Evacuation,
    /// Those of the latest fill.
    pub(crate) sightings: Mutex<Option<Sightings>>,
    pub(crate) rebalancer: Mutex<Rebalancer>,
    pub(crate) admission: Admission,
    pub(crate) outflows: Outflows,
    pub(crate) blocks: SharedBlocks,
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

impl Cache {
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
        let cache = Arc::new(Self {
            members: Members::new(
                &settings,
                dialer,
                random.random_range(0..settings.upstream.len()),
            )?,
            outflows: Outflows::new(&settings),
            barrier: Mutex::new(Barrier::new(settings.max_waiting_reads)),
            history: history.reader(),
            settings,
            catalog,
            upstream: watch::Sender::default(),
            reach: watch::Sender::default(),
            in_touch: watch::Sender::new(true),
            evacuation: Evacuation::default(),
            sightings: Mutex::default(),
            rebalancer: Mutex::default(),
            admission: Admission::default(),
            blocks: SharedBlocks::default(),
            metrics: Metrics::default(),
            probe_wanted: Notify::new(),
            random: Mutex::new(random),
        });
        Ok((cache.clone(), cache.maintain(history)))
    }

    /// Waits for a view that holds every write acknowledged before this call.
    pub async fn barrier(&self) -> Result<Arc<View>, Unproven> {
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
    pub async fn any_view(&self) -> Result<Arc<View>, Unproven> {
        if self.is_filled() {
            Ok(self.history.view())
        } else {
            self.barrier().await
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

    pub(crate) fn is_filled(&self) -> bool {
        self.barrier.lock().is_filled()
    }

    /// Whether the cache has gone so long without proof that its watchers are better off elsewhere.
    pub(crate) fn is_cut_off(&self) -> bool {
        self.barrier.lock().staleness() > CUT_OFF
    }

    /// Sends the watchers away, before a refill within one history.
    pub(crate) fn evacuate(&self) {
        self.evacuation.begin();
        self.outflows.close_all();
    }

    /// If a watch from `revision` has better chances on another cache: how long to hold it before
    /// sending it off.
    pub(crate) fn referral(&self, revision: Revision) -> Option<Duration> {
        let pause = self.evacuation.pause()?;
        let is_lost = !self.is_filled() || revision < self.history.view().floor;
        (is_lost && revision <= self.upstream.borrow().revision).then_some(pause)
    }

    /// The same for a watch that would have to wait for a fill, while another cache need not.
    pub(crate) fn referral_while_filling(&self, revision: Revision) -> Option<Duration> {
        (!self.is_filled() && self.sightings.lock().as_mut()?.is_news(revision))
            .then_some(MIN_PAUSE)
    }

    pub(crate) fn request_probe(&self) {
        self.probe_wanted.notify_one();
    }

    /// Tells the barrier what readers now see; `None` when a refill begins.
    pub(crate) fn note_applied(&self, era: u64, revision: Option<Revision>) {
        self.release_after(|barrier| barrier.apply(era, revision));
    }

    /// A random time in `range`, to keep a fleet from acting in step.
    pub(crate) fn jitter(&self, range: Range<Duration>) -> Duration {
        range.start + (range.end - range.start).mul_f64(self.random_share())
    }

    /// At least zero, and less than one.
    pub(crate) fn random_share(&self) -> f64 {
        self.random.lock().random()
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
            tokio::time::sleep(self.jitter(HOMECOMING_INTERVAL)).await;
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
            // A snapshot keeps alive whatever has been replaced since, so this bounds the memory
            // that all slow readers hold between them.
            let live = self.history.view().head.bytes();
            let allowance =
                self.settings.window_limit(live) + (live / 2).max(MIN_SNAPSHOT_ALLOWANCE);
            self.metrics
                .stalled_dropped
                .inc_by(self.outflows.tick(now, allowance));
            let in_touch = !self.is_cut_off();
            self.in_touch
                .send_if_modified(|was| std::mem::replace(was, in_touch) != in_touch);
            let watchers = self.history.cursors();
            self.rebalancer.lock().tick(watchers);
            self.admission.tick(now);
            self.blocks.tick(now);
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
