//! Renewals of leases.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_kv::secrets::SECRETS;
use tidemark_proto::etcdserverpb::{
    LeaseKeepAliveRequest, LeaseKeepAliveResponse, LeaseTimeToLiveRequest, LeaseTimeToLiveResponse,
};
use tonic::Status;

use crate::access;
use crate::backend::{Authority, Backend};
use crate::call::Call;
use crate::grpc::{Reply, RequestReader, ResponseWriter};
use crate::lease::{TIME_TO_LIVE, require_writable_keys};
use crate::upstream::Upstream;

/// Far above one renewal or its answer.
const RENEWAL_BYTES: usize = 4 << 10;
/// Renewals of one stream that may be in flight together. They are answered in order, as in etcd.
const CONCURRENT_RENEWALS: usize = 256;
/// A renewal with no answer is sent again after this long, and then at twice the distance each time.
/// The shortest lease, renewed after a third of its time, has room for two more attempts.
const FIRST_RESEND: Duration = Duration::from_millis(250);
const LONGEST_RESEND: Duration = Duration::from_secs(2);
/// They take about 10 s, after which a frozen server's connection fails.
const MAX_RESENDS: usize = 7;

pub async fn keep_alive<B: Backend>(mut call: Call<B>) -> Reply {
    access::require(call.peer.caller.may_write())?;
    call.route.spares_secrets |= !call.peer.caller.may_read_secrets();
    let requests = call.requests();
    let (mut writer, response) = call.begin_response(RENEWAL_BYTES);
    tokio::spawn(async move {
        let outcome = tokio::select! {
            biased;
            status = call.interruption() => Err(status),
            outcome = renew_all(&call, requests, &mut writer) => outcome,
        };
        writer.finish(outcome).await;
    });
    Ok(response)
}

async fn renew_all<B: Backend>(
    call: &Call<B>,
    requests: RequestReader,
    writer: &mut ResponseWriter,
) -> Result<(), Status> {
    let requests = futures::stream::try_unfold(requests, async |mut requests| {
        Ok::<_, Status>(
            requests
                .next(RENEWAL_BYTES)
                .await?
                .map(|request| (request, requests)),
        )
    });
    let mut answers = pin!(
        requests
            .map(async |request| renew_until_answered(call, request?).await)
            .buffered(CONCURRENT_RENEWALS)
    );
    while let Some(answer) = answers.next().await {
        writer.put(&answer?).await?;
        writer.flush().await?;
    }
    Ok(())
}

/// The server that has a renewal may be frozen, and the lease would end before anything else noticed.
/// Renewing twice does no harm. The earlier attempts go on, since their server may only be slow.
async fn renew_until_answered<B: Backend>(
    call: &Call<B>,
    request: LeaseKeepAliveRequest,
) -> Result<LeaseKeepAliveResponse, Status> {
    // The server that has passed it on repeats it, and repeating those too would multiply them.
    if call.route.hops > 0 {
        return renew(call, request).await;
    }
    let attempt = async |is_repeat| {
        if is_repeat && let Authority::Upstream(upstream) = &call.front.authority {
            upstream.find_another().await;
        }
        renew(call, request).await
    };
    let (mut attempts, mut pause) = (FuturesUnordered::from_iter([attempt(false)]), FIRST_RESEND);
    for _ in 0..MAX_RESENDS {
        match tokio::time::timeout(pause, first_success(&mut attempts)).await {
            Ok(outcome) => return outcome,
            Err(_) => attempts.push(attempt(true)),
        }
        pause = LONGEST_RESEND.min(pause * 2);
    }
    first_success(&mut attempts).await
}

/// The last failure if none succeeds.
async fn first_success<T>(
    attempts: &mut FuturesUnordered<impl Future<Output = Result<T, Status>>>,
) -> Result<T, Status> {
    loop {
        let outcome = attempts.next().await.expect("an attempt is under way");
        if outcome.is_ok() || attempts.is_empty() {
            return outcome;
        }
    }
}

async fn renew<B: Backend>(
    call: &Call<B>,
    request: LeaseKeepAliveRequest,
) -> Result<LeaseKeepAliveResponse, Status> {
    // A starting cache in front of etcd does not know yet, and a lease could end while it waited.
    if call.front.backend.collections_with_writers().is_some() {
        require_writable_keys(call, request.id).await?;
    }
    match &call.front.authority {
        Authority::Local(store) => {
            let mut answer = store
                .lease_keep_alive(request, call.route.spares_secrets)
                .await?;
            call.front.complete_header(&mut answer.header);
            Ok(answer)
        }
        // A call for each renewal follows the cache from one upstream server to the next.
        Authority::Upstream(upstream) => {
            if call.route.spares_secrets && call.front.backend.store_kind().is_etcd() {
                require_no_secret(call, &**upstream, request.id).await?;
            }
            // Only a server whose history is known to be the cache's may say that a lease has ended.
            let path = call.method.path;
            if let Some(answer @ LeaseKeepAliveResponse { ttl: 1.., .. }) =
                call.ask_for_renewal(&**upstream, path, request).await
            {
                return Ok(answer);
            }
            call.ask_upstream(&**upstream, call.method.path, request)
                .await
        }
    }
}

/// Our store checks a renewal's keys itself, and etcd does not.
async fn require_no_secret<B: Backend>(
    call: &Call<B>,
    upstream: &dyn Upstream,
    id: i64,
) -> Result<(), Status> {
    let request = LeaseTimeToLiveRequest { id, keys: true };
    let answer: LeaseTimeToLiveResponse =
        match call.ask_for_renewal(upstream, TIME_TO_LIVE, request).await {
            Some(answer) => answer,
            None => call.ask_upstream(upstream, TIME_TO_LIVE, request).await?,
        };
    let holds_secret = answer.keys.iter().any(|key| SECRETS.contains(key));
    Ok(access::require(!holds_secret)?)
}
