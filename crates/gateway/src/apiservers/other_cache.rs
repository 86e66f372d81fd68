//! A request to another cache of the same cluster, made as to kube-apiserver.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use anyhow::Context;
use http::Response;
use http::header::{ACCEPT_ENCODING, HOST, VIA};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tidemark_net::Io;
use tokio::net::{UdpSocket, lookup_host};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::server::own_message;
use super::{ApiServers, Lane, Query};

/// Every serving certificate of kube-apiserver has this name, and so does that of a cache in front of it.
const SERVER_NAME: &str = "kubernetes.default.svc";
/// kube-apiserver goes on forgetting the past while another cache is waited for.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

impl ApiServers {
    /// The address of this machine in the control plane's network, if any kube-apiserver shows it.
    pub async fn own_address(&self) -> Option<IpAddr> {
        let towards = async |authority: &str| {
            let server = lookup_host(authority).await.ok()?.next()?;
            let any = if server.is_ipv4() {
                "0.0.0.0:0"
            } else {
                "[::]:0"
            };
            let socket = UdpSocket::bind(any).await.ok()?;
            // This sends nothing. It only has the kernel choose a route.
            socket.connect(server).await.ok()?;
            Some(socket.local_addr().ok()?.ip())
        };
        let mut found = None;
        for server in &self.servers {
            if found.is_none_or(|it: IpAddr| it.is_loopback()) {
                found = towards(server.authority.as_str()).await.or(found);
            }
        }
        found
    }

    async fn dial_cache(&self, address: SocketAddr) -> anyhow::Result<impl Io + use<>> {
        let dialing = async {
            let socket = self.servers[0]
                .security
                .connect_tcp(&format!("https://{address}"))
                .await?;
            let tls = std::sync::Arc::new(self.credentials.load().tls(Lane::Own, b"http/1.1"));
            Ok(TlsConnector::from(tls)
                .connect(SERVER_NAME.try_into()?, socket)
                .await?)
        };
        timeout(DIAL_TIMEOUT, dialing)
            .await
            .context("it does not answer")?
    }

    /// The outcome of `waiting` for the cache at `address`, unless that stops answering handshakes. Its
    /// silence alone says nothing, since it holds a watch while it gets the past itself.
    pub async fn while_cache_lives<T>(
        &self,
        address: SocketAddr,
        waiting: impl Future<Output = T>,
    ) -> anyhow::Result<T> {
        let checking = async {
            loop {
                sleep(CHECK_INTERVAL).await;
                if let Err(why) = self.dial_cache(address).await {
                    break why;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = waiting => Ok(outcome),
            why = checking => Err(why),
        }
    }

    /// Sends `query` to the cache at `address`, as our own user. The answer may be in gzip.
    pub async fn open_at_cache(
        &self,
        address: SocketAddr,
        query: Query<'_>,
    ) -> anyhow::Result<Response<Incoming>> {
        let (credentials, stream) = (
            self.credentials.load_full(),
            self.dial_cache(address).await?,
        );
        let (mut sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        let mut request = own_message(&query)?;
        let headers = request.headers_mut();
        // A cache refuses what another has sent, as a sign of a loop.
        headers.remove(VIA);
        headers.extend(credentials.own_headers.clone());
        headers.insert(HOST, SERVER_NAME.try_into()?);
        headers.insert(ACCEPT_ENCODING, "gzip".try_into()?);
        Ok(sender.send_request(request).await?)
    }
}
