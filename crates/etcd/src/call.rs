//! One gRPC call: who made it, and the ways to answer it.

use std::sync::Arc;

use axum::body::Body;
use http::header::USER_AGENT;
use http::request::Parts;
use http::{Request, Uri};
use prost::Message;
use tidemark_history::KeyRange;
use tidemark_kv::Error;
use tidemark_kv::validate::MAX_REQUEST_BYTES;
use tidemark_net::{
    FlowId, Meter, Peer, Permit, Policy, Priority, Queue, RequestInfo, Usage, not_serving,
    not_taken, threads,
};
use tidemark_proto::{etcdserverpb as pb, v3electionpb, v3lockpb};
use tokio::runtime::Handle;
use tokio::time::Instant;
use tonic::Status;

use crate::access::Footprint;
use crate::acknowledged::Write;
use crate::backend::{Authority, Backend, Store};
use crate::front::Front;
use crate::grpc::{self, EarlyHead, Head, Reply, RequestReader, ResponseWriter};
use crate::leaderless::DirectWrite;
use crate::metrics::{Kind, Method};
use crate::route::Route;
use crate::tally::Tally;
use crate::write_error::other_history;
use crate::{access, bulk, kv};

/// A response up to this size needs no part of its client's share of memory.
pub const UNMETERED_BYTES: usize = 32 << 10;
/// A response up to this size is not counted at all, as its stream takes about as much.
const TINY_BYTES: usize = 2 << 10;

/// What a large read is charged at least, counted as bytes to send.
const LARGE_READ_COST: usize = 2 << 20;

/// An admitted call.
pub struct Call<B> {
    pub front: Arc<Front<B>>,
    pub method: Arc<Method>,
    pub tally: Arc<Tally>,
    pub peer: Peer,
    /// Whose share it counts against.
    pub flow: FlowId,
    /// The URL by which the client reached this server.
    pub uri: Uri,
    pub route: Route,
    pub accepts_zstd: bool,
    /// Its answer may take any time, so silence upstream does not show that anything is wrong.
    pub may_wait_for_ever: bool,
    /// This server has chosen the revisions in what it sends upstream, so they are of its own history.
    pub chooses_revisions: bool,
    /// An answer from upstream that may lack this write counts as a failure.
    pub must_include: Option<Write>,
    /// Present until a client's write has had its response's headers sent.
    pub early_head: Option<EarlyHead>,
    /// Present until it is read, for a Txn that may have to wait for a leader.
    pub direct_txn: Option<DirectWrite>,
    /// Behind a lock only because a body is not `Sync`.
    reader: Option<parking_lot::Mutex<RequestReader>>,
}

impl<B: Backend> Call<B> {
    /// Refuses callers with no right to any key, nodes among them, before reading their request.
    pub fn admit(
        front: Arc<Front<B>>,
        method: Arc<Method>,
        tally: Arc<Tally>,
        grpc: Head,
        request: Request<Body>,
    ) -> Result<Self, Status> {
        let (mut head, body) = request.into_parts();
        let mut peer: Peer = head.extensions.remove().ok_or(Error::PermissionDenied)?;
        access::require(method.kind == Kind::Health || peer.caller.may_read())?;
        let mut route = Route::of(&head.headers)?;
        route.deadline = grpc.deadline;
        if let Some(deadline) = route.deadline {
            peer.connection.cancel_answer_at(deadline);
        }
        peer.caller.act_for(route.client);
        route.restrict_to(&peer.caller, method.kind == Kind::Write)?;
        let flow = classify(front.backend.policy(), &peer, &head, &method, &tally)?;
        if route.run != 0 && route.run != front.backend.run_id() {
            return Err(other_history());
        }
        if route.needs_leader
            && depends_on_leader(&front, &method)
            && !*front.backend.has_leader().borrow()
            && front.substitutes(method.kind).is_none()
            && !passes_renewals_on(&front, &method, &route)
        {
            return Err(not_taken(leaderless_refusal(&front)));
        }
        let budget = front.request_budget.clone();
        let reader =
            Some(RequestReader::new(body, grpc.announces_gzip, budget, flow, peer.clone()).into());
        Ok(Self {
            front,
            method,
            tally,
            uri: head.uri,
            peer,
            flow,
            route,
            accepts_zstd: grpc::accepts_zstd(&head.headers),
            may_wait_for_ever: false,
            chooses_revisions: false,
            must_include: None,
            early_head: None,
            direct_txn: None,
            reader,
        })
    }

    /// Refuses the call unless this server's history contains all that the calling cache has seen. A
    /// member that passes the call on leaves that to the next.
    pub async fn check_position(&self) -> Result<(), Status> {
        if self.lacks_position() && self.front.substitutes(self.method.kind).is_none() {
            // It may only lag.
            let caught_up = self.front.backend.barrier_for_watches().await;
            caught_up.map_err(|why| not_serving(why.message()))?;
            if self.lacks_position() {
                return Err(other_history());
            }
        }
        Ok(())
    }

    fn lacks_position(&self) -> bool {
        (self.route.position).is_some_and(|it| !self.front.has_reached(it))
    }

    /// Waits for `seats` of one of the server's budgets.
    pub async fn take(&self, budget: &Queue, seats: usize) -> Result<Permit, Error> {
        self.wait_in(budget, self.flow, seats, 0).await
    }

    /// Waits for a slot among the large reads. `cost` counts as bytes to send.
    pub async fn admit_large_read(&self, cost: usize) -> Result<Permit, Error> {
        let flow = self.flow.or_priority(Priority::LOW);
        self.wait_in(&self.front.large_reads, flow, 1, LARGE_READ_COST + cost)
            .await
    }

    pub async fn wait_in(
        &self,
        queue: &Queue,
        flow: FlowId,
        seats: usize,
        cost: usize,
    ) -> Result<Permit, Error> {
        let arrived = Instant::now();
        let outcome = queue.admit(flow, seats, cost).await;
        self.tally.meter().waited(arrived.elapsed());
        outcome.or(Err(Error::TooManyRequests))
    }

    /// The requests of a streaming call.
    pub fn requests(&mut self) -> RequestReader {
        self.reader
            .take()
            .expect("a call's requests are taken once")
            .into_inner()
    }

    /// The call's one request.
    pub async fn request<M: Message + Default>(&mut self) -> Result<M, Status> {
        self.receive(grpc::decode).await
    }

    /// The same, as it came.
    pub async fn encoded_request(&mut self) -> Result<bytes::Bytes, Status> {
        self.receive(Ok).await
    }

    async fn receive<M>(
        &mut self,
        decode: fn(bytes::Bytes) -> Result<M, Status>,
    ) -> Result<M, Status> {
        let mut reader = self.requests();
        let encoded = reader.only(MAX_REQUEST_BYTES).await?;
        let received = encoded.len();
        self.tally.meter().charge(Usage {
            received,
            ..Usage::default()
        });
        let waiting = (self.direct_txn.take())
            .filter(|it| it.must_wait(self) && kv::needs_leader(&*self.front.backend, &encoded));
        let request = decode(encoded)?;
        if waiting.is_some() || self.early_head.is_some() {
            // An election or the client decides how long this takes, so the request stays counted meanwhile.
            let _counted = reader.keep_counted(received)?;
            if let Some(txn) = waiting {
                Box::pin(txn.await_leader(self)).await;
            }
            if let Some(head) = self.early_head.take() {
                head.deliver(&self.peer.connection).await?;
            }
        }
        Ok(request)
    }

    /// Refuses `keys` that could hold a secret, unless the caller may touch those.
    pub fn check_secrets(&self, keys: &KeyRange) -> Result<(), Error> {
        self.front.check_secrets(self.route.rights(), keys)
    }

    /// Refuses unless the caller may touch `keys`, and counts the call under their resource.
    pub fn authorize(&self, keys: &KeyRange) -> Result<(), Error> {
        self.check_secrets(keys)?;
        self.tally.concerns(&keys.start);
        Ok(())
    }

    /// The same for everything that a transaction could do.
    pub fn authorize_all(&self, footprint: &Footprint) -> Result<(), Error> {
        access::require(!footprint.writes || self.peer.caller.may_write())?;
        (footprint.keys.iter()).try_for_each(|keys| self.check_secrets(keys))?;
        if let Some(first) = footprint.keys.first() {
            self.tally.concerns(&first.start);
        }
        Ok(())
    }

    /// Who decides this call now.
    pub fn authority(&self) -> Result<Authority, Status> {
        match self.front.substitutes(self.method.kind) {
            None if self.is_for_another_history() => Err(not_serving("it keeps another history")),
            // A member may have begun to serve since the call arrived.
            None if self.lacks_position() => Err(other_history()),
            None => Ok(self.front.authority.clone()),
            Some(_) if self.route.from_member => Err(not_serving("it is starting or stopping")),
            Some(_) if self.must_be_referred() => Err(tidemark_net::referral()),
            Some(members) => Ok(Authority::Upstream(members)),
        }
    }

    /// A stalled member must not seem to confirm writes that its log lacks.
    fn must_be_referred(&self) -> bool {
        matches!(&self.front.authority, Authority::Local(store) if store.is_stalled())
    }

    /// The address that a member has for its peer may lead to another cluster, such as the one that
    /// a restore replaces. A write that was acknowledged there would be lost. So a member that
    /// does not know its history yet has to keep its writes until it does.
    fn is_for_another_history(&self) -> bool {
        let named = self.route.history;
        matches!(&self.front.authority, Authority::Local(store) if self.route.from_member && named != store.history_id())
    }

    /// Has the store decide `request`: through `locally` on a member, or else upstream.
    pub async fn ask<Q, A, F>(
        &self,
        path: &'static str,
        request: Q,
        locally: impl FnOnce(Arc<dyn Store>, Q) -> F,
    ) -> Result<A, Status>
    where
        Q: Message + 'static,
        A: Headed,
        F: Future<Output = Result<A, Status>>,
    {
        match self.authority()? {
            Authority::Upstream(upstream) => self.ask_upstream(&*upstream, path, request).await,
            Authority::Local(store) => {
                let mut answer = locally(store, request).await?;
                self.front.complete_header(answer.header_mut());
                Ok(answer)
            }
        }
    }

    /// Answers with whatever the store decides.
    pub async fn delegate<Q, A, F>(
        self,
        request: Q,
        locally: impl FnOnce(Arc<dyn Store>, Q) -> F,
    ) -> Reply
    where
        Q: Message + 'static,
        A: Headed,
        F: Future<Output = Result<A, Status>>,
    {
        let answer = self.ask(self.method.path, request, locally).await?;
        self.reply(answer).await
    }

    /// Like [`Call::ask`], for a decision that may take any time, such as who holds a lock.
    pub async fn ask_until_interrupted<Q, A, F>(
        &mut self,
        request: Q,
        locally: impl FnOnce(Arc<dyn Store>, Q) -> F,
    ) -> Result<A, Status>
    where
        Q: Message + 'static,
        A: Headed,
        F: Future<Output = Result<A, Status>>,
    {
        self.may_wait_for_ever = true;
        // A client may repeat a refused call elsewhere, but not one that was interrupted.
        self.authority()?;
        tokio::select! {
            biased;
            status = self.interruption() => Err(status),
            answer = self.ask(self.method.path, request, locally) => answer,
        }
    }

    /// Answers with one message. A large one waits for memory, as its write cannot be refused now.
    pub async fn reply(&self, message: impl Message + 'static) -> Reply {
        let length = message.encoded_len();
        if length <= UNMETERED_BYTES {
            let mut framed = Vec::with_capacity(grpc::PREFIX_BYTES + length);
            grpc::put_message(&mut framed, &message)?;
            return self.reply_framed(framed.into());
        }
        let encode = move || {
            let mut framed = Vec::new();
            grpc::put_message(&mut framed, &message).map(|()| framed)
        };
        Box::pin(self.reply_when_there_is_memory(length, encode)).await
    }

    /// The same for a message that another server has framed.
    pub async fn reply_copied(&self, framed: Vec<u8>) -> Reply {
        match framed.len() {
            ..=UNMETERED_BYTES => self.reply_framed(framed.into()),
            length => Box::pin(self.reply_when_there_is_memory(length, || Ok(framed))).await,
        }
    }

    async fn reply_when_there_is_memory(
        &self,
        length: usize,
        frame: impl FnOnce() -> Result<Vec<u8>, Status> + Send + 'static,
    ) -> Reply {
        let memory = self.front.response_budget.wait_for(self.flow, length).await;
        let (mut writer, response) = self.begin_response(bulk::CHUNK_BYTES);
        threads::pool().spawn(async move {
            let outcome = bulk::within_lifetime(async { writer.send(frame()?.into()).await }).await;
            writer.finish(outcome).await;
            drop(memory);
        });
        Ok(response)
    }

    /// Answers with the `length` bytes that `frame` makes, if there is memory for them now.
    pub fn try_reply(&self, length: usize, frame: impl FnOnce() -> Vec<u8>) -> Option<Reply> {
        if length <= TINY_BYTES {
            return Some(self.reply_framed(frame().into()));
        }
        if length <= UNMETERED_BYTES
            && let Ok(memory) =
                (self.front.small_responses.clone()).try_acquire_many_owned(length as u32)
        {
            return Some(self.reply_framed(grpc::claimed(frame(), memory)));
        }
        let memory = self.front.response_budget.try_admit(self.flow, length)?;
        let stall = self.front.stalls.watch_whole(self.peer.connection.clone());
        Some(self.reply_framed(grpc::claimed(frame(), (memory, stall))))
    }

    /// Answers with messages that are already framed.
    pub fn reply_framed(&self, messages: bytes::Bytes) -> Reply {
        self.method.sent_bytes.inc_by(messages.len() as u64);
        self.tally.meter().sent(messages.len());
        self.tally.ends_with(None);
        Ok(grpc::complete(messages))
    }

    /// For a cache's feed or copy, which has a connection of its own. On a member, it moves that off the
    /// threads that serve writes and Raft. Returns the threads that serve it now.
    pub fn leave_write_path(&self, threads: impl FnOnce() -> Handle) -> Handle {
        if self.front.is_cache() {
            return Handle::current();
        }
        let threads = threads();
        self.peer.connection.move_to(threads.clone());
        threads
    }

    /// Begins an answer that a task will write piece by piece.
    pub fn begin_response(&self, chunk_bytes: usize) -> (ResponseWriter, http::Response<Body>) {
        let stalls = self.front.stalls.clone();
        ResponseWriter::new(
            chunk_bytes,
            self.peer.connection.clone(),
            self.method.sent_bytes.clone(),
            stalls,
            self.tally.clone(),
        )
    }

    /// Completes, with the status to end on, when an endless stream must move to another server.
    pub fn interruption(&self) -> impl Future<Output = Status> + Send + use<B> {
        let closing = self.closing();
        let needs_leader = self.route.needs_leader && depends_on_leader(&self.front, &self.method);
        let mut has_leader = self.front.backend.has_leader();
        let member = match &self.front.authority {
            Authority::Local(store) => Some((store.clone(), self.method.path)),
            Authority::Upstream(_) => None,
        };
        let front = self.front.clone();
        let may_end = needs_leader || member.is_some();
        async move {
            let leaderless = async {
                while has_leader.wait_for(|&has_leader| !has_leader).await.is_ok() {
                    let must_move = match &member {
                        // Its watches get no events, but it passes renewals on.
                        Some((store, path)) if store.is_stalled() => {
                            *path != crate::renewals::KEEP_ALIVE
                        }
                        _ => needs_leader,
                    };
                    if must_move || has_leader.changed().await.is_err() {
                        return must_move;
                    }
                }
                false
            };
            tokio::select! {
                biased;
                status = closing => status,
                true = leaderless, if may_end => leaderless_refusal(&front),
            }
        }
    }

    /// Completes, with the status to end on, when the server or the connection begins to close.
    pub fn closing(&self) -> impl Future<Output = Status> + Send + use<B> {
        let (shutdown, connection) = (self.front.shutdown.clone(), self.peer.connection.clone());
        async move {
            shutdown.run_until_cancelled(connection.closing()).await;
            Error::Stopped.into()
        }
    }
}

/// Whether `hasleader` ends a call of this `method` while [`Backend::has_leader`] is false. At a cache that
/// only means that it has no proof of freshness, which a renewal does not need.
fn depends_on_leader<B: Backend>(front: &Front<B>, method: &Method) -> bool {
    method.kind != Kind::Health && !(front.is_cache() && method.path == crate::renewals::KEEP_ALIVE)
}

/// A stalled member does that for its own clients. If it is cut off too, they had better try another.
fn passes_renewals_on<B: Backend>(front: &Front<B>, method: &Method, route: &Route) -> bool {
    method.path == crate::renewals::KEEP_ALIVE
        && route.hops == 0
        && matches!(&front.authority, Authority::Local(it) if it.is_stalled() && it.hears_leader())
}

/// etcd's Go client ends its watches after "no leader", and resumes them elsewhere after the other words.
fn leaderless_refusal<B: Backend>(front: &Front<B>) -> Status {
    match &front.authority {
        Authority::Local(store) if store.is_stalled() => not_serving("its disk has stalled"),
        _ => Error::NoLeader.into(),
    }
}

/// Finds a call's flow, and shows the call to the operator's policy, which may refuse it.
fn classify(
    policy: Option<&dyn Policy>,
    peer: &Peer,
    head: &Parts,
    method: &Method,
    tally: &Tally,
) -> Result<FlowId, Error> {
    let passed_on = peer.passed_on_flow(&head.headers);
    let (user, user_agent) = (peer.caller.identity(), head.headers.get(USER_AGENT));
    let request = RequestInfo {
        peer,
        user: user.name,
        groups: user.groups,
        user_agent: user_agent.and_then(|it| it.to_str().ok()).unwrap_or(""),
        verb: method.path,
        api_group: "",
        resource: "",
        head,
        flow: passed_on.unwrap_or_else(|| peer.flow()),
        is_passed_on: passed_on.is_some(),
    };
    let (meter, refusal) = Meter::begin(policy, &request);
    tally.set_meter(meter);
    if let Some((why, _)) = refusal {
        // etcd's clients know the error by its text, so only the account hears the reason.
        tally.ends_with(Some(&Status::resource_exhausted(why)));
        return Err(Error::TooManyRequests);
    }
    Ok(tally.meter().flow)
}

/// A response that begins with etcd's header.
pub trait Headed: Message + Default + 'static {
    fn header_mut(&mut self) -> &mut Option<pb::ResponseHeader>;
}

macro_rules! headed {
    ($($response:ty),* $(,)?) => {$(
        impl Headed for $response {
            fn header_mut(&mut self) -> &mut Option<pb::ResponseHeader> {
                &mut self.header
            }
        }
    )*};
}

headed!(
    pb::WatchResponse,
    pb::CompactionResponse,
    pb::LeaseGrantResponse,
    pb::LeaseRevokeResponse,
    pb::LeaseTimeToLiveResponse,
    pb::LeaseLeasesResponse,
    pb::MemberListResponse,
    pb::MemberAddResponse,
    pb::MemberRemoveResponse,
    pb::MemberPromoteResponse,
    pb::AlarmResponse,
    pb::DefragmentResponse,
    pb::StatusResponse,
    pb::HashKvResponse,
    pb::MoveLeaderResponse,
    v3lockpb::LockResponse,
    v3lockpb::UnlockResponse,
    v3electionpb::CampaignResponse,
    v3electionpb::ProclaimResponse,
    v3electionpb::LeaderResponse,
    v3electionpb::ResignResponse,
);
