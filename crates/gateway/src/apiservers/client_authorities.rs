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
use rustls::pki_types::UnixTime;
use serde_json::Value;
use tidemark_net::{Authorities, Peer, PemFile};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::front_proxy::SETTINGS;
use super::{ApiServers, JSON, Query, ServerReport};
use crate::caller::Certificate;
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
    published: watch::Sender<Result<Authorities, String>>,
    /// Notified when the two disagree, since kube-apiserver may have published more by now.
    doubted: Notify,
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
    pub fn new(file: PathBuf) -> anyhow::Result<Self> {
        let reading = Reading {
            stamp: stamp(&file),
            authorities: PemFile::read(&file)?.authorities()?.into(),
        };
        Ok(Self {
            file,
            in_file: ArcSwap::from_pointee(reading),
            published: watch::Sender::new(Err("it has not answered yet".into())),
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

    /// What kube-apiserver would make of the peer's certificate.
    pub async fn judge<'a>(&self, peer: &'a Peer) -> Result<Certificate<'a>, Refusal> {
        let chain = match self.judge_by_file(peer) {
            Certificate::Trusted(chain) => chain,
            other => return Ok(other),
        };
        if self.published.borrow().is_err() {
            let mut published = self.published.subscribe();
            _ = Box::pin(timeout(PATIENCE, published.wait_for(Result::is_ok))).await;
        }
        match &*self.published.borrow() {
            Err(why) => Err(Refusal::RetryLater(format!(
                "cannot read kube-apiserver's client authorities: {why}"
            ))),
            Ok(theirs) if theirs.vouch_for(chain, UnixTime::now()).is_ok() => {
                Ok(Certificate::Trusted(chain))
            }
            Ok(_) => {
                self.doubted.notify_one();
                Ok(Certificate::Untrusted)
            }
        }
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
            let read = read_published(servers).await;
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
}

async fn read_published(servers: &ApiServers) -> anyhow::Result<Authorities> {
    let settings: Value = servers.ask(Query::get(SETTINGS, JSON)).await?.json()?;
    let pem = settings["data"]["client-ca-file"].as_str();
    let file = PemFile::new("client-ca-file".into(), pem.unwrap_or_default().into());
    Ok(Authorities::new(&file.certificates().unwrap_or_default()))
}
