//! Asks kube-apiserver who holds a token, and what a user may read.
//!
//! No answer is kept, since kube-apiserver may begin to refuse at any moment. That goes for tokens
//! too: it remembers a good one for ten seconds itself, and does not say how many of them are left.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use http::Method;
use prometheus_client::metrics::counter::Counter;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use super::rounds::Rounds;
use crate::apiservers::{ApiServers, Query};
use crate::attributes::Attributes;
use crate::caller::User;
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

    pub async fn may_list_everything(&self, user: &User) -> Result<bool, Refusal> {
        let attributes = json!({"verb": "list", "group": "*", "resource": "*"});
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

/// One sort of review, whose answer is a `T`.
struct Reviewer<T> {
    servers: Arc<ApiServers>,
    path: &'static str,
    /// By the whole review, so that no attribute can be left out of the key.
    rounds: Rounds<String, Result<T, String>>,
    turns: Semaphore,
    sent: Counter,
}

impl<T: Clone> Reviewer<T> {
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
        review: Value,
        read_status: impl FnOnce(Value) -> anyhow::Result<T>,
    ) -> Result<T, Refusal> {
        let asking = async {
            self.sent.inc();
            let query = Query::write(Method::POST, self.path, &review);
            let mut answer: Value = Box::pin(self.servers.ask(query)).await?.json()?;
            read_status(answer["status"].take())
        };
        let asking = asking.map_err(|why| format!("{why:#}"));
        let sharing = self.rounds.share(review.to_string(), &self.turns, asking);
        let answer = tokio::time::timeout(PATIENCE, sharing).await;
        answer
            .unwrap_or_else(|_| Err("it takes too long".into()))
            .map_err(|why| {
                Refusal::RetryLater(format!("kube-apiserver cannot review the request: {why}"))
            })
    }
}
