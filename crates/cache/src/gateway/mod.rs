//! Puts a cache behind a gateway, in front of kube-apiserver.

mod ages;
mod defaults;
mod memory;
mod outages;
mod own_keys;
mod reflected;
mod shown;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use http::{Extensions, StatusCode};
use tidemark_clients::Clients;
use tidemark_gateway::{Gateway, Memory, holding, is_long_running};
use tidemark_net::{Peer, Security, Steering};

use self::memory::GatewayMemory;
pub use self::memory::catalog;
pub use self::outages::follow_outages;
use self::reflected::ApiOnlyMemory;
pub use self::reflected::ReflectedKinds;
pub use self::shown::ShownKinds;
use crate::durations::Timer;
use crate::{Cache, HttpApi, Options};

/// The gateway that `options` ask for, if any.
pub fn start(
    options: &Options,
    listening: SocketAddr,
    security: &Security,
    cache: &Arc<Cache>,
    clients: Arc<Clients>,
) -> anyhow::Result<Option<Arc<Gateway>>> {
    if !options.gateway.is_on() {
        return Ok(None);
    }
    let authorities = options
        .security
        .ca
        .as_deref()
        .context("--kubeconfig, or a pod's service account, needs --ca, --cert and --key")?;
    let settings = options.settings.mirror.clone();
    let memory: Arc<dyn Memory> = match (cache.mirror.clone(), cache.reflected_kinds.clone()) {
        (Some(mirror), _) => Arc::new(GatewayMemory::new(
            cache.clone(),
            mirror,
            options.root(),
            settings,
            listening,
        )),
        (None, kinds) => Arc::new(ApiOnlyMemory {
            http: cache.http().clone(),
            kinds: kinds.expect("a cache has one or the other"),
            settings,
        }),
    };
    Gateway::start(&options.gateway, security, authorities, memory, clients).map(Some)
}

/// Gives the gateway every path but the cache's own. The port takes callers with no certificate,
/// so all of those but the health checks are guarded.
pub fn routes(gateway: Arc<Gateway>, api: Arc<HttpApi>, own: Router, steering: Steering) -> Router {
    let guard = gateway.clone();
    let guard = move |request: Request, next: Next| {
        let gateway = guard.clone();
        async move {
            let (request, body) = request.into_parts();
            let peer = peer(&request.extensions).clone();
            let is_health_check = matches!(request.uri.path(), "/livez" | "/readyz" | "/healthz");
            if !is_health_check {
                let page = next.run(Request::from_parts(request.clone(), body));
                return gateway.respond_to_monitoring(&peer, &request, page).await;
            }
            let own = next
                .run(Request::from_parts(request.clone(), Body::empty()))
                .await;
            match own.status() {
                StatusCode::SERVICE_UNAVAILABLE => own,
                _ => gateway.respond_healthy(&peer, request, body).await,
            }
        }
    };
    own.route_layer(from_fn(guard))
        .fallback(async move |request: Request| {
            let (request, body) = request.into_parts();
            let peer = peer(&request.extensions).clone();
            let timer = Timer::start(&request);
            let unfinished = (!is_long_running(&request))
                .then(|| steering.finish_before_shutdown(&peer.connection));
            let response = gateway
                .respond(&peer, Request::from_parts(request, body))
                .await;
            api.metrics.durations.observe(timer, &response);
            match unfinished {
                Some(unfinished) => response.map(|body| holding(body, unfinished)),
                None => response,
            }
        })
}

fn peer(extensions: &Extensions) -> &Peer {
    extensions.get().expect("the server adds it")
}
