//! Keeps the cache from believing a client certificate that kube-apiserver would not.
//!
//! The front proxy's headers make kube-apiserver believe whomever the cache does. So as there, a
//! certificate is judged at every request, by the authorities and the time of that moment. Its
//! authority must be in `--ca`, in the list that kube-apiserver publishes, and among those that it
//! names in its handshakes. `--ca` may hold further authorities, such as etcd's, the list keeps a
//! removed one until it expires, and a handshake gives no keys. Where that leaves a doubt,
//! kube-apiserver is [asked with a certificate](super::probes).
//!
//! All that kube-apiserver has said lapses after [`MAX_AGE`]. So whatever keeps the cache from asking
//! again ends in 429, and not in lasting trust.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use arc_swap::{ArcSwap, ArcSwapOption};
use futures::future::join_all;
use http::HeaderMap;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde_json::Value;
use tidemark_net::{Authorities, Chain, Peer, PemFile};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::front_proxy::{SETTINGS, USUAL_PREFIX};
use super::outer_proxies::{OuterProxies, name_of, signs};
use super::probes::Probes;
use super::standing::{Key, PublishedKeys, Standing, Trial, Verdicts};
use super::{ApiServers, JSON, Query, Server, ServerReport, Subjects};
use crate::caller::{Certificate, Credential};
use crate::refusal::Refusal;

/// Long enough for two readings in a row to fail.
const MAX_AGE: Duration = Duration::from_secs(20);
/// From the start of one reading to that of the next.
const READ_INTERVAL: Duration = Duration::from_secs(5);
/// After this, a reading goes on with the config map as it last was.
const SETTINGS_TIMEOUT: Duration = Duration::from_secs(3);
/// The same while an authority is doubted, so that only asking shows its removal.
const READ_INTERVAL_IF_DOUBTED: Duration = Duration::from_secs(2);
/// The least time between two readings.
const READ_PAUSE: Duration = Duration::from_millis(200);
/// How long a caller is held while kube-apiserver's authorities have never been read.
const PATIENCE: Duration = Duration::from_secs(10);
/// The same while they, or a front proxy's settings, are confirmed anew.
const RENEWAL_PATIENCE: Duration = Duration::from_secs(2);

const UNCONFIRMED: &str = "no running kube-apiserver is known to believe this front proxy";
const LAPSED: &str = "it has stopped saying which client authorities it trusts";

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
    /// The data of its config map.
    settings: Value,
    keys: PublishedKeys,
    proxies: OuterProxies,
    verdicts: Verdicts,
    /// When it gave the oldest of the answers on which somebody is trusted.
    confirmed_at: Option<Instant>,
    /// The latest outcome of [`ClientAuthorities::standing`].
    judged: ArcSwapOption<Judged>,
}

fn has_lapsed(published: &Result<Published, String>) -> bool {
    let is_old = |it: &Published| it.confirmed_at.is_none_or(|at| at.elapsed() > MAX_AGE);
    published.as_ref().is_ok_and(is_old)
}

/// What the published authorities are worth beside one reading of the file and one set of handshakes.
struct Judged {
    in_file: Arc<Reading>,
    named: Arc<Subjects>,
    standing: Arc<Standing>,
}

/// The last usable contents of the file.
#[derive(Clone)]
struct Reading {
    stamp: Option<Stamp>,
    certificates: Vec<CertificateDer<'static>>,
    authorities: Arc<Authorities>,
    keys: BTreeSet<Key>,
}

impl Reading {
    fn of(path: &Path) -> anyhow::Result<Self> {
        let (stamp, file) = (stamp(path), PemFile::read(path)?);
        let certificates = file.certificates()?;
        Ok(Self {
            stamp,
            authorities: file.authorities()?.into(),
            keys: certificates.iter().filter_map(Key::of).collect(),
            certificates,
        })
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
        let credential = self.last_known_credential(peer, headers).await?;
        if !matches!(credential, Credential::Certified(_)) || !has_lapsed(&self.published.borrow())
        {
            return Ok(credential);
        }
        self.servers.ensure_some_left().await?;
        match Box::pin(self.is_renewed(has_lapsed)).await {
            true => Box::pin(self.last_known_credential(peer, headers)).await,
            false => Err(Refusal::Unreachable(LAPSED.into())),
        }
    }

    /// Asks for a new reading, and returns whether `is_lacking` soon stops holding.
    async fn is_renewed(&self, is_lacking: impl Fn(&Result<Published, String>) -> bool) -> bool {
        let mut published = self.published.subscribe();
        self.doubted.notify_one();
        let renewal = published.wait_for(|it| !is_lacking(it));
        timeout(RENEWAL_PATIENCE, renewal).await.is_ok()
    }

    /// The credential by kube-apiserver's latest answers, however old those are.
    async fn last_known_credential(
        &self,
        peer: &Peer,
        headers: &HeaderMap,
    ) -> Result<Credential, Refusal> {
        if self.servers.is_api_only() {
            // Only a front proxy can speak for the holder of a certificate.
            return match Credential::of(&Certificate::Absent, headers)? {
                Credential::Anonymous if peer.certificate.is_some() => Err(Refusal::NeedsToken),
                credential => Ok(credential),
            };
        }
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
        let must_wait = is_unconfirmed(&self.published.borrow());
        if must_wait && !Box::pin(self.is_renewed(is_unconfirmed)).await {
            return Err(Refusal::RetryLater(UNCONFIRMED.into()));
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
            if !standing.untried.is_empty() && standing.untried.vouch_for(chain, now).is_ok() {
                return Err(Refusal::RetryLater(self.explain(&standing)));
            }
            return Credential::of(&Certificate::Untrusted, headers);
        }
        Credential::of(&by_file, headers)
    }

    /// The same for the cache's own pages, which are needed most when kube-apiserver cannot be used.
    /// Until its authorities have first been read, `--ca` decides, but not for the clients of a front proxy.
    pub async fn credential_for_monitoring(
        &self,
        peer: &Peer,
        headers: &HeaderMap,
    ) -> Result<Credential, Refusal> {
        if self.published.borrow().is_ok() {
            return self.last_known_credential(peer, headers).await;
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
        let [certificate, _] = self.servers.files.proxy.as_ref()?;
        let own = PemFile::read(certificate).and_then(|it| it.certificates());
        Chain::new(&own.unwrap_or_default())
    }

    /// Fails while the clients of all authorities of some name can be neither accepted nor refused.
    pub fn check(&self) -> Result<(), String> {
        if has_lapsed(&self.published.borrow()) {
            return Err(format!("cannot use kube-apiserver: {LAPSED}"));
        }
        let standing = self.current_standing().filter(|it| it.has_name_without_key);
        standing.map_or(Ok(()), |it| Err(self.explain(&it)))
    }

    /// Says which authorities' clients can be neither accepted nor refused, and what ends that.
    pub fn problem(&self) -> Option<String> {
        let standing = self.current_standing().filter(|it| !it.untried.is_empty());
        standing.map(|it| self.explain(&it))
    }

    fn explain(&self, standing: &Standing) -> String {
        let labels = Vec::from_iter(standing.untried_labels.iter().map(String::as_str));
        format!(
            "there are several authorities of one name, and the cache has not tried {}; \
             run `tidemark certs --probe --dir DIR` where DIR has that authority's ca.key, and put \
             the two files beside --ca, or take the authority out of --ca",
            labels.join(" and ")
        )
    }

    fn current_standing(&self) -> Option<Arc<Standing>> {
        self.follow_file();
        Some(self.standing(self.published.borrow().as_ref().ok()?))
    }

    fn standing(&self, published: &Published) -> Arc<Standing> {
        let (in_file, named) = (
            self.in_file.load_full(),
            self.servers.named_authorities.current(),
        );
        if let Some(judged) = &*published.judged.load()
            && Arc::ptr_eq(&judged.in_file, &in_file)
            && Arc::ptr_eq(&judged.named, &named)
        {
            return judged.standing.clone();
        }
        let standing = Standing::new(&published.keys, &named, &in_file.keys, &published.verdicts);
        let judged = Arc::new(Judged {
            standing: standing.into(),
            in_file,
            named,
        });
        published.judged.store(Some(judged.clone()));
        judged.standing.clone()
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
            Reading::of(&self.file).unwrap_or_else(|_| Reading {
                stamp,
                ..Reading::clone(earlier)
            })
        });
    }

    pub async fn keep_reading(&self) {
        if self.servers.is_api_only() {
            return;
        }
        let (mut probes, mut logged) = (Probes::default(), None);
        let mut reports = self.servers.reports.subscribe();
        loop {
            // A server that is known to be up is asked first, and one that hangs would delay a start.
            if self.published.borrow().is_err() {
                let is_up = |report: &ServerReport| !report.version.is_empty();
                _ = reports.wait_for(|all| all.iter().any(is_up)).await;
            }
            reports.mark_unchanged();
            let began = Instant::now();
            // Two writes within one tick of the file system's clock can leave the same stamp.
            self.read_file();
            self.refresh(&mut probes).await;
            let problem = self.problem();
            if problem.is_some() && problem != logged {
                tracing::error!(problem, "some clients get 429");
            }
            logged = problem;
            sleep(READ_PAUSE).await;
            let interval = (self.published.borrow().as_ref().ok()).map(|it| {
                let in_file = &self.in_file.load().keys;
                match in_file
                    .iter()
                    .any(|key| it.keys.is_doubted(key, in_file, &it.verdicts))
                {
                    true => READ_INTERVAL_IF_DOUBTED,
                    false => READ_INTERVAL,
                }
            });
            if let Some(interval) = interval {
                tokio::select! {
                    _ = timeout_at(began + interval, self.doubted.notified()) => {}
                    // A process that has just started may have other flags.
                    _ = reports.changed() => {}
                }
            }
        }
    }

    /// The verdicts come together with the list. Otherwise a new namesake would lock out the clients
    /// of the old key until that had been tried.
    async fn refresh(&self, probes: &mut Probes) {
        let (earlier, earlier_verdicts) = (self.published.borrow().as_ref().ok())
            .map(|it| (it.settings.clone(), it.verdicts.clone()))
            .unzip();
        let patience = earlier.as_ref().map_or(PATIENCE, |_| SETTINGS_TIMEOUT);
        let settings = match (self.read_settings(patience).await, earlier) {
            (Ok(settings), Some(earlier)) if settings != earlier => {
                // A process serves before it has published its headers, which each connection learns once.
                self.servers
                    .all()
                    .for_each(Server::retire_callers_connections);
                settings
            }
            (Ok(settings), _) | (Err(_), Some(settings)) => settings,
            (Err(why), None) => {
                _ = self.published.send_replace(Err(format!("{why:#}")));
                return;
            }
        };
        let [clients, of_proxies] = ["client-ca-file", "requestheader-client-ca-file"].map(|key| {
            let pem = settings[key].as_str().unwrap_or_default();
            PemFile::new(key.into(), pem.into())
                .certificates()
                .unwrap_or_default()
        });
        let keys = PublishedKeys::new(clients, &of_proxies);
        let own = self.own_chain();
        let mut proxies = OuterProxies::new(&settings, own.as_deref(), &self.proxy_names);
        let earlier_verdicts = earlier_verdicts.unwrap_or_default();
        let (verdicts, (), ()) = tokio::join!(
            self.try_probes(&keys, probes, &earlier_verdicts),
            proxies.confirm(&self.servers),
            self.servers.renew_named_authorities(),
        );
        let acceptances = verdicts.values().filter_map(|trial| match trial {
            Trial::Accepted(at) => Some(*at),
            Trial::Refused => None,
        });
        let named_at = self.servers.named_authorities.confirmed_at();
        _ = self.published.send_replace(Ok(Published {
            confirmed_at: named_at.map(|at| acceptances.fold(at, Instant::min)),
            settings,
            keys,
            proxies,
            verdicts,
            judged: ArcSwapOption::empty(),
        }));
    }

    /// Tries each key in `--ca` that has a published name and a probe. One that gets no answer keeps its `earlier` verdict.
    async fn try_probes(
        &self,
        published: &PublishedKeys,
        probes: &mut Probes,
        earlier: &Verdicts,
    ) -> Verdicts {
        let in_file = self.in_file.load_full();
        let mut untried = in_file.keys.clone();
        untried.retain(|key| published.has_name_of(key));
        // A bare file name has an empty parent.
        probes.reload(&self.file.with_file_name("."), &self.servers.files);
        let trials = probes.all().filter_map(|probe| {
            let key = untried.take(&published.sole_signer(&probe.chain, &in_file.certificates)?)?;
            Some(async move {
                let (began, earlier) = (Instant::now(), earlier.get(&key).copied());
                let was_accepted = matches!(earlier, Some(Trial::Accepted(_)));
                let trial = match probe.is_accepted(&self.servers, was_accepted).await {
                    Some(true) => Trial::Accepted(began),
                    Some(false) => Trial::Refused,
                    None => earlier?,
                };
                Some((key, trial))
            })
        });
        let verdicts = join_all(Vec::from_iter(trials)).await;
        verdicts.into_iter().flatten().collect()
    }

    async fn read_settings(&self, patience: Duration) -> anyhow::Result<Value> {
        let asking = timeout(patience, self.servers.ask(Query::get(SETTINGS, JSON)));
        let mut config_map: Value = asking.await.context("it does not answer")??.json()?;
        Ok(config_map["data"].take())
    }
}
