//! Asks kube-apiserver who holds a token, and what a caller may read.
//!
//! Both are asked as the caller, about itself. So no token lies in a body, where admission webhooks
//! would see it, and each review counts against the caller's own priority level.
//!
//! By default no answer is kept, since kube-apiserver may begin to refuse at any moment. That goes for tokens
//! too: it remembers a good one for ten seconds itself, and does not say how many of them are left.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use http::{Method, StatusCode};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde_json::{Value, json};
use tidemark_net::{Permit, Queue, QueueLimits};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::apiservers::{Answer, ApiServers, JSON, Query};
use crate::attributes::Attributes;
use crate::caller::{Credential, User};
use crate::metrics::Metrics;
use crate::refusal::Refusal;
use crate::rounds::Rounds;

/// Of each sort. A fleet of nodes stays well below kube-apiserver's default of 200 writes at once.
/// Its flow control may hold one caller's reviews for many seconds, and usually those of all like it.
const IN_FLIGHT: QueueLimits = QueueLimits {
    per_principal: 16,
    per_kind: 64,
    seats: 512,
    ..QueueLimits::NONE
};
/// A review is late once it, or all those ahead of it, have had no answer for this long.
const PATIENCE: Duration = Duration::from_secs(2);
/// The longest that a read waits in a queue of reviews that does move, and that a late review
/// keeps its turn.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// Between two reviews that only find out whether reviews work again.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct Reviews {
    tokens: Reviewer<Option<Arc<User>>>,
    token_checks: Reviewer<bool>,
    access: Reviewer<bool>,
    next_retry: Mutex<Instant>,
}

impl Reviews {
    pub fn new(servers: &Arc<ApiServers>, metrics: &Metrics, keep: Duration) -> Self {
        let tokens = "/apis/authentication.k8s.io/v1/selfsubjectreviews";
        let access = "/apis/authorization.k8s.io/v1/selfsubjectaccessreviews";
        let (of_tokens, of_access) = (metrics.reviews("token"), metrics.reviews("access"));
        let tokens = Reviewer::new(servers, tokens, of_tokens.clone(), keep, read_holder);
        Self {
            token_checks: Reviewer::new(servers, "/version", of_tokens, keep, |answer| {
                Ok(answer.status.is_success())
            }),
            access: Reviewer {
                is_failing: tokens.is_failing.clone(),
                ..Reviewer::new(servers, access, of_access, keep, read_decision)
            },
            tokens,
            next_retry: Instant::now().into(),
        }
    }

    /// Whether the latest review of a token or of a read has failed, or was late. No other read may
    /// need one for long, so now and then it tries those of this one.
    pub async fn are_failing(&self, caller: &Credential, read: &Attributes) -> bool {
        let is_failing = || self.access.is_failing.load(Relaxed);
        let is_due = || {
            let mut next = self.next_retry.lock();
            (*next <= Instant::now())
                .then(|| *next = Instant::now() + RETRY_INTERVAL)
                .is_some()
        };
        if is_failing()
            && is_due()
            && (!matches!(caller, Credential::Bearer(_)) || self.holder(caller).await.is_ok())
        {
            _ = self.may_read(caller, read).await;
        }
        is_failing()
    }

    /// The holder of a token, unless kube-apiserver rejects it.
    pub async fn holder(&self, token: &Credential) -> Result<Option<Arc<User>>, Refusal> {
        let review = json!({"apiVersion": "authentication.k8s.io/v1", "kind": "SelfSubjectReview"});
        self.tokens.review(token, false, Some(review)).await
    }

    /// Whether kube-apiserver accepts a token. Unlike a review, this needs no admission webhook.
    pub async fn is_accepted(&self, token: &Credential) -> bool {
        self.token_checks.review(token, false, None).await == Ok(true)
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
        self.may(caller, json!({"resourceAttributes": attributes}))
            .await
    }

    pub async fn may_list_everything(&self, caller: &Credential) -> Result<bool, Refusal> {
        let attributes = json!({"verb": "list", "group": "*", "resource": "*"});
        self.may(caller, json!({"resourceAttributes": attributes}))
            .await
    }

    pub async fn may_get_path(&self, caller: &Credential, path: &str) -> Result<bool, Refusal> {
        let attributes = json!({"verb": "get", "path": path});
        self.may(caller, json!({"nonResourceAttributes": attributes}))
            .await
    }

    async fn may(&self, caller: &Credential, spec: Value) -> Result<bool, Refusal> {
        let review = json!({
            "apiVersion": "authorization.k8s.io/v1", "kind": "SelfSubjectAccessReview", "spec": spec,
        });
        self.access.review(caller, true, Some(review)).await
    }
}

fn read_decision(answer: &Answer) -> anyhow::Result<bool> {
    Ok(answer.json::<Value>()?["status"]["allowed"] == true)
}

fn read_holder(answer: &Answer) -> anyhow::Result<Option<Arc<User>>> {
    let user = answer.json::<Value>()?["status"]["userInfo"].take();
    let user: User = serde_json::from_value(user).context("it names no user")?;
    // A server that takes no tokens at all ignores this one.
    Ok((!user.is_anonymous()).then(|| user.into()))
}

/// The caller and the whole review, so that no attribute can be left out of a key.
type Question = (Credential, Option<String>);

/// The answers to questions that were asked in the present period. All are forgotten when it ends.
struct Kept<T> {
    period: Duration,
    since_and_answers: Mutex<(Instant, HashMap<Question, T>)>,
}

impl<T: Clone + Default + PartialEq> Kept<T> {
    fn new(period: Duration) -> Self {
        let since_and_answers = Mutex::new((Instant::now(), HashMap::new()));
        Self {
            period,
            since_and_answers,
        }
    }

    fn get(&self, question: &Question) -> Option<T> {
        let (since, answers) = &mut *self.since_and_answers.lock();
        if since.elapsed() >= self.period {
            (*since, *answers) = (Instant::now(), HashMap::new());
        }
        answers.get(question).cloned()
    }

    /// A no is never kept, or anybody could fill the memory.
    fn keep(&self, question: Question, asked: Instant, answer: &T) {
        let (since, answers) = &mut *self.since_and_answers.lock();
        if (*since..*since + self.period).contains(&asked) && *answer != T::default() {
            answers.insert(question, answer.clone());
        }
    }
}

/// One sort of review, whose answer is a `T`. A caller who gets 401 has the default `T`, a no.
struct Reviewer<T> {
    servers: Arc<ApiServers>,
    path: &'static str,
    read: fn(&Answer) -> anyhow::Result<T>,
    rounds: Rounds<Question, Result<T, Refusal>>,
    kept: Kept<T>,
    in_flight: Queue,
    sent: Counter,
    /// Whether the latest review has failed, or was late.
    is_failing: Arc<AtomicBool>,
}

impl<T: Clone + Default + PartialEq + Send + 'static> Reviewer<T> {
    fn new(
        servers: &Arc<ApiServers>,
        path: &'static str,
        sent: Counter,
        keep: Duration,
        read: fn(&Answer) -> anyhow::Result<T>,
    ) -> Self {
        Self {
            servers: servers.clone(),
            path,
            read,
            rounds: Rounds::default(),
            kept: Kept::new(keep),
            in_flight: Queue::new(IN_FLIGHT, PATIENCE..PATIENCE),
            sent,
            is_failing: Arc::default(),
        }
    }

    /// The answer to a review that is sent after this call, unless one is kept. A failure is never taken for an answer.
    async fn review(
        &self,
        caller: &Credential,
        is_known: bool,
        review: Option<Value>,
    ) -> Result<T, Refusal> {
        let question = (caller.clone(), review.as_ref().map(Value::to_string));
        if let Some(answer) = self.kept.get(&question) {
            return Ok(answer);
        }
        let asked = Instant::now();
        let turn = async {
            self.in_flight
                .admit_while_moving(caller.flow(), 1)
                .await
                .ok()
        };
        let ask = async |turn| {
            let answer = self.ask(caller.clone(), is_known, review, turn).await;
            answer.map_err(|why| match why.downcast_ref() {
                // To pass the read on would cost a resume its past, which a new process lacks.
                Some(Refusal::NotReady) => Refusal::NotReady,
                _ => Refusal::NoReview(format!("{why:#}")),
            })
        };
        match timeout(MAX_WAIT, self.rounds.share(question.clone(), turn, ask)).await {
            Ok(answer) => answer.inspect(|it| self.kept.keep(question, asked, it)),
            // kube-apiserver does answer, and to pass the read on would only add to its load.
            Err(_) => Err(Refusal::RetryLater(
                "too many reads wait for their reviews".into(),
            )),
        }
    }

    async fn ask(
        &self,
        caller: Credential,
        is_known: bool,
        review: Option<Value>,
        turn: Option<Permit>,
    ) -> anyhow::Result<T> {
        let turn = turn.context("the reviews ahead of it are late")?;
        let (servers, path, read) = (self.servers.clone(), self.path, self.read);
        let (is_failing, (tell, told)) = (self.is_failing.clone(), oneshot::channel());
        self.sent.inc();
        // It goes on if its caller leaves, so that the turns bound what kube-apiserver works on.
        tokio::spawn(async move {
            let query = match &review {
                Some(review) => Query::write(Method::POST, path, review),
                None => Query::get(path, JSON),
            };
            let mut asking = pin!(servers.ask_as(&caller, is_known, query));
            let in_time = timeout(PATIENCE, &mut asking).await;
            let is_late = in_time.is_err();
            let answer = in_time.context("it is late").flatten();
            let answer = answer.and_then(|(answer, may_deny)| {
                let verdict = match answer.status {
                    StatusCode::UNAUTHORIZED => T::default(),
                    _ => read(&answer)?,
                };
                ensure!(may_deny || verdict != T::default(), Refusal::NotReady);
                Ok(verdict)
            });
            is_failing.store(answer.is_err(), Relaxed);
            _ = tell.send(answer);
            if is_late {
                _ = timeout(MAX_WAIT, asking).await;
            }
            drop(turn);
        });
        told.await?
    }
}

#[tokio::test(start_paused = true)]
async fn a_yes_is_kept_for_at_most_the_period_from_when_it_was_asked_for() {
    let (question, second) = ((Credential::Anonymous, None), Duration::from_secs(1));
    for (period, answer, expected) in [
        (second, true, Some(true)),
        (second, false, None),
        (Duration::ZERO, true, None),
    ] {
        let (kept, asked) = (Kept::new(period), Instant::now());
        kept.keep(question.clone(), asked, &answer);
        assert_eq!(kept.get(&question), expected);
        tokio::time::sleep(second).await;
        assert_eq!(kept.get(&question), None);
        kept.keep(question.clone(), asked, &answer);
        assert_eq!(kept.get(&question), None);
    }
}
