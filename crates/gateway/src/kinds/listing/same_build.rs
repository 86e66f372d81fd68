//! Finds the other kube-apiservers whose pages may be part of one list.

use std::ptr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use serde_json::Value;
use tokio::time::timeout;

use super::parallel::Candidate;
use crate::apiservers::{JSON, Pinned, Query};
use crate::kinds::LongPast;
use crate::kinds::defaults::names_gates;

const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// They keep the kind in our store, and have the feature gates and the whole `/version` of `source`,
/// with its commit and its date. The form of a custom kind or of a service depends on more than that.
pub fn same_builds(past: &LongPast, source: &Pinned) -> Vec<Candidate> {
    let (kind, servers) = (&past.archive.kind, &past.shared.servers);
    if !kind.has_protobuf || !kind.is_shown_by_watches() {
        return Vec::new();
    }
    let others = (servers.all().enumerate())
        .filter(|(_, it)| it.is_ready.load(Relaxed) && !ptr::eq(*it, source.server()));
    let candidates = others.map(|(position, _)| {
        let checking = check(past.clone(), source.clone(), position);
        let checking = async { timeout(CHECK_TIMEOUT, checking).await.ok()? };
        checking.boxed().shared()
    });
    candidates.collect()
}

async fn check(past: LongPast, source: Pinned, position: usize) -> Option<Pinned> {
    let other = past.alike(position).await?.source.load_full()?;
    let name = past.shared.defaults.of(&source).await.ok()?;
    let (own, theirs) = tokio::join!(version(&source), version(&other));
    (names_gates(&name) && own? == theirs?).then(|| Pinned::clone(&other))
}

async fn version(process: &Pinned) -> Option<Value> {
    let answer = process.ask(Query::get("/version", JSON)).await;
    answer.ok()?.json().ok()
}
