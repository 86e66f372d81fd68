//! Names the defaults that a kube-apiserver applies to what it reads, by its release and its
//! feature gates.
//!
//! New defaults change objects with no new revision, so only a new list shows them to an informer.
//! kube-apiserver makes sure of that by refusing every resume across its restart. A cache refuses
//! only if this name has changed. journal/new-defaults.md has the other options.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use http::StatusCode;
use parking_lot::Mutex;
use serde_json::Value;
use tokio::sync::{OnceCell, watch};
use tokio::time::{sleep, timeout};

use super::string;
use crate::apiservers::{JSON, Pinned, Query};
use crate::memory::SharedMemory;

/// Older releases ignore the filter, and send some megabytes.
const GATES_PATH: &str = "/metrics?name%5B%5D=kubernetes_feature_enabled";
const GATE_PREFIX: &str = "kubernetes_feature_enabled{";
const REMEMBERED_PROCESSES: usize = 64;
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const REVIEW_TIMEOUT: Duration = Duration::from_secs(3);

/// The defaults with which this cache's kinds are being shown. A client can carry objects with one
/// set of them to a cache that has another, so all list again once only one set is left.
#[derive(Default)]
pub struct ShownDefaults {
    names: Mutex<Vec<Weak<str>>>,
    /// The revision since which only one set has been left.
    settled_at: watch::Sender<i64>,
}

impl ShownDefaults {
    /// Counts `name` as shown, until a time of several sets has ended after `since`. Returns that revision.
    pub async fn show_until_settled(&self, name: &str, since: i64) -> i64 {
        let name = Arc::<str>::from(name);
        self.names.lock().push(Arc::downgrade(&name));
        let mut settled_at = self.settled_at.subscribe();
        let later = settled_at.wait_for(|it| *it > since).await;
        *later.expect("we hold the sender")
    }

    pub async fn keep_reviewing(&self, memory: &SharedMemory) {
        loop {
            sleep(REVIEW_INTERVAL).await;
            let mut shown = Vec::new();
            (self.names.lock()).retain(|name| {
                name.upgrade()
                    .map(|it| shown.push(it.to_string()))
                    .is_some()
            });
            match timeout(REVIEW_TIMEOUT, memory.review_defaults(&shown)).await {
                Ok(Ok(revision)) => _ = self.settled_at.send_replace(revision),
                failure => tracing::debug!(?failure, "cannot review the record of defaults"),
            }
        }
    }
}

/// Asks each process once, however many kinds are followed there.
#[derive(Default)]
pub struct KnownDefaults(Mutex<VecDeque<(Pinned, Arc<OnceCell<String>>)>>);

impl KnownDefaults {
    pub async fn of(&self, source: &Pinned) -> anyhow::Result<String> {
        let name = self.entry(source);
        name.get_or_try_init(|| ask(source)).await.cloned()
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
        source.ask(Query::get(GATES_PATH, "text/plain"))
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
    let gates = BASE64_STANDARD_NO_PAD.encode(digest(&SHA256, gates.concat().as_bytes()));
    let [release, major, minor] =
        ["gitVersion", "emulationMajor", "emulationMinor"].map(|part| string(&version[part]));
    format!("{release} as {major}.{minor} with gates {gates}")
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
