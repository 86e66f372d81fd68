//! The stages of a write over HTTP: parse, authorize, queue, read the body, and [`swap`].

mod anonymous;
mod collection;
mod contention;
mod event_lease;
mod reviews;
mod rights;
mod swap;
mod transaction;

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use http::header::{ACCEPT, CONNECTION, CONTENT_TYPE};
use http::request::Parts;
use http::{HeaderValue, Response, Version};
use http_body_util::{BodyExt, Limited};
use tidemark_clients::verb_and_resource;
use tidemark_kube::write::{MAX_BODY_BYTES, MAX_BUDGET, Write};
use tidemark_kube::{Collection, Status};
use tidemark_net::{Peer, Permit, Queue, QueueLimits};
use tokio::time::{Instant, timeout};

pub use self::anonymous::AnonymousWrites;
use self::contention::ContendedKeys;
use self::event_lease::EventLease;
use self::reviews::Review;
use self::rights::WriteRights;
use super::definitions::Attempt;
use super::flow::Client;
use super::rights::Rights;
use super::stages::header;
use super::transfers::Transfer;
use super::{Call, HttpApi};

/// The memory for the writes that are under way. It has room for about 7,000 small ones, which is fewer
/// than the streams of the connection to the store that they share.
const MEMORY_BYTES: usize = 256 << 20;
/// Writes share one connection to the store, first come, first served. So a flood has to wait before
/// that, or a heartbeat would queue behind all of it. See journal/writes-over-http.md.
const IN_FLIGHT: QueueLimits = QueueLimits {
    per_principal: 128,
    per_kind: 512,
    standing_wait: Duration::from_secs(10),
    ..QueueLimits::NONE
};
/// For the few writes that need a large budget. No one client can fill it.
const LARGE_BUDGETS: QueueLimits = QueueLimits {
    seats: MAX_BUDGET + MAX_BUDGET / 4,
    per_principal: MAX_BUDGET,
    standing_wait: TIMEOUT,
    ..QueueLimits::NONE
};
/// The memory that any write counts as.
const BYTES_PER_WRITE: usize = 32 << 10;
/// An object takes about so many times its length, parsed and in its copies.
const COPIES: usize = 8;
/// The longest that the write of one object takes, as in kube-apiserver.
const TIMEOUT: Duration = Duration::from_secs(34);
/// How long a refusal waits for the body, which would otherwise cost the client its connection.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

/// What all writes share.
pub struct Writes {
    memory: Queue,
    large_budgets: Queue,
    in_flight: Queue,
    contended: ContendedKeys,
    event_lease: EventLease,
}

impl Default for Writes {
    fn default() -> Self {
        Self {
            memory: tidemark_etcd::budget(MEMORY_BYTES),
            large_budgets: Queue::new(LARGE_BUDGETS, TIMEOUT..TIMEOUT),
            in_flight: Queue::new(IN_FLIGHT, IN_FLIGHT.standing_wait..IN_FLIGHT.standing_wait),
            contended: ContendedKeys::default(),
            event_lease: EventLease::default(),
        }
    }
}

/// One request. It is parsed again if the collections are redefined before it has changed anything.
struct Request<'a> {
    api: &'a Arc<HttpApi>,
    peer: &'a Peer,
    head: &'a Parts,
    arrived: Instant,
    unread: Option<Body>,
    /// The body, and its place in the memory for writes.
    received: Option<(Bytes, Permit)>,
    /// Set once the operator's policy has let it in.
    admitted: Option<(Arc<Transfer>, Arc<Collection>)>,
    progress: Progress,
}

/// Why a failure would no longer mean that nothing has changed.
#[derive(Default)]
struct Progress {
    /// A transaction has been sent that is not known to have failed.
    is_in_doubt: bool,
    /// Some objects of a collection have been deleted.
    has_done_part: bool,
}

impl HttpApi {
    /// Answers a request that is no GET, with the rights that the peer's certificate gives it.
    pub async fn write(self: &Arc<Self>, peer: &Peer, head: &Parts, body: Body) -> Response<Body> {
        if let Some(review) = Review::of(head) {
            // Boxed, because few requests get here and all would pay for its size.
            let outcome = Box::pin(self.review(review, peer, head, body)).await;
            self.count_unserved(peer, head, &outcome);
            return self.deliver(peer, head, outcome);
        }
        let (verb, _) = verb_and_resource(head);
        self.metrics.tallies.count_request(verb);
        let mut request = Request {
            api: self,
            peer,
            head,
            arrived: Instant::now(),
            unread: Some(body),
            received: None,
            admitted: None,
            progress: Progress::default(),
        };
        let mut attempt = Attempt::first(self);
        let outcome = loop {
            match request.attempt(&attempt).await {
                Err(why) if request.progress.is_in_doubt || request.progress.has_done_part => {
                    break Err(Status::unknown_outcome(&why.message));
                }
                Err(_) if request.has_body() && attempt.repeats(self) => {}
                outcome => {
                    break outcome.map(|response| response.map(|it| request.body_of_answer(it)));
                }
            }
        };
        let code =
            (outcome.as_ref()).map_or_else(|refusal| refusal.code, |it| it.status().as_u16());
        let (transfer, collection) = request.admitted.take().unzip();
        (self.metrics.tallies).count_response(verb, collection.as_deref(), code);
        match transfer {
            Some(transfer) => {
                (transfer.meter).answered(code, outcome.as_ref().err().map(|it| &*it.message))
            }
            None => self.count_unserved(peer, head, &outcome),
        }
        let is_last =
            outcome.is_err() && head.version < Version::HTTP_2 && !request.discard_body().await;
        let mut response = self.deliver(peer, head, outcome);
        if is_last {
            (response.headers_mut()).insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}

impl Request<'_> {
    /// Says whether the body has been read to its end. HTTP/1.1 can take another request only then.
    async fn discard_body(&mut self) -> bool {
        let Some(body) = self.unread.take() else {
            return self.received.is_some();
        };
        let pieces = Limited::new(body, MAX_BODY_BYTES).into_data_stream();
        let reading = timeout(
            DISCARD_TIMEOUT,
            pieces.try_for_each(|_| std::future::ready(Ok(()))),
        );
        matches!(Box::pin(reading).await, Ok(Ok(())))
    }

    /// False once reading it has failed.
    fn has_body(&self) -> bool {
        self.unread.is_some() || self.received.is_some()
    }

    /// A large one keeps its place in the memory for writes until the client has taken it.
    fn body_of_answer(&mut self, bytes: Vec<u8>) -> Body {
        struct Counted(
            Vec<u8>,
            #[expect(dead_code, reason = "it is only held")] Permit,
        );
        impl AsRef<[u8]> for Counted {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        if let Some((transfer, _)) = &self.admitted {
            transfer.meter.sent(bytes.len());
        }
        match self.received.take() {
            Some((_, mut memory)) if bytes.len() > BYTES_PER_WRITE => {
                memory.resize(bytes.capacity());
                Bytes::from_owner(Counted(bytes, memory)).into()
            }
            _ => bytes.into(),
        }
    }

    async fn attempt(&mut self, attempt: &Attempt) -> Result<Response<Vec<u8>>, Status> {
        let (write, rights) = match self.authorize(attempt) {
            Ok(authorized) => authorized,
            Err(refusal) => {
                return Box::pin(self.api.catch_up_for(self.head, attempt, Err(refusal))).await;
            }
        };
        let call = self.call(&write, attempt)?;
        let (arrived, asked) = (self.arrived, write.timeout.unwrap_or(Duration::MAX));
        let left_of = |time: Duration| time.saturating_sub(arrived.elapsed());
        let time_to_begin = asked.min(TIMEOUT);
        // A collection of any size is to go, so each of its steps has that limit instead.
        let time_to_end = match write.list_query {
            Some(_) => asked,
            None => time_to_begin,
        };
        let admitting = async {
            if let Some(body) = self.unread.take() {
                let too_large =
                    || Status::too_large(format!("a body may have at most {MAX_BODY_BYTES} bytes"));
                let (body, mut memory) = receive(&call, body, MAX_BODY_BYTES, too_large).await?;
                call.transfer.meter.charge(tidemark_net::Usage {
                    received: body.len(),
                    ..Default::default()
                });
                memory.resize(memory_for(body.len()));
                self.received = Some((body, memory));
            }
            call.wait_for_definitions().await?;
            wait_in(&call.api.writes.in_flight, &call, 1).await
        };
        let seat = within(&call, left_of(time_to_begin), admitting).await?;
        let writing = async {
            let (body, memory) = self.received.as_mut().expect("it has a body");
            let body = (body.clone(), memory);
            let swapping = async {
                if write.list_query.is_none() {
                    return swap::run(&call, write, rights, body, &mut self.progress.is_in_doubt)
                        .await;
                }
                // Boxed, because few writes get here and all would pay for its size.
                let (request, progress) = ((self.peer, self.head), &mut self.progress);
                Box::pin(collection::delete(
                    &call,
                    request,
                    (write, rights),
                    body,
                    progress,
                ))
                .await
            };
            tokio::select! {
                biased;
                never = hold_until_moved(&call, seat) => match never {},
                outcome = swapping => outcome,
            }
        };
        within(&call, left_of(time_to_end), writing).await
    }

    fn authorize(&self, attempt: &Attempt) -> Result<(Write, WriteRights), Status> {
        let Self {
            api, peer, head, ..
        } = *self;
        let mut write = Write::parse(
            &attempt.definitions.catalog,
            head.method.as_str(),
            head.uri.path(),
            head.uri.query().unwrap_or(""),
            header(head, ACCEPT),
            header(head, CONTENT_TYPE),
        )?;
        if peer.caller.is_anonymous()
            && let Some(why) = api.settings.anonymous_writes.refusal(peer, head)
        {
            return Err(Status::forbidden(&write.collection, why));
        }
        let rights = WriteRights::of(&peer.caller, &write)?;
        write.is_limited_to_status = rights.are_limited_to_status();
        Ok((write, rights))
    }

    fn call(&mut self, write: &Write, attempt: &Attempt) -> Result<Call, Status> {
        let (
            Self {
                api, peer, head, ..
            },
            read,
        ) = (&*self, write.as_read());
        let transfer = match &self.admitted {
            Some((transfer, _)) => transfer.clone(),
            None => {
                let meter = api.meter(peer, Client::of(peer, None, head), &read, head)?;
                Transfer::new(meter, peer.connection.clone())
            }
        };
        self.admitted = Some((transfer.clone(), write.collection.clone()));
        Ok(Call {
            api: self.api.clone(),
            read,
            definitions: attempt.definitions.clone(),
            source: self.api.source.clone(),
            transfer,
            viewed: self.arrived.into(),
            may_gzip: false,
            rights: Rights::Selection,
            withdrawn: None,
            seat: None,
            server_timeout: None.into(),
        })
    }
}

/// Gives `step` up once `time` has passed.
fn within<T>(
    call: &Call,
    time: Duration,
    step: impl Future<Output = Result<T, Status>>,
) -> impl Future<Output = Result<T, Status>> {
    let too_late = move |_| Err(call.retry_later("the request has run out of time"));
    timeout(time, step).map(move |outcome| outcome.unwrap_or_else(too_late))
}

/// A write that waits at a member which the cache has left must not hold up new ones.
async fn hold_until_moved(call: &Call, seat: Permit) -> std::convert::Infallible {
    if let Some(mirror) = call.api.store.mirror() {
        tidemark_etcd::Upstream::moved(mirror).await;
        drop(seat);
    }
    std::future::pending().await
}

/// Waits in the fair queue for the memory that the write takes, and reads its body.
/// A client that stops sending holds little, whatever it has announced.
async fn receive(
    call: &Call,
    body: Body,
    max_bytes: usize,
    too_large: fn() -> Status,
) -> Result<(Bytes, Permit), Status> {
    let length = body.size_hint().exact().unwrap_or(max_bytes as u64);
    if length > max_bytes as u64 {
        return Err(too_large());
    }
    let queue = &call.api.writes.memory;
    let (mut memory, mut pieces) = (
        wait_in(queue, call, memory_for(0)).await?,
        body.into_data_stream(),
    );
    let broke_off = |why| Status::bad_request(format!("the body broke off: {why}"));
    let mut body = Vec::new();
    while let Some(piece) = pieces.try_next().await.map_err(broke_off)? {
        let received = body.len() + piece.len();
        if received > max_bytes {
            return Err(too_large());
        } else if (body.len()..received).contains(&BYTES_PER_WRITE) {
            // It waits once, for all the rest. Bodies that each held a part could block one another.
            drop(memory);
            memory = wait_in(queue, call, BYTES_PER_WRITE + length as usize).await?;
        }
        body.extend_from_slice(&piece);
    }
    Ok((body.into(), memory))
}

async fn wait_in(queue: &Queue, call: &Call, seats: usize) -> Result<Permit, Status> {
    let (meter, began) = (&call.transfer.meter, Instant::now());
    let queueing = async {
        (queue.admit(meter.flow, seats, 0).await).or(Err("too many writes are under way"))
    };
    let permit = call.hold(queueing).await;
    meter.waited(began.elapsed());
    permit
}

fn memory_for(object_bytes: usize) -> usize {
    BYTES_PER_WRITE + COPIES * object_bytes
}
