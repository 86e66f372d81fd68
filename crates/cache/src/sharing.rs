//! Lets the other caches in front of the same etcd reach this one's mirror, on the port of its clients.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use futures::FutureExt;
use tidemark_mirror::{Mirror, PeerPort, SHARING_PATH};
use tidemark_net::{Responding, Security, Service, address_towards};
use tokio::time::timeout;

use crate::Options;

/// For the one small message of a request. Its caller has yet to show any right.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// `None` if the cache holds no copy, or if sharing it would put in plain text on a network what etcd sends under TLS.
pub fn peer_port(
    options: &Options,
    listening: SocketAddr,
    security: &Security,
) -> Option<PeerPort> {
    let (mirror, scheme) = (&options.settings.mirror, security.scheme());
    let is_exposed =
        scheme == "http" && !listening.ip().is_loopback() && options.upstream_security().is_some();
    let neighbours = [&mirror.upstream[..], &options.gateway.apiservers].concat();
    let url = async move {
        let mut address = listening;
        if address.ip().is_unspecified() {
            address.set_ip(address_towards(&neighbours).await?);
        }
        Some(format!("{scheme}://{address}"))
    };
    (!mirror.edge && !is_exposed).then(|| PeerPort {
        url: url.boxed().shared(),
        dialer: security.dialer(),
        shows_certificate: !options.gateway.is_on(),
        secret: rand::random(),
    })
}

/// Answers the calls of other caches.
#[derive(Clone)]
pub struct Sharing(Arc<dyn Fn(Request) -> Responding + Send + Sync>);

impl Sharing {
    pub(crate) fn new(mirror: &Arc<Mirror>) -> Self {
        let service = mirror.sharing_service();
        Self(Arc::new(move |request| service.respond(request)))
    }

    /// Whether `request` is such a call.
    pub fn is_for(request: &Request) -> bool {
        request.method() == http::Method::POST && request.uri().path().starts_with(SHARING_PATH)
    }

    /// It checks the caller's rights itself.
    pub fn respond(&self, request: Request) -> Responding {
        let responding = timeout(REQUEST_TIMEOUT, self.0(request));
        Box::pin(async { responding.await? })
    }
}
