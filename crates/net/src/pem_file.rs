//! The one reader of certificates and keys. Its errors name the file and the remedy.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use pem::Pem;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// The contents of a PEM file. Text around its blocks, and blocks of other kinds, are skipped.
#[derive(PartialEq)]
pub(crate) struct PemFile {
    pub path: PathBuf,
    contents: Vec<u8>,
}

impl PemFile {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let contents =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            contents,
        })
    }

    fn blocks(&self) -> anyhow::Result<Vec<Pem>> {
        let path = self.path.display();
        let blocks =
            pem::parse_many(&self.contents).with_context(|| format!("bad PEM in {path}"))?;
        ensure!(
            !blocks.is_empty(),
            "{path} holds no PEM, which is ASCII text between -----BEGIN and -----END lines: \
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
        ensure!(!all.is_empty(), "no certificate in {}", self.path.display());
        for certificate in &all {
            x509_parser::parse_x509_certificate(certificate)
                .with_context(|| format!("bad certificate in {}", self.path.display()))?;
        }
        Ok(all)
    }

    /// The first private key, in PKCS #8, PKCS #1 or SEC 1.
    pub fn private_key(&self) -> anyhow::Result<PrivateKeyDer<'static>> {
        let path = self.path.display();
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
            other => bail!(
                "{path} holds a {other}: use an RSA, ECDSA or Ed25519 key as openssl writes it"
            ),
        })
    }
}
