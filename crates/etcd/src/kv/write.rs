//! Put, DeleteRange and Compact, which the store decides.

use tidemark_history::{HistoryId, KeyRange, Revision};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;
use tidemark_proto::etcdserverpb::{
    CompactionRequest, DeleteRangeRequest, DeleteRangeResponse, PutRequest, PutResponse, RequestOp,
    ResponseHeader, TxnRequest,
};
use tonic::Status;

use crate::call::Call;
use crate::grpc::Reply;
use crate::{Backend, Store, access, validate};

pub async fn put<B: Backend>(mut call: Call<B>) -> Reply {
    let request: PutRequest = call.request().await?;
    validate::put(&request)?;
    access::require(call.peer.identity.may_write())?;
    access::keys(&call.peer.identity, &KeyRange::key(&request.key))?;
    let _turn = call.admit_write(request.prev_kv).await?;
    call.delegate(request, async |store, request| {
        match alone(&*store, Request::RequestPut(request)).await? {
            (header, Some(Response::ResponsePut(put))) => Ok(PutResponse { header, ..put }),
            _ => unreachable!("a put is answered by a put"),
        }
    })
    .await
}

pub async fn delete_range<B: Backend>(mut call: Call<B>) -> Reply {
    let request: DeleteRangeRequest = call.request().await?;
    validate::delete_range(&request)?;
    access::require(call.peer.identity.may_write())?;
    access::keys(
        &call.peer.identity,
        &KeyRange::from_etcd(&request.key, &request.range_end),
    )?;
    let _turn = call.admit_write(request.prev_kv).await?;
    call.delegate(request, async |store, request| {
        match alone(&*store, Request::RequestDeleteRange(request)).await? {
            (header, Some(Response::ResponseDeleteRange(delete))) => {
                Ok(DeleteRangeResponse { header, ..delete })
            }
            _ => unreachable!("a delete is answered by a delete"),
        }
    })
    .await
}

/// Runs one operation as a transaction.
async fn alone(
    store: &dyn Store,
    request: Request,
) -> Result<(Option<ResponseHeader>, Option<Response>), Status> {
    let success = vec![RequestOp {
        request: Some(request),
    }];
    let mut answer = store
        .txn(TxnRequest {
            success,
            ..TxnRequest::default()
        })
        .await?;
    Ok((
        answer.header,
        answer
            .responses
            .pop()
            .and_then(|operation| operation.response),
    ))
}

pub async fn compact<B: Backend>(mut call: Call<B>) -> Reply {
    let request: CompactionRequest = call.request().await?;
    access::require(call.peer.identity.may_write())?;
    let answer = call
        .ask(call.method.path, request, async |store, request| {
            store.compact(request).await
        })
        .await?;
    let identity = HistoryId(answer.header.unwrap_or_default().cluster_id);
    *call.front.last_compaction.lock() = (identity, Revision(request.revision));
    call.reply(answer).await
}
