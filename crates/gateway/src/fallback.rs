//! Leaves to kube-apiserver the reads that the cache cannot answer in time, a few at once.

use std::time::Duration;

use http::request::Parts;
use tidemark_net::{FlowId, Permit, Queue, QueueLimits};
use tokio::time::{sleep, timeout};

use crate::Memory;
use crate::attributes::{Attributes, Verb, is_true, option};
use crate::caller::Credential;
use crate::refusal::Refusal;

/// How long an urgent read waits for the cache alone. A kubelet allows 1 s for a secret.
pub const URGENT_PATIENCE: Duration = Duration::from_millis(500);
/// A little longer than kube-apiserver keeps its own watches once etcd has lost its quorum.
pub const WATCHES_OUTLAST_STORE: Duration = Duration::from_secs(35);
/// For reads that cost kube-apiserver about as much as a review.
const NARROW: QueueLimits = QueueLimits {
    per_principal: 16,
    per_kind: 32,
    seats: 256,
    ..QueueLimits::NONE
};
/// For the others. A storm of those is what the cache is there to keep from kube-apiserver.
const WIDE: QueueLimits = QueueLimits {
    per_principal: 4,
    per_kind: 8,
    seats: 32,
    ..QueueLimits::NONE
};
/// The longest wait for a turn.
const TURN_PATIENCE: Duration = Duration::from_secs(3);
const REVISION_PATIENCE: Duration = Duration::from_secs(1);
/// kube-apiserver may take 3 s for its watch cache to catch up, before it begins to answer a watch.
const ANSWER_PATIENCE: Duration = Duration::from_secs(3);
/// A watch looks this often whether memory could serve it. At random, so that a fleet is not in step.
const RETURN_INTERVAL_MS: std::ops::Range<u64> = 2000..10_000;

pub struct Fallback {
    narrow: Queue,
    wide: Queue,
}

impl Default for Fallback {
    fn default() -> Self {
        Self {
            narrow: Queue::new(NARROW, TURN_PATIENCE..TURN_PATIENCE),
            wide: Queue::new(WIDE, TURN_PATIENCE..TURN_PATIENCE),
        }
    }
}

impl Fallback {
    /// The right to pass one read on. Hold it until kube-apiserver has sent the objects.
    pub async fn turn(&self, flow: FlowId, read: &Attributes) -> Option<Permit> {
        let queue = if read.is_wide() {
            &self.wide
        } else {
            &self.narrow
        };
        queue.admit(flow, 1, 0).await.ok()
    }
}

/// Whether it asks for one object as it is now, as a leader does for its lease. Nobody waits like
/// that for a watch that resumes.
pub fn is_urgent(read: &Attributes) -> bool {
    !read.name.is_empty() && (read.verb == Verb::Get || read.lists_objects)
}

/// Whether a person lists one namespace. People make no storms, and Kubernetes' own users have `system:` names.
pub fn is_persons_list(caller: &Credential, read: &Attributes) -> bool {
    let is_person =
        matches!(caller, Credential::Certified(user) if !user.name.starts_with("system:"));
    is_person && read.verb == Verb::List && !read.namespace.is_empty()
}

/// Completes when a watch should go back to memory. Ending it any sooner would only make
/// kube-apiserver start it again.
pub async fn wait_for_return<F: Future<Output = bool>>(is_cause_gone: impl Fn() -> F) {
    loop {
        sleep(Duration::from_millis(rand::random_range(
            RETURN_INTERVAL_MS,
        )))
        .await;
        if is_cause_gone().await {
            return;
        }
    }
}

/// Gives a watch up once it should go back to memory, if kube-apiserver has not begun to answer it.
/// That server may pass every check, and would keep the client waiting for the watch's whole timeout.
pub async fn unless_left_waiting<T, F: Future<Output = bool>>(
    sending: impl Future<Output = Result<T, Refusal>>,
    is_cause_gone: Option<impl Fn() -> F>,
) -> Result<T, Refusal> {
    let Some(is_cause_gone) = is_cause_gone else {
        return sending.await;
    };
    let overdue = async {
        sleep(ANSWER_PATIENCE).await;
        wait_for_return(is_cause_gone).await;
    };
    tokio::select! {
        biased;
        sent = sending => sent,
        () = overdue => Err(Refusal::RetryLater("kube-apiserver has not answered the watch".into())),
    }
}

pub fn is_streamed_list(request: &Parts, verb: Verb) -> bool {
    verb == Verb::Watch && option(request, "sendInitialEvents").is_some_and(|it| is_true(&it))
}

/// Whether it is a get or a first page that does not ask for the latest state.
pub fn takes_cached_state(request: &Parts, verb: Verb) -> bool {
    let given = |name| option(request, name).filter(|value| !value.is_empty());
    verb != Verb::Watch
        && given("resourceVersion").is_some()
        && given("continue").is_none()
        && given("resourceVersionMatch").is_none_or(|it| it != "Exact")
}

/// Whether the store has come as far as `revision`.
pub async fn has_reached(memory: &dyn Memory, revision: i64) -> Result<bool, Refusal> {
    if revision <= memory.state().map_or(0, |state| state.position().revision) {
        return Ok(true);
    }
    match store_revision(memory).await {
        Some(current) => Ok(revision <= current),
        None => Err(Refusal::RetryLater(
            "the store's revision is not known".into(),
        )),
    }
}

/// The store's current revision, if the cache finds it out in time.
pub async fn store_revision(memory: &dyn Memory) -> Option<i64> {
    timeout(REVISION_PATIENCE, memory.store_revision())
        .await
        .ok()?
        .ok()
}

/// The request to pass on in place of a streamed list that names a revision. From memory its state
/// would be as new as the store, and kube-apiserver does that only if no revision is named.
pub async fn as_consistent_read<F: Future<Output = Result<bool, Refusal>>>(
    has_reached: impl FnOnce(i64) -> F,
    request: &Parts,
    verb: Verb,
) -> Result<Option<Parts>, Refusal> {
    let named = option(request, "resourceVersion").and_then(|it| it.parse::<i64>().ok());
    let Some(named) = named.filter(|named| is_streamed_list(request, verb) && *named >= 0) else {
        return Ok(None);
    };
    if !has_reached(named).await? {
        return Ok(None);
    }
    Ok(without_revision(request))
}

/// The same list or streamed list, but of the latest state.
pub fn without_revision(request: &Parts) -> Option<Parts> {
    // A streamed list needs this option, and any other refuses it without a revision.
    let is_streamed = option(request, "sendInitialEvents").is_some();
    let is_kept =
        |name: &str| name != "resourceVersion" && (is_streamed || name != "resourceVersionMatch");
    let options = form_urlencoded::parse(request.uri.query().unwrap_or_default().as_bytes());
    let query = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(options.filter(|(name, _)| is_kept(name)))
        .finish();
    let uri = format!("{}?{query}", request.uri.path()).parse().ok();
    uri.map(|uri| {
        let mut request = request.clone();
        request.uri = uri;
        request
    })
}
