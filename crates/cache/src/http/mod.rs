//! The Kubernetes API, and what it keeps for its clients. A read starts in [`stages`], and any other
//! request in [`mod@write`].

mod blocks;
mod call;
mod default_events;
mod definitions;
mod encoding;
pub(crate) mod error_event;
mod exact_state;
mod flow;
mod full_caches;
mod list;
mod objects;
mod prepare;
mod readers;
mod relay;
mod resume_point;
mod rights;
mod source;
mod stages;
mod store;
mod transfers;
mod validity;
mod watch;
mod websocket;
mod write;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::body::Body;
use http::header::{CONTENT_TYPE, WARNING};
use http::{HeaderName, HeaderValue, Response};
use tidemark_history::Revision;
use tidemark_mirror::Record;
use tidemark_mirror::selection::unreadable;
use tidemark_mirror::source::Source;
use tidemark_mirror::ticks::Ticks;
use tidemark_net::{CoarseClock, Policy, Queue, QueueLimits, Scheduler, threads};
use tokio::runtime::Handle;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use self::blocks::SharedBlocks;
use self::call::Call;
use self::default_events::KubeApiserverCheck;
pub use self::full_caches::FullCaches;
use self::readers::Readers;
pub use self::store::Store;
use self::transfers::{Transfer, Transfers};
pub use self::write::AnonymousWrites;
use self::write::Writes;
use crate::Settings;
use crate::advance::Advancer;
use crate::handoff::HandOff;
use crate::metrics::Metrics;

/// States the revision of the snapshot behind a get, a 404 or a list.
const REVISION_HEADER: HeaderName = HeaderName::from_static("tidemark-revision");
/// With little data, slow readers may still keep this much of it alive beyond the window.
const MIN_SNAPSHOT_ALLOWANCE: usize = 64 << 20;

/// Answers gets, lists, watches and writes.
pub struct HttpApi {
    settings: Settings,
    store: Arc<dyn Store>,
    /// See [`Store::source`].
    source: Arc<dyn Source>,
    hand_off: Arc<HandOff>,
    transfers: Transfers,
    pub(crate) scheduler: Arc<Scheduler>,
    /// The operator's say in each request, once it has been set.
    pub policy: OnceLock<Arc<dyn Policy>>,
    /// For work on other cores.
    jobs: Queue,
    readers: Readers,
    blocks: SharedBlocks,
    writes: Writes,
    kube_apiserver_check: KubeApiserverCheck,
    pub(crate) advancer: Arc<Advancer>,
    full_caches: FullCaches,
    passed_on: full_caches::Load,
    clock: CoarseClock,
    /// Each random number is the hash of the next of these, which takes no lock.
    draws: AtomicU64,
    pub(crate) metrics: Metrics,
}

impl HttpApi {
    pub(crate) fn new(
        settings: Settings,
        store: Arc<dyn Store>,
        advancer: Advancer,
        hand_off: Arc<HandOff>,
        full_caches: FullCaches,
        seed: u64,
    ) -> Self {
        // A core finds its next job ready when it ends one.
        let jobs = QueueLimits {
            seats: 2 * threads::cores(),
            ..QueueLimits::NONE
        };
        Self {
            transfers: Transfers::new(&settings, store.metrics().replaced_bytes.clone()),
            settings,
            source: store.clone().source(),
            advancer: Arc::new(advancer),
            store,
            hand_off,
            scheduler: Scheduler::new(Handle::current().metrics().num_workers()),
            policy: OnceLock::new(),
            jobs: Queue::new(jobs, Duration::ZERO..Duration::ZERO),
            readers: Readers::default(),
            blocks: SharedBlocks::default(),
            writes: Writes::default(),
            kube_apiserver_check: KubeApiserverCheck::default(),
            clock: CoarseClock::default(),
            full_caches,
            passed_on: full_caches::Load::default(),
            draws: seed.into(),
            metrics: Metrics::default(),
        }
    }

    /// Whether the cache has an etcd port too.
    pub(crate) fn serves_etcd(&self) -> bool {
        self.settings.mirror.serves_etcd
    }

    /// Asks every connection that carries an answer to close after it, which ends its watches.
    pub(crate) fn close_connections(&self) {
        self.transfers.close_all();
    }

    /// Call once in each tick.
    pub(crate) fn tick(&self, now: Ticks) {
        let (allowance, dropped) = (self.snapshot_allowance(), &self.metrics.stalled_dropped);
        (self.transfers).tick(now, allowance, &self.scheduler, dropped);
        self.readers.tick(now);
        self.blocks.tick(now);
    }

    /// A snapshot keeps alive whatever writes have replaced since it was taken. This is the most
    /// memory that all old snapshots may hold between them.
    fn snapshot_allowance(&self) -> usize {
        let live = self.store.live_bytes();
        self.settings.mirror.window_limit(live) + (live / 2).max(MIN_SNAPSHOT_ALLOWANCE)
    }

    /// Starts `work` in the turn of `transfer`'s flow, off the threads that deliver events. It runs
    /// even if nobody waits for it.
    fn on_other_cores<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        transfer: &Arc<Transfer>,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        // It joins the queue here, so that the seats bound what is ready to run in the pool.
        let (seat, transfer) = (self.jobs.wait_for(transfer.meter.flow, 1), transfer.clone());
        let task = threads::pool().spawn(async move {
            let mut seat = seat.await;
            let began = Instant::now();
            let outcome = transfer.meter.timed(work);
            seat.charge(began.elapsed().as_nanos() as usize);
            outcome
        });
        async { task.await.expect("the work does not panic") }
    }

    /// A random time in `range`, to keep a fleet from acting in step.
    fn jitter(&self, range: Range<Duration>) -> Duration {
        range.start + (range.end - range.start).mul_f64(self.random_share())
    }

    /// At least zero, and less than one.
    fn random_share(&self) -> f64 {
        let bits = xxh3_64(&self.draws.fetch_add(1, Relaxed).to_le_bytes()) as u32;
        f64::from(bits) / (f64::from(u32::MAX) + 1.0)
    }
}

fn response(content_type: &'static str, body: impl Into<Body>) -> Response<Body> {
    let mut response = Response::new(body.into());
    response
        .headers_mut()
        .insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

/// Says which snapshot a response is from, and which unreadable value it went past.
fn describe(response: &mut Response<Body>, revision: Revision, passed_over: Option<&Record>) {
    response
        .headers_mut()
        .insert(REVISION_HEADER, revision.0.into());
    if let Some(record) = passed_over {
        let text = unreadable(record).message.replace(['"', '\\'], "'");
        response.headers_mut().insert(WARNING, warning(&text));
    }
}

/// The value of a `Warning` header, whose text kubectl prints and client-go logs.
fn warning(text: &str) -> HeaderValue {
    let text = format!("{text:.512}").replace(|c: char| !c.is_ascii() || c.is_control(), "'");
    (format!("299 - {text:?}").try_into()).expect("it is printable ASCII")
}
