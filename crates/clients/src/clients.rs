//! Meets each request, and keeps the ledger and the limits up to date.

use std::hash::BuildHasher;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use foldhash::quality::RandomState;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tidemark_net::threads::{SHARDS, own_shard};
use tidemark_net::{Account, CACHE_AGENT, Policy, RequestInfo, Verdict};

use crate::heavy_hitters::{Row, User};
use crate::ledger::{Ledger, PERIOD};
use crate::limits::Limits;
use crate::meter::Meter;
use crate::request::Resource;
use crate::usage::{Activity, Report, Usage};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// Refused clients come back within this time after their limit has room again.
const RETRY_SPREAD: Duration = Duration::from_secs(3);
/// Of any string that a client chooses.
const MAX_TEXT_BYTES: usize = 200;

/// A cache's accounts of its clients.
pub struct Clients {
    shared: Arc<Shared>,
    handles: [Arc<Handle>; SHARDS],
}

pub(crate) struct Shared {
    pub ledger: Ledger,
    pub limits: Limits,
    pub hasher: RandomState,
    pub refused: Counter,
    pub reported: Counter,
    busiest_cpu_seconds: Counter<f64, AtomicU64>,
    busiest_bytes: Counter,
}

/// Each thread's meters hold a handle of its own, so that the threads share no reference count.
#[repr(align(128))]
pub(crate) struct Handle(pub Arc<Shared>);

/// Who asks for what.
#[derive(Clone, Copy, Default)]
pub struct Description<'a> {
    /// As authentication has named it.
    pub user: &'a str,
    /// That user's.
    pub groups: &'a [String],
    /// Whatever the client says.
    pub user_agent: &'a str,
    /// Kubernetes' verb, or etcd's method.
    pub verb: &'a str,
    /// What the verb is applied to.
    pub resource: Resource<'a>,
}

/// In the extensions of a read that a gateway has counted and classified already.
#[derive(Clone)]
pub struct Admitted {
    /// It goes on counting if the read is passed on after all.
    pub meter: Arc<Meter>,
    /// The number and the shares of the operator's priority level, if the read is in one.
    pub level: Option<(u16, u32)>,
}

/// As much of a client's string as is kept.
pub(crate) fn cut(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]
}

impl Clients {
    /// Fails if the file of `limits` cannot be used.
    pub fn new(limits: Option<PathBuf>) -> anyhow::Result<Arc<Self>> {
        let shared = Arc::new(Shared {
            ledger: Ledger::new(Instant::now()),
            limits: Limits::open(limits)?,
            hasher: RandomState::default(),
            refused: Counter::default(),
            reported: Counter::default(),
            busiest_cpu_seconds: Counter::default(),
            busiest_bytes: Counter::default(),
        });
        let handles = std::array::from_fn(|_| Arc::new(Handle(shared.clone())));
        Ok(Arc::new(Self { shared, handles }))
    }

    /// Begins to count a request.
    pub fn meter(&self, request: &Description) -> Meter {
        let Shared { ledger, hasher, .. } = &*self.shared;
        let user_agent = cut(request.user_agent);
        let key = hasher.hash_one((request.groups, user_agent, request.verb, request.resource));
        let activity = ledger.activity(key, || Activity {
            groups: request.groups.to_vec(),
            user_agent: user_agent.into(),
            verb: request.verb.into(),
            resource: cut(&request.resource.to_string()).into(),
            ..Activity::default()
        });
        let user = User {
            key: hasher.hash_one(request.user),
            name: request.user.into(),
        };
        Meter::new(self.handles[own_shard()].clone(), user, activity)
    }

    /// The usage of the last `span`. It visits every open watch, so keep it off the threads that serve.
    pub fn report(&self, span: Duration) -> Report {
        self.shared.ledger.report(span, Instant::now())
    }

    /// Why the file of limits, as it is now, is not in force.
    pub fn problem(&self) -> Option<String> {
        self.shared.limits.problem()
    }

    /// Ends each period, and follows the file of limits. It never returns.
    pub async fn keep_up(self: Arc<Self>) {
        let repeat = async |interval, step: fn(&Shared)| loop {
            tokio::time::sleep(interval).await;
            let shared = self.shared.clone();
            _ = tokio::task::spawn_blocking(move || step(&shared)).await;
        };
        tokio::join!(
            repeat(PERIOD, Shared::end_period),
            repeat(RELOAD_INTERVAL, |it| it.limits.reload(Instant::now())),
        );
    }

    /// None of the metrics names a client, so their number does not grow with the fleet.
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("tidemark_cache");
        let shared = &self.shared;
        registry.register(
            "limit_refusals",
            "Requests that a limit has refused",
            shared.refused.clone(),
        );
        registry.register(
            "limit_reports",
            "Requests over a limit that only reports",
            shared.reported.clone(),
        );
        registry.register(
            "busiest_client_cpu_seconds",
            "Time spent on the sort of client that took most at each moment, watches aside",
            shared.busiest_cpu_seconds.clone(),
        );
        registry.register(
            "busiest_client_bytes",
            "Bytes of the sort of client that had most at each moment, watches aside",
            shared.busiest_bytes.clone(),
        );
    }
}

impl Shared {
    fn end_period(&self) {
        let rows = self.ledger.end_period(Instant::now());
        let (cpu_nanos, bytes) = busiest(&rows);
        self.busiest_cpu_seconds.inc_by(cpu_nanos as f64 / 1e9);
        self.busiest_bytes.inc_by(bytes);
    }
}

/// The most time, and the most bytes, of any one user or any one program on many nodes. A watch costs
/// what the writers make it cost, so watches are no sign of a flood.
fn busiest(rows: &[Row]) -> (u64, u64) {
    let (mut users, mut programs) = (HashMap::<_, Usage>::default(), HashMap::default());
    for row in rows.iter().filter(|row| !row.activity.is_watch()) {
        let program = (&row.activity.groups, &row.activity.user_agent);
        *programs.entry(program).or_default() += row.usage;
        if let Some(user) = &row.user {
            *users.entry(user).or_default() += row.usage;
        }
    }
    let all = users.into_values().chain(programs.into_values());
    all.fold((0, 0), |(cpu_nanos, bytes), it| {
        let own_bytes = it.sent_bytes + it.received_bytes;
        (cpu_nanos.max(it.cpu_nanos), bytes.max(own_bytes))
    })
}

impl Policy for Clients {
    fn classify(&self, request: &RequestInfo) -> Verdict {
        let priority = |(number, shares)| request.flow.priority.with_shares(number, shares);
        if let Some(Admitted { meter, level }) = request.head.extensions.get() {
            return Verdict {
                priority: level.map(priority),
                refusal: None,
                account: Some(meter.clone().without_outcome()),
            };
        }
        let meter = self.meter(&request.into());
        let (level, refusal) = match request.is_passed_on || is_never_limited(request) {
            true => (None, None),
            false => meter.apply_limits(),
        };
        let spread = |(why, wait)| (why, wait + RETRY_SPREAD.mul_f64(rand::random()));
        Verdict {
            priority: level.map(priority),
            refusal: refusal.map(spread),
            account: Some(Box::new(match request.is_passed_on {
                true => meter.for_time_only(),
                false => meter,
            })),
        }
    }

    fn account(&self, request: &RequestInfo) -> Option<Box<dyn Account>> {
        Some(Box::new(self.meter(&request.into())))
    }
}

impl<'a> From<&RequestInfo<'a>> for Description<'a> {
    fn from(request: &RequestInfo<'a>) -> Self {
        Self {
            user: request.user,
            groups: request.groups,
            user_agent: request.user_agent,
            verb: request.verb.rsplit('/').next().unwrap_or_default(),
            resource: Resource {
                plural: request.resource,
                group: request.api_group,
            },
        }
    }
}

/// A limit must not cost a client its leases, nor a further cache its feed or its proofs of freshness.
fn is_never_limited(request: &RequestInfo) -> bool {
    let method = request.verb;
    let is_call_of_caches =
        method.starts_with("/tidemark.") || request.user_agent.starts_with(CACHE_AGENT);
    // Without TLS, only its calls show who is a cache.
    let caller = &request.peer.caller;
    caller.is_cache()
        || (is_call_of_caches && caller.speaks_for_others())
        || method == "/tidemark.v1.Barrier/Probe"
        || method.starts_with("/grpc.health.")
        || method == "/etcdserverpb.Lease/LeaseKeepAlive"
}
