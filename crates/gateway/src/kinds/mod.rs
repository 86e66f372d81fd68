//! Finds kube-apiserver's kinds, and decides for each whether memory may answer for it.
//!
//! The built-in kinds, the definitions of custom ones and the APIServices give a [`Plan`] for each
//! kind. One with no obstacle gets a [`Supplier`], which feeds it to the cache from its first read
//! on, and sets its way in [`Routes`]. With only the Kubernetes API, a [`Reflector`] does that.

mod archive;
mod defaults;
mod definitions;
pub(crate) mod discovery;
mod first_floor;
mod forwarded_builds;
mod hedge;
mod json;
mod late_servers;
mod listing;
mod location;
mod long_past;
mod looks;
mod overrides;
mod reason;
mod reflector;
mod routes;
mod schema;
mod sharding;
mod standbys;
mod supplier;
mod upgrade;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde_json::Value;
use tidemark_net::next_beat;
use tidemark_net::threads::run_apart;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::defaults::KnownDefaults;
use self::definitions::{DEFINITIONS_PREFIX, Definitions, Stamp};
use self::discovery::{SERVICES_PREFIX, foreign_services, listable_kinds, service_name};
pub use self::first_floor::has_stayed_since;
pub use self::forwarded_builds::ForwardedBuilds;
pub use self::long_past::LongPast;
use self::reason::Reason;
use self::reflector::Reflector;
pub use self::reflector::{ApiOnly, current_revision};
pub use self::routes::{KindReport, Route, Routes, Way};
pub use self::sharding::Sharding;
pub use self::standbys::Standbys;
use self::supplier::{Since, Supplier};
pub use self::wire::{Event, PROTOBUF, Wire, parse_event};
use crate::apiservers::ApiServers;
use crate::memory::SharedMemory;
use crate::{Kind, KindName, Position, StoredDefinition};

/// A survey is also made whenever a kube-apiserver comes or goes, or a definition or APIService changes.
const SURVEY_INTERVAL: Duration = Duration::from_secs(30);
const SURVEY_RETRY: Duration = Duration::from_millis(200);
/// How long reads are held while a ready kube-apiserver keeps failing the survey.
const HOLD_WHILE_FAILING: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// kube-apiserver applies a changed definition a moment after storing it. One that takes longer than
/// this [is late](late_servers) or [shows an older schema](schema), and is not listed from. If it is after all, it ends our watch
/// once it has caught up. If the next list differs from the first, the kind's watchers are told to list again.
const DEFINITION_SETTLING: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Plan {
    kind: Kind,
    /// Only a custom kind has one.
    definition: Option<Stamp>,
    /// Why it has to be passed on.
    obstacle: Option<Reason>,
}

/// The stored keys by which kinds are located and surveyed.
pub const READ_PREFIXES: [&str; 3] = [
    DEFINITIONS_PREFIX,
    SERVICES_PREFIX,
    location::DEFAULT_NAMESPACE_KEY,
];

/// What all suppliers use.
pub struct Shared {
    servers: Arc<ApiServers>,
    memory: SharedMemory,
    routes: Arc<Routes>,
    defaults: KnownDefaults,
    api_only: Option<Arc<ApiOnly>>,
}

impl Shared {
    pub fn new(
        servers: Arc<ApiServers>,
        memory: SharedMemory,
        routes: Arc<Routes>,
        api_only: Option<Arc<ApiOnly>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            servers,
            memory,
            routes,
            defaults: KnownDefaults::default(),
            api_only,
        })
    }

    /// Returns once the store shows a definition or an APIService that has changed after `since`.
    async fn kinds_changed(&self, mut since: Option<Position>) {
        if let Some(api_only) = &self.api_only {
            return api_only
                .survey_is_due(&self.servers, self.routes.all_surveyed.load(SeqCst))
                .await;
        }
        loop {
            sleep_until(next_beat(POLL_INTERVAL)).await;
            let Some(state) = self.memory.state() else {
                continue;
            };
            let has_changed = |prefix| {
                let changed = since.and_then(|since| state.changed_keys(prefix, since));
                changed.is_none_or(|keys| !keys.is_empty())
            };
            if has_changed(DEFINITIONS_PREFIX) || has_changed(SERVICES_PREFIX) {
                return;
            }
            since = Some(state.position());
        }
    }
}

/// Keeps the routes true for good.
pub async fn follow(shared: Arc<Shared>) {
    let surveyor = Surveyor {
        shared: shared.clone(),
        definitions: Definitions::default(),
        running: BTreeMap::new(),
    };
    let noting = async {
        if shared.api_only.is_none() {
            let naming = upgrade::keep_naming(&shared);
            tokio::join!(first_floor::note_at_start(&shared), naming);
        }
    };
    tokio::join!(run_apart(surveyor.run()), noting);
}

struct Surveyor {
    shared: Arc<Shared>,
    definitions: Definitions,
    running: BTreeMap<KindName, Running>,
}

/// A plan that has been put into effect.
struct Running {
    plan: Plan,
    supplier: Option<AbortOnDropHandle<()>>,
    /// The other end of [`StoredDefinition::unchanged_through`].
    unchanged_through: watch::Sender<i64>,
}

impl Surveyor {
    async fn run(mut self) {
        let shared = self.shared.clone();
        let mut servers = shared.servers.reports.subscribe();
        let (mut last_failure, mut failing_since) = (String::new(), None);
        loop {
            servers.mark_unchanged();
            let since = shared.memory.state().map(|state| state.position());
            let failure = self.survey().await.err().map(|why| format!("{why:#}"));
            let is_ready = shared
                .servers
                .in_turn()
                .any(|server| server.is_ready.load(Relaxed));
            failing_since =
                (failure.is_some() && is_ready).then(|| failing_since.unwrap_or(Instant::now()));
            let is_stuck = failing_since.is_some_and(|it| it.elapsed() > HOLD_WHILE_FAILING);
            shared.routes.is_survey_stuck.store(is_stuck, SeqCst);
            let patience = failure.as_ref().map_or(SURVEY_INTERVAL, |_| SURVEY_RETRY);
            if let Some(why) = failure.filter(|why| is_ready && *why != last_failure) {
                tracing::warn!(why, "cannot find kube-apiserver's kinds");
                last_failure = why;
            }
            tokio::select! {
                _ = timeout(patience, servers.changed()) => {}
                () = shared.kinds_changed(since) => {}
            }
        }
    }

    async fn survey(&mut self) -> anyhow::Result<()> {
        let shared = self.shared.clone();
        let Shared {
            servers,
            memory,
            routes,
            ..
        } = &*shared;
        // The lists below are consistent, so they reflect all that was written up to here.
        let revision = match &shared.api_only {
            Some(api_only) => api_only.revision_of_definitions(servers).await?,
            None => memory.store_revision().await?,
        };
        let foreign = foreign_services(servers).await?;
        let with_owner = |mut plan: Plan| {
            let name = service_name(&plan.kind.group, &plan.kind.version);
            match &foreign {
                Some(foreign) if foreign.contains(&name) => {
                    plan.obstacle = Some(Reason::Aggregated)
                }
                Some(_) => {}
                // Whoever serves the group, such a cache gets what its clients would.
                None if shared.api_only.is_some() => {}
                None => {
                    plan.obstacle = Some(Reason::Unlistable("it may not list APIServices".into()))
                }
            }
            (plan.kind.name(), plan)
        };
        let plain = |kind, obstacle| Plan {
            kind,
            definition: None,
            obstacle,
        };
        let built_in = memory.built_in_kinds().into_iter().map(|kind| {
            let obstacle = (kind.resource() == "events").then_some(Reason::Expiring);
            let obstacle = obstacle.or_else(|| shared.api_only.as_ref()?.obstacle_to(&kind));
            with_owner(plain(kind, obstacle))
        });
        let built_in = BTreeMap::from_iter(built_in);
        // These go ahead, since a cluster's definitions may take a while to fetch.
        for plan in built_in.values() {
            self.apply(plan.clone(), revision).await;
        }
        routes.built_in_surveyed.store(revision, SeqCst);

        let ((), listable) =
            tokio::try_join!(self.definitions.refresh(servers), listable_kinds(servers))?;
        // A definition may bear the name of a built-in kind, which the cache looks for elsewhere.
        let taken = BTreeSet::from_iter(built_in.keys().map(|(resource, _)| resource));
        let custom = self
            .definitions
            .0
            .iter()
            .filter(|(name, _)| !taken.contains(name));
        let custom = custom.flat_map(|(_, (_, plans))| plans).cloned();
        routes.note_listable(listable.iter().map(Kind::name).collect());
        let unknown = listable
            .into_iter()
            .map(|kind| plain(kind, Some(Reason::Unknown)));
        // Of several plans for one kind, the last counts.
        let mut plans = BTreeMap::from_iter(unknown.chain(custom).map(with_owner));
        plans.extend(built_in);

        // The watchers of a deleted kind cannot resume, so they need its last deletions first.
        // Discovery may still name it, and then it only gets another plan.
        let running = self.running.iter();
        let ending = running.filter(|(name, running)| {
            let is_defined =
                (self.definitions.0.get(&name.0)).is_some_and(|(read_at, _)| *read_at > 0);
            running.plan.definition.is_some() && !is_defined
        });
        join_all(Vec::from_iter(ending.map(|(name, _)| memory.finish(name)))).await;
        for (name, _) in self
            .running
            .extract_if(.., |name, _| !plans.contains_key(name))
        {
            routes.remove(&name);
        }
        for plan in plans.into_values() {
            self.apply(plan, revision).await;
        }
        routes.all_surveyed.store(revision, SeqCst);
        Ok(())
    }

    /// `plan` reflects all that was written up to `revision`.
    async fn apply(&mut self, plan: Plan, revision: i64) {
        let (name, routes) = (plan.kind.name(), &self.shared.routes);
        if let Some(running) = self.running.get(&name).filter(|it| it.plan == plan) {
            running.unchanged_through.send_replace(revision);
            return;
        }
        let mut earlier = self.running.remove(&name);
        // It must have stopped, or it could still announce what it had found.
        if let Some(supplier) = earlier.as_mut().and_then(|it| it.supplier.take()) {
            supplier.abort();
            _ = supplier.await;
        }
        let was_ever_changed = plan.definition.as_ref().is_some_and(|it| it.generation > 1);
        let has_new_plan = earlier.is_some();
        let surveyed_before = earlier.as_ref().map(|it| *it.unchanged_through.borrow());
        // One that was deleted and made again, or restored, can be in its first generation.
        let is_redefined = earlier.is_some_and(|earlier| {
            let old = earlier.plan.definition;
            was_ever_changed
                || old.is_some() && old != plan.definition
                || earlier.plan.obstacle == Some(Reason::Aggregated)
        });
        let written = self.definitions.0.get(&name.0).filter(|_| was_ever_changed);
        let defined_at = written.map_or(0, |(revision, _)| *revision);
        let reason = plan.obstacle.clone().unwrap_or(Reason::Unused);
        routes.define(&plan.kind, plan.definition.as_ref(), reason);
        routes.note_defined_at(&plan.kind, defined_at);
        // Every cache finds the same write, so that the first one's new floor does for all.
        let changed_at = self.definitions.0.get(&name.0).map(|(written, _)| *written);
        let changed_at = (changed_at.filter(|it| Some(*it) > surveyed_before)).unwrap_or(revision);
        let is_supplied = plan.obstacle.is_none() && self.shared.api_only.is_none();
        routes.note_settling(&plan.kind, is_redefined && is_supplied);
        let unchanged_through = watch::Sender::new(revision);
        let supplier = plan.obstacle.is_none().then(|| {
            let supplier = Supplier {
                defined_at: Since::new(&self.shared, defined_at),
                shared: self.shared.clone(),
                kind: plan.kind.clone(),
                definition: plan.definition.as_ref().map(|_| StoredDefinition {
                    key: [DEFINITIONS_PREFIX, &name.0].concat(),
                    unchanged_through: unchanged_through.subscribe(),
                }),
                is_converted_by_webhook: (plan.definition.as_ref())
                    .is_some_and(|it| it.is_converted_by_webhook),
                changed_shape: (plan.definition.as_ref())
                    .filter(|_| was_ever_changed || is_redefined)
                    .and_then(|it| it.shape.clone()),
                changed_definition: (plan.definition.clone())
                    .filter(|_| was_ever_changed || is_redefined),
                outdated_through: is_redefined
                    .then(|| Since::new(&self.shared, changed_at))
                    .into(),
                defaults: Mutex::default(),
            };
            AbortOnDropHandle::new(tokio::spawn(async move {
                if has_new_plan {
                    sleep(DEFINITION_SETTLING).await;
                }
                if let Some(api_only) = supplier.shared.api_only.clone() {
                    let defined_at = (!is_redefined).then_some(defined_at);
                    return Reflector::in_place_of(supplier, api_only, defined_at)
                        .run()
                        .await;
                }
                supplier.run().await;
            }))
        });
        let running = Running {
            plan,
            supplier,
            unchanged_through,
        };
        self.running.insert(name, running);
    }
}

/// The elements of a JSON array. Anything else has none.
fn elements(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

/// The text of a JSON string. Anything else has an empty one.
fn string(value: &Value) -> String {
    value.as_str().unwrap_or_default().to_owned()
}
