//! Errors, in the shapes that Kubernetes clients act on.

use serde::Serialize;
use serde_json::json;
use tidemark_history::Revision;

use crate::collection::Collection;
use crate::decoded::{Decoded, ForeignEncoding};
use crate::expiry::Expiry;
use crate::field_error::FieldError;
use crate::format::Encoding;
use crate::render;
use crate::token::Continue;

/// A 422 lists no more fields than this.
const MAX_CAUSES: usize = 100;

/// A failure, to be sent as an HTTP response or as the last event of a watch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Status {
    /// The HTTP status code.
    pub code: u16,
    /// The word that clients branch on, such as `Expired`.
    pub reason: &'static str,
    /// The cause, for people.
    pub message: String,
    /// The cause of a 410, for the operator. It is not sent.
    pub expiry: Option<Expiry>,
    details: Option<Box<Details>>,
    /// A continue token to use in place of the one that has expired.
    next: Option<Box<str>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
struct Details {
    #[serde(skip_serializing_if = "String::is_empty")]
    name: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    group: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    kind: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    causes: Vec<FieldError>,
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_seconds: Option<u32>,
}

impl Status {
    pub(crate) fn new(code: u16, reason: &'static str, message: impl Into<String>) -> Self {
        Self {
            code,
            reason,
            message: message.into(),
            expiry: None,
            details: None,
            next: None,
        }
    }

    fn with(self, details: Details) -> Self {
        Self {
            details: Some(Box::new(details)),
            ..self
        }
    }

    pub(crate) fn about(self, collection: &Collection, name: &str) -> Self {
        let (group, kind) = (collection.group.clone(), collection.plural.clone());
        self.with(Details {
            name: name.into(),
            group,
            kind,
            ..Details::default()
        })
    }

    /// 400: the request cannot be understood.
    pub fn bad_request(message: impl Into<String>) -> Self {
        Self::new(400, "BadRequest", message)
    }

    /// 403: the client may not do this, for the reason `why`.
    pub fn forbidden(collection: &Collection, why: &str) -> Self {
        let message = format!("{} is forbidden: {why}", collection.resource());
        Self::new(403, "Forbidden", message).about(collection, "")
    }

    /// 403: the request asks to act as another user.
    pub fn no_impersonation() -> Self {
        let message = "impersonation is not supported: ask with that user's certificate";
        Self::new(403, "Forbidden", message)
    }

    /// 404: the snapshot has no object at `key`.
    pub fn not_found(collection: &Collection, key: &[u8]) -> Self {
        let name = String::from_utf8_lossy(collection.name_of(key).name);
        let message = format!("{} {name:?} not found", collection.resource());
        Self::new(404, "NotFound", message).about(collection, &name)
    }

    /// 404: nothing is served at the path.
    pub fn unknown_path() -> Self {
        Self::new(
            404,
            "NotFound",
            "the server could not find the requested resource",
        )
        .with(Details::default())
    }

    /// 404: the same, for the reason `why`.
    pub fn not_served(why: &str) -> Self {
        let mut status = Self::unknown_path();
        status.message.extend([": ", why]);
        status
    }

    pub(crate) fn method_not_allowed(message: String) -> Self {
        Self::new(405, "MethodNotAllowed", message)
    }

    pub(crate) fn not_acceptable(message: String) -> Self {
        Self::new(406, "NotAcceptable", message)
    }

    /// 409: an edge has passed on a read of what are other keys here.
    pub fn other_keys(collection: &Collection) -> Self {
        let message = format!("the edge takes {} for other keys", collection.resource());
        Self::new(409, "Conflict", message)
    }

    /// 410: what the client asked to go on from is gone, so it must list again.
    pub fn expired(cause: Expiry, message: impl Into<String>) -> Self {
        Self {
            expiry: Some(cause),
            ..Self::new(410, "Expired", message)
        }
    }

    /// 410: `requested` lies before `oldest`, the first revision that can still be served.
    pub fn too_old(cause: Expiry, requested: Revision, oldest: Revision) -> Self {
        Self::expired(
            cause,
            format!("too old resource version: {requested} ({oldest})"),
        )
    }

    /// 410: the snapshot of a continue token is gone. `next` goes on from the same key in a newer one.
    pub fn continue_expired(next: &Continue) -> Self {
        let message = format!(
            "the continue token is too old to give a consistent list; start a new list without it, or use the token in this answer to get the remaining objects as they are at resource version {}",
            next.revision
        );
        Self {
            next: Some(next.encode().into()),
            ..Self::expired(Expiry::LatePage, message)
        }
    }

    /// 422: `option` is well formed, but not allowed together with the others.
    pub(crate) fn invalid_option(option: &'static str, problem: &str) -> Self {
        Self::invalid(
            "meta.k8s.io",
            "ListOptions",
            "",
            vec![FieldError::forbidden(option, problem)],
        )
    }

    /// 422: the object `name` cannot be stored, because of `errors`.
    pub fn invalid_object(collection: &Collection, name: &str, errors: Vec<FieldError>) -> Self {
        Self::invalid(&collection.group, &collection.kind, name, errors)
    }

    pub(crate) fn invalid(
        group: &str,
        kind: &str,
        name: &str,
        mut causes: Vec<FieldError>,
    ) -> Self {
        causes.truncate(MAX_CAUSES);
        let listed = Vec::from_iter(
            causes
                .iter()
                .map(|it| format!("{}: {}", it.field, it.message)),
        );
        let listed = match &listed[..] {
            [only] => only.clone(),
            several => format!("[{}]", several.join(", ")),
        };
        let dot = if group.is_empty() { "" } else { "." };
        let message = format!("{kind}{dot}{group} {name:?} is invalid: {listed}");
        Self::new(422, "Invalid", message).with(Details {
            name: name.into(),
            group: group.into(),
            kind: kind.into(),
            causes,
            ..Details::default()
        })
    }

    /// 409: the stored object is not the one that the write was meant for.
    pub(crate) fn conflict(collection: &Collection, name: &str, why: &str) -> Self {
        let resource = collection.resource();
        let message = format!("Operation cannot be fulfilled on {resource} {name:?}: {why}");
        Self::new(409, "Conflict", message).about(collection, name)
    }

    /// 413: a body, or the object that it makes, is beyond a limit.
    pub fn too_large(message: impl Into<String>) -> Self {
        Self::new(413, "RequestEntityTooLarge", message)
    }

    /// 500: the store has refused a write, and asking again is of no use.
    pub fn refused_by_store(why: &str) -> Self {
        let message = format!("the store refused the write, and nothing was changed: {why}");
        Self::new(500, "InternalError", message)
    }

    /// 504: a write was sent to the store, and no answer came. It names no time to retry after,
    /// because client-go would then repeat the write by itself.
    pub fn unknown_outcome(why: &str) -> Self {
        let message = format!(
            "the write may or may not take effect, so read the object before you repeat it: {why}"
        );
        Self::new(504, "Timeout", message)
    }

    /// 503: only kube-apiserver can answer this at present. A gateway passes the request on.
    pub fn not_shown() -> Self {
        let message = "kube-apiserver has not shown the cache these objects";
        Self::new(503, "ServiceUnavailable", message)
    }

    /// 429: the client should ask again later. It resumes, and does not list again.
    pub fn too_many_requests(message: impl Into<String>, retry_after_seconds: u32) -> Self {
        let details = Details {
            retry_after_seconds: Some(retry_after_seconds),
            ..Details::default()
        };
        Self::new(429, "TooManyRequests", message).with(details)
    }

    /// 421: an edge cannot hold what the read needs, so a full cache has to answer it.
    pub fn too_wide() -> Self {
        let why = "this cache is an edge, and the read is too wide for it; ask a full cache, or give this one --full-caches";
        Self::new(421, "MisdirectedRequest", why)
    }

    /// 421: the request is for another tenant than this cache's, whose path is `own`. A client would
    /// take a 404 to mean that its object is gone.
    pub fn other_tenant(own: &str) -> Self {
        let why = format!(
            "this cache serves its tenant's Kubernetes API only under {own}/: correct the server's URL, or the balancer"
        );
        Self::new(421, "MisdirectedRequest", why)
    }

    /// 500: the answer depends on the value at `key`, which is malformed or foreign.
    pub fn unreadable(key: &[u8], decoded: &Decoded) -> Self {
        let cause = match decoded {
            Decoded::Malformed(malformed) => format!(": {}", malformed.defect),
            Decoded::Foreign(encoding) => {
                format!(": it is stored as {encoding}")
            }
            Decoded::Object(_) => String::new(),
        };
        Self::new(
            500,
            "InternalError",
            format!(
                "the value at key {} cannot be served{cause}",
                String::from_utf8_lossy(key)
            ),
        )
    }

    /// 500: the same without quoting the value, which may be one that the client has no right to.
    pub fn unreadable_without_cause(key: &[u8]) -> Self {
        let key = String::from_utf8_lossy(key);
        let message = format!("the value at key {key} cannot be served: it is damaged");
        Self::new(500, "InternalError", message)
    }

    /// 500: a damaged value could be among those that the client selects, and it may not learn the key.
    pub fn damaged_collection(collection: &Collection) -> Self {
        let message = format!("{} cannot be served: one is damaged", collection.plural);
        Self::new(500, "InternalError", message)
    }

    /// 500: the same for a value in a foreign encoding.
    pub fn unreadable_collection(collection: &Collection, encoding: ForeignEncoding) -> Self {
        let message = format!(
            "{} cannot be served: one is stored as {encoding}",
            collection.plural
        );
        Self::new(500, "InternalError", message)
    }

    /// 500: the object at `key` would lose something in `encoding`.
    pub(crate) fn unconvertible(key: &[u8], encoding: Encoding, why: &str) -> Self {
        let key = String::from_utf8_lossy(key);
        let message = format!("the value at key {key} cannot be served as {encoding}: {why}");
        Self::new(500, "InternalError", message)
    }

    /// 504: the store has not reached `requested`.
    pub fn too_large_revision(requested: Revision, current: Revision) -> Self {
        let cause = FieldError {
            reason: "ResourceVersionTooLarge",
            message: "Too large resource version".into(),
            field: String::new(),
        };
        let message = format!(
            "Timeout: {}: {requested}, current: {current}",
            cause.message
        );
        Self::new(504, "Timeout", message).with(Details {
            causes: vec![cause],
            retry_after_seconds: Some(1),
            ..Details::default()
        })
    }

    /// The value for the `Retry-After` header, if the response should have one.
    pub fn retry_after_seconds(&self) -> Option<u32> {
        self.details.as_ref()?.retry_after_seconds
    }

    /// The body of an HTTP response with this status.
    pub fn body(&self, encoding: Encoding) -> Vec<u8> {
        render::status_body(self, encoding)
    }

    /// The event that ends a watch with this status.
    pub fn event(&self, encoding: Encoding) -> Vec<u8> {
        let mut event = Vec::new();
        render::error_event(&mut event, self, encoding);
        event
    }

    pub(crate) fn to_json(&self) -> Vec<u8> {
        let mut status = json!({
            "kind": "Status",
            "apiVersion": "v1",
            "metadata": {},
            "status": "Failure",
            "message": self.message,
            "code": self.code,
        });
        if !self.reason.is_empty() {
            status["reason"] = self.reason.into();
        }
        if let Some(token) = &self.next {
            status["metadata"]["continue"] = json!(token);
        }
        if let Some(details) = &self.details {
            status["details"] = json!(details);
        }
        status.to_string().into_bytes()
    }
}
