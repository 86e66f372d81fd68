//! The Lock service, for the clients that have no lock of their own, such as jetcd.

use bytes::Bytes;
use tidemark_history::KeyRange;
use tidemark_kv::query::header;
use tidemark_proto::etcdserverpb::{LeaseGrantRequest, LeaseGrantResponse};
use tidemark_proto::v3lockpb::{LockRequest, LockResponse, UnlockRequest, UnlockResponse};
use tonic::Status;

use crate::backend::{Authority, Backend};
use crate::call::Call;
use crate::grpc::Reply;
use crate::{access, waiting_line};

const GRANT: &str = "/etcdserverpb.Lease/LeaseGrant";
const ETCD_SESSION_SECONDS: i64 = 60;

pub async fn lock<B: Backend>(mut call: Call<B>) -> Reply {
    let mut request: LockRequest = call.request().await?;
    access::require(call.peer.caller.may_write())?;
    let line = waiting_line::authorize(&call, &request.name)?;
    let memory = waiting_line::admit(&call, request.name.len()).await?;
    request.lease = lease_to_pass_on(&call, request.lease).await?;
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

/// etcd would grant a lease for each call that names none, so a call that is sent again would wait
/// behind its own key. The cache grants that lease beforehand.
pub async fn lease_to_pass_on<B: Backend>(call: &Call<B>, named: i64) -> Result<i64, Status> {
    match &call.front.authority {
        Authority::Upstream(upstream) if named == 0 && upstream.is_etcd() => {
            let request = LeaseGrantRequest {
                ttl: ETCD_SESSION_SECONDS,
                id: 0,
            };
            let granted: LeaseGrantResponse =
                call.ask_upstream(&**upstream, GRANT, request).await?;
            Ok(granted.id)
        }
        _ => Ok(named),
    }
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
