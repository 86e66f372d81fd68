//! The state that all calls share.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tidemark_history::{HistoryId, KeyRange, Revision, View};
use tidemark_kv::Position;
use tidemark_net::{Queue, QueueLimits};
use tidemark_proto::etcdserverpb::ResponseHeader;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::acknowledged::Acknowledged;
use crate::backend::{Authority, Backend};
use crate::grpc::Stalls;
use crate::metrics::{Kind, Metrics};
use crate::rights::KnownRules;
use crate::slices::JoinStorm;
use crate::upstream::Upstream;

/// The memory for large requests that are being received or served.
const REQUEST_BUDGET_BYTES: usize = 256 << 20;
/// The memory for responses that are encoded whole.
const RESPONSE_BUDGET_BYTES: usize = 256 << 20;
/// The memory for small responses, which is quicker to take. When it is used up they count as large.
const SMALL_RESPONSES_BYTES: usize = 64 << 20;
/// How many writes that return values may be under way. A write cannot be refused once it is
/// applied, so this is what bounds the answers that wait for memory.
const READING_WRITES: usize = 512;
/// The memory for the watches themselves: about two million.
const WATCH_BUDGET_BYTES: usize = 1 << 30;
/// The memory for watches that are passed on: 8,192 of them. They take that much only while their
/// clients do not read, which ends them. A program is often a cache's only client, so it gets most of it.
const RELAY_BUDGET_BYTES: usize = 2 << 30;
/// The memory for RangeStreams: 4,096 of them, if none is passed on.
const RANGE_STREAM_BUDGET_BYTES: usize = 2 << 30;
/// The memory for calls that wait for an upstream server to take them.
const UNSENT_BUDGET_BYTES: usize = 256 << 20;
/// Each holds about 2 MiB.
const LARGE_READS: usize = 64;
/// Lists of leases and of their keys. In front of etcd a renewal may need one, so they wait behind no read.
const LEASE_LISTS: usize = LARGE_READS;
/// Scans have slots of their own, so that a filling cache never waits behind other reads. Each
/// holds about 2 MiB.
const SCANS: usize = 512;
/// Each holds up to 16 MiB of joins that wait, and about 4 MiB of messages.
const SLICE_STREAMS: usize = 4096;
/// The memory for the slices that are joined: about seven million.
const SLICE_BUDGET_BYTES: usize = 4 << 30;
/// Each holds about 4 KiB.
const HEALTH_WATCHES: usize = 65_536;
/// Fewer than the streams of the connection that they share, where they would wait first come, first served.
const PASSED_ON_CALLS: usize = 8192;
/// How long a call waits for its part of any of these before it is refused.
const PATIENCE: Duration = Duration::from_secs(10);

/// A fixed number of bytes or slots, of which one client may hold a quarter.
pub fn budget(seats: usize) -> Queue {
    budget_with_share(seats, seats / 4)
}

pub fn budget_with_share(seats: usize, per_principal: usize) -> Queue {
    let limits = QueueLimits {
        per_principal,
        standing_wait: PATIENCE,
        ..QueueLimits::held_for_long(seats)
    };
    Queue::new(limits, PATIENCE..PATIENCE)
}

/// Names a history exactly: its id, and how often this process has seen it replaced. The id alone
/// is not enough, because etcd keeps its id when it is restored.
pub type HistoryKey = (u64, u64);

/// What every call shares.
pub struct Front<B> {
    pub backend: Arc<B>,
    pub authority: Authority,
    pub shutdown: CancellationToken,
    pub metrics: Metrics,
    pub stalls: Arc<Stalls>,
    pub request_budget: Queue,
    pub response_budget: Queue,
    pub small_responses: Arc<Semaphore>,
    pub reading_writes: Queue,
    pub watch_budget: Queue,
    pub relay_budget: Queue,
    /// For reads that are more than a get, but are answered on the threads that serve requests.
    pub small_reads: Queue,
    pub large_reads: Queue,
    pub passed_on_calls: Queue,
    pub lease_lists: Queue,
    pub scans: Queue,
    pub slice_streams: Queue,
    pub slice_budget: Queue,
    pub join_storm: JoinStorm,
    /// How many have greeted this server.
    pub new_edges: AtomicU32,
    pub health_watches: Queue,
    pub range_streams: Queue,
    pub unsent_calls: Queue,
    pub acknowledged: Arc<Acknowledged>,
    pub known_rules: KnownRules,
    /// The last compaction that was asked for through this server. A cache has no other way to
    /// learn of one, and must refuse older revisions to the client that asked for it.
    last_compaction: Mutex<(HistoryKey, Revision)>,
    /// The keys that the backend's history holds.
    pub held: KeyRange,
}

impl<B: Backend> Front<B> {
    pub fn new(backend: Arc<B>, registry: &mut Registry, shutdown: CancellationToken) -> Self {
        let (authority, metrics) = (backend.authority(), Metrics::register(registry));
        let threads = QueueLimits {
            seats: Handle::try_current()
                .map_or(1, |it| it.metrics().num_workers())
                .max(4),
            standing_wait: PATIENCE,
            ..QueueLimits::NONE
        };
        Self {
            held: backend.keys(),
            acknowledged: backend.acknowledged(),
            authority,
            backend,
            shutdown,
            stalls: Arc::new(Stalls::new(metrics.stalled_readers.clone())),
            metrics,
            request_budget: budget(REQUEST_BUDGET_BYTES),
            response_budget: budget(RESPONSE_BUDGET_BYTES),
            small_responses: Arc::new(Semaphore::new(SMALL_RESPONSES_BYTES)),
            reading_writes: budget(READING_WRITES),
            watch_budget: budget(WATCH_BUDGET_BYTES),
            relay_budget: budget_with_share(RELAY_BUDGET_BYTES, RELAY_BUDGET_BYTES / 4 * 3),
            small_reads: Queue::new(threads, PATIENCE..PATIENCE),
            passed_on_calls: budget(PASSED_ON_CALLS),
            large_reads: budget(LARGE_READS),
            lease_lists: budget(LEASE_LISTS),
            scans: budget(SCANS),
            new_edges: AtomicU32::new(0),
            slice_streams: budget(SLICE_STREAMS),
            slice_budget: budget(SLICE_BUDGET_BYTES),
            join_storm: JoinStorm::default(),
            health_watches: budget(HEALTH_WATCHES),
            range_streams: budget(RANGE_STREAM_BUDGET_BYTES),
            unsent_calls: budget(UNSENT_BUDGET_BYTES),
            known_rules: KnownRules::default(),
            last_compaction: Mutex::default(),
        }
    }

    pub fn view(&self) -> Arc<View<B::Indexes>> {
        self.backend.history().view()
    }

    pub fn is_cache(&self) -> bool {
        matches!(self.authority, Authority::Upstream(_))
    }

    /// A cache's upstream, unless the store behind it is known to be one of ours.
    pub fn upstream_if_etcd(&self) -> Option<Arc<dyn Upstream>> {
        match &self.authority {
            Authority::Upstream(upstream) if self.backend.store_kind().is_etcd() => {
                Some(upstream.clone())
            }
            _ => None,
        }
    }

    /// Who takes a call of this `kind` in place of this member, if it cannot now.
    pub fn substitutes(&self, kind: Kind) -> Option<Arc<dyn Upstream>> {
        match &self.authority {
            Authority::Local(store) if kind == Kind::Write => store.substitutes(),
            _ => None,
        }
    }

    /// Where to pass a request for `keys`, if the history does not hold them all.
    pub fn upstream_for(&self, keys: &KeyRange) -> Option<Arc<dyn Upstream>> {
        match &self.authority {
            Authority::Upstream(upstream) if !self.held.covers(keys) => Some(upstream.clone()),
            _ => None,
        }
    }

    /// Where to pass a request for `revision`, if that lies before a cache's window and the store may
    /// still have it. Upstream would take one of a replaced history for its own.
    pub fn upstream_for_past(&self, revision: Revision) -> Option<Arc<dyn Upstream>> {
        let Authority::Upstream(upstream) = &self.authority else {
            return None;
        };
        let is_past = revision < self.view().floor;
        (is_past && self.backend.validity().check(revision).is_ok()).then(|| upstream.clone())
    }

    /// The oldest revision that may still be asked for, whatever the window holds.
    pub fn compacted(&self, view: &View<B::Indexes>) -> Revision {
        let present = (view.identity.0, self.backend.era());
        let skipped = self.backend.skipped_revision(view);
        let compacted = skipped.map_or(view.compacted, |it| view.compacted.max(it + 1));
        match *self.last_compaction.lock() {
            (history_key, revision) if history_key == present => revision.max(compacted),
            _ => compacted,
        }
    }

    /// Remembers a compaction that succeeded. Answers can overtake each other, so the highest counts.
    pub fn note_compaction(&self, history_key: HistoryKey, revision: Revision) {
        let mut last = self.last_compaction.lock();
        if last.0 != history_key || last.1 < revision {
            *last = (history_key, revision);
        }
    }

    /// Whether this server's history contains `position`, as far as it has got.
    pub fn has_reached(&self, position: Position) -> bool {
        let timelines = self.backend.timelines(position.identity);
        timelines.is_some_and(|it| it.reaches(position.timeline, position.revision))
    }

    pub fn header(&self, identity: HistoryId, revision: Revision) -> Option<ResponseHeader> {
        let responder = self.backend.responder();
        Some(ResponseHeader {
            cluster_id: identity.0,
            member_id: responder.member_id,
            revision: revision.0,
            raft_term: responder.raft_term,
            timeline: (self.backend.timelines(identity)).map_or(0, |it| it.id_at(revision)),
        })
    }

    /// Completes a header that the store left with only a revision, or with nothing.
    pub fn complete_header(&self, header: &mut Option<ResponseHeader>) {
        let view = self.view();
        let revision = header.map_or(view.revision(), |header| Revision(header.revision));
        *header = self.header(view.identity, revision);
    }
}
