//! Names the defaults that a kube-apiserver applies to what it reads, by its release and its
//! feature gates.
//!
//! New defaults change objects with no new revision, so only a new list shows them to an informer.
//! kube-apiserver makes sure of that by refusing every resume across its restart. A cache refuses
//! only if this name has changed, and the kind is not [exempt](crate::exemption). journal/new-defaults.md has the other options.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use http::StatusCode;
use parking_lot::Mutex;
use serde_json::Value;
use tokio::sync::OnceCell;

use super::hedge::hedged;
use super::string;
use crate::Defaults;
use crate::apiservers::{JSON, Pinned, Query, Server};

/// Older releases ignore the filter, and send some megabytes.
const GATES_PATH: &str = "/metrics?name%5B%5D=kubernetes_feature_enabled";
const GATE_PREFIX: &str = "kubernetes_feature_enabled{";
const REMEMBERED_PROCESSES: usize = 64;

/// Asks each process once, however many kinds are followed there.
#[derive(Default)]
pub struct KnownDefaults(Mutex<VecDeque<(Pinned, Arc<OnceCell<String>>)>>);

impl KnownDefaults {
    pub async fn of(&self, source: &Pinned) -> anyhow::Result<String> {
        let name = self.entry(source);
        name.get_or_try_init(|| ask(source)).await.cloned()
    }

    /// The same, if it has named them already.
    pub fn known_of(&self, source: &Pinned) -> Option<String> {
        self.entry(source).get().cloned()
    }

    /// Those of the process that was met last at `server`, if it has named them.
    pub fn last_known_at(&self, server: &Server) -> Option<String> {
        let known = self.0.lock();
        let (_, name) = (known.iter()).find(|(it, _)| std::ptr::eq(it.server(), server))?;
        name.get().cloned()
    }

    fn entry(&self, source: &Pinned) -> Arc<OnceCell<String>> {
        let mut known = self.0.lock();
        if let Some((_, name)) = known
            .iter()
            .find(|(other, _)| other.is_same_process(source))
        {
            return name.clone();
        }
        known.truncate(REMEMBERED_PROCESSES - 1);
        known.push_front((source.clone(), Arc::default()));
        known[0].1.clone()
    }
}

async fn ask(source: &Pinned) -> anyhow::Result<String> {
    let (version, metrics) = tokio::try_join!(
        source.ask(Query::get("/version", JSON)),
        // For that page, 1.34 dials one member of etcd at random, and waits 20 s if it is down.
        hedged(|| source.ask(Query::get(GATES_PATH, "text/plain")))
    )?;
    let version = version.json().context("cannot get /version")?;
    if matches!(
        metrics.status,
        StatusCode::FORBIDDEN | StatusCode::NOT_FOUND
    ) {
        tracing::warn!(
            url = source.server().url,
            why = metrics.complaint(),
            "cannot see kube-apiserver's feature gates, so informers will not list again when they change; apply deploy/kubernetes/rights.yaml"
        );
        return Ok(name(&version, ""));
    }
    let is_ok = metrics.status.is_success();
    ensure!(is_ok, "cannot get /metrics: {}", metrics.complaint());
    Ok(name(&version, &String::from_utf8_lossy(&metrics.body)))
}

fn name(version: &Value, metrics: &str) -> String {
    let mut gates = Vec::from_iter(metrics.lines().filter(|it| it.starts_with(GATE_PREFIX)));
    gates.sort_unstable();
    let gates = name_of_gates(&gates.concat());
    let [release, major, minor] =
        ["gitVersion", "emulationMajor", "emulationMinor"].map(|part| string(&version[part]));
    format!("{release} as {major}.{minor} with gates {gates}")
}

/// The `gitVersion` in a name of defaults.
pub fn release_in(name: &str) -> &str {
    name.split_once(" as ").map_or(name, |(release, _)| release)
}

/// The 34 of v1.34.3.
pub fn minor_in(name: &str) -> Option<u32> {
    release_in(name).split('.').nth(1)?.parse().ok()
}

fn name_of_gates(gates: &str) -> String {
    BASE64_STANDARD_NO_PAD.encode(digest(&SHA256, gates.as_bytes()))
}

impl Defaults {
    /// Whether kube-apiserver let the cache see its feature gates, so that the name changes with them.
    pub fn names_gates(&self) -> bool {
        names_gates(&self.name)
    }
}

/// See [`Defaults::names_gates`].
pub fn names_gates(name: &str) -> bool {
    !name.ends_with(&name_of_gates(""))
}

#[test]
fn the_name_changes_with_the_release_its_emulation_or_a_gate_and_with_nothing_else() {
    let of = |release, minor, gate, started| {
        let version = serde_json::json!({"gitVersion": release, "emulationMinor": minor});
        let metrics =
            format!("{GATE_PREFIX}name=\"A\"}} {gate}\nprocess_start_time_seconds {started}\n");
        name(&version, &metrics)
    };
    let first = of("v1.34.3", "34", 0, 100);
    assert_eq!(first, of("v1.34.3", "34", 0, 200));
    assert_ne!(first, of("v1.34.4", "34", 0, 100));
    assert_ne!(first, of("v1.34.3", "33", 0, 100));
    assert_ne!(first, of("v1.34.3", "34", 1, 100));
}
