//! TLS settings from PEM files, which are followed so that rotation needs no restart.

use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use rustls::crypto::aws_lc_rs::{self, cipher_suite, kx_group};
use rustls::crypto::{CryptoProvider, SupportedKxGroup};
use rustls::pki_types::UnixTime;
use rustls::server::{ClientHello, NoServerSessionStorage};
use rustls::sign::SingleCertAndKey;
use rustls::{ClientConfig, ConfigBuilder, NamedGroup, ServerConfig, WantsVerifier};
use tokio_rustls::TlsConnector;

use crate::denied::DeniedNames;
use crate::p521::P521;
use crate::pem_file::PemFile;
use crate::verifier::{Authorities, Chain, ClientVerifier, ServerVerifier, fingerprint};

pub(crate) const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// The name by which a handshake agrees on that protocol.
pub(crate) const HTTP2: &[u8] = b"h2";
/// Those that Go's servers take. When we dial, we send a share for the first.
static KEY_EXCHANGES: [&dyn SupportedKxGroup; 5] = [
    kx_group::X25519MLKEM768,
    kx_group::X25519,
    kx_group::SECP256R1,
    kx_group::SECP384R1,
    &P521,
];
const FAST_KEY_EXCHANGES: usize = 3;

pub(crate) struct Files {
    pub ca: PathBuf,
    /// Our own certificate and key. Without them, the process can dial but not listen.
    pub own: Option<[PathBuf; 2]>,
}

#[derive(PartialEq)]
struct Contents {
    ca: PemFile,
    own: Option<[PemFile; 2]>,
}

impl Files {
    fn read(&self) -> anyhow::Result<Contents> {
        let ca = PemFile::read(&self.ca)?;
        let own = match &self.own {
            Some([cert, key]) => Some([PemFile::read(cert)?, PemFile::read(key)?]),
            None => None,
        };
        Ok(Contents { ca, own })
    }
}

/// What the listening side needs.
pub(crate) struct Serving {
    /// Fails the handshake of a client whose certificate is not trusted.
    strict: ServerConfigs,
    /// Leaves the certificate for `authorities` to judge after the handshake.
    lenient: ServerConfigs,
    pub authorities: Arc<Authorities>,
}

impl Serving {
    pub fn config_for(&self, hello: &ClientHello, is_lenient: bool) -> Arc<ServerConfig> {
        let configs = if is_lenient {
            &self.lenient
        } else {
            &self.strict
        };
        let offered = hello.named_groups().unwrap_or_default();
        match offered.contains(&NamedGroup::X25519) || offered.contains(&NamedGroup::secp256r1) {
            true => configs.usual.clone(),
            false => configs.with_slow_curves.clone(),
        }
    }
}

/// rustls prefers P-384 and P-521 to the key share that a client has sent, which costs a round trip
/// and half of a restarted cache's CPU. So only a client that offers no faster curve gets them.
struct ServerConfigs {
    usual: Arc<ServerConfig>,
    with_slow_curves: Arc<ServerConfig>,
}

/// See [`crate::Dialer::pinned`].
#[derive(Clone)]
pub(crate) struct Pin {
    pub fingerprint: Bytes,
    pub shows_certificate: bool,
}

struct Configs {
    client: Arc<ClientConfig>,
    /// Our own certificate, with its key.
    own: Option<Arc<SingleCertAndKey>>,
    /// That of our own certificate, or empty.
    fingerprint: Bytes,
    serving: Option<Arc<Serving>>,
}

impl Configs {
    fn new(Contents { ca, own }: &Contents) -> anyhow::Result<Self> {
        let authorities = Arc::new(ca.authorities()?);
        let client = authorities.trusted_by(client_builder()?);
        let Some([cert, key]) = own else {
            ca.report_expiry();
            return Ok(Self {
                client: Arc::new(client.with_no_client_auth()),
                own: None,
                fingerprint: Bytes::new(),
                serving: None,
            });
        };
        let own = cert.with_key(key)?;
        let server = |is_strict| {
            let config = |key_exchanges| {
                let verifier = ClientVerifier::new(&authorities, is_strict);
                server_config(provider(key_exchanges), verifier, own.clone())
            };
            anyhow::Ok(ServerConfigs {
                usual: config(&KEY_EXCHANGES[..FAST_KEY_EXCHANGES])?,
                with_slow_curves: config(&KEY_EXCHANGES)?,
            })
        };
        let (strict, lenient) = (server(true)?, server(false)?);
        ca.report_expiry();
        cert.report_expiry();
        Ok(Self {
            client: Arc::new(client.with_client_cert_resolver(own.clone())),
            own: Some(own),
            fingerprint: fingerprint(&cert.certificates()?[0]),
            serving: Some(Arc::new(Serving {
                strict,
                lenient,
                authorities,
            })),
        })
    }
}

fn client_builder() -> Result<ConfigBuilder<ClientConfig, WantsVerifier>, rustls::Error> {
    ClientConfig::builder_with_provider(provider(&KEY_EXCHANGES))
        .with_safe_default_protocol_versions()
}

fn server_config(
    provider: Arc<CryptoProvider>,
    verifier: ClientVerifier,
    own: Arc<SingleCertAndKey>,
) -> anyhow::Result<Arc<ServerConfig>> {
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(Arc::new(verifier))
        .with_cert_resolver(own);
    server.alpn_protocols = vec![HTTP2.to_vec(), b"http/1.1".to_vec()];
    server.ignore_client_order = true;
    // Most handshakes follow a restart, which no session ticket survives, so tickets only add work.
    server.send_tls13_tickets = 0;
    server.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(Arc::new(server))
}

/// The default ciphers with the cheapest first: a restart means thousands of handshakes at once.
fn provider(key_exchanges: &[&'static dyn SupportedKxGroup]) -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    provider.kx_groups = key_exchanges.to_vec();
    provider
        .cipher_suites
        .sort_by_key(|suite| *suite != cipher_suite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

/// The newest usable credentials. Open connections keep the ones that they began with.
pub(crate) struct Tls {
    configs: ArcSwap<Configs>,
    pub denied: Arc<DeniedNames>,
}

impl Tls {
    pub fn follow(files: Files) -> anyhow::Result<Arc<Self>> {
        let contents = files.read()?;
        let tls = Arc::new(Self {
            configs: ArcSwap::from_pointee(Configs::new(&contents)?),
            denied: Arc::default(),
        });
        let weak = Arc::downgrade(&tls);
        std::thread::Builder::new()
            .name("tls-reload".into())
            .spawn(move || reload(&weak, &files, contents))?;
        Ok(tls)
    }

    /// `None` if the process has no certificate of its own. No reload changes that.
    pub fn serving(&self) -> Option<Arc<Serving>> {
        self.configs.load().serving.clone()
    }

    /// Whether the present authorities vouch for a client that shows `chain`.
    pub fn vouches_for(&self, chain: &Chain, now: UnixTime) -> bool {
        let configs = self.configs.load();
        let serving = configs.serving.as_ref();
        serving.is_some_and(|serving| serving.authorities.vouch_for(chain, now).is_ok())
    }

    /// See [`crate::Dialer::fingerprint`].
    pub fn fingerprint(&self) -> Bytes {
        self.configs.load().fingerprint.clone()
    }

    pub fn connector(&self, pin: Option<&Pin>) -> Result<TlsConnector, rustls::Error> {
        let configs = self.configs.load();
        let Some(pin) = pin else {
            return Ok(configs.client.clone().into());
        };
        let verifier = Arc::new(ServerVerifier::Pinned(pin.fingerprint.clone()));
        let client = (client_builder()?.dangerous()).with_custom_certificate_verifier(verifier);
        let client = match configs.own.clone().filter(|_| pin.shows_certificate) {
            Some(own) => client.with_client_cert_resolver(own),
            None => client.with_no_client_auth(),
        };
        Ok(Arc::new(client).into())
    }
}

/// Compares contents, not timestamps, because rotation often swaps a symbolic link.
fn reload(tls: &Weak<Tls>, files: &Files, mut loaded: Contents) {
    let mut last_complaint = String::new();
    loop {
        std::thread::sleep(RELOAD_INTERVAL);
        let Some(tls) = tls.upgrade() else { return };
        let outcome = files.read().and_then(|contents| {
            if contents != loaded {
                tls.configs.store(Arc::new(Configs::new(&contents)?));
                loaded = contents;
                tracing::info!(ca = %files.ca.display(), own = ?files.own, "reloaded the certificates");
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
