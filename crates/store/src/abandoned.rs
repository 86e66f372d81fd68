//! Keeps an overloaded member from working only for clients that have given up.
//!
//! A client that times out sends its write again. If that freed the first one's seats, the work inside Raft
//! would grow without bound. And the head of a long queue is always about to time out. Either way the store
//! commits as much as ever, and confirms nothing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_net::{FlowId, Permit};
use tokio::time::Instant;

use crate::member::Member;

/// A client that leaves sooner has not left because the store is slow.
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(900);
/// After a timeout, callers of the same kind are refused where they would have to queue. That ends once
/// none has been refused for the first of these times, and after the second in any case.
const CALM: Duration = Duration::from_secs(3);
const LONGEST_MEMORY: Duration = Duration::from_secs(60);

/// For each kind of caller that has given up on a write: when it did, and until when it may not queue.
#[derive(Default)]
pub(crate) struct Timeouts(Mutex<BTreeMap<u64, Range<Instant>>>);

/// A write that its client waits for.
pub(crate) struct Awaited<'a> {
    timeouts: &'a Timeouts,
    kind: u64,
    since: Instant,
}

/// The seats of a proposed write. If its client leaves, they stay taken until the member has caught up.
pub(crate) struct Seats<'a> {
    permit: Option<Permit>,
    member: &'a Arc<Member>,
}

impl Timeouts {
    pub fn watch(&self, flow: FlowId) -> Awaited<'_> {
        Awaited {
            timeouts: self,
            kind: flow.kind,
            since: Instant::now(),
        }
    }

    /// Whether a write of `flow` that has found no seat should be refused.
    pub fn forbid_queueing(&self, flow: FlowId) -> bool {
        let (mut kinds, now) = (self.0.lock(), Instant::now());
        let Some(period) = kinds.get_mut(&flow.kind).filter(|it| now < it.end) else {
            return false;
        };
        period.end = (now + CALM).min(period.start + LONGEST_MEMORY);
        true
    }
}

impl Awaited<'_> {
    pub fn note_answer(self) {
        std::mem::forget(self);
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        if self.since.elapsed() >= SHORTEST_TIMEOUT {
            let (mut kinds, now) = (self.timeouts.0.lock(), Instant::now());
            if kinds.insert(self.kind, now..now + CALM).is_none() {
                kinds.retain(|_, period| now < period.end);
            }
        }
    }
}

impl<'a> Seats<'a> {
    pub fn new(permit: Permit, member: &'a Arc<Member>) -> Self {
        let permit = Some(permit);
        Self { permit, member }
    }

    /// The write has its outcome.
    pub fn release(mut self) {
        self.permit = None;
    }
}

impl Drop for Seats<'_> {
    fn drop(&mut self) {
        // There is no runtime while the process ends.
        if let Some(permit) = self.permit.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let node = self.member.node.clone();
            runtime.spawn(async move { (node.read_barrier().await, permit) });
        }
    }
}
