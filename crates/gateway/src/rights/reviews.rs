//! Asks kube-apiserver who holds a token, and what a caller may read.
//!
//! Both are asked as the caller, about itself. So no token lies in a body, where admission webhooks
//! would see it, and each review counts against the caller's own priority level.
//!
//! No answer is kept, since kube-apiserver may begin to refuse at any moment. That goes for tokens
//! too: it remembers a good one for ten seconds itself, and does not say how many of them are left.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::TryFutureExt;
use http::{Method, StatusCode};
use prometheus_client::metrics::counter::Counter;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use super::rounds::Rounds;
use crate::apiservers::{ApiServers, Query};
use crate::attributes::Attributes;
use crate::caller::{Credential, User};
use crate::metrics::Metrics;
use crate::refusal::Refusal;

/// Of each sort. Together they stay below kube-apiserver's default of 200 writes at once.
const MAX_IN_FLIGHT: usize = 64;
/// The longest that a read waits for its review, its turn included.
const PATIENCE: Duration = Duration::from_secs(10);

pub struct Reviews {
    tokens: Reviewer<Option<Arc<User>>>,
    access: Reviewer<bool>,
}

impl Reviews {
    pub fn new(servers: &Arc<ApiServers>, metrics: &Metrics) -> Self {
        let tokens = "/apis/authentication.k8s.io/v1/selfsubjectreviews";
        let access = "/apis/authorization.k8s.io/v1/selfsubjectaccessreviews";
        Self {
            tokens: Reviewer::new(servers, tokens, metrics.reviews("token")),
            access: Reviewer::new(servers, access, metrics.reviews("access")),
        }
    }

    /// The holder of a token, unless kube-apiserver rejects it.
    pub async fn holder(&self, token: &Credential) -> Result<Option<Arc<User>>, Refusal> {
        let review = json!({"apiVersion": "authentication.k8s.io/v1", "kind": "SelfSubjectReview"});
        let read = |mut status: Value| {
            let user: User =
                serde_json::from_value(status["userInfo"].take()).context("it names no user")?;
            // A server that takes no tokens at all ignores this one.
            Ok((!user.is_anonymous()).then(|| user.into()))
        };
        self.tokens.review(token, false, review, read).await
    }

    pub async fn may_read(&self, caller: &Credential, read: &Attributes) -> Result<bool, Refusal> {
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
        self.may(caller, "resourceAttributes", attributes).await
    }

    pub async fn may_list_everything(&self, caller: &Credential) -> Result<bool, Refusal> {
        let attributes = json!({"verb": "list", "group": "*", "resource": "*"});
        self.may(caller, "resourceAttributes", attributes).await
    }

    pub async fn may_get_path(&self, caller: &Credential, path: &str) -> Result<bool, Refusal> {
        let attributes = json!({"verb": "get", "path": path});
        self.may(caller, "nonResourceAttributes", attributes).await
    }

    async fn may(
        &self,
        caller: &Credential,
        sort: &str,
        attributes: Value,
    ) -> Result<bool, Refusal> {
        let review = json!({
            "apiVersion": "authorization.k8s.io/v1", "kind": "SelfSubjectAccessReview",
            "spec": {sort: attributes},
        });
        let read = |status: Value| Ok(status["allowed"] == true);
        self.access.review(caller, true, review, read).await
    }
}

/// One sort of review, whose answer is a `T`. The default `T` is a no.
struct Reviewer<T> {
    servers: Arc<ApiServers>,
    path: &'static str,
    /// By the caller and the whole review, so that no attribute can be left out of the key.
    rounds: Rounds<(Credential, String), Result<T, String>>,
    turns: Semaphore,
    sent: Counter,
}

impl<T: Clone + Default> Reviewer<T> {
    fn new(servers: &Arc<ApiServers>, path: &'static str, sent: Counter) -> Self {
        Self {
            servers: servers.clone(),
            path,
            rounds: Rounds::default(),
            turns: Semaphore::new(MAX_IN_FLIGHT),
            sent,
        }
    }

    /// The answer to a review that is sent after this call. A failure is never taken for an answer.
    async fn review(
        &self,
        caller: &Credential,
        is_known: bool,
        review: Value,
        read_status: impl FnOnce(Value) -> anyhow::Result<T>,
    ) -> Result<T, Refusal> {
        let asking = async {
            self.sent.inc();
            let query = Query::write(Method::POST, self.path, &review);
            let answer = Box::pin(self.servers.ask_as(caller, is_known, query)).await?;
            match answer.status {
                StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => Ok(T::default()),
                _ => read_status(answer.json::<Value>()?["status"].take()),
            }
        };
        let asking = asking.map_err(|why| format!("{why:#}"));
        let question = (caller.clone(), review.to_string());
        let sharing = self.rounds.share(question, &self.turns, asking);
        let answer = tokio::time::timeout(PATIENCE, sharing).await;
        answer
            .unwrap_or_else(|_| Err("it takes too long".into()))
            .map_err(|why| {
                Refusal::RetryLater(format!("kube-apiserver cannot review the request: {why}"))
            })
    }
}
