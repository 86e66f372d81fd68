//! Renewals of leases, which take a path of their own, since a late one costs its holder's keys.
//!
//! They share no queue and no connection with other calls, and need no proof that a cache is fresh.
//! This file serves a client's stream, [`resend`] gets each renewal to a server that takes it, and
//! [`attempt`] sends it once. A member sends its late ones on in [`batches`].

mod attempt;
mod batches;
mod granter;
mod kept;
mod leased_keys;
mod resend;
mod rights;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use futures::future::{Either, ready};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use tidemark_kv::Error;
use tidemark_net::Queue;
use tidemark_proto::etcdserverpb::{LeaseKeepAliveRequest, LeaseKeepAliveResponse};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use self::batches::Batches;
use crate::access;
use crate::backend::Backend;
use crate::call::Call;
use crate::front::budget_with_share;
use crate::grpc::{Reply, RequestReader, ResponseWriter};

pub use granter::grant_upstream;

pub const KEEP_ALIVE: &str = "/etcdserverpb.Lease/LeaseKeepAlive";

/// Far above one renewal or its answer.
const RENEWAL_BYTES: usize = 4 << 10;
/// Renewals of one stream that may always be unanswered together. They are answered in order, as in etcd.
const RENEWALS_PER_STREAM: usize = 256;
/// Further ones, which all streams share. Without them, a slow disk would let a stream renew only a
/// thousand leases a second. An answer that waits for its turn takes under 1 KB.
const SPARE_PLACES: usize = 4 * RENEWALS;
/// Renewals that may be under way in all, each with about 10 KB. So few take the store well under
/// the shortest lease, which is how long another client's may wait behind them.
const RENEWALS: usize = 4096;
/// Enough for 12,000 a second, if each waits for its first resend.
const RENEWALS_PER_CLIENT: usize = RENEWALS / 4 * 3;

/// What the renewals at one server share.
pub struct Renewals {
    seats: Queue,
    spare_places: Arc<Semaphore>,
    /// The path upstream that a cache tries first: the one that last answered.
    first_path: AtomicUsize,
    verdicts: rights::Verdicts,
    kept: kept::KeptLeases,
    leased_keys: leased_keys::LeasedKeys,
}

impl Default for Renewals {
    fn default() -> Self {
        Self {
            seats: budget_with_share(RENEWALS, RENEWALS_PER_CLIENT),
            spare_places: Semaphore::new(SPARE_PLACES).into(),
            first_path: 0.into(),
            verdicts: rights::Verdicts::default(),
            kept: kept::KeptLeases::default(),
            leased_keys: leased_keys::LeasedKeys::default(),
        }
    }
}

/// What the store has decided about one renewal.
enum Outcome {
    /// With a TTL of 0 if the lease has ended.
    Answered(LeaseKeepAliveResponse),
    /// The caller may not renew the lease with this id.
    Denied(i64),
}

pub async fn keep_alive<B: Backend>(mut call: Call<B>, renewals: Arc<Renewals>) -> Reply {
    access::require(call.peer.caller.may_write())?;
    let requests = call.requests();
    let (mut writer, response) = call.begin_response(RENEWAL_BYTES);
    let call = Arc::new(call);
    tokio::spawn(async move {
        let outcome = tokio::select! {
            biased;
            status = call.interruption() => Err(status),
            outcome = renew_all(&call, &renewals, requests, &mut writer) => outcome,
        };
        writer.finish(outcome).await;
    });
    Ok(response)
}

async fn renew_all<B: Backend>(
    call: &Arc<Call<B>>,
    renewals: &Arc<Renewals>,
    requests: RequestReader,
    writer: &mut ResponseWriter,
) -> Result<(), Status> {
    let own_places = &Arc::new(Semaphore::new(RENEWALS_PER_STREAM));
    let batches = &Arc::new(Batches::default());
    let started = stream::try_unfold(requests, |mut requests| async move {
        let Some(request) = requests.next(RENEWAL_BYTES).await? else {
            return Ok::<_, Status>(None);
        };
        let place = tokio::select! {
            biased;
            own = own_places.clone().acquire_owned() => own,
            spare = renewals.spare_places.clone().acquire_owned() => spare,
        };
        let task = start(call.clone(), renewals.clone(), batches.clone(), request).await;
        let outcome = task.unwrap_or_else(|_| Err(Error::Stopped.into()));
        let began = Instant::now();
        let outcome = outcome.map(move |it| Ok::<_, Status>((it, began, place)));
        let in_turn = keep_place(outcome, call.renewal_needs_keys());
        Ok(Some((in_turn.map(Ok), requests)))
    });
    let in_order = started.try_buffered(RENEWALS);
    let mut outcomes = in_order.try_buffer_unordered(RENEWALS).boxed();
    let (mut ending, mut newest_answered) = (Ok(()), None);
    // An error would end the stream, which a client shares among all its leases.
    while let Some((outcome, began, _place)) =
        writer.unless_abandoned(outcomes.try_next()).await??
    {
        let answer = match outcome {
            Ok(Outcome::Answered(answer)) => {
                newest_answered = newest_answered.max(Some(began));
                answer
            }
            // It was overtaken, so the stream still serves other leases. Its client will ask again.
            Err(failure) if newest_answered > Some(began) => {
                ending = Err(failure);
                continue;
            }
            Err(failure) => return Err(failure),
            Ok(Outcome::Denied(id)) => {
                ending = access::require(false).map_err(Status::from);
                let mut header = None;
                call.front.complete_header(&mut header);
                LeaseKeepAliveResponse { header, id, ttl: 0 }
            }
        };
        writer.put(&answer).await?;
        writer.flush().await?;
    }
    // The client has sent its last renewal, so it loses nothing by hearing the reason now.
    ending
}

/// Holds later answers back until `outcome` is ready, and then returns it. One that may be waiting for
/// etcd's list of keys gives way sooner, or its client would take its other leases for lost.
async fn keep_place<F: Future + Unpin>(
    mut outcome: F,
    may_be_overtaken: bool,
) -> impl Future<Output = F::Output> {
    tokio::select! {
        biased;
        outcome = &mut outcome => Either::Left(ready(outcome)),
        () = sleep(rights::LIST_PATIENCE), if may_be_overtaken => Either::Right(outcome),
    }
}

/// Returns once the renewal has its seat, so a stream is read no further while its client has its
/// share. It is a task, so that a client which reads no answers keeps no seat.
async fn start<B: Backend>(
    call: Arc<Call<B>>,
    renewals: Arc<Renewals>,
    batches: Arc<Batches>,
    request: LeaseKeepAliveRequest,
) -> AbortOnDropHandle<Result<Outcome, Status>> {
    let (note_seat, has_seat) = tokio::sync::oneshot::channel();
    let task = AbortOnDropHandle::new(tokio::spawn(Box::pin(async move {
        let _seat = renewals.seats.wait_for(call.flow, 1).await;
        _ = note_seat.send(());
        resend::until_answered(&call, &renewals, &batches, request).await
    })));
    _ = has_seat.await;
    task
}
