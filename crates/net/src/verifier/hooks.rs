//! Puts [`Authorities`] in the place of rustls's own verifiers.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use x509_parser::prelude::X509Certificate;

use super::names::Name;
use super::{Authorities, Parsed, Purpose, require};

pub static ALGORITHMS: LazyLock<WebPkiSupportedAlgorithms> =
    LazyLock::new(|| crypto::aws_lc_rs::default_provider().signature_verification_algorithms);

/// Asks every client for a certificate, and lets one without any finish its handshake.
#[derive(Debug)]
pub struct ClientVerifier {
    authorities: Arc<Authorities>,
    names: Vec<DistinguishedName>,
    /// If false, the client only proves that it holds its certificate's key.
    is_strict: bool,
}

impl ClientVerifier {
    pub fn new(authorities: &Arc<Authorities>, is_strict: bool) -> Self {
        Self {
            authorities: authorities.clone(),
            names: authorities.names(),
            is_strict,
        }
    }
}

fn parse<'a>(der: &'a CertificateDer) -> Result<X509Certificate<'a>, CertificateError> {
    let parsed = x509_parser::parse_x509_certificate(der);
    Ok(parsed.or(Err(CertificateError::BadEncoding))?.1)
}

/// rustls's own checks would parse the certificate again, and refuse some that Go takes.
fn verify_tls13_signature(
    message: &[u8],
    leaf: &CertificateDer,
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    // A client whose certificate Go would not parse may still finish, and is told why later.
    let parsed = Parsed::leaf(leaf);
    let key = match &parsed {
        Ok(parsed) => parsed.key_info.as_slice().into(),
        Err(_) => parse(leaf)?.tbs_certificate.subject_pki.raw.into(),
    };
    crypto::verify_tls13_signature_with_raw_key(message, &key, signed, &ALGORITHMS)
}

fn verify_tls12_signature(
    message: &[u8],
    leaf: &CertificateDer,
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    // rustls takes a bare key only in TLS 1.3. In 1.2 a scheme names no curve, so each is tried.
    let parsed = parse(leaf)?;
    let key = &parsed.public_key().subject_public_key.data;
    let schemes = ALGORITHMS.mapping.iter();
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

impl ClientCertVerifier for ClientVerifier {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.names
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        ALGORITHMS.supported_schemes()
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        if self.is_strict {
            (self.authorities).verify(leaf, intermediates, Purpose::Client, now)?;
        }
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, leaf, signed)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, leaf, signed)
    }
}

#[derive(Debug)]
pub enum ServerVerifier {
    /// Takes a certificate that they vouch for, and that names the server.
    Authorities(Arc<Authorities>),
    /// Takes only the certificate with this [`fingerprint`].
    Pinned(Bytes),
}

/// The SHA-256 of a certificate.
pub fn fingerprint(certificate: &CertificateDer) -> Bytes {
    Bytes::copy_from_slice(digest(&SHA256, certificate).as_ref())
}

impl ServerCertVerifier for ServerVerifier {
    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        ALGORITHMS.supported_schemes()
    }

    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let authorities = match self {
            Self::Authorities(authorities) => authorities,
            Self::Pinned(expected) => {
                let other = || super::other("it is not the certificate that was announced");
                require(fingerprint(leaf) == *expected, other)?;
                return Ok(ServerCertVerified::assertion());
            }
        };
        authorities.verify(leaf, intermediates, Purpose::Server, now)?;
        let names = &Parsed::leaf(leaf)?.alternative_names;
        require(names.iter().any(|it| it.stands_for(name)), || {
            CertificateError::NotValidForNameContext {
                expected: name.to_owned(),
                presented: names.iter().filter_map(Name::as_host).collect(),
            }
        })?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, leaf, signed)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, leaf, signed)
    }
}

/// Why a client's certificate was refused, with what its owner should check.
pub fn explain(error: &Error) -> String {
    let advice = match error {
        Error::InvalidCertificate(CertificateError::Other(why)) => {
            return format!("invalid peer certificate: {why}");
        }
        Error::InvalidCertificate(CertificateError::UnknownIssuer) => {
            ": no authority in --ca signed it, or one did with SHA-1 or an RSA key under 2048 bits"
        }
        Error::InvalidCertificate(
            CertificateError::Expired
            | CertificateError::NotValidYet
            | CertificateError::InvalidPurpose
            | CertificateError::UnhandledCriticalExtension,
        ) => ": that is true of it or of a signer, up to the one in --ca",
        _ => "",
    };
    format!("{error}{advice}")
}
