//! The line in which callers wait for a lock or for leadership.
//!
//! Each caller puts the key `NAME/LEASE` on its own lease, and the key that was created first is
//! the holder's. etcd's Go client does the same for itself, so the two kinds of caller exclude each
//! other. A cache passes the calls on to a member of ours, which notices if the cache fails. In front
//! of etcd it runs them itself, since etcd deletes a key whenever a call on its lease is cancelled.

mod at_etcd;
mod at_member;
mod fence;
mod line_store;
mod marks;
mod takeover;
mod waiter;

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidemark_history::{Cursor, Flow, HistoryId, Indexes, KeyRange, Record, Revision, View};
use tidemark_kv::query::header;
use tidemark_kv::{Error, validate};
use tidemark_net::{FlowId, Permit, Priority, threads};
use tidemark_proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    Compare, DeleteRangeRequest, PutRequest, RequestOp, ResponseHeader, TxnRequest,
};
use tonic::{Code, Status};

use self::at_etcd::AtEtcd;
use self::at_member::AtMember;
pub use self::fence::FENCES;
pub use self::marks::{MARKS, start_sweeping};
pub use self::takeover::{pass_on_with_added_write, write_key_if_taken_over};
pub use self::waiter::Candidate;
use self::waiter::acquire;
use crate::access::Footprint;
use crate::backend::Backend;
use crate::call::{Call, Headed};
use crate::front::Front;
use crate::grpc::Reply;
use crate::rights::Rights;

/// What a waiting call is charged among the watches, beyond its request.
const WAITING_BYTES: usize = 4 << 10;
/// At a cache it also holds a stream upstream. This lets 4,096 wait.
const PASSED_ON_BYTES: usize = 256 << 10;
/// A longer line is searched on the threads for heavy work.
const SHORT_LINE: usize = 2048;

/// A key in a line.
pub struct Place {
    pub key: Bytes,
    pub lease: i64,
    pub created: Revision,
    /// Of a revision at which the key was first. Each holder's is higher than the last one's.
    pub header: ResponseHeader,
}

/// Answers a Lock or Campaign once its `candidate` is first in line.
pub async fn serve<B: Backend, A: Headed>(
    mut call: Call<B>,
    request: impl Message + 'static,
    candidate: Candidate,
    answer: impl FnOnce(Place) -> A,
) -> Reply {
    let footprint = Footprint::of_change(candidate.line.clone());
    call.authorize_write(&footprint)?;
    if call.front.view().revision() == Revision(0) {
        // A cache takes any store for etcd until it has heard from it.
        call.front.backend.ready_to_watch().await?;
    }
    if let Some(upstream) = call.front.upstream_if_etcd() {
        // The place has to be given up after the deadline too.
        call.route.deadline = None;
        call.chooses_revisions = true;
        let call = Arc::new(call);
        let store = AtEtcd::new(call.clone(), upstream, footprint);
        return call.reply(answer(acquire(store, candidate).await?)).await;
    }
    let (front, caller) = (call.front.clone(), urgent_caller(&call));
    let is_from_cache = call.route.hops > 0 && candidate.lease != 0;
    let cache = is_from_cache.then(|| call.peer.connection.clone());
    let waiting = call.ask_until_interrupted(request, async move |store, _| {
        acquire(
            AtMember::new(front, store, caller, footprint, cache),
            candidate,
        )
        .await
        .map(answer)
    });
    let answer = waiting.await?;
    call.reply(answer).await
}

/// Whether a write that ended in `failure` may have been committed, or may be yet.
fn may_have_been_committed(failure: &Status) -> bool {
    use Code::{Cancelled, DeadlineExceeded, Internal, Unavailable, Unknown};
    matches!(
        failure.code(),
        Unavailable | Cancelled | DeadlineExceeded | Unknown | Internal
    ) && !tidemark_net::was_not_taken(failure)
}

/// A waiter's other writes only undo its own. They are not judged, so that a caller who has lost its
/// right leaves no key behind.
fn puts_key(request: &TxnRequest) -> bool {
    (request.success.iter()).any(|it| matches!(it.request, Some(Request::RequestPut(_))))
}

/// What follows `NAME/` in the key of a caller with this lease.
fn key_suffix(lease: i64) -> String {
    let sign = if lease < 0 { "-" } else { "" };
    format!("{sign}{:x}", lease.unsigned_abs())
}

/// What a caller is told whose lease ended while it waited.
fn expired() -> Status {
    Status::unknown("mutex: session is expired")
}

/// Checks that the caller may see the line called `name`, and returns its keys.
pub fn authorize<B: Backend>(call: &Call<B>, name: &[u8]) -> Result<KeyRange, Error> {
    if name.len() > validate::MAX_KEY_BYTES {
        return Err(Error::RequestTooLarge);
    }
    let line = KeyRange::prefix(&[name, b"/"].concat());
    call.authorize(&line)?;
    Ok(line)
}

/// Takes the memory for a call that may wait for a long time, with a request of so many bytes.
pub async fn admit<B: Backend>(call: &Call<B>, request_bytes: usize) -> Result<Permit, Error> {
    let overhead = if call.front.is_cache() {
        PASSED_ON_BYTES
    } else {
        WAITING_BYTES
    };
    call.take(&call.front.watch_budget, overhead + request_bytes)
        .await
}

/// The last key in `line` that was created before `created`.
async fn just_ahead<I: Indexes>(
    view: &View<I>,
    line: &KeyRange,
    created: Revision,
) -> Option<Arc<Record<I::Note>>> {
    highest(view, line, move |record| {
        (record.create_revision < created).then_some(record.create_revision.0)
    })
    .await
}

/// The key that is first in `line`.
pub async fn holder<I: Indexes>(view: &View<I>, line: &KeyRange) -> Option<Arc<Record<I::Note>>> {
    highest(view, line, |record| Some(-record.create_revision.0)).await
}

/// The record in `line` to which `rank` gives the highest number.
async fn highest<I: Indexes>(
    view: &View<I>,
    line: &KeyRange,
    rank: impl Fn(&Record<I::Note>) -> Option<i64> + Send + 'static,
) -> Option<Arc<Record<I::Note>>> {
    let (state, positions) = (view.head.clone(), view.head.positions(line));
    let is_short = positions.len() <= SHORT_LINE;
    let search = async move {
        let ranked = state
            .records()
            .slice(positions)
            .filter_map(|record| Some((rank(record)?, record)));
        ranked
            .max_by_key(|&(rank, _)| rank)
            .map(|(_, record)| record.clone())
    };
    if is_short {
        search.await
    } else {
        threads::run_pooled(search).await
    }
}

/// The changes to some keys, after a revision.
pub struct Changes<I: Indexes> {
    cursor: Cursor<I>,
    keys: KeyRange,
}

impl<I: Indexes> Changes<I> {
    pub fn after<B: Backend<Indexes = I>>(
        front: &Front<B>,
        identity: HistoryId,
        revision: Revision,
        keys: KeyRange,
    ) -> Self {
        let is_same = |latest: &View<I>| latest.identity == identity;
        let cursor = (front.backend.history()).watch_keys(&keys, revision, is_same);
        Self { cursor, keys }
    }

    /// The last change in the next revision that has any, or `None` if that has been compacted.
    pub async fn next(&mut self) -> Option<Arc<Record<I::Note>>> {
        loop {
            self.cursor.ready().await;
            let mut changed = None;
            let read = self.cursor.read(|event| {
                if self.keys.contains(&event.record.key) {
                    changed = Some(event.record.clone());
                }
                if changed.is_some() {
                    Flow::Enough
                } else {
                    Flow::More
                }
            });
            if read.is_err() || changed.is_some() {
                return changed;
            }
        }
    }
}

/// Answers an Unlock, a Proclaim or a Resign, which makes one `change` to `key` if the `condition` holds.
/// `answer` is told whether it did.
pub async fn change_key<B: Backend, A: Headed>(
    mut call: Call<B>,
    request: impl Message + 'static,
    (key, condition, change): (&[u8], Option<Compare>, Request),
    answer: fn(Option<ResponseHeader>, bool) -> Result<A, Status>,
) -> Reply {
    let footprint = Footprint::of_change(KeyRange::key(key));
    call.authorize_write(&footprint)?;
    let txn = transaction(condition, [change])?;
    call.check_compares(&txn, &footprint).await?;
    if call.route.rights().depend_on_records(&footprint)
        && let Some(etcd) = call.front.upstream_if_etcd()
    {
        let outcome = call.judged_txn_at_etcd(&*etcd, &txn, &footprint).await?;
        return call.reply(answer(outcome.header, outcome.succeeded)?).await;
    }
    let (front, (flow, rights)) = (call.front.clone(), urgent_caller(&call));
    call.delegate(request, async move |store, _| {
        let run = |txn| store.txn(flow, txn);
        let outcome = front.judged_txn(rights, txn, &footprint, run).await?;
        answer(header(outcome.revision), outcome.succeeded)
    })
    .await
}

/// Locks and elections decide who leads.
fn urgent_caller<B>(call: &Call<B>) -> (FlowId, Rights) {
    (call.flow.or_priority(Priority::URGENT), call.route.rights())
}

fn transaction(
    conditions: impl IntoIterator<Item = Compare>,
    operations: impl IntoIterator<Item = Request>,
) -> Result<TxnRequest, Status> {
    let request = branch(conditions, operations, []);
    validate::txn(&request, validate::TxnLimit::DEFAULT)?;
    Ok(request)
}

fn branch(
    conditions: impl IntoIterator<Item = Compare>,
    success: impl IntoIterator<Item = Request>,
    failure: impl IntoIterator<Item = Request>,
) -> TxnRequest {
    let operation = |request| RequestOp {
        request: Some(request),
    };
    TxnRequest {
        compare: Vec::from_iter(conditions),
        success: success.into_iter().map(operation).collect(),
        failure: failure.into_iter().map(operation).collect(),
    }
}

fn created_at(key: Bytes, revision: Revision) -> Compare {
    let created = TargetUnion::CreateRevision(revision.0);
    compare(key, CompareTarget::Create, created)
}

pub fn written_at(key: Bytes, revision: Revision) -> Compare {
    let written = TargetUnion::ModRevision(revision.0);
    compare(key, CompareTarget::Mod, written)
}

/// The condition that `target` of `key` equals `operand`.
pub fn compare(key: Bytes, target: CompareTarget, operand: TargetUnion) -> Compare {
    Compare {
        key,
        target: target.into(),
        target_union: Some(operand),
        ..Compare::default()
    }
}

pub fn put(key: Bytes, value: Bytes, lease: i64) -> Request {
    Request::RequestPut(PutRequest {
        key,
        value,
        lease,
        ..PutRequest::default()
    })
}

pub fn delete(key: Bytes) -> Request {
    Request::RequestDeleteRange(DeleteRangeRequest {
        key,
        ..DeleteRangeRequest::default()
    })
}
