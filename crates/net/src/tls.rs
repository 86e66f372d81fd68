//! Mutual TLS from three PEM files, which are followed so that rotation needs no restart.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, ensure};
use arc_swap::ArcSwap;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::monitoring::COUNTERS;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Files {
    pub ca: PathBuf,
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl Files {
    fn read(&self) -> anyhow::Result<[Vec<u8>; 3]> {
        let read = |path: &Path| {
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
        };
        Ok([read(&self.ca)?, read(&self.cert)?, read(&self.key)?])
    }

    fn parse(&self, [ca, cert, key]: &[Vec<u8>; 3]) -> anyhow::Result<Configs> {
        let mut roots = RootCertStore::empty();
        for authority in certificates(ca, &self.ca)? {
            roots
                .add(authority)
                .with_context(|| format!("bad certificate in {}", self.ca.display()))?;
        }
        let chain = certificates(cert, &self.cert)?;
        let (_, leaf) = x509_parser::parse_x509_certificate(&chain[0])
            .with_context(|| format!("bad certificate in {}", self.cert.display()))?;
        let expiry = leaf.validity().not_after;
        let key = PrivateKeyDer::from_pem_slice(key)
            .with_context(|| format!("no private key in {}", self.key.display()))?;
        let configs = Configs::new(Arc::new(roots), chain, key).with_context(|| {
            format!(
                "cannot use {} with {}",
                self.cert.display(),
                self.key.display()
            )
        })?;
        COUNTERS.certificate_expiry.set(expiry.timestamp());
        Ok(configs)
    }
}

fn certificates(pem: &[u8], path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem).collect();
    let all = all.with_context(|| format!("bad PEM in {}", path.display()))?;
    ensure!(!all.is_empty(), "no certificate in {}", path.display());
    Ok(all)
}

struct Configs {
    server: Arc<ServerConfig>,
    client: Arc<ClientConfig>,
}

impl Configs {
    fn new(
        roots: Arc<RootCertStore>,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> anyhow::Result<Self> {
        let provider = Arc::new(cheap_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain.clone(), key.clone_key())?;
        server.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        server.ignore_client_order = true;
        // The storm follows a restart, which no ticket survives, so tickets would only add work.
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});

        let mut client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        client.alpn_protocols = vec![b"h2".to_vec()];
        Ok(Self {
            server: Arc::new(server),
            client: Arc::new(client),
        })
    }
}

/// The default algorithms with the cheapest first: a restart means thousands of handshakes at once.
fn cheap_provider() -> CryptoProvider {
    use aws_lc_rs::{cipher_suite, kx_group};
    let mut provider = aws_lc_rs::default_provider();
    // No P-384: rustls would prefer it to the share that the client sent, at a round trip's cost.
    provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    provider
        .cipher_suites
        .sort_by_key(|suite| *suite != cipher_suite::TLS13_AES_128_GCM_SHA256);
    provider
}

/// The newest usable credentials. Open connections keep the ones that they began with.
pub(crate) struct Tls(ArcSwap<Configs>);

impl Tls {
    pub fn follow(files: Files) -> anyhow::Result<Arc<Self>> {
        let contents = files.read()?;
        let tls = Arc::new(Self(ArcSwap::from_pointee(files.parse(&contents)?)));
        let weak = Arc::downgrade(&tls);
        std::thread::Builder::new()
            .name("tls-reload".into())
            .spawn(move || reload(&weak, &files, contents))?;
        Ok(tls)
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        self.0.load().server.clone().into()
    }

    pub fn connector(&self) -> TlsConnector {
        self.0.load().client.clone().into()
    }
}

/// Compares contents, not timestamps, because rotation often swaps a symbolic link.
fn reload(tls: &Weak<Tls>, files: &Files, mut loaded: [Vec<u8>; 3]) {
    let mut last_complaint = String::new();
    loop {
        std::thread::sleep(RELOAD_INTERVAL);
        let Some(tls) = tls.upgrade() else { return };
        let outcome = files.read().and_then(|contents| {
            if contents != loaded {
                tls.0.store(Arc::new(files.parse(&contents)?));
                loaded = contents;
                tracing::info!(cert = %files.cert.display(), "reloaded the certificates");
            }
            Ok(())
        });
        let complaint = outcome
            .err()
            .map(|error| format!("{error:#}"))
            .unwrap_or_default();
        if !complaint.is_empty() && complaint != last_complaint {
            tracing::warn!(error = complaint, "keeping the previous certificates");
        }
        last_complaint = complaint;
    }
}
