//! The mirror's public face: its views, its watches, and its status.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_history::{History, HistoryId, KeyRange, Reader, Revision, Topic};
use tidemark_kube::{Catalog, Collection};
use tidemark_net::{Dialer, threads};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::Instant;
use tonic::transport::Channel;

use crate::barrier::{Barrier, Holding, Probed, Unproven, Wants};
use crate::index::{Index, View, foreign_topic, malformed_topic};
use crate::slices::Slices;
use crate::throttle::Congestion;
use crate::timing::{CUT_OFF, duration_of};
use crate::trimmed::Trimmed;
use crate::upstream::{Members, OldStates};
use crate::{Era, Metrics, Settings, upkeep};

/// Waking a read can cost a system call, so a longer run is split between tasks.
const WOKEN_BY_ONE_TASK: usize = 16;

type Release = oneshot::Sender<Result<(), Unproven>>;

/// A copy of upstream's keys under one prefix.
pub struct Mirror {
    pub(crate) settings: Settings,
    /// What values are decoded under as they arrive. The history takes on a new one a little later.
    pub(crate) decoding: watch::Sender<Arc<Catalog>>,
    /// Until the first probe is answered it shows a window of no history, which is never served.
    pub(crate) history: Reader<Index>,
    pub(crate) members: Members,
    /// The answer to the latest probe.
    pub(crate) probed: watch::Sender<Probed>,
    pub(crate) names_history: AtomicBool,
    /// The size of the state that is being copied, if upstream has said.
    pub(crate) expected_bytes: AtomicUsize,
    pub(crate) reach: watch::Sender<Reach>,
    pub(crate) slices: Slices,
    pub(crate) congestion: Mutex<Congestion>,
    pub(crate) old_states: OldStates,
    pub(crate) trimmed: Mutex<Trimmed>,
    /// The opposite of [`Mirror::is_cut_off`] as of the last tick, for streams that wait on it.
    pub(crate) in_touch: watch::Sender<bool>,
    /// When the window was last lost to compaction, within the present history.
    pub(crate) window_lost: watch::Sender<Option<Instant>>,
    pub(crate) metrics: Metrics,
    pub(crate) barrier: Mutex<Barrier<Release>>,
    pub(crate) probe_wanted: Notify,
}

/// How far back the window may be extended, and how far clients want it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reach {
    /// The lowest revision that a client has waited to resume from.
    pub wanted: Option<Revision>,
    /// No events from before this are fetched.
    pub oldest: Revision,
    /// Whether the window may still be extended.
    pub is_extensible: bool,
}

/// A cache's condition, as `/tidemark/status` gives it.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs)] // Each is described as the metric of the same name.
pub struct Report {
    /// See [`Mirror::is_filled`].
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
    // A cache of version 0.1.0 reports neither of these.
    #[serde(default)]
    pub malformed_values: usize,
    #[serde(default)]
    pub foreign_values: usize,
    // Nor does a cache without slices report these.
    #[serde(default)]
    pub edge: bool,
    #[serde(default)]
    pub slices: usize,
    #[serde(default)]
    pub slice_bytes: usize,
}

impl Mirror {
    /// Makes an empty mirror, and the future that fills it and keeps it fresh. That future ends
    /// only if upstream cannot be trusted. `seed` decides everything random.
    pub fn new(
        settings: Settings,
        catalog: Catalog,
        dialer: Dialer,
        seed: u64,
    ) -> anyhow::Result<(Arc<Self>, impl Future<Output = anyhow::Error> + Send)> {
        let mut random = SmallRng::seed_from_u64(seed);
        let catalog = Arc::new(catalog);
        let index = Index::assemble(catalog.clone(), Vec::new());
        let history = History::without_state(HistoryId(0), Revision(0), index);
        let home = random.random_range(0..settings.upstream.len());
        let mirror = Arc::new(Self {
            members: Members::new(&settings, history.reader(), dialer, home)?,
            barrier: Mutex::new(Barrier::new(settings.max_waiting_reads)),
            slices: Slices::new(history.reader(), settings.edge),
            old_states: OldStates::default(),
            trimmed: Mutex::default(),
            congestion: Mutex::default(),
            history: history.reader(),
            settings,
            decoding: watch::Sender::new(catalog),
            probed: watch::Sender::default(),
            names_history: false.into(),
            expected_bytes: 0.into(),
            reach: watch::Sender::default(),
            in_touch: watch::Sender::new(true),
            window_lost: watch::Sender::default(),
            metrics: Metrics::default(),
            probe_wanted: Notify::new(),
        });
        Ok((
            mirror.clone(),
            threads::run_apart(upkeep::run(mirror, history, random)),
        ))
    }

    /// The published history. Its views hold a state only once a call with [`crate::Need::Everything`] has
    /// returned.
    pub fn history(&self) -> &Reader<Index> {
        &self.history
    }

    /// The collections whose values are decoded.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.history.view().indexes.catalog.clone()
    }

    /// Decodes values under another catalog, and returns once views have it. Only the keys of
    /// collections that differ are decoded again, and only their watchers are ended.
    pub async fn replace_catalog(&self, catalog: Catalog) {
        self.decoding.send_replace(Arc::new(catalog));
        let is_adopted = |view: &View| Arc::ptr_eq(&view.indexes.catalog, &self.decoding.borrow());
        self.history.wait_until(is_adopted).await;
    }

    /// The keys that the mirror copies.
    pub fn keys(&self) -> &KeyRange {
        &self.members.keys
    }

    /// What the mirror has counted.
    pub fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// The store's revision, as of the latest probe.
    pub fn probed_revision(&self) -> Revision {
        self.probed.borrow().revision
    }

    /// The era of the published history. Clients may still have revisions of earlier ones.
    pub fn era(&self) -> Era {
        self.history.view().indexes.era.max(Era::FIRST)
    }

    /// Whether it holds only slices, and never takes a copy.
    pub fn is_edge(&self) -> bool {
        self.settings.edge
    }

    /// Whether the store behind this mirror takes a new identity for every new history.
    pub fn names_history(&self) -> bool {
        self.names_history.load(Relaxed)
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

    /// The mirror's present condition.
    pub fn report(&self) -> Report {
        let view = self.history.view();
        let (probed, watchers) = (self.probed_revision(), self.history.cursors());
        let count = |topic_of: fn(&Collection) -> Topic| {
            let topics = view
                .indexes
                .catalog
                .collections()
                .iter()
                .filter(|collection| !collection.is_behind_gateway)
                .map(|collection| topic_of(collection));
            topics
                .flat_map(|topic| view.indexes.all_keys(topic))
                .count()
        };
        let (malformed_values, foreign_values) = (count(malformed_topic), count(foreign_topic));
        let (slices, slice_bytes) = self.slices.with(|table| (table.len(), table.bytes()));
        let filled = self.is_filled();
        let barrier = self.barrier.lock();
        Report {
            filled,
            upstream: self.members.preferred().url.clone(),
            home: self.members.home().url.clone(),
            revision: view.revision().0,
            lag_revisions: (probed.0 - view.revision().0).max(0),
            staleness_seconds: duration_of(barrier.staleness()).as_secs_f64(),
            objects: view.head.records().len(),
            live_bytes: view.head.bytes(),
            window_floor: view.floor.0,
            window_events: view.events(view.floor, view.revision()).len(),
            window_bytes: view.window_bytes,
            watchers,
            waiting_reads: barrier.waiting(),
            malformed_values,
            foreign_values,
            edge: self.is_edge(),
            slices,
            slice_bytes,
        }
    }

    /// Whether the mirror holds all that it ever will of the store's present history: the whole
    /// state, or on an edge just a window.
    pub fn is_filled(&self) -> bool {
        match self.is_edge() {
            true => self.has_window(),
            false => self.barrier.lock().is_filled(),
        }
    }

    /// Whether it is filled, and has proven itself fresh within this long.
    pub fn is_current_within(&self, limit: Duration) -> bool {
        let barrier = self.barrier.lock();
        barrier.is_filled() && duration_of(barrier.staleness()) <= limit
    }

    /// Whether its window follows the store's present history, with or without a state.
    pub fn has_window(&self) -> bool {
        self.barrier.lock().holding() != Holding::Nothing
    }

    /// Whether the mirror has gone so long without proof that its watchers are better off elsewhere.
    pub fn is_cut_off(&self) -> bool {
        self.barrier.lock().staleness() > CUT_OFF
    }

    pub(crate) async fn prove(&self, wants: Wants) -> Result<Arc<View>, Unproven> {
        let arrived = Instant::now();
        let (release, released) = oneshot::channel();
        self.barrier.lock().arrive(wants, release)?;
        self.request_probe();
        let outcome = released.await.unwrap_or(Err(Unproven::Stale));
        (self.metrics.barrier_wait).observe(arrived.elapsed().as_secs_f64());
        let view = outcome.map(|()| self.history.view())?;
        assert!(
            view.is_whole || wants == Wants::Window,
            "a read was released before the fill"
        );
        Ok(view)
    }

    /// Has the next probe sent as soon as the one in flight is answered.
    pub fn request_probe(&self) {
        self.probe_wanted.notify_one();
    }

    /// Notes that clients are queueing for the store, so that the refill should give way.
    pub(crate) fn note_backlog(&self) {
        self.congestion.lock().note_backlog(Instant::now());
    }

    /// The most memory that the window may take, which grows with the state even before that is there.
    pub(crate) fn window_limit(&self, view: &View) -> usize {
        self.settings.window_limit(self.live_bytes(view))
    }

    pub(crate) fn live_bytes(&self, view: &View) -> usize {
        match view.is_whole {
            true => view.head.bytes(),
            false => self.expected_bytes.load(Relaxed),
        }
    }

    pub(crate) fn decoding(&self) -> Arc<Catalog> {
        self.decoding.borrow().clone()
    }

    /// Tells the barrier what readers now see.
    pub(crate) fn note_holding(&self, era: Era, holding: Holding) {
        self.release_after(|barrier| barrier.hold(era, holding));
    }

    pub(crate) fn release_after<T>(&self, change: impl FnOnce(&mut Barrier<Release>) -> T) -> T {
        let mut barrier = self.barrier.lock();
        let result = change(&mut barrier);
        let released = barrier.release();
        drop(barrier);
        wake(released);
        result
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
