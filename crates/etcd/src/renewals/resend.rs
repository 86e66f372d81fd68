//! Sends one renewal by one path after another, until the store has decided it.
//!
//! Its server may be frozen or its connection lost, and the lease would end before anything else
//! noticed. Renewing twice does no harm, so no failure has to be understood first.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::LeaseKeepAliveRequest;
use tokio::time::{Instant, timeout, timeout_at};
use tonic::{Code, Status};

use super::attempt::{Attempt, renew_locally};
use super::batches::Batches;
use super::rights::may_renew;
use super::{Outcome, Renewals};
use crate::backend::{Authority, Backend, Store};
use crate::call::Call;
use crate::delivery::DELIVERY_TIMEOUT;
use crate::upstream::{RENEWAL_CONNECTIONS, Upstream};

/// A renewal with no answer is sent again after this long. The shortest lease, renewed after a third
/// of its time, then has room for two more attempts.
const FIRST_RESEND: Duration = Duration::from_millis(250);
const LATER_RESENDS: Duration = Duration::from_millis(500);
/// The attempts that begin within this time go on, since the store may only be slow. Later ones look
/// for the end of an outage, and each is given up after this time, so that they do not pile up.
const EARLY: Duration = Duration::from_secs(2);
/// Doubled at each failure, so that renewals do not spin while every server refuses.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(20);

pub async fn until_answered<B: Backend>(
    call: &Arc<Call<B>>,
    renewals: &Renewals,
    batches: &Arc<Batches>,
    request: LeaseKeepAliveRequest,
) -> Result<Outcome, Status> {
    match &call.front.authority {
        Authority::Upstream(upstream) => at_cache(call, &**upstream, renewals, request).await,
        Authority::Local(store) => at_member(call, store, batches, request).await,
    }
}

async fn at_cache<B: Backend>(
    call: &Call<B>,
    upstream: &dyn Upstream,
    renewals: &Renewals,
    request: LeaseKeepAliveRequest,
) -> Result<Outcome, Status> {
    let (first_path, id) = (&renewals.first_path, request.id);
    let (kept, rights) = (&renewals.kept, call.route.rights());
    let share = || renewals.verdicts.share(id, rights);
    let verdict = call.renewal_needs_keys().then(share);
    if let Some(verdict) = &verdict {
        let judging = by_any_path(call, upstream, first_path, |attempt| async move {
            may_renew(&attempt, renewals, id).await
        });
        let allowing = Box::pin(timeout(DELIVERY_TIMEOUT, verdict.allows(judging)));
        if !allowing.await.or(Err(Error::Timeout))?? {
            kept.note(&Outcome::Denied(id), rights);
            return Ok(Outcome::Denied(id));
        }
    }
    let renewing = by_any_path(call, upstream, first_path, |attempt| async move {
        attempt.renew(request).await
    });
    let outcome = renewing.await?;
    if verdict.is_some() {
        kept.note(&outcome, rights);
    }
    Ok(outcome)
}

async fn by_any_path<'a, B: Backend, T, F: Future<Output = Result<T, Status>>>(
    call: &'a Call<B>,
    upstream: &'a dyn Upstream,
    first_path: &AtomicUsize,
    send: impl Fn(Attempt<'a, B>) -> F + Copy,
) -> Result<T, Status> {
    let (first, servers) = (first_path.load(Relaxed), upstream.server_count());
    let path_count = servers * RENEWAL_CONNECTIONS;
    let mut paths = (first..first + path_count).cycle();
    race(call, servers, || {
        let mut untried = paths.by_ref().take(path_count);
        let next = untried.find_map(|path| Some((path, Attempt::by(call, upstream, path)?)));
        async move {
            let Some((path, attempt)) = next else {
                upstream.find_another().await;
                return Err(crate::delivery::no_server().into());
            };
            let outcome = send(attempt).await?;
            first_path.fetch_max(path, Relaxed);
            Ok(outcome)
        }
    })
    .await
}

/// A member's own link to the leader may be the trouble, so it asks the others in turn too. A server
/// that has passed the renewal on does that itself.
async fn at_member<B: Backend>(
    call: &Arc<Call<B>>,
    store: &Arc<dyn Store>,
    batches: &Arc<Batches>,
    request: LeaseKeepAliveRequest,
) -> Result<Outcome, Status> {
    if store.is_stalled()
        && call.route.hops == 0
        && let Some(others) = store.other_members()
    {
        let send = |attempt: Attempt<'_, B>| batches.renew(call, &others, attempt.path, request);
        return Box::pin(by_any_path(call, &*others, &AtomicUsize::new(0), send)).await;
    }
    let mut attempts = 0..;
    race(call, 1, || {
        let nth: usize = attempts.next().expect("it has no end");
        let others = (nth > 0 && call.route.hops == 0).then(|| store.other_members());
        async move {
            let elsewhere = others.flatten().and_then(|others| {
                let path = (nth % (others.server_count() + 1)).checked_sub(1)?;
                Some((others, path))
            });
            match elsewhere {
                Some((others, path)) => batches.renew(call, &others, path, request).await,
                None => renew_locally(call, &**store, request).await,
            }
        }
    })
    .await
}

/// Begins another attempt whenever the latest has failed or is late, and returns the first success.
/// It gives up early only after as many failures as there are `servers`.
async fn race<B: Backend, T, F: Future<Output = Result<T, Status>>>(
    call: &Call<B>,
    servers: usize,
    mut attempt: impl FnMut() -> F,
) -> Result<T, Status> {
    let began = Instant::now();
    let deadline = began + DELIVERY_TIMEOUT;
    let mut under_way = FuturesUnordered::new();
    let (mut failures, mut pause) = (0, PAUSE_AFTER_FAILURE);
    for nth in 0.. {
        let now = Instant::now();
        if now >= deadline {
            break;
        }
        let limit = if now < began + EARLY {
            deadline
        } else {
            now + EARLY
        };
        let sending = timeout_at(limit, attempt());
        under_way.push(async move { (nth, sending.await) });
        let mut next = deadline.min(
            now + if nth == 0 {
                FIRST_RESEND
            } else {
                LATER_RESENDS
            },
        );
        loop {
            let (which, failure) = tokio::select! {
                biased;
                Some((which, ended)) = under_way.next() => match ended {
                    Ok(Ok(outcome)) => return Ok(outcome),
                    Ok(Err(failure)) => (which, failure),
                    Err(_) => continue,
                },
                () = tokio::time::sleep_until(next) => break,
            };
            failures += 1;
            let may_pass = matches!(
                failure.code(),
                Code::Unavailable
                    | Code::ResourceExhausted
                    | Code::Unknown
                    | Code::Cancelled
                    | Code::Internal
            );
            if failures >= servers && under_way.is_empty() {
                // The client of a server that is cut off had better try another.
                match (may_pass, *call.front.backend.has_leader().borrow()) {
                    (true, true) => {}
                    (true, false) if call.route.needs_leader => return Err(Error::NoLeader.into()),
                    _ => return Err(failure),
                }
            }
            if which == nth {
                next = next.min(Instant::now() + pause);
                pause = LATER_RESENDS.min(pause * 2);
            }
        }
    }
    Err(Error::Timeout.into())
}
