//! Finds kube-apiserver's kinds, and decides for each whether memory may answer for it.
//!
//! Discovery and the definitions of custom kinds give a [`Plan`] for each kind. A kind with no
//! obstacle gets a [`Prover`], which compares it with kube-apiserver's and sets its way in [`Routes`].

mod compare;
mod definitions;
mod discovery;
mod ledger;
mod page;
mod prover;
mod reason;
mod routes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde_json::Value;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::compare::Extent;
use self::definitions::{DEFINITIONS_PREFIX, Definitions, Stamp};
use self::ledger::Ledger;
use self::prover::Prover;
use self::reason::Reason;
pub use self::routes::{KindReport, Route, Routes, Way};
use crate::apiservers::ApiServers;
use crate::memory::SharedMemory;
use crate::{Kind, Position};

/// Discovery is also read whenever a kube-apiserver comes or goes, or a definition changes.
const SURVEY_INTERVAL: Duration = Duration::from_secs(30);
const SURVEY_RETRY: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Comparisons under way at once. A sample mostly waits for kube-apiserver's own barrier.
const SAMPLES_AT_ONCE: usize = 64;
const WHOLE_KINDS_AT_ONCE: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
struct Candidate {
    kind: Kind,
    /// Only a custom kind has one.
    definition: Option<Stamp>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Plan {
    candidate: Candidate,
    /// Why no comparison could show the kind to be equal.
    obstacle: Option<Reason>,
}

/// What all provers use.
struct Shared {
    servers: Arc<ApiServers>,
    memory: SharedMemory,
    routes: Arc<Routes>,
    ledger: Ledger,
    samples: Semaphore,
    whole_kinds: Semaphore,
}

impl Shared {
    async fn turn(&self, extent: Extent) -> SemaphorePermit<'_> {
        let turns = match extent {
            Extent::Sample => &self.samples,
            Extent::Whole => &self.whole_kinds,
        };
        turns.acquire().await.expect("it is never closed")
    }

    /// Returns once the store shows a definition that `definitions` does not reflect.
    async fn definitions_changed(&self, mut since: Option<Position>) {
        loop {
            sleep(POLL_INTERVAL).await;
            let Some(state) = self.memory.state() else {
                continue;
            };
            let changed = since.and_then(|since| state.changed_keys(DEFINITIONS_PREFIX, since));
            if changed.is_none_or(|keys| !keys.is_empty()) {
                return;
            }
            since = Some(state.position());
        }
    }
}

/// Keeps `routes` true for good.
pub async fn follow(servers: Arc<ApiServers>, memory: SharedMemory, routes: Arc<Routes>) {
    let shared = Arc::new(Shared {
        servers,
        memory,
        routes,
        ledger: Ledger::default(),
        samples: Semaphore::new(SAMPLES_AT_ONCE),
        whole_kinds: Semaphore::new(WHOLE_KINDS_AT_ONCE),
    });
    let mut surveyor = Surveyor {
        shared: shared.clone(),
        definitions: Definitions::default(),
        custom_kinds: Vec::new(),
        running: BTreeMap::new(),
    };
    tokio::join!(shared.ledger.keep(&shared.servers), surveyor.run());
}

struct Surveyor {
    shared: Arc<Shared>,
    definitions: Definitions,
    /// As last given to the cache.
    custom_kinds: Vec<Kind>,
    /// By resource.
    running: BTreeMap<String, Running>,
}

/// A plan that has been put into effect.
struct Running {
    plan: Plan,
    releases: String,
    prover: Option<AbortOnDropHandle<()>>,
}

impl Surveyor {
    async fn run(&mut self) {
        let shared = self.shared.clone();
        let mut servers = shared.servers.reports.subscribe();
        let mut last_failure = String::new();
        loop {
            servers.mark_unchanged();
            let since = shared.memory.state().map(|state| state.position());
            let patience = match self.survey().await {
                Ok(()) => SURVEY_INTERVAL,
                Err(failure) => {
                    let why = format!("{failure:#}");
                    if std::mem::replace(&mut last_failure, why.clone()) != why {
                        tracing::warn!(why, "cannot find kube-apiserver's kinds");
                    }
                    SURVEY_RETRY
                }
            };
            tokio::select! {
                _ = timeout(patience, servers.changed()) => {}
                () = shared.definitions_changed(since) => {}
            }
        }
    }

    async fn survey(&mut self) -> anyhow::Result<()> {
        let shared = self.shared.clone();
        let (releases, servers): (Vec<_>, Vec<_>) = shared.servers.by_version().into_iter().unzip();
        // While no server is ready, what was shown before still holds.
        let Some(any_server) = servers.last() else {
            return Ok(());
        };
        let releases = releases.join(" ");
        let built_in = discovery::built_in_plans(&shared.memory.built_in_kinds(), &servers).await?;
        // These go ahead, since a cluster's definitions may take a while to fetch.
        for plan in built_in.iter().filter(|plan| plan.obstacle.is_none()) {
            self.apply(plan.clone(), &releases).await;
        }
        let (has_definitions, listable) = tokio::try_join!(
            self.definitions.refresh(&shared.servers),
            discovery::listable_kinds(any_server)
        )?;
        // A definition may bear the name of a built-in kind, which the cache looks for elsewhere.
        let is_free = |name: &str| {
            built_in
                .iter()
                .all(|plan| plan.candidate.kind.resource() != name)
        };
        self.definitions.0.retain(|name, _| is_free(name));
        let custom = Vec::from_iter(self.definitions.0.values().map(|(_, plan)| plan.clone()));

        // Of several plans for one resource, the last counts.
        let unknown = listable.into_iter().map(|kind| Plan {
            candidate: Candidate {
                kind,
                definition: None,
            },
            obstacle: Some(Reason::Unknown),
        });
        let is_absent = |plan: &Plan| plan.obstacle == Some(Reason::NotServed);
        let (absent, present): (Vec<_>, Vec<_>) = built_in.into_iter().partition(is_absent);
        let plans = absent
            .into_iter()
            .chain(unknown)
            .chain(custom)
            .chain(present);
        let mut plans =
            BTreeMap::from_iter(plans.map(|plan| (plan.candidate.kind.resource(), plan)));

        let gone = self
            .running
            .extract_if(.., |resource, _| !plans.contains_key(resource));
        for (resource, _) in Vec::from_iter(gone) {
            shared.routes.remove(&resource);
            shared.ledger.forget(&resource).await;
        }
        self.declare_custom_kinds(&mut plans).await;
        for plan in plans.into_values() {
            self.apply(plan, &releases).await;
        }
        // Only now, or the reads that wait for a changed definition would go by the old one.
        for (resource, (revision, _)) in &self.definitions.0 {
            shared.routes.note_definition(resource, *revision);
        }
        shared
            .routes
            .lacks_definitions
            .store(!has_definitions, Relaxed);
        shared.routes.knows_definitions.store(true, Relaxed);
        Ok(())
    }

    /// Has the cache hold the custom kinds that are to be compared.
    async fn declare_custom_kinds(&mut self, plans: &mut BTreeMap<String, Plan>) {
        let is_wanted =
            |plan: &&mut Plan| plan.obstacle.is_none() && plan.candidate.definition.is_some();
        let wanted = Vec::from_iter(plans.values_mut().filter(is_wanted));
        let kinds = Vec::from_iter(wanted.iter().map(|plan| plan.candidate.kind.clone()));
        if kinds == self.custom_kinds {
            return;
        }
        match self.shared.memory.set_custom_kinds(&kinds).await {
            Ok(()) => self.custom_kinds = kinds,
            Err(error) => {
                let is_new = |plan: &&mut Plan| !self.custom_kinds.contains(&plan.candidate.kind);
                for plan in wanted.into_iter().filter(is_new) {
                    plan.obstacle = Some(Reason::Unreadable(format!("{error:#}")));
                }
            }
        }
    }

    async fn apply(&mut self, plan: Plan, releases: &str) {
        let (kind, routes) = (&plan.candidate.kind, &self.shared.routes);
        let resource = kind.resource();
        let is_same = |running: &Running| running.plan == plan && running.releases == releases;
        if self.running.get(&resource).is_some_and(is_same) {
            return;
        }
        let earlier = self.running.remove(&resource);
        let is_first = !routes.has_been_decided(&resource);
        if let Some(earlier) = earlier {
            // It must have stopped, or it could still announce what it had found.
            if let Some(prover) = earlier.prover {
                prover.abort();
                _ = prover.await;
            }
            if earlier.plan.candidate != plan.candidate {
                routes.end_watches(&resource);
            }
        }
        routes.set(kind, plan.obstacle.clone().unwrap_or(Reason::Comparing));
        let prover = plan.obstacle.is_none().then(|| {
            let prover = Prover {
                shared: self.shared.clone(),
                candidate: plan.candidate.clone(),
                releases: releases.to_owned(),
            };
            AbortOnDropHandle::new(tokio::spawn(prover.run(is_first)))
        });
        let releases = releases.to_owned();
        self.running.insert(
            resource,
            Running {
                plan,
                releases,
                prover,
            },
        );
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
