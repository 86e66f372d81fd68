//! Keeps the cache from believing a client certificate that kube-apiserver would not.
//!
//! The front proxy's headers make kube-apiserver believe whomever the cache does. So as there, a
//! certificate is judged at every request, by the authorities and the time of that moment. It must
//! satisfy both `--ca` and the list that kube-apiserver publishes. `--ca` may hold further
//! authorities, such as etcd's, and the list keeps a removed authority until it expires.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use http::HeaderMap;
use rustls::pki_types::UnixTime;
use serde_json::Value;
use tidemark_net::{Authorities, Chain, Peer, PemFile};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::front_proxy::{SETTINGS, USUAL_PREFIX};
use super::outer_proxies::OuterProxies;
use super::{ApiServers, JSON, Query, ServerReport};
use crate::caller::{Certificate, Credential};
use crate::refusal::Refusal;

const READ_INTERVAL: Duration = Duration::from_secs(10);
/// The least time between two readings.
const READ_PAUSE: Duration = Duration::from_millis(200);
/// How long a caller is held while kube-apiserver's authorities have never been read.
const PATIENCE: Duration = Duration::from_secs(10);

pub struct ClientAuthorities {
    /// The file of `--ca`.
    file: PathBuf,
    in_file: ArcSwap<Reading>,
    /// kube-apiserver's, or why they have never been read.
    published: watch::Sender<Result<Published, String>>,
    /// See [`OuterProxies`].
    proxy_names: Vec<String>,
    /// Notified when the two disagree, since kube-apiserver may have published more by now.
    doubted: Notify,
}

/// Whom kube-apiserver says that it believes.
struct Published {
    clients: Authorities,
    proxies: OuterProxies,
}

/// The last usable contents of the file.
struct Reading {
    stamp: Option<Stamp>,
    authorities: Arc<Authorities>,
}

/// A file's inode, size and time of change. It is cheap enough to take at every request.
type Stamp = (u64, u64, i64, i64);

fn stamp(file: &Path) -> Option<Stamp> {
    let about = std::fs::metadata(file).ok()?;
    Some((about.ino(), about.size(), about.ctime(), about.ctime_nsec()))
}

impl ClientAuthorities {
    pub fn new(file: PathBuf, proxy_names: Vec<String>) -> anyhow::Result<Self> {
        let reading = Reading {
            stamp: stamp(&file),
            authorities: PemFile::read(&file)?.authorities()?.into(),
        };
        Ok(Self {
            file,
            in_file: ArcSwap::from_pointee(reading),
            published: watch::Sender::new(Err("it has not answered yet".into())),
            proxy_names,
            doubted: Notify::new(),
        })
    }

    /// What `--ca` alone makes of the peer's certificate. It needs no kube-apiserver.
    pub fn judge_by_file<'a>(&self, peer: &'a Peer) -> Certificate<'a> {
        let Some(chain) = &peer.certificate else {
            return Certificate::Absent;
        };
        if stamp(&self.file) != self.in_file.load().stamp {
            self.read_file();
        }
        let in_file = self.in_file.load();
        match in_file.authorities.vouch_for(chain, UnixTime::now()) {
            Ok(()) => Certificate::Trusted(chain),
            Err(_) => Certificate::Untrusted,
        }
    }

    /// The credential that kube-apiserver would go by. As there, a front proxy's word comes first.
    pub async fn credential(
        &self,
        peer: &Peer,
        headers: &HeaderMap,
    ) -> Result<Credential, Refusal> {
        let by_file = self.judge_by_file(peer);
        let may_be_a_proxy = || {
            headers
                .keys()
                .any(|name| name.as_str().starts_with(USUAL_PREFIX))
        };
        let needs_published = match by_file {
            Certificate::Absent => false,
            Certificate::Trusted(_) => true,
            Certificate::Untrusted => self.published.borrow().is_ok() || may_be_a_proxy(),
        };
        let Some(chain) = peer.certificate.as_ref().filter(|_| needs_published) else {
            return Credential::of(&by_file, headers);
        };
        if self.published.borrow().is_err() {
            let mut published = self.published.subscribe();
            _ = Box::pin(timeout(PATIENCE, published.wait_for(Result::is_ok))).await;
        }
        let published = self.published.borrow();
        let Published { clients, proxies } = published.as_ref().map_err(|why| {
            Refusal::RetryLater(format!(
                "cannot read kube-apiserver's client authorities: {why}"
            ))
        })?;
        if let Some(user) = proxies.caller(chain, headers) {
            return Ok(Credential::Certified(user.into()));
        }
        let is_in_file = matches!(by_file, Certificate::Trusted(_));
        if is_in_file && clients.vouch_for(chain, UnixTime::now()).is_err() {
            self.doubted.notify_one();
            return Credential::of(&Certificate::Untrusted, headers);
        }
        Credential::of(&by_file, headers)
    }

    /// As in kube-apiserver, a file that is missing or unusable changes nothing.
    fn read_file(&self) {
        // If another reading ends meanwhile, this one starts again, so an older never replaces a newer.
        self.in_file.rcu(|earlier| {
            let stamp = stamp(&self.file);
            let read = PemFile::read(&self.file).and_then(|file| file.authorities());
            Reading {
                stamp,
                authorities: read.map_or_else(|_| earlier.authorities.clone(), Arc::new),
            }
        });
    }

    pub async fn keep_reading(&self, servers: &ApiServers) {
        loop {
            // A server that is known to be up is asked first, and one that hangs would delay a start.
            let is_any_up = |reports: &Vec<ServerReport>| {
                reports.iter().any(|report| !report.version.is_empty())
            };
            _ = servers.reports.subscribe().wait_for(is_any_up).await;
            // Two writes within one tick of the file system's clock can leave the same stamp.
            self.read_file();
            let read = self.read_published(servers).await;
            self.published.send_if_modified(|published| {
                let is_news = read.is_ok();
                if is_news || published.is_err() {
                    *published = read.map_err(|why| format!("{why:#}"));
                }
                is_news
            });
            sleep(READ_PAUSE).await;
            if self.published.borrow().is_ok() {
                _ = timeout(READ_INTERVAL, self.doubted.notified()).await;
            }
        }
    }

    async fn read_published(&self, servers: &ApiServers) -> anyhow::Result<Published> {
        let settings: Value = servers.ask(Query::get(SETTINGS, JSON)).await?.json()?;
        let pem = settings["data"]["client-ca-file"].as_str();
        let file = PemFile::new("client-ca-file".into(), pem.unwrap_or_default().into());
        let own = PemFile::read(&servers.files.proxy_cert).and_then(|it| it.certificates());
        let own = Chain::new(&own.unwrap_or_default());
        Ok(Published {
            clients: Authorities::new(&file.certificates().unwrap_or_default()),
            proxies: OuterProxies::new(&settings["data"], own.as_deref(), &self.proxy_names),
        })
    }
}
