//! Keeps the cache from believing a client certificate that kube-apiserver would not.
//!
//! The front proxy's headers make kube-apiserver believe whomever the cache does. So as there, a
//! certificate is judged at every request, by the authorities and the time of that moment. Its
//! authority must be in `--ca`, in the list that kube-apiserver publishes, and among those that it
//! names in its handshakes. `--ca` may hold further authorities, such as etcd's, the list keeps a
//! removed one until it expires, and a handshake gives no keys.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use arc_swap::{ArcSwap, ArcSwapOption};
use futures::future::join_all;
use http::HeaderMap;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde_json::Value;
use tidemark_net::{Authorities, Chain, Peer, PemFile};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::front_proxy::{SETTINGS, USUAL_PREFIX, is_also_a_client};
use super::outer_proxies::{OuterProxies, name_of, signs};
use super::{ApiServers, JSON, Lane, Query, ServerReport, Subjects};
use crate::caller::{Certificate, Credential};
use crate::refusal::Refusal;

const READ_INTERVAL: Duration = Duration::from_secs(10);
/// The same while one authority is published both for clients and for the front proxy.
const READ_INTERVAL_IF_SHARED: Duration = Duration::from_secs(2);
/// Enough to reach each of a few processes behind a balancer that picks at random.
const DIALS_AFTER_A_CHANGE: usize = 16;
/// The least time between two readings.
const READ_PAUSE: Duration = Duration::from_millis(200);
/// How long a caller is held while kube-apiserver's authorities have never been read.
const PATIENCE: Duration = Duration::from_secs(10);
/// The same for a front proxy's caller, while its settings are confirmed anew.
const PROXY_PATIENCE: Duration = Duration::from_secs(2);

const UNCONFIRMED: &str = "no running kube-apiserver is known to believe this front proxy";
const AMBIGUOUS: &str = "kube-apiserver has dropped one of several authorities of one name, and does not say \
                         which; make --ca equal to its --client-ca-file, and if it is, delete the config map \
                         kube-system/extension-apiserver-authentication, which it then writes anew";

pub struct ClientAuthorities {
    servers: Arc<ApiServers>,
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
    /// In the order in which it first had them.
    clients: Vec<CertificateDer<'static>>,
    /// The authority of the cache's proxy certificate, unless it is one of `clients`. Handshakes name it too.
    only_for_proxies: Option<CertificateDer<'static>>,
    /// Whether the list of clients' authorities has that one, so that only asking shows its removal.
    shares_authority: bool,
    proxies: OuterProxies,
    /// The latest outcome of [`ClientAuthorities::standing`].
    standing: ArcSwapOption<Standing>,
}

/// What the published authorities are worth beside one reading of the file and one set of handshakes.
struct Standing {
    in_file: Arc<Reading>,
    named: Arc<Subjects>,
    trusted: Authorities,
    /// They share their subject, and kube-apiserver has dropped some of them. It does not tell which.
    ambiguous: Authorities,
}

impl Standing {
    fn new(published: &Published, in_file: Arc<Reading>, named: Arc<Subjects>) -> Self {
        let of_proxies = published.only_for_proxies.as_ref();
        let of_proxies = of_proxies.and_then(|der| x509_parser::parse_x509_certificate(der).ok());
        let count_for_clients = |subject: &[u8]| {
            let is_proxies =
                (of_proxies.as_ref()).is_some_and(|(_, it)| it.subject().as_raw() == subject);
            named
                .get(subject)
                .map_or(0, |count| count - usize::from(is_proxies))
        };
        let parsed = published.clients.iter().filter_map(|der| {
            let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
            let is_candidate = count_for_clients(certificate.subject().as_raw()) > 0;
            is_candidate.then_some((der, certificate))
        });
        let mut parsed = Vec::from_iter(parsed);
        // Those that were first published together are in their file's order, whatever their age.
        parsed.sort_by_key(|(_, certificate)| certificate.validity().not_before);
        let (mut trusted, mut ambiguous) = (Vec::new(), Vec::new());
        for (position, (der, certificate)) in parsed.iter().enumerate() {
            let subject = certificate.subject().as_raw();
            // A later namesake may have taken its place, and a file that never had that one cannot deny it.
            let has_room = |given_up: &[CertificateDer]| {
                let rivals = parsed.iter().enumerate().filter(|(at, (der, other))| {
                    let is_later = *at > position && !given_up.contains(der);
                    other.subject().as_raw() == subject
                        && (*at == position || is_later || in_file.certificates.contains(der))
                });
                let keys = rivals.map(|(_, (_, other))| other.public_key().raw);
                BTreeSet::from_iter(keys).len() <= count_for_clients(subject)
            };
            let is_in_file = in_file.certificates.contains(der);
            if has_room(&in_file.former) {
                trusted.push((*der).clone());
                if is_in_file && !has_room(&[]) {
                    tracing::warn!("this cache will not be ready after a restart: {AMBIGUOUS}");
                }
            } else if is_in_file {
                ambiguous.push((*der).clone());
            }
        }
        Self {
            trusted: Authorities::new(&trusted),
            ambiguous: Authorities::new(&ambiguous),
            in_file,
            named,
        }
    }
}

/// The last usable contents of the file.
#[derive(Clone)]
struct Reading {
    stamp: Option<Stamp>,
    certificates: Vec<CertificateDer<'static>>,
    authorities: Arc<Authorities>,
    /// Those that this process has seen in the file, and that were taken out again.
    former: Vec<CertificateDer<'static>>,
}

impl Reading {
    fn of(path: &Path) -> anyhow::Result<Self> {
        let (stamp, file) = (stamp(path), PemFile::read(path)?);
        Ok(Self {
            stamp,
            authorities: file.authorities()?.into(),
            certificates: file.certificates()?,
            former: Vec::new(),
        })
    }

    /// This reading as the successor of `earlier`.
    fn after(mut self, earlier: &Self) -> Self {
        let held = earlier.former.iter().chain(&earlier.certificates);
        self.former = Vec::from_iter(held.filter(|it| !self.certificates.contains(it)).cloned());
        self
    }
}

/// A file's inode, size and time of change. It is cheap enough to take at every request.
type Stamp = (u64, u64, i64, i64);

fn stamp(file: &Path) -> Option<Stamp> {
    let about = std::fs::metadata(file).ok()?;
    Some((about.ino(), about.size(), about.ctime(), about.ctime_nsec()))
}

impl ClientAuthorities {
    pub fn new(
        servers: Arc<ApiServers>,
        file: PathBuf,
        proxy_names: Vec<String>,
    ) -> anyhow::Result<Self> {
        let reading = Reading::of(&file)?;
        Ok(Self {
            servers,
            file,
            in_file: ArcSwap::from_pointee(reading),
            published: watch::Sender::new(Err("it has not answered yet".into())),
            proxy_names,
            doubted: Notify::new(),
        })
    }

    /// What `--ca` alone makes of the peer's certificate. It needs no kube-apiserver.
    fn judge_by_file<'a>(&self, peer: &'a Peer) -> Certificate<'a> {
        let Some(chain) = &peer.certificate else {
            return Certificate::Absent;
        };
        self.follow_file();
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
        let is_unconfirmed = |published: &Result<Published, String>| {
            published.as_ref().is_ok_and(|Published { proxies, .. }| {
                !proxies.is_confirmed(&self.servers) && proxies.caller(chain, headers).is_some()
            })
        };
        if is_unconfirmed(&self.published.borrow()) {
            let mut published = self.published.subscribe();
            self.doubted.notify_one();
            let confirmation = published.wait_for(|it| !is_unconfirmed(it));
            if Box::pin(timeout(PROXY_PATIENCE, confirmation))
                .await
                .is_err()
            {
                return Err(Refusal::RetryLater(UNCONFIRMED.into()));
            }
        }
        let published = self.published.borrow();
        let published = published.as_ref().map_err(|why| {
            Refusal::RetryLater(format!(
                "cannot read kube-apiserver's client authorities: {why}"
            ))
        })?;
        if let Some(user) = published.proxies.caller(chain, headers) {
            return Ok(Credential::Certified(user.into()));
        }
        let (standing, now) = (self.standing(published), UnixTime::now());
        let is_in_file = matches!(by_file, Certificate::Trusted(_));
        if is_in_file && standing.trusted.vouch_for(chain, now).is_err() {
            self.doubted.notify_one();
            if !standing.ambiguous.is_empty() && standing.ambiguous.vouch_for(chain, now).is_ok() {
                return Err(Refusal::RetryLater(AMBIGUOUS.into()));
            }
            return Credential::of(&Certificate::Untrusted, headers);
        }
        Credential::of(&by_file, headers)
    }

    /// The same for the cache's own pages, which are needed most when kube-apiserver cannot be used.
    /// While there is no word from it, `--ca` decides, but not for the clients of a front proxy.
    pub async fn credential_for_monitoring(
        &self,
        peer: &Peer,
        headers: &HeaderMap,
    ) -> Result<Credential, Refusal> {
        if self.published.borrow().is_ok() && self.check().is_ok() {
            return self.credential(peer, headers).await;
        }
        let certificate = match self.judge_by_file(peer) {
            Certificate::Trusted(chain) if self.may_be_a_proxys(chain) => Certificate::Untrusted,
            by_file => by_file,
        };
        Credential::of(&certificate, headers)
    }

    /// Whether `chain` comes from the authority of the cache's own proxy certificate. If `--ca` has
    /// no other, only a front proxy's name tells it from a client.
    fn may_be_a_proxys(&self, chain: &Chain) -> bool {
        let (own, in_file) = (self.own_chain(), self.in_file.load());
        let mut others = in_file.certificates.clone();
        others.retain(|root| !own.as_deref().is_some_and(|own| signs(root, own)));
        if !others.is_empty() {
            let for_clients = Authorities::new(&others);
            return for_clients.vouch_for(chain, UnixTime::now()).is_err();
        }
        let name = name_of(chain);
        name == own.as_deref().and_then(name_of)
            || name.is_some_and(|name| self.proxy_names.contains(&name))
    }

    fn own_chain(&self) -> Option<Arc<Chain>> {
        let own = PemFile::read(&self.servers.files.proxy_cert).and_then(|it| it.certificates());
        Chain::new(&own.unwrap_or_default())
    }

    /// Fails while some callers' certificates can be neither accepted nor refused.
    pub fn check(&self) -> Result<(), String> {
        self.follow_file();
        match &*self.published.borrow() {
            Ok(published) if !self.standing(published).ambiguous.is_empty() => {
                Err(AMBIGUOUS.into())
            }
            _ => Ok(()),
        }
    }

    fn standing(&self, published: &Published) -> Arc<Standing> {
        let (in_file, named) = (
            self.in_file.load_full(),
            self.servers.named_authorities.current(),
        );
        let is_current = |it: &Arc<Standing>| {
            Arc::ptr_eq(&it.in_file, &in_file) && Arc::ptr_eq(&it.named, &named)
        };
        let known = published.standing.load_full().filter(is_current);
        known.unwrap_or_else(|| {
            let standing = Arc::new(Standing::new(published, in_file, named));
            published.standing.store(Some(standing.clone()));
            standing
        })
    }

    fn follow_file(&self) {
        if stamp(&self.file) != self.in_file.load().stamp {
            self.read_file();
        }
    }

    /// As in kube-apiserver, a file that is missing or unusable changes nothing.
    fn read_file(&self) {
        // If another reading ends meanwhile, this one starts again, so an older never replaces a newer.
        self.in_file.rcu(|earlier| {
            let stamp = stamp(&self.file);
            let reading = Reading::of(&self.file).map(|it| it.after(earlier));
            reading.unwrap_or_else(|_| Reading {
                stamp,
                ..Reading::clone(earlier)
            })
        });
    }

    pub async fn keep_reading(&self) {
        loop {
            // A server that is known to be up is asked first, and one that hangs would delay a start.
            let is_any_up = |reports: &Vec<ServerReport>| {
                reports.iter().any(|report| !report.version.is_empty())
            };
            let mut reports = self.servers.reports.subscribe();
            _ = reports.wait_for(is_any_up).await;
            // Two writes within one tick of the file system's clock can leave the same stamp.
            self.read_file();
            let read = self.read_published().await;
            self.published.send_if_modified(|published| {
                let is_news = read.is_ok();
                if is_news || published.is_err() {
                    *published = read.map_err(|why| format!("{why:#}"));
                }
                is_news
            });
            sleep(READ_PAUSE).await;
            let interval =
                (self.published.borrow().as_ref().ok()).map(|it| match it.shares_authority {
                    true => READ_INTERVAL_IF_SHARED,
                    false => READ_INTERVAL,
                });
            if let Some(interval) = interval {
                tokio::select! {
                    _ = timeout(interval, self.doubted.notified()) => {}
                    // A process that has just started may have other flags.
                    _ = reports.changed() => {}
                }
            }
        }
    }

    /// Whether every ready server that answers says so.
    async fn is_proxy_also_a_client(&self) -> anyhow::Result<bool> {
        let ready = self.servers.all().filter(|it| it.is_ready.load(Relaxed));
        let answers = join_all(Vec::from_iter(ready.map(is_also_a_client))).await;
        let verdict = answers
            .into_iter()
            .flatten()
            .reduce(|one, other| one && other);
        verdict.context("none says whether the front proxy's authority is also one of clients")
    }

    async fn read_published(&self) -> anyhow::Result<Published> {
        let settings: Value = self.servers.ask(Query::get(SETTINGS, JSON)).await?.json()?;
        let [mut clients, of_proxies] =
            ["client-ca-file", "requestheader-client-ca-file"].map(|key| {
                let pem = settings["data"][key].as_str().unwrap_or_default();
                PemFile::new(key.into(), pem.into())
                    .certificates()
                    .unwrap_or_default()
            });
        let own = self.own_chain();
        let signs_own = |root: &CertificateDer| own.as_deref().is_some_and(|own| signs(root, own));
        let shares_authority = clients.iter().any(signs_own);
        let is_for_clients = shares_authority && self.is_proxy_also_a_client().await?;
        if !is_for_clients {
            clients.retain(|root| !signs_own(root));
        }
        // Beside older handshakes, or too few, a new authority would look like one that has been dropped.
        let is_known = (self.published.borrow().as_ref()).is_ok_and(|it| it.clients == clients);
        if !is_known && clients.len() > 1 {
            let ready = self.servers.all().filter(|it| it.is_ready.load(Relaxed));
            let dials = ready.flat_map(|it| [it; DIALS_AFTER_A_CHANGE]);
            join_all(Vec::from_iter(dials.map(|it| it.new_connection(Lane::Own)))).await;
        }
        let mut proxies = OuterProxies::new(&settings["data"], own.as_deref(), &self.proxy_names);
        proxies.confirm(&self.servers).await;
        Ok(Published {
            clients,
            only_for_proxies: (of_proxies.into_iter().find(signs_own)).filter(|_| !is_for_clients),
            shares_authority,
            proxies,
            standing: ArcSwapOption::empty(),
        })
    }
}
