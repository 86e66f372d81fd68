//! The one place that each authorized request passes, on every port, and reports its cost to.

use std::time::Duration;

use futures::future::BoxFuture;
use http::request::Parts;
use tidemark_load::{FlowId, Priority};
use tokio::time::Instant;

use crate::Peer;

/// What is known of a request before it waits for anything.
pub struct RequestInfo<'a> {
    /// Where it came from.
    pub peer: &'a Peer,
    /// Who has been authenticated. If a call on the etcd port was passed on, that is the server which did so.
    pub user: &'a str,
    /// That user's groups.
    pub groups: &'a [String],
    /// Whatever the client says.
    pub user_agent: &'a str,
    /// `get`, `list` or `watch`. On the etcd port it is the method's path.
    pub verb: &'static str,
    /// Empty for the core group, and on the etcd port.
    pub api_group: &'a str,
    /// Such as `pods`. On the etcd port it is empty, and [`Account::concerns`] follows.
    pub resource: &'a str,
    /// The URL, headers and extensions.
    pub head: &'a Parts,
    /// Its flow, unless the policy gives it another priority.
    pub flow: FlowId,
    /// Whether a cache or a member has passed it on, and has judged and counted it already.
    pub is_passed_on: bool,
}

/// The operator's say in what requests get.
pub trait Policy: Send + Sync {
    /// Called once for each request.
    fn classify(&self, request: &RequestInfo) -> Verdict;
    /// In place of that, for a request that reads no object: a malformed or forbidden one, or discovery.
    fn account(&self, request: &RequestInfo) -> Option<Box<dyn Account>>;
}

/// What a [`Policy`] has decided. The default changes nothing.
#[derive(Default)]
pub struct Verdict {
    /// Replaces the default.
    pub priority: Option<Priority>,
    /// Why it is refused, and when its client should ask again.
    pub refusal: Option<(String, Duration)>,
    /// Hears what becomes of it, even if it is refused.
    pub account: Option<Box<dyn Account>>,
}

/// Hears what one request costs. It is dropped when the request has ended.
pub trait Account: Send + Sync {
    /// It has used this much more. This is called for each chunk of a watch too, so it must be quick.
    fn charge(&self, usage: Usage);
    /// The resource of a call on the etcd port.
    fn concerns(&self, resource: &str);
    /// Its HTTP status or gRPC code, and the message of an error.
    fn answered(&self, code: u16, refusal: Option<&str>);
    /// It is a watch, and has sent its initial state, if it has one.
    fn follows(&self) {}
    /// What its answer must wait for before it sends its next `bytes`, if anything.
    fn pause(&self, _bytes: usize) -> Option<BoxFuture<'static, ()>> {
        None
    }
}

/// A part of a request's cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Of the answer, as they are sent.
    pub bytes: usize,
    /// Of the request.
    pub received: usize,
    /// For which it kept a thread busy. Live events are not timed, nor are TLS and the kernel.
    pub work: Duration,
    /// For which it stood in a queue.
    pub wait: Duration,
}

/// A request's flow, and its account if anybody keeps one.
pub struct Meter {
    /// Under which it waits in every queue.
    pub flow: FlowId,
    account: Option<Box<dyn Account>>,
}

impl From<FlowId> for Meter {
    fn from(flow: FlowId) -> Self {
        Self {
            flow,
            account: None,
        }
    }
}

impl Meter {
    /// Asks `policy` about a request. Also returns its [`Verdict::refusal`].
    pub fn begin(
        policy: Option<&dyn Policy>,
        request: &RequestInfo,
    ) -> (Self, Option<(String, Duration)>) {
        let Verdict {
            priority,
            refusal,
            account,
        } = policy.map(|it| it.classify(request)).unwrap_or_default();
        let flow = FlowId {
            priority: priority.unwrap_or(request.flow.priority),
            ..request.flow
        };
        (Self { flow, account }, refusal)
    }

    /// See [`Account::charge`].
    pub fn charge(&self, usage: Usage) {
        if let Some(account) = &self.account {
            account.charge(usage);
        }
    }

    /// Charges bytes of the answer.
    pub fn sent(&self, bytes: usize) {
        self.charge(Usage {
            bytes,
            ..Usage::default()
        });
    }

    /// Charges a wait in a queue.
    pub fn waited(&self, wait: Duration) {
        self.charge(Usage {
            wait,
            ..Usage::default()
        });
    }

    /// Charges the time that `step` takes.
    pub fn timed<T>(&self, step: impl FnOnce() -> T) -> T {
        let began = self.account.is_some().then(Instant::now);
        let outcome = step();
        if let Some(began) = began {
            self.charge(Usage {
                work: began.elapsed(),
                ..Usage::default()
            });
        }
        outcome
    }

    /// See [`Account::follows`].
    pub fn follows(&self) {
        if let Some(account) = &self.account {
            account.follows();
        }
    }

    /// See [`Account::pause`].
    pub fn pause(&self, bytes: usize) -> Option<BoxFuture<'static, ()>> {
        self.account.as_ref()?.pause(bytes)
    }

    /// See [`Account::concerns`].
    pub fn concerns(&self, resource: &str) {
        if let Some(account) = &self.account {
            account.concerns(resource);
        }
    }

    /// See [`Account::answered`].
    pub fn answered(&self, code: u16, refusal: Option<&str>) {
        if let Some(account) = &self.account {
            account.answered(code, refusal);
        }
    }
}
