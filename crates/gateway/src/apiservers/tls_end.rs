//! Checks that TLS ends at kube-apiserver, and not at a balancer in front of it.
//!
//! A cache with only the Kubernetes API relies on each connection staying with one process. A balancer that
//! ends TLS can give each request to another. Every kube-apiserver makes a certificate for its own loopback
//! client, and shows it to whoever asks for that server name. Such a balancer shows its own instead.
//! One that ends TLS only for the cluster's name passes that handshake on. But kube-apiserver picks the same
//! ciphers, asks for a client's certificate in the same way, and has the same settings of HTTP/2 under every name.
//! So the two names are also compared by that.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use arc_swap::ArcSwap;
use futures::FutureExt;
use parking_lot::Mutex;
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::pki_types::CertificateDer;
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, CipherSuite, Error, NamedGroup, SignatureScheme};
use tidemark_net::{Io, Security};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::credentials::Credentials;
use super::server::CONNECT_TIMEOUT;
use super::unverified::Unverified;
use super::{CHECK_INTERVAL, Kubeconfig, Lane, Server, Subjects};

const LOOPBACK_NAME: &str = "apiserver-loopback-client";
/// An address may lead to several balancers, so a refusal stands until this many checks in a row have passed.
const CHECKS_TO_RECOVER: usize = 20;
/// A balancer also closes connections for a server that has just died, but hardly this many in a row.
const CLOSINGS_TO_REDIAL: usize = 20;
/// The most in one check. See [`are_alike`].
const HANDSHAKES_TO_DIFFER: usize = 40;
const INTERVAL_WHILE_COUNTING: Duration = Duration::from_millis(100);
/// How a client begins HTTP/2, with no settings of its own.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const BY_NAME: &str =
    "If the balancer passes TCP on and only routes by server name, give --balancer-passes-tcp";

/// The URL at which a check's connection was closed during its handshake.
#[derive(Debug)]
struct CutOff(String);

impl fmt::Display for CutOff {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let url = &self.0;
        write!(
            out,
            "the TLS handshake with {url} for {LOOPBACK_NAME} failed. {BY_NAME}"
        )
    }
}

/// What the checks have found at one address.
#[derive(Default)]
pub(super) struct TlsEnd {
    finding: Mutex<Finding>,
    /// How many checks have been cut off in their handshake in a row.
    closings: AtomicUsize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Finding {
    /// The latest check got no answer, so a balancer may be in the middle of being replaced.
    #[default]
    Unknown,
    AtApiServer,
    Elsewhere {
        passed_since: usize,
    },
}

impl Finding {
    /// `is_api_server` is `None` if the check got no answer.
    fn after(self, is_api_server: Option<bool>) -> Self {
        match (self, is_api_server) {
            (_, Some(false)) => Self::Elsewhere { passed_since: 0 },
            (Self::Elsewhere { .. }, None) => self,
            (Self::Elsewhere { passed_since }, _) if passed_since + 1 < CHECKS_TO_RECOVER => {
                Self::Elsewhere {
                    passed_since: passed_since + 1,
                }
            }
            (_, Some(true)) => Self::AtApiServer,
            (_, None) => Self::Unknown,
        }
    }
}

/// Fails where a cache with only the Kubernetes API would refuse `url`.
pub async fn ensure_tls_ends_at(url: &str, kubeconfig: Kubeconfig) -> anyhow::Result<()> {
    let credentials = Arc::new(ArcSwap::from_pointee(Credentials::for_handshakes(
        kubeconfig,
    )?));
    let mut server = Server::new(url, Security::default(), credentials, Arc::default())?;
    server.tls_end = Some(TlsEnd::default());
    server.ensure_tls_ends_there().await
}

impl Server {
    /// Fails unless a connection may be made to this address.
    pub(super) async fn ensure_tls_ends_there(&self) -> anyhow::Result<()> {
        let Some(end) = &self.tls_end else {
            return Ok(());
        };
        if *end.finding.lock() == Finding::Unknown {
            // Otherwise its type is part of every request's, which gets too deep for the compiler.
            self.check_tls_end(end).boxed().await?;
        }
        if let Finding::Elsewhere { .. } = *end.finding.lock() {
            bail!(
                "TLS does not end at kube-apiserver: {} does not show its certificate for {LOOPBACK_NAME}, or has other ciphers or settings of HTTP/2 or asks for other client certificates under the cluster's name. With no --upstream, a balancer must pass TCP on. {BY_NAME}",
                self.url
            );
        }
        Ok(())
    }

    pub(super) async fn keep_checking_tls_end(&self) {
        let Some(end) = &self.tls_end else { return };
        loop {
            let is_recovering = matches!(
                *end.finding.lock(),
                Finding::Elsewhere { passed_since: 1.. }
            );
            let is_closing = (1..CLOSINGS_TO_REDIAL).contains(&end.closings.load(Relaxed));
            sleep(if is_recovering || is_closing {
                INTERVAL_WHILE_COUNTING
            } else {
                CHECK_INTERVAL
            })
            .await;
            _ = self.check_tls_end(end).await;
        }
    }

    async fn check_tls_end(&self, end: &TlsEnd) -> anyhow::Result<()> {
        let greet = |name| async move {
            let outcome = timeout(CONNECT_TIMEOUT, Box::pin(self.greet(name))).await;
            outcome.unwrap_or_else(|_| Err(anyhow!("{} does not answer", self.url)))
        };
        let outcome = are_alike(greet).await;
        let closings = match &outcome {
            Err(why) if why.is::<CutOff>() => end.closings.fetch_add(1, Relaxed) + 1,
            _ => {
                end.closings.store(0, Relaxed);
                0
            }
        };
        let mut finding = end.finding.lock();
        *finding = finding.after(outcome.as_ref().ok().copied());
        // A balancer can be replaced while the cache runs. The connections made since then must not stay in use.
        // Some balancers close a connection for a name that they do not know, and each new dial then fails.
        let is_elsewhere = matches!(*finding, Finding::Elsewhere { .. });
        if is_elsewhere || closings >= CLOSINGS_TO_REDIAL {
            self.retire_own_connections();
            self.retire_callers_connections();
        }
        if is_elsewhere {
            self.close_unshared_connections();
        }
        outcome.map(drop)
    }

    /// Makes a handshake on a connection of its own, and sends no request on it.
    async fn greet(&self, name: Name) -> anyhow::Result<Greeting> {
        let credentials = self.credentials.load_full();
        let mut config = credentials.tls(Lane::Bare, b"http/1.1");
        config.alpn_protocols.insert(0, b"h2".to_vec());
        config.resumption = Resumption::disabled();
        let recorder = Arc::new(RequestRecorder::default());
        config.client_auth_cert_resolver = recorder.clone();
        if name == Name::Cluster {
            let stream = self.unchecked_handshake(&credentials, config).await?;
            return recorder.greeting(stream).await;
        }
        let verifier = Unverified {
            provider: config.crypto_provider().clone(),
            check: check_loopback_subject,
        };
        config
            .dangerous()
            .set_certificate_verifier(Arc::new(verifier));
        let socket = self.security.connect_tcp(&self.url).await?;
        let connector = TlsConnector::from(Arc::new(config));
        match connector.connect(LOOPBACK_NAME.try_into()?, socket).await {
            Ok(stream) => recorder.greeting(stream).await,
            Err(why) => match why.get_ref().and_then(|it| it.downcast_ref()) {
                Some(Error::InvalidCertificate(_) | Error::AlertReceived(_)) => {
                    Ok(Greeting::NotApiServer)
                }
                _ => Err(why).with_context(|| CutOff(self.url.clone())),
            },
        }
    }
}

/// The server name that a handshake gives.
#[derive(Clone, Copy, PartialEq)]
enum Name {
    Loopback,
    Cluster,
}

/// What one handshake has shown.
enum Greeting {
    NotApiServer,
    Chose(Choices),
}

/// What a server decides in a handshake, and kube-apiserver in the same way under every name.
#[derive(Default, PartialEq)]
struct Choices {
    request: Option<CertificateRequest>,
    /// `None` before TLS 1.3, where the suite depends on the server's certificate.
    suite: Option<CipherSuite>,
    key_exchange: Option<NamedGroup>,
    /// `None` if it does not speak HTTP/2.
    settings: Option<Vec<u8>>,
}

/// The authorities and signature schemes that a server takes from a client.
type CertificateRequest = (Subjects, Vec<SignatureScheme>);

/// Whether kube-apiserver answers to its loopback name, and the same choices are made under both names.
///
/// The processes at one address differ during a rotation or an upgrade. So if the first two handshakes do, a coin
/// picks each further name. A balancer that ignores names can then keep two servers apart only by guessing every toss.
async fn are_alike<F>(mut greet: impl FnMut(Name) -> F) -> anyhow::Result<bool>
where
    F: Future<Output = anyhow::Result<Greeting>>,
{
    let names = [Name::Loopback, Name::Cluster];
    let mut seen = Vec::new();
    for turn in 0..HANDSHAKES_TO_DIFFER {
        let tossed = || names[usize::from(rand::random::<bool>())];
        let name = names.get(turn).copied().unwrap_or_else(tossed);
        let Greeting::Chose(choices) = greet(name).await? else {
            return Ok(false);
        };
        if (seen.iter()).any(|(other, earlier)| *other != name && *earlier == choices) {
            return Ok(true);
        }
        seen.push((name, choices));
    }
    Ok(false)
}

/// Shows no certificate, and keeps the request for one.
#[derive(Debug, Default)]
struct RequestRecorder(Mutex<Option<CertificateRequest>>);

impl RequestRecorder {
    async fn greeting(&self, mut stream: TlsStream<impl Io>) -> anyhow::Result<Greeting> {
        let settings = match stream.get_ref().1.alpn_protocol() {
            Some(b"h2") => Some(read_settings(&mut stream).await?),
            _ => None,
        };
        _ = stream.shutdown().await;
        let connection = stream.get_ref().1;
        let suite = connection.negotiated_cipher_suite();
        Ok(Greeting::Chose(Choices {
            settings,
            request: self.0.lock().take(),
            suite: suite.and_then(|it| it.tls13()).map(|it| it.common.suite),
            key_exchange: (connection.negotiated_key_exchange_group()).map(|it| it.name()),
        }))
    }
}

/// The payload of a server's first frame of HTTP/2, which has its settings.
async fn read_settings(stream: &mut TlsStream<impl Io>) -> std::io::Result<Vec<u8>> {
    stream.write_all(PREFACE).await?;
    stream.flush().await?;
    let mut head = [0; 9];
    stream.read_exact(&mut head).await?;
    // A frame's length has three bytes, but nothing has allowed the server to use the first.
    let mut settings = vec![0; u16::from_be_bytes([head[1], head[2]]).into()];
    stream.read_exact(&mut settings).await?;
    Ok(settings)
}

impl ResolvesClientCert for RequestRecorder {
    fn resolve(&self, named: &[&[u8]], schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        let named = named.iter().map(|subject| subject.to_vec()).collect();
        *self.0.lock() = Some((named, schemes.to_vec()));
        None
    }

    fn has_certs(&self) -> bool {
        false
    }
}

/// Looks only at the subject. No authority signs that certificate, and the check guards against a mistake in
/// the set-up, not against an attacker.
fn check_loopback_subject(leaf: &CertificateDer) -> Result<(), Error> {
    let (_, leaf) =
        x509_parser::parse_x509_certificate(leaf).or(Err(CertificateError::BadEncoding))?;
    let mut names = leaf.subject().iter_common_name();
    let name = names.next().and_then(|it| it.as_str().ok());
    // The time of its making follows the name. A proxy that makes a certificate for any name adds none.
    match name.and_then(|it| it.split_once('@')) {
        Some((LOOPBACK_NAME, _)) => Ok(()),
        _ => Err(CertificateError::NotValidForName.into()),
    }
}

#[test]
fn an_address_at_which_only_some_connections_end_at_kube_apiserver_stays_refused() {
    let mut finding = Finding::default().after(Some(false));
    for check in [Some(true), None, Some(true), Some(false)].repeat(CHECKS_TO_RECOVER) {
        finding = finding.after(check);
        assert!(matches!(finding, Finding::Elsewhere { .. }));
    }
    for _ in 0..CHECKS_TO_RECOVER {
        finding = finding.after(Some(true));
    }
    assert_eq!(finding, Finding::AtApiServer);
    assert_eq!(finding.after(None), Finding::Unknown);
}

#[tokio::test]
async fn servers_that_differ_pass_unless_the_name_picks_among_them() {
    let asks = |authority: usize| {
        let request = (authority > 0).then(|| ([vec![authority as u8]].into(), vec![]));
        std::future::ready(Ok(Greeting::Chose(Choices {
            request,
            ..Choices::default()
        })))
    };
    for servers in 1..=4 {
        let mut in_turn = (0..servers).cycle();
        for _ in 0..100 {
            assert!(are_alike(|_| asks(in_turn.next().unwrap())).await.unwrap());
        }
    }
    for (loopback, cluster) in [(1, 0), (0, 1), (1, 2)] {
        let by_name = |name| match name {
            Name::Loopback => asks(loopback),
            Name::Cluster => asks(cluster),
        };
        assert!(!are_alike(by_name).await.unwrap());
    }
}
