//! Looks for a path of signatures from a certificate up to a trusted one.

use rustls::CertificateError;

use super::certificate::Parsed;
use super::{other, policies, require};

/// Go's limit. It bounds the work that one stranger's handshake can cause.
const MAX_CANDIDATES: usize = 100;

/// What the first certificate is to be trusted as.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Client,
    Server,
}

struct Search<'a> {
    intermediates: &'a [Parsed],
    roots: &'a [Parsed],
    purpose: Purpose,
    now: i64,
    /// From the leaf upwards.
    path: Vec<&'a Parsed>,
    candidates_tried: usize,
}

/// Succeeds if any path holds. Otherwise the error is that of the last one that was tried.
pub fn find(
    leaf: &Parsed,
    intermediates: &[Parsed],
    roots: &[Parsed],
    purpose: Purpose,
    now: i64,
) -> Result<(), CertificateError> {
    let mut search = Search {
        intermediates,
        roots,
        purpose,
        now,
        path: vec![leaf],
        candidates_tried: 0,
    };
    search.check_by_itself(leaf)?;
    // A certificate that is listed itself needs no signer.
    match roots.iter().any(|root| root.is_same_as(leaf)) {
        true => Ok(()),
        false => search.extend(),
    }
}

impl Search<'_> {
    fn extend(&mut self) -> Result<(), CertificateError> {
        let child = *self.path.last().expect("it starts with the leaf");
        let roots = self.roots.iter().map(|root| (root, true));
        let candidates = roots.chain(self.intermediates.iter().map(|sent| (sent, false)));
        let mut refusal = CertificateError::UnknownIssuer;
        for (issuer, is_root) in candidates {
            if issuer.raw_subject != child.raw_issuer {
                continue;
            }
            self.candidates_tried += 1;
            if self.candidates_tried > MAX_CANDIDATES {
                return Err(other("too many certificates might have signed it"));
            }
            if self.has_passed(issuer) || !child.is_signed_by(issuer) {
                continue;
            }
            let outcome = self.check_issuer(issuer, is_root).and_then(|()| {
                self.path.push(issuer);
                let outcome = match is_root {
                    true => policies::check(&self.path),
                    false => self.extend(),
                };
                self.path.pop();
                outcome
            });
            match outcome {
                Ok(()) => return Ok(()),
                Err(why) => refusal = why,
            }
        }
        Err(refusal)
    }

    fn has_passed(&self, issuer: &Parsed) -> bool {
        self.path.iter().any(|below| {
            below.raw_subject == issuer.raw_subject
                && below.key == issuer.key
                && below.alternative_names == issuer.alternative_names
        })
    }

    /// These hold for every certificate on the path, the root included.
    fn check_by_itself(&self, certificate: &Parsed) -> Result<(), CertificateError> {
        let is_barred = match self.purpose {
            Purpose::Client => certificate.is_barred_from_clients,
            Purpose::Server => certificate.is_barred_from_servers,
        };
        if certificate.has_unknown_critical_extension {
            Err(CertificateError::UnhandledCriticalExtension)
        } else if self.now < certificate.validity.start {
            Err(CertificateError::NotValidYet)
        } else if self.now >= certificate.validity.end {
            Err(CertificateError::Expired)
        } else if is_barred {
            Err(CertificateError::InvalidPurpose)
        } else {
            Ok(())
        }
    }

    fn check_issuer(&self, issuer: &Parsed, is_root: bool) -> Result<(), CertificateError> {
        self.check_by_itself(issuer)?;
        let is_authority = issuer.is_authority || (is_root && issuer.predates_extensions);
        require(is_authority && !issuer.is_barred_from_signing, || {
            other("a signer lacks CA:TRUE, or its key usages lack keyCertSign")
        })?;
        let intermediates = self.path.len() - 1;
        let is_short = issuer.path_length.is_none_or(|most| intermediates <= most);
        require(is_short, || {
            other("it has more intermediates than a signer's pathlen allows")
        })?;
        let is_permitted = issuer.constraints.as_ref().is_none_or(|constraints| {
            let mut names = self.path.iter().flat_map(|below| &below.alternative_names);
            names.all(|name| constraints.permit(name))
        });
        require(is_permitted, || {
            other("a signer's name constraints rule out one of its alternative names")
        })
    }
}
