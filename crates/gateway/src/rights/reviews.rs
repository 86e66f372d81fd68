//! Asks kube-apiserver who holds a token, and what a user may read, and keeps the answers briefly.

use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use aws_lc_rs::digest::{SHA256, digest};
use http::Method;
use moka::future::Cache;
use prometheus_client::metrics::counter::Counter;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use crate::apiservers::{ApiServers, Query};
use crate::attributes::Attributes;
use crate::caller::User;
use crate::metrics::Metrics;
use crate::refusal::Refusal;

/// How long a good token or an allowed read is remembered, counted from when we asked.
const YES_LIFETIME: Duration = Duration::from_secs(5);
/// A no only sends requests on to kube-apiserver, which decides afresh. It is kept short so that
/// a watch that has just been allowed does not settle there.
const NO_LIFETIME: Duration = Duration::from_secs(1);
/// Of each sort. Together they stay below kube-apiserver's default of 200 writes at once.
const MAX_IN_FLIGHT: usize = 64;
/// The longest that a read waits for its review, its turn included.
const PATIENCE: Duration = Duration::from_secs(10);
/// Of each sort: about 200 MB when both are full of a large fleet's.
const MAX_REMEMBERED: u64 = 200_000;

pub struct Reviews {
    tokens: Reviewer<Option<Arc<User>>>,
    access: Reviewer<bool>,
}

impl Reviews {
    pub fn new(servers: &Arc<ApiServers>, metrics: &Metrics) -> Self {
        let tokens = "/apis/authentication.k8s.io/v1/tokenreviews";
        let access = "/apis/authorization.k8s.io/v1/subjectaccessreviews";
        Self {
            tokens: Reviewer::new(servers, tokens, metrics.reviews("token")),
            access: Reviewer::new(servers, access, metrics.reviews("access")),
        }
    }

    /// The holder of a token, unless kube-apiserver rejects it.
    pub async fn holder(&self, token: &str) -> Result<Option<Arc<User>>, Refusal> {
        let review = json!({
            "apiVersion": "authentication.k8s.io/v1", "kind": "TokenReview", "spec": {"token": token},
        });
        let read = |mut status: Value| match status["authenticated"] == true {
            true => Ok(Some(Arc::new(serde_json::from_value(
                status["user"].take(),
            )?))),
            false => Ok(None),
        };
        self.tokens.review(review, read).await
    }

    pub async fn may_read(&self, user: &User, read: &Attributes) -> Result<bool, Refusal> {
        let mut attributes = json!({
            "verb": read.verb.as_str(), "group": read.group, "version": read.version,
            "resource": read.plural, "namespace": read.namespace, "name": read.name,
        });
        for (name, selector) in [
            ("fieldSelector", &read.field_selector),
            ("labelSelector", &read.label_selector),
        ] {
            if !selector.is_empty() {
                attributes[name] = json!({ "rawSelector": selector });
            }
        }
        self.may(user, "resourceAttributes", attributes).await
    }

    pub async fn may_get_path(&self, user: &User, path: &str) -> Result<bool, Refusal> {
        let attributes = json!({"verb": "get", "path": path});
        self.may(user, "nonResourceAttributes", attributes).await
    }

    async fn may(&self, user: &User, sort: &str, attributes: Value) -> Result<bool, Refusal> {
        let review = json!({
            "apiVersion": "authorization.k8s.io/v1", "kind": "SubjectAccessReview",
            "spec": {
                "user": user.name, "uid": user.uid, "groups": user.groups, "extra": user.extra,
                sort: attributes,
            },
        });
        self.access
            .review(review, |status| Ok(status["allowed"] == true))
            .await
    }
}

/// One sort of review. Its answer is a `T`, whose default means no.
struct Reviewer<T> {
    servers: Arc<ApiServers>,
    path: &'static str,
    /// By the digest of the whole review, so that no attribute can be left out of the key and no
    /// token is kept. Each answer comes with the time at which it was asked for.
    answers: Cache<Digest, (T, Instant)>,
    turns: Semaphore,
    sent: Counter,
}

#[derive(PartialEq, Eq, Hash)]
struct Digest([u8; 32]);

struct Lifetime;

impl<T: Default + PartialEq> moka::Expiry<Digest, (T, Instant)> for Lifetime {
    fn expire_after_create(
        &self,
        _: &Digest,
        answer: &(T, Instant),
        _: Instant,
    ) -> Option<Duration> {
        let (verdict, asked) = answer;
        let is_no = *verdict == T::default();
        let lifetime = if is_no { NO_LIFETIME } else { YES_LIFETIME };
        Some(lifetime.saturating_sub(asked.elapsed()))
    }

    fn expire_after_update(
        &self,
        key: &Digest,
        answer: &(T, Instant),
        now: Instant,
        _: Option<Duration>,
    ) -> Option<Duration> {
        self.expire_after_create(key, answer, now)
    }
}

impl<T: Clone + Default + PartialEq + Send + Sync + 'static> Reviewer<T> {
    fn new(servers: &Arc<ApiServers>, path: &'static str, sent: Counter) -> Self {
        let answers = Cache::builder().max_capacity(MAX_REMEMBERED);
        Self {
            servers: servers.clone(),
            path,
            answers: answers.expire_after(Lifetime).build(),
            turns: Semaphore::new(MAX_IN_FLIGHT),
            sent,
        }
    }

    /// Requests that need the same review at once share it. A failure is never taken for an answer.
    async fn review(
        &self,
        review: Value,
        read_status: impl FnOnce(Value) -> anyhow::Result<T>,
    ) -> Result<T, Refusal> {
        let key = digest(&SHA256, review.to_string().as_bytes());
        let key = Digest(key.as_ref().try_into().expect("SHA-256 has 32 bytes"));
        let asking = async {
            let _turn = self.turns.acquire().await?;
            let asked = Instant::now();
            self.sent.inc();
            let answer = self
                .servers
                .ask(Query::write(Method::POST, self.path, &review));
            let mut answer: Value = Box::pin(answer).await?.json()?;
            anyhow::Ok((read_status(answer["status"].take())?, asked))
        };
        let answer = tokio::time::timeout(PATIENCE, self.answers.try_get_with(key, asking)).await;
        let why = match answer.context("it takes too long") {
            Ok(Ok((verdict, _))) => return Ok(verdict),
            Ok(Err(why)) => format!("{why:#}"),
            Err(why) => why.to_string(),
        };
        Err(Refusal::RetryLater(format!(
            "kube-apiserver cannot review the request: {why}"
        )))
    }
}
