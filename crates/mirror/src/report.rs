//! What a mirror says of itself.

use std::collections::BTreeMap;

use tidemark_history::Topic;
use tidemark_kube::Collection;

use crate::Mirror;
use crate::barrier::Unproven;
use crate::index::{foreign_topic, malformed_topic};
use crate::restores::Verdict;
use crate::timing::duration_of;
use crate::upstream::Upstream;

/// A cache's condition, as `/tidemark/status` gives it.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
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
    pub malformed_values: usize,
    pub foreign_values: usize,
    pub edge: bool,
    pub slices: usize,
    pub slice_bytes: usize,
    /// The members of upstream that serve a history which the cache does not follow.
    pub strays: Vec<String>,
    /// For each of those that has gone back, or whose history an overrule began, how the operator makes the cache follow it.
    #[serde(default)]
    pub choices: BTreeMap<String, String>,
    /// For each member of upstream that the cache refuses, why, and what to do.
    #[serde(default)]
    pub refused: Vec<String>,
    /// The URLs of the cluster's members, which the cache turns to when configured ones fail.
    pub members: Vec<String>,
    /// The addresses in `--upstream` whose members have left the cluster.
    pub departed: Vec<String>,
    /// Whether those are so many that the cache would find no majority at its next start.
    pub cannot_restart: bool,
    /// See [`Mirror::restore_verdict`].
    #[serde(default)]
    pub revisions: Verdict,
    /// Why its witness of etcd is out of date on disk.
    #[serde(default)]
    pub witness_fault: Option<String>,
    /// Why it refuses reads by collection, and what ends that.
    #[serde(default)]
    pub collections_refused: Option<String>,
    /// What to do about its file, if that differs from the store's record of collections.
    #[serde(default)]
    pub collections_differ: Option<String>,
    /// Why it is later than its peers, and what it does about that. The cache fills this in.
    #[serde(default)]
    pub sickness: Option<String>,
    /// In front of kube-apiserver, a resource that is so far behind the store that its reads are refused.
    #[serde(default)]
    pub stalled_kind: Option<String>,
    /// Why the operator's latest limits on clients are not in force.
    #[serde(default)]
    pub limits_refused: Option<String>,
}

impl Report {
    pub(crate) fn of(mirror: &Mirror) -> Self {
        let view = mirror.history().view();
        let (probed, watchers) = (mirror.probed_revision(), mirror.history().cursors());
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
        let (slices, slice_bytes) = mirror.slices.with(|table| (table.len(), table.bytes()));
        let Upstream { members, proof, .. } = &*mirror.upstream;
        let departed = members.departed();
        Self {
            filled: mirror.is_filled(),
            upstream: members.preferred().address(),
            home: members.home().address(),
            revision: view.revision().0,
            lag_revisions: (probed.0 - view.revision().0).max(0),
            staleness_seconds: duration_of(proof.staleness()).as_secs_f64(),
            objects: view.head.records().len(),
            live_bytes: view.head.bytes(),
            window_floor: view.floor.0,
            window_events: view.events(view.floor, view.revision()).len(),
            window_bytes: view.window_bytes,
            watchers,
            waiting_reads: proof.waiting(),
            malformed_values,
            foreign_values,
            edge: mirror.is_edge(),
            slices,
            slice_bytes,
            choices: (members.strays())
                .filter_map(|it| Some((it.address(), it.cure()?)))
                .collect(),
            strays: members.strays().map(|it| it.address()).collect(),
            refused: members.refusals(),
            cannot_restart: 2 * departed.len() >= members.count(),
            departed,
            revisions: mirror.restore_verdict(),
            witness_fault: mirror.upstream.restores.witness_fault(),
            members: members.learned(),
            collections_refused: (mirror.definitions().refusal())
                .or_else(|| (mirror.has_wrong_prefix()).then(|| Unproven::WrongPrefix.to_string())),
            collections_differ: mirror.definitions().difference(),
            sickness: None,
            stalled_kind: None,
            limits_refused: None,
        }
    }
}
