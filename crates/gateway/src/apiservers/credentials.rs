//! The three identities under which we connect to kube-apiserver.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail};
use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderName, HeaderValue};
use rustls::ClientConfig;
use tidemark_net::{Authorities, PemFile};

use super::kubeconfig::Kubeconfig;

/// How the cache names itself if the kubeconfig has no credentials. The header is kubeadm's: the list
/// of those that kube-apiserver reads can be had only by a user.
pub const AS_FRONT_PROXY: (HeaderName, HeaderValue) = (
    HeaderName::from_static("x-remote-user"),
    HeaderValue::from_static("tidemark"),
);

/// What a connection shows to kube-apiserver. Requests of two lanes never share a connection,
/// because kube-apiserver believes a certificate before it looks at a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// The kubeconfig's user, or else the front proxy's certificate. It carries only the cache's own requests.
    Own,
    /// The front proxy's certificate. Each request names its caller in headers.
    FrontProxy,
    /// No certificate. Each request carries its caller's token, or nothing.
    Bare,
}

pub struct Files {
    /// `None` stands for the service account of the pod that we run in.
    pub kubeconfig: Option<PathBuf>,
    /// The front proxy's certificate and key. A cache with only the Kubernetes API has none.
    pub proxy: Option<[PathBuf; 2]>,
}

/// What the files held when they were read.
#[derive(PartialEq, Eq)]
pub struct Contents {
    pub kubeconfig: Kubeconfig,
    proxy: Option<[PemFile; 2]>,
}

impl Files {
    pub fn read(&self) -> anyhow::Result<Contents> {
        Ok(Contents {
            kubeconfig: (self.kubeconfig.as_deref())
                .map_or_else(Kubeconfig::of_pod, Kubeconfig::read)?,
            proxy: match &self.proxy {
                Some([certificate, key]) => {
                    Some([PemFile::read(certificate)?, PemFile::read(key)?])
                }
                None => None,
            },
        })
    }
}

pub struct Credentials {
    pub contents: Contents,
    /// For requests on [`Lane::Own`].
    pub own_headers: HeaderMap,
    /// By lane.
    configs: [ClientConfig; 3],
}

impl Credentials {
    pub fn new(contents: Contents) -> anyhow::Result<Self> {
        let kubeconfig = &contents.kubeconfig;
        let authorities = Arc::new(kubeconfig.authority.authorities()?);
        let (mut own, mut own_headers) = (kubeconfig.certificate.as_ref(), HeaderMap::new());
        if let Some(token) = &kubeconfig.token {
            let mut bearer = HeaderValue::try_from(format!("Bearer {token}"))
                .context("the token of --kubeconfig is not one line")?;
            bearer.set_sensitive(true);
            own_headers.insert(AUTHORIZATION, bearer);
        } else if contents.proxy.is_none() {
            // It checks each review on the caller's connection, which must show no certificate.
            bail!(
                "with no --upstream, --kubeconfig needs a user with a token, such as a service account's. A client certificate is not enough"
            );
        } else if own.is_none() {
            // The front proxy can be anybody already, and kubeadm renews its certificate.
            own = contents.proxy.as_ref();
            own_headers.extend([AS_FRONT_PROXY]);
        }
        let front_proxy = client_config(&authorities, contents.proxy.as_ref())
            .context("cannot use --proxy-client-cert with --proxy-client-key")?;
        let configs = [
            client_config(&authorities, own)?,
            front_proxy,
            client_config(&authorities, None)?,
        ];
        kubeconfig.report_expiry();
        if let Some([certificate, _]) = &contents.proxy {
            certificate.report_expiry();
        }
        Ok(Self {
            own_headers,
            configs,
            contents,
        })
    }

    /// For connections that carry no request, whatever kind of user the kubeconfig has.
    pub fn for_handshakes(mut kubeconfig: Kubeconfig) -> anyhow::Result<Self> {
        kubeconfig.token = Some(String::new());
        Self::new(Contents {
            kubeconfig,
            proxy: None,
        })
    }

    pub fn is_api_only(&self) -> bool {
        self.contents.proxy.is_none()
    }

    pub fn tls(&self, lane: Lane, protocol: &[u8]) -> ClientConfig {
        let mut config = self.configs[lane as usize].clone();
        config.alpn_protocols = vec![protocol.to_vec()];
        config
    }
}

pub fn client_config(
    authorities: &Arc<Authorities>,
    identity: Option<&[PemFile; 2]>,
) -> anyhow::Result<ClientConfig> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let builder = authorities.trusted_by(builder);
    Ok(match identity {
        Some([certificate, key]) => builder.with_client_cert_resolver(certificate.with_key(key)?),
        None => builder.with_no_client_auth(),
    })
}
