//! Keeps the cache from believing a client certificate that kube-apiserver would not.
//!
//! The front proxy's headers make kube-apiserver believe whomever the cache does. The port's own
//! check is not enough for that: `--ca` may hold further authorities, such as etcd's, and a
//! connection can outlast the authority that vouched for it.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use serde_json::Value;
use tidemark_net::{Authorities, Certificate};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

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
    Known(Judges),
}

/// The authorities as of one reading.
struct Judges {
    /// A chain must satisfy each: those of `--ca`, and kube-apiserver's if they differ. The list
    /// that kube-apiserver publishes keeps a removed authority until it expires, so it cannot do alone.
    bundles: Vec<Authorities>,
    /// By the client's own certificate, so that a request costs no signature check.
    verdicts: Mutex<HashMap<CertificateDer<'static>, bool>>,
}

impl Judges {
    fn accept(&self, chain: &[CertificateDer<'static>]) -> bool {
        if let Some(&verdict) = self.verdicts.lock().get(&chain[0]) {
            return verdict;
        }
        let verdict = self.bundles.iter().all(|bundle| bundle.vouch_for(chain));
        self.verdicts.lock().insert(chain[0].clone(), verdict);
        verdict
    }
}

impl ClientAuthorities {
    pub fn new(file: PathBuf) -> Self {
        let trust = watch::Sender::new(Trust::Unknown("it has not answered yet".into()));
        Self { file, trust }
    }

    /// What kube-apiserver would make of a certificate that the port has checked.
    pub async fn judge(&self, certificate: &Certificate) -> Result<Certificate, Refusal> {
        let Certificate::Trusted(chain) = certificate else {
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
            Trust::Known(judges) if judges.accept(chain) => Ok(certificate.clone()),
            Trust::Known(_) => Ok(Certificate::Untrusted(
                "kube-apiserver does not trust its authority".into(),
            )),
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
        let settings: Value = servers.ask(Query::get(SETTINGS, JSON)).await?.json()?;
        let theirs = settings["data"]["client-ca-file"].as_str();
        let ours = read(&self.file)?;
        let mut bundles = vec![&ours[..], theirs.unwrap_or_default().as_bytes()];
        bundles.dedup();
        Ok(Trust::Known(Judges {
            bundles: bundles.into_iter().map(Authorities::from_pem).collect(),
            verdicts: Mutex::default(),
        }))
    }
}
