//! The client authorities that the running kube-apiservers name in their TLS handshakes.
//!
//! The list that kube-apiserver publishes keeps a removed authority until it expires. A handshake
//! gives only subjects, but it names exactly what that process trusts at that moment.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::sign::CertifiedKey;

/// How many authorities there are of each subject, which is given in DER.
pub type Subjects = BTreeMap<Vec<u8>, usize>;

#[derive(Default)]
pub struct NamedAuthorities {
    /// Those of each server's latest handshake, by its URL.
    by_server: Mutex<BTreeMap<String, Subjects>>,
    common: ArcSwap<Subjects>,
}

impl NamedAuthorities {
    /// The subjects that every server names, each with the highest count at any of them.
    pub fn current(&self) -> Arc<Subjects> {
        self.common.load_full()
    }

    /// Whether an authority has been removed since `earlier` was current.
    pub fn have_shrunk_since(&self, earlier: &Subjects) -> bool {
        let current = self.common.load();
        (earlier.iter()).any(|(subject, count)| current.get(subject) < Some(count))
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
        let common = by_server.values().cloned().reduce(|one, other| {
            let in_both = one.into_iter().filter_map(|(subject, count)| {
                let count = count.max(*other.get(&subject)?);
                Some((subject, count))
            });
            in_both.collect()
        });
        let common = common.unwrap_or_default();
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
        let mut counts = self.named.lock();
        for subject in named {
            *counts.entry(subject.to_vec()).or_default() += 1;
        }
        self.certificate.resolve(named, schemes)
    }

    fn has_certs(&self) -> bool {
        self.certificate.has_certs()
    }
}
