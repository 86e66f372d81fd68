//! The Lock service, for the clients that have no lock of their own, such as jetcd.

use bytes::Bytes;
use tidemark_history::KeyRange;
use tidemark_kv::query::header;
use tidemark_proto::v3lockpb::{LockRequest, LockResponse, UnlockRequest, UnlockResponse};

use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::Reply;
use crate::{access, waiting_line};

pub async fn lock<B: Backend>(mut call: Call<B>) -> Reply {
    let request: LockRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    let line = waiting_line::authorize(&call, &request.name)?;
    let memory = waiting_line::admit(&call, request.name.len()).await?;
    let front = call.front.clone();
    let locking = call.ask_until_interrupted(request, async move |store, request| {
        let place =
            waiting_line::acquire(front, store, memory, line, request.lease, Bytes::new()).await?;
        Ok(LockResponse {
            header: None,
            key: place.key,
        })
    });
    let locked = locking.await?;
    call.reply(locked).await
}

pub async fn unlock<B: Backend>(mut call: Call<B>) -> Reply {
    let request: UnlockRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    call.authorize(&KeyRange::key(&request.key))?;
    call.delegate(request, async |store, request| {
        let outcome = waiting_line::run(&*store, [], [waiting_line::delete(request.key)]).await?;
        Ok(UnlockResponse {
            header: header(outcome.revision),
        })
    })
    .await
}
