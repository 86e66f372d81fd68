//! Asks kube-apiserver whether it trusts an authority, by showing it a certificate from that authority.
//!
//! Only the holder of a certificate's key can show it, so the cache cannot ask with a caller's. It
//! has certificates with no rights for this purpose, which `tidemark certs --probe` issues.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use futures::future::join_all;
use http::{HeaderMap, StatusCode};
use rustls::client::ResolvesClientCert;
use tidemark_net::pki::PROBE_PREFIX;
use tidemark_net::{Chain, PemFile};
use tokio::time::timeout;

use super::credentials::Files;
use super::front_proxy::{FORBIDDEN_PATH, Link};
use super::{ApiServers, JSON, Query, Server};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// For the dial and all questions at one server.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Flow control exempts it, so a busy server answers it too.
const EXEMPT_PATH: &str = "/livez?exclude=etcd";

/// A certificate that the cache can show.
pub struct Probe {
    pub chain: Arc<Chain>,
    identity: Arc<dyn ResolvesClientCert>,
}

impl Probe {
    fn read(certificate: &Path, key: &Path) -> Option<Self> {
        let (certificate, key) = (PemFile::read(certificate).ok()?, PemFile::read(key).ok()?);
        Some(Self {
            chain: Chain::new(&certificate.certificates().ok()?)?,
            identity: certificate.with_key(&key).ok()?,
        })
    }

    /// Whether every server that answers takes it for a client's certificate. `None` if none answers.
    pub async fn is_accepted(&self, servers: &ApiServers, was_accepted: bool) -> Option<bool> {
        let ask = |server| timeout(TRIAL_TIMEOUT, self.is_accepted_by(server, was_accepted));
        let asking = servers.asked_about_trust().into_iter().map(ask);
        let answers = join_all(Vec::from_iter(asking)).await;
        (answers.into_iter().flatten().flatten()).reduce(|one, other| one && other)
    }

    /// It dials each time, because kube-apiserver closes a connection on which it finds no user.
    async fn is_accepted_by(&self, server: &Server, was_accepted: bool) -> anyhow::Result<bool> {
        let sender = server.connection_showing(self.identity.clone()).await?;
        let mut link = Link::Shared(server, &sender);
        if let Ok(Ok(is_user)) = timeout(ANSWER_TIMEOUT, Self::is_a_user(&mut link)).await {
            return Ok(is_user);
        }
        // This answer names no user, so it can only show whether an acceptance still holds.
        let exempt = link.ask(Query::get(EXEMPT_PATH, "*/*"), HeaderMap::new());
        match exempt.await?.status {
            StatusCode::UNAUTHORIZED => Ok(false),
            StatusCode::OK if was_accepted => Ok(true),
            status => bail!("{EXEMPT_PATH} got {status}"),
        }
    }

    async fn is_a_user(link: &mut Link<'_>) -> anyhow::Result<bool> {
        let forbidden = Query::get(FORBIDDEN_PATH, JSON);
        let mut answer = link.ask(forbidden, HeaderMap::new()).await?;
        // A refusal names the user. The review is for servers that refuse nothing.
        if ![StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN].contains(&answer.status) {
            answer = link.review(HeaderMap::new()).await?;
        }
        match answer.status {
            StatusCode::UNAUTHORIZED => Ok(false),
            StatusCode::FORBIDDEN | StatusCode::CREATED => {
                Ok(!String::from_utf8_lossy(&answer.body).contains("system:anonymous"))
            }
            _ => bail!("{}", answer.complaint()),
        }
    }
}

/// The probes, by the file of their certificate.
#[derive(Default)]
pub struct Probes(BTreeMap<PathBuf, Probe>);

impl Probes {
    /// Reads those in `directory`. The front proxy's certificate is one too, as long as it names no user.
    pub fn reload(&mut self, directory: &Path, own: &Files) {
        let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
        let files = entries.filter_map(|entry| {
            let name = entry.file_name().into_string().ok()?;
            let is_probe = name.starts_with(PROBE_PREFIX) && name.ends_with(".crt");
            is_probe.then(|| (entry.path(), entry.path().with_extension("key")))
        });
        let files = files.chain(own.proxy.clone().map(Into::into));
        let mut earlier = std::mem::take(&mut self.0);
        self.0.extend(files.filter_map(|(certificate, key)| {
            // A renewal replaces the two files one after the other.
            let probe = Probe::read(&certificate, &key).or(earlier.remove(&certificate))?;
            Some((certificate, probe))
        }));
    }

    pub fn all(&self) -> impl Iterator<Item = &Probe> {
        self.0.values()
    }
}
