//! The few errors that the gateway gives itself. All others are the cache's or kube-apiserver's.

use std::fmt;

use axum::body::Body;
use http::header::{CONTENT_TYPE, RETRY_AFTER};
use http::{Response, StatusCode};
use serde_json::json;
use tidemark_kube::Expiry;

/// Why a request was neither answered nor passed on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The caller's certificate is not to be trusted, and there is no token to fall back on.
    Unauthorized,
    /// The caller has only a certificate, which a cache with only the Kubernetes API cannot pass on.
    NeedsToken,
    /// The caller may not see the cache's own metrics and status.
    Forbidden,
    /// A request on the path for other caches is not allowed, for this reason.
    NotForPeers(&'static str),
    /// The list was begun by a cache, and cannot go on as it began.
    ContinueExpired,
    /// The revision that it names cannot be served, for this reason. A watch is told so in an event.
    Expired(&'static str),
    /// Nothing was done. On a 429, Kubernetes' clients ask again without listing again.
    RetryLater(String),
    /// The read has been held, and another cache would serve it sooner. Its connection is closing.
    TryElsewhere,
    /// The operator's priority level of this name has no seat for the read.
    LevelIsFull(String),
    /// kube-apiserver gave no review in time. A read is then left to it, as the caller.
    NoReview(String),
    /// A kube-apiserver that is not ready has refused the caller, which says nothing about its rights.
    NotReady,
    /// The kind was withdrawn from memory or redefined while the read waited.
    KindChanged,
    /// kube-apiserver dropped a client authority after the caller's certificate was judged.
    AuthoritiesChanged,
    /// No kube-apiserver can be used, for this reason. Another cache may do better.
    Unreachable(String),
    /// kube-apiserver may have acted on the request, so it must not be repeated blindly.
    OutcomeUnknown(String),
    /// The caller's own body broke off.
    BrokenBody,
    /// The request came back to a cache that had passed it on.
    Loop,
}

impl Refusal {
    /// For an answer that an informer might keep, from a build that the record of defaults may lack.
    pub fn unrecorded_build(why: &str) -> Self {
        Self::RetryLater(format!(
            "cannot record the release and feature gates of the kube-apiserver that has answered: {why}"
        ))
    }

    /// Its cause, if it is a 410.
    pub fn expiry(&self) -> Option<Expiry> {
        match self {
            Self::ContinueExpired => Some(Expiry::LatePage),
            Self::Expired(_) => Some(Expiry::OtherHistory),
            _ => None,
        }
    }
}

impl std::error::Error for Refusal {}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NeedsToken => formatter.write_str("a cache with no --upstream takes only tokens: use a client certificate at kube-apiserver itself"),
            Self::Unreachable(why) => write!(formatter, "cannot reach kube-apiserver: {why}"),
            Self::NoReview(why) => {
                write!(formatter, "kube-apiserver cannot review the request: {why}")
            }
            Self::RetryLater(why) | Self::OutcomeUnknown(why) => formatter.write_str(why),
            Self::LevelIsFull(name) => write!(formatter, "the priority level {name} is full"),
            Self::NotReady => formatter.write_str("kube-apiserver is not ready, so it cannot tell whether the request is allowed"),
            Self::TryElsewhere => formatter.write_str("this cache is late, and another may not be"),
            Self::KindChanged => formatter.write_str("the kind has just changed"),
            Self::AuthoritiesChanged => {
                formatter.write_str("kube-apiserver's client authorities have just changed")
            }
            Self::Unauthorized => formatter.write_str("Unauthorized"),
            Self::Forbidden => formatter.write_str(
                "this path needs a client certificate, or a token that may get /metrics; for `tidemark top`, a certificate needs that right too",
            ),
            Self::NotForPeers(why) => write!(formatter, "this path is for other caches: {why}"),
            Self::ContinueExpired => formatter
                .write_str("the continue token can no longer be used; start a new list without it"),
            Self::Expired(why) => write!(formatter, "too old resource version: {why}"),
            Self::BrokenBody => formatter.write_str("the body of the request ended early"),
            Self::Loop => formatter.write_str(
                "--kubeconfig or --apiservers names a Tidemark cache, and must name kube-apiserver",
            ),
        }
    }
}

impl From<Refusal> for Response<Body> {
    fn from(refusal: Refusal) -> Self {
        let retry_seconds: Option<u16> = match &refusal {
            // At random, so that a fleet does not come back in step.
            Refusal::RetryLater(_)
            | Refusal::LevelIsFull(_)
            | Refusal::NoReview(_)
            | Refusal::NotReady
            | Refusal::KindChanged => Some(rand::random_range(1..=3)),
            // A leader has only ten seconds in which to find a cache that can renew its lease.
            Refusal::Unreachable(_) | Refusal::AuthoritiesChanged | Refusal::TryElsewhere => {
                Some(1)
            }
            _ => None,
        };
        let (code, reason) = match &refusal {
            Refusal::Unreachable(_)
            | Refusal::RetryLater(_)
            | Refusal::LevelIsFull(_)
            | Refusal::NoReview(_)
            | Refusal::NotReady
            | Refusal::AuthoritiesChanged
            | Refusal::TryElsewhere
            | Refusal::KindChanged => (StatusCode::TOO_MANY_REQUESTS, "TooManyRequests"),
            Refusal::Unauthorized | Refusal::NeedsToken => {
                (StatusCode::UNAUTHORIZED, "Unauthorized")
            }
            Refusal::Forbidden | Refusal::NotForPeers(_) => (StatusCode::FORBIDDEN, "Forbidden"),
            Refusal::ContinueExpired | Refusal::Expired(_) => (StatusCode::GONE, "Expired"),
            Refusal::OutcomeUnknown(_) => (StatusCode::BAD_GATEWAY, "InternalError"),
            Refusal::BrokenBody => (StatusCode::BAD_REQUEST, "BadRequest"),
            Refusal::Loop => (StatusCode::LOOP_DETECTED, "InternalError"),
        };
        let mut status = json!({
            "kind": "Status", "apiVersion": "v1", "metadata": {}, "status": "Failure",
            "message": refusal.to_string(), "reason": reason, "code": code.as_u16(),
        });
        let mut response = Response::builder()
            .status(code)
            .header(CONTENT_TYPE, "application/json");
        if let Some(seconds) = retry_seconds {
            status["details"] = json!({ "retryAfterSeconds": seconds });
            response = response.header(RETRY_AFTER, seconds);
        }
        let body = Body::from(format!("{status}\n"));
        response.body(body).expect("the headers are valid")
    }
}
