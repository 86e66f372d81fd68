//! Which way the reads of each kind go at present, and the wait for that to be decided.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use http::HeaderValue;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::compare::Conduct;
use super::definitions::DEFINITIONS_PREFIX;
use super::reason::Reason;
use crate::Kind;
use crate::attributes::Attributes;
use crate::memory::SharedMemory;
use crate::refusal::Refusal;

/// How long a read is held before it is told to come back.
const PATIENCE: Duration = Duration::from_secs(10);
/// How often a read of a kind that has no entry yet looks for one.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The way of a kind's reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Way {
    /// The cache answers them.
    Memory,
    /// kube-apiserver answers them.
    PassedOn,
    /// They wait until it is known which.
    Held,
}

impl Way {
    /// Its name in metrics and in `tidemark status`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Memory => "memory",
            Self::PassedOn => "passed-on",
            Self::Held => "held",
        }
    }
}

/// The way of one kind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KindReport {
    /// Such as `leases.coordination.k8s.io`.
    pub resource: String,
    /// The version that this is about. Reads of any other are passed on.
    pub version: String,
    /// Where its reads go.
    pub way: Way,
    /// The reason, as one of a few fixed words.
    pub reason: String,
    /// The reason, for people.
    pub explanation: String,
}

/// Where one read goes. A watch should end when `until` is cancelled, to come back the other way.
pub enum Route {
    Memory {
        until: CancellationToken,
        warnings: Vec<HeaderValue>,
    },
    PassOn {
        until: Option<CancellationToken>,
    },
}

struct Entry {
    version: String,
    namespaced: bool,
    reason: Reason,
    /// For a custom kind, the newest revision of its definition that has been taken into account.
    definition_revision: Option<i64>,
    /// What was stored before this revision has not been shown equal, and may not be.
    floor: i64,
    /// As of the last comparison that succeeded.
    conduct: Conduct,
    has_been_decided: bool,
    served: CancellationToken,
    passed_on: CancellationToken,
}

pub struct Routes {
    memory: SharedMemory,
    /// By resource.
    entries: RwLock<BTreeMap<String, Arc<watch::Sender<Entry>>>>,
    /// Whether the definitions of custom kinds have been read, or found to be unreadable.
    pub knows_definitions: AtomicBool,
    /// Whether they are unreadable, so that a custom kind with no entry will never get one.
    pub lacks_definitions: AtomicBool,
    has_started: AtomicBool,
}

impl Routes {
    pub fn new(memory: SharedMemory) -> Self {
        let routes = Self {
            memory,
            entries: RwLock::default(),
            knows_definitions: AtomicBool::new(false),
            lacks_definitions: AtomicBool::new(false),
            has_started: AtomicBool::new(false),
        };
        for kind in routes.memory.built_in_kinds() {
            routes.set(&kind, Reason::Comparing);
        }
        routes
    }

    /// Waits until the way of this read is known.
    pub async fn find(&self, read: &Attributes) -> Result<Route, Refusal> {
        self.wait(&read.resource(), || self.find_now(read)).await
    }

    /// Waits until it is known whether a built-in kind is equal to kube-apiserver's.
    pub async fn is_from_memory(&self, resource: &str) -> Result<bool, Refusal> {
        let way = || {
            self.entry(resource)
                .map(|entry| entry.borrow().reason.way())
        };
        let decided = || Some(way()).filter(|way| *way != Some(Way::Held));
        Ok(self.wait(resource, decided).await? == Some(Way::Memory))
    }

    async fn wait<T>(&self, resource: &str, decided: impl Fn() -> Option<T>) -> Result<T, Refusal> {
        if let Some(decision) = decided() {
            return Ok(decision);
        }
        let waiting = async {
            loop {
                let changes = self.entry(resource).map(|entry| entry.subscribe());
                match (decided(), changes) {
                    (Some(decision), _) => return decision,
                    (None, Some(mut changes)) => _ = changes.changed().await,
                    (None, None) => sleep(POLL_INTERVAL).await,
                }
            }
        };
        Box::pin(timeout(PATIENCE, waiting)).await.map_err(|_| {
            Refusal::RetryLater(format!(
                "the cache is still filling, or comparing {resource} with kube-apiserver's"
            ))
        })
    }

    /// The way of this read, unless it has to wait.
    pub fn find_now(&self, read: &Attributes) -> Option<Route> {
        const NEVER_OURS: Option<Route> = Some(Route::PassOn { until: None });
        let resource = read.resource();
        let definition = || {
            let state = self.memory.state()?;
            Some(state.revision_of(&format!("{DEFINITIONS_PREFIX}{resource}")))
        };
        let Some(entry) = self.entry(&resource) else {
            let is_coming = match definition() {
                _ if !read.group.contains('.') || self.lacks_definitions.load(Relaxed) => false,
                Some(revision) => revision.is_some(),
                None => !self.knows_definitions.load(Relaxed),
            };
            return NEVER_OURS.filter(|_| !is_coming);
        };
        let entry = entry.borrow();
        if entry.version != read.version || !read.fits_scope(entry.namespaced) {
            return NEVER_OURS;
        }
        // The store shows a new definition before we have read it from kube-apiserver.
        let is_outdated = |known| definition().is_some_and(|now| now.is_none_or(|now| now > known));
        let mut refused_fields = entry.conduct.refused_fields.iter();
        match entry.reason.way() {
            Way::Held => None,
            Way::Memory if entry.definition_revision.is_some_and(is_outdated) => None,
            Way::Memory if read.past_revision.is_some_and(|past| past < entry.floor) => NEVER_OURS,
            Way::Memory if refused_fields.any(|field| read.selects_on(field)) => NEVER_OURS,
            Way::Memory => Some(Route::Memory {
                until: entry.served.clone(),
                warnings: entry.conduct.warnings.clone(),
            }),
            Way::PassedOn => Some(Route::PassOn {
                until: Some(entry.passed_on.clone()),
            }),
        }
    }

    fn entry(&self, resource: &str) -> Option<Arc<watch::Sender<Entry>>> {
        self.entries.read().get(resource).cloned()
    }

    /// Gives a kind its way, and ends the watches that now go the wrong one.
    pub(super) fn set(&self, kind: &Kind, reason: Reason) {
        let (resource, mut entries) = (kind.resource(), self.entries.write());
        let entry = entries.entry(resource.clone()).or_insert_with(|| {
            Arc::new(watch::Sender::new(Entry {
                version: String::new(),
                namespaced: false,
                reason: Reason::Comparing,
                definition_revision: None,
                floor: 0,
                conduct: Conduct::default(),
                has_been_decided: false,
                served: CancellationToken::new(),
                passed_on: CancellationToken::new(),
            }))
        });
        entry.send_modify(|entry| {
            if reason.is_a_finding() && reason != entry.reason {
                tracing::warn!(resource, why = %reason, "passing a kind on to kube-apiserver");
            }
            tracing::debug!(resource, %reason, "decided on a kind");
            match reason.way() {
                Way::Memory => std::mem::take(&mut entry.passed_on).cancel(),
                // Until a comparison fails, open watches stay: their events are newly written.
                Way::PassedOn if reason != Reason::StillComparing => {
                    std::mem::take(&mut entry.served).cancel();
                }
                _ => {}
            }
            entry.version.clone_from(&kind.version);
            entry.namespaced = kind.namespaced;
            entry.has_been_decided |= reason.way() != Way::Held;
            entry.reason = reason;
        });
    }

    pub(super) fn has_been_decided(&self, resource: &str) -> bool {
        self.entry(resource)
            .is_some_and(|entry| entry.borrow().has_been_decided)
    }

    pub(super) fn pass_on_reads_before(&self, resource: &str, revision: i64) {
        if let Some(entry) = self.entry(resource) {
            entry.send_modify(|entry| entry.floor = revision);
        }
    }

    pub(super) fn note_conduct(&self, resource: &str, conduct: Conduct) {
        if let Some(entry) = self.entry(resource) {
            entry.send_modify(|entry| entry.conduct = conduct);
        }
    }

    pub(super) fn note_definition(&self, resource: &str, revision: i64) {
        if let Some(entry) = self.entry(resource) {
            entry.send_if_modified(|entry| {
                entry.definition_revision.replace(revision) != Some(revision)
            });
        }
    }

    /// Ends the watches that are served from memory, as kube-apiserver does when a definition changes.
    pub(super) fn end_watches(&self, resource: &str) {
        if let Some(entry) = self.entry(resource) {
            entry.send_modify(|entry| std::mem::take(&mut entry.served).cancel());
        }
    }

    pub(super) fn remove(&self, resource: &str) {
        self.end_watches(resource);
        self.entries.write().remove(resource);
    }

    /// Fails until every kind has had its first decision.
    pub fn check_started(&self) -> Result<(), String> {
        if self.has_started.load(Relaxed) {
            return Ok(());
        }
        if !self.knows_definitions.load(Relaxed) {
            return Err("the cache is still finding kube-apiserver's kinds".into());
        }
        if let Some(held) = self.report().iter().find(|kind| kind.way == Way::Held) {
            return Err(format!(
                "the cache is still comparing {} with kube-apiserver's",
                held.resource
            ));
        }
        self.has_started.store(true, Relaxed);
        Ok(())
    }

    pub fn report(&self) -> Vec<KindReport> {
        let entries = self.entries.read();
        let reports = entries.iter().filter_map(|(resource, entry)| {
            let entry = entry.borrow();
            (entry.reason != Reason::NotServed).then(|| KindReport {
                resource: resource.clone(),
                version: entry.version.clone(),
                way: entry.reason.way(),
                reason: entry.reason.label().to_owned(),
                explanation: entry.reason.to_string(),
            })
        });
        reports.collect()
    }
}
