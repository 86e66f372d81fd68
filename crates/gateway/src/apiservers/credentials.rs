//! The three identities under which we connect to kube-apiserver.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use http::HeaderValue;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};

use super::kubeconfig::{Kubeconfig, read};

/// What a connection shows to kube-apiserver. Requests of two lanes never share a connection,
/// because kube-apiserver believes a certificate before it looks at a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// The kubeconfig's user. It carries only the cache's own requests.
    Own,
    /// The front proxy's certificate. Each request names its caller in headers.
    FrontProxy,
    /// No certificate. Each request carries its caller's token, or nothing.
    Bare,
}

pub struct Files {
    pub kubeconfig: PathBuf,
    pub proxy_cert: PathBuf,
    pub proxy_key: PathBuf,
}

/// What the files held when they were read.
#[derive(PartialEq, Eq)]
pub struct Contents {
    pub kubeconfig: Kubeconfig,
    proxy: (Vec<u8>, Vec<u8>),
}

impl Files {
    pub fn read(&self) -> anyhow::Result<Contents> {
        Ok(Contents {
            kubeconfig: Kubeconfig::read(&self.kubeconfig)?,
            proxy: (read(&self.proxy_cert)?, read(&self.proxy_key)?),
        })
    }
}

pub struct Credentials {
    pub contents: Contents,
    /// For requests on [`Lane::Own`].
    pub authorization: Option<HeaderValue>,
    /// By lane.
    configs: [ClientConfig; 3],
}

impl Credentials {
    pub fn new(contents: Contents) -> anyhow::Result<Self> {
        let kubeconfig = &contents.kubeconfig;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(
            CertificateDer::pem_slice_iter(&kubeconfig.authority).flatten(),
        );
        ensure!(
            !roots.is_empty(),
            "the certificate-authority of --kubeconfig holds no certificate"
        );
        let configs = [
            client_config(&roots, kubeconfig.certificate.as_ref())
                .context("cannot use the client certificate of --kubeconfig")?,
            client_config(&roots, Some(&contents.proxy))
                .context("cannot use --proxy-client-cert with --proxy-client-key")?,
            client_config(&roots, None)?,
        ];
        let bearer = |token| HeaderValue::try_from(format!("Bearer {token}"));
        let authorization = kubeconfig.token.as_ref().map(bearer).transpose();
        Ok(Self {
            authorization: authorization.context("the token of --kubeconfig is not one line")?,
            configs,
            contents,
        })
    }

    pub fn tls(&self, lane: Lane, protocol: &[u8]) -> Arc<ClientConfig> {
        let mut config = self.configs[lane as usize].clone();
        config.alpn_protocols = vec![protocol.to_vec()];
        Arc::new(config)
    }
}

fn client_config(
    roots: &RootCertStore,
    identity: Option<&(Vec<u8>, Vec<u8>)>,
) -> anyhow::Result<ClientConfig> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots.clone());
    let Some((certificate, key)) = identity else {
        return Ok(builder.with_no_client_auth());
    };
    let chain = CertificateDer::pem_slice_iter(certificate).collect::<Result<_, _>>()?;
    Ok(builder.with_client_auth_cert(chain, PrivateKeyDer::from_pem_slice(key)?)?)
}
