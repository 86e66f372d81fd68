//! What the verifier needs from one certificate. Malformed DER is refused wherever it could change
//! the verdict. Go also refuses it elsewhere, but only a trusted signer can issue such a certificate.

use std::cell::RefCell;
use std::collections::HashSet;
use std::ops::Range;
use std::rc::Rc;

use rustls::CertificateError::{self, BadEncoding};
use x509_parser::asn1_rs::{Any, FromDer, Oid, ToDer, oid};
use x509_parser::extensions::{ParsedExtension, X509Extension};
use x509_parser::prelude::{AlgorithmIdentifier, X509Certificate, X509Version};

use super::hooks::ALGORITHMS;
use super::names::{Constraints, Name};
use super::policies::Policies;
use super::subject::Subject;

/// The standard extensions that Go reads, by the last number of 2.5.29.N.
const UNDERSTOOD: [u8; 12] = [14, 15, 17, 19, 30, 31, 32, 33, 35, 36, 37, 54];
const AUTHORITY_INFO_ACCESS: Oid = oid!(1.3.6.1.5.5.7.1.1);
/// What the identifiers of ML-DSA start with, in DER. rustls verifies it, and Go does not.
const ML_DSA: &[u8] = &[0x06, 0x09, 0x60, 0x86, 0x48, 0x01, 0x65, 0x03, 0x04, 0x03];

#[derive(Debug, Default)]
pub struct Parsed {
    /// All that the signature covers.
    signed: Vec<u8>,
    signature: Vec<u8>,
    signature_algorithm: Vec<u8>,
    pub key: Vec<u8>,
    key_algorithm: Vec<u8>,
    /// The key together with its algorithm, in DER.
    pub key_info: Vec<u8>,
    pub raw_issuer: Vec<u8>,
    pub raw_subject: Vec<u8>,
    pub subject: Subject,
    /// In Unix time.
    pub validity: Range<i64>,
    /// Before version 3 there are no extensions, so nothing says whether it is an authority.
    pub predates_extensions: bool,
    pub is_authority: bool,
    /// The most intermediates that may come below it.
    pub path_length: Option<usize>,
    /// Whether it lists key usages, and signing certificates is not among them.
    pub is_barred_from_signing: bool,
    pub is_barred_from_clients: bool,
    pub is_barred_from_servers: bool,
    pub has_unknown_critical_extension: bool,
    pub alternative_names: Vec<Name>,
    pub constraints: Option<Constraints>,
    pub policies: Policies,
}

impl Parsed {
    pub fn new(der: &[u8]) -> Result<Self, CertificateError> {
        match x509_parser::parse_x509_certificate(der) {
            Ok(([], certificate)) => Self::read(&certificate).ok_or(BadEncoding),
            _ => Err(BadEncoding),
        }
    }

    /// The same, for a peer's own certificate. rustls shows that to one hook after another, with no
    /// place to keep anything between them, so each thread remembers the last one.
    pub fn leaf(der: &[u8]) -> Result<Rc<Self>, CertificateError> {
        thread_local!(static LAST: RefCell<Option<(Vec<u8>, Rc<Parsed>)>> = const { RefCell::new(None) });
        LAST.with_borrow_mut(|last| match last {
            Some((known, parsed)) if known == der => Ok(parsed.clone()),
            _ => {
                let parsed = Rc::new(Self::new(der)?);
                *last = Some((der.to_vec(), parsed.clone()));
                Ok(parsed)
            }
        })
    }

    fn read(certificate: &X509Certificate) -> Option<Self> {
        let signature_algorithm = contents(&certificate.signature_algorithm)?;
        let is_sound = certificate.version().0 <= X509Version::V3.0
            && *certificate.raw_serial().first()? < 0x80
            && signature_algorithm == contents(&certificate.signature)?
            && certificate.signature_value.unused_bits == 0
            && has_strict_booleans(certificate.tbs_certificate.as_ref())
            && Subject::decode(certificate.issuer()).is_some();
        let (key, validity) = (certificate.public_key(), certificate.validity());
        let mut parsed = is_sound.then_some(Self {
            signed: certificate.tbs_certificate.as_ref().to_vec(),
            signature: certificate.signature_value.data.to_vec(),
            signature_algorithm,
            key: key.subject_public_key.data.to_vec(),
            key_algorithm: contents(&key.algorithm)?,
            key_info: key.raw.to_vec(),
            raw_issuer: certificate.issuer().as_raw().to_vec(),
            raw_subject: certificate.subject().as_raw().to_vec(),
            subject: Subject::decode(certificate.subject())?,
            // Go's clock counts nanoseconds, so it refuses throughout the second of `not_after`.
            validity: validity.not_before.timestamp()..validity.not_after.timestamp(),
            predates_extensions: certificate.version() != X509Version::V3,
            ..Self::default()
        })?;
        if parsed.predates_extensions {
            return Some(parsed);
        }
        let mut seen = HashSet::new();
        for extension in certificate.extensions() {
            seen.insert(&extension.oid).then_some(())?;
            let is_understood = parsed.read_extension(extension)?;
            parsed.has_unknown_critical_extension |= extension.critical && !is_understood;
        }
        Some(parsed)
    }

    /// Whether all of the extension is understood, or `None` if it is malformed.
    fn read_extension(&mut self, extension: &X509Extension) -> Option<bool> {
        let is_standard =
            matches!(extension.oid.as_bytes(), [0x55, 0x1d, number] if UNDERSTOOD.contains(number));
        if !is_standard && extension.oid != AUTHORITY_INFO_ACCESS {
            return Some(false);
        }
        match extension.parsed_extension() {
            ParsedExtension::BasicConstraints(basic) => {
                has_strict_booleans(extension.value).then_some(())?;
                self.is_authority = basic.ca;
                self.path_length = basic.path_len_constraint.map(|length| length as usize);
            }
            ParsedExtension::KeyUsage(usage) => {
                self.is_barred_from_signing = usage.flags & 0x1ff != 0 && !usage.key_cert_sign();
            }
            ParsedExtension::ExtendedKeyUsage(usage) => {
                // An empty list, which is two bytes long, restricts nothing.
                let is_restricted = !usage.any && extension.value.len() > 2;
                self.is_barred_from_clients = is_restricted && !usage.client_auth;
                self.is_barred_from_servers = is_restricted && !usage.server_auth;
            }
            ParsedExtension::SubjectAlternativeName(names) => {
                self.alternative_names = Name::read_all(&names.general_names)?;
                return Some(!self.alternative_names.is_empty());
            }
            ParsedExtension::NameConstraints(constraints) => {
                let constraints = self
                    .constraints
                    .insert(Constraints::read(constraints, extension.value)?);
                return Some(constraints.is_understood);
            }
            ParsedExtension::SubjectKeyIdentifier(_)
            | ParsedExtension::AuthorityKeyIdentifier(_)
            | ParsedExtension::AuthorityInfoAccess(_) => (!extension.critical).then_some(())?,
            ParsedExtension::CRLDistributionPoints(_) => {}
            about_policies => self.policies.read(about_policies)?,
        }
        Some(true)
    }

    pub fn is_signed_by(&self, issuer: &Self) -> bool {
        let fitting = ALGORITHMS.all.iter().find(|algorithm| {
            *algorithm.signature_alg_id() == *self.signature_algorithm
                && *algorithm.public_key_alg_id() == *issuer.key_algorithm
                && !issuer.key_algorithm.starts_with(ML_DSA)
        });
        fitting.is_some_and(|algorithm| {
            (algorithm.verify_signature(&issuer.key, &self.signed, &self.signature)).is_ok()
        })
    }

    pub fn is_same_as(&self, other: &Self) -> bool {
        self.signed == other.signed && self.signature == other.signature
    }

    /// Whether it names itself as its issuer.
    pub fn is_self_issued(&self) -> bool {
        self.raw_issuer == self.raw_subject
    }
}

/// Whether every boolean in `der` is 0 or 255, as Go demands. The library takes any other byte for true.
fn has_strict_booleans(der: &[u8]) -> bool {
    const BOOLEAN: u8 = 1;
    let mut unread = vec![der];
    while let Some(der) = unread.pop() {
        let Ok((following, item)) = Any::from_der(der) else {
            continue;
        };
        if der[0] == BOOLEAN && !matches!(item.data, [0 | 255]) {
            return false;
        }
        unread.push(following);
        unread.extend(item.header.is_constructed().then_some(item.data));
    }
    true
}

/// The DER inside an algorithm's identifier, which is how rustls names algorithms.
fn contents(identifier: &AlgorithmIdentifier) -> Option<Vec<u8>> {
    let mut der = identifier.algorithm.to_der_vec().ok()?;
    if let Some(parameters) = &identifier.parameters {
        parameters.write_der(&mut der).ok()?;
    }
    Some(der)
}
