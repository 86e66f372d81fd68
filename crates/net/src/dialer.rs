//! Outgoing connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header::HOST;
use http_body_util::{BodyExt, Limited};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::{Channel, Endpoint};

use crate::Limits;
use crate::address::Target;
use crate::http2::MAX_PAYLOAD_BYTES;
use crate::preface::Greeted;
use crate::read_ahead::ReadAhead;
use crate::socket::{Io, Socket};
use crate::tls::{HTTP2, Pin};
use crate::{Arrivals, BoxError, Caller, Chain, Security, first_to_answer};

/// The user agent of a [`Dialer::single_connection`], on which a cache copies and follows its upstream.
pub const CACHE_AGENT: &str = "tidemark-cache";

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// etcd hangs up on a client that pings more often than every five seconds.
const PING_INTERVAL: Duration = Duration::from_millis(5_500);
const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// etcd's metrics take about 200 KB.
const MAX_PAGE_BYTES: usize = 16 << 20;

/// How much a server may send that has not been read.
#[derive(Clone, Copy)]
struct Windows {
    stream_bytes: u32,
    connection_bytes: u32,
}

impl Windows {
    /// For this process's own few streams, which it reads as they come.
    const OWN: Self = Self {
        stream_bytes: 8 << 20,
        connection_bytes: 128 << 20,
    };
    /// For streams that are read only as fast as some client reads. Even 10,000, which is more than a cache
    /// puts on one, cannot fill the connection's window together, so none stops another.
    const RELAYED: Self = Self {
        stream_bytes: 192 << 10,
        connection_bytes: u32::MAX >> 1,
    };
    /// For streams whose reader limits the server by other means, to at most half of this.
    const UNHINDERED: Self = Self {
        stream_bytes: 32 << 20,
        ..Self::RELAYED
    };
}

/// Makes gRPC channels. The default dials plain TCP.
#[derive(Clone)]
pub struct Dialer {
    dial: Arc<Dial>,
    /// `None` if the channels come from elsewhere than this machine's sockets.
    security: Option<Security>,
}

type Dial = dyn Fn(&str, ConnectRule, Windows) -> anyhow::Result<Channel> + Send + Sync;
type Check = dyn Fn() -> BoxFuture<'static, anyhow::Result<()>> + Send + Sync;

/// Which connections a channel may make.
#[derive(Clone)]
pub enum ConnectRule {
    /// A new one whenever the last has broken.
    Any,
    /// Only one. The flag says whether it has been tried. What it receives is noted.
    Once(Arc<AtomicBool>, Arrivals),
    /// Any that passes this check, which runs after it is made and before it carries a call.
    Checked(Arc<Check>),
}

impl ConnectRule {
    /// Makes a connection, if the rule allows it.
    pub async fn apply<T, E: Into<BoxError>>(
        &self,
        connect: impl Future<Output = Result<T, E>>,
    ) -> Result<T, BoxError> {
        if matches!(self, Self::Once(was_tried, _) if was_tried.swap(true, Relaxed)) {
            return Err("the connection was closed".into());
        }
        let connection = connect.await.map_err(Into::into)?;
        if let Self::Checked(check) = self {
            check().await?;
        }
        Ok(connection)
    }

    /// Wraps a connection that was made under this rule, before anything is read from it.
    pub fn observe(&self, io: Box<dyn Io>) -> Box<dyn Io> {
        match self {
            Self::Once(_, arrivals) => arrivals.observe(io),
            Self::Any | Self::Checked(_) => io,
        }
    }
}

impl Default for Dialer {
    fn default() -> Self {
        Security::default().dialer()
    }
}

impl Dialer {
    /// A dialer whose channels come from `dial`, and connect whenever they like.
    pub fn from_fn(dial: impl Fn(&str) -> Channel + Send + Sync + 'static) -> Self {
        Self::obeying(move |url, _| dial(url))
    }

    /// A dialer whose channels come from `dial`, such as those of a simulated network. They must
    /// connect through the rule.
    pub fn obeying(dial: impl Fn(&str, ConnectRule) -> Channel + Send + Sync + 'static) -> Self {
        Self {
            dial: Arc::new(move |url, rule, _| Ok(dial(url, rule))),
            security: None,
        }
    }

    pub(crate) fn over_tcp(security: Security) -> Self {
        Self {
            security: Some(security.clone()),
            dial: Arc::new(move |url, rule, windows| channel(&security, url, rule, windows)),
        }
    }

    /// The SHA-256 of this process's present certificate. It is empty if there is none.
    pub fn fingerprint(&self) -> Bytes {
        let tls = self.security.as_ref().and_then(|it| it.tls.as_ref());
        tls.map(|it| it.fingerprint()).unwrap_or_default()
    }

    /// A dialer that trusts only the server whose certificate has this fingerprint, whatever names and
    /// signers that has. It presents its own only if it `shows_certificate`.
    pub fn pinned(&self, fingerprint: Bytes, shows_certificate: bool) -> Self {
        let pin = Some(Pin {
            fingerprint,
            shows_certificate,
        });
        match self.security.clone() {
            Some(security) => Self::over_tcp(Security { pin, ..security }),
            None => self.clone(),
        }
    }

    /// The page at `path` of the server at `url`, over HTTP/1.1 on a connection of its own.
    pub async fn get(&self, url: &str, path: &str) -> anyhow::Result<Bytes> {
        let security = self.security.as_ref().context("it dials only gRPC")?;
        let io = TokioIo::new(security.connect(url).await?);
        let (mut sender, connection) = http1::handshake(io).await?;
        let _driver = AbortOnDropHandle::new(tokio::spawn(connection));
        let request = http::Request::get(path).header(HOST, Target::parse(url)?.authority());
        let answer = sender.send_request(request.body(String::new())?).await?;
        ensure!(
            answer.status().is_success(),
            "it answers {}",
            answer.status()
        );
        let page = Limited::new(answer.into_body(), MAX_PAGE_BYTES)
            .collect()
            .await;
        Ok(page.map_err(anyhow::Error::from_boxed)?.to_bytes())
    }

    /// A channel with a connection of its own, made on first use and again whenever it breaks.
    /// Fails only if the URL is malformed or does not fit this process's credentials.
    pub fn channel(&self, url: &str) -> anyhow::Result<Channel> {
        (self.dial)(url, ConnectRule::Any, Windows::OWN)
    }

    /// The same with windows so wide that they never limit an answer. The caller must tell the server how
    /// much it may send.
    pub fn relay_channel(&self, url: &str) -> anyhow::Result<Channel> {
        (self.dial)(url, ConnectRule::Any, Windows::UNHINDERED)
    }

    /// Like [`Dialer::channel`], but it fails for good once its connection breaks. So all its answers come
    /// from one run of one server.
    pub fn single_connection(&self, url: &str, arrivals: &Arrivals) -> anyhow::Result<Channel> {
        let rule = ConnectRule::Once(Arc::default(), arrivals.clone());
        (self.dial)(url, rule, Windows::OWN)
    }

    /// A channel for answers that are passed back to clients. Each holds little while its client does not
    /// read, and stops no other. Each connection must first pass `check`. A call that waits for
    /// one that does not fails as if the server were down.
    pub fn checked_channel<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
        &self,
        url: &str,
        check: impl Fn() -> F + Send + Sync + 'static,
    ) -> anyhow::Result<Channel> {
        let rule = ConnectRule::Checked(Arc::new(move || check().boxed()));
        (self.dial)(url, rule, Windows::RELAYED)
    }
}

/// The windows and keepalives of a channel to `url`. It needs a connector.
pub fn endpoint(url: &str) -> anyhow::Result<Endpoint> {
    let target = Target::parse(url)?;
    // The connector does the TLS, so tonic is shown a plain address.
    let origin = target.clone().or_secure(false);
    Ok(
        Endpoint::from_shared(format!("http://{}", target.authority()))?
            .origin(origin.to_string().parse()?)
            .initial_stream_window_size(Windows::OWN.stream_bytes)
            .initial_connection_window_size(Windows::OWN.connection_bytes)
            .max_frame_size(MAX_PAYLOAD_BYTES)
            // h2 counts every late frame of a cancelled call, for as long as the connection lasts.
            .http2_max_local_error_reset_streams(None)
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT),
    )
}

fn channel(
    security: &Security,
    url: &str,
    rule: ConnectRule,
    windows: Windows,
) -> anyhow::Result<Channel> {
    let target = security.target(url)?;
    let endpoint = endpoint(&target.to_string())?
        .initial_stream_window_size(windows.stream_bytes)
        .initial_connection_window_size(windows.connection_bytes);
    let endpoint = match rule {
        ConnectRule::Once(..) => endpoint.user_agent(CACHE_AGENT)?,
        ConnectRule::Any | ConnectRule::Checked(_) => endpoint,
    };
    let security = security.clone();
    Ok(
        endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
            let (security, target, rule) = (security.clone(), target.clone(), rule.clone());
            async move {
                let connect = async {
                    let io = security.connect_to(&target, &[HTTP2], &Limits::OWN).await?;
                    let greeting = Greeted::wait(rule.observe(io));
                    let io = tokio::time::timeout(PING_INTERVAL + PING_TIMEOUT, greeting).await??;
                    Ok::<_, BoxError>(TokioIo::new(io))
                };
                rule.apply(connect).await
            }
        })),
    )
}

impl Security {
    /// Opens a byte stream to a URL's host, through TLS if it is `https`. It agrees on no protocol.
    pub async fn connect(&self, url: &str) -> anyhow::Result<Box<dyn Io>> {
        self.connect_to(&self.target(url)?, &[], &Limits::OWN).await
    }

    /// The same for a caller that will speak HTTP/2.
    pub async fn connect_http2(&self, url: &str) -> anyhow::Result<Box<dyn Io>> {
        self.connect_to(&self.target(url)?, &[HTTP2], &Limits::OWN)
            .await
    }

    /// Opens a plain TCP stream to a URL's host, whatever its scheme, for a caller with TLS of its own.
    /// The other end may stop reading for any time, as kube-apiserver does while a container does.
    pub async fn connect_tcp(&self, url: &str) -> anyhow::Result<Box<dyn Io>> {
        let mut target = Target::parse(url)?;
        target.secure = None;
        self.connect_to(&target, &[], &Limits::KUBE_APISERVER).await
    }

    /// The full URL of an endpoint, which may lack its scheme.
    pub fn url(&self, endpoint: &str) -> anyhow::Result<String> {
        Ok(self.target(endpoint)?.to_string())
    }

    /// Completes an endpoint's scheme, and checks that these credentials may dial it.
    fn target(&self, endpoint: &str) -> anyhow::Result<Target> {
        let target = Target::parse(endpoint)?.or_secure(self.tls.is_some());
        match (target.secure, &self.tls) {
            (Some(true), None) => bail!("{target} needs --ca, --cert and --key"),
            (Some(false), Some(_)) if !target.is_loopback() && !self.insecure => {
                bail!(
                    "refusing plain text to {target} while TLS is on: use https, or give --insecure"
                )
            }
            _ => Ok(target),
        }
    }

    async fn connect_to(
        &self,
        target: &Target,
        protocols: &[&[u8]],
        limits: &Limits,
    ) -> anyhow::Result<Box<dyn Io>> {
        let connecting = async {
            let stream =
                first_to_answer::connect(target.bare_host(), target.port, self.source_address)
                    .await?;
            let port = stream.local_addr()?.port();
            let socket = Socket::new(stream, port, limits)?;
            let Some(tls) = self.tls.as_ref().filter(|_| target.secure == Some(true)) else {
                return anyhow::Ok(Box::new(socket) as Box<dyn Io>);
            };
            let name = ServerName::try_from(target.bare_host().to_owned())?;
            let stream = tls
                .connector(self.pin.as_ref())?
                .with_alpn(protocols.iter().map(|name| name.to_vec()).collect())
                .connect(name, ReadAhead::new(socket))
                .await?;
            let chain = stream.get_ref().1.peer_certificates().and_then(Chain::new);
            let server = Caller::from_certificate(&*chain.context("it shows no certificate")?)?;
            Ok(tls.denied.guard(server.name(), stream))
        };
        let connected = tokio::time::timeout(CONNECT_TIMEOUT, connecting).await;
        connected
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .with_context(|| format!("cannot connect to {target}"))
    }
}
