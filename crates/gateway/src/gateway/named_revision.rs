//! Keeps a request that is passed on from continuing across a restore of etcd or a change of
//! prefix, of which kube-apiserver knows nothing.

use http::Method;
use http::request::Parts;
use percent_encoding::percent_decode_str;
use tidemark_history::Revision;
use tidemark_replica::{InvalidRevision, Validity};

use super::Gateway;
use crate::Kind;
use crate::attributes::{continue_token, option};
use crate::fallback::store_revision;
use crate::kinds::current_revision;
use crate::pages::revision_in_their_token;
use crate::refusal::Refusal;
use crate::resume_points::kind_of;
use crate::visit::Visit;

impl Gateway {
    /// Fails if the request goes on from a revision while that may name two states.
    pub(super) async fn require_trusted_revision(&self, visit: &Visit<'_>) -> Result<(), Refusal> {
        if may_have_precondition(visit.request) {
            Box::pin(self.guard_precondition()).await
        } else if names_revision(visit) {
            Box::pin(self.guard_read(visit.request)).await
        } else {
            Ok(())
        }
    }

    async fn guard_read(&self, request: &Parts) -> Result<(), Refusal> {
        let memory = &*self.memory;
        // kube-apiserver may have found the restored etcd first. A cache that is cut off knows no better
        // than kube-apiserver does, and keeps its last verdict.
        store_revision(memory).await;
        let since = memory.prefix_since().map_err(Refusal::RetryLater)?;
        let validity = Validity {
            defined_since: Revision(since),
            ..memory.validity().await
        };
        validity
            .check_verdict()
            .map_err(|why| match why.is_temporary() {
                true => Refusal::RetryLater(why.explanation().into()),
                false => Refusal::Expired(why.explanation()),
            })?;
        let objection = |revision| validity.check(Revision(revision)).err();
        let (Some(revision), Some(read)) = (self.named_revision(request), kind_of(request)) else {
            return Ok(());
        };
        let Some(why) = objection(revision) else {
            return Ok(());
        };
        // The revisions of another etcd do not compare. If it is not known where the kind lies, the
        // refusal stands unless a new list would meet it again.
        let applies = match self.routes.shares_revisions(&read) {
            Some(is_in_store) => is_in_store,
            None => {
                let kind = Kind {
                    group: read.group.clone(),
                    version: read.version.clone(),
                    plural: read.plural.clone(),
                    ..Kind::default()
                };
                let current = current_revision(&self.servers, &kind).await;
                current.ok().and_then(objection).is_none()
            }
        };
        if !applies {
            return Ok(());
        }
        self.resume_points.note_refusal(&read, revision).await;
        Err(Refusal::Expired(match why {
            InvalidRevision::Redefined => "it may have been served under another prefix",
            _ => "etcd may have been restored since then",
        }))
    }

    /// A token without a positive one asks for the rest of a list from the latest state.
    fn named_revision(&self, request: &Parts) -> Option<i64> {
        let named = match (self.own_token(request), continue_token(request)) {
            (Some(ours), _) => Some(ours.revision),
            (None, Some(theirs)) => revision_in_their_token(&theirs),
            (None, None) => option(request, "resourceVersion")?.parse().ok(),
        };
        named.filter(|it| *it > 0)
    }

    /// The body is not read, so every write that could have a precondition counts as having one.
    async fn guard_precondition(&self) -> Result<(), Refusal> {
        let memory = &*self.memory;
        if memory.is_store_unchecked() && !memory.has_lost_touch() {
            store_revision(memory).await;
        }
        let checked = memory.validity().await.check_verdict();
        checked.map_err(|why| Refusal::RetryLater(why.explanation().into()))
    }
}

/// A node's lease is left out. It has one writer, and without it the node's pods would be evicted.
fn may_have_precondition(request: &Parts) -> bool {
    const NODE_LEASES: &str = "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases/";
    let path = request.uri.path();
    match request.method {
        Method::PUT | Method::PATCH | Method::DELETE => !path.starts_with(NODE_LEASES),
        Method::POST => evicts_or_binds(path),
        _ => false,
    }
}

/// These look like creations, but delete or update a pod.
fn evicts_or_binds(path: &str) -> bool {
    let path = percent_decode_str(path).decode_utf8_lossy();
    let segments = Vec::from_iter(path.split('/').filter(|it| !it.is_empty()));
    matches!(
        segments[..],
        ["api", .., "pods", _, "eviction" | "binding"] | ["api", .., "bindings"]
    )
}

/// Whether its answer has to fit a state that the client holds. "Not older than" asks for no such thing.
pub(super) fn names_revision(&Visit { request, watch, .. }: &Visit) -> bool {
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
