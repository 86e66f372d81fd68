//! Put, DeleteRange, transactions that write and Compact, which the store decides.

use prost::Message;
use tidemark_history::{KeyRange, Revision};
use tidemark_kv::TxnOutcome;
use tidemark_kv::answer::Answer;
use tidemark_kv::{Error, validate};
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    CompactionRequest, DeleteRangeRequest, DeleteRangeResponse, PutRequest, PutResponse, RequestOp,
    ResponseHeader, TxnRequest, TxnResponse,
};

use super::send;
use crate::access::Footprint;
use crate::backend::{Authority, Backend};
use crate::call::{Call, UNMETERED_BYTES};
use crate::grpc::Reply;
use crate::{access, bulk};

/// A cache holds an answer of up to this many values whole, which spares it a connection.
const FEW_VALUES: usize = 4;
/// About the most that an answer holds while it leaves: its chunks, and the value that ends one.
const SENDING_BYTES: usize = 4 << 20;

type Layout = fn(TxnOutcome, Option<ResponseHeader>) -> Result<Answer<()>, Error>;

pub async fn put<B: Backend>(mut call: Call<B>) -> Reply {
    let request: PutRequest = call.request().await?;
    validate::put(&request)?;
    access::require(call.peer.caller.may_write())?;
    call.authorize(&KeyRange::key(&request.key))?;
    let values = usize::from(request.prev_kv);
    let as_txn = |put| alone(Request::RequestPut(put));
    write::<_, _, PutResponse>(call, request, values, as_txn, TxnOutcome::into_only_answer).await
}

pub async fn delete_range<B: Backend>(mut call: Call<B>) -> Reply {
    let request: DeleteRangeRequest = call.request().await?;
    validate::delete_range(&request)?;
    access::require(call.peer.caller.may_write())?;
    call.authorize(&KeyRange::from_etcd(&request.key, &request.range_end))?;
    let values = access::values_returned(request.prev_kv, &request.range_end);
    let as_txn = |delete| alone(Request::RequestDeleteRange(delete));
    write::<_, _, DeleteRangeResponse>(call, request, values, as_txn, TxnOutcome::into_only_answer)
        .await
}

pub async fn txn<B: Backend>(call: Call<B>, request: TxnRequest, footprint: Footprint) -> Reply {
    let values = footprint.values_returned;
    write::<_, _, TxnResponse>(call, request, values, |txn| txn, TxnOutcome::into_answer).await
}

/// One operation as a transaction.
fn alone(request: Request) -> TxnRequest {
    let request = Some(request);
    TxnRequest {
        success: vec![RequestOp { request }],
        ..TxnRequest::default()
    }
}

/// Has the store run `request`, whose answer is an `A` with at most so many `values`.
async fn write<B: Backend, Q: Message + 'static, A: Message + Default + 'static>(
    call: Call<B>,
    request: Q,
    values: usize,
    as_txn: fn(Q) -> TxnRequest,
    layout: Layout,
) -> Reply {
    match call.authority()? {
        Authority::Local(store) => {
            let _turn = call.admit_write(values > 0).await?;
            let outcome = store.txn(as_txn(request)).await?;
            respond(call, outcome, layout).await
        }
        Authority::Upstream(upstream) if values > FEW_VALUES => {
            call.pipe(&*upstream, request).await
        }
        Authority::Upstream(upstream) => {
            let _turn = call.admit_write(values > 0).await?;
            let answer: A = call
                .ask_upstream(&*upstream, call.method.path, request)
                .await?;
            call.reply(answer).await
        }
    }
}

/// A large answer waits for memory, as its write cannot be refused now. It unpacks nothing until
/// then, and afterwards only what it is sending.
async fn respond<B: Backend>(call: Call<B>, outcome: TxnOutcome, layout: Layout) -> Reply {
    let header = call
        .front
        .header(call.front.view().identity, outcome.revision);
    // Raft shares the few threads that serve requests.
    let answer = match outcome.is_bulky() {
        true => threads::run_pooled(async move { layout(outcome, header) }).await,
        false => layout(outcome, header),
    };
    let answer = send::framed(answer?)?;
    if answer.length() <= UNMETERED_BYTES {
        return call.reply_framed(answer.to_vec().into());
    }
    let (budget, bytes) = (
        &call.front.response_budget,
        answer.length().min(SENDING_BYTES),
    );
    let memory =
        bulk::within_lifetime(async { Ok(budget.wait_for(&call.peer, bytes).await) }).await?;
    Ok(send::begin(answer, &call, memory))
}

pub async fn compact<B: Backend>(mut call: Call<B>) -> Reply {
    let request: CompactionRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    // Read first, or a history that takes over meanwhile would inherit the compaction.
    let replacements = call.front.backend.replacements();
    let answer = call
        .ask(call.method.path, request, async |store, request| {
            store.compact(request).await
        })
        .await?;
    let lineage = (answer.header.unwrap_or_default().cluster_id, replacements);
    *call.front.last_compaction.lock() = (lineage, Revision(request.revision));
    call.reply(answer).await
}
