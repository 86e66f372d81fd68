//! The mirror's parts, and its public face. Its views are in `views.rs`, and reads go through `source/`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_history::{History, HistoryId, Key, KeyRange, Reader, Revision};
use tidemark_kube::Catalog;
use tidemark_kv::{StoreKind, Timelines};
use tidemark_net::{Dialer, threads};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::barrier::Holding;
use crate::holds::Holds;
use crate::index::{Index, View};
use crate::past_sharing::PastSharing;
use crate::proof::Prefix;
use crate::reach::Reach;
use crate::slices::Slices;
use crate::source::{KnownTransitions, ListedNamespaces};
use crate::timing::{HEARTBEAT, duration_of};
use crate::trimmed::Trimmed;
use crate::upstream::{OldStates, Upstream, versions_at};
use crate::{Era, Exchange, Keeper, Metrics, Record, Report, Settings, upkeep};

/// Upstream's keys under one prefix, or on an edge the slices of them that its readers use.
pub struct Mirror {
    pub(crate) upstream: Arc<Upstream>,
    pub(crate) slices: Arc<Slices>,
    pub(crate) reach: Reach,
    pub(crate) past_sharing: Mutex<PastSharing>,
    pub(crate) holds: Holds,
    pub(crate) trimmed: Mutex<Trimmed>,
    /// When the window was last lost to compaction, within the present history.
    pub(crate) window_lost: watch::Sender<Option<Instant>>,
    /// How this cache and its peers learn each other's load.
    pub exchange: Exchange,
    /// The writes that this cache has confirmed, over either API.
    pub acknowledged: Arc<tidemark_etcd::Acknowledged>,
    old_states: Arc<OldStates>,
    pub(crate) known_transitions: KnownTransitions,
    pub(crate) listed_namespaces: ListedNamespaces,
    first_run_id: u64,
}

impl Mirror {
    /// Makes an empty mirror, and the future that keeps it in step with upstream. That future ends
    /// only if upstream cannot be trusted. `seed` decides everything random.
    pub fn new(
        settings: Settings,
        catalog: Catalog,
        dialer: Dialer,
        seed: u64,
    ) -> anyhow::Result<(Arc<Self>, impl Future<Output = anyhow::Error> + Send)> {
        let mut random = SmallRng::seed_from_u64(seed);
        let index = Index::assemble(Arc::new(catalog), Vec::new());
        let history = History::without_state(HistoryId(0), Revision(0), index);
        let home = random.random_range(0..settings.upstream.len());
        let slices = Arc::new(Slices::new(history.reader(), settings.edge));
        let (reader, own_slices) = (history.reader(), slices.clone());
        let upstream = Upstream::new(
            settings,
            reader,
            own_slices,
            dialer,
            home,
            seed.rotate_left(1),
        );
        let upstream = Arc::new(upstream?);
        if upstream.settings.allow_empty_prefix {
            upstream.proof.prefix.send_replace(Prefix::Right);
        }
        let mirror = Arc::new(Self {
            slices,
            first_run_id: SmallRng::seed_from_u64(!seed).random(),
            old_states: Arc::new(OldStates::new(upstream.clone())),
            known_transitions: KnownTransitions::default(),
            listed_namespaces: ListedNamespaces::default(),
            upstream,
            exchange: Exchange::default(),
            acknowledged: Arc::default(),
            reach: Reach::default(),
            past_sharing: Mutex::default(),
            holds: Holds::default(),
            trimmed: Mutex::default(),
            window_lost: watch::Sender::default(),
        });
        let running = threads::run_apart(upkeep::run(mirror.clone(), history, random));
        Ok((mirror, running))
    }

    /// A view that holds `keys` as they were at `revision`, and maybe nothing else. It is `None` if
    /// they cannot be had any more. The mirror must have its copy, and must have passed that revision.
    /// This waits for as long as the store does not answer.
    pub(crate) async fn old_state(&self, keys: &KeyRange, revision: Revision) -> Option<Arc<View>> {
        // A new era's reach is set before its window is published, so it is read after the era.
        let (era, first) = (self.history().view().indexes.era, self.reach.first());
        // The revision may be from a replaced history that had the same identity.
        if revision < first {
            return None;
        }
        self.old_states.get(era, keys, revision).await
    }

    /// Asks upstream for the version that each of `keys` had at `revision`, if it had one.
    pub async fn versions_at(
        &self,
        keys: &[Key],
        revision: Revision,
    ) -> anyhow::Result<Vec<Option<Arc<Record>>>> {
        versions_at(&self.upstream, keys, revision).await
    }

    /// The published history. Its views hold a state only once a call with
    /// [`crate::Need::Everything`] has returned.
    pub fn history(&self) -> &Reader<Index> {
        &self.upstream.history
    }

    /// The collections whose values are decoded.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.upstream.catalog()
    }

    /// Which collections those are, and since when.
    pub fn definitions(&self) -> &Keeper {
        &self.upstream.definitions
    }

    /// The keys that the mirror follows.
    pub fn keys(&self) -> &KeyRange {
        &self.upstream.members.keys
    }

    /// What the mirror has counted.
    pub fn metrics(&self) -> &Metrics {
        &self.upstream.metrics
    }

    /// The mirror's present condition.
    pub fn report(&self) -> Report {
        Report::of(self)
    }

    /// The store's revision, as of the latest probe.
    pub fn probed_revision(&self) -> Revision {
        self.upstream.proof.latest().revision
    }

    /// Has the next probe sent as soon as the one in flight is answered.
    pub fn request_probe(&self) {
        self.upstream.proof.request_probe();
    }

    /// The era of the published history. Clients may still have revisions of earlier ones.
    pub fn era(&self) -> Era {
        self.history().view().indexes.era.max(Era::FIRST)
    }

    /// Tells this process from others. It changes when the mirror goes on in the same era without
    /// proof that the history is the same, so that the mirrors behind it compare theirs.
    pub fn run_id(&self) -> u64 {
        (self.first_run_id).wrapping_add(self.upstream.members.doubts())
    }

    /// Whether it holds only slices, and never refills.
    pub(crate) fn is_edge(&self) -> bool {
        self.upstream.settings.edge
    }

    /// Which store it follows. That is etcd until the first probe is answered.
    pub fn store_kind(&self) -> StoreKind {
        self.upstream.proof.store_kind()
    }

    /// The histories that the one which it follows has replaced, as far as upstream records them.
    pub fn predecessors(&self) -> BTreeMap<HistoryId, u64> {
        self.upstream.members.predecessors()
    }

    /// Whether the mirror holds all that it ever will of the store's present history: its copy, or
    /// on an edge just a window.
    pub fn is_filled(&self) -> bool {
        match self.upstream.proof.holding() {
            Holding::Nothing => false,
            Holding::Window(_) => self.is_edge(),
            Holding::State(_) => true,
        }
    }

    /// Whether it has a window, and has proven itself fresh within this long.
    pub fn is_current_within(&self, limit: Duration) -> bool {
        self.has_window() && duration_of(self.upstream.proof.staleness()) <= limit
    }

    /// How far it is behind the store, beyond the pause between two probes and the length of its link.
    pub fn feed_lag(&self) -> Duration {
        let staleness = duration_of(self.upstream.proof.staleness().saturating_sub(HEARTBEAT));
        staleness.saturating_sub(self.upstream.members.round_trip())
    }

    /// Whether it is an edge that could follow another member, which has not been slow.
    pub fn has_other_member(&self) -> bool {
        self.upstream.settings.edge && self.upstream.members.has_two_quick_ones()
    }

    /// Has the feed leave its member as slow, because other mirrors are far ahead of this one.
    pub fn change_member(&self) {
        self.upstream.members.outrun.notify_waiters();
    }

    /// Whether it serves nothing because the objects lie elsewhere than under its prefix.
    pub fn has_wrong_prefix(&self) -> bool {
        *self.upstream.proof.prefix.borrow() == Prefix::Wrong
    }

    /// Whether the check of its prefix is over, and a mirror that follows this one needs none.
    pub fn has_right_prefix(&self) -> bool {
        *self.upstream.proof.prefix.borrow() == Prefix::Right && !self.misses_objects()
    }

    /// Whether it has keys for etcd's clients, but the objects among them lie in none of its
    /// collections. Ask after getting a view, which must then not be read by collection.
    pub fn misses_objects(&self) -> bool {
        (self.upstream.proof.misses_objects).load(std::sync::atomic::Ordering::Acquire)
    }

    /// Whether its window follows the store's present history, with or without a state.
    pub fn has_window(&self) -> bool {
        self.upstream.proof.holding() != Holding::Nothing
    }

    /// Whether the mirror has gone so long without proof that its watchers are better off elsewhere.
    pub fn is_cut_off(&self) -> bool {
        self.upstream.proof.is_cut_off()
    }

    /// Follows the opposite of [`Mirror::is_cut_off`].
    pub fn in_touch(&self) -> watch::Receiver<bool> {
        self.upstream.proof.in_touch()
    }

    /// Follows when the mirror last fell so far behind that it lost its window. Other mirrors may
    /// still have theirs. It goes back to `None` when the store's history is replaced.
    pub fn window_lost(&self) -> watch::Receiver<Option<Instant>> {
        self.window_lost.subscribe()
    }

    /// The timelines of history `identity`, which are empty if the mirror follows another. `None` if it
    /// follows one that has none.
    pub fn timelines(&self, identity: HistoryId) -> Option<Timelines> {
        let followed = self.upstream.members.followed();
        followed.read(|timelines| match followed.identity == identity {
            true => timelines.clone(),
            false => Timelines::default(),
        })
    }
}
