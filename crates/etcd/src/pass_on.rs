//! How a cache, or a member that is not serving, hands an authorized request to another server.

use std::error::Error as _;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use http::uri::PathAndQuery;
use http_body_util::BodyExt;
use prost::Message;
use tidemark_kv::Error;
use tidemark_net::Descriptor;
use tokio::time::Instant;
use tonic::client::Grpc;
use tonic::transport::Channel;
use tonic::{Code, Status, Streaming};
use tonic_prost::{ProstCodec, ProstDecoder};

use crate::acknowledged::{self, HEADER_BYTES};
use crate::backend::{Authority, Backend};
use crate::call::{Call, Headed};
use crate::delivery::{Answer, DELIVERY_TIMEOUT, Delivery, decode, ending_in, only_message};
use crate::grpc::{Reply, ResponseWriter};
use crate::metrics::Kind;
use crate::rights::SecretsGuard;
use crate::route::Route;
use crate::upstream::{Expected, Guard, Lane, Target, Upstream};
use crate::write_error::{WriteError, unreachable};
use crate::{bulk, cut_off};

/// How long a request waits for a server if it cannot wait long: enough to try each member.
const SHORT_DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);
/// What a waiting call holds besides its request: its task, stream and buffers.
const BYTES_PER_WAITING_CALL: usize = 8 << 10;

/// The messages of a stream that lasts. Their errors should go through [`ended_by`].
type Messages<A> = BoxStream<'static, Result<A, Status>>;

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
        let lane = match self.may_wait_for_ever {
            true => Lane::Waiting(&self.peer.caller),
            false => Lane::Shared,
        };
        decode(self.exchange(upstream, lane, path, request).await?)
    }

    /// Makes a unary call, and returns its one message as upstream framed it.
    pub async fn exchange(
        &self,
        upstream: &dyn Upstream,
        lane: Lane<'_>,
        path: &'static str,
        request: impl Message,
    ) -> Result<Vec<u8>, Status> {
        let (answer, _target) = self.deliver(upstream, lane, path, request).await?;
        self.whole_answer(upstream, answer).await
    }

    /// The one message of an `answer` that has begun.
    pub async fn whole_answer(
        &self,
        upstream: &dyn Upstream,
        answer: Answer,
    ) -> Result<Vec<u8>, Status> {
        let framed = only_message(answer, upstream.store_kind()).await?;
        if self.method.kind == Kind::Write {
            (self.front.acknowledged).note(self.front.backend.era(), &framed);
        }
        Ok(framed)
    }

    /// Opens this call's method on `channel`, as a stream that lasts. A server that is cut off from
    /// the store is asked to end it, since it would only stay silent.
    pub async fn stream_upstream<Q: Message + 'static, A: Headed>(
        &self,
        channel: Channel,
        requests: impl Stream<Item = Q> + Send + 'static,
        from_cache: bool,
    ) -> Result<Messages<A>, Status> {
        self.method.passed_on.inc();
        let secrets = self.secrets_guard();
        let target = match &self.front.authority {
            Authority::Upstream(upstream) => upstream.target(Lane::Shared),
            Authority::Local(_) => None,
        };
        let guard = target.ok_or_else(|| unreachable("none answers"))?.guard;
        let expected = match guard.expected() {
            // It writes nothing, and a balancer may never lead it to the trusted process.
            Expected::Run(_) => Expected::Nothing,
            expected => expected,
        };
        let mut request = tonic::Request::new(requests);
        let route = Route {
            needs_leader: true,
            from_cache,
            ..self.onward_route().expecting(expected)
        };
        route.write_to(request.metadata_mut().as_mut());
        let mut client = Grpc::new(channel.clone()).max_decoding_message_size(usize::MAX);
        client.ready().await.map_err(unreachable)?;
        let path = PathAndQuery::from_static(self.method.path);
        let answers = client.streaming(request, path, ProstCodec::default()).await;
        let answers = answers.map_err(ended_by)?.into_inner();
        let checked = guard.check_answer(&channel, None).await;
        checked.map_err(|why| unreachable(why.message()))?;
        Ok(guarded(answers, guard, secrets))
    }

    /// Passes on a request that is answered with a stream that lasts. Keep the target as long as the stream.
    pub async fn subscribe_upstream<A: Headed>(
        &mut self,
        upstream: &dyn Upstream,
        request: impl Message,
    ) -> Result<(Messages<A>, Target), Status> {
        // A server that is cut off from the store would only stay silent.
        (self.route.needs_leader, self.may_wait_for_ever) = (true, true);
        let secrets = self.secrets_guard();
        let delivery = self.deliver(upstream, Lane::Dedicated, self.method.path, request);
        let (answer, target) = delivery.await.map_err(ended_by)?;
        let (head, body) = answer.into_parts();
        let decoder = ProstDecoder::new(Default::default());
        let answers = Streaming::new_response(decoder, body, head.status, None, Some(usize::MAX));
        Ok((guarded(answers, target.guard.clone(), secrets), target))
    }

    /// For a connection upstream that lasts as long as this call. Large reads need none, since
    /// they are few enough for the descriptors that are kept back from clients.
    pub fn descriptor(&self) -> Result<Descriptor, Error> {
        Descriptor::for_client(&self.peer.caller).ok_or(Error::TooManyRequests)
    }

    /// Passes on a request whose answer may be huge, and copies the answer back without parsing it.
    pub async fn pipe(&self, upstream: &dyn Upstream, request: impl Message + 'static) -> Reply {
        let slot = (&self.front.large_reads, self.admit_large_read(0).await?);
        let (writer, response) = self.begin_response(bulk::CHUNK_BYTES);
        let delivery = self.deliver(upstream, Lane::Dedicated, self.method.path, request);
        let ((answer, target), slot) = self.seated(upstream, slot, delivery).await?;
        self.copy_into(writer, (target, slot), upstream, answer);
        Ok(response)
    }

    /// The same for an `answer` that has begun.
    pub fn copy_into(
        &self,
        mut writer: ResponseWriter,
        claim: impl Send + 'static,
        upstream: &dyn Upstream,
        answer: Answer,
    ) {
        let store = upstream.store_kind();
        let (front, is_write) = (self.front.clone(), self.method.kind == Kind::Write);
        tokio::spawn(async move {
            let (mut body, mut start) = (answer.into_body(), Vec::<u8>::new());
            let copy = async {
                while let Some(frame) = body.frame().await {
                    if frame.is_err() && !is_write {
                        writer.refuse();
                    }
                    match frame.map_err(unreachable)?.into_data() {
                        Ok(bytes) => {
                            if is_write && start.len() < HEADER_BYTES {
                                start.extend(bytes.iter().take(HEADER_BYTES));
                                front.acknowledged.note(front.backend.era(), &start);
                            }
                            writer.send(bytes).await?;
                        }
                        Err(last) => return Ok(ending_in(last.trailers_ref(), store)?),
                    }
                }
                Err(ended())
            };
            let outcome = copy.await;
            writer.finish(outcome).await;
            drop(claim);
        });
    }

    /// Sends `request` until some server takes it, and returns the start of that server's answer.
    /// It sends again only when the last attempt is known to have had no effect.
    pub async fn deliver(
        &self,
        upstream: &dyn Upstream,
        lane: Lane<'_>,
        path: &'static str,
        request: impl Message,
    ) -> Result<(Answer, Target), Status> {
        self.method.passed_on.inc();
        // `request` stays until it is answered, because it holds its part of the memory for requests.
        let mut delivery = Delivery::new(upstream, lane, path, &request)?;
        let (mut started, mut memory) = (Instant::now(), None);
        loop {
            let deadline = started + self.delivery_timeout();
            // A member that is starting learns its history between two attempts.
            let route = self.onward_route();
            let failure = match delivery
                .attempt(route, deadline, |it| self.cut_off(it))
                .await
            {
                Ok((answer, target)) => match self.must_include {
                    Some(write) => {
                        return Ok((
                            Box::pin(acknowledged::require(write, answer)).await?,
                            target,
                        ));
                    }
                    None => return Ok((answer, target)),
                },
                Err(failure) => failure,
            };
            let bytes = BYTES_PER_WAITING_CALL + delivery.bytes();
            memory = memory.or_else(|| self.front.unsent_calls.try_admit(self.flow, bytes));
            let wants_refusal = self.route.needs_leader && Error::NoLeader.is(failure.status());
            // Our members take a call that they send away out of its line, and allow for its retry.
            let was_sent_away = self.may_wait_for_ever && Error::Stopped.is(failure.status());
            if was_sent_away {
                started = Instant::now();
            }
            let may_repeat = was_sent_away || matches!(failure, WriteError::NotSent(_));
            if !may_repeat || wants_refusal || memory.is_none() || !self.may_wait(started) {
                return Err(failure.into());
            }
            upstream.find_another().await;
        }
    }

    /// Completes if this call may wait for ever, and the server that has it is cut off from the store.
    async fn cut_off(&self, channel: Channel) -> Status {
        match self.may_wait_for_ever {
            true => Box::pin(cut_off::awaited(&*self.front.backend, channel)).await,
            false => std::future::pending().await,
        }
        unreachable("it is cut off from the store")
    }

    /// A cache that is known to be cut off fails at once, so that its client can try another.
    fn may_wait(&self, started: Instant) -> bool {
        let is_cut_off = self.front.is_cache() && !*self.front.backend.has_leader().borrow();
        !is_cut_off && started.elapsed() < self.delivery_timeout()
    }

    fn delivery_timeout(&self) -> Duration {
        // A cache that has passed the call on sends it again itself, perhaps to a better server.
        let is_repeated = self.front.is_cache() && self.route.position.is_some();
        match self.front.shutdown.is_cancelled() || is_repeated {
            true => SHORT_DELIVERY_TIMEOUT,
            false => DELIVERY_TIMEOUT,
        }
    }

    pub fn onward_route(&self) -> Route {
        Route {
            hops: self.route.hops + 1,
            client: Some(self.flow.principal),
            flow: Some(self.flow),
            from_member: !self.front.is_cache(),
            from_cache: self.chooses_revisions,
            history: match &self.front.authority {
                Authority::Local(store) => store.history_id(),
                Authority::Upstream(_) => self.route.history,
            },
            ..self.route
        }
    }
}

/// Has both guards check each of the `messages` before it is relayed.
fn guarded<A: Headed>(
    messages: Streaming<A>,
    guard: Arc<dyn Guard>,
    secrets: SecretsGuard<impl Backend>,
) -> Messages<A> {
    let secrets = Arc::new(secrets);
    let check = move |mut message: A| {
        let (guard, secrets) = (guard.clone(), secrets.clone());
        async move {
            let checked = guard.check_message(*message.header_mut()).await;
            checked.map_err(|why| unreachable(why.message()))?;
            let revision = message.header_mut().as_ref().map_or(0, |it| it.revision);
            secrets.check(revision).await?;
            Ok(message)
        }
    };
    messages.and_then(check).boxed()
}

/// How to end a client's stream when a stream from [`Call::stream_upstream`] has failed. etcd's
/// client gives a watch up at "no leader", which only one member may have said, so that is reworded.
pub fn ended_by(status: Status) -> Status {
    match status.code() {
        _ if Error::NoLeader.is(&status) => unreachable("it has no leader"),
        // The first two are also tonic's own words for a stream that breaks off, as those of an etcd
        // with TLS do when it stops. Our client has cancelled nothing.
        Code::Unknown | Code::Internal | Code::Cancelled => unreachable(status.message()),
        _ if status.source().is_some() => unreachable(status.message()),
        code => Status::new(code, status.message()),
    }
}

/// The upstream server ended a stream that it should have kept open.
pub fn ended() -> Status {
    unreachable("the stream ended")
}
