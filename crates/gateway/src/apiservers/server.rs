//! One kube-apiserver, and our connections to it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use arc_swap::{ArcSwap, ArcSwapOption};
use axum::body::Body;
use bytes::Bytes;
use http::header::{ACCEPT, ACCEPT_ENCODING, AUTHORIZATION, CONTENT_TYPE, USER_AGENT, VIA};
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode, Uri};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rustls::ClientConfig;
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::pki_types::ServerName;
use scopeguard::ScopeGuard;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tidemark_net::{Io, Security, is_loopback_url};
use tokio::sync::{Notify, OnceCell, watch};
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::sync::CancellationToken;

use super::Reach;
use super::credentials::{Credentials, Lane};
use super::failure::{Failed, MAX_TURNED_AWAY, Progress};
use super::front_proxy::IdentityHeaders;
use super::handshake::start_http2;
use super::health::Readiness;
use super::named_authorities::{NamedAuthorities, SubjectRecorder, Subjects};
use super::process::Process;
use super::startup::StartupCheck;
use super::tls_end::TlsEnd;
use super::unknown_headers::UnknownHeaders;
use crate::rounds::Rounds;

/// In the `Via` header of all that we send, so that a cache can tell if it comes back.
pub const OUR_MARK: HeaderValue = HeaderValue::from_static("1.1 tidemark");
pub const JSON: &str = "application/json";
/// kube-apiserver takes 100 by default. One more than it takes would wait behind endless watches.
const STREAMS_PER_CONNECTION: usize = 90;
/// Each warning about an object is a header of its own.
const MAX_ANSWER_HEADERS: usize = 4096;
/// A balancer that picks among three at random misses a server this often in a row once in 300 million times.
const REMEMBERED_DIALS: usize = 48;
const MAX_IDLE: usize = 64;
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// For each of the cache's own requests.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Server {
    /// `https://HOST:PORT`.
    pub url: String,
    pub authority: Authority,
    /// Whether it passed its latest check, and has not failed a connection since.
    pub is_ready: AtomicBool,
    /// Whether it was lately found to have defaults that are in the store's record.
    pub has_recorded_defaults: AtomicBool,
    /// Cancelled once that has first been looked at.
    pub was_named: CancellationToken,
    /// Whether its latest check got no answer at all. One that is only busy, or waits for etcd, gives some.
    pub(super) is_silent: watch::Sender<bool>,
    pub(super) reach: Mutex<Reach>,
    /// When a check last found that it answers.
    pub(super) last_heard: Mutex<Instant>,
    /// The `Strict-Transport-Security` header that its flags give every answer, if any.
    pub(super) transport_security: ArcSwapOption<HeaderValue>,
    pub(super) security: Security,
    pub(super) credentials: Arc<ArcSwap<Credentials>>,
    /// `None` if it does not matter where TLS ends, or the operator has vouched for that.
    pub(super) tls_end: Option<TlsEnd>,
    named_authorities: Arc<NamedAuthorities>,
    /// Where our own latest dials have led, newest first.
    reached: Mutex<VecDeque<Process>>,
    /// Notified after each of those dials, and after any that fails.
    pub(super) has_dialed: Notify,
    /// How many dials have led to a process that was not in `reached`.
    pub(super) processes_met: AtomicUsize,
    /// By lane.
    pools: [Pool; 3],
    /// Connections with no certificate that carry one request at a time, and that kube-apiserver keeps open.
    exclusive: Mutex<Vec<Arc<Connection>>>,
    /// Cancelling it closes every HTTP/1.1 connection that has not been upgraded, and ends the waits
    /// for an answer on the exclusive ones.
    unshared_end: Mutex<CancellationToken>,
    /// When it last left a question about unknown headers unanswered.
    pub(super) last_late_review: Mutex<Option<Instant>>,
    /// How many requests of callers wait for the beginning of its answer.
    pub(super) unanswered: AtomicUsize,
    /// Of its readiness, for callers whose own connections cannot be asked.
    pub(super) checks_after_refusals: Rounds<(), bool>,
}

#[derive(Default)]
struct Pool {
    connections: Mutex<Vec<Arc<Connection>>>,
    /// Held while dialing, so that a burst of requests opens one connection and not one each. It
    /// holds the latest failure, which those who were waiting for that attempt share.
    dialing: tokio::sync::Mutex<Option<(Instant, String)>>,
}

/// An HTTP/2 connection. Each reference beyond the pool's own stands for one stream in use.
pub struct Connection {
    pub sender: http2::SendRequest<Body>,
    /// On the front proxy's lane, the headers that this server was seen to honour.
    pub identity_headers: Option<IdentityHeaders>,
    pub(super) unknown_headers: UnknownHeaders,
    /// On our own lane, the process at the other end.
    pub process: Option<Process>,
    /// The same on the callers' lanes, once an informer's read has [needed that](super::origin).
    pub(super) origin: OnceCell<Process>,
    pub(super) readiness: Readiness,
    pub(super) startup: StartupCheck,
    /// How many requests were given up on it before their answer began.
    abandoned: AtomicUsize,
    /// How many streams it may carry. The server can ask for fewer than we would use.
    max_streams: Arc<AtomicUsize>,
    has_ended: CancellationToken,
    lane: Lane,
    pub(super) credentials: Arc<Credentials>,
}

impl Connection {
    /// Returns once it has ended, as it does when a ping goes unanswered.
    pub async fn closed(&self) {
        self.has_ended.cancelled().await;
    }

    /// `credentials` are the newest, and kube-apiserver checks their expiry at every request.
    pub(super) fn takes_requests(&self, credentials: &Arc<Credentials>) -> bool {
        // Go queues a request while its handlers are busy, even one that has been cancelled. With
        // four times its limit of streams in that queue, it closes the connection on everybody.
        let is_at_risk = self.abandoned.load(Relaxed) > 2 * self.max_streams.load(Relaxed);
        !self.sender.is_closed()
            && !is_at_risk
            && !self.startup.has_failed()
            && Arc::ptr_eq(&self.credentials, credentials)
    }
}

/// One of the cache's own requests.
#[derive(Clone)]
pub struct Query<'a> {
    pub method: Method,
    pub path: &'a str,
    pub accept: &'a str,
    pub body: Option<&'a Value>,
    accepts_gzip: bool,
}

impl<'a> Query<'a> {
    pub const fn get(path: &'a str, accept: &'a str) -> Self {
        Self {
            method: Method::GET,
            path,
            accept,
            body: None,
            accepts_gzip: false,
        }
    }

    /// Lets kube-apiserver compress a large answer, which only a [`Wire`](crate::kinds::Wire) can then read.
    /// Pods take a sixth of the bytes, and two thirds more of its time. So one on this machine is not asked to.
    pub fn compressed(self) -> Self {
        Self {
            accepts_gzip: true,
            ..self
        }
    }

    pub fn write(method: Method, path: &'a str, body: &'a Value) -> Self {
        Self {
            method,
            body: Some(body),
            ..Self::get(path, JSON)
        }
    }
}

/// A whole response.
pub struct Answer {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Answer {
    pub fn json<T: DeserializeOwned>(&self) -> anyhow::Result<T> {
        ensure!(self.status.is_success(), "{}", self.complaint());
        Ok(serde_json::from_slice(&self.body)?)
    }

    /// What a failure says, for people.
    pub fn complaint(&self) -> String {
        let in_protobuf = crate::protobuf::unwrap_envelope(&self.body);
        let in_protobuf = in_protobuf.map(|status| crate::protobuf::text(status, &[3]));
        let status: Value = serde_json::from_slice(&self.body).unwrap_or_default();
        match in_protobuf.as_deref().or(status["message"].as_str()) {
            Some(message) => format!("{}: {message}", self.status),
            None => self.status.to_string(),
        }
    }
}

impl Server {
    pub fn new(
        url: &str,
        security: Security,
        credentials: Arc<ArcSwap<Credentials>>,
        named_authorities: Arc<NamedAuthorities>,
    ) -> anyhow::Result<Self> {
        // First, since the other errors quote the address.
        ensure!(
            !url.contains('@'),
            "kube-apiserver's address takes no user or password"
        );
        let malformed = || format!("kube-apiserver's address {url:?} is not https://HOST[:PORT]");
        // As kubectl does, take an address with no scheme for one with TLS.
        let scheme = if url.contains("://") { "" } else { "https://" };
        let uri: Uri = format!("{scheme}{}", url.trim())
            .parse()
            .with_context(malformed)?;
        let is_plain = uri.path() == "/" && uri.query().is_none();
        ensure!(uri.scheme_str() == Some("https") && is_plain, malformed());
        let host = uri.host().with_context(malformed)?;
        let has_no_port = uri.authority().is_some_and(|it| it.as_str() == host);
        let port = uri.port_u16().or(has_no_port.then_some(443));
        ensure!(!host.is_empty() && !host.contains(';'), malformed());
        let authority = format!("{host}:{}", port.with_context(malformed)?);
        Ok(Self {
            url: format!("https://{authority}"),
            authority: authority.parse()?,
            is_ready: AtomicBool::new(false),
            is_silent: watch::Sender::new(false),
            reach: Mutex::new(Reach::Up),
            last_heard: Mutex::new(Instant::now()),
            transport_security: ArcSwapOption::empty(),
            security,
            credentials,
            tls_end: None,
            named_authorities,
            reached: Mutex::default(),
            has_dialed: Notify::new(),
            has_recorded_defaults: false.into(),
            was_named: CancellationToken::new(),
            processes_met: AtomicUsize::new(0),
            pools: Default::default(),
            exclusive: Mutex::default(),
            unshared_end: Mutex::default(),
            last_late_review: Mutex::default(),
            unanswered: AtomicUsize::new(0),
            checks_after_refusals: Rounds::default(),
        })
    }

    pub fn uri(&self, path: PathAndQuery) -> Uri {
        let uri = Uri::builder().scheme(Scheme::HTTPS);
        let uri = uri.authority(self.authority.clone()).path_and_query(path);
        uri.build().expect("it has all three parts")
    }

    /// Makes a request as the cache itself.
    pub async fn ask(&self, query: Query<'_>) -> anyhow::Result<Answer> {
        read_whole(async {
            let (response, connection) = self.open_stream(query).await?;
            Ok((response, Some(connection)))
        })
        .await
    }

    /// The same on one connection, and so at the process that gave an earlier answer on it.
    pub async fn ask_on(
        &self,
        connection: &Connection,
        query: Query<'_>,
    ) -> anyhow::Result<Answer> {
        exchange(
            &connection.sender,
            self.own_request(&query, &connection.credentials)?,
        )
        .await
    }

    /// As [`Server::ask`], with no timeout and the body unread. Hold the connection while reading it.
    pub async fn open_stream(
        &self,
        query: Query<'_>,
    ) -> anyhow::Result<(Response<Incoming>, Arc<Connection>)> {
        self.open_stream_on(query, || self.connection(Lane::Own))
            .await
    }

    pub(super) async fn open_stream_on<F: Future<Output = anyhow::Result<Arc<Connection>>>>(
        &self,
        query: Query<'_>,
        connect: impl Fn() -> F,
    ) -> anyhow::Result<(Response<Incoming>, Arc<Connection>)> {
        let mut turned_away = 0;
        loop {
            let connection = connect().await?;
            let request = self.own_request(&query, &connection.credentials)?;
            match self.send_on(&connection, request).await {
                Ok(response) => return Ok((response, connection)),
                Err(failed) if failed.progress == Progress::TurnedAway => {
                    turned_away += 1;
                    ensure!(turned_away < MAX_TURNED_AWAY, failed.why);
                }
                Err(failed) => return Err(failed.why),
            }
        }
    }

    /// No new request uses a connection on which one has failed.
    pub async fn send_on(
        &self,
        connection: &Arc<Connection>,
        request: Request<Body>,
    ) -> Result<Response<Incoming>, Failed> {
        let abandonment =
            scopeguard::guard((), |()| _ = connection.abandoned.fetch_add(1, Relaxed));
        let sent = connection.sender.clone().try_send_request(request).await;
        if sent.is_ok() {
            ScopeGuard::into_inner(abandonment);
        }
        sent.map_err(Failed::from).inspect_err(|failed| {
            if failed.progress != Progress::BrokenBody {
                let mut pooled = self.pools[connection.lane as usize].connections.lock();
                pooled.retain(|other| !Arc::ptr_eq(other, connection));
            }
        })
    }

    pub(super) fn own_request(
        &self,
        query: &Query<'_>,
        credentials: &Credentials,
    ) -> anyhow::Result<Request<Body>> {
        let mut request = self.request(query)?;
        (request.headers_mut()).extend(credentials.own_headers.clone());
        Ok(request)
    }

    fn request(&self, query: &Query<'_>) -> anyhow::Result<Request<Body>> {
        let mut request = own_message(query)?;
        *request.uri_mut() = self.uri(query.path.parse()?);
        if query.accepts_gzip && !is_loopback_url(&self.url) {
            (request.headers_mut()).insert(ACCEPT_ENCODING, HeaderValue::from_static("gzip"));
        }
        Ok(request)
    }

    /// A connection with room for one more stream, which is taken for as long as the result is held.
    pub async fn connection(&self, lane: Lane) -> anyhow::Result<Arc<Connection>> {
        let connection = self.connection_to(lane, None).await?;
        Ok(connection.expect("any process will do"))
    }

    /// The same, but none if it had to dial, and another process than `process` answered.
    pub(super) async fn connection_to(
        &self,
        lane: Lane,
        process: Option<&Process>,
    ) -> anyhow::Result<Option<Arc<Connection>>> {
        let fits =
            |connection: &Connection| process.is_none() || connection.process.as_ref() == process;
        let pool = &self.pools[lane as usize];
        if let Some(connection) = self.spare_connection(pool, fits) {
            return Ok(Some(connection));
        }
        let asked = Instant::now();
        let mut failure = pool.dialing.lock().await;
        if let Some(connection) = self.spare_connection(pool, fits) {
            return Ok(Some(connection));
        }
        // All kinds that were followed there look for it at once.
        if process.is_some_and(|process| self.dials_since(process).is_none()) {
            return Ok(None);
        }
        if let Some((_, why)) = failure.as_ref().filter(|(when, _)| *when >= asked) {
            return Err(anyhow!("{why}"));
        }
        let connection = self.new_connection(lane).await.inspect_err(|why| {
            *failure = Some((Instant::now(), format!("{why:#}")));
            self.is_ready.store(false, Relaxed);
            self.has_dialed.notify_waiters();
        })?;
        let connection = Some(connection).filter(|connection| fits(connection));
        pool.connections.lock().extend(connection.clone());
        Ok(connection)
    }

    fn spare_connection(
        &self,
        pool: &Pool,
        fits: impl Fn(&Connection) -> bool,
    ) -> Option<Arc<Connection>> {
        let credentials = self.credentials.load();
        let mut connections = pool.connections.lock();
        connections.retain(|connection| connection.takes_requests(&credentials));
        let has_room =
            |one: &&Arc<Connection>| Arc::strong_count(one) <= one.max_streams.load(Relaxed);
        connections
            .iter()
            .rev()
            .filter(|one| fits(one))
            .find(has_room)
            .cloned()
    }

    /// A connection outside the pools, to whichever process a client that dials now would reach.
    pub async fn new_connection(&self, lane: Lane) -> anyhow::Result<Arc<Connection>> {
        let dialed = timeout(CONNECT_TIMEOUT, Box::pin(self.dial(lane))).await;
        dialed.unwrap_or_else(|_| Err(anyhow!("{} does not answer", self.url)))
    }

    /// How many of our own dials have led elsewhere since one reached `process`. `None` if too many
    /// have for it to be at this address.
    pub(super) fn dials_since(&self, process: &Process) -> Option<usize> {
        self.reached.lock().iter().position(|it| it == process)
    }

    /// Where the open connections in the pool of our own lane lead.
    pub(super) fn connected_processes(&self) -> Vec<Process> {
        let pooled = self.pools[Lane::Own as usize].connections.lock();
        let open = pooled.iter().filter(|it| !it.sender.is_closed());
        open.filter_map(|it| it.process.clone()).collect()
    }

    pub(super) fn retire_own_connections(&self) {
        self.pools[Lane::Own as usize].connections.lock().clear();
    }

    /// Has callers' next requests dial anew, since a balancer no longer leads where it did.
    pub fn retire_callers_connections(&self) {
        for lane in [Lane::FrontProxy, Lane::Bare] {
            self.pools[lane as usize].connections.lock().clear();
        }
        self.exclusive.lock().clear();
    }

    async fn dial(&self, lane: Lane) -> anyhow::Result<Arc<Connection>> {
        let credentials = self.credentials.load_full();
        let (stream, named) = self.open(&credentials, lane, b"h2").await?;
        let max_streams = Arc::new(AtomicUsize::new(STREAMS_PER_CONNECTION));
        let limit = max_streams.clone();
        let has_ended = CancellationToken::new();
        let end = has_ended.clone().drop_guard();
        // It is dropped together with the part that takes requests.
        let note_limit = move |named| {
            _ = &end;
            limit.store(STREAMS_PER_CONNECTION.min(named), Relaxed);
        };
        let sender = start_http2(stream, note_limit).await?;
        let identity_headers = match lane {
            Lane::FrontProxy => Some(IdentityHeaders::learn(self, &sender).await?),
            Lane::Own | Lane::Bare => None,
        };
        let process = match lane {
            Lane::Own => {
                let request = self.own_request(&Process::query(&credentials), &credentials)?;
                Some(Process::of(
                    &credentials,
                    &exchange(&sender, request).await?,
                )?)
            }
            Lane::FrontProxy | Lane::Bare => None,
        };
        if let Some(process) = &process {
            let mut reached = self.reached.lock();
            if !reached.contains(process) {
                self.processes_met.fetch_add(1, Relaxed);
            }
            reached.truncate(REMEMBERED_DIALS - 1);
            reached.push_front(process.clone());
            self.has_dialed.notify_waiters();
        }
        // Only now is the other end known to be a kube-apiserver.
        if let Some(named) = named {
            self.named_authorities.note(&self.url, named);
        }
        Ok(Arc::new(Connection {
            unknown_headers: UnknownHeaders::default(),
            sender,
            process,
            origin: OnceCell::new(),
            readiness: Readiness::new(self),
            startup: StartupCheck::default(),
            max_streams,
            abandoned: AtomicUsize::new(0),
            identity_headers,
            has_ended,
            lane,
            credentials,
        }))
    }

    /// A connection outside the lanes, which shows this certificate.
    pub(super) async fn connection_showing(
        &self,
        certificate: Arc<dyn ResolvesClientCert>,
    ) -> anyhow::Result<http2::SendRequest<Body>> {
        let credentials = self.credentials.load_full();
        let mut config = credentials.tls(Lane::Bare, b"h2");
        config.client_auth_cert_resolver = certificate;
        config.resumption = Resumption::disabled();
        let stream = TokioIo::new(self.handshake(&credentials, config).await?);
        let (sender, driver) = http2::handshake(TokioExecutor::new(), stream).await?;
        tokio::spawn(timeout(ANSWER_TIMEOUT, driver));
        Ok(sender)
    }

    /// A new HTTP/1.1 connection, which carries one request at a time. With `like`, it shows the same
    /// certificate as that connection.
    pub async fn unshared_connection(
        &self,
        like: Option<&Connection>,
    ) -> anyhow::Result<http1::SendRequest<Body>> {
        let (lane, credentials) = match like {
            Some(like) => (like.lane, like.credentials.clone()),
            None => (Lane::Bare, self.credentials.load_full()),
        };
        self.dial_unshared(lane, &credentials).await
    }

    pub(super) async fn dial_unshared(
        &self,
        lane: Lane,
        credentials: &Credentials,
    ) -> anyhow::Result<http1::SendRequest<Body>> {
        let opening = timeout(
            CONNECT_TIMEOUT,
            Box::pin(self.open(credentials, lane, b"http/1.1")),
        );
        let stream = opening
            .await
            .with_context(|| format!("{} does not answer", self.url))
            .flatten();
        let (stream, named) = stream.inspect_err(|_| self.is_ready.store(false, Relaxed))?;
        if let Some(named) = named {
            self.named_authorities.note(&self.url, named);
        }
        let mut settings = http1::Builder::new();
        settings
            .max_headers(MAX_ANSWER_HEADERS)
            .max_buf_size(1 << 20);
        let (sender, driver) = settings.handshake(TokioIo::new(stream)).await?;
        let end = self.unshared_end.lock().child_token();
        tokio::spawn(end.run_until_cancelled_owned(driver.with_upgrades()));
        Ok(sender)
    }

    /// HTTP/1.1 has no pings, so nothing else would end a request to a frozen server.
    pub(super) fn close_unshared_connections(&self) {
        std::mem::take(&mut *self.unshared_end.lock()).cancel();
    }

    /// A connection with no certificate, on which no other request is under way. It speaks HTTP/2 for
    /// the pings: behind a balancer, only they show that the process at its other end has frozen.
    pub async fn exclusive_connection(&self) -> anyhow::Result<Arc<Connection>> {
        let credentials = self.credentials.load_full();
        let is_usable = |it: &Arc<Connection>| is_idle(it) && it.takes_requests(&credentials);
        {
            let mut exclusive = self.exclusive.lock();
            if let Some(position) = exclusive.iter().rposition(is_usable) {
                return Ok(exclusive.remove(position));
            }
        }
        let dialed = self.new_connection(Lane::Bare).await;
        dialed.inspect_err(|_| self.is_ready.store(false, Relaxed))
    }

    /// As [`Server::send_on`]. The connection carries another request once nobody holds it, unless
    /// kube-apiserver does not know the caller and is about to close it.
    pub async fn send_exclusively(
        &self,
        connection: &Arc<Connection>,
        request: Request<Body>,
    ) -> Result<Response<Incoming>, Failed> {
        let has_token = request.headers().contains_key(AUTHORIZATION);
        let end = self.unshared_end.lock().child_token();
        let sent = end.run_until_cancelled(self.send_on(connection, request));
        let response = sent.await.ok_or_else(|| Failed::unanswered(&self.url))??;
        if has_token && response.status() != StatusCode::UNAUTHORIZED {
            self.exclusive.lock().push(connection.clone());
        }
        Ok(response)
    }

    /// Lets go of the exclusive connections that are spent, or that a burst has left idle.
    pub(super) fn close_spare_connections(&self) {
        let (credentials, mut idle) = (self.credentials.load(), 0);
        self.exclusive.lock().retain(|connection| {
            idle += usize::from(is_idle(connection));
            connection.takes_requests(&credentials) && (idle <= MAX_IDLE || !is_idle(connection))
        });
    }

    /// Also gives the client authorities that the server named, except on the bare lane. Only a full
    /// handshake has those, and that lane dials often enough to need resumed ones.
    async fn open(
        &self,
        credentials: &Credentials,
        lane: Lane,
        protocol: &[u8],
    ) -> anyhow::Result<(impl Io + use<>, Option<Subjects>)> {
        let mut config = credentials.tls(lane, protocol);
        let recorder = (lane != Lane::Bare).then(|| {
            let recorder = SubjectRecorder::new(config.client_auth_cert_resolver.clone());
            config.client_auth_cert_resolver = recorder.clone();
            config.resumption = Resumption::disabled();
            recorder
        });
        let stream = self.handshake(credentials, config).await?;
        Ok((stream, recorder.map(|it| it.named.lock().clone())))
    }

    async fn handshake(
        &self,
        credentials: &Credentials,
        config: ClientConfig,
    ) -> anyhow::Result<impl Io + use<>> {
        self.ensure_tls_ends_there().await?;
        self.unchecked_handshake(credentials, config).await
    }

    pub(super) async fn unchecked_handshake(
        &self,
        credentials: &Credentials,
        config: ClientConfig,
    ) -> anyhow::Result<TlsStream<impl Io + use<>>> {
        let host = self.authority.host().trim_matches(['[', ']']);
        let name = credentials.contents.kubeconfig.server_name.as_deref();
        let name = ServerName::try_from(name.unwrap_or(host).to_owned())?;
        let socket = self.security.connect_tcp(&self.url).await?;
        let stream = TlsConnector::from(Arc::new(config)).connect(name, socket);
        (stream.await).with_context(|| format!("the TLS handshake with {} failed", self.url))
    }
}

fn is_idle(pooled: &Arc<Connection>) -> bool {
    Arc::strong_count(pooled) == 1
}

/// The request that `query` stands for, with no server's address and no identity.
pub(super) fn own_message(query: &Query<'_>) -> anyhow::Result<Request<Body>> {
    let content_type = match query.method {
        Method::PATCH => "application/merge-patch+json",
        _ => JSON,
    };
    let request = Request::builder()
        .method(&query.method)
        .uri(query.path)
        .header(USER_AGENT, concat!("tidemark/", env!("CARGO_PKG_VERSION")))
        .header(VIA, OUR_MARK)
        .header(ACCEPT, query.accept);
    Ok(match query.body {
        Some(body) => request
            .header(CONTENT_TYPE, content_type)
            .body(body.to_string().into()),
        None => request.body(Body::empty()),
    }?)
}

pub(super) async fn exchange(
    sender: &http2::SendRequest<Body>,
    request: Request<Body>,
) -> anyhow::Result<Answer> {
    read_whole(async { Ok((sender.clone().send_request(request).await?, None)) }).await
}

pub(super) async fn read_whole(
    response: impl Future<Output = anyhow::Result<(Response<Incoming>, Option<Arc<Connection>>)>>,
) -> anyhow::Result<Answer> {
    let answering = async {
        let (response, _stream) = response.await?;
        let (head, body) = response.into_parts();
        Ok(Answer {
            status: head.status,
            headers: head.headers,
            body: body.collect().await?.to_bytes(),
        })
    };
    let answer = timeout(ANSWER_TIMEOUT, answering).await;
    answer.context("kube-apiserver did not answer in time")?
}
