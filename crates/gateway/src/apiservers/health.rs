//! Checks one kube-apiserver, and the process at the end of one connection.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use http::header::{AUTHORIZATION, STRICT_TRANSPORT_SECURITY};
use http::uri::PathAndQuery;
use http::{HeaderValue, StatusCode, Uri};
use serde_json::Value;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

use super::server::{exchange, own_message};
use super::{ApiServers, Connection, JSON, Lane, Query, Server, ServerReport};
use crate::rounds::Rounds;

const READYZ: Query = Query::get("/readyz", "*/*");
/// Flow control exempts this path, so a server that is only busy still answers.
pub(super) const READYZ_BUT_FOR_ETCD: Query =
    Query::get("/readyz?exclude=etcd&exclude=etcd-readiness", "*/*");
/// kube-apiserver answers a get from etcd, and every cluster has this object.
const FROM_ETCD: Query = Query::get("/apis/apiregistration.k8s.io/v1/apiservices/v1.", JSON);
/// How long the readiness of a connection's process counts.
const READINESS_LIFETIME: Duration = Duration::from_secs(1);
pub(super) const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// A check that takes longer than this also asks something that needs neither etcd nor a turn.
const SIGN_OF_LIFE_DELAY: Duration = Duration::from_millis(250);
/// As long as it takes for a lost ping to end an HTTP/2 connection.
const MAX_SILENCE: Duration = Duration::from_secs(15);

/// How much use a kube-apiserver is to our clients, from the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// It does not answer, or refuses our credentials.
    Gone,
    /// It answers, and would be ready if etcd did.
    WithoutStore,
    /// It answers, though it may be starting or about to stop.
    Up,
}

/// What `/readyz` last said on one connection. Behind a balancer, each can lead to another process.
pub(super) struct Readiness {
    uri: Uri,
    /// Whoever asks holds the lock, and the others share its answer.
    latest: tokio::sync::Mutex<Option<(Instant, bool)>>,
    gets: Rounds<(), Option<StatusCode>>,
    has_warned: AtomicBool,
}

impl Readiness {
    pub fn new(server: &Server) -> Self {
        Self {
            uri: server.uri(PathAndQuery::from_static(READYZ.path)),
            latest: None.into(),
            gets: Rounds::default(),
            has_warned: false.into(),
        }
    }
}

impl ApiServers {
    /// Whether callers' connections need a check of their own. While no server is ready, no better
    /// connection could be had.
    pub(super) fn checks_each_connection(&self) -> bool {
        self.is_api_only() && !self.by_version().is_empty()
    }

    /// Whether the process at the end of a caller's `connection` is ready. If it is not, the callers'
    /// next requests dial anew. `None` if it will not tell this caller.
    ///
    /// It asks with the caller's token, since kube-apiserver closes a connection after an anonymous request.
    pub(super) async fn is_ready_at(
        &self,
        connection: &Connection,
        token: &HeaderValue,
    ) -> Option<bool> {
        let mut latest = connection.readiness.latest.lock().await;
        if let Some((_, is_ready)) = latest.filter(|it| it.0.elapsed() < READINESS_LIFETIME) {
            return Some(is_ready);
        }
        let mut request = own_message(&READYZ).ok()?;
        *request.uri_mut() = connection.readiness.uri.clone();
        request.headers_mut().insert(AUTHORIZATION, token.clone());
        let asking = Box::pin(exchange(&connection.sender, request));
        let is_ready = match timeout(CHECK_TIMEOUT, asking).await {
            Ok(Ok(answer)) if answer.status.is_client_error() => return None,
            Ok(Ok(answer)) => answer.status.is_success(),
            _ => false,
        };
        match is_ready {
            true => connection.startup.note_ready(),
            false => self.all().for_each(Server::retire_callers_connections),
        }
        *latest = Some((Instant::now(), is_ready));
        Some(is_ready)
    }

    /// Whether the process at the end of a caller's `connection` is seen to reach etcd after this call.
    /// Its `/readyz` would go on passing for up to 3 s without.
    ///
    /// The connection shows no certificate, so this needs the cache's token.
    pub(super) async fn reaches_etcd_at(&self, connection: &Connection) -> anyhow::Result<bool> {
        let (readiness, credentials) = (&connection.readiness, self.credentials.load());
        let getting = async {
            let (mut request, mut uri) =
                (own_message(&FROM_ETCD)?, readiness.uri.clone().into_parts());
            uri.path_and_query = request.uri().path_and_query().cloned();
            *request.uri_mut() = uri.try_into()?;
            (request.headers_mut()).extend(credentials.own_headers.clone());
            anyhow::Ok(exchange(&connection.sender, request).await?.status)
        };
        let ask = async |()| timeout(CHECK_TIMEOUT, Box::pin(getting)).await.ok()?.ok();
        let status = readiness.gets.share((), std::future::ready(()), ask).await;
        if status == Some(StatusCode::FORBIDDEN) {
            let why = "the cache may not get APIServices, which deploy/kubernetes/cache/permissions.yaml allows";
            if !readiness.has_warned.swap(true, Relaxed) {
                tracing::warn!(why, "cannot check reviews, so reads are passed on");
            }
            bail!(why);
        }
        Ok(matches!(
            status,
            Some(StatusCode::OK | StatusCode::NOT_FOUND)
        ))
    }
}

/// The release of a server that is ready, unless it is late. If it is, this also gives the status with which
/// it has answered a question that needs no etcd.
async fn ask_release(
    server: &Server,
) -> (Result<anyhow::Result<String>, Elapsed>, Option<StatusCode>) {
    let asking = async {
        let (version, readiness) =
            tokio::try_join!(server.ask(Query::get("/version", JSON)), server.ask(READYZ))?;
        let transport_security = version.headers.get(STRICT_TRANSPORT_SECURITY).cloned();
        server
            .transport_security
            .store(transport_security.map(Into::into));
        let version: Value = version.json()?;
        ensure!(readiness.status.is_success(), "its /readyz fails");
        release_in(&version)
    };
    let mut sign_of_life = None;
    let listening = async {
        sleep(SIGN_OF_LIFE_DELAY).await;
        sign_of_life = (server.ask(READYZ_BUT_FOR_ETCD).await.ok()).map(|it| it.status);
        std::future::pending().await
    };
    let asking = async {
        tokio::select! {
            version = asking => version,
            never = listening => never,
        }
    };
    (timeout(CHECK_TIMEOUT, asking).await, sign_of_life)
}

pub(super) async fn check(server: &Server) -> (ServerReport, Reach) {
    let is_api_only = server.credentials.load().is_api_only();
    let asking = async {
        let outcome = ask_release(server).await;
        // One slow answer of etcd, or one member that is lost, would otherwise drop every server in turn.
        let only_waits_for_etcd = matches!(outcome, (Err(_), Some(StatusCode::OK)));
        match only_waits_for_etcd && !is_api_only && server.is_ready.load(Relaxed) {
            true => ask_release(server).await,
            false => outcome,
        }
    };
    let dialing = async {
        match is_api_only {
            true => Ok(()),
            false => server.connection(Lane::FrontProxy).await.map(drop),
        }
    };
    let ((version, sign_of_life), front_proxy) =
        tokio::join!(asking, timeout(CHECK_TIMEOUT, dialing));
    let is_silent = version.is_err() && sign_of_life.is_none();
    (server.is_silent).send_if_modified(|was| std::mem::replace(was, is_silent) || is_silent);
    // Its address is a balancer's, and no kind depends on one process. The next dial may find a better one.
    if is_api_only && !matches!(version, Ok(Ok(_))) {
        server.retire_own_connections();
        server.retire_callers_connections();
    }
    let is_refused = matches!(front_proxy, Ok(Err(_)));
    let version = version.context("it does not answer").flatten();
    let front_proxy = front_proxy.context("it does not answer").flatten();
    server.is_ready.store(version.is_ok(), Relaxed);
    let problem = version.as_ref().err().or(front_proxy.as_ref().err());
    let problem = problem.map(|problem| format!("{problem:#}"));
    let reach = match version {
        _ if is_refused => Reach::Gone,
        Ok(_) => Reach::Up,
        Err(_) => reach_of_unready(server).await,
    };
    server.close_spare_connections();
    let mut last_heard = server.last_heard.lock();
    if reach != Reach::Gone {
        *last_heard = Instant::now();
    } else if last_heard.elapsed() > MAX_SILENCE {
        server.close_unshared_connections();
    }
    let (url, version) = (server.url.clone(), version.unwrap_or_default());
    (
        ServerReport {
            url,
            version,
            problem,
        },
        reach,
    )
}

/// The release that a `/version` names.
pub(super) fn release_in(version: &Value) -> anyhow::Result<String> {
    // A server that emulates an earlier release applies that release's defaults.
    let parts = ["gitVersion", "emulationMajor", "emulationMinor"];
    let [release, major, minor] = parts.map(|part| version[part].as_str().unwrap_or_default());
    ensure!(!release.is_empty(), "its /version names no release");
    let is_itself = minor.is_empty() || release.starts_with(&format!("v{major}.{minor}"));
    Ok(match is_itself {
        true => release.to_owned(),
        false => format!("{release}-as-{major}.{minor}"),
    })
}

async fn reach_of_unready(server: &Server) -> Reach {
    match timeout(CHECK_TIMEOUT, server.ask(READYZ_BUT_FOR_ETCD)).await {
        Ok(Ok(answer)) if answer.status.is_success() => Reach::WithoutStore,
        Ok(Ok(answer)) if answer.status != StatusCode::UNAUTHORIZED => Reach::Up,
        _ => Reach::Gone,
    }
}
