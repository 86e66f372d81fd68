//! Keeps a request that is passed on from continuing across a restore of etcd or a change of
//! prefix, of which kube-apiserver knows nothing.

use http::Method;
use http::request::Parts;

use crate::Memory;
use crate::attributes::{continue_token, option};
use crate::fallback::store_revision;
use crate::refusal::Refusal;
use crate::visit::Visit;

/// Fails if the request goes on from a revision while that may name two states. `is_in_store` says
/// that its kind is known to count the store's revisions, and not those of another etcd.
pub async fn require_trusted_revision(
    memory: &dyn Memory,
    visit: &Visit<'_>,
    is_in_store: bool,
) -> Result<(), Refusal> {
    if may_have_precondition(visit.request) {
        let doubt = memory.last_doubt().filter(|it| it.are_reused);
        return doubt.map_or(Ok(()), |it| Err(Refusal::RetryLater(it.why.into())));
    }
    if !names_revision(visit) {
        return Ok(());
    }
    // kube-apiserver may have found the restored etcd first. A cache that is cut off knows no better
    // than kube-apiserver does, and keeps its last verdict.
    Box::pin(store_revision(memory)).await;
    let since = memory.prefix_since().map_err(Refusal::RetryLater)?;
    let named = option(visit.request, "resourceVersion").and_then(|it| it.parse::<i64>().ok());
    if is_in_store && named.is_some_and(|it| it < since) {
        return Err(Refusal::Expired(
            "it may have been served under another prefix",
        ));
    }
    match memory.doubt_about_revisions().await {
        None if is_in_store && named.is_some_and(|it| it < memory.restore_floor()) => {
            Err(Refusal::Expired("etcd may have been restored since then"))
        }
        None => Ok(()),
        Some(doubt) if doubt.are_reused => Err(Refusal::Expired(doubt.why)),
        Some(doubt) => Err(Refusal::RetryLater(doubt.why.into())),
    }
}

/// A node's lease is left out. It has one writer, and without it the node's pods would be evicted.
fn may_have_precondition(request: &Parts) -> bool {
    const NODE_LEASES: &str = "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases/";
    [Method::PUT, Method::PATCH, Method::DELETE].contains(&request.method)
        && !request.uri.path().starts_with(NODE_LEASES)
}

/// Whether its answer has to fit a state that the client holds. "Not older than" asks for no such thing.
fn names_revision(&Visit { request, watch, .. }: &Visit) -> bool {
    let is_set =
        |name| option(request, name).is_some_and(|it| it.bytes().any(|digit| digit != b'0'));
    if let Some(watch) = watch {
        return !watch.begins_with_state && is_set("resourceVersion");
    }
    let is_exact = || match option(request, "resourceVersionMatch").as_deref() {
        None | Some("") => is_set("limit"),
        Some(rule) => rule == "Exact",
    };
    request.method == Method::GET
        && (continue_token(request).is_some() || (is_set("resourceVersion") && is_exact()))
}
