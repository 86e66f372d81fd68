//! Requests to the other caches of the same cluster, made with the cache's own identity at kube-apiserver.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use axum::body::Body;
use http::{HeaderMap, Response};
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;

use super::server::own_message;
use super::{ApiServers, Lane, Query};
use crate::Kind;

/// A kind's list path after this names its objects and changes, in the form in which caches hand them over.
pub const PEER_PATH: &str = "/tidemark/v1/shown";
/// Every serving certificate of kube-apiserver has this name, and so does that of a cache in front of it.
const SERVER_NAME: &str = "kubernetes.default.svc";
/// In a storm the handshake waits among those of a fleet. But kube-apiserver goes on forgetting the past.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// For so long after a failed dial, no other kind waits for that cache.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// The other cache holds a request while it gets the answer itself, so only pings show that it has frozen.
const PING_INTERVAL: Duration = Duration::from_millis(250);
const PING_TIMEOUT: Duration = Duration::from_millis(1500);
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// The requests of all kinds come within a few seconds of the start.
const IDLE_LIFETIME: Duration = Duration::from_secs(60);

/// The outcome of the latest dial to each cache. Its lock is held while dialing.
#[derive(Default)]
pub(super) struct CacheConnections(Mutex<HashMap<SocketAddr, Arc<tokio::sync::Mutex<Dialed>>>>);

#[derive(Default)]
enum Dialed {
    #[default]
    Never,
    Open(http2::SendRequest<Body>),
    Failed(Instant, String),
}

/// What a cache is asked to get from kube-apiserver if it does not have it yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// The changes from before its history began.
    Past,
    /// The objects.
    State,
}

impl Awaited {
    pub(crate) fn query(self) -> &'static str {
        match self {
            Self::Past => "awaits=past",
            Self::State => "awaits=state",
        }
    }
}

/// The other caches, as sources of one kind.
#[derive(Clone)]
pub struct OtherCaches {
    servers: Arc<ApiServers>,
    path: String,
}

impl OtherCaches {
    pub(crate) fn new(servers: Arc<ApiServers>, kind: &Kind) -> Self {
        let path = PEER_PATH.to_owned() + &kind.list_path(None);
        Self { servers, path }
    }

    /// The address at which other caches probably reach this machine: that in the control plane's network.
    pub async fn own_address(&self) -> Option<IpAddr> {
        let urls = Vec::from_iter(self.servers.all().map(|it| it.url.clone()));
        tidemark_net::address_towards(&urls).await
    }

    /// Sends the cache at `address` a request for the kind. Both it and its body fail if that cache freezes.
    pub async fn ask(
        &self,
        address: SocketAddr,
        awaited: Option<Awaited>,
        headers: HeaderMap,
    ) -> anyhow::Result<Response<Body>> {
        let mut sender = self.connection(address, awaited.is_some()).await?;
        let query = awaited.map_or(String::new(), |it| format!("?{}", it.query()));
        let uri = format!("https://{SERVER_NAME}{}{query}", self.path);
        // It has our mark, so a cache of 0.7.0 refuses it as a loop, and does not pass it on.
        let mut request = own_message(&Query::get(&uri, "*/*"))?;
        let all = request.headers_mut();
        all.extend(self.servers.credentials.load().own_headers.clone());
        all.extend(headers);
        Ok(sender.send_request(request).await?.map(Body::new))
    }

    /// One that has failed is dialed again only if it `is_reader`, and so has shown in the store that it lives.
    async fn connection(
        &self,
        address: SocketAddr,
        is_reader: bool,
    ) -> anyhow::Result<http2::SendRequest<Body>> {
        let connections = &self.servers.cache_connections.0;
        let latest = connections.lock().entry(address).or_default().clone();
        let mut dialed = latest.lock().await;
        match &*dialed {
            Dialed::Open(sender) if !sender.is_closed() => return Ok(sender.clone()),
            Dialed::Failed(at, why) if !is_reader || at.elapsed() < PAUSE_AFTER_FAILURE => {
                bail!("{why}")
            }
            _ => {}
        }
        let outcome = timeout(DIAL_TIMEOUT, self.dial(address)).await;
        let outcome = outcome.context("it does not answer").flatten();
        *dialed = match &outcome {
            Ok(sender) => Dialed::Open(sender.clone()),
            Err(why) => Dialed::Failed(Instant::now(), format!("{why:#}")),
        };
        if outcome.is_ok() {
            let latest = latest.clone();
            tokio::spawn(async move {
                tokio::time::sleep(IDLE_LIFETIME).await;
                // The connection closes once its last request is over.
                let mut dialed = latest.lock().await;
                if matches!(*dialed, Dialed::Open(_)) {
                    *dialed = Dialed::Never;
                }
            });
        }
        outcome
    }

    async fn dial(&self, address: SocketAddr) -> anyhow::Result<http2::SendRequest<Body>> {
        let security = &self.servers.servers[0].security;
        let socket = security.connect_tcp(&format!("https://{address}")).await?;
        let tls = Arc::new(self.servers.credentials.load().tls(Lane::Own, b"h2"));
        let stream = TlsConnector::from(tls).connect(SERVER_NAME.try_into()?, socket);
        let (sender, driver) = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(STREAM_WINDOW_BYTES * 8)
            .max_frame_size(1 << 18)
            .keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .handshake(TokioIo::new(stream.await?))
            .await?;
        tokio::spawn(driver);
        Ok(sender)
    }
}
