//! The one reader of certificates and keys. Its errors name the file and the remedy, and never
//! quote the contents.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use pem::Pem;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use crate::Authorities;
use crate::monitoring::COUNTERS;

/// The contents of a PEM file. Text around its blocks, and blocks of other kinds, are skipped.
#[derive(PartialEq, Eq)]
pub struct PemFile {
    /// What messages and metrics call it.
    name: String,
    contents: Vec<u8>,
}

impl PemFile {
    /// Contents that did not come from a file of their own.
    pub fn new(name: String, contents: Vec<u8>) -> Self {
        Self { name, contents }
    }

    /// Reads the file, without looking at what it holds.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let name = path.display().to_string();
        // The second is how the base64 of a PEM file begins.
        ensure!(
            !name.contains("-----BEGIN") && !name.starts_with("LS0tLS1CRUdJTi"),
            "a key or certificate was given in place of the path to its file"
        );
        let contents = std::fs::read(path).with_context(|| format!("cannot read {name}"))?;
        Ok(Self { name, contents })
    }

    /// The library takes a BEGIN wherever it stands. Go and OpenSSL take it only at the start of a
    /// line, so that is how people switch a block off. They also pass over empty lines.
    fn without_comments(&self) -> String {
        let text = String::from_utf8_lossy(&self.contents);
        let (mut kept, mut follows_header) = (String::new(), false);
        for line in text.lines() {
            let line = line.trim_matches(|it: char| it.is_whitespace() || it == '\u{feff}');
            let is_comment = line.contains("-----BEGIN") && !line.starts_with("-----");
            // An empty line ends the headers of an encrypted key.
            if !is_comment && (follows_header || !line.is_empty()) {
                kept.extend([line, "\n"]);
            }
            follows_header = line.starts_with("DEK-Info:");
        }
        kept
    }

    fn blocks(&self) -> anyhow::Result<Vec<Pem>> {
        let name = &self.name;
        // The library's own errors quote lines, which may be a key's.
        let blocks = pem::parse_many(self.without_comments())
            .ok()
            .with_context(|| {
                format!(
                    "bad PEM in {name}: between a -----BEGIN line and its matching -----END line, \
                 there must be only base64"
                )
            })?;
        ensure!(
            !blocks.is_empty(),
            "{name} holds no PEM, which is ASCII text between -----BEGIN and -----END lines: \
             convert DER, PKCS #12 or base64 to that first"
        );
        Ok(blocks)
    }

    /// Every certificate, in order. There is at least one, and each can be parsed.
    pub fn certificates(&self) -> anyhow::Result<Vec<CertificateDer<'static>>> {
        let blocks = self.blocks()?.into_iter();
        let all: Vec<_> = blocks
            .filter(|block| block.tag() == "CERTIFICATE")
            .map(|block| CertificateDer::from(block.into_contents()))
            .collect();
        ensure!(!all.is_empty(), "no certificate in {}", self.name);
        for certificate in &all {
            x509_parser::parse_x509_certificate(certificate)
                .ok()
                .with_context(|| format!("bad certificate in {}", self.name))?;
        }
        Ok(all)
    }

    /// The certificates, as authorities to trust.
    pub fn authorities(&self) -> anyhow::Result<Authorities> {
        let authorities = Authorities::new(&self.certificates()?);
        ensure!(!authorities.is_empty(), "bad certificate in {}", self.name);
        Ok(authorities)
    }

    /// The certificates, as a chain to show. They are matched to `key` here, because rustls's own
    /// check refuses version 1.
    pub fn with_key(&self, key: &Self) -> anyhow::Result<Arc<SingleCertAndKey>> {
        let (chain, private) = (self.certificates()?, key.private_key()?);
        let signer = rustls::crypto::aws_lc_rs::sign::any_supported_type(&private);
        let signer = signer.with_context(|| {
            format!("the key in {} is not RSA of 2048 bits or more, ECDSA P-256, P-384 or P-521, or Ed25519", key.name)
        })?;
        let (_, leaf) = x509_parser::parse_x509_certificate(&chain[0])?;
        ensure!(
            (signer.public_key()).is_some_and(|public| *public == *leaf.public_key().raw),
            "{} is not the key of the first certificate in {}",
            key.name,
            self.name
        );
        Ok(Arc::new(CertifiedKey::new(chain, signer).into()))
    }

    /// Shows in the metrics when these certificates expire, in place of earlier ones of this name.
    pub fn report_expiry(&self) {
        let certificates = self.certificates().unwrap_or_default();
        let parsed = (certificates.iter()).flat_map(|der| x509_parser::parse_x509_certificate(der));
        let ends = parsed.map(|(_, certificate)| certificate.validity().not_after.timestamp());
        (COUNTERS.certificate_expiry.lock()).insert(self.name.clone(), ends.collect());
    }

    /// The first private key, in PKCS #8, PKCS #1 or SEC 1.
    pub(crate) fn private_key(&self) -> anyhow::Result<PrivateKeyDer<'static>> {
        let path = &self.name;
        let key = self
            .blocks()?
            .into_iter()
            .find(|block| block.tag().ends_with("PRIVATE KEY"));
        let key = key.with_context(|| format!("no private key in {path}"))?;
        ensure!(
            key.tag() != "ENCRYPTED PRIVATE KEY" && key.headers().get("DEK-Info").is_none(),
            "the key in {path} is encrypted: remove its passphrase with `openssl pkey`"
        );
        let der = key.contents().to_vec();
        Ok(match key.tag() {
            "PRIVATE KEY" => PrivateKeyDer::Pkcs8(der.into()),
            "RSA PRIVATE KEY" => PrivateKeyDer::Pkcs1(der.into()),
            "EC PRIVATE KEY" => PrivateKeyDer::Sec1(der.into()),
            _ => bail!(
                "{path} holds another sort of key: use an RSA, ECDSA or Ed25519 key as openssl writes it"
            ),
        })
    }
}
