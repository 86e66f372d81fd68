//! The table of gRPC methods.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::routing::{MethodRouter, get, post};
use http::Request;
use prometheus_client::registry::Registry;
use tidemark_net::HOPS;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use crate::backend::Backend;
use crate::call::Call;
use crate::front::Front;
use crate::grpc::{EarlyHead, Head, Reply, shortened};
use crate::leaderless::DirectWrite;
use crate::metrics::Kind::{self, Health, Other, Write};
use crate::upstream::TXN_PATH;
use crate::{
    admin, election, health, kv, lease, lock, peers, refill, renewals, rights, slices,
    waiting_line, watch,
};

/// The etcd v3 API and the refill protocol, for `tidemark_net::serve`. Open streams end at
/// `shutdown`, with an error that makes clients resume elsewhere.
pub fn routes<B: Backend>(
    backend: Arc<B>,
    registry: &mut Registry,
    shutdown: CancellationToken,
) -> Router {
    let front = Arc::new(Front::new(backend, registry, shutdown));
    waiting_line::start_sweeping(front.clone());
    if front.backend.awaits_rules() {
        front.start_following_rules();
    }
    let frames = Arc::new(refill::SharedFrames::default());
    let groups = Arc::new(watch::Groups::default());
    let slices = slices::Slices::start(front.clone(), frames.clone());
    let old_starts = Arc::new(watch::OldStarts::new(front.clone()));
    let renewals = Arc::new(renewals::Renewals::default());
    let board = front.backend.board();
    #[rustfmt::skip]
    let methods = [
        front.method(Other, "/etcdserverpb.KV/Range", kv::range),
        front.method(Other, "/etcdserverpb.KV/RangeStream", kv::range_stream),
        front.method(Write, "/etcdserverpb.KV/Put", kv::put),
        front.method(Write, "/etcdserverpb.KV/DeleteRange", kv::delete_range),
        front.method(Write, TXN_PATH, kv::txn),
        front.method(Write, "/etcdserverpb.KV/Compact", kv::compact),
        front.method(Other, "/etcdserverpb.Watch/Watch", move |call| watch::watch(call, groups.clone(), old_starts.clone())),
        front.method(Write, "/etcdserverpb.Lease/LeaseGrant", lease::grant),
        front.method(Write, "/etcdserverpb.Lease/LeaseRevoke", rights::revoke),
        front.method(Other, renewals::KEEP_ALIVE, move |call| renewals::keep_alive(call, renewals.clone())),
        front.method(Other, lease::TIME_TO_LIVE, lease::time_to_live),
        front.method(Other, "/etcdserverpb.Lease/LeaseLeases", lease::list),
        front.method(Other, "/etcdserverpb.Cluster/MemberList", admin::member_list),
        front.method(Other, "/etcdserverpb.Cluster/MemberAdd", admin::member_add),
        front.method(Other, "/etcdserverpb.Cluster/MemberRemove", admin::member_remove),
        front.method(Other, "/etcdserverpb.Cluster/MemberPromote", admin::member_promote),
        front.method(Other, "/etcdserverpb.Maintenance/Alarm", admin::alarm),
        front.method(Other, "/etcdserverpb.Maintenance/Status", admin::status),
        front.method(Other, "/etcdserverpb.Maintenance/Defragment", admin::defragment),
        front.method(Other, "/etcdserverpb.Maintenance/HashKV", admin::hash),
        front.method(Other, "/etcdserverpb.Maintenance/Snapshot", admin::snapshot),
        front.method(Other, "/etcdserverpb.Maintenance/MoveLeader", admin::move_leader),
        front.method(Other, "/tidemark.v1.Barrier/Probe", kv::probe),
        front.method(Other, "/tidemark.v1.Peers/Exchange", move |call| peers::exchange(call, board.clone())),
        front.method(Other, "/tidemark.v1.Slices/Follow", move |call| slices::follow(call, slices.clone())),
        front.method(Other, "/tidemark.v1.Refill/Replaced", refill::replaced),
        front.method(Other, "/tidemark.v1.Refill/Split", {
            let frames = frames.clone();
            move |call| refill::split(call, frames.clone())
        }),
        front.method(Other, "/tidemark.v1.Refill/MeasurePast", refill::measure_past),
        front.method(Other, "/tidemark.v1.Refill/Scan", {
            let frames = frames.clone();
            move |call| refill::scan(call, frames.clone())
        }),
        front.method(Other, "/tidemark.v1.Refill/Changes", move |call| {
            refill::changes(call, frames.clone())
        }),
        front.method(Write, "/v3lockpb.Lock/Lock", lock::lock),
        front.method(Write, "/v3lockpb.Lock/Unlock", lock::unlock),
        front.method(Write, "/v3electionpb.Election/Campaign", election::campaign),
        front.method(Write, "/v3electionpb.Election/Proclaim", election::proclaim),
        front.method(Write, "/v3electionpb.Election/Resign", election::resign),
        front.method(Other, "/v3electionpb.Election/Leader", election::leader),
        front.method(Other, "/v3electionpb.Election/Observe", election::observe),
        front.method(Health, "/grpc.health.v1.Health/Check", health::check),
        front.method(Health, "/grpc.health.v1.Health/Watch", health::watch),
        ("/health", get(health::over_http::<B>).with_state(front.clone())),
        ("/version", get(health::version)),
        ("/etcdserverpb.{*method}", post(unsupported)),
    ];
    // A member's port has these already, and a cache's other port.
    let probes = [
        (
            "/readyz",
            get(health::readiness::<B>).with_state(front.clone()),
        ),
        ("/livez", get(async || "ok\n")),
    ];
    methods
        .into_iter()
        .chain(probes.into_iter().filter(|_| front.is_cache()))
        .fold(Router::new(), |router, (path, method)| {
            router.route(path, method)
        })
}

async fn unsupported(request: Request<Body>) -> http::Response<Body> {
    Status::unimplemented(format!(
        "tidemark: {} is not supported",
        request.uri().path()
    ))
    .into_http()
}

impl<B: Backend> Front<B> {
    fn method<F>(
        self: &Arc<Self>,
        kind: Kind,
        path: &'static str,
        handler: impl Fn(Call<B>) -> F + Send + Sync + 'static,
    ) -> (&'static str, MethodRouter)
    where
        F: Future<Output = Reply> + Send + 'static,
    {
        let shared = Arc::new((
            self.clone(),
            Arc::new(self.metrics.method(path, kind)),
            handler,
        ));
        let serve = move |request: Request<Body>| async move {
            let method = &shared.1;
            let tally = Arc::new(method.begin());
            let head = match Head::of(&request) {
                Ok(head) => head,
                Err(malformed) => {
                    method.refusals.inc();
                    tally.ends_with(Some(&malformed.1));
                    return malformed.into_http();
                }
            };
            // Tidemark's own processes take no reset for proof that nothing has happened.
            let may_be_repeated = kind == Write && !request.headers().contains_key(HOPS);
            let direct = (may_be_repeated && !shared.0.is_cache())
                .then(|| DirectWrite::with(request.headers()));
            EarlyHead::offer_to(move |early_head| async move {
                let (front, method, handler) = &*shared;
                let reply = async {
                    let mut call =
                        Call::admit(front.clone(), method.clone(), tally.clone(), head, request)?;
                    if may_be_repeated && call.peer.connection.is_multiplexed() {
                        call.early_head = Some(early_head);
                    }
                    let direct = direct.filter(|_| !call.route.needs_leader);
                    match direct {
                        // Only its request shows whether a Txn needs a leader.
                        Some(_) if path == TXN_PATH => call.direct_txn = direct,
                        Some(write) => write.await_leader(&call).await,
                        None => {}
                    }
                    call.check_position().await?;
                    call.learn_rules().await?;
                    let mut reply = pin!(handler(call));
                    let reply = poll_fn(|cx| tally.meter().timed(|| reply.as_mut().poll(cx))).await;
                    match direct {
                        Some(write) => reply.map_err(|refusal| write.reword(refusal)),
                        None => reply,
                    }
                };
                reply.await.map_err(|status| {
                    method.refusals.inc();
                    tally.ends_with(Some(&status));
                    shortened(status)
                })
            })
            .await
        };
        (path, post(serve))
    }
}
