//! Finds out whether kube-apiserver applies a `shardSelector`. Without the feature gate it ignores one.
//!
//! A managed cluster hides its gates, but a list says in `shardInfo` which selector was applied. That
//! is asked only while clients send one. An outdated verdict gives them no other answers than a
//! balancer does while the gate is being switched.

use std::time::Duration;

use http::StatusCode;
use serde_json::Value;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::Routes;
use super::reflector::{definitions, probe_path};
use crate::apiservers::{ApiServers, JSON, Query};
use crate::attributes::Attributes;

const ANY_SHARD: &str =
    "shardRange(object.metadata.uid,%270x0000000000000000%27,%270x0000000000000001%27)";
const VERDICT_LIFETIME: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// Held during a probe, so that all reads share one.
#[derive(Default)]
pub struct Sharding(Mutex<Verdict>);

#[derive(Default)]
struct Verdict {
    is_on: Option<bool>,
    next_probe: Option<Instant>,
}

impl Sharding {
    /// `read` is of a kind that comes from memory, so the cache may list it. If the probe fails,
    /// the last verdict stands, if there is one.
    pub async fn is_on(
        &self,
        servers: &ApiServers,
        routes: &Routes,
        read: &Attributes,
    ) -> Option<bool> {
        let mut verdict = self.0.lock().await;
        if verdict.next_probe.is_none_or(|it| it <= Instant::now()) {
            let probing = probe(servers, routes, read);
            let (is_on, lifetime) = match timeout(PROBE_TIMEOUT, probing).await {
                Ok(Ok(is_on)) => (Some(is_on), VERDICT_LIFETIME),
                _ => (verdict.is_on, PAUSE_AFTER_FAILURE),
            };
            (verdict.is_on, verdict.next_probe) = (is_on, Some(Instant::now() + lifetime));
        }
        verdict.is_on
    }
}

async fn probe(servers: &ApiServers, routes: &Routes, read: &Attributes) -> anyhow::Result<bool> {
    // The list of a custom kind never has a `shardInfo`.
    let built_in = routes.kind_of(read).filter(|_| !routes.is_custom(read));
    let kind = built_in.unwrap_or_else(definitions);
    let path = probe_path(&kind) + "&resourceVersion=0&shardSelector=" + ANY_SHARD;
    let answer = servers.ask(Query::get(&path, JSON)).await?;
    // The cache will never find out, so such reads are kube-apiserver's.
    if answer.status == StatusCode::FORBIDDEN {
        return Ok(false);
    }
    let list: Value = answer.json()?;
    Ok(list["metadata"]["shardInfo"].is_object())
}
