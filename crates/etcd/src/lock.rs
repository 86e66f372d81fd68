//! The Lock service, for the clients that have no lock of their own, such as jetcd.

use tidemark_proto::v3lockpb::{LockRequest, LockResponse, UnlockRequest, UnlockResponse};

use crate::access;
use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::Reply;
use crate::waiting_line::{self, Candidate};

pub async fn lock<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LockRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    let line = waiting_line::authorize(&call, &request.name)?;
    let candidate = Candidate {
        line,
        lease: request.lease,
        value: None,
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
    let key = request.key.clone();
    let change = (&key[..], None, waiting_line::delete(key.clone()));
    waiting_line::change_key(call, request, change, |header, _| {
        Ok(UnlockResponse { header })
    })
    .await
}
