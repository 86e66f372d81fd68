//! The client authorities that the running kube-apiservers name in their TLS handshakes.
//!
//! The list that kube-apiserver publishes keeps a removed authority until it expires. A handshake
//! gives only subjects, but it names exactly what that process trusts at that moment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::sign::CertifiedKey;

/// The subjects of authorities, in DER.
pub type Subjects = BTreeSet<Vec<u8>>;

#[derive(Default)]
pub struct NamedAuthorities {
    /// Each server's latest handshake, by its URL.
    by_server: Mutex<BTreeMap<String, Subjects>>,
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

    /// Takes in a server's handshake.
    pub(super) fn note(&self, url: &str, named: Subjects) {
        let mut by_server = self.by_server.lock();
        by_server.insert(url.to_owned(), named);
        self.combine(&by_server);
    }

    /// Leaves out a server that is gone, unless no other is known.
    pub(super) fn forget(&self, url: &str) {
        let mut by_server = self.by_server.lock();
        if by_server.len() > 1 && by_server.remove(url).is_some() {
            self.combine(&by_server);
        }
    }

    fn combine(&self, by_server: &BTreeMap<String, Subjects>) {
        let each = by_server.values().cloned();
        let common = each.reduce(|one, other| &one & &other).unwrap_or_default();
        if common != **self.common.load() {
            self.common.store(common.into());
        }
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
