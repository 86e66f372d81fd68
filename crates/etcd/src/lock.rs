//! The Lock service, for the clients that have no lock of their own, such as jetcd.

use bytes::Bytes;
use tidemark_history::KeyRange;
use tidemark_kv::query::header;
use tidemark_proto::v3lockpb::{LockRequest, LockResponse, UnlockRequest, UnlockResponse};

use crate::access;
use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::Reply;
use crate::records::RecordWrites;
use crate::waiting_line::{self, Candidate};

pub async fn lock<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LockRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    let line = waiting_line::authorize(&call, &request.name)?;
    call.closed_collections().await?.check(&line)?;
    let candidate = Candidate {
        line,
        lease: request.lease,
        value: Bytes::new(),
        memory: waiting_line::admit(&call, request.name.len()).await?,
    };
    waiting_line::serve(call, request, candidate, |place| LockResponse {
        header: Some(place.header),
        key: place.key,
    })
    .await
}

pub async fn unlock<B: Backend>(mut call: Call<B>) -> Reply {
    let request: UnlockRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    call.authorize(&KeyRange::key(&request.key))?;
    call.authorize_records(&RecordWrites::of_key(&request.key))?;
    call.closed_collections()
        .await?
        .check(&KeyRange::key(&request.key))?;
    let flow = call.flow;
    call.delegate(request, async move |store, request| {
        let outcome =
            waiting_line::run(&*store, flow, [], [waiting_line::delete(request.key)]).await?;
        Ok(UnlockResponse {
            header: header(outcome.revision),
        })
    })
    .await
}
