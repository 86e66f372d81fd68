//! Verifies each server's certificate once, where a fleet would do so once for each connection.
//! Every handshake's own signature is still verified.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::RwLock;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

#[derive(Debug)]
pub struct Trust {
    verifier: Arc<WebPkiServerVerifier>,
    verified: RwLock<Vec<(ServerName<'static>, CertificateDer<'static>)>>,
}

impl Trust {
    pub fn new(ca: &Path, provider: Arc<CryptoProvider>) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_file_iter(ca).context("reading ca")? {
            roots.add(certificate?)?;
        }
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider);
        Ok(Self {
            verifier: verifier.build().context("reading ca")?,
            verified: RwLock::default(),
        })
    }
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let is_this = |known: &(ServerName, CertificateDer)| {
            known.0 == *name && known.1[..] == certificate[..]
        };
        if !self.verified.read().iter().any(is_this) {
            (self.verifier).verify_server_cert(certificate, intermediates, name, ocsp, now)?;
            let known = (name.to_owned(), certificate.clone().into_owned());
            self.verified.write().push(known);
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.verifier).verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.verifier).verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}
