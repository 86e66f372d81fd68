//! Outgoing connections.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use http::Uri;
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::net::{TcpSocket, TcpStream};
use tonic::transport::{Channel, Endpoint};

use crate::read_ahead::ReadAhead;
use crate::server::FRAME_BYTES;
use crate::socket::{Io, Socket};
use crate::{BoxError, Security};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// etcd hangs up on a client that pings more often than every five seconds.
const PING_INTERVAL: Duration = Duration::from_millis(5_500);
const PING_TIMEOUT: Duration = Duration::from_secs(5);
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// Several times a stream's, so that a few unread streams do not stop the others.
const CONNECTION_WINDOW_BYTES: u32 = 128 << 20;

/// Makes gRPC channels. The default dials plain TCP.
#[derive(Clone)]
pub struct Dialer(Arc<Dial>);

type Dial = dyn Fn(&str) -> anyhow::Result<Channel> + Send + Sync;

impl Default for Dialer {
    fn default() -> Self {
        Security::default().dialer()
    }
}

impl Dialer {
    /// A dialer whose channels come from `dial`, such as those of a simulated network.
    pub fn from_fn(dial: impl Fn(&str) -> Channel + Send + Sync + 'static) -> Self {
        Self(Arc::new(move |url| Ok(dial(url))))
    }

    pub(crate) fn over_tcp(security: Security) -> Self {
        Self(Arc::new(move |url| channel(&security, url)))
    }

    /// A channel with a connection of its own, made on first use and again whenever it breaks.
    /// Fails only if the URL is malformed or does not fit this process's credentials.
    pub fn channel(&self, url: &str) -> anyhow::Result<Channel> {
        (self.0)(url)
    }
}

/// The windows and keepalives of a channel to `url`. It needs a connector.
pub fn endpoint(url: &str) -> anyhow::Result<Endpoint> {
    let target = Target::parse(url)?;
    // The connector does the TLS, so tonic is shown a plain address.
    Ok(Endpoint::from_shared(target.url("http"))?
        .origin(target.url(target.scheme()).parse()?)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .http2_keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT))
}

fn channel(security: &Security, url: &str) -> anyhow::Result<Channel> {
    let target = Target::parse(url)?;
    security.check(&target)?;
    let endpoint = endpoint(url)?;
    let security = security.clone();
    Ok(
        endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
            let (security, target) = (security.clone(), target.clone());
            async move {
                security
                    .connect_to(&target)
                    .await
                    .map(TokioIo::new)
                    .map_err(BoxError::from)
            }
        })),
    )
}

impl Security {
    /// Opens a byte stream to a URL's host, through TLS if it is `https`.
    pub async fn connect(&self, url: &str) -> anyhow::Result<Box<dyn Io>> {
        let target = Target::parse(url)?;
        self.check(&target)?;
        self.connect_to(&target).await
    }

    fn check(&self, target: &Target) -> anyhow::Result<()> {
        let url = target.url(target.scheme());
        match (target.secure, &self.tls) {
            (true, None) => bail!("{url} needs --ca, --cert and --key"),
            (false, Some(_)) if !target.is_loopback() && !self.insecure => {
                bail!("refusing plain text to {url} while TLS is on: use https, or give --insecure")
            }
            _ => Ok(()),
        }
    }

    async fn open(&self, target: &Target) -> anyhow::Result<TcpStream> {
        let host = (target.bare_host(), target.port);
        let Some(source) = self.source_address else {
            return Ok(TcpStream::connect(host).await?);
        };
        let address = tokio::net::lookup_host(host)
            .await?
            .find(|address| address.is_ipv4() == source.is_ipv4());
        let socket = if source.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.bind((source, 0).into())?;
        Ok(socket
            .connect(address.context("no address of the same family as --source-address")?)
            .await?)
    }

    async fn connect_to(&self, target: &Target) -> anyhow::Result<Box<dyn Io>> {
        let connecting = async {
            let stream = self.open(target).await?;
            let port = stream.local_addr()?.port();
            let socket = Socket::new(stream, port)?;
            let Some(tls) = self.tls.as_ref().filter(|_| target.secure) else {
                return anyhow::Ok(Box::new(socket) as Box<dyn Io>);
            };
            let name = ServerName::try_from(target.bare_host().to_owned())?;
            Ok(Box::new(
                tls.connector()
                    .connect(name, ReadAhead::new(socket))
                    .await?,
            ))
        };
        let connected = tokio::time::timeout(CONNECT_TIMEOUT, connecting).await;
        connected
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .with_context(|| format!("cannot connect to {}", target.url(target.scheme())))
    }
}

/// Checks a server's URL and returns it as `scheme://host:port`. Suits clap's `value_parser`.
pub fn parse_url(url: &str) -> anyhow::Result<String> {
    Target::parse(url).map(|target| target.url(target.scheme()))
}

#[derive(Clone)]
struct Target {
    secure: bool,
    host: String,
    port: u16,
}

impl Target {
    fn parse(url: &str) -> anyhow::Result<Self> {
        let malformed =
            || format!("{url:?} is not of the form http://HOST:PORT or https://HOST:PORT");
        let uri: Uri = url.trim().parse().with_context(malformed)?;
        ensure!(
            matches!(uri.scheme_str(), Some("http" | "https")),
            malformed()
        );
        ensure!(uri.path() == "/" && uri.query().is_none(), malformed());
        Ok(Self {
            secure: uri.scheme_str() == Some("https"),
            host: uri
                .host()
                .filter(|host| !host.is_empty())
                .with_context(malformed)?
                .to_owned(),
            port: uri.port_u16().with_context(malformed)?,
        })
    }

    fn scheme(&self) -> &'static str {
        if self.secure { "https" } else { "http" }
    }

    fn url(&self, scheme: &str) -> String {
        format!("{scheme}://{}:{}", self.host, self.port)
    }

    /// The host without the brackets of an IPv6 address.
    fn bare_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    fn is_loopback(&self) -> bool {
        self.host == "localhost"
            || self
                .bare_host()
                .parse()
                .is_ok_and(|ip: IpAddr| ip.is_loopback())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_need_a_scheme_a_host_and_a_port() {
        assert_eq!(parse_url("http://a:1/").unwrap(), "http://a:1");
        assert_eq!(parse_url(" https://[::1]:2").unwrap(), "https://[::1]:2");
        for bad in [
            "",
            "a:1",
            "ftp://a:1",
            "http://a",
            "http://:1",
            "http://a:99999",
            "http://a:1/x",
        ] {
            assert!(parse_url(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn loopback_is_recognised_without_resolving_names() {
        let is_loopback = |url| Target::parse(url).unwrap().is_loopback();
        for url in [
            "http://127.0.0.9:1",
            "https://localhost:1",
            "http://[::1]:1",
        ] {
            assert!(is_loopback(url), "{url}");
        }
        assert!(!is_loopback("http://localhost.example:1"));
    }
}
