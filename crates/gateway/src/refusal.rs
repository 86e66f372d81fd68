//! The few errors that the gateway gives itself. All others are the cache's or kube-apiserver's.

use axum::body::Body;
use http::header::{CONTENT_TYPE, RETRY_AFTER};
use http::{Response, StatusCode};
use serde_json::json;

/// Why a request was neither answered nor passed on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The caller's certificate is not to be trusted, and there is no token to fall back on.
    Unauthorized,
    /// The caller may not see the cache's own metrics and status.
    Forbidden,
    /// The list was begun by a cache, and this one now passes the kind on.
    ContinueExpired,
    /// Nothing was done. On a 429, Kubernetes' clients ask again without listing again.
    RetryLater(String),
    /// No kube-apiserver can be used, for this reason. Another cache may do better.
    Unreachable(String),
    /// kube-apiserver may have acted on the request, so it must not be repeated blindly.
    OutcomeUnknown(String),
    /// The caller's own body broke off.
    BrokenBody,
    /// The request came back to a cache that had passed it on.
    Loop,
}

impl From<Refusal> for Response<Body> {
    fn from(refusal: Refusal) -> Self {
        let retry_seconds: Option<u16> = match &refusal {
            // At random, so that a fleet does not come back in step.
            Refusal::RetryLater(_) => Some(rand::random_range(1..=3)),
            // A leader has only ten seconds in which to find a cache that can renew its lease.
            Refusal::Unreachable(_) => Some(1),
            _ => None,
        };
        let (code, reason, message) = match &refusal {
            Refusal::Unreachable(why) => (
                StatusCode::TOO_MANY_REQUESTS,
                "TooManyRequests",
                &*format!("cannot reach kube-apiserver: {why}"),
            ),
            Refusal::Unauthorized => (StatusCode::UNAUTHORIZED, "Unauthorized", "Unauthorized"),
            Refusal::Forbidden => (
                StatusCode::FORBIDDEN,
                "Forbidden",
                "this path needs a client certificate, or a token that may get /metrics",
            ),
            Refusal::ContinueExpired => (
                StatusCode::GONE,
                "Expired",
                "the continue token can no longer be used; start a new list without it",
            ),
            Refusal::RetryLater(why) => (StatusCode::TOO_MANY_REQUESTS, "TooManyRequests", &**why),
            Refusal::OutcomeUnknown(why) => (StatusCode::BAD_GATEWAY, "InternalError", &**why),
            Refusal::BrokenBody => (
                StatusCode::BAD_REQUEST,
                "BadRequest",
                "the body of the request ended early",
            ),
            Refusal::Loop => (
                StatusCode::LOOP_DETECTED,
                "InternalError",
                "--kubeconfig or --apiservers names a Tidemark cache, and must name kube-apiserver",
            ),
        };
        let mut status = json!({
            "kind": "Status", "apiVersion": "v1", "metadata": {}, "status": "Failure",
            "message": message, "reason": reason, "code": code.as_u16(),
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
