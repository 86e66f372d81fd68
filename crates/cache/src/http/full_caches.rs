//! An edge passes the reads that are too wide for it on to a few full caches, byte for byte.
//!
//! Twenty controllers may arrive at twenty edges at the same moment, so no edge can spread them by
//! itself. Instead it tells a full cache how busy the next best one is, and a busier one declines
//! at once and says how busy it is. One that is sending its watchers away counts as busier than any other.
//!
//! Only the full cache knows where a watch can end cleanly. So when the edge stops, it says so in the
//! body of each watch's request, which [`relay`] keeps open. The full cache then ends the connection's watches.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::{ACCEPT, ACCEPT_ENCODING, CONTENT_LENGTH, DATE, USER_AGENT};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidemark_history::Revision;
use tidemark_kube::{Read, Status, Verb};
use tidemark_net::{Caller, Class, Dialer, Peer, Permit, State, threads, write_flow};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::transport::Channel;
use tower::ServiceExt;
use xxhash_rust::xxh3::xxh3_64;

use super::encoding::{self, Piece};
use super::rights::{Rights, authorize};
use super::transfers::OpenTransfer;
use super::{Call, HttpApi, relay};
use crate::handoff::Resume;
use crate::timing::{MIN_SILENT_LIFETIME, RETRY_AFTER};

/// Names the edge's client, in base64. It can only narrow the rights that the edge's certificate gives. A
/// full cache that has heeded it answers with [`LOAD`].
const ON_BEHALF_OF: HeaderName = HeaderName::from_static("tidemark-on-behalf-of");
/// In an answer, how many reads of edges the cache is serving. In a request, the most that it may
/// be serving already if it is to take this one.
const LOAD: HeaderName = HeaderName::from_static("tidemark-load");
/// What a cache adds to its [`LOAD`] while it is cut off or has lost its window. Having just ended its
/// watches, it would otherwise be the least busy, and get them all back.
const TROUBLED_LOAD: usize = 1 << 24;
/// A number that the edge has drawn, by which it knows a read that it has passed on itself.
const EDGE: HeaderName = HeaderName::from_static("tidemark-edge");
/// A hash of the keys that the edge takes the read for, and has judged its client's rights by. A cache
/// that takes it for other keys answers 409.
const KEYS: HeaderName = HeaderName::from_static("tidemark-keys");
/// In a request, that the edge wants the chunks as [`relay`] frames them. In an answer, that they are.
const DELIMITED: HeaderName = HeaderName::from_static("tidemark-delimited");
/// That header's value. It says that the edge sets a [`relay::Limit`] too.
const LIMITED: &str = "limited";
/// A large answer may take long to begin. So an edge that waits for one asks this often whether the
/// cache is ready, and turns to another if that takes longer than the timeout.
const READINESS_INTERVAL: Duration = Duration::from_millis(250);
const READINESS_TIMEOUT: Duration = Duration::from_millis(750);
/// A read that waits for a starting cache turns to one that has been ready for this long. Caches that
/// start together are usually ready within it, and then keep their even shares.
const HEAD_START: Duration = Duration::from_secs(1);
/// For so long a cache that has failed is asked only after all others.
const FAILURE_MEMORY: Duration = Duration::from_secs(10);
/// A full cache's load counts as unknown, and so as none, once it is this old.
const LOAD_LIFETIME: Duration = Duration::from_secs(1);
/// How long a read is held while no full cache can be reached, as when all have just been killed.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A watch has a connection to itself while there are no more than this many, and so has a list.
const CONNECTIONS_PER_CACHE: usize = 8;

/// Where an edge passes reads on to.
pub struct FullCaches {
    caches: Vec<FullCache>,
    /// What this edge sends as [`EDGE`].
    name: HeaderValue,
    budget: relay::Budget,
}

struct FullCache {
    url: String,
    /// Each reference beyond this one stands for a read under way.
    watch_channels: Vec<Arc<Channel>>,
    /// These are read on other threads. So no event waits behind a flood of lists, on the wire or here.
    list_channels: Vec<Arc<Channel>>,
    /// What it last said, and when.
    load: Mutex<Option<(usize, Instant)>>,
    failed_at: Mutex<Option<Instant>>,
    /// Whether it was ready at the latest check, which all waiting reads share, and when that ended.
    checked: tokio::sync::Mutex<Option<(bool, Instant)>>,
}

/// A read that the edge has authorized, and cannot answer.
pub struct WideRead<'a> {
    pub request: &'a Parts,
    peer: &'a Peer,
    call: &'a Call,
    pub is_watch: bool,
    keys: HeaderValue,
    /// Cancelled once the read is over. A request whose body is open would keep its stream alive.
    ended: CancellationToken,
    /// How much of the answer the full cache may have sent.
    limit: watch::Sender<u64>,
}

/// Why one full cache gave no answer to pass back.
enum Failure {
    /// Another is less busy.
    Busier,
    Unreachable(String),
    /// It is not worth asking again.
    Unsuitable(String),
    /// It is this very edge.
    Itself(String),
    /// The client can be given this, if no other does better.
    Overloaded(Box<Answer>),
}

type Answer = (Response<tonic::body::Body>, Arc<Channel>);

impl FullCaches {
    pub fn new(urls: &[String], dialer: &Dialer, name: u64) -> anyhow::Result<Self> {
        let cache = |url: &String| {
            // A channel's tasks run where it was made.
            let channels = |threads: Handle| {
                let _entered = threads.enter();
                let all =
                    (0..CONNECTIONS_PER_CACHE).map(|_| dialer.relay_channel(url).map(Arc::new));
                all.collect::<Result<_, _>>()
            };
            anyhow::Ok(FullCache {
                url: url.clone(),
                watch_channels: channels(Handle::current())?,
                list_channels: channels(threads::pool())?,
                load: Mutex::default(),
                failed_at: Mutex::default(),
                checked: Default::default(),
            })
        };
        Ok(Self {
            caches: urls.iter().map(cache).collect::<Result<_, _>>()?,
            name: name.into(),
            budget: relay::Budget::default(),
        })
    }

    /// Whether there is none to ask.
    pub fn is_empty(&self) -> bool {
        self.caches.is_empty()
    }

    /// Asks the caches, the least busy first, until one takes the read. `share` breaks ties.
    async fn ask(
        &self,
        read: &WideRead<'_>,
        share: f64,
        failures: &Counter,
    ) -> Result<Answer, Failure> {
        let mut candidates = Vec::from_iter(&self.caches);
        candidates.rotate_left((share * self.caches.len() as f64) as usize);
        let (mut failure, mut declined) = (Failure::Busier, 0);
        // Each may take the read from a cache that is still starting, but only once.
        let mut rivals = candidates.clone();
        while !candidates.is_empty() {
            candidates.sort_by_cached_key(|cache| (cache.has_failed(), cache.load()));
            // Among many reads an eighth more does not matter, and saves asking around.
            let next_best = candidates
                .get(1)
                .filter(|next| !next.has_failed())
                .map(|next| next.load() * 9 / 8);
            let limit = next_best.filter(|_| declined < 4 * self.caches.len());
            let cache = candidates[0];
            let mut is_unready = false;
            let outcome = tokio::select! {
                biased;
                outcome = cache.ask(read.upstream_request(limit, &self.name), read, limit) => outcome,
                // If all are slow, the last is still better than none.
                () = cache.falls_unready(), if next_best.is_some() => {
                    is_unready = true;
                    Err(Failure::Unreachable(format!("{} is not ready", cache.url)))
                }
                position = cache.is_overtaken(&rivals), if next_best.is_none() => {
                    let rival = rivals.remove(position);
                    *cache.failed_at.lock() = Some(Instant::now());
                    *rival.failed_at.lock() = None;
                    candidates.retain(|it| !std::ptr::eq(*it, rival));
                    candidates.push(rival);
                    continue;
                }
            };
            // A refused connection costs nothing to try again, and all do that during a restart.
            let has_failed =
                is_unready || matches!(outcome, Err(Failure::Unsuitable(_) | Failure::Itself(_)));
            failures.inc_by(has_failed.into());
            *cache.failed_at.lock() = has_failed.then(Instant::now);
            match outcome {
                Ok(answer) => return Ok(answer),
                Err(Failure::Busier) => declined += 1,
                Err(other) => {
                    candidates.remove(0);
                    failure = match (failure, other) {
                        (kept @ Failure::Overloaded(_), _)
                        | (kept @ Failure::Unreachable(_), Failure::Unsuitable(_))
                        | (
                            kept @ (Failure::Unreachable(_) | Failure::Unsuitable(_)),
                            Failure::Itself(_),
                        )
                        | (_, kept) => kept,
                    };
                }
            }
        }
        Err(failure)
    }
}

impl FullCache {
    fn load(&self) -> usize {
        let known = (self.load.lock()).filter(|(_, heard)| heard.elapsed() < LOAD_LIFETIME);
        known.map_or(0, |(load, _)| load)
    }

    fn has_failed(&self) -> bool {
        (self.failed_at.lock()).is_some_and(|at| at.elapsed() < FAILURE_MEMORY)
    }

    /// Completes once it has failed a check of its readiness, or left one unanswered.
    async fn falls_unready(&self) {
        loop {
            sleep(READINESS_INTERVAL).await;
            if !self.is_ready().await {
                return;
            }
        }
    }

    /// Completes if it is still not ready a [`HEAD_START`] after one of `rivals` was, with that one's position.
    async fn is_overtaken(&self, rivals: &[&Self]) -> usize {
        loop {
            self.falls_unready().await;
            let are_ready = join_all(rivals.iter().map(|it| it.is_ready())).await;
            if let Some(position) = are_ready.iter().position(|is_ready| *is_ready) {
                sleep(HEAD_START).await;
                if !self.is_ready().await {
                    return position;
                }
            }
        }
    }

    async fn is_ready(&self) -> bool {
        let mut checked = self.checked.lock().await;
        checked.take_if(|(_, at)| at.elapsed() >= READINESS_INTERVAL);
        if checked.is_none() {
            let mut request = Request::new(tonic::body::Body::empty());
            *request.uri_mut() = http::Uri::from_static("/readyz");
            let channel = Channel::clone(&least_used(&self.watch_channels));
            let answer = timeout(READINESS_TIMEOUT, channel.oneshot(request)).await;
            *checked = Some((
                matches!(answer, Ok(Ok(it)) if it.status().is_success()),
                Instant::now(),
            ));
        }
        matches!(*checked, Some((true, _)))
    }

    async fn ask(
        &self,
        request: Request<tonic::body::Body>,
        read: &WideRead<'_>,
        limit: Option<usize>,
    ) -> Result<Answer, Failure> {
        let channel = least_used(if read.is_watch {
            &self.watch_channels
        } else {
            &self.list_channels
        });
        let response = Channel::clone(&channel).oneshot(request);
        let response = response.await.map_err(|why| {
            Failure::Unreachable(format!("{}: {:#}", self.url, anyhow::Error::new(why)))
        })?;
        let load = load_in(response.headers());
        if let Some(load) = load {
            *self.load.lock() = Some((load, Instant::now()));
        }
        let unsuitable = |why| Err(Failure::Unsuitable(format!("{} {why}", self.url)));
        match response.status() {
            StatusCode::LOOP_DETECTED => Err(Failure::Itself(self.url.clone())),
            StatusCode::MISDIRECTED_REQUEST if load > limit && limit.is_some() => {
                Err(Failure::Busier)
            }
            StatusCode::MISDIRECTED_REQUEST => unsuitable("is an edge too"),
            StatusCode::CONFLICT => {
                unsuitable("takes this collection for other keys: give it the same --prefix")
            }
            _ if load.is_none() && !read.call.may_name_others() => {
                unsuitable("did not answer on behalf of the node")
            }
            StatusCode::OK if read.is_watch && !is_delimited(response.headers()) => {
                unsuitable("is no full cache of 0.7.0 or later")
            }
            StatusCode::TOO_MANY_REQUESTS => Err(Failure::Overloaded((response, channel).into())),
            _ => Ok((response, channel)),
        }
    }
}

fn is_delimited(headers: &HeaderMap) -> bool {
    headers.get(DELIMITED).is_some_and(|it| it == LIMITED)
}

fn least_used(channels: &[Arc<Channel>]) -> Arc<Channel> {
    let channel = channels.iter().min_by_key(|it| Arc::strong_count(it));
    channel.expect("there are several").clone()
}

fn keys_of(read: &Read) -> HeaderValue {
    xxh3_64(read.collection().meaning().as_bytes()).into()
}

fn load_in(headers: &HeaderMap) -> Option<usize> {
    headers.get(LOAD)?.to_str().ok()?.parse().ok()
}

impl<'a> WideRead<'a> {
    pub fn of(call: &'a Call, peer: &'a Peer, request: &'a Parts) -> Self {
        Self {
            request,
            peer,
            call,
            is_watch: matches!(call.read.verb, Verb::Watch { .. }),
            keys: keys_of(&call.read),
            ended: CancellationToken::new(),
            limit: watch::Sender::new(relay::FIRST_WINDOW_BYTES),
        }
    }

    fn upstream_body(&self) -> tonic::body::Body {
        let (connection, mut limit) = (self.peer.connection.clone(), self.limit.subscribe());
        let stopping = stream::once(async move {
            connection.reaches(State::Dismissed).await;
            *relay::STOPPING
        });
        let limits = async_stream::stream! {
            while limit.changed().await.is_ok() {
                let word = limit.borrow_and_update().to_be_bytes();
                yield word;
            }
        };
        let words = stream::select(stopping.take(self.is_watch.into()), limits)
            .take_until(self.ended.clone().cancelled_owned())
            .map(|word| Ok::<_, Infallible>(Bytes::copy_from_slice(&word)));
        tonic::body::Body::new(Body::from_stream(words))
    }

    /// It is built anew, so that nothing else that the client sent speaks with the edge's rights.
    fn upstream_request(
        &self,
        limit: Option<usize>,
        edge: &HeaderValue,
    ) -> Request<tonic::body::Body> {
        let mut request = Request::new(self.upstream_body());
        *request.uri_mut() = self.request.uri.clone();
        let (headers, given) = (request.headers_mut(), &self.request.headers);
        headers.extend(given.get(ACCEPT).map(|accept| (ACCEPT, accept.clone())));
        if self.call.may_gzip {
            headers.insert(ACCEPT_ENCODING, HeaderValue::from_static("gzip"));
        }
        // The full cache goes by it to decide whether a watch may be compressed, and counts its work under it.
        headers.extend(given.get(USER_AGENT).map(|it| (USER_AGENT, it.clone())));
        let flow = self.call.transfer.meter.flow;
        write_flow(headers, flow);
        let name = match self.peer.caller.is_anonymous() {
            true => flow.principal.to_string(),
            false => self.peer.caller.name().to_owned(),
        };
        let name = STANDARD.encode(name).try_into().expect("it is base64");
        headers.insert(ON_BEHALF_OF, name);
        headers.insert(EDGE, edge.clone());
        headers.insert(KEYS, self.keys.clone());
        headers.insert(DELIMITED, HeaderValue::from_static(LIMITED));
        headers.extend(limit.map(|limit| (LOAD, limit.into())));
        request
    }
}

/// A read that an edge has passed on, while this cache serves it.
pub struct PassedOn {
    /// The edge's client, with no rights but those of a node.
    pub caller: Caller,
    api: Arc<HttpApi>,
    /// The cache's [`LOAD`] when it came.
    others: usize,
    limit: Option<usize>,
    /// Whether this very edge has passed it on.
    is_own: bool,
    keys: Option<HeaderValue>,
    byte_limit: Option<relay::Limit>,
}

/// How many [`PassedOn`]s there are.
pub type Load = AtomicUsize;

impl PassedOn {
    /// `None` unless `request` comes from an edge.
    pub fn of(api: &Arc<HttpApi>, peer: &Peer, request: &Parts) -> Option<Self> {
        let name = request.headers.get(ON_BEHALF_OF);
        let name = STANDARD
            .decode(name.filter(|_| peer.caller.may_read())?)
            .ok()?;
        let is_troubled = api.hand_off.resume(Revision(0)) != Resume::Serve;
        Some(Self {
            caller: Caller::new(&String::from_utf8_lossy(&name), []),
            api: api.clone(),
            others: api.passed_on.fetch_add(1, Relaxed) + usize::from(is_troubled) * TROUBLED_LOAD,
            limit: load_in(&request.headers),
            keys: request.headers.get(KEYS).cloned(),
            byte_limit: request.extensions.get().cloned(),
            is_own: request.headers.get(EDGE) == Some(&api.full_caches.name),
        })
    }

    /// The rights for `read`, given that the edge has `rights`.
    pub fn narrow(&self, rights: Rights, read: &Read) -> Result<Rights, Status> {
        if self.keys.as_ref().is_some_and(|keys| keys != keys_of(read)) {
            return Err(Status::other_keys(read.collection()));
        }
        match self.caller.node() {
            Some(_) => authorize(&self.caller, read),
            None => Ok(rights),
        }
    }

    /// The answer, if the edge knows of a cache that is less busy, or is this very process.
    pub fn declined(&self) -> Option<Response<Body>> {
        let mut response = Response::new(Body::empty());
        if self.is_own {
            *response.status_mut() = StatusCode::LOOP_DETECTED;
            return Some(response);
        }
        self.limit.filter(|&limit| self.others > limit)?;
        *response.status_mut() = StatusCode::MISDIRECTED_REQUEST;
        response.headers_mut().insert(LOAD, self.others.into());
        Some(response)
    }

    /// Counts the read for as long as `response` is being sent.
    pub fn answered_by(self, mut response: Response<Body>) -> Response<Body> {
        let is_served = response.status() != StatusCode::MISDIRECTED_REQUEST;
        let load = self.others + usize::from(is_served);
        response.headers_mut().insert(LOAD, load.into());
        if let Some(limit) = self.byte_limit.clone() {
            (response.headers_mut()).insert(DELIMITED, HeaderValue::from_static(LIMITED));
            response.headers_mut().remove(CONTENT_LENGTH);
            response = response.map(|body| relay::send(body, limit));
        }
        response.map(|body| Body::from_stream(body.into_data_stream().inspect(move |_| _ = &self)))
    }
}

impl Drop for PassedOn {
    fn drop(&mut self) {
        self.api.passed_on.fetch_sub(1, Relaxed);
    }
}

impl HttpApi {
    /// Whether `request` is an edge's read. That comes without a tenant's path, since its [`KEYS`] say
    /// more. Edges and full caches of releases that have no such paths therefore work with this one.
    pub(crate) fn names_its_keys(request: &Parts) -> bool {
        request.headers.contains_key(KEYS) && request.headers.contains_key(ON_BEHALF_OF)
    }

    /// If `request` is an edge's, follows what the edge writes to its `body`.
    pub fn listen_to_edge(request: &mut Parts, body: Body) {
        if request.headers.contains_key(ON_BEHALF_OF)
            && let Some(peer) = request.extensions.get::<Peer>()
            && peer.caller.may_read()
        {
            let limit = relay::Limit::follow(body, peer.connection.clone());
            if is_delimited(&request.headers) {
                request.extensions.insert(limit);
            }
        }
    }

    /// Has a full cache answer `read`. `too_wide` is the answer if there is none to ask.
    pub(super) async fn pass_on(
        self: &Arc<Self>,
        read: WideRead<'_>,
        too_wide: Status,
    ) -> Result<Response<Body>, Status> {
        // An edge that was taken for a full cache must not send the read round in circles.
        if self.full_caches.is_empty() || read.request.headers.contains_key(ON_BEHALF_OF) {
            return Err(too_wide);
        }
        let retry_later =
            |why| Status::too_many_requests(why, self.jitter(RETRY_AFTER).as_secs() as u32);
        let seat = read.is_watch.then(|| read.call.admit_watch()).transpose()?;
        let (arrived, under_way) = (Instant::now(), read.ended.clone().drop_guard());
        let answer = loop {
            match self
                .full_caches
                .ask(
                    &read,
                    self.random_share(),
                    &self.metrics.full_cache_failures,
                )
                .await
            {
                Ok(answer) => break answer,
                Err(Failure::Overloaded(answer)) => break *answer,
                Err(Failure::Itself(url)) => {
                    let why = format!("--full-caches names {url}, which leads back to this edge");
                    return Err(retry_later(why));
                }
                Err(Failure::Unreachable(why) | Failure::Unsuitable(why))
                    if arrived.elapsed() >= PATIENCE =>
                {
                    return Err(retry_later(format!("no full cache can answer: {why}")));
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        };
        self.metrics.passed_on.inc();
        let mut response = self.pass_back(answer, &read, seat, arrived, under_way);
        response
            .extensions_mut()
            .insert(tidemark_clients::Forwarded);
        Ok(response)
    }

    /// The answer ends cleanly only if the full cache's did, since only that knows whether the
    /// client can resume. Otherwise the client loses its connection, as it would have without the
    /// edge. A reset of the stream alone would make client-go list again.
    fn pass_back(
        self: &Arc<Self>,
        (response, channel): Answer,
        read: &WideRead<'_>,
        watch_seat: Option<Permit>,
        arrived: Instant,
        under_way: DropGuard,
    ) -> Response<Body> {
        let (mut head, body) = response.into_parts();
        let body = match head.headers.remove(DELIMITED) {
            Some(_) => {
                let window = relay::Window::new(
                    self.full_caches.budget.clone(),
                    read.peer.connection.clone(),
                    self.metrics.stalled_dropped.clone(),
                    Instant::now(),
                );
                relay::receive(Body::new(body), window, read.limit.clone()).left_stream()
            }
            None => (Body::new(body)
                .into_data_stream()
                .map_err(std::io::Error::other))
            .right_stream(),
        };
        for own in [LOAD, DATE, CONTENT_LENGTH] {
            head.headers.remove(own);
        }
        let transfer = &read.call.transfer;
        let connection = transfer.connection.clone();
        let chunks = async_stream::stream! {
            let _in_use = (channel, under_way);
            for await chunk in body {
                let Ok(chunk) = chunk else {
                    sleep_until(arrived + MIN_SILENT_LIFETIME).await;
                    connection.abort();
                    return std::future::pending().await;
                };
                yield Piece::Relayed(chunk);
            }
        };
        transfer.set_class(Class::Bulk);
        let mut response = Response::new(encoding::body(
            OpenTransfer::new(self, transfer).holding(watch_seat),
            false,
            Box::pin(chunks),
        ));
        (*response.status_mut(), *response.headers_mut()) = (head.status, head.headers);
        response
    }
}
