//! Which way the reads of each kind go at present, and the wait for that to be decided.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use http::HeaderValue;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::{OnceCell, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::definitions::{DEFINITIONS_PREFIX, Stamp};
use super::discovery::{SERVICES_PREFIX, service_name};
use super::location::Conduct;
use super::reason::Reason;
use crate::apiservers::{ApiServers, Lineup};
use crate::attributes::{Attributes, Verb};
use crate::floor::FloorNote;
use crate::memory::SharedMemory;
use crate::refusal::Refusal;
use crate::returned::was_elsewhere;
use crate::{Kind, KindName};

/// How long a read is held before it is told to come back.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a forwarded read waits for its kind's new floor, which usually takes a second.
const SETTLING_PATIENCE: Duration = Duration::from_secs(3);
/// Even in a fleet that resumes, a few nodes list again. More than this many are a fleet that lists.
const MAX_UNLISTED_READS: usize = 100;
const LEASES: &str = "leases.coordination.k8s.io";
/// How often a wait for a survey or for a note looks whether it is over.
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
    /// The version that this is about.
    pub version: String,
    /// Where its reads go.
    pub way: Way,
    /// The reason, as one of a few fixed words.
    pub reason: String,
    /// The reason, for people.
    pub explanation: String,
    /// Whether an operator may have something to mend.
    #[serde(default)]
    pub is_a_problem: bool,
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
    /// The cache keeps failing to find out, so the read should wait no longer.
    Undecided,
    /// The first list of its large kind is being put off, and this read alone is not worth it.
    Unlisted,
}

/// What the cache knew when it began to look for a kind. If either changes, the kind may have moved.
#[derive(Default)]
pub(super) struct BeforeLook {
    noted_floor: i64,
    lineup: Lineup,
    /// Whether the note said after that look that the kind lies elsewhere.
    is_noted_elsewhere: bool,
}

struct Entry {
    prefix: String,
    namespaced: bool,
    is_custom: bool,
    is_converted_by_webhook: bool,
    reason: Reason,
    /// When the kind was last located. An earlier state may have been shown by another process.
    located_at: i64,
    /// Before this revision its objects may have had another form.
    defined_at: i64,
    /// For the look that last found the kind to lie elsewhere.
    before_look: BeforeLook,
    /// Where kube-apiserver's watch cache began when a resume from below the first floor first came.
    oldest_resumed: Arc<OnceCell<i64>>,
    /// Whether its definition has changed, and its floor is about to rise.
    is_settling: bool,
    /// That of the kube-apiserver that shows the kind.
    conduct: Conduct,
    /// Cancelled once the kind's first list may begin.
    list_delay: CancellationToken,
    /// How many lists of one name or one node have come before then.
    unlisted_reads: AtomicUsize,
    served: CancellationToken,
    passed_on: CancellationToken,
}

type SharedEntry = Arc<watch::Sender<Entry>>;

pub struct Routes {
    memory: SharedMemory,
    servers: Arc<ApiServers>,
    entries: RwLock<BTreeMap<KindName, SharedEntry>>,
    /// What discovery names. It decides only what is reported.
    listable: RwLock<BTreeSet<KindName>>,
    /// The entries of built-in kinds reflect the APIServices up to this revision. Zero at first.
    pub(super) built_in_surveyed: AtomicI64,
    /// The same for all entries, and for the definitions of custom kinds too.
    pub(super) all_surveyed: AtomicI64,
    /// Whether surveys keep failing, so that reads should not wait for the next one.
    pub(super) is_survey_stuck: AtomicBool,
}

impl Routes {
    pub fn new(memory: SharedMemory, servers: Arc<ApiServers>) -> Self {
        Self {
            memory,
            servers,
            entries: RwLock::default(),
            listable: RwLock::default(),
            built_in_surveyed: 0.into(),
            all_surveyed: 0.into(),
            is_survey_stuck: false.into(),
        }
    }

    /// Waits until the way of this read is known. It puts the kind in use.
    pub async fn find(&self, read: &Attributes) -> Result<Route, Refusal> {
        if let Some(route) = self.find_and_count(read) {
            return Ok(route);
        }
        let name = read.kind();
        let waiting = async {
            loop {
                let entry = self.entry(&name);
                if let Some(entry) = &entry {
                    replace_reason(entry, Reason::Unused, Reason::Checking);
                }
                let changes = entry.map(|entry| entry.subscribe());
                let changes = changes.filter(|entry| entry.borrow().reason == Reason::Checking);
                match (self.find_and_count(read), changes) {
                    (Some(route), _) => return route,
                    (None, Some(mut changes)) => _ = changes.changed().await,
                    (None, None) => sleep(POLL_INTERVAL).await,
                }
            }
        };
        (Box::pin(timeout(PATIENCE, waiting)).await).map_err(|_| still_looking(&name))
    }

    /// As [`Routes::find_now`], but has a kind listed once too many reads have needed that.
    fn find_and_count(&self, read: &Attributes) -> Option<Route> {
        let route = self.find_now(read)?;
        if let Route::Unlisted = route
            && let Some(entry) = self.entry(&read.kind())
            && entry.borrow().unlisted_reads.fetch_add(1, SeqCst) >= MAX_UNLISTED_READS
        {
            entry.borrow().list_delay.cancel();
            return self.find_now(read);
        }
        Some(route)
    }

    /// Puts a large cluster's pods in use before the first client does, since kube-apiserver is forgetting
    /// their past.
    pub async fn prepare_pods(self: Arc<Self>) {
        if self.memory.has_many_pods().await {
            // Like a resume, it needs no list.
            let resume = Attributes {
                verb: Verb::Watch,
                version: "v1".into(),
                plural: "pods".into(),
                ..Attributes::default()
            };
            _ = self.find(&resume).await;
        }
    }

    /// Waits until it is known whether kube-apiserver keeps a built-in kind where the cache looks.
    pub async fn is_in_store(&self, group: &str, plural: &str) -> Result<bool, Refusal> {
        let read = Attributes {
            verb: Verb::List,
            group: group.into(),
            version: "v1".into(),
            plural: plural.into(),
            ..Attributes::default()
        };
        Ok(matches!(self.find(&read).await?, Route::Memory { .. }))
    }

    /// The way of this read, unless it has to wait.
    pub fn find_now(&self, read: &Attributes) -> Option<Route> {
        const NEVER_OURS: Option<Route> = Some(Route::PassOn { until: None });
        let name = read.kind();
        let after_survey = || {
            self.is_survey_stuck
                .load(SeqCst)
                .then_some(Route::Undecided)
        };
        // These are read before the entry, which a survey changes first.
        let built_in_surveyed = self.built_in_surveyed.load(SeqCst);
        let all_surveyed = self.all_surveyed.load(SeqCst);
        // The store shows a change before a survey has read it from kube-apiserver.
        let stored = |prefix, name| self.stored_revision(prefix, name);
        let Some(entry) = self.entry(&name) else {
            let is_coming = built_in_surveyed == 0
                || read.group.contains('.')
                    && stored(DEFINITIONS_PREFIX, &name.0)
                        .map_or(all_surveyed == 0, |written| written > Some(all_surveyed));
            return if is_coming {
                after_survey()
            } else {
                NEVER_OURS
            };
        };
        let entry = entry.borrow();
        // kube-apiserver asks the webhook anew for each get. Its lists and watches keep a conversion
        // for as long as ours do.
        let needs_webhook = entry.is_converted_by_webhook && read.verb == Verb::Get;
        if needs_webhook || !read.fits_scope(entry.namespaced) {
            return NEVER_OURS;
        }
        // kube-apiserver uses no index for a streamed list, so a few dozen nodes' cost as much as ours.
        let scans_kind = read.lists_objects && read.verb == Verb::Watch && read.name.is_empty();
        if read.is_wide() || scans_kind {
            entry.list_delay.cancel();
        } else if entry.conduct.is_large && !entry.list_delay.is_cancelled() {
            match read.verb {
                // Kubelets get their pods all the time, and each get costs kube-apiserver little.
                Verb::Get => return NEVER_OURS,
                _ if read.lists_objects => return Some(Route::Unlisted),
                _ => {}
            }
        }
        match &entry.reason {
            Reason::Shown => {}
            // Whoever gets a lease is about to write it. To follow leases for that would have kube-apiserver
            // send every node's heartbeats to every cache.
            Reason::Unused if read.verb == Verb::Get && name.0 == LEASES => return NEVER_OURS,
            Reason::Unused | Reason::Checking => return None,
            Reason::StillChecking => return Some(Route::Undecided),
            _ => {
                let until = Some(entry.passed_on.clone());
                return Some(Route::PassOn { until });
            }
        }
        let surveyed = Some(if entry.is_custom {
            all_surveyed
        } else {
            built_in_surveyed
        });
        let service =
            self.stored_revision(SERVICES_PREFIX, &service_name(&read.group, &read.version));
        let is_redefined = |written: Option<i64>| written.is_none() || written > surveyed;
        if service.flatten() > surveyed
            || entry.is_custom && stored(DEFINITIONS_PREFIX, &name.0).is_some_and(is_redefined)
        {
            return after_survey();
        }
        let is_older = |past| read.verb == Verb::List && past < entry.located_at;
        if read.past_revision.is_some_and(is_older)
            || entry.conduct.refused_fields.are_named_in(read)
        {
            return NEVER_OURS;
        }
        Some(Route::Memory {
            until: entry.served.clone(),
            warnings: entry.conduct.warnings.clone(),
        })
    }

    /// When the store last wrote a definition or an APIService, if the cache has a state. Even a stale
    /// one will do, since no kind's history is ahead of it.
    fn stored_revision(&self, prefix: &str, name: &str) -> Option<Option<i64>> {
        let state = self.memory.last_state()?;
        Some(state.revision_of(&[prefix, name].concat()))
    }

    /// Whether a read's kind is known to be large, so that memory may need seconds to have it or to catch up.
    pub fn is_large(&self, read: &Attributes) -> bool {
        (self.entry(&read.kind())).is_some_and(|entry| entry.borrow().conduct.is_large)
    }

    /// The revision before which the objects of a read's kind may have had another form.
    pub fn defined_at(&self, read: &Attributes) -> i64 {
        (self.entry(&read.kind())).map_or(0, |entry| entry.borrow().defined_at)
    }

    pub(super) fn oldest_resumed(&self, read: &Attributes) -> Option<Arc<OnceCell<i64>>> {
        Some(self.entry(&read.kind())?.borrow().oldest_resumed.clone())
    }

    /// What the keys of a read's kind start with, if kube-apiserver can go on with a list that
    /// memory began at `revision`: in our store, and with objects of the same form. Without a store, a
    /// custom kind needs the revision that its CRD was `written_at`.
    pub fn prefix_for_page(
        &self,
        read: &Attributes,
        revision: i64,
        written_at: Option<i64>,
    ) -> Option<String> {
        let entry = self.entry(&read.kind())?;
        let entry = entry.borrow();
        // A kind that only discovery names has no prefix, whatever its reason is.
        let is_ours = !entry.prefix.is_empty()
            && !matches!(entry.reason, Reason::Aggregated | Reason::Elsewhere);
        let is_unchanged = match written_at {
            Some(written_at) => entry.defined_at.max(written_at) <= revision,
            None => self.is_unchanged(&entry, read, revision),
        };
        (is_ours && is_unchanged).then(|| entry.prefix.clone())
    }

    /// Whether a read's kind is known to have the form that it had at `revision`. Unlike
    /// [`Routes::defined_at`], this counts a write of its definition that no survey has read yet.
    pub fn is_unchanged_since(&self, read: &Attributes, revision: i64) -> bool {
        (self.entry(&read.kind())).is_some_and(|it| self.is_unchanged(&it.borrow(), read, revision))
    }

    fn is_unchanged(&self, entry: &Entry, read: &Attributes, revision: i64) -> bool {
        let written = || self.stored_revision(DEFINITIONS_PREFIX, &read.resource());
        entry.defined_at <= revision
            && (!entry.is_custom || written().flatten().is_some_and(|it| it <= revision))
    }

    /// Whether a read's kind takes its revisions from the cache's store, if that is known.
    pub fn shares_revisions(&self, read: &Attributes) -> Option<bool> {
        let found = self.entry(&read.kind()).and_then(|entry| {
            let entry = entry.borrow();
            match entry.reason {
                Reason::Aggregated | Reason::Elsewhere => Some(false),
                _ => (entry.located_at > 0).then_some(true),
            }
        });
        // `--etcd-servers-overrides` cannot move a custom kind away from its definition.
        let definition = || self.stored_revision(DEFINITIONS_PREFIX, &read.resource());
        found.or_else(|| definition().flatten().map(|_| true))
    }

    /// The resources in use that are [back from another etcd](crate::returned).
    pub fn returned(&self) -> BTreeSet<String> {
        let Some(state) = self.memory.last_state() else {
            return BTreeSet::new();
        };
        let entries = self.entries.read();
        let found = entries.iter().filter(|((resource, _), entry)| {
            let entry = entry.borrow();
            entry.located_at > 0
                && entry.reason != Reason::Elsewhere
                && was_elsewhere(&*state, resource)
        });
        found.map(|((resource, _), _)| resource.clone()).collect()
    }

    /// A cache that finds a kind back from another etcd rewrites this.
    fn note(&self, name: &KindName) -> Option<FloorNote> {
        FloorNote::in_state(&*self.memory.last_state()?, &name.0)
    }

    pub(super) fn before_look(&self, kind: &Kind) -> BeforeLook {
        BeforeLook {
            noted_floor: self.note(&kind.name()).map_or(0, |it| it.since),
            lineup: self.servers.lineup(),
            is_noted_elsewhere: false,
        }
    }

    /// Whether a kube-apiserver has come or gone, or another cache has found a kind back, since this one found
    /// it elsewhere. Only a new look can tell where our kube-apiserver keeps it now.
    fn may_be_back(&self, name: &KindName) -> bool {
        self.entry(name).is_some_and(|entry| {
            let entry = entry.borrow();
            let before = &entry.before_look;
            let is_found_back = |note: FloorNote| {
                note.since != before.noted_floor || before.is_noted_elsewhere && !note.is_elsewhere
            };
            entry.reason == Reason::Elsewhere
                && (self.servers.lineup() != before.lineup
                    || self.note(name).is_some_and(is_found_back))
        })
    }

    /// Waits for that look, if it is due.
    pub async fn wait_for_new_look(&self, read: &Attributes) -> Result<(), Refusal> {
        let name = read.kind();
        let has_looked = poll_for(PATIENCE, || !self.may_be_back(&name)).await;
        has_looked.then_some(()).ok_or_else(|| still_looking(&name))
    }

    /// The pause after a look that has had a kind passed on. It ends early if the kind may be back.
    pub(super) async fn pause_after_look(
        &self,
        kind: &Kind,
        mut before: BeforeLook,
        pause: Duration,
    ) {
        let name = kind.name();
        before.is_noted_elsewhere = self.note(&name).is_some_and(|it| it.is_elsewhere);
        self.modify(kind, |entry| entry.before_look = before);
        poll_for(pause, || self.may_be_back(&name)).await;
    }

    /// Whether a read's kind is one that caches follow, or may turn out to be.
    pub fn may_have_floor(&self, read: &Attributes) -> bool {
        self.entry(&read.kind()).is_none_or(|entry| {
            !matches!(
                entry.borrow().reason,
                Reason::Aggregated | Reason::Expiring | Reason::Unknown
            )
        })
    }

    /// Whether the writes up to `revision` to the definition of a read's kind have raised its floor, if
    /// they must. Later ones do not count, since they may come faster than surveys.
    pub fn is_settled_through(&self, read: &Attributes, revision: i64) -> bool {
        let Some(entry) = self.entry(&read.kind()).filter(|it| it.borrow().is_custom) else {
            return true;
        };
        let written = self.stored_revision(DEFINITIONS_PREFIX, &read.resource());
        // This is read before `is_settling`, which a survey sets first.
        let is_surveyed =
            revision.min(written.flatten().unwrap_or(0)) <= self.all_surveyed.load(SeqCst);
        (is_surveyed || self.is_survey_stuck.load(SeqCst)) && !entry.borrow().is_settling
    }

    /// Waits a little for that to hold of the writes so far.
    pub async fn wait_until_settled(&self, read: &Attributes) {
        let now = (self.memory.last_state()).map_or(0, |it| it.position().revision);
        poll_for(SETTLING_PATIENCE, || self.is_settled_through(read, now)).await;
    }

    pub(super) fn note_settling(&self, kind: &Kind, is_settling: bool) {
        self.modify(kind, |entry| entry.is_settling = is_settling);
    }

    /// Enough of a read's kind to name its lists.
    pub fn kind_of(&self, read: &Attributes) -> Option<Kind> {
        Some(Kind {
            group: read.group.clone(),
            version: read.version.clone(),
            plural: read.plural.clone(),
            namespaced: self.entry(&read.kind())?.borrow().namespaced,
            ..Kind::default()
        })
    }

    pub fn is_custom(&self, read: &Attributes) -> bool {
        (self.entry(&read.kind())).is_some_and(|entry| entry.borrow().is_custom)
    }

    fn entry(&self, name: &KindName) -> Option<SharedEntry> {
        self.entries.read().get(name).cloned()
    }

    /// Enters a kind that is new or has a new plan. Watches from memory end, as kube-apiserver's do
    /// when a definition changes.
    pub(super) fn define(&self, kind: &Kind, definition: Option<&Stamp>, reason: Reason) {
        let is_custom = definition.is_some();
        let is_converted_by_webhook = definition.is_some_and(|it| it.is_converted_by_webhook);
        let mut entries = self.entries.write();
        let entry = entries.entry(kind.name()).or_insert_with(|| {
            Arc::new(watch::Sender::new(Entry {
                prefix: String::new(),
                namespaced: kind.namespaced,
                is_custom,
                is_converted_by_webhook,
                reason: reason.clone(),
                located_at: 0,
                defined_at: 0,
                before_look: BeforeLook::default(),
                oldest_resumed: Arc::default(),
                is_settling: false,
                conduct: Conduct::default(),
                list_delay: CancellationToken::new(),
                unlisted_reads: 0.into(),
                served: CancellationToken::new(),
                passed_on: CancellationToken::new(),
            }))
        });
        entry.send_modify(|entry| {
            entry.prefix.clone_from(&kind.prefix);
            entry.is_converted_by_webhook = is_converted_by_webhook;
            std::mem::take(&mut entry.served).cancel();
            // Its watchers come back, and so put it in use.
            if reason == Reason::Unused {
                std::mem::take(&mut entry.passed_on).cancel();
            }
            (entry.namespaced, entry.is_custom, entry.reason) =
                (kind.namespaced, is_custom, reason);
        });
    }

    /// Gives a kind its way, and ends the watches that now go the wrong one.
    pub(super) fn set(&self, kind: &Kind, reason: Reason) {
        self.modify(kind, |entry| {
            if reason.is_a_finding() && reason != entry.reason {
                let resource = kind.resource();
                tracing::warn!(resource, why = %reason, "passing a kind on to kube-apiserver");
            }
            match reason.way() {
                Way::Memory => std::mem::take(&mut entry.passed_on).cancel(),
                Way::PassedOn => std::mem::take(&mut entry.served).cancel(),
                Way::Held => {}
            }
            entry.reason = reason;
        });
    }

    /// Holds a kind's reads, and ends its watches cleanly, so that they resume in its next history.
    pub(super) fn begin_anew(&self, kind: &Kind) {
        self.modify(kind, |entry| {
            std::mem::take(&mut entry.served).cancel();
            entry.reason = Reason::Checking;
        });
    }

    /// Passes a kind's reads on, if they are being held for its check.
    pub(super) fn stop_holding(&self, kind: &Kind) {
        if let Some(entry) = self.entry(&kind.name()) {
            replace_reason(&entry, Reason::Checking, Reason::StillChecking);
        }
    }

    pub(super) fn note_location(&self, kind: &Kind, revision: i64, conduct: Conduct) {
        self.modify(kind, |entry| {
            (entry.located_at, entry.conduct) = (revision, conduct)
        });
    }

    pub(super) fn note_defined_at(&self, kind: &Kind, revision: i64) {
        self.modify(kind, |entry| entry.defined_at = revision);
    }

    fn modify(&self, kind: &Kind, change: impl FnOnce(&mut Entry)) {
        if let Some(entry) = self.entry(&kind.name()) {
            entry.send_modify(change);
        }
    }

    pub(super) async fn wait_for_use(&self, kind: &Kind) {
        if let Some(mut entry) = self.entry(&kind.name()).map(|entry| entry.subscribe()) {
            _ = entry.wait_for(|entry| entry.reason != Reason::Unused).await;
        }
    }

    /// Holds back the first list of a large kind until a reader needs it, but at most for `delay`.
    pub(super) async fn wait_for_list(&self, kind: &Kind, delay: Duration) {
        if let Some(entry) = self.entry(&kind.name()) {
            let list_delay = entry.borrow().list_delay.clone();
            if entry.borrow().conduct.is_large {
                _ = timeout(delay, list_delay.cancelled()).await;
            }
            list_delay.cancel();
        }
    }

    pub(super) fn note_listable(&self, listable: BTreeSet<KindName>) {
        *self.listable.write() = listable;
    }

    pub(super) fn remove(&self, name: &KindName) {
        if let Some(entry) = self.entries.write().remove(name) {
            entry.borrow().served.cancel();
        }
    }

    /// Fails until the kinds have been surveyed once.
    pub fn check_started(&self) -> Result<(), String> {
        match self.all_surveyed.load(SeqCst) > 0 || self.is_survey_stuck.load(SeqCst) {
            true => Ok(()),
            false => Err("the cache is still finding kube-apiserver's kinds".into()),
        }
    }

    pub fn report(&self) -> Vec<KindReport> {
        let (entries, listable) = (self.entries.read(), self.listable.read());
        let reports = entries.iter().filter_map(|(name, entry)| {
            let reason = &entry.borrow().reason;
            let is_served = match reason {
                Reason::NotServed => false,
                Reason::Unused => listable.contains(name),
                _ => true,
            };
            is_served.then(|| KindReport {
                resource: name.0.clone(),
                version: name.1.clone(),
                way: reason.way(),
                reason: reason.label().to_owned(),
                explanation: reason.to_string(),
                is_a_problem: reason.is_a_finding(),
            })
        });
        reports.collect()
    }
}

fn still_looking((resource, _): &KindName) -> Refusal {
    Refusal::RetryLater(format!(
        "the cache is still filling, or looking for {resource} at kube-apiserver"
    ))
}

/// Returns whether the condition has come true in time.
async fn poll_for(patience: Duration, holds: impl Fn() -> bool) -> bool {
    let polling = async {
        while !holds() {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(patience, polling).await.is_ok()
}

fn replace_reason(entry: &SharedEntry, from: Reason, to: Reason) {
    entry.send_if_modified(|entry| (entry.reason == from).then(|| entry.reason = to).is_some());
}
