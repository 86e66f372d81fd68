//! How a cache, or a member that is not serving, hands an authorized request to another server.

use std::error::Error as _;
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use http::HeaderMap;
use http::uri::PathAndQuery;
use http_body_util::BodyExt;
use prost::Message;
use tidemark_kv::Error;
use tidemark_net::Descriptor;
use tokio::time::{Instant, timeout};
use tonic::client::Grpc;
use tonic::transport::Channel;
use tonic::{Code, Status, Streaming};
use tonic_prost::{ProstCodec, ProstDecoder};
use tower::ServiceExt;

use crate::acknowledged::{self, HEADER_BYTES};
use crate::backend::{Authority, Backend, Upstream};
use crate::call::Call;
use crate::grpc::{self, Reply, ResponseWriter};
use crate::metrics::Kind;
use crate::revocable::RevocableBody;
use crate::route::{self, Route};
use crate::{budget, bulk, cut_off, stray, unsent};

/// How long a request may wait for some server to take it.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// The same in a process that is stopping: enough to try each member.
const LAST_DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the first attempt may wait for a connection. Each further one waits twice as long.
const FIRST_DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// What a waiting call holds besides its request: its task, stream and buffers.
const BYTES_PER_WAITING_CALL: usize = 8 << 10;
/// How many connections to wrong servers a call keeps open, so that a balancer which counts
/// connections chooses another server.
const MAX_MISLED: usize = 16;
/// After so long with such servers, a small call takes the connection for probes.
const MISLED_TIMEOUT: Duration = Duration::from_millis(500);

/// Which connection a call takes.
#[derive(Clone, Copy, PartialEq)]
enum Lane {
    Shared,
    Dedicated,
}

fn decode<A: Message + Default>(framed: Vec<u8>) -> Result<A, Status> {
    A::decode(Bytes::from(framed).slice(grpc::PREFIX_BYTES..)).map_err(|error| {
        Status::internal(format!("tidemark: upstream's answer is malformed: {error}"))
    })
}

impl<B: Backend> Call<B> {
    /// Makes a unary call on the shared connection.
    pub async fn ask_upstream<Q, A>(
        &self,
        upstream: &dyn Upstream,
        path: &'static str,
        request: Q,
    ) -> Result<A, Status>
    where
        Q: Message + 'static,
        A: Message + Default + 'static,
    {
        decode(self.exchange(upstream, path, request).await?)
    }

    /// Makes one attempt at this call's own method, as a unary call on `channel`, to the server of `run`.
    pub async fn ask_once<A: Message + Default>(
        &self,
        (channel, run): (Channel, u64),
        path: &'static str,
        request: impl Message,
    ) -> Result<A, Status> {
        let mut framed = Vec::new();
        grpc::put_message(&mut framed, &request)?;
        let body = RevocableBody::new(framed.into());
        let answer = self.send_once(channel, run, path, body).await?;
        decode(self.only_message(answer).await?)
    }

    /// Like [`Call::ask_upstream`] for this call's own method, with the answer left as upstream framed it.
    pub async fn ask_upstream_framed(
        &self,
        upstream: &dyn Upstream,
        request: impl Message,
    ) -> Result<Vec<u8>, Status> {
        self.exchange(upstream, self.method.path, request).await
    }

    async fn exchange(
        &self,
        upstream: &dyn Upstream,
        path: &'static str,
        request: impl Message,
    ) -> Result<Vec<u8>, Status> {
        let (answer, _channel) = self.deliver(upstream, Lane::Shared, path, request).await?;
        self.only_message(answer).await
    }

    /// Returns exactly one framed message. It is a copy, as a slice would pin the receive buffer.
    async fn only_message(
        &self,
        answer: http::Response<tonic::body::Body>,
    ) -> Result<Vec<u8>, Status> {
        let body = answer.into_body().collect().await.map_err(unreachable)?;
        body.trailers()
            .and_then(outcome_in)
            .unwrap_or_else(|| Err(ended()))?;
        let framed = Vec::from(body.to_bytes());
        if self.method.kind == Kind::Write {
            (self.front.acknowledged).note(self.front.backend.era(), &framed);
        }
        match framed.split_first_chunk::<{ grpc::PREFIX_BYTES }>() {
            Some(([0, length @ ..], message))
                if u32::from_be_bytes(*length) as usize == message.len() =>
            {
                Ok(framed)
            }
            _ => Err(Status::internal(
                "tidemark: upstream's answer is not one message",
            )),
        }
    }

    /// Opens this call's method on `channel`, as a stream that lasts. A server that is cut off from
    /// the store is asked to end it, since it would only stay silent. Errors that come later should
    /// go through [`ended_by`].
    pub async fn stream_upstream<Q, A>(
        &self,
        channel: Channel,
        requests: impl Stream<Item = Q> + Send + 'static,
    ) -> Result<Streaming<A>, Status>
    where
        Q: Message + 'static,
        A: Message + Default + 'static,
    {
        self.method.passed_on.inc();
        let mut request = tonic::Request::new(requests);
        // It names no run: it writes nothing, and a balancer may never lead it to the trusted server.
        let route = Route {
            needs_leader: true,
            ..self.onward_route(0)
        };
        route.write_to(request.metadata_mut().as_mut());
        let mut client = Grpc::new(channel.clone()).max_decoding_message_size(usize::MAX);
        client.ready().await.map_err(unreachable)?;
        let path = PathAndQuery::from_static(self.method.path);
        let answers = client.streaming(request, path, ProstCodec::default()).await;
        let answers = answers.map_err(ended_by)?.into_inner();
        if let Authority::Upstream(upstream) = &self.front.authority {
            upstream.check_origin(&channel, None).await?;
        }
        Ok(answers)
    }

    /// Passes on a request that is answered with a stream that lasts. Keep the channel as long as the
    /// stream. Errors that come later should go through [`ended_by`].
    pub async fn subscribe_upstream<A: Message + Default + 'static>(
        &mut self,
        upstream: &dyn Upstream,
        request: impl Message,
    ) -> Result<(Streaming<A>, Channel), Status> {
        // A server that is cut off from the store would only stay silent.
        (self.route.needs_leader, self.may_wait_for_ever) = (true, true);
        let delivery = self.deliver(upstream, Lane::Dedicated, self.method.path, request);
        let (answer, channel) = delivery.await.map_err(ended_by)?;
        let (head, body) = answer.into_parts();
        let decoder = ProstDecoder::new(Default::default());
        let answers = Streaming::new_response(decoder, body, head.status, None, Some(usize::MAX));
        Ok((answers, channel))
    }

    /// For a connection upstream that lasts as long as this call. Large reads need none, since
    /// they are few enough for the descriptors that are kept back from clients.
    pub fn descriptor(&self) -> Result<Descriptor, Error> {
        Descriptor::for_client(&self.peer.caller).ok_or(Error::TooManyRequests)
    }

    /// Passes on a request whose answer may be huge, and copies the answer back without parsing it.
    pub async fn pipe(&self, upstream: &dyn Upstream, request: impl Message + 'static) -> Reply {
        let slot = self.front.large_reads.take(&self.peer, 1).await?;
        let (writer, response) = self.begin_response(bulk::CHUNK_BYTES);
        self.pipe_into(writer, slot, upstream, request).await?;
        Ok(response)
    }

    /// Starts a task that copies upstream's answer to `writer`, and holds `claim` until it is done.
    pub async fn pipe_into(
        &self,
        mut writer: ResponseWriter,
        claim: impl Send + 'static,
        upstream: &dyn Upstream,
        request: impl Message + 'static,
    ) -> Result<(), Status> {
        let (answer, channel) = self
            .deliver(upstream, Lane::Dedicated, self.method.path, request)
            .await?;
        let connection = self.peer.connection.clone();
        let (front, is_write) = (self.front.clone(), self.method.kind == Kind::Write);
        tokio::spawn(async move {
            let (mut body, mut start) = (answer.into_body(), Vec::<u8>::new());
            let copy = async {
                while let Some(frame) = body.frame().await {
                    // Upstream was lost, perhaps in the middle of a message. Sending a status there
                    // would read as an internal error, which clients do not retry. They do retry
                    // when the connection breaks.
                    let frame = frame.inspect_err(|_| connection.abort());
                    match frame.map_err(unreachable)?.into_data() {
                        Ok(bytes) => {
                            if is_write && start.len() < HEADER_BYTES {
                                start.extend(bytes.iter().take(HEADER_BYTES));
                                front.acknowledged.note(front.backend.era(), &start);
                            }
                            writer.send(bytes).await?;
                        }
                        Err(last) => {
                            return last
                                .trailers_ref()
                                .and_then(outcome_in)
                                .unwrap_or_else(|| Err(ended()));
                        }
                    }
                }
                Err(ended())
            };
            let outcome = copy.await;
            writer.finish(outcome).await;
            drop((channel, claim));
        });
        Ok(())
    }

    /// Sends `request` until some server takes it, and returns the start of that server's answer.
    /// It sends again only when the last attempt is known to have had no effect.
    ///
    /// Keep the channel until the answer ends. hyper takes a connection with one stream and no
    /// handle for idle, and stops the pings that would notice a frozen server.
    async fn deliver(
        &self,
        upstream: &dyn Upstream,
        lane: Lane,
        path: &'static str,
        request: impl Message,
    ) -> Result<(http::Response<tonic::body::Body>, Channel), Status> {
        self.method.passed_on.inc();
        let mut framed = Vec::new();
        grpc::put_message(&mut framed, &request)?;
        // `request` stays until it is answered, because it holds its part of the memory for requests.
        let (framed, mut started, mut memory) = (Bytes::from(framed), Instant::now(), None);
        let mut dial_timeout = FIRST_DIAL_TIMEOUT;
        let (mut misled, mut vouched) = (Vec::new(), None);
        let (mut waiting, mut has_asked_again) = (None, false);
        loop {
            let redials = upstream.redials();
            let is_replaced = upstream.test_for_replacement();
            let was_vouched_for = vouched.is_some();
            let is_stuck = !misled.is_empty() && started.elapsed() > MISLED_TIMEOUT;
            if lane == Lane::Shared && self.may_wait_for_ever && !was_vouched_for {
                waiting = upstream.waiting_connection(&self.peer.caller);
            }
            let (channel, run) = if let Some(server) = vouched.take() {
                server
            } else if let Some(connection) = &waiting {
                (connection.channel.clone(), upstream.trusted_run())
            } else if lane == Lane::Dedicated {
                (upstream.dedicated_channel(), upstream.trusted_run())
            } else if is_stuck
                && !self.may_wait_for_ever
                && let Some(probed) = upstream.probed_channel()
            {
                // The last resort, since clients' calls can hold up the probes.
                (probed, upstream.trusted_run())
            } else {
                (upstream.channel(), upstream.trusted_run())
            };
            let body = RevocableBody::new(framed.clone());
            let sending = async {
                // A stray etcd would leave a call that waits with no answer that could be checked.
                if self.may_wait_for_ever {
                    let origin = upstream.check_origin(&channel, None).await;
                    origin.map_err(|why| unsent::not_serving(why.message()))?;
                }
                (self.send_once(channel.clone(), run, path, body.clone())).await
            };
            let left = self.delivery_timeout().saturating_sub(started.elapsed());
            let patience = dial_timeout.min(left.max(FIRST_DIAL_TIMEOUT));
            let outcome = body.clone().unless_unsent_after(patience, sending).await;
            // A proxy may have held the request until a stray had taken that server's place.
            let is_in_doubt = is_replaced.is_some_and(|test| test());
            // etcd answers a second Lock or Campaign with the first one's key, if that holds the lock.
            let is_withheld = matches!(&outcome, Some(Err(why)) if stray::is_withheld_answer(why));
            let was_granted = is_withheld || matches!(outcome, Some(Ok(_)));
            // Behind a balancer, the probes may not notice that the call's member is stopping.
            let may_be_stopping = is_withheld && !self.front.backend.names_history();
            let asks_again = self.may_wait_for_ever
                && was_granted
                && (is_in_doubt || may_be_stopping && !has_asked_again);
            has_asked_again |= asks_again;
            let failure = match outcome {
                Some(Ok(_)) if is_in_doubt => unreachable("it may have been restarted"),
                Some(Err(refusal)) if is_in_doubt && !unsent::had_no_effect(&refusal) => {
                    unreachable("it may have been restarted")
                }
                Some(Ok(answer)) => return Ok((answer, channel)),
                Some(Err(failure)) => failure,
                None => {
                    dial_timeout *= 2;
                    unsent::no_connection()
                }
            };
            // A balancer has led this connection to another server than the one for probes.
            let is_misled = unsent::is_other_run(&failure);
            if is_misled && !was_vouched_for {
                let vouching = upstream.vouch_for(channel.clone());
                match timeout(patience, vouching).await {
                    Ok(run) => vouched = run.map(|run| (channel.clone(), run)),
                    Err(_) => dial_timeout *= 2,
                }
            }
            if let Some(connection) = &waiting
                && vouched.is_none()
                && failure.code() == Code::Unavailable
            {
                connection.retire();
            }
            if is_misled && vouched.is_none() {
                if lane == Lane::Shared && waiting.is_none() {
                    upstream.redial(redials);
                }
                if misled.len() < MAX_MISLED {
                    misled.push(channel);
                }
            }
            let bytes = BYTES_PER_WAITING_CALL + framed.len();
            memory = memory.or_else(|| self.front.unsent_calls.try_take(&self.peer, bytes));
            let wants_refusal = self.route.needs_leader && Error::NoLeader.is(&failure);
            // Our members take a call that they send away out of its line, and allow for its retry.
            let was_sent_away = self.may_wait_for_ever
                && Error::Stopped.is(&failure)
                && self.front.backend.names_history();
            if was_sent_away || asks_again {
                started = Instant::now();
            }
            if !(was_sent_away || asks_again || unsent::had_no_effect(&failure))
                || wants_refusal
                || memory.is_none()
                || !self.may_wait(started)
            {
                return Err(from_upstream(failure));
            }
            if vouched.is_none() {
                upstream.find_another().await;
            }
        }
    }

    async fn send_once(
        &self,
        channel: Channel,
        run: u64,
        path: &'static str,
        body: RevocableBody,
    ) -> Result<http::Response<tonic::body::Body>, Status> {
        let mut request = http::Request::post(path)
            .version(http::Version::HTTP_2)
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            .body(tonic::body::Body::new(body))
            .expect("the path is a constant");
        if let Authority::Upstream(upstream) = &self.front.authority {
            let others = upstream.proven_runs().into_iter().filter(|&it| it != run);
            route::allow_runs(request.headers_mut(), others);
        }
        self.onward_route(run).write_to(request.headers_mut());
        let answer = match self.may_wait_for_ever {
            false => channel.clone().oneshot(request).await,
            true => tokio::select! {
                biased;
                answer = channel.clone().oneshot(request) => answer,
                () = Box::pin(cut_off::awaited(&*self.front.backend, channel.clone())) => {
                    return Err(unreachable("it is cut off from the store"));
                }
            },
        };
        let answer = answer.map_err(|error| Status::from_error(error.into()))?;
        let outcome = match Status::from_header_map(answer.headers()) {
            Some(refusal) if refusal.code() != Code::Ok => Err(refusal),
            _ if answer.status() == http::StatusCode::NOT_FOUND => Err(Status::unimplemented(
                format!("tidemark: the upstream server does not serve {path}"),
            )),
            _ => Ok(answer),
        };
        let answer = match &self.front.authority {
            // etcd and releases before 0.5.0 name no run, so a stray would have taken the call too.
            Authority::Upstream(upstream) if run == 0 || upstream.is_etcd() => {
                Box::pin(stray::screen(&**upstream, &channel, outcome)).await?
            }
            _ => outcome?,
        };
        match self.must_include {
            Some(write) => Box::pin(acknowledged::require(write, answer)).await,
            None => Ok(answer),
        }
    }

    /// A cache that is known to be cut off fails at once, so that its client can try another.
    fn may_wait(&self, started: Instant) -> bool {
        let is_cut_off = self.front.is_cache() && !*self.front.backend.has_leader().borrow();
        !is_cut_off && started.elapsed() < self.delivery_timeout()
    }

    fn delivery_timeout(&self) -> Duration {
        match self.front.shutdown.is_cancelled() {
            true => LAST_DELIVERY_TIMEOUT,
            false => DELIVERY_TIMEOUT,
        }
    }

    fn onward_route(&self, run: u64) -> Route {
        Route {
            hops: self.route.hops + 1,
            run,
            client: Some(budget::client_number(&self.peer)),
            from_member: !self.front.is_cache(),
            history: match &self.front.authority {
                Authority::Local(store) => store.history_id(),
                Authority::Upstream(_) => self.route.history,
            },
            ..self.route
        }
    }
}

fn outcome_in(headers: &HeaderMap) -> Option<Result<(), Status>> {
    let status = Status::from_header_map(headers)?;
    Some(if status.code() == Code::Ok {
        Ok(())
    } else {
        Err(from_upstream(status))
    })
}

/// Keeps what the upstream server said, and turns a broken connection into the code on which
/// clients retry reads and resume watches.
fn from_upstream(status: Status) -> Status {
    match status.source() {
        Some(_) => unreachable(status.message()),
        None => Status::new(status.code(), status.message()),
    }
}

/// How to end a client's stream when a stream from [`Call::stream_upstream`] has failed. etcd's
/// client gives a watch up at "no leader", which only one member may have said, so that is reworded.
pub fn ended_by(status: Status) -> Status {
    match status.code() {
        _ if Error::NoLeader.is(&status) => unreachable("it has no leader"),
        // The first two are also tonic's own words for a stream that breaks off, as those of an etcd
        // with TLS do when it stops. Our client has cancelled nothing.
        Code::Unknown | Code::Internal | Code::Cancelled => unreachable(status.message()),
        _ => from_upstream(status),
    }
}

/// The upstream server ended a stream that it should have kept open.
pub fn ended() -> Status {
    unreachable("the stream ended")
}

fn unreachable(cause: impl std::fmt::Display) -> Status {
    Status::unavailable(format!("tidemark: lost the upstream server: {cause}"))
}
