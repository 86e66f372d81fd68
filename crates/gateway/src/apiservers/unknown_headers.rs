//! Finds out whether a kube-apiserver reads a caller's identity from a header that we do not know.
//!
//! The list that kube-apiserver publishes is written only after a process has begun to serve, and an
//! admission webhook can keep it from being written at all. So the process itself is asked: it gets
//! a review of a made-up user, with a mark in each such header, and shows the marks that it has read.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::ensure;
use http::{HeaderMap, HeaderName, StatusCode};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::front_proxy::{IdentityHeaders, Link};

/// The headers that HTTP or Kubernetes gives another meaning.
const STANDARD: [&str; 14] = [
    "accept",
    "accept-encoding",
    "audit-id",
    "baggage",
    "cache-control",
    "connection",
    "if-none-match",
    "origin",
    "traceparent",
    "upgrade",
    "user-agent",
    "via",
    "x-forwarded-for",
    "x-stream-protocol-version",
];
const STANDARD_PREFIXES: [&str; 4] = ["content-", "impersonate-", "kubectl-", "sec-websocket-"];
/// The most names that are asked about for one request, and that are kept for one connection.
const MAX_NAMES: usize = 256;
const MAX_KEPT_NAME_BYTES: usize = 256;
/// Before 1.37, an admission webhook that is down can hold a review.
const PATIENCE: Duration = Duration::from_secs(2);
/// After that, callers are not made to wait for another for this long.
const PAUSE_AFTER_LATE_REVIEW: Duration = Duration::from_secs(30);

/// What the process at the other end of one connection has answered: for each name, whether it is harmless.
#[derive(Debug, Default)]
pub struct UnknownHeaders(Mutex<HashMap<HeaderName, bool>>);

impl UnknownHeaders {
    /// Removes every header that the process on `link` is not known to ignore in an identity.
    pub async fn screen(
        &self,
        identity: &IdentityHeaders,
        link: &mut Link<'_>,
        headers: &mut HeaderMap,
    ) {
        let (mut unwanted, mut unasked) = (Vec::new(), Vec::new());
        for name in headers.keys().filter(|name| !is_standard(name.as_str())) {
            match self.0.lock().get(name) {
                _ if identity.includes(name.as_str()) => {}
                Some(true) => {}
                Some(false) => unwanted.push(name.clone()),
                None => unasked.push(name.clone()),
            }
        }
        let last_late = &link.server().last_late_review;
        let is_paused = (last_late.lock()).is_some_and(|it| it.elapsed() < PAUSE_AFTER_LATE_REVIEW);
        if (1..=MAX_NAMES).contains(&unasked.len()) && !is_paused {
            let asking = Box::pin(harmless_among(identity, link, unasked.clone()));
            match timeout(PATIENCE, asking).await {
                Ok(Ok(harmless)) => {
                    self.remember(&unasked, &harmless);
                    unasked.retain(|name| !harmless.contains(name));
                }
                Ok(Err(why)) => {
                    tracing::debug!(%why, "cannot ask about a caller's unknown headers")
                }
                Err(_) => *last_late.lock() = Some(Instant::now()),
            }
        }
        for name in unwanted.into_iter().chain(unasked) {
            headers.remove(name);
        }
    }

    fn remember(&self, asked: &[HeaderName], harmless: &[HeaderName]) {
        let mut known = self.0.lock();
        if known.len() + asked.len() > MAX_NAMES {
            known.clear();
        }
        let short = (asked.iter()).filter(|name| name.as_str().len() <= MAX_KEPT_NAME_BYTES);
        known.extend(short.map(|name| (name.clone(), harmless.contains(name))));
    }
}

fn is_standard(name: &str) -> bool {
    STANDARD.contains(&name) || STANDARD_PREFIXES.iter().any(|it| name.starts_with(it))
}

/// Of several headers for the user's name or UID only the first is read, so this asks until no mark shows.
async fn harmless_among(
    identity: &IdentityHeaders,
    link: &mut Link<'_>,
    mut names: Vec<HeaderName>,
) -> anyhow::Result<Vec<HeaderName>> {
    let mark = |name: &HeaderName| format!("tidemark:header:{name}:");
    loop {
        let mut marked = HeaderMap::new();
        for name in &names {
            marked.insert(name, mark(name).try_into()?);
        }
        let answer = identity.review_nobody(link, marked).await?;
        ensure!(answer.status == StatusCode::CREATED, answer.complaint());
        let user = answer.json::<serde_json::Value>()?["status"]["userInfo"].take();
        ensure!(user.is_object(), "the review names no user");
        let (user, asked) = (user.to_string(), names.len());
        names.retain(|name| !user.contains(&mark(name)));
        if names.len() == asked || names.is_empty() {
            return Ok(names);
        }
    }
}
