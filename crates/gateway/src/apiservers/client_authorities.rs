//! Keeps the cache from believing a client certificate that kube-apiserver would not.
//!
//! `--ca` may hold further authorities, such as etcd's. The port trusts them all, and the front
//! proxy's headers would make kube-apiserver believe whomever the port did.

use std::path::PathBuf;
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde_json::Value;
use tidemark_net::Certificate;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use x509_parser::prelude::{FromDer, X509Certificate};

use super::front_proxy::SETTINGS;
use super::kubeconfig::read;
use super::{ApiServers, JSON, Query, ServerReport};
use crate::refusal::Refusal;

const READ_INTERVAL: Duration = Duration::from_secs(10);
const READ_RETRY: Duration = Duration::from_millis(100);
/// How long a caller is held while kube-apiserver's authorities have never been read.
const PATIENCE: Duration = Duration::from_secs(10);

pub struct ClientAuthorities {
    /// The file of `--ca`.
    file: PathBuf,
    trust: watch::Sender<Trust>,
}

enum Trust {
    /// For this reason.
    Unknown(String),
    /// kube-apiserver trusts every authority that the port does.
    AsThePort,
    /// It trusts only these.
    Only(Vec<CertificateDer<'static>>),
}

impl ClientAuthorities {
    pub fn new(file: PathBuf) -> Self {
        let trust = watch::Sender::new(Trust::Unknown("it has not answered yet".into()));
        Self { file, trust }
    }

    /// What kube-apiserver would make of a certificate that the port has checked.
    pub async fn judge(&self, certificate: &Certificate) -> Result<Certificate, Refusal> {
        let Certificate::Trusted(der) = certificate else {
            return Ok(certificate.clone());
        };
        let is_known = |trust: &Trust| !matches!(trust, Trust::Unknown(_));
        if !is_known(&self.trust.borrow()) {
            _ = Box::pin(timeout(PATIENCE, self.trust.subscribe().wait_for(is_known))).await;
        }
        match &*self.trust.borrow() {
            Trust::Unknown(why) => Err(Refusal::RetryLater(format!(
                "cannot read kube-apiserver's client authorities: {why}"
            ))),
            Trust::Only(authorities)
                if !authorities
                    .iter()
                    .any(|authority| has_signed(authority, der)) =>
            {
                Ok(Certificate::Untrusted(
                    "kube-apiserver does not trust its authority".into(),
                ))
            }
            Trust::AsThePort | Trust::Only(_) => Ok(certificate.clone()),
        }
    }

    pub async fn keep_reading(&self, servers: &ApiServers) {
        loop {
            // A server that is known to be up is asked first, and one that hangs would delay a start.
            let is_any_up = |reports: &Vec<ServerReport>| {
                reports.iter().any(|report| !report.version.is_empty())
            };
            _ = servers.reports.subscribe().wait_for(is_any_up).await;
            let trust = self.read(servers).await;
            let is_known = !matches!(*self.trust.borrow(), Trust::Unknown(_));
            let pause = if trust.is_ok() || is_known {
                READ_INTERVAL
            } else {
                READ_RETRY
            };
            match trust {
                Ok(trust) => drop(self.trust.send_replace(trust)),
                Err(_) if is_known => {}
                // Those who wait need not be woken for this.
                Err(why) => drop(self.trust.send_if_modified(|trust| {
                    *trust = Trust::Unknown(format!("{why:#}"));
                    false
                })),
            }
            sleep(pause).await;
        }
    }

    async fn read(&self, servers: &ApiServers) -> anyhow::Result<Trust> {
        let parse = |pem: &[u8]| Vec::from_iter(CertificateDer::pem_slice_iter(pem).flatten());
        let settings: Value = servers.ask(Query::get(SETTINGS, JSON)).await?.json()?;
        let theirs = parse(
            settings["data"]["client-ca-file"]
                .as_str()
                .unwrap_or_default()
                .as_bytes(),
        );
        let ours = parse(&read(&self.file)?);
        Ok(
            match !ours.is_empty() && ours.iter().all(|authority| theirs.contains(authority)) {
                true => Trust::AsThePort,
                false => Trust::Only(theirs),
            },
        )
    }
}

fn has_signed(authority: &[u8], certificate: &[u8]) -> bool {
    let (Ok((_, authority)), Ok((_, certificate))) = (
        X509Certificate::from_der(authority),
        X509Certificate::from_der(certificate),
    ) else {
        return false;
    };
    certificate.issuer() == authority.subject()
        && certificate
            .verify_signature(Some(authority.public_key()))
            .is_ok()
}
