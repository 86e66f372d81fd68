//! Range, and transactions that only read.

use std::sync::Arc;

use tidemark_history::{Indexes, KeyRange, Revision, View};
use tidemark_kube::own_keys;
use tidemark_kv::answer::{Answer, Operation};
use tidemark_kv::query::{self, Selection};
use tidemark_kv::{Cost, Error, validate};
use tidemark_net::{Permit, threads};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    RangeRequest, RequestOp, ResponseHeader, TxnRequest, TxnResponse,
};
use tidemark_replica::CheckedRevision;
use tokio::time::Instant;
use tonic::Status;

use super::{send, write};
use crate::access::Footprint;
use crate::acknowledged;
use crate::backend::{Authority, Backend};
use crate::call::{Call, UNMETERED_BYTES};
use crate::front::Front;
use crate::grpc::Reply;
use crate::old_revisions::Origin;
use crate::upstream::{Lane, Upstream};

/// A read that visits more keys than this, or returns more bytes, is a large one.
pub const SMALL_KEYS: usize = 2048;
const SMALL_BYTES: usize = 2 << 20;
/// A read of so few keys costs about as much to queue as to answer, unless their values are large.
const TINY_KEYS: usize = 32;
/// Visiting a key costs about as much as sending this many bytes.
const VISIT_COST: usize = 64;

type Note<B> = <<B as Backend>::Indexes as Indexes>::Note;

pub async fn range<B: Backend>(mut call: Call<B>) -> Reply {
    let (mut request, keys) = range_request(&mut call).await?;
    let origin = Origin::of(&call);
    // A cache behind this one reads its record of collections before this one may have its copy.
    let of_record = || {
        let is_record = own_keys::prefix_of_record(keys.single_key()?).is_some();
        let is_starting = is_record && !call.front.backend.is_serving();
        is_starting.then(|| call.front.upstream_for(&KeyRange::default()))?
    };
    if let Some(upstream) = call.front.upstream_for(&keys).or_else(of_record) {
        origin
            .check_passed_on(&*call.front.backend, &[request.revision])
            .await?;
        if request.serializable {
            call.must_include = call.front.acknowledged.latest(call.front.backend.era());
            call.route.may_be_stale = true;
            let reply = pass_on_range(&call, &*upstream, request.clone(), &keys).await;
            if !must_ask_again(&mut call, &reply) {
                return reply;
            }
            request.serializable = false;
        }
        return pass_on_range(&call, &*upstream, request, &keys).await;
    }
    let view = fresh_view(&call.front, request.serializable, request.revision).await?;
    // A server that lagged may have got further secrets by now.
    let keys = [keys];
    call.recheck_held_secrets(&keys).await?;
    (origin.wait_for_verdict(&*call.front.backend, request.revision)).await;
    request.serializable &= !may_seem_future(&call, request.revision);
    if let Some(upstream) = upstream_for_read(&call.front, &view, request.revision) {
        drop(view);
        return call.pipe(&*upstream, request).await;
    }
    let visits = Cost::of_range(&view, &request).visits();
    let past = (request.revision > 0).then(|| request.clone());
    let reply = respond(&call, &keys, view, visits, move |front, view| {
        range_answer(
            front,
            origin,
            view,
            &request,
            front.header(view.identity, view.revision()),
        )
    })
    .await;
    if let Some(request) = past
        && let Some(upstream) = upstream_after_turn(&call.front, &reply, request.revision)
    {
        return Box::pin(call.pipe(&*upstream, request)).await;
    }
    reply
}

async fn pass_on_range<B: Backend>(
    call: &Call<B>,
    upstream: &dyn Upstream,
    request: RangeRequest,
    keys: &KeyRange,
) -> Reply {
    let reply = ask_for_range(call, upstream, request, keys).await?;
    call.recheck_secrets(std::slice::from_ref(keys)).await?;
    Ok(reply)
}

async fn pass_on_txn<B: Backend>(
    call: &mut Call<B>,
    upstream: &dyn Upstream,
    request: TxnRequest,
    footprint: &Footprint,
) -> Reply {
    let reply = match request.success.is_empty() && request.failure.is_empty() {
        true => Box::pin(pass_on_compares(call, upstream, request)).await?,
        false => write::pass_on(call, upstream, request, footprint).await?,
    };
    call.recheck_secrets(&footprint.keys).await?;
    Ok(reply)
}

async fn ask_for_range<B: Backend>(
    call: &Call<B>,
    upstream: &dyn Upstream,
    request: RangeRequest,
    keys: &KeyRange,
) -> Reply {
    if let Some(key) = keys.single_key() {
        let shortcut = call.front.backend.shortcut_for(key);
        let lane = match shortcut {
            Some(_) => Lane::Probes,
            None => Lane::Shared,
        };
        let framed = (call.exchange(upstream, lane, call.method.path, request.clone())).await?;
        // If there is no memory for the answer, it is dropped and fetched again as a large
        // read, which holds nothing while it waits.
        if let Some(reply) = call.try_reply(framed.len(), || framed) {
            return reply;
        }
    }
    call.pipe(upstream, request).await
}

/// Whether a serializable read has reached a server that may lack a write which this one has
/// acknowledged, or a revision which it has served. It is then passed on again as a linearizable one.
fn must_ask_again<B: Backend>(call: &mut Call<B>, reply: &Reply) -> bool {
    call.route.may_be_stale = false;
    call.must_include = None;
    reply.as_ref().is_err_and(acknowledged::is_due_to_lag)
}

/// Whether a member that lags could call `revision` a future one, unless the read is linearizable. Our own
/// first catch up with the cache.
pub fn may_seem_future<B: Backend>(call: &Call<B>, revision: i64) -> bool {
    revision > 0 && call.front.backend.store_kind().is_etcd()
}

fn make_linearizable(request: &mut TxnRequest) {
    for operation in request.success.iter_mut().chain(&mut request.failure) {
        if let Some(Request::RequestRange(range)) = &mut operation.request {
            range.serializable = false;
        }
    }
}

pub async fn txn<B: Backend>(
    call: &mut Call<B>,
    mut request: TxnRequest,
    footprint: Footprint,
) -> Reply {
    call.authorize_all(&footprint)?;
    let origin = Origin::of(call);
    let revisions = || footprint.past_reads.iter().copied();
    let (oldest, newest) = (
        revisions().min().unwrap_or(0),
        revisions().max().unwrap_or(0),
    );
    // A client cannot tell that a Txn only reads, so it retries none.
    let upstream = match call.authority()? {
        Authority::Upstream(members) if !call.front.is_cache() => Some(members),
        _ => footprint
            .keys
            .iter()
            .find_map(|keys| call.front.upstream_for(keys)),
    };
    if let Some(upstream) = upstream {
        if request.success.is_empty() && request.failure.is_empty() {
            return pass_on_txn(call, &*upstream, request, &footprint).await;
        }
        if is_serializable(&request) {
            call.must_include = call.front.acknowledged.latest(call.front.backend.era());
            call.route.may_be_stale = true;
            let reply = pass_on_txn(call, &*upstream, request.clone(), &footprint).await;
            if !must_ask_again(call, &reply) {
                return reply;
            }
            make_linearizable(&mut request);
        }
        return pass_on_txn(call, &*upstream, request, &footprint).await;
    }
    let may_be_stale =
        is_serializable(&request) && Revision(newest) <= call.front.view().revision();
    let view = fresh_view(&call.front, may_be_stale, oldest).await?;
    call.recheck_held_secrets(&footprint.keys).await?;
    origin.wait_for_verdict(&*call.front.backend, oldest).await;
    if may_seem_future(call, oldest) {
        make_linearizable(&mut request);
    }
    if let Some(upstream) = upstream_for_read(&call.front, &view, oldest) {
        drop(view);
        return write::pass_on(call, &*upstream, request, &footprint).await;
    }
    let visits = Cost::of_txn(&view, &request)?.visits();
    let past = (oldest > 0).then(|| request.clone());
    let past_reads = footprint.past_reads.clone();
    let reply = respond(call, &footprint.keys, view, visits, move |front, view| {
        origin.check(&*front.backend, oldest)?;
        // A large read gets a later view, in which its ranges may have grown.
        Cost::of_txn(view, &request)?;
        txn_answer(
            front,
            origin,
            &view.with_checkpoints_at(past_reads.iter().copied().map(Revision)),
            &request,
            front.header(view.identity, view.revision()),
        )
    })
    .await;
    if let Some(request) = past
        && let Some(upstream) = upstream_after_turn(&call.front, &reply, oldest)
    {
        let footprint = Footprint::of(&request);
        return Box::pin(write::pass_on(call, &*upstream, request, &footprint)).await;
    }
    reply
}

/// etcd would take a transaction with no operations for serializable, so it is given a read that is not.
async fn pass_on_compares<B: Backend>(
    call: &Call<B>,
    upstream: &dyn Upstream,
    mut request: TxnRequest,
) -> Reply {
    let read = request.compare.first().map(|compare| RangeRequest {
        key: compare.key.clone(),
        count_only: true,
        ..RangeRequest::default()
    });
    request.failure.extend(read.map(|read| RequestOp {
        request: Some(Request::RequestRange(read)),
    }));
    let path = call.method.path;
    let mut answer: TxnResponse = call.ask_upstream(upstream, path, request).await?;
    answer.responses.clear();
    call.reply(answer).await
}

/// Whether every operation asks for a serializable read. etcd also treats a transaction with only
/// compares as serializable, although nothing in it asks for that.
pub(super) fn is_serializable(request: &TxnRequest) -> bool {
    let mut operations = request.success.iter().chain(&request.failure).peekable();
    operations.peek().is_some()
        && operations.all(|operation| match &operation.request {
            Some(Request::RequestRange(range)) => range.serializable,
            _ => false,
        })
}

pub async fn range_request<B: Backend>(
    call: &mut Call<B>,
) -> Result<(RangeRequest, KeyRange), Status> {
    let request: RangeRequest = call.request().await?;
    validate::range(&request)?;
    call.route.names_revision = !call.route.from_cache && request.revision > 0;
    let keys = KeyRange::from_etcd(&request.key, &request.range_end);
    call.authorize(&keys)?;
    Ok((request, keys))
}

/// Returns a view that is up to date, unless the read is `serializable`. If `revision` lies before
/// a cache's window, it first tries to fetch the events since then.
pub async fn fresh_view<B: Backend>(
    front: &Front<B>,
    serializable: bool,
    revision: i64,
) -> Result<Arc<View<B::Indexes>>, Status> {
    match serializable {
        true => catch_up_with_client(front, Revision(revision)).await?,
        false => front.backend.barrier().await?,
    }
    let view = front.view();
    assert!(
        view.has_state,
        "a read was let through before there was a state"
    );
    if revision > 0 && (front.compacted(&view)..view.floor).contains(&Revision(revision)) {
        drop(view);
        front.backend.reach_back(Revision(revision)).await;
        return Ok(front.view());
    }
    Ok(view)
}

/// Where a cache passes a read at a revision that has left its window. Only the store can say whether
/// that is compacted.
pub fn upstream_for_read<B: Backend>(
    front: &Front<B>,
    view: &View<B::Indexes>,
    revision: i64,
) -> Option<Arc<dyn Upstream>> {
    let revision = Revision(revision);
    let is_missing = (front.compacted(view).max(Revision(1))..view.floor).contains(&revision);
    is_missing.then(|| front.upstream_for_past(revision))?
}

/// The same for a read whose `revision` has left the window while it waited for its turn.
pub fn upstream_after_turn<B: Backend, T>(
    front: &Front<B>,
    outcome: &Result<T, Status>,
    revision: i64,
) -> Option<Arc<dyn Upstream>> {
    let is_too_old = outcome.as_ref().is_err_and(|it| Error::Compacted.is(it));
    is_too_old.then(|| upstream_for_read(front, &front.view(), revision))?
}

/// A serializable read may be stale, but it includes the writes that this server has acknowledged.
/// And a cache does not know that a revision is a future one until it has asked the store.
async fn catch_up_with_client<B: Backend>(front: &Front<B>, named: Revision) -> Result<(), Status> {
    front.backend.ready().await?;
    let (history, head) = {
        let view = front.view();
        ((view.identity.0, front.backend.era()), view.revision())
    };
    let missing = front.acknowledged.missing_from(history, head);
    // A restored etcd may have issued the answer's revision again, and only a later probe would show that.
    let may_be_reused = front.backend.store_kind().is_etcd();
    if missing.is_some() || may_be_reused || (named > head && front.is_cache()) {
        front.backend.barrier().await?;
        missing.inspect(|&write| front.acknowledged.settle(write));
    }
    Ok(())
}

/// Sends the answer that `plan` lays out: at once if it is small, and otherwise in its turn, piece
/// by piece, from a later view.
async fn respond<B: Backend>(
    call: &Call<B>,
    keys: &[KeyRange],
    view: Arc<View<B::Indexes>>,
    visits: usize,
    plan: impl Fn(&Front<B>, &View<B::Indexes>) -> Result<Answer<Note<B>>, Error> + Send + 'static,
) -> Reply {
    if visits <= SMALL_KEYS {
        let mut seat = match visits > TINY_KEYS {
            true => Some(Box::pin(wait_for_thread(call, visits)).await?),
            false => None,
        };
        let answer = send::framed(plan(&call.front, &view)?)?;
        if answer.length() <= SMALL_BYTES {
            if seat.is_none() && answer.length() > UNMETERED_BYTES {
                seat = Some(Box::pin(wait_for_thread(call, visits)).await?);
            }
            seat.iter_mut().for_each(|it| it.charge(answer.length()));
            if let Some(reply) = call.try_reply(answer.length(), || answer.to_vec()) {
                return reply;
            }
        }
    }
    let (answer, mut slot) = in_turn(call, keys, view, move |front, view| {
        send::framed(plan(front, view)?)
    })
    .await?;
    slot.charge(answer.length());
    Ok(send::begin(answer, call, slot))
}

/// It holds its seat while the tasks ahead of it run. So only a few such reads stand between any
/// other task and a thread, however many have been asked for.
async fn wait_for_thread<B: Backend>(call: &Call<B>, visits: usize) -> Result<Permit, Error> {
    let seat = call
        .wait_in(&call.front.small_reads, call.flow, 1, visits * VISIT_COST)
        .await?;
    tokio::task::yield_now().await;
    Ok(seat)
}

/// Waits for a slot among the large reads, and then runs `work` on the threads for heavy work. It
/// gives up `view` while it waits, so that it pins no memory, and `work` gets a later one.
pub async fn in_turn<B: Backend, T: Send + 'static>(
    call: &Call<B>,
    keys: &[KeyRange],
    view: Arc<View<B::Indexes>>,
    work: impl FnOnce(&Front<B>, &View<B::Indexes>) -> Result<T, Status> + Send + 'static,
) -> Result<(T, Permit), Status> {
    let (identity, revision) = (view.identity, view.revision());
    drop(view);
    let mut slot = call.admit_large_read(0).await?;
    let (front, tally) = (call.front.clone(), call.tally.clone());
    let done = threads::run_pooled(async move {
        let history = front.backend.history();
        let view = history.wait_until(|it| !it.awaits_replacement).await;
        // The barrier vouched only for that history, and only from that revision on.
        if view.identity != identity || view.revision() < revision {
            return Err(Error::LeaderChanged.into());
        }
        // The work cannot be interrupted, so it keeps the slot even if the caller has gone.
        let began = Instant::now();
        let outcome = tally.meter().timed(|| work(&front, &view));
        // Sending a byte takes about a nanosecond.
        slot.charge(began.elapsed().as_nanos() as usize);
        Ok((outcome?, slot))
    });
    let done = done.await;
    call.recheck_held_secrets(keys).await?;
    done
}

/// Every read of a history's keys goes through here, so none can leave its revision unchecked.
pub fn select<B: Backend>(
    front: &Front<B>,
    origin: Origin,
    view: &View<B::Indexes>,
    request: &RangeRequest,
) -> Result<Selection<Note<B>>, Error> {
    let past = origin.check(&*front.backend, request.revision)?;
    let snapshot = match past.map(CheckedRevision::get) {
        Some(past) if past < front.compacted(view) => return Err(Error::Compacted),
        past => query::snapshot_at(view, past.map_or(0, |it| it.0))?,
    };
    Ok(Selection::new(snapshot, request))
}

fn range_answer<B: Backend>(
    front: &Front<B>,
    origin: Origin,
    view: &View<B::Indexes>,
    request: &RangeRequest,
    header: Option<ResponseHeader>,
) -> Result<Answer<Note<B>>, Error> {
    let selection = select(front, origin, view, request)?;
    Ok(Answer::range(&selection.summary(header), selection))
}

fn txn_answer<B: Backend>(
    front: &Front<B>,
    origin: Origin,
    view: &View<B::Indexes>,
    request: &TxnRequest,
    header: Option<ResponseHeader>,
) -> Result<Answer<Note<B>>, Error> {
    let succeeded = request
        .compare
        .iter()
        .all(|compare| query::compare(&view.head, compare));
    let mut answer = Answer::of(&TxnResponse {
        header,
        succeeded,
        responses: Vec::new(),
    });
    for operation in if succeeded {
        &request.success
    } else {
        &request.failure
    } {
        let (operation, response) = match &operation.request {
            Some(Request::RequestRange(range)) => {
                // Unlike a Range on its own, etcd holds a negative revision here to be too old.
                if range.revision < -1
                    || (range.revision < 0 && front.compacted(view) > Revision(0))
                {
                    return Err(Error::Compacted);
                }
                let header = query::header(view.revision());
                (
                    Operation::Range,
                    range_answer(front, origin, view, range, header)?,
                )
            }
            Some(Request::RequestTxn(nested)) => {
                let header = query::header(Revision(0));
                (
                    Operation::Txn,
                    txn_answer(front, origin, view, nested, header)?,
                )
            }
            _ => unreachable!("the transaction is valid and does not write"),
        };
        answer = answer.with_response(operation, response);
    }
    Ok(answer)
}
