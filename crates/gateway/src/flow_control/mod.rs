//! Applies the operator's FlowSchemas and priority levels to the reads that memory answers, and their
//! rates to forwarded reads too.
//!
//! Kubernetes' own defaults are left to the cache's fair queue. They are sized for kube-apiserver: they
//! would give add-ons three times the share of all nodes. See journal/operators-limits.md.

mod objects;
#[cfg(test)]
mod tests;

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use http::StatusCode;
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tidemark_clients::{Admitted, Bucket, Meter};
use tidemark_net::{Account, FlowId, Priority, Queue, QueueLimits, Usage};
use tokio::time::{Instant, sleep, timeout};

use self::objects::{Cap, Distinguisher, FlowSchema, Metadata, Object, PriorityLevel};
use crate::apiservers::{ApiServers, JSON, Query};
use crate::attributes::Attributes;
use crate::caller::User;
use crate::refusal::Refusal;

const SCHEMAS: &str = "/apis/flowcontrol.apiserver.k8s.io/v1/flowschemas";
const LEVELS: &str = "/apis/flowcontrol.apiserver.k8s.io/v1/prioritylevelconfigurations";
/// On eight cores, that makes kube-apiserver's default of 600.
const SEATS_PER_CORE: u64 = 75;
/// What kube-apiserver charges for a list of a thousand objects.
const WIDE_READ_SEATS: usize = 10;
/// As in kube-apiserver, by default.
const LONGEST_WAIT: Duration = Duration::from_secs(15);
/// A watch can go silent without ending, so the objects are read again after this long.
const MAX_AGE: Duration = Duration::from_secs(60);
const PAUSE_BETWEEN_READINGS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct FlowControl {
    /// In the order in which they are tried. Until they have been read there are none, and nobody waits.
    schemas: ArcSwap<Vec<Schema>>,
    problem: Mutex<Option<String>>,
    hasher: RandomState,
}

struct Schema {
    spec: FlowSchema,
    /// `None` if both the schema and its level are Kubernetes' defaults.
    level: Option<Arc<Level>>,
}

struct Level {
    name: String,
    number: u16,
    shares: u32,
    seats: Option<(Cap, Queue)>,
    requests_per_second: Option<f64>,
    requests: Mutex<Bucket>,
}

#[derive(Deserialize)]
struct List<Spec> {
    metadata: Metadata,
    items: Vec<Object<Spec>>,
}

/// A read's claim to seats in its priority level. In its extensions, it is for memory to take.
#[derive(Clone)]
pub struct Seat(Shared<BoxFuture<'static, Result<(), Refusal>>>);

impl Seat {
    /// Waits until the level has room, if it has a cap. Later calls take no more.
    pub async fn take(&self) -> Result<(), Refusal> {
        self.0.clone().await
    }

    /// Fails if the level has refused the read.
    pub(crate) fn check(&self) -> Result<(), Refusal> {
        self.0.peek().cloned().unwrap_or(Ok(()))
    }
}

impl FlowControl {
    /// Only a read in one of the operator's levels needs a seat.
    pub fn admit(
        &self,
        user: &User,
        read: &Attributes,
        meter: Arc<Meter>,
    ) -> (Admitted, Option<Seat>) {
        let Some((level, flow)) = self.classify(user, read) else {
            return (Admitted { meter, level: None }, None);
        };
        let admitted = Admitted {
            meter: meter.clone(),
            level: Some((level.number, level.shares)),
        };
        let seats = if read.is_wide() { WIDE_READ_SEATS } else { 1 };
        let seating = async move { level.seat(flow, seats, &meter).await };
        (admitted, Some(Seat(seating.boxed().shared())))
    }

    /// Whether any level that applies has a rate.
    pub fn has_rates(&self) -> bool {
        let has_rate = |level: &Arc<Level>| level.requests_per_second.is_some();
        (self.schemas.load().iter().flat_map(|it| &it.level)).any(has_rate)
    }

    /// Holds a forwarded read to its level's rate. kube-apiserver applies the seats, but knows no rates.
    pub fn admit_forwarded(&self, user: &User, read: &Attributes) -> Result<(), Refusal> {
        (self.classify(user, read)).map_or(Ok(()), |(level, _)| level.count_request())
    }

    /// The read's level, and its flow within that level.
    fn classify(&self, user: &User, read: &Attributes) -> Option<(Arc<Level>, FlowId)> {
        let schemas = self.schemas.load();
        let place = schemas.iter().position(|it| it.spec.matches(user, read))?;
        let level = schemas[place].level.clone()?;
        let distinguisher = match schemas[place].spec.distinguisher_method {
            Some(Distinguisher::ByUser) => &user.name,
            Some(Distinguisher::ByNamespace) => &read.namespace,
            None => "",
        };
        let flow = FlowId {
            priority: Priority::NORMAL,
            kind: place as u64,
            principal: self.hasher.hash_one(distinguisher),
        };
        Some((level, flow))
    }

    /// Returns what is wrong with the objects, if anything. The rest of them applies all the same.
    fn configure(
        &self,
        mut schemas: Vec<Object<FlowSchema>>,
        levels: &[Object<PriorityLevel>],
        capacity: u64,
    ) -> Option<String> {
        let before = self.schemas.load();
        let unused = Bucket::full(Instant::now().into());
        let built = Vec::from_iter((0..).zip(levels).map(|(number, level)| {
            let name = level.metadata.name.clone();
            let earlier = (before.iter().flat_map(|it| &it.level)).find(|it| it.name == name);
            let seats = level.spec.cap(levels, capacity).map(|cap| {
                // Its running reads must go on counting.
                let unchanged = earlier.and_then(|it| it.seats.clone());
                (unchanged.filter(|it| it.0 == cap)).unwrap_or_else(|| (cap, queue_of(cap)))
            });
            let limited = level.spec.limited.as_ref();
            Arc::new(Level {
                name,
                number,
                shares: limited.map_or(u32::MAX, |it| it.nominal_concurrency_shares),
                seats,
                requests_per_second: level.metadata.rate().unwrap_or_default(),
                requests: earlier.map_or(unused, |it| *it.requests.lock()).into(),
            })
        }));
        schemas.sort_by_cached_key(|it| (it.spec.matching_precedence, it.metadata.name.clone()));
        // kube-apiserver passes over a schema whose level does not exist.
        let mut schemas = Vec::from_iter(schemas.into_iter().filter_map(|schema| {
            let wanted = &schema.spec.priority_level_configuration.name;
            let place = levels.iter().position(|it| it.metadata.name == *wanted)?;
            let is_default = schema.metadata.is_default()
                && levels[place].metadata.is_default()
                && built[place].requests_per_second.is_none();
            Some(Schema {
                spec: schema.spec,
                level: (!is_default).then(|| built[place].clone()),
            })
        }));
        // A default schema matters only by coming before one of the operator's.
        while schemas.pop_if(|it| it.level.is_none()).is_some() {}
        self.schemas.store(schemas.into());
        levels.iter().find_map(|it| it.metadata.rate().err())
    }

    /// Why the objects cannot be read, if kube-apiserver itself is well.
    pub fn problem(&self) -> Option<String> {
        self.problem.lock().clone()
    }

    /// Reads the objects again whenever one changes. While that fails, the last reading applies.
    pub async fn follow(self: Arc<Self>, servers: Arc<ApiServers>) {
        let capacity = SEATS_PER_CORE * tidemark_net::threads::cores() as u64;
        loop {
            match tokio::try_join!(list(&servers, SCHEMAS), list(&servers, LEVELS)) {
                Ok((schemas, levels)) => {
                    self.note(self.configure(schemas.items, &levels.items, capacity));
                    let change = async {
                        tokio::select! {
                            _ = servers.next_change(SCHEMAS, &schemas.metadata.resource_version) => {}
                            _ = servers.next_change(LEVELS, &levels.metadata.resource_version) => {}
                        }
                    };
                    _ = tokio::join!(timeout(MAX_AGE, change), sleep(PAUSE_BETWEEN_READINGS));
                }
                Err(why) => {
                    let problem = format!("cannot follow kube-apiserver's FlowSchemas: {why:#}");
                    self.note((!servers.is_none_ready()).then_some(problem));
                    sleep(PAUSE_BETWEEN_READINGS).await;
                }
            }
        }
    }

    fn note(&self, problem: Option<String>) {
        let earlier = std::mem::replace(&mut *self.problem.lock(), problem.clone());
        if let (None, Some(problem)) = (earlier, problem) {
            tracing::warn!("{problem}");
        }
    }
}

impl Level {
    fn full(&self) -> Refusal {
        Refusal::LevelIsFull(self.name.clone())
    }

    fn count_request(&self) -> Result<(), Refusal> {
        let take = |rate| self.requests.lock().take_one(rate, Instant::now().into());
        (self.requests_per_second.map_or(Ok(()), take)).map_err(|_| self.full())
    }

    async fn seat(&self, flow: FlowId, seats: usize, meter: &Meter) -> Result<(), Refusal> {
        self.count_request()?;
        let Some((cap, queue)) = &self.seats else {
            return Ok(());
        };
        let arrived = Instant::now();
        let permit = match cap.waiting {
            0 => queue.try_admit(flow, seats),
            _ => queue.admit(flow, seats, 0).await.ok(),
        };
        meter.charge(Usage {
            wait: arrived.elapsed(),
            ..Usage::default()
        });
        meter.hold(permit.ok_or_else(|| self.full())?);
        Ok(())
    }
}

fn queue_of(cap: Cap) -> Queue {
    let limits = QueueLimits {
        seats: cap.seats,
        // The queue lets one schema have half of its places.
        waiting: cap.waiting.saturating_mul(2),
        ..QueueLimits::NONE
    };
    Queue::new(limits, LONGEST_WAIT / 2..LONGEST_WAIT)
}

/// A kube-apiserver that does not serve the kind has none.
async fn list<Spec: DeserializeOwned>(
    servers: &ApiServers,
    path: &str,
) -> anyhow::Result<List<Spec>> {
    let answer = servers.ask(Query::get(path, JSON)).await?;
    match answer.status {
        StatusCode::NOT_FOUND => Ok(List {
            metadata: Metadata::default(),
            items: Vec::new(),
        }),
        _ => answer.json(),
    }
}
