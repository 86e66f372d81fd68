//! Starts clusters of real processes and breaks them.
//!
//! Each cluster takes its own `127.x.y.0/24`, and each node an address in it, so no port is ever
//! contested and a proxy can tell from a connection's source which link it belongs to.
//! Helpers panic on failure, and a failing test prints the end of every node's log.

mod admission;
mod cluster;
mod damage;
mod etcd;
mod founding;
mod go_between;
mod http;
mod node;
mod process;
mod proxy;

use std::time::Duration;

pub use admission::{wait_for_cores, wait_for_free_cores};
pub use cluster::{Builder, Cluster};
pub use damage::*;
pub use etcd::{Etcd, Watch, prefix_end};
pub use go_between::{
    MAX_STREAMS, accept_restore, answer_with, answer_with_all, go_between, leave_note, refuse,
    start_as_if_on_etcd, start_cache_behind,
};
pub use http::{Events, Http, Reply};
pub use node::Node;
pub use process::{Output, Process, tidemark};
pub use proxy::Link;
use serde_json::{Value, json};

/// How long anything may take before a test gives up on it. It detects hangs, and measures nothing.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Awaits `future`, and fails the test if it hangs.
pub async fn patiently<T>(what: &str, future: impl Future<Output = T>) -> T {
    let outcome = tokio::time::timeout(PATIENCE, future).await;
    outcome.unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}

/// Tries `attempt` until it gives a value.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    patiently(what, async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(25)).await,
            }
        }
    })
    .await
}

/// Waits for `condition` to hold.
pub async fn until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    eventually(what, async || condition().await.then_some(())).await;
}

/// The key of a pod in the namespace `default`.
pub fn pod_key(name: &str) -> String {
    format!("/registry/pods/default/{name}")
}

/// A pod in the namespace `default`.
pub fn pod(name: &str, node: &str) -> Value {
    json!({
        "apiVersion": "v1",
        "kind": "Pod",
        "metadata": {"name": name, "namespace": "default"},
        "spec": {"nodeName": node},
    })
}

/// `metadata.resourceVersion` of an object or a list.
pub fn revision_of(object: &Value) -> i64 {
    let text = object["metadata"]["resourceVersion"].as_str();
    text.and_then(|text| text.parse().ok())
        .unwrap_or_else(|| panic!("no resourceVersion in {object}"))
}

/// `metadata.name` of an object.
pub fn name_of(object: &Value) -> String {
    object["metadata"]["name"]
        .as_str()
        .unwrap_or_else(|| panic!("no name in {object}"))
        .to_owned()
}
