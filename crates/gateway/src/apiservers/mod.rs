//! The kube-apiservers behind the gateway: which are up, and which release each runs.

mod as_caller;
mod client_authorities;
mod credentials;
mod dedicated;
mod failure;
mod front_proxy;
pub(crate) mod handshake;
mod health;
mod kubeconfig;
mod named_authorities;
mod origin;
mod other_cache;
mod outer_proxies;
mod pinned;
mod probes;
mod process;
mod server;
mod spread;
mod standing;
mod startup;
mod tls_end;
mod unknown_headers;
mod unverified;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use arc_swap::ArcSwap;
use futures::future::join_all;
use http::HeaderValue;
use parking_lot::Mutex;
use tidemark_net::Security;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{sleep, timeout};

pub use self::as_caller::{AsCaller, Sent};
pub use self::client_authorities::ClientAuthorities;
pub use self::credentials::{AS_FRONT_PROXY, Lane, client_config};
use self::credentials::{Credentials, Files};
pub use self::dedicated::Dedicated;
pub use self::front_proxy::{FORBIDDEN_PATH, USUAL_PREFIX, remove_headers};
pub use self::health::Reach;
pub use self::kubeconfig::Kubeconfig;
pub use self::named_authorities::{NamedAuthorities, Subjects};
use self::other_cache::CacheConnections;
pub use self::other_cache::{Awaited, OtherCaches, PEER_PATH};
pub use self::pinned::Pinned;
pub use self::process::Lineup;
pub use self::server::{Answer, Connection, JSON, OUR_MARK, Query, Server};
pub use self::spread::{Link, SPREAD, Spread};
pub use self::tls_end::ensure_tls_ends_at;
pub use self::unverified::connect_unverified;
use crate::Options;
use crate::kinds::Wire;
use crate::refusal::Refusal;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Nothing can be served until some server is ready, so that is noticed sooner.
const CHECK_INTERVAL_WHILE_DOWN: Duration = Duration::from_millis(200);
/// A server that has just come back is noticed within this time.
const RETURN_PATIENCE: Duration = Duration::from_millis(500);
/// For each server. Above the 600 requests that kube-apiserver works on at once by default.
const MAX_STRANGERS: usize = 1024;
const STRANGER_PATIENCE: Duration = Duration::from_secs(3);

/// One kube-apiserver's condition.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ServerReport {
    /// Its address.
    pub url: String,
    /// Its release. Empty unless it is ready.
    pub version: String,
    /// Why it is not ready, or will not take callers with certificates from us.
    pub problem: Option<String>,
}

pub struct ApiServers {
    servers: Vec<Server>,
    /// The latest check of each server, in the same order.
    pub reports: watch::Sender<Vec<ServerReport>>,
    /// For the unanswered requests of callers whom we have not authenticated. Anyone can make
    /// those, and each takes a file descriptor. Those with a body come second, and are counted
    /// apart, since their clients decide how long they take.
    stranger_turns: [Semaphore; 2],
    pub named_authorities: Arc<NamedAuthorities>,
    turn: AtomicUsize,
    files: Files,
    credentials: Arc<ArcSwap<Credentials>>,
    reload_failure: Mutex<Option<String>>,
    cache_connections: CacheConnections,
}

impl ApiServers {
    pub fn new(options: &Options, security: &Security) -> anyhow::Result<Self> {
        let required = |path: &Option<_>, flag| {
            Option::clone(path)
                .with_context(|| format!("--kubeconfig with --upstream needs {flag}"))
        };
        let files = Files {
            kubeconfig: options.kubeconfig.clone(),
            proxy: match options.is_api_only {
                true => None,
                false => Some([
                    required(&options.proxy_client_cert, "--proxy-client-cert")?,
                    required(&options.proxy_client_key, "--proxy-client-key")?,
                ]),
            },
        };
        let credentials = Credentials::new(files.read()?)?;
        let mut urls = options.apiservers.clone();
        if urls.is_empty() {
            urls.push(credentials.contents.kubeconfig.server.clone());
        }
        let credentials = Arc::new(ArcSwap::from_pointee(credentials));
        let named_authorities = Arc::<NamedAuthorities>::default();
        let server = |url: &String| {
            let named = named_authorities.clone();
            let mut server = Server::new(url, security.clone(), credentials.clone(), named)?;
            server.tls_end =
                (options.is_api_only && !options.balancer_passes_tcp).then(Default::default);
            anyhow::Ok(server)
        };
        let servers: Vec<_> = urls.iter().map(server).collect::<Result<_, _>>()?;
        let unchecked = servers.iter().map(|server| ServerReport {
            url: server.url.clone(),
            version: String::new(),
            problem: Some("it has not answered yet".into()),
        });
        Ok(Self {
            reports: watch::Sender::new(unchecked.collect()),
            stranger_turns: [(); 2].map(|()| Semaphore::new(MAX_STRANGERS * servers.len())),
            servers,
            named_authorities,
            turn: AtomicUsize::new(0),
            files,
            credentials,
            reload_failure: Mutex::default(),
            cache_connections: CacheConnections::default(),
        })
    }

    /// All servers, in the order in which they were given.
    pub fn all(&self) -> impl Iterator<Item = &Server> {
        self.servers.iter()
    }

    /// All servers, in the order in which one request should try them. The ready ones take turns
    /// at being first. The others come last, since an unready server may still answer, and the
    /// silent ones last of all.
    pub fn in_turn(&self) -> impl Iterator<Item = &Server> {
        let (mut ready, mut unready): (Vec<_>, Vec<_>) =
            (self.servers.iter()).partition(|server| server.is_ready.load(Relaxed));
        let first = self.turn.fetch_add(1, Relaxed) % ready.len().max(1);
        ready.rotate_left(first);
        unready.sort_by_cached_key(|server| *server.is_silent.borrow());
        ready.into_iter().chain(unready)
    }

    /// The first of those.
    pub fn next(&self) -> &Server {
        self.in_turn().next().expect("there is at least one server")
    }

    fn position_of(&self, server: &Server) -> usize {
        let position = self.all().position(|it| std::ptr::eq(it, server));
        position.expect("it is one of them")
    }

    /// See [`Options::is_api_only`].
    pub fn is_api_only(&self) -> bool {
        self.files.proxy.is_none()
    }

    /// Returns at the first change after `revision` to the objects at `path`, or when the watch fails.
    pub async fn next_change(&self, path: &str, revision: &str) -> anyhow::Result<()> {
        if revision.is_empty() {
            return std::future::pending().await;
        }
        let watch = format!("{path}?watch=true&resourceVersion={revision}");
        let (response, _connection) = self.next().open_stream(Query::get(&watch, JSON)).await?;
        ensure!(response.status().is_success(), response.status());
        Wire::new(response).event().await.map(drop)
    }

    /// Waits until a starting cache knows which of the ready servers have recorded defaults, or has given up.
    pub async fn await_names(&self) {
        if self.servers.len() > 1 {
            for server in self.servers.iter().filter(|it| it.is_ready.load(Relaxed)) {
                server.was_named.cancelled().await;
            }
        }
    }

    /// Whether every server failed its last check.
    pub fn is_none_ready(&self) -> bool {
        !(self.servers.iter()).any(|server| server.is_ready.load(Relaxed))
    }

    /// Whether none is ready, and the loss of etcd does not explain it.
    pub fn may_be_starting(&self) -> bool {
        self.is_none_ready() && self.reach() != Reach::WithoutStore
    }

    /// Whether a caller whom we have not authenticated might have to wait behind others like it.
    pub fn is_crowded(&self) -> bool {
        (self.stranger_turns.iter()).any(|turns| turns.available_permits() == 0)
    }

    /// The right to pass on one request of such a caller. Hold it until the answer begins.
    pub async fn stranger_turn(&self, has_body: bool) -> Result<SemaphorePermit<'_>, Refusal> {
        let turns = &self.stranger_turns[usize::from(has_body)];
        let turn = timeout(STRANGER_PATIENCE, turns.acquire()).await;
        turn.ok().and_then(Result::ok).ok_or_else(|| {
            Refusal::RetryLater("too many requests of unknown callers are unanswered".into())
        })
    }

    /// Makes a request as the cache itself, at the first server that answers. It may be repeated.
    pub async fn ask(&self, query: Query<'_>) -> anyhow::Result<Answer> {
        let mut failure = None;
        for server in self.in_turn() {
            let answer = tokio::select! {
                answer = server.ask(query.clone()) => answer,
                () = self.fails_its_check(server), if server.is_ready.load(Relaxed) => {
                    Err(anyhow!("{} has stopped answering", server.url))
                }
                () = self.falls_silent(server) => Err(anyhow!("{} does not answer", server.url)),
            };
            match answer {
                Ok(answer) => return Ok(answer),
                Err(why) => failure = Some(why),
            }
        }
        Err(failure.expect("there is at least one server"))
    }

    /// Returns once `server` is not ready, while another is. A frozen one would hold a request much longer.
    async fn fails_its_check(&self, server: &Server) {
        while server.is_ready.load(Relaxed) || self.is_none_ready() {
            sleep(CHECK_INTERVAL_WHILE_DOWN).await;
        }
    }

    /// Whether `server` is silent, while another answers. When a machine is lost with a member of etcd,
    /// the other servers fail their `/readyz` now and then, so there may be no ready one.
    fn is_alone_in_silence(&self, server: &Server) -> bool {
        let answers =
            |other: &Server| !*other.is_silent.borrow() && *other.reach.lock() != Reach::Gone;
        let is_silent = *server.is_silent.borrow();
        is_silent && self.all().any(answers)
    }

    /// Returns once that holds, after a check of `server` that has ended since this call.
    async fn falls_silent(&self, server: &Server) {
        let mut silence = server.is_silent.subscribe();
        while silence.changed().await.is_ok() && !self.is_alone_in_silence(server) {}
    }

    /// One ready server of each release, by release.
    pub fn by_version(&self) -> BTreeMap<String, &Server> {
        let reports = self.reports.borrow();
        let versions = reports.iter().map(|report| report.version.clone());
        let all = versions.zip(&self.servers);
        all.filter(|(version, _)| !version.is_empty()).collect()
    }

    /// The `Strict-Transport-Security` header of kube-apiserver's answers.
    pub fn transport_security(&self) -> Option<HeaderValue> {
        let of = |server: &Server| server.transport_security.load().as_deref().cloned();
        self.servers.iter().find_map(of)
    }

    /// That of the best server.
    pub fn reach(&self) -> Reach {
        let each = self.servers.iter().map(|server| *server.reach.lock());
        each.max().expect("there is at least one server")
    }

    /// Fails if every server is gone. One that is frozen would hold a request for many seconds.
    pub async fn ensure_some_left(&self) -> Result<(), Refusal> {
        if self.reach() != Reach::Gone {
            return Ok(());
        }
        let mut reports = self.reports.subscribe();
        let returned = reports.wait_for(|_| self.reach() != Reach::Gone);
        if Box::pin(timeout(RETURN_PATIENCE, returned)).await.is_ok() {
            return Ok(());
        }
        let problem = self.reports.borrow()[0].problem.clone();
        Err(Refusal::Unreachable(problem.unwrap_or_default()))
    }

    /// Keeps checking the servers, and following the files that hold our credentials.
    pub async fn keep_checking(&self) {
        // Each on its own, so that one that hangs does not delay the news of the others.
        let checks = (0..self.servers.len()).map(|index| self.keep_checking_one(index));
        let reloads = async {
            loop {
                sleep(CHECK_INTERVAL).await;
                self.reload();
            }
        };
        let tls_ends = self.servers.iter().map(Server::keep_checking_tls_end);
        tokio::join!(join_all(checks), join_all(tls_ends), reloads);
    }

    async fn keep_checking_one(&self, index: usize) {
        let (server, mut earlier) = (&self.servers[index], Reach::Up);
        loop {
            let (report, reach) = health::check(server).await;
            // One failed check is too little to send a fleet away for.
            if reach != Reach::Gone || earlier == Reach::Gone {
                *server.reach.lock() = reach;
            }
            if reach == Reach::Gone && earlier == Reach::Gone {
                self.named_authorities.forget(&server.url);
            }
            earlier = reach;
            if report != self.reports.borrow()[index] {
                let ServerReport { url, version, .. } = &report;
                match &report.problem {
                    Some(problem) => tracing::warn!(url, problem, "cannot use kube-apiserver"),
                    None => tracing::info!(url, version, "kube-apiserver is ready"),
                }
                self.reports.send_modify(|reports| reports[index] = report);
            }
            let pause = match self.by_version().is_empty() {
                true => CHECK_INTERVAL_WHILE_DOWN,
                false => CHECK_INTERVAL,
            };
            sleep(pause).await;
        }
    }

    fn reload(&self) {
        let reloaded = self.files.read().and_then(|contents| {
            if contents != self.credentials.load().contents {
                self.credentials.store(Credentials::new(contents)?.into());
                tracing::info!("reloaded the credentials for kube-apiserver");
            }
            Ok(())
        });
        let failure = reloaded.err().map(|error| format!("{error:#}"));
        let earlier = std::mem::replace(&mut *self.reload_failure.lock(), failure.clone());
        if failure.is_some() && failure != earlier {
            tracing::warn!(
                error = failure,
                "keeping the previous credentials for kube-apiserver"
            );
        }
    }
}
