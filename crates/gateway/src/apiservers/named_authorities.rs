//! The client authorities that the running kube-apiservers name in their TLS handshakes.
//!
//! The list that kube-apiserver publishes keeps a removed authority until it expires. A handshake
//! gives only subjects, but it names exactly what that process trusts at that moment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::future::join_all;
use parking_lot::Mutex;
use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::sign::CertifiedKey;
use tokio::time::{Instant, timeout};

use super::{ApiServers, Lane, Reach, Server};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);

/// The subjects of authorities, in DER.
pub type Subjects = BTreeSet<Vec<u8>>;

struct Handshake {
    named: Subjects,
    at: Instant,
}

#[derive(Default)]
pub struct NamedAuthorities {
    /// The URLs at which a kube-apiserver has ever answered. Any other may be a mistake.
    known: Mutex<BTreeSet<String>>,
    /// Each server's latest handshake, by its URL.
    by_server: Mutex<BTreeMap<String, Handshake>>,
    common: ArcSwap<Subjects>,
}

impl NamedAuthorities {
    /// The subjects that every server names.
    pub fn current(&self) -> Arc<Subjects> {
        self.common.load_full()
    }

    /// Whether an authority has been removed since `earlier` was current.
    pub fn have_shrunk_since(&self, earlier: &Subjects) -> bool {
        !earlier.is_subset(&self.common.load())
    }

    /// When a server last named all of the current ones.
    pub(super) fn confirmed_at(&self) -> Option<Instant> {
        self.by_server.lock().values().map(|it| it.at).max()
    }

    /// Takes in a server's handshake.
    pub(super) fn note(&self, url: &str, named: Subjects) {
        self.known.lock().insert(url.to_owned());
        let (mut by_server, at) = (self.by_server.lock(), Instant::now());
        by_server.insert(url.to_owned(), Handshake { named, at });
        self.combine(&by_server);
    }

    /// Leaves out a server that is gone, unless its handshake is the latest of all.
    pub(super) fn forget(&self, url: &str) {
        let mut by_server = self.by_server.lock();
        let is_outdated = |own: &Handshake| by_server.values().any(|other| other.at > own.at);
        if by_server.get(url).is_some_and(is_outdated) {
            by_server.remove(url);
            self.combine(&by_server);
        }
    }

    fn combine(&self, by_server: &BTreeMap<String, Handshake>) {
        let each = by_server.values().map(|it| it.named.clone());
        let common = each.reduce(|one, other| &one & &other).unwrap_or_default();
        if common != **self.common.load() {
            self.common.store(common.into());
        }
    }
}

impl ApiServers {
    /// The servers to ask whom they trust. One that counts as gone may only be refusing the cache, and
    /// still feed its open watches. So if there is no other, those are asked.
    pub(super) fn asked_about_trust(&self) -> Vec<&Server> {
        let are_all_gone = self.reach() == Reach::Gone;
        let known = self.named_authorities.known.lock().clone();
        let asked = self.all().filter(|server| {
            known.contains(&server.url) && (are_all_gone || *server.reach.lock() != Reach::Gone)
        });
        asked.collect()
    }

    /// Has those name their authorities again. A handshake needs no right, and no ready server.
    pub(super) async fn renew_named_authorities(&self) {
        let renewals = self.asked_about_trust().into_iter().map(async |server| {
            let own = self.credentials.load().tls(Lane::Own, b"h2");
            let recorder = SubjectRecorder::new(own.client_auth_cert_resolver);
            let dialing = server.connection_showing(recorder.clone());
            if let Ok(Ok(_)) = timeout(HANDSHAKE_TIMEOUT, dialing).await {
                let named = recorder.named.lock().clone();
                self.named_authorities.note(&server.url, named);
            }
        });
        join_all(Vec::from_iter(renewals)).await;
    }
}

/// Shows our certificate in one handshake, and keeps the subjects that the server named in it.
#[derive(Debug)]
pub struct SubjectRecorder {
    certificate: Arc<dyn ResolvesClientCert>,
    pub named: Mutex<Subjects>,
}

impl SubjectRecorder {
    pub fn new(certificate: Arc<dyn ResolvesClientCert>) -> Arc<Self> {
        let named = Mutex::default();
        Arc::new(Self { certificate, named })
    }
}

impl ResolvesClientCert for SubjectRecorder {
    fn resolve(&self, named: &[&[u8]], schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        *self.named.lock() = named.iter().map(|subject| subject.to_vec()).collect();
        self.certificate.resolve(named, schemes)
    }

    fn has_certs(&self) -> bool {
        self.certificate.has_certs()
    }
}
