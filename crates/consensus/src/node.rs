//! The handle through which a store uses its member.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tidemark_net::Dialer;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::time::Instant;

use crate::applier::Replier;
use crate::apply::commands_of;
use crate::metrics::Metrics;
use crate::orders::{Order, OrderGuard, OrdersInForce};
use crate::service::{PeerHandler, PeerService};
use crate::wire::peer_client::PeerClient;
use crate::wire::{
    Change, Entry, Frame, MemberRecord, Membership, Report, Role, SnapshotPiece, Subscription,
    change,
};
use crate::{
    ChangeError, Chunks, Config, Disk, Error, MAX_COMMAND_BYTES, Member, MemberId, Phase, Progress,
    Resolution, Runner, StateMachine, Status,
};

/// The bytes of proposals, and separately of barriers, that may wait on one member.
const WAITING_BYTES: usize = 128 << 20;
/// What a waiting request costs beside its command, which allows half a million of each kind.
const REQUEST_OVERHEAD_BYTES: usize = 256;

/// State shared by the handles, the peer service and the running member.
pub(crate) struct Shared {
    pub config: Config,
    started: Instant,
    pub dialer: Dialer,
    pub metrics: Metrics,
    pub status: watch::Sender<Status>,
    /// `None` while the disk is empty or unread.
    pub membership: Mutex<Option<Membership>>,
    /// The latest that the engine sent; `None` while none runs.
    pub report: Mutex<Option<Report>>,
    /// Set from before this member asks the others about an overrule, until that is settled.
    pub is_overruling: AtomicBool,
    pub orders: OrdersInForce,
    pub committed: AtomicU64,
    pub applied: AtomicU64,
    pub unapplied_bytes: AtomicU64,
    /// The cost of what was applied since the last snapshot was begun.
    pub replay_cost: AtomicU64,
    /// The length of all commands that were applied since the start.
    pub command_bytes: AtomicU64,
    pub disk_bytes: AtomicU64,
}

impl Shared {
    pub fn set_phase(&self, phase: Phase) {
        if self.status.borrow().phase == phase {
            return;
        }
        // Every start waits briefly. A second reason means that the wait is not routine.
        match (&self.status.borrow().phase, &phase) {
            (Phase::Waiting(_), Phase::Waiting(reason)) => tracing::warn!("{reason}"),
            (_, Phase::Paused(reason)) => tracing::error!("{reason}"),
            _ => tracing::info!("{phase}"),
        }
        let is_paused = matches!(phase, Phase::Paused(_));
        self.metrics.paused.set(is_paused.into());
        self.metrics
            .recovering
            .set(i64::from(phase != Phase::Serving));
        self.status.send_modify(|status| {
            status.leader = status
                .leader
                .filter(|_| !matches!(phase, Phase::Loading | Phase::Stopped));
            status.phase = phase;
        });
    }

    /// The releases that let a store resize freely asked for no order.
    pub fn has_order(&self, order: Order) -> bool {
        self.orders.has(order) || self.config.resizes_freely
    }

    /// Microseconds since 1970.
    pub fn clock(&self) -> u64 {
        let at_start = self.config.started_at.duration_since(UNIX_EPOCH);
        (at_start.unwrap_or_default() + self.started.elapsed()).as_micros() as u64
    }

    pub fn note_commands_of(&self, entry: &Entry) {
        let bytes = entry.unpacked_bytes() as u64;
        self.command_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    /// A client with a connection of its own.
    pub fn dial(&self, url: &str) -> Result<PeerClient<tonic::transport::Channel>, tonic::Status> {
        let channel = self
            .dialer
            .channel(url)
            .map_err(|error| tonic::Status::invalid_argument(format!("{error:#}")))?;
        Ok(PeerClient::new(channel).max_decoding_message_size(crate::wire::MAX_MESSAGE_BYTES))
    }
}

pub(crate) type ChangeReplier<T> = oneshot::Sender<Result<T, ChangeError>>;

/// Makes the first command of a new history, from the commands that are applied before it.
pub(crate) type FirstCommand = Box<dyn FnOnce(Vec<Bytes>) -> Result<Bytes, String> + Send>;

/// Answered just before an overrule is written. The history follows once that is durable.
pub(crate) type OverruleReplier = ChangeReplier<oneshot::Receiver<u64>>;

/// The state, and the entries that follow it in the log.
pub(crate) type LogCopy = (oneshot::Receiver<Chunks>, Vec<Entry>);

/// How long a proposal that has been sent to a leader waits for its outcome.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Patience {
    /// For the request timeout, or until this member is cut off.
    Usual,
    /// Through minutes without a leader. This is for a command that has to be undone if it takes
    /// effect after its client has gone.
    Long,
}

pub(crate) enum Request<R> {
    Propose(Bytes, Patience, Replier<R>, OwnedSemaphorePermit),
    Barrier(Replier<()>, OwnedSemaphorePermit),
    Change(change::Body, ChangeReplier<MemberRecord>),
    Overrule(FirstCommand, OverruleReplier),
    Resolve(Resolution, ChangeReplier<()>),
    HandOver(MemberId, ChangeReplier<()>),
    /// Stop waiting for this learner.
    Excuse(MemberId, ChangeReplier<()>),
    Subscribe(Subscription, mpsc::Sender<Frame>),
    Copy(oneshot::Sender<LogCopy>),
    /// To a member of this version.
    SendSnapshot(u32, mpsc::Sender<SnapshotPiece>),
}

/// A handle to one member, whose state machine replies with `R`. Cheap to clone.
pub struct Node<R> {
    pub(crate) shared: Arc<Shared>,
    requests: mpsc::UnboundedSender<Request<R>>,
    proposal_room: Arc<Semaphore>,
    barrier_room: Arc<Semaphore>,
}

impl<R> Clone for Node<R> {
    fn clone(&self) -> Self {
        Self {
            shared: self.shared.clone(),
            requests: self.requests.clone(),
            proposal_room: self.proposal_room.clone(),
            barrier_room: self.barrier_room.clone(),
        }
    }
}

impl<R: Send + 'static> Node<R> {
    /// Prepares a member. Nothing happens until the runner is [run](Runner::run).
    pub fn new(
        config: Config,
        machine: impl StateMachine<Reply = R>,
        disk: Arc<dyn Disk>,
        dialer: Dialer,
    ) -> (Self, Runner<R>) {
        let shared = Arc::new(Shared {
            config,
            started: Instant::now(),
            dialer,
            metrics: Metrics::default(),
            status: watch::Sender::default(),
            membership: Mutex::default(),
            report: Mutex::default(),
            is_overruling: AtomicBool::default(),
            orders: OrdersInForce::default(),
            committed: AtomicU64::default(),
            applied: AtomicU64::default(),
            unapplied_bytes: AtomicU64::default(),
            replay_cost: AtomicU64::default(),
            command_bytes: AtomicU64::default(),
            disk_bytes: AtomicU64::default(),
        });
        let (requests, receiver) = mpsc::unbounded_channel();
        let runner = Runner {
            shared: shared.clone(),
            machine: Box::new(machine),
            disk,
            requests: receiver,
        };
        let room = || Arc::new(Semaphore::new(WAITING_BYTES));
        (
            Self {
                shared,
                requests,
                proposal_room: room(),
                barrier_room: room(),
            },
            runner,
        )
    }

    /// Commits `command`, and returns its reply once this member has applied and published it.
    ///
    /// It is applied at most once. If an election provably drops it, it is sent again unasked.
    pub async fn propose(&self, command: Bytes) -> Result<R, Error> {
        self.propose_with(Patience::Usual, command).await
    }

    /// The same, with a choice of when to give up.
    pub async fn propose_with(&self, patience: Patience, command: Bytes) -> Result<R, Error> {
        if command.len() > MAX_COMMAND_BYTES {
            return Err(Error::TooLarge);
        }
        let permit = self.admit(&self.proposal_room, command.len())?;
        let (replier, reply) = oneshot::channel();
        self.send(Request::Propose(command, patience, replier, permit))?;
        reply.await.unwrap_or(Err(Error::Unknown))
    }

    /// Returns once this member has published every command committed before the call.
    pub async fn read_barrier(&self) -> Result<(), Error> {
        let permit = self.admit(&self.barrier_room, 0)?;
        let (replier, reply) = oneshot::channel();
        let start = Instant::now();
        self.send(Request::Barrier(replier, permit))?;
        reply.await.unwrap_or(Err(Error::Stopped))?;
        let seconds = start.elapsed().as_secs_f64();
        self.shared.metrics.barrier_seconds.observe(seconds);
        Ok(())
    }

    /// This member's name.
    pub fn name(&self) -> &str {
        &self.shared.config.name
    }

    /// This member's time of day, in microseconds since 1970.
    pub fn clock(&self) -> u64 {
        self.shared.clock()
    }

    /// Follows the phase, the leader and the members.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.shared.status.subscribe()
    }

    /// How far the log has come.
    pub fn progress(&self) -> Progress {
        let last = self.shared.report.lock().as_ref().and_then(|it| it.last);
        Progress {
            logged: last.unwrap_or_default().index,
            logged_term: last.unwrap_or_default().term,
            applied: self.shared.applied.load(Ordering::Acquire),
            committed: self.shared.committed.load(Ordering::Relaxed),
            disk_bytes: self.shared.disk_bytes.load(Ordering::Relaxed),
        }
    }

    /// All that this member holds: its state, and the commands after that in its log, each with its term.
    /// With no leader, it cannot tell which of those were confirmed.
    pub async fn copy_log(&self) -> Result<(Chunks, Vec<(Bytes, u64)>), Error> {
        let (replier, reply) = oneshot::channel();
        self.send(Request::Copy(replier))?;
        let (state, entries) = reply.await.map_err(|_| Error::Recovering)?;
        let state = state.await.map_err(|_| Error::Recovering)?;
        Ok((state, entries.iter().flat_map(commands_of).collect()))
    }

    /// The gRPC service that the other members call. It refuses every other identity.
    pub fn peer_service(&self) -> PeerService<R> {
        PeerService::new(PeerHandler(self.clone()))
    }

    /// Adds the metrics, with names that start with `raft_`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.shared.metrics.clone().register(registry);
    }

    /// Gives this process the operator's word. A member that does not wait for it ignores it.
    pub fn order(&self, order: Order) -> OrderGuard {
        self.shared.orders.give(order)
    }

    /// Adds a member, as a learner so that a wrong URL costs no quorum. It gets its vote once it
    /// has caught up, unless `stay_learner`. An empty `name` is filled in when it starts.
    pub async fn add_member(
        &self,
        name: String,
        url: String,
        stay_learner: bool,
    ) -> Result<Member, ChangeError> {
        let role = if stay_learner {
            Role::Learner
        } else {
            Role::Joining
        };
        let member = self
            .change(change::Body::Add(MemberRecord {
                id: 0,
                name,
                url,
                role: role.into(),
                least_version: 0,
            }))
            .await?;
        Ok(Member::from(&member))
    }

    /// Removes a member, which then stops. Refused if the rest would have no live majority, or
    /// only one voter.
    ///
    /// A sole voter takes this also while it waits for that member at its start, and so does a
    /// restored cluster that waits for copies.
    pub async fn remove_member(&self, id: MemberId) -> Result<(), ChangeError> {
        let mut status = self.status();
        let waits_for_learner = |status: &Status| {
            matches!(status.phase, Phase::Waiting(_))
                && status
                    .members
                    .iter()
                    .all(|it| it.is_learner != (it.id == status.id))
                && status.members.iter().any(|it| it.is_learner && it.id == id)
        };
        if waits_for_learner(&status.borrow()) {
            let (replier, reply) = oneshot::channel();
            self.send(Request::Excuse(id, replier))?;
            reply.await.unwrap_or(Err(Error::Recovering.into()))?;
            let is_led =
                |status: &Status| status.leader.is_some() && status.phase != Phase::CatchingUp;
            let patience = self.shared.config.request_timeout;
            drop(tokio::time::timeout(patience, status.wait_for(is_led)).await);
        }
        let (status, removal) = (status.borrow().clone(), change::Body::Remove(id));
        match &status.phase {
            Phase::Waiting(_) if status.leader.is_some() => self.ask_leader(removal).await,
            Phase::Waiting(reason) if waits_for_learner(&status) => Err(ChangeError::Refused(
                format!("try again once this member waits for no other; it says: {reason}"),
            )),
            _ => self.change(removal).await,
        }
        .map(drop)
    }

    /// Gives a vote to a learner that has caught up.
    pub async fn promote_member(&self, id: MemberId) -> Result<(), ChangeError> {
        self.change(change::Body::Promote(id)).await.map(drop)
    }

    /// Makes a healthy voter the leader. Only the leader takes this request.
    pub async fn transfer_leadership(&self, id: MemberId) -> Result<(), ChangeError> {
        let (replier, reply) = oneshot::channel();
        self.send(Request::HandOver(id, replier))?;
        reply.await.unwrap_or(Err(Error::Stopped.into()))?;
        let mut status = self.status();
        let taken_over = status.wait_for(|status| status.leader == Some(id));
        let taken_over = tokio::time::timeout(self.shared.config.request_timeout, taken_over).await;
        taken_over.map(drop).map_err(|_| Error::Unknown.into())
    }

    /// Starts a new history from this member's whole log followed by `command`, and returns its
    /// identity once it serves. **Writes that only other members hold are lost.** Those members
    /// fetch the new state and set their data aside, if their logs are no longer than this one.
    /// The others pause until [`resolve`](Self::resolve).
    ///
    /// Every other member is asked first. It is refused if one that answers has a leader or a
    /// longer log, or cannot tell yet.
    pub async fn overrule(&self, command: Bytes) -> Result<u64, ChangeError> {
        let history = self.overrule_with(|_| Ok(command)).await?;
        let mut status = self.status();
        let settled = status.wait_for(|it| !matches!(it.phase, Phase::Loading | Phase::CatchingUp));
        match settled.await.is_ok_and(|it| it.phase == Phase::Serving) {
            true => Ok(history),
            false => Err(Error::Unknown.into()),
        }
    }

    /// The same, with a command that is made, or refused, in view of the commands that this member
    /// has logged and not applied. All earlier ones are published by then.
    ///
    /// It returns as soon as the overrule is durable, a few syncs before the member serves, so that
    /// a crash has the least time to hide the outcome.
    pub async fn overrule_with(
        &self,
        command: impl FnOnce(Vec<Bytes>) -> Result<Bytes, String> + Send + 'static,
    ) -> Result<u64, ChangeError> {
        let (replier, reply) = oneshot::channel();
        self.send(Request::Overrule(Box::new(command), replier))?;
        let unfinished = || {
            let reason =
                "the overrule did not finish, and has ended nothing; see this member's log";
            ChangeError::Refused(reason.to_owned())
        };
        let written = reply.await.map_err(|_| unfinished())??;
        written.await.map_err(|_| Error::Unknown.into())
    }

    /// Gives this member the operator's choice between histories, and returns once it has saved that.
    /// **If its own history is discarded, it goes on to replace its data** with that of the kept one.
    pub async fn resolve(&self, resolution: Resolution) -> Result<(), ChangeError> {
        let Resolution {
            keep,
            discard,
            round,
            ..
        } = &resolution;
        if !(1..u64::MAX).contains(round) {
            return Err(ChangeError::Refused(format!("{round} is no round")));
        } else if *keep == 0
            || discard.is_empty()
            || discard.iter().any(|it| [0, *keep].contains(it))
        {
            let reason = "name one history to keep, and at least one other to discard";
            return Err(ChangeError::Refused(reason.to_owned()));
        }
        let (replier, reply) = oneshot::channel();
        self.send(Request::Resolve(resolution, replier))?;
        reply.await.unwrap_or(Err(Error::Unknown.into()))
    }

    async fn change(&self, body: change::Body) -> Result<MemberRecord, ChangeError> {
        self.read_barrier().await?;
        self.ask_leader(body).await
    }

    async fn ask_leader(&self, body: change::Body) -> Result<MemberRecord, ChangeError> {
        let Status {
            id,
            leader,
            members,
            ..
        } = self.shared.status.borrow().clone();
        let leader = members
            .iter()
            .find(|member| Some(member.id) == leader)
            .ok_or(Error::NoLeader)?;
        if leader.id == id {
            return self.change_here(body).await;
        }
        let config = &self.shared.config;
        let forwarded = async {
            let mut client = self.shared.dial(&leader.url)?;
            client.change_members(Change { body: Some(body) }).await
        };
        let Ok(Ok(outcome)) = tokio::time::timeout(config.request_timeout, forwarded).await else {
            return Err(Error::Unknown.into());
        };
        let member = Result::from(outcome.into_inner())?;
        // Lets this member's status show the change, which stands even if this fails.
        let _ = self.read_barrier().await;
        Ok(member)
    }

    pub(crate) async fn change_here(
        &self,
        body: change::Body,
    ) -> Result<MemberRecord, ChangeError> {
        let (replier, reply) = oneshot::channel();
        self.send(Request::Change(body, replier))?;
        let reply = tokio::time::timeout(self.shared.config.request_timeout, reply).await;
        reply
            .ok()
            .and_then(Result::ok)
            .unwrap_or(Err(Error::Unknown.into()))
    }

    fn admit(&self, room: &Arc<Semaphore>, bytes: usize) -> Result<OwnedSemaphorePermit, Error> {
        match self.shared.status.borrow().phase {
            Phase::Serving => {}
            Phase::Stopped => return Err(Error::Stopped),
            _ => return Err(Error::Recovering),
        }
        room.clone()
            .try_acquire_many_owned((bytes + REQUEST_OVERHEAD_BYTES) as u32)
            .map_err(|_| Error::Overloaded)
    }

    pub(crate) fn send(&self, request: Request<R>) -> Result<(), Error> {
        self.requests.send(request).map_err(|_| Error::Stopped)
    }
}
