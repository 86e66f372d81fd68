//! Decides whether a client's certificate is trusted.
//!
//! rustls decides, except for two forms that it refuses outright while etcd and kube-apiserver
//! accept them, and that openssl makes by default: version 1 (`openssl x509 -req`) and a client
//! marked `CA:TRUE` (`openssl req -x509 -CA`). Those are trusted only in the simplest case, signed
//! directly by one of our authorities, so that no path has to be built here.

use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{self, CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};
use x509_parser::extensions::ParsedExtension;
use x509_parser::oid_registry::{OID_PKCS1_SHA1WITHRSA, OID_SHA1_WITH_RSA};
use x509_parser::prelude::{FromDer, X509Certificate, X509Version};

/// Asks every client for a certificate, and lets one without any finish its handshake.
#[derive(Clone, Debug)]
pub(crate) struct Verifier {
    standard: Arc<dyn ClientCertVerifier>,
    authorities: Vec<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
    /// If false, any certificate passes the handshake, and the server must call [`Self::check`].
    checks_in_handshake: bool,
}

impl Verifier {
    /// `roots` holds exactly the `authorities`.
    pub fn new(
        roots: Arc<RootCertStore>,
        authorities: Vec<CertificateDer<'static>>,
        provider: Arc<CryptoProvider>,
    ) -> anyhow::Result<Self> {
        assert_eq!(roots.len(), authorities.len());
        Ok(Self {
            algorithms: provider.signature_verification_algorithms,
            standard: WebPkiClientVerifier::builder_with_provider(roots, provider).build()?,
            authorities,
            checks_in_handshake: true,
        })
    }

    /// A verifier that only has the client prove that it holds its certificate's key.
    pub fn deferred(&self) -> Self {
        Self {
            checks_in_handshake: false,
            ..self.clone()
        }
    }

    /// Whether one of our authorities vouches for `leaf` as a client.
    pub fn check(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<(), Error> {
        let Err(refusal) = self.standard.verify_client_cert(leaf, intermediates, now) else {
            return Ok(());
        };
        let leaf = parse(leaf)?;
        if leaf.version() == X509Version::V1 || leaf.is_ca() {
            Ok(self.check_directly_signed(&leaf, now)?)
        } else {
            Err(refusal)
        }
    }

    fn check_directly_signed(
        &self,
        leaf: &X509Certificate,
        now: UnixTime,
    ) -> Result<(), CertificateError> {
        let require = |holds: bool, otherwise| holds.then_some(()).ok_or(otherwise);
        let now = now.as_secs() as i64;
        require(
            leaf.validity().not_before.timestamp() <= now,
            CertificateError::NotValidYet,
        )?;
        require(
            now <= leaf.validity().not_after.timestamp(),
            CertificateError::Expired,
        )?;
        for extension in leaf.extensions() {
            match extension.parsed_extension() {
                ParsedExtension::ExtendedKeyUsage(usage) => {
                    require(usage.client_auth, CertificateError::InvalidPurpose)?
                }
                ParsedExtension::BasicConstraints(_)
                | ParsedExtension::KeyUsage(_)
                | ParsedExtension::SubjectAlternativeName(_) => {}
                ParsedExtension::ParseError { .. } => return Err(CertificateError::BadEncoding),
                _ => require(
                    !extension.critical,
                    CertificateError::UnhandledCriticalExtension,
                )?,
            }
        }
        let algorithm = &leaf.signature_algorithm.algorithm;
        let is_weak = [OID_PKCS1_SHA1WITHRSA, OID_SHA1_WITH_RSA].contains(algorithm);
        require(!is_weak, CertificateError::BadSignature)?;
        // Name constraints are not evaluated here, so an authority that has any vouches for nobody.
        let has_signed = |authority: X509Certificate| {
            authority.subject().as_raw() == leaf.issuer().as_raw()
                && matches!(authority.name_constraints(), Ok(None))
                && leaf.verify_signature(Some(authority.public_key())).is_ok()
        };
        let mut authorities = self.authorities.iter().flat_map(parse);
        require(authorities.any(has_signed), CertificateError::UnknownIssuer)
    }
}

/// Authorities by which to judge a client again, after its handshake.
pub struct Authorities(Option<Verifier>);

impl Authorities {
    /// The usable certificates in `pem`. If there are none, they vouch for nobody.
    pub fn from_pem(pem: &[u8]) -> Self {
        let mut roots = RootCertStore::empty();
        let usable = CertificateDer::pem_slice_iter(pem)
            .flatten()
            .filter(|authority| roots.add(authority.clone()).is_ok())
            .collect();
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        Self(Verifier::new(roots.into(), usable, provider).ok())
    }

    /// Whether a port with these authorities would trust a client that showed `chain` now.
    pub fn vouch_for(&self, chain: &[CertificateDer]) -> bool {
        let (Some(verifier), [leaf, intermediates @ ..]) = (&self.0, chain) else {
            return false;
        };
        verifier.check(leaf, intermediates, UnixTime::now()).is_ok()
    }
}

fn parse<'a>(der: &'a CertificateDer) -> Result<X509Certificate<'a>, Error> {
    let parsed = X509Certificate::from_der(der).map_err(|_| CertificateError::BadEncoding)?;
    Ok(parsed.1)
}

impl ClientCertVerifier for Verifier {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.standard.root_hint_subjects()
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        if self.checks_in_handshake {
            self.check(leaf, intermediates, now)?;
        }
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = parse(leaf)?.tbs_certificate.subject_pki.raw.into();
        crypto::verify_tls13_signature_with_raw_key(message, &key, signed, &self.algorithms)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let parsed = parse(leaf)?;
        if parsed.version() != X509Version::V1 {
            return self.standard.verify_tls12_signature(message, leaf, signed);
        }
        // rustls takes a bare key only in TLS 1.3. In 1.2 a scheme names no curve, so each is tried.
        let key = &parsed.public_key().subject_public_key.data;
        let schemes = self.algorithms.mapping.iter();
        schemes
            .filter(|(scheme, _)| *scheme == signed.scheme)
            .flat_map(|(_, algorithms)| *algorithms)
            .any(|algorithm| {
                algorithm
                    .verify_signature(key, message, signed.signature())
                    .is_ok()
            })
            .then(HandshakeSignatureValid::assertion)
            .ok_or(CertificateError::BadSignature.into())
    }
}

/// Why a client's certificate was refused, with what its owner should check.
pub(crate) fn explain(error: &Error) -> String {
    let advice = match error {
        Error::InvalidCertificate(CertificateError::UnknownIssuer) => {
            ": no authority in --ca signed it (one of version 1, or with CA:TRUE, must be signed directly, not through an intermediate)"
        }
        Error::InvalidCertificate(CertificateError::BadSignature) => {
            ": another authority of the same name signed it, or it uses SHA-1 or an RSA key under 2048 bits"
        }
        _ => "",
    };
    format!("{error}{advice}")
}
