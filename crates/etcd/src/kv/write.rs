//! Put, DeleteRange, transactions that write and Compact, which the store decides.

use prost::Message;
use tidemark_history::Revision;
use tidemark_kv::TxnOutcome;
use tidemark_kv::answer::Answer;
use tidemark_kv::{Error, validate};
use tidemark_net::{Permit, Queue, threads};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    CompactionRequest, DeleteRangeRequest, PutRequest, RequestOp, ResponseHeader, TxnRequest,
};
use tonic::Status;

use super::send;
use crate::access::Footprint;
use crate::backend::{Authority, Backend};
use crate::call::{Call, UNMETERED_BYTES};
use crate::grpc::Reply;
use crate::old_revisions::Origin;
use crate::upstream::{Lane, TXN_PATH, Upstream};
use crate::{access, bulk, waiting_line};

/// An answer of up to this many values is small enough to be held whole.
const FEW_VALUES: usize = 4;
/// About the most that an answer holds while it leaves: its chunks, and the value that ends one.
const SENDING_BYTES: usize = 4 << 20;

type Layout = fn(TxnOutcome, Option<ResponseHeader>) -> Result<Answer<()>, Error>;

pub async fn put<B: Backend>(mut call: Call<B>) -> Reply {
    let request: PutRequest = call.request().await?;
    validate::put(&request)?;
    let as_txn = |put| alone(Request::RequestPut(put));
    let footprint = Footprint::of_put(&request);
    write(
        &call,
        request,
        footprint,
        as_txn,
        TxnOutcome::into_only_answer,
    )
    .await
}

pub async fn delete_range<B: Backend>(mut call: Call<B>) -> Reply {
    let request: DeleteRangeRequest = call.request().await?;
    validate::delete_range(&request)?;
    let as_txn = |delete| alone(Request::RequestDeleteRange(delete));
    let footprint = Footprint::of_delete(&request);
    write(
        &call,
        request,
        footprint,
        as_txn,
        TxnOutcome::into_only_answer,
    )
    .await
}

/// One operation as a transaction.
fn alone(request: Request) -> TxnRequest {
    let request = Some(request);
    TxnRequest {
        success: vec![RequestOp { request }],
        ..TxnRequest::default()
    }
}

/// Has the store run `request`, if the caller may.
///
/// The rare paths are boxed. The future of every write is as large as its largest path, and is
/// copied several times on its way to a task.
pub async fn write<B: Backend, Q: Message + Clone + 'static>(
    call: &Call<B>,
    request: Q,
    footprint: Footprint,
    as_txn: fn(Q) -> TxnRequest,
    layout: Layout,
) -> Reply {
    call.authorize_write(&footprint)?;
    match call.authority()? {
        Authority::Local(store) => {
            let _turn = admit(call, &footprint).await?;
            let mut request = as_txn(request);
            let has_added_write = waiting_line::write_key_if_taken_over(&mut request);
            let (flow, rights) = (
                call.flow.or_priority(footprint.priority()),
                call.route.rights(),
            );
            let run = |request| store.txn(flow, request);
            let mut outcome = (call.front.judged_txn(rights, request, &footprint, run)).await?;
            if has_added_write && !outcome.succeeded {
                outcome.results.remove(0);
            }
            respond(call, outcome, layout).await
        }
        Authority::Upstream(etcd) if call.front.upstream_if_etcd().is_some() => {
            let reply = Box::pin(write_at_etcd(call, &*etcd, request, &footprint, as_txn)).await?;
            for key in footprint.written_keys().filter_map(|it| it.single_key()) {
                call.front.backend.note_passed_on_write(key);
            }
            Ok(reply)
        }
        Authority::Upstream(upstream) => {
            Box::pin(pass_on(call, &*upstream, request, &footprint)).await
        }
    }
}

/// etcd knows no rights of ours, so the cache judges in its place.
async fn write_at_etcd<B: Backend, Q: Message + Clone + 'static>(
    call: &Call<B>,
    etcd: &dyn Upstream,
    request: Q,
    footprint: &Footprint,
    as_txn: fn(Q) -> TxnRequest,
) -> Reply {
    let mut txn = as_txn(request.clone());
    if waiting_line::write_key_if_taken_over(&mut txn) {
        return waiting_line::pass_on_with_added_write(call, etcd, txn, footprint).await;
    }
    if !call.route.rights().depend_on_records(footprint) {
        return pass_on(call, etcd, request, footprint).await;
    }
    let request = (&txn, call.method.path != TXN_PATH);
    if let Some(seat) = wait_to_pass_on(call, footprint, txn.encoded_len()).await? {
        let delivery = call.deliver_judged(etcd, Lane::Shared, request, footprint);
        let ((answer, _target), _seat) = call.seated(etcd, seat, delivery).await?;
        return (call.reply_copied(call.whole_answer(etcd, answer).await?)).await;
    }
    let slot = (&call.front.large_reads, call.admit_large_read(0).await?);
    let delivery = call.deliver_judged(etcd, Lane::Dedicated, request, footprint);
    let ((answer, target), slot) = call.seated(etcd, slot, delivery).await?;
    let (writer, response) = call.begin_response(bulk::CHUNK_BYTES);
    call.copy_into(writer, (target, slot), etcd, answer);
    Ok(response)
}

/// Passes on a request of the KV service. An answer of a few values is held whole, which spares the
/// connection that piping it would take.
pub async fn pass_on<B: Backend>(
    call: &Call<B>,
    upstream: &dyn Upstream,
    request: impl Message + 'static,
    footprint: &Footprint,
) -> Reply {
    let Some(seat) = wait_to_pass_on(call, footprint, request.encoded_len()).await? else {
        return Box::pin(call.pipe(upstream, request)).await;
    };
    let delivery = call.deliver(upstream, Lane::Shared, call.method.path, request);
    let ((answer, _target), _seat) = call.seated(upstream, seat, delivery).await?;
    call.reply_copied(call.whole_answer(upstream, answer).await?)
        .await
}

/// Returns the seat of a request whose answer is held whole, and `None` for one whose answer may be huge.
async fn wait_to_pass_on<'a, B: Backend>(
    call: &'a Call<B>,
    footprint: &Footprint,
    request_bytes: usize,
) -> Result<Option<(&'a Queue, Permit)>, Status> {
    (Origin::of(call).check_passed_on(&*call.front.backend, &footprint.past_reads)).await?;
    let queue = match footprint.values_returned {
        0 => &call.front.passed_on_calls,
        1..=FEW_VALUES => &call.front.reading_writes,
        _ => return Ok(None),
    };
    let flow = call.flow.or_priority(footprint.priority());
    let seat = call.wait_in(queue, flow, 1, request_bytes).await?;
    Ok(Some((queue, seat)))
}

/// A write whose answer may be large waits for a turn, and holds it until it has been answered.
/// That bounds the answers that wait for memory.
///
/// Every update that Kubernetes makes could return a value, so the turns alone would also bound how
/// many of those are under way. When there is no turn free, one whose values are small goes ahead.
/// Should they grow meanwhile, its answer only shares them with the history.
async fn admit<B: Backend>(call: &Call<B>, footprint: &Footprint) -> Result<Option<Permit>, Error> {
    if footprint.values_returned == 0 {
        return Ok(None);
    }
    let turns = &call.front.reading_writes;
    match turns.try_admit(call.flow, 1) {
        Some(turn) => Ok(Some(turn)),
        None if footprint.values_returned <= FEW_VALUES
            && footprint.names_at_most(&call.front.view().head, UNMETERED_BYTES) =>
        {
            Ok(None)
        }
        None => Box::pin(call.take(turns, 1)).await.map(Some),
    }
}

async fn respond<B: Backend>(call: &Call<B>, outcome: TxnOutcome, layout: Layout) -> Reply {
    let header = call
        .front
        .header(call.front.view().identity, outcome.revision);
    // Raft shares the few threads that serve requests.
    let answer = match outcome.is_bulky() {
        true => Box::pin(threads::run_pooled(async move { layout(outcome, header) })).await,
        false => layout(outcome, header),
    };
    let answer = send::framed(answer?)?;
    if answer.length() <= UNMETERED_BYTES
        && let Some(reply) = call.try_reply(answer.length(), || answer.to_vec())
    {
        return reply;
    }
    // A large answer waits for memory, as its write cannot be refused now. It unpacks nothing until
    // then, and afterwards only what it is sending.
    let bytes = answer.length().min(SENDING_BYTES);
    let waiting = async { Ok(call.front.response_budget.wait_for(call.flow, bytes).await) };
    let memory = Box::pin(bulk::within_lifetime(waiting)).await?;
    Ok(send::begin(answer, call, memory))
}

pub async fn compact<B: Backend>(mut call: Call<B>) -> Reply {
    let request: CompactionRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    // This is read before the call. If the history were replaced during it, the compaction would
    // otherwise be recorded against the new one.
    let era = call.front.backend.era();
    let answer = call
        .ask(call.method.path, request, async |store, request| {
            store.compact(request).await
        })
        .await?;
    let history_key = (answer.header.unwrap_or_default().cluster_id, era);
    call.front
        .note_compaction(history_key, Revision(request.revision));
    call.reply(answer).await
}
