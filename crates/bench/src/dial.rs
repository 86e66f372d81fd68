//! Opens connections to the cluster: plain or TLS by the URL's scheme, for HTTP or gRPC.

mod hello;
mod socket;
mod trust;

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{HeaderValue, Request, Uri, header};
use http_body_util::{BodyExt, Empty};
use hyper_util::rt::TokioIo;
use nix::sys::socket::{setsockopt, sockopt};
use rustls::ClientConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::io::BufReader;
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;
use tonic::transport::{Channel, Endpoint};

use crate::certificates::Authority;
use crate::cluster::Credentials;
use crate::workload::Dialing;
pub use socket::KEEPALIVE_SECONDS;
use socket::Socket;
use trust::Trust;

/// Allows for one lost SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Go's HTTP/2 client allows as much.
pub const STREAM_WINDOW: u32 = 4 << 20;
pub const CONNECTION_WINDOW: u32 = 1 << 30;
/// Each connection keeps its buffer, and touching gigabytes of new memory would slow a storm.
pub const SMALL_READ_BYTES: usize = 32 << 10;

pub type Stream = Either<Socket, Box<TlsStream<BufReader<Socket>>>>;

/// A URL, resolved once.
#[derive(Clone, Debug)]
pub struct Target {
    pub url: String,
    pub authority: HeaderValue,
    address: SocketAddr,
    tls_name: Option<ServerName<'static>>,
}

impl Target {
    pub async fn resolve(url: &str) -> Result<Self> {
        let uri: Uri = url.parse().with_context(|| format!("{url} is not a URL"))?;
        let authority = uri
            .authority()
            .with_context(|| format!("{url} names no host"))?;
        let mut addresses = tokio::net::lookup_host(authority.as_str())
            .await
            .with_context(|| url.to_owned())?;
        let host = authority.host().trim_matches(['[', ']']).to_owned();
        Ok(Self {
            url: url.trim_end_matches('/').into(),
            authority: authority.as_str().parse()?,
            address: addresses
                .next()
                .with_context(|| format!("{url} has no address"))?,
            tls_name: (uri.scheme_str() == Some("https"))
                .then(|| host.try_into())
                .transpose()?,
        })
    }

    pub async fn resolve_all(urls: &[String]) -> Result<Vec<Self>> {
        futures::future::try_join_all(urls.iter().map(|url| Self::resolve(url))).await
    }

    /// Connects. Towards loopback, each `client` comes from an address of its own, as it would in
    /// a real fleet; one address would also run out of ports.
    pub async fn connect(&self, client: Option<u32>) -> io::Result<TcpStream> {
        let socket = if self.address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        if let (Some(client), IpAddr::V4(server)) = (client, self.address.ip())
            && server.is_loopback()
        {
            const FIRST: u32 = Ipv4Addr::new(127, 1, 0, 0).to_bits();
            const ADDRESSES: u32 = 254 << 16;
            setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
            socket.bind((Ipv4Addr::from_bits(FIRST + client % (ADDRESSES - 1)), 0).into())?;
        }
        let stream = tokio::time::timeout(CONNECT_TIMEOUT, socket.connect(self.address)).await??;
        stream.set_nodelay(true)?;
        Ok(stream)
    }
}

#[derive(Clone)]
pub struct Dialer {
    http1: Arc<ClientConfig>,
    http2: Arc<ClientConfig>,
    authorization: Option<HeaderValue>,
}

impl Dialer {
    /// Takes its credentials from a file in the form of `cluster.json`.
    pub fn new(file: Option<&Path>) -> Result<Self> {
        Self::like(Dialing::Frugal, file)
    }

    pub fn like(dialing: Dialing, file: Option<&Path>) -> Result<Self> {
        let credentials = file.map(Credentials::read).transpose()?.unwrap_or_default();
        let provider = Arc::new(hello::provider(dialing));
        let builder = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?;
        let builder = match &credentials.ca {
            Some(ca) => builder
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(Trust::new(ca, provider)?)),
            None => builder.with_root_certificates(rustls::RootCertStore::empty()),
        };
        let mut config = match (&credentials.cert, &credentials.key) {
            (Some(cert), Some(key)) => builder.with_client_auth_cert(
                CertificateDer::pem_file_iter(cert)
                    .context("reading cert")?
                    .collect::<Result<_, _>>()?,
                PrivateKeyDer::from_pem_file(key).context("reading key")?,
            )?,
            _ => builder.with_no_client_auth(),
        };
        config.kx_selector = &hello::X25519Keys;
        // Real agents are separate processes, and cannot resume each other's sessions.
        config.resumption = rustls::client::Resumption::disabled();
        let authorization = credentials
            .token
            .map(|token| format!("Bearer {token}").parse())
            .transpose()?;
        Ok(Self::with_config(&config, authorization))
    }

    fn with_config(config: &ClientConfig, authorization: Option<HeaderValue>) -> Self {
        let offering = |protocol: &str| {
            let mut config = config.clone();
            config.alpn_protocols = vec![protocol.into()];
            Arc::new(config)
        };
        Self {
            http1: offering("http/1.1"),
            http2: offering("h2"),
            authorization,
        }
    }

    /// The same dialer with a new key and certificate.
    pub fn for_node(&self, authority: &Authority, name: &str) -> Result<Self> {
        let (certificate, key) = authority.issue_to_node(name)?;
        let mut config = ClientConfig::clone(&self.http2);
        let chain = vec![certificate.into()];
        let identity = CertifiedKey::from_der(chain, key.into(), config.crypto_provider())?;
        config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(identity));
        Ok(Self::with_config(&config, self.authorization.clone()))
    }

    /// Adds TLS if the target's URL asks for it, reading the socket `read_bytes` at a time where
    /// rustls would read 4 KB.
    pub async fn secure(
        &self,
        target: &Target,
        stream: TcpStream,
        http2: bool,
        read_bytes: usize,
    ) -> io::Result<Stream> {
        let stream = socket::watch_over(stream)?;
        let Some(name) = target.tls_name.clone() else {
            return Ok(Either::Left(stream));
        };
        let connector = TlsConnector::from(if http2 { &self.http2 } else { &self.http1 }.clone());
        let stream = BufReader::with_capacity(read_bytes, stream);
        let secured =
            tokio::time::timeout(HANDSHAKE_TIMEOUT, connector.connect(name, stream)).await??;
        Ok(Either::Right(Box::new(secured)))
    }

    pub fn authorization(&self) -> Option<&[u8]> {
        self.authorization.as_ref().map(HeaderValue::as_bytes)
    }

    /// A GET in HTTP/1.
    pub fn request(&self, target: &Target, path: &str) -> Request<Empty<Bytes>> {
        let mut request = Request::get(path).header(header::HOST, &target.authority);
        if let Some(authorization) = &self.authorization {
            request = request.header(header::AUTHORIZATION, authorization);
        }
        request
            // In client-go's form, since a cache compresses watches only for clients that it knows.
            .header(
                header::USER_AGENT,
                "tidemark-bench/v0 (linux/amd64) kubernetes/0",
            )
            .body(Empty::new())
            .expect("paths are built from URL-safe parts")
    }

    /// One small successful GET, on a connection of its own.
    pub async fn get(&self, target: &Target, path: &str, patience: Duration) -> Result<Bytes> {
        let exchange = async {
            let stream = self
                .secure(target, target.connect(None).await?, false, SMALL_READ_BYTES)
                .await?;
            let (mut sender, connection) =
                hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
            tokio::spawn(connection);
            let response = sender.send_request(self.request(target, path)).await?;
            if !response.status().is_success() {
                return Err(
                    anyhow::Error::msg(response.status()).context(format!("{}{path}", target.url))
                );
            }
            Ok(response.into_body().collect().await?.to_bytes())
        };
        tokio::time::timeout(patience, exchange).await?
    }

    /// A gRPC channel on one connection, which is made on first use and again when it breaks.
    pub fn channel(&self, target: &Target, client: Option<u32>) -> Channel {
        let (dialer, target) = (self.clone(), target.clone());
        // TLS is added below, so tonic is always told that it speaks plain HTTP/2.
        let endpoint = Endpoint::from_shared(format!("http://{}", target.address))
            .expect("an address is a valid host");
        let connector = tower::service_fn(move |_| {
            let (dialer, target) = (dialer.clone(), target.clone());
            async move {
                dialer
                    .secure(
                        &target,
                        target.connect(client).await?,
                        true,
                        SMALL_READ_BYTES,
                    )
                    .await
                    .map(TokioIo::new)
            }
        });
        endpoint
            .initial_stream_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .connect_with_connector_lazy(connector)
    }
}
