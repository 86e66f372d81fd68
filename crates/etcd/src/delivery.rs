//! The attempts to get one call to a server that takes it.

use std::time::Duration;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, StatusCode};
use http_body_util::BodyExt;
use prost::Message;
use tidemark_kv::StoreKind;
use tokio::time::Instant;
use tonic::body::Body;
use tonic::transport::Channel;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::acknowledged::peek;
use crate::grpc;
use crate::revocable::RevocableBody;
use crate::route::Route;
use crate::upstream::{Lane, Target, Upstream};
use crate::write_error::{WriteError, is_other_history, unreachable};

/// How long a call may wait for some server to take it.
pub const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the first attempt may wait for a connection. Each further one waits twice as long.
const FIRST_DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// How many connections to wrong servers a call keeps open, so that a balancer which counts
/// connections chooses another server.
const MAX_MISLED: usize = 16;
/// After so long with such servers, a small call takes the connection for probes.
const MISLED_TIMEOUT: Duration = Duration::from_millis(500);

/// See [`was_answered`].
const ANSWERED: &str = "tidemark-answered";

/// The start of an answer that is no refusal.
pub type Answer = http::Response<Body>;

pub struct Delivery<'a> {
    upstream: &'a dyn Upstream,
    lane: Lane<'a>,
    path: &'static str,
    framed: Bytes,
    began: Instant,
    dial_timeout: Duration,
    /// The connections that a balancer has led to a server with another history.
    misled: Vec<Channel>,
}

impl<'a> Delivery<'a> {
    pub fn new(
        upstream: &'a dyn Upstream,
        lane: Lane<'a>,
        path: &'static str,
        request: &impl Message,
    ) -> Result<Self, WriteError> {
        Self::of_stream(upstream, lane, path, std::slice::from_ref(request))
    }

    /// A call that sends all of `requests`, and then closes its side.
    pub fn of_stream(
        upstream: &'a dyn Upstream,
        lane: Lane<'a>,
        path: &'static str,
        requests: &[impl Message],
    ) -> Result<Self, WriteError> {
        let mut framed = Vec::new();
        for request in requests {
            grpc::put_message(&mut framed, request).map_err(WriteError::Refused)?;
        }
        Ok(Self {
            upstream,
            lane,
            path,
            framed: framed.into(),
            began: Instant::now(),
            dial_timeout: FIRST_DIAL_TIMEOUT,
            misled: Vec::new(),
        })
    }

    /// The size of the request.
    pub fn bytes(&self) -> usize {
        self.framed.len()
    }

    /// Sends the call once. It waits for a connection until about `deadline`, and for the answer until
    /// the future that `give_up` makes of the connection completes.
    pub async fn attempt<F: Future<Output = Status>>(
        &mut self,
        route: Route,
        deadline: Instant,
        give_up: impl FnOnce(Channel) -> F,
    ) -> Result<(Answer, Target), WriteError> {
        let target = self.next_target().ok_or_else(no_server)?;
        // etcd may have been replaced since the call was checked, or since the last attempt.
        if route.names_revision && !self.upstream.trusts_revisions() {
            return Err(WriteError::unsent("it may have been restored"));
        }
        let body = RevocableBody::new(self.framed.clone());
        let left = deadline.saturating_duration_since(Instant::now());
        let patience = self.dial_timeout.min(left.max(FIRST_DIAL_TIMEOUT));
        let sending = self.send(
            &target,
            route,
            body.clone(),
            give_up(target.channel.clone()),
        );
        let failure = match body.unless_unsent_after(patience, sending).await {
            Some(Ok(answer)) => return Ok((answer, target)),
            // A balancer may lead the next connection to a server that takes it.
            Some(Err(failure @ WriteError::NotSent(_))) if matches!(self.lane, Lane::Shared) => {
                self.upstream.redial(&target);
                failure
            }
            Some(Err(failure)) => failure,
            None => {
                self.dial_timeout *= 2;
                WriteError::unsent("no connection was made in time")
            }
        };
        self.avoid(target, failure.status());
        Err(failure)
    }

    fn next_target(&self) -> Option<Target> {
        let is_stuck = !self.misled.is_empty() && self.began.elapsed() > MISLED_TIMEOUT;
        // The last resort, since clients' calls can hold up the probes.
        let probed = (is_stuck && matches!(self.lane, Lane::Shared))
            .then(|| self.upstream.target(Lane::Probes));
        probed.flatten().or_else(|| self.upstream.target(self.lane))
    }

    /// Keeps later attempts off the server that `target` has led to.
    fn avoid(&mut self, target: Target, failure: &Status) {
        if let Some(connection) = &target.waiting
            && failure.code() == Code::Unavailable
        {
            connection.retire();
        }
        if is_other_history(failure) && self.misled.len() < MAX_MISLED {
            self.misled.push(target.channel);
        }
    }

    async fn send(
        &self,
        Target { channel, guard, .. }: &Target,
        route: Route,
        body: RevocableBody,
        given_up: impl Future<Output = Status>,
    ) -> Result<Answer, WriteError> {
        // A stray etcd would leave a stream with no answer that could be checked.
        if route.needs_leader && matches!(self.lane, Lane::Dedicated) {
            let checked = guard.check_answer(channel, None).await;
            checked.map_err(|why| WriteError::unsent(why.message()))?;
        }
        let mut request = http::Request::post(self.path)
            .version(http::Version::HTTP_2)
            .header(CONTENT_TYPE, "application/grpc")
            .header("te", "trailers")
            .body(Body::new(body.clone()))
            .expect("the path is a constant");
        route
            .expecting(guard.expected())
            .write_to(request.headers_mut());
        let answer = tokio::select! {
            biased;
            answer = channel.clone().oneshot(request) => answer,
            why = given_up => return Err(WriteError::Unknown(why)),
        };
        let answer = answer.map_err(|error| {
            WriteError::of_connection(Status::from_error(error.into()), !body.revoke())
        })?;
        let (header, outcome) = match refusal_in(answer.headers(), self.upstream.store_kind()) {
            // Those say nothing about the data, so it does not matter who has given them.
            Some(failure @ WriteError::NotSent(_)) => return Err(failure),
            Some(failure) if failure.status().code() == Code::Unavailable => return Err(failure),
            Some(refusal) => (None, Err(refusal)),
            None if !is_grpc(&answer) => {
                return Err(WriteError::of_page(answer.status(), self.path));
            }
            None => {
                let (header, answer) = peek(answer).await;
                (header.filter(|it| it.cluster_id != 0), Ok(answer))
            }
        };
        guard.check_answer(channel, header).await.map_err(|why| {
            let why = why.message();
            let mut failure = unreachable(format_args!("{why}, so its answer is withheld"));
            if header.is_some() {
                failure.metadata_mut().insert(ANSWERED, 1.into());
            }
            WriteError::Unknown(failure)
        })?;
        outcome
    }
}

/// Whether a call of unknown outcome is over: it may have taken effect, but cannot do so later.
pub fn was_answered(failure: &Status) -> bool {
    failure.metadata().contains_key(ANSWERED)
}

pub fn no_server() -> WriteError {
    WriteError::unsent("none has shown that it has this cache's history")
}

fn is_grpc(answer: &Answer) -> bool {
    let content_type = answer.headers().get(CONTENT_TYPE);
    answer.status() == StatusCode::OK
        && content_type.is_some_and(|it| it.as_bytes().starts_with(b"application/grpc"))
}

fn refusal_in(headers: &HeaderMap, store: StoreKind) -> Option<WriteError> {
    let refusal = Status::from_header_map(headers).filter(|it| it.code() != Code::Ok)?;
    Some(WriteError::of_answer(&refusal, store))
}

/// How an answer with these `trailers` has ended.
pub fn ending_in(trailers: Option<&HeaderMap>, store: StoreKind) -> Result<(), WriteError> {
    match trailers.filter(|it| it.contains_key(Status::GRPC_STATUS)) {
        Some(trailers) => refusal_in(trailers, store).map_or(Ok(()), Err),
        None => Err(WriteError::Unknown(unreachable("the stream ended"))),
    }
}

/// Returns exactly one framed message. It is a copy, as a slice would pin the receive buffer.
pub async fn only_message(answer: Answer, store: StoreKind) -> Result<Vec<u8>, WriteError> {
    let body = answer.into_body().collect().await;
    let body = body.map_err(|cause| WriteError::Unknown(unreachable(cause)))?;
    ending_in(body.trailers(), store)?;
    let framed = Vec::from(body.to_bytes());
    match framed.split_first_chunk::<{ grpc::PREFIX_BYTES }>() {
        Some(([0, length @ ..], message))
            if u32::from_be_bytes(*length) as usize == message.len() =>
        {
            Ok(framed)
        }
        _ => Err(WriteError::Unknown(Status::internal(
            "tidemark: upstream's answer is not one message",
        ))),
    }
}

pub fn decode<A: Message + Default>(framed: Vec<u8>) -> Result<A, Status> {
    A::decode(Bytes::from(framed).slice(grpc::PREFIX_BYTES..)).map_err(malformed)
}

/// The whole messages of a streamed answer, whatever status it ends with.
pub async fn all_messages<A: Message + Default>(answer: Answer) -> Result<Vec<A>, Status> {
    let body = answer.into_body().collect().await.map_err(unreachable)?;
    let (framed, mut messages) = (body.to_bytes(), Vec::new());
    let mut rest = &framed[..];
    while let Some(([0, length @ ..], after)) = rest.split_first_chunk::<{ grpc::PREFIX_BYTES }>()
        && let Some((message, after)) = after.split_at_checked(u32::from_be_bytes(*length) as usize)
    {
        messages.push(A::decode(message).map_err(malformed)?);
        rest = after;
    }
    Ok(messages)
}

fn malformed(error: prost::DecodeError) -> Status {
    Status::internal(format!("tidemark: upstream's answer is malformed: {error}"))
}
