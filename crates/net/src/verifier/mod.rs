//! Decides whether a certificate is trusted, by the rules of Go's `crypto/x509`.
//!
//! kube-apiserver believes whomever a cache does, so the two must agree, and etcd and kubectl follow
//! the same rules. rustls's own verifier differs both ways. It takes any listed certificate for an
//! authority, whatever its dates and usages, and ignores key usages. It refuses what openssl makes by
//! default: version 1, and a client marked `CA:TRUE`.

mod certificate;
mod hooks;
mod lists;
mod names;
mod path;
mod policies;
mod subject;
mod uri;

use std::ops::Range;
use std::sync::Arc;

use aws_lc_rs::digest::{Context, SHA256};
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::{CertificateError, DistinguishedName};

use self::certificate::Parsed;
pub(crate) use self::hooks::{ClientVerifier, ServerVerifier, explain, fingerprint};
use self::path::Purpose;
pub use self::subject::Subject;

/// The authorities of the port, and those that kube-apiserver publishes.
const VERDICTS_KEPT: usize = 2;

/// A set of trusted certificates.
#[derive(Debug)]
pub struct Authorities {
    roots: Vec<Parsed>,
    /// The same for every set of the same certificates in the same order.
    digest: [u8; 32],
}

/// The certificates that a client showed on one connection, starting with its own.
///
/// kube-apiserver judges them again at every request. So do we, but a verdict stands for as long as
/// the authorities are the same and no certificate begins or ends, which spares the signature checks.
#[derive(Debug)]
pub struct Chain {
    certificates: Vec<CertificateDer<'static>>,
    verdicts: Mutex<Vec<Verdict>>,
}

#[derive(Debug)]
struct Verdict {
    authorities: [u8; 32],
    /// In Unix time.
    holds_during: Range<i64>,
    refusal: Option<Box<CertificateError>>,
}

impl Chain {
    /// `None` if the client showed no certificate.
    pub fn new(certificates: &[CertificateDer<'static>]) -> Option<Arc<Self>> {
        (!certificates.is_empty()).then(|| {
            Arc::new(Self {
                certificates: certificates.to_vec(),
                verdicts: Mutex::new(Vec::with_capacity(1)),
            })
        })
    }

    /// The client's own certificate.
    pub fn leaf(&self) -> &CertificateDer<'static> {
        &self.certificates[0]
    }

    /// The subject of that certificate.
    pub(crate) fn subject(&self) -> Result<Subject, CertificateError> {
        Ok(Parsed::leaf(self.leaf())?.subject.clone())
    }
}

impl Authorities {
    /// As in Go, a certificate that cannot be parsed is left out.
    pub fn new(certificates: &[CertificateDer]) -> Self {
        let mut digest = Context::new(&SHA256);
        certificates.iter().for_each(|der| digest.update(der));
        let roots = certificates.iter().filter_map(|der| Parsed::new(der).ok());
        Self {
            roots: roots.collect(),
            digest: (digest.finish().as_ref().try_into()).expect("SHA-256 has 32 bytes"),
        }
    }

    /// Whether they vouch for nobody.
    pub fn is_empty(&self) -> bool {
        self.roots.is_empty()
    }

    /// Whether they vouch for a client that shows `chain` at this time.
    pub fn vouch_for(&self, chain: &Chain, now: UnixTime) -> Result<(), CertificateError> {
        let stands = |verdict: &&Verdict| {
            verdict.authorities == self.digest && verdict.holds_during.contains(&seconds(now))
        };
        if let Some(verdict) = chain.verdicts.lock().iter().find(stands) {
            return verdict.refusal.clone().map_or(Ok(()), |why| Err(*why));
        }
        let (leaf, intermediates) = (chain.leaf(), &chain.certificates[1..]);
        let outcome = self.verify(leaf, intermediates, Purpose::Client, now);
        self.remember(chain, now, outcome.clone());
        outcome
    }

    /// Notes the outcome of verifying `chain` at the time `now`.
    pub(crate) fn remember(
        &self,
        chain: &Chain,
        now: UnixTime,
        outcome: Result<(), CertificateError>,
    ) {
        let leaf = Parsed::leaf(chain.leaf()).ok();
        let intermediates = chain.certificates[1..].iter();
        let intermediates = Vec::from_iter(intermediates.flat_map(|der| Parsed::new(der)));
        let changes = (intermediates
            .iter()
            .chain(leaf.as_deref())
            .chain(&self.roots))
        .flat_map(|certificate| [certificate.validity.start, certificate.validity.end]);
        let (past, future): (Vec<_>, Vec<_>) = changes.partition(|time| *time <= seconds(now));
        let (start, end) = (past.into_iter().max(), future.into_iter().min());
        let mut verdicts = chain.verdicts.lock();
        verdicts.retain(|verdict| verdict.authorities != self.digest);
        verdicts.truncate(VERDICTS_KEPT - 1);
        let verdict = Verdict {
            authorities: self.digest,
            holds_during: start.unwrap_or(i64::MIN)..end.unwrap_or(i64::MAX),
            refusal: outcome.err().map(Box::new),
        };
        verdicts.insert(0, verdict);
    }

    fn verify(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        purpose: Purpose,
        now: UnixTime,
    ) -> Result<(), CertificateError> {
        let leaf = Parsed::leaf(leaf)?;
        let intermediates = intermediates.iter().map(|der| Parsed::new(der));
        let intermediates: Vec<_> = intermediates.collect::<Result<_, _>>()?;
        if purpose == Purpose::Client {
            let uids = &leaf.subject.uids;
            let is_clear = uids.len() <= 1 && !uids.iter().any(String::is_empty);
            require(is_clear, || {
                other("its subject has several UIDs, or an empty one")
            })?;
        }
        path::find(&leaf, &intermediates, &self.roots, purpose, seconds(now))
    }

    fn names(&self) -> Vec<DistinguishedName> {
        let names = self.roots.iter().map(|root| root.raw_subject.clone());
        names.map(DistinguishedName::from).collect()
    }

    /// Makes `config` trust the servers that these authorities vouch for.
    pub fn trusted_by(
        self: &Arc<Self>,
        config: rustls::ConfigBuilder<rustls::ClientConfig, rustls::WantsVerifier>,
    ) -> rustls::ConfigBuilder<rustls::ClientConfig, rustls::client::WantsClientCert> {
        let verifier = Arc::new(ServerVerifier::Authorities(self.clone()));
        config
            .dangerous()
            .with_custom_certificate_verifier(verifier)
    }
}

fn seconds(time: UnixTime) -> i64 {
    time.as_secs() as i64
}

fn require(
    holds: bool,
    otherwise: impl FnOnce() -> CertificateError,
) -> Result<(), CertificateError> {
    holds.then_some(()).ok_or_else(otherwise)
}

/// A reason for which rustls has no name.
fn other(why: &'static str) -> CertificateError {
    CertificateError::Other(rustls::OtherError(crate::BoxError::from(why).into()))
}
