//! The table of gRPC methods.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::routing::{MethodRouter, post};
use http::Request;
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use crate::backend::Backend;
use crate::call::Call;
use crate::front::Front;
use crate::grpc::Reply;
use crate::{admin, kv, lease, refill, watch};

/// The etcd v3 API and the refill protocol, for `tidemark_net::serve`. Open streams end at
/// `shutdown`, with an error that makes clients resume elsewhere.
pub fn routes<B: Backend>(
    backend: Arc<B>,
    registry: &mut Registry,
    shutdown: CancellationToken,
) -> Router {
    let front = Arc::new(Front::new(backend, registry, shutdown));
    let frames = Arc::new(refill::SharedFrames::default());
    let methods = [
        front.method("/etcdserverpb.KV/Range", kv::range),
        front.method("/etcdserverpb.KV/RangeStream", kv::range_stream),
        front.method("/etcdserverpb.KV/Put", kv::put),
        front.method("/etcdserverpb.KV/DeleteRange", kv::delete_range),
        front.method("/etcdserverpb.KV/Txn", kv::txn),
        front.method("/etcdserverpb.KV/Compact", kv::compact),
        front.method("/etcdserverpb.Watch/Watch", watch::watch),
        front.method("/etcdserverpb.Lease/LeaseGrant", lease::grant),
        front.method("/etcdserverpb.Lease/LeaseRevoke", lease::revoke),
        front.method("/etcdserverpb.Lease/LeaseKeepAlive", lease::keep_alive),
        front.method(lease::TIME_TO_LIVE, lease::time_to_live),
        front.method("/etcdserverpb.Lease/LeaseLeases", lease::list),
        front.method("/etcdserverpb.Cluster/MemberList", admin::member_list),
        front.method("/etcdserverpb.Cluster/MemberAdd", admin::member_add),
        front.method("/etcdserverpb.Cluster/MemberRemove", admin::member_remove),
        front.method("/etcdserverpb.Cluster/MemberPromote", admin::member_promote),
        front.method("/etcdserverpb.Maintenance/Alarm", admin::alarm),
        front.method("/etcdserverpb.Maintenance/Status", admin::status),
        front.method("/etcdserverpb.Maintenance/Defragment", admin::defragment),
        front.method("/etcdserverpb.Maintenance/HashKV", admin::hash),
        front.method("/etcdserverpb.Maintenance/Snapshot", admin::snapshot),
        front.method("/etcdserverpb.Maintenance/MoveLeader", admin::move_leader),
        front.method("/tidemark.v1.Barrier/Probe", kv::probe),
        front.method("/tidemark.v1.Refill/Split", refill::split),
        front.method("/tidemark.v1.Refill/Scan", move |call| {
            refill::scan(call, frames.clone())
        }),
        ("/etcdserverpb.{*method}", post(unsupported)),
    ];
    methods
        .into_iter()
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
        path: &'static str,
        handler: impl Fn(Call<B>) -> F + Send + Sync + 'static,
    ) -> (&'static str, MethodRouter)
    where
        F: Future<Output = Reply> + Send + 'static,
    {
        let shared = Arc::new((self.clone(), Arc::new(self.metrics.method(path)), handler));
        let serve = move |request: Request<Body>| async move {
            let (front, method, handler) = &*shared;
            method.requests.inc();
            let reply =
                async { handler(Call::admit(front.clone(), method.clone(), request)?).await };
            reply.await.unwrap_or_else(|status| {
                method.refusals.inc();
                status.into_http()
            })
        };
        (path, post(serve))
    }
}
