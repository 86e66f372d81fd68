//! The line in which callers wait for a lock or for leadership.
//!
//! Each caller puts the key `NAME/LEASE` on its own lease, and the key that was created first is
//! the holder's. etcd's Go client does the same for itself, so the two kinds of caller exclude each
//! other. Only members run this code; a cache passes the calls on.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_history::{Cursor, Flow, Indexes, KeyRange, Record, Revision, Topic, View};
use tidemark_kv::{Error, TxnOutcome, validate};
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    Compare, DeleteRangeRequest, LeaseGrantRequest, PutRequest, RequestOp, TxnRequest,
};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use crate::backend::{Backend, Store};
use crate::budget::Claim;
use crate::call::Call;
use crate::front::Front;

/// As in etcd, a caller that brings no lease gets one of this length, which nobody renews.
const DEFAULT_TTL_SECONDS: i64 = 60;
/// What a waiting call is charged among the watches, beyond its request.
const WAITING_BYTES: usize = 4 << 10;
/// At a cache it also holds a stream upstream. This lets 4,096 wait, which one connection can carry.
const PASSED_ON_BYTES: usize = 256 << 10;
/// Between attempts while the store has no leader.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Each attempt waits seconds for a leader. A key that is not deleted by then ends with its lease.
const ATTEMPTS_TO_LEAVE: usize = 10;
/// A longer line is searched on the threads for heavy work.
const SHORT_LINE: usize = 2048;

/// A key in a line.
pub struct Place {
    pub key: Bytes,
    pub lease: i64,
    pub created: Revision,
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
pub async fn admit<B: Backend>(call: &Call<B>, request_bytes: usize) -> Result<Claim, Error> {
    let overhead = if call.front.is_cache() {
        PASSED_ON_BYTES
    } else {
        WAITING_BYTES
    };
    call.front
        .watch_budget
        .take(&call.peer, overhead + request_bytes)
        .await
}

/// Joins `line`, or keeps the place that `lease` has there, and returns once it is first. If this
/// future is dropped while it waits, the place is given up.
pub async fn acquire<B: Backend>(
    front: Arc<Front<B>>,
    store: Arc<dyn Store>,
    line: KeyRange,
    lease: i64,
    value: Bytes,
) -> Result<Place, Status> {
    let abandoned = CancellationToken::new();
    let _on_drop = abandoned.clone().drop_guard();
    // A task, because the key must be deleted after the caller has gone.
    let waiting = tokio::spawn(async move {
        let lease = match lease {
            0 => {
                store
                    .lease_grant(LeaseGrantRequest {
                        ttl: DEFAULT_TTL_SECONDS,
                        id: 0,
                    })
                    .await?
                    .id
            }
            given => given,
        };
        let sign = if lease < 0 { "-" } else { "" };
        let suffix = format!("{sign}{:x}", lease.unsigned_abs());
        let key = Bytes::from([&line.start[..], suffix.as_bytes()].concat());
        let written = run(&*store, None, put(key.clone(), value, lease))
            .await?
            .revision;
        let history = front.backend.history();
        history.wait_until(|view| view.revision() >= written).await;
        let waiting = wait_until_first(&front, &line, &key, written);
        let Some(created) = abandoned.run_until_cancelled(waiting).await else {
            leave(&front, &*store, &line, key, written).await;
            return Err(Status::cancelled("tidemark: the caller stopped waiting"));
        };
        Ok(Place {
            key,
            lease,
            created: created?,
        })
    });
    waiting.await.unwrap_or(Err(Error::Stopped.into()))
}

/// Returns the revision that created `key`, which this member has seen `written`.
async fn wait_until_first<B: Backend>(
    front: &Front<B>,
    line: &KeyRange,
    key: &[u8],
    written: Revision,
) -> Result<Revision, Status> {
    // Whether a barrier has passed since this member last saw a key ahead.
    let mut is_proven = false;
    loop {
        let view = front.view();
        let own = view
            .head
            .get(key)
            .filter(|own| own.create_revision <= written);
        let created = own
            .ok_or_else(|| Status::unknown("mutex: session is expired"))?
            .create_revision;
        let Some(ahead) = just_ahead(&view, line, created).await else {
            if is_proven {
                return Ok(created);
            }
            drop(view);
            // A member that lags could find a key first although its lease has ended since. An
            // election in the store does not end the wait, or the key would be left with no owner.
            is_proven = front.backend.barrier().await.is_ok();
            if !is_proven {
                sleep(RETRY_PAUSE).await;
            }
            continue;
        };
        is_proven = false;
        let mut of_ahead = Changes::after(front, &view, KeyRange::key(&ahead.key));
        let mut of_own = Changes::after(front, &view, KeyRange::key(key));
        drop((view, ahead));
        tokio::select! {
            biased;
            _ = of_ahead.next() => {}
            _ = of_own.next() => {}
        }
    }
}

/// Deletes `key` for an abandoned call, whose own write was at `written`.
///
/// Other calls may use the same lease. If one has written the key since, the key is that call's.
/// If one created it earlier, that one may be told at any moment that it holds the lock, so the key
/// is deleted only while another is still ahead of it.
async fn leave<B: Backend>(
    front: &Front<B>,
    store: &dyn Store,
    line: &KeyRange,
    key: Bytes,
    written: Revision,
) {
    for _ in 0..ATTEMPTS_TO_LEAVE {
        let view = front.view();
        let own = view.head.get(&key);
        let Some(own) = own.filter(|own| own.mod_revision == written) else {
            return;
        };
        let unchanged = TargetUnion::ModRevision(written.0);
        let mut conditions = vec![compare(key.clone(), CompareTarget::Mod, unchanged)];
        if own.create_revision < written {
            let Some(ahead) = just_ahead(&view, line, own.create_revision).await else {
                return;
            };
            let is_there = TargetUnion::CreateRevision(ahead.create_revision.0);
            let ahead = Bytes::copy_from_slice(&ahead.key);
            conditions.push(compare(ahead, CompareTarget::Create, is_there));
        }
        drop(view);
        let outcome = run(store, conditions, delete(key.clone())).await;
        if outcome.is_ok_and(|outcome| outcome.succeeded) {
            return;
        }
        sleep(RETRY_PAUSE).await;
    }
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

/// The changes to some keys, after a view.
pub struct Changes<I: Indexes> {
    cursor: Cursor<I>,
    keys: KeyRange,
}

impl<I: Indexes> Changes<I> {
    pub fn after<B: Backend<Indexes = I>>(
        front: &Front<B>,
        view: &View<I>,
        keys: KeyRange,
    ) -> Self {
        let cursor =
            front
                .backend
                .history()
                .watch(view.identity, Topic::of_range(&keys), view.revision());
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

/// Carries out `operation`, if all `conditions` hold.
pub async fn run(
    store: &dyn Store,
    conditions: impl IntoIterator<Item = Compare>,
    operation: Request,
) -> Result<TxnOutcome, Status> {
    let request = TxnRequest {
        compare: Vec::from_iter(conditions),
        success: vec![RequestOp {
            request: Some(operation),
        }],
        failure: Vec::new(),
    };
    validate::txn(&request)?;
    store.txn(request).await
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
