//! The store as the etcd front end sees it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_consensus::{self as consensus, Patience, Phase};
use tidemark_etcd::{Authority, Backend, Error, Responder, StopDelay, Store, Upstream};
use tidemark_history::{HistoryId, Reader, Revision, View};
use tidemark_kv::Protection;
use tidemark_kv::query::header;
use tidemark_kv::validate::TxnLimit;
use tidemark_kv::{Timelines, TxnOutcome};
use tidemark_mvcc::{Command, Outcome, ProtectedRevoke};
use tidemark_net::{FlowId, Permit, Priority, parse_url};
use tidemark_proto::etcdserverpb as pb;
use tidemark_proto::etcdserverpb::lease_client::LeaseClient;
use tidemark_proto::tidemark::v1::departure_client::DepartureClient;
use tidemark_proto::tidemark::v1::departure_server::Departure;
use tidemark_proto::tidemark::v1::{
    StepAsideRequest, StepAsideResponse, WrongStateRequest, WrongStateResponse,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tonic::{Request, Response, Status};

use crate::abandoned::{Seats, Timeouts};
use crate::admission::{Admission, Reserved, Size, live_bytes};
use crate::expiry::Countdowns;
use crate::loudest::LoudestWriter;
use crate::member::Member;
use crate::replica::Reply;
use crate::substitutes::Substitutes;
use crate::{alarm, backup, wrong_state};

/// Caches read the members once a second. The removal of a voter waits this long, since those that
/// remain may be so new that no cache knows of them yet.
const TIME_FOR_CACHES_TO_LEARN: Duration = Duration::from_secs(2);

/// A write takes milliseconds. One that takes longer than this is waiting for a majority that is gone.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const DRAIN_POLL: Duration = Duration::from_millis(10);
/// How long a member passes writes on before its removal, unless it hears that this has failed.
/// The removal may take as long to commit as any request.
const TIME_ASIDE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct Service(pub Arc<Requests>);

pub(crate) struct Requests {
    pub member: Arc<Member>,
    pub admission: Admission,
    txn_limit: TxnLimit,
    pub write_seconds: Histogram,
    pub wrong_states: Counter,
    countdowns: Arc<Mutex<Countdowns>>,
    lease_ids: Mutex<SmallRng>,
    run_id: u64,
    substitutes: Arc<Substitutes>,
    timeouts: Timeouts,
    loudest: LoudestWriter,
    /// Clients' proposals that have no outcome yet. It is closed once the member is told to stop.
    proposals: TaskTracker,
    stopping: CancellationToken,
    /// Until then, writes go to the other members although this one serves.
    aside_until: Mutex<Instant>,
}

impl Service {
    pub fn new(
        member: Arc<Member>,
        limits: &crate::Limits,
        seed: u64,
        substitutes: Arc<Substitutes>,
    ) -> Self {
        Self(Arc::new(Requests {
            admission: Admission::new(member.published.clone(), limits.quota_bytes),
            txn_limit: limits.txn,
            member,
            write_seconds: Histogram::new(exponential_buckets(0.000_25, 2.0, 15)),
            wrong_states: Counter::default(),
            countdowns: Arc::default(),
            lease_ids: Mutex::new(SmallRng::seed_from_u64(seed)),
            run_id: SmallRng::seed_from_u64(!seed).random(),
            substitutes,
            timeouts: Timeouts::default(),
            loudest: LoudestWriter::default(),
            proposals: TaskTracker::new(),
            stopping: CancellationToken::new(),
            aside_until: Mutex::new(Instant::now()),
        }))
    }

    /// Sends new writes to the other members from now on, and lets those under way finish.
    pub async fn drain(&self) {
        self.0.proposals.close();
        self.0.stopping.cancel();
        _ = timeout(DRAIN_TIMEOUT, self.0.proposals.wait()).await;
    }

    pub fn countdowns(&self) -> Arc<Mutex<Countdowns>> {
        self.0.countdowns.clone()
    }
}

#[async_trait]
impl Backend for Service {
    type Indexes = ();

    fn history(&self) -> &Reader {
        self.0.member.published.history()
    }

    fn txn_limit(&self) -> TxnLimit {
        self.0.txn_limit
    }

    fn responder(&self) -> Responder {
        let status = self.0.member.status.borrow();
        Responder {
            member_id: status.id,
            raft_term: status.term,
        }
    }

    fn is_serving(&self) -> bool {
        self.0.is_serving()
    }

    async fn ready(&self) -> Result<(), Status> {
        self.0.member.serving()
    }

    async fn barrier(&self) -> Result<(), Status> {
        self.0.member.barrier().await
    }

    fn note_index_begun(&self, view: &View) {
        self.0.member.indexed.send_replace(Some(view.origin()));
    }

    fn is_sick(&self) -> bool {
        self.0.is_worse_than_others()
    }

    fn run_id(&self) -> u64 {
        self.0.run_id
    }

    fn timelines(&self, identity: HistoryId) -> Option<Timelines> {
        let state = self.0.member.published.state();
        Some(match state.view.identity == identity {
            true => state.timelines.clone(),
            false => Timelines::default(),
        })
    }

    fn predecessors(&self) -> BTreeMap<u64, u64> {
        let status = self.0.member.status.borrow();
        let ended = status.predecessors.iter().map(|history| (*history, 0));
        ended.chain(status.discarded.clone()).collect()
    }

    fn has_leader(&self) -> watch::Receiver<bool> {
        self.0.member.has_quorum.subscribe()
    }

    fn authority(&self) -> Authority {
        Authority::Local(self.0.clone())
    }
}

#[async_trait]
impl Store for Requests {
    fn substitutes(&self) -> Option<Arc<dyn Upstream>> {
        if self.is_serving() && *self.aside_until.lock() <= Instant::now() {
            return None;
        }
        self.substitutes
            .search(&self.member.status.borrow().members)
    }

    fn other_members(&self) -> Option<Arc<dyn Upstream>> {
        let status = self.member.status.borrow();
        let others = status.members.iter().filter(|it| it.id != status.id);
        self.substitutes.among(others.map(|it| it.url.clone()))
    }

    fn is_stalled(&self) -> bool {
        self.member.status.borrow().phase == Phase::Stalled
    }

    fn hears_leader(&self) -> bool {
        self.member.status.borrow().leader.is_some()
    }

    fn history_id(&self) -> u64 {
        self.member.status.borrow().history
    }

    async fn txn(&self, flow: FlowId, request: pb::TxnRequest) -> Result<TxnOutcome, Status> {
        self.transact(flow, Patience::Usual, request).await
    }

    async fn patient_txn(
        &self,
        flow: FlowId,
        request: pb::TxnRequest,
    ) -> Result<TxnOutcome, Status> {
        self.transact(flow, Patience::Long, request).await
    }

    fn delay_stop(&self) -> StopDelay {
        StopDelay {
            stopping: self.stopping.clone(),
            token: self.proposals.token(),
        }
    }

    async fn compact(
        &self,
        request: pb::CompactionRequest,
    ) -> Result<pb::CompactionResponse, Status> {
        let outcome = self
            .propose(Command::Compact(Revision(request.revision)))
            .await??;
        Ok(pb::CompactionResponse {
            header: header(outcome.revision()),
        })
    }

    async fn lease_grant(
        &self,
        flow: FlowId,
        mut request: pb::LeaseGrantRequest,
    ) -> Result<pb::LeaseGrantResponse, Status> {
        let _waiting = self
            .admit(
                flow.or_priority(Priority::URGENT),
                self.loudest.is_other_than(flow),
                || Ok(Size::OF_LEASE),
            )
            .await?;
        if request.id == 0 {
            request.id = self.lease_ids.lock().random_range(1..=i64::MAX);
        }
        let outcome = self.propose(Command::Grant(request)).await??;
        Ok(pb::LeaseGrantResponse {
            header: header(outcome.revision()),
            id: request.id,
            ttl: ttl_seconds(&outcome),
            error: String::new(),
        })
    }

    async fn lease_revoke(
        &self,
        request: pb::LeaseRevokeRequest,
        protection: Option<Protection>,
    ) -> Result<Option<pb::LeaseRevokeResponse>, Status> {
        let id = request.id;
        let command = match protection {
            None => Command::Revoke(id),
            Some(protection) => Command::ProtectedRevoke(ProtectedRevoke { id, protection }),
        };
        Ok(match self.propose(command).await?? {
            Outcome::Txn(void) if !void.succeeded => None,
            outcome => Some(pb::LeaseRevokeResponse {
                header: header(outcome.revision()),
            }),
        })
    }

    fn find_lease_key(&self, id: i64, is_wanted: &dyn Fn(&[u8]) -> bool) -> Option<Bytes> {
        let state = self.member.published.state();
        let found = state.leases.keys(id).find(|key| is_wanted(key));
        found.map(|key| Bytes::copy_from_slice(key))
    }

    // Renewals skip admission: refusing them under load would delete their holders' keys.
    async fn lease_keep_alive(
        &self,
        request: pb::LeaseKeepAliveRequest,
    ) -> Result<pb::LeaseKeepAliveResponse, Status> {
        let (header, ttl) = match self.propose(Command::Renew(request.id)).await? {
            Ok(outcome) => (header(outcome.revision()), ttl_seconds(&outcome)),
            Err(Error::LeaseNotFound) => (None, 0),
            Err(error) => return Err(error.into()),
        };
        Ok(pb::LeaseKeepAliveResponse {
            header,
            id: request.id,
            ttl,
        })
    }

    async fn lease_time_to_live(
        &self,
        request: pb::LeaseTimeToLiveRequest,
    ) -> Result<pb::LeaseTimeToLiveResponse, Status> {
        let leaders_ttl = self.seconds_left_at_leader(request.id).await?;
        let state = self.member.published.state();
        let mut response = pb::LeaseTimeToLiveResponse {
            header: header(state.view.revision()),
            id: request.id,
            ttl: -1,
            ..Default::default()
        };
        if let Some(lease) = state.leases.get(request.id)
            && leaders_ttl != Some(-1)
        {
            let own_ttl = || self.countdowns.lock().whole_seconds_left(lease);
            response.ttl = leaders_ttl.unwrap_or_else(own_ttl);
            response.granted_ttl = lease.ttl_seconds;
            if request.keys {
                let keys = state.leases.keys(lease.id);
                response.keys = keys.map(|key| Bytes::copy_from_slice(key)).collect();
            }
        }
        Ok(response)
    }

    async fn lease_leases(
        &self,
        _: pb::LeaseLeasesRequest,
    ) -> Result<pb::LeaseLeasesResponse, Status> {
        self.member.barrier().await?;
        let state = self.member.published.state();
        let leases = state.leases.all().iter();
        Ok(pb::LeaseLeasesResponse {
            header: header(state.view.revision()),
            leases: leases
                .map(|lease| pb::LeaseStatus { id: lease.id })
                .collect(),
        })
    }

    async fn alarm(&self, request: pb::AlarmRequest) -> Result<pb::AlarmResponse, Status> {
        alarm::answer(&self.member, request).await
    }

    async fn member_list(
        &self,
        request: pb::MemberListRequest,
    ) -> Result<pb::MemberListResponse, Status> {
        if request.linearizable {
            self.member.barrier().await?;
        }
        Ok(pb::MemberListResponse {
            header: None,
            members: self.members(),
        })
    }

    async fn member_add(
        &self,
        request: pb::MemberAddRequest,
    ) -> Result<pb::MemberAddResponse, Status> {
        let [url] = &request.peer_ur_ls[..] else {
            return Err(Error::MemberBadUrls.into());
        };
        let url = parse_url(url).map_err(|_| Error::MemberBadUrls)?;
        let added = self
            .member
            .node
            .add_member(String::new(), url, request.is_learner);
        let (added, members) = self.changed(added.await).await?;
        Ok(pb::MemberAddResponse {
            header: None,
            member: Some(describe(&added)),
            members,
        })
    }

    async fn member_remove(
        &self,
        request: pb::MemberRemoveRequest,
    ) -> Result<pb::MemberRemoveResponse, Status> {
        let voters = Vec::from_iter(self.members().into_iter().filter(|it| !it.is_learner));
        if voters.len() > 1 && voters.iter().any(|it| it.id == request.id) {
            tokio::time::sleep(TIME_FOR_CACHES_TO_LEARN).await;
        }
        let ((), members) = self.changed(self.remove_gently(request.id).await).await?;
        Ok(pb::MemberRemoveResponse {
            header: None,
            members,
        })
    }

    async fn member_promote(
        &self,
        request: pb::MemberPromoteRequest,
    ) -> Result<pb::MemberPromoteResponse, Status> {
        let ((), members) = self
            .changed(self.member.node.promote_member(request.id).await)
            .await?;
        Ok(pb::MemberPromoteResponse {
            header: None,
            members,
        })
    }

    async fn move_leader(
        &self,
        request: pb::MoveLeaderRequest,
    ) -> Result<pb::MoveLeaderResponse, Status> {
        self.member.leading_term().ok_or(Error::NotLeader)?;
        let votes = |member: &pb::Member| member.id == request.target_id && !member.is_learner;
        if !self.members().iter().any(votes) {
            return Err(Error::BadLeaderTransferee.into());
        }
        let moved = self
            .member
            .node
            .transfer_leadership(request.target_id)
            .await;
        moved.map_err(|error| self.member.change_refusal(error))?;
        Ok(pb::MoveLeaderResponse::default())
    }

    async fn status(&self, _: pb::StatusRequest) -> Result<pb::StatusResponse, Status> {
        let status = self.member.status.borrow().clone();
        let (progress, state) = (self.member.node.progress(), self.member.published.state());
        let has_quorum = *self.member.has_quorum.borrow();
        let mut errors = Vec::new();
        if status.phase != Phase::Serving {
            errors.push(status.phase.to_string());
        } else if !has_quorum {
            errors.push(Error::NoLeader.to_string());
        }
        if state.is_read_only {
            errors.push(Error::ReadOnly.to_string());
        }
        errors.extend((status.sickness).map(|it| format!("tidemark: this member is sick: {it}")));
        errors.extend(status.outdated_members.into_values());
        let memory_bytes = (live_bytes(&state) + state.view.window_bytes) as i64;
        Ok(pb::StatusResponse {
            db_size: memory_bytes,
            db_size_in_use: live_bytes(&state) as i64,
            db_size_quota: self.admission.quota_bytes as i64,
            leader: status.leader.filter(|_| has_quorum).unwrap_or(0),
            raft_index: progress.committed,
            raft_applied_index: progress.applied,
            raft_term: status.term,
            is_learner: status
                .members
                .iter()
                .any(|member| member.id == status.id && member.is_learner),
            errors,
            ..Default::default()
        })
    }

    async fn snapshot(&self) -> Result<BoxStream<'static, Result<Bytes, Status>>, Status> {
        self.member.barrier().await?;
        Ok(backup::stream(Arc::unwrap_or_clone(
            self.member.published.state(),
        )))
    }
}

#[async_trait]
impl Departure for Requests {
    async fn step_aside(
        &self,
        _: Request<StepAsideRequest>,
    ) -> Result<Response<StepAsideResponse>, Status> {
        *self.aside_until.lock() = Instant::now() + TIME_ASIDE;
        let drained = async {
            // The first pause is for writes that were routed here just now, and are not counted yet.
            sleep(DRAIN_POLL).await;
            while !self.proposals.is_empty() {
                sleep(DRAIN_POLL).await;
            }
        };
        _ = timeout(DRAIN_TIMEOUT, drained).await;
        Ok(Response::new(StepAsideResponse {}))
    }

    async fn report_wrong_state(
        &self,
        request: Request<WrongStateRequest>,
    ) -> Result<Response<WrongStateResponse>, Status> {
        wrong_state::expire_copies(&self.member, request.into_inner()).await?;
        self.wrong_states.inc();
        Ok(Response::new(WrongStateResponse {}))
    }

    async fn step_back(
        &self,
        _: Request<StepAsideRequest>,
    ) -> Result<Response<StepAsideResponse>, Status> {
        *self.aside_until.lock() = Instant::now();
        Ok(Response::new(StepAsideResponse {}))
    }
}

impl Requests {
    /// A removed member hears nothing more of the log, so it could not tell its clients whether the
    /// writes that it had sent to the leader were applied. So it first steps aside.
    async fn remove_gently(&self, id: u64) -> Result<(), consensus::ChangeError> {
        let (node, members) = (
            self.member.node.clone(),
            self.member.status.borrow().members.clone(),
        );
        let leaves_a_voter = members.iter().any(|it| it.id != id && !it.is_learner);
        let leaving = members.iter().find(|it| it.id == id && leaves_a_voter);
        let Some(url) = leaving.map(|it| it.url.clone()) else {
            return node.remove_member(id).await;
        };
        let substitutes = self.substitutes.clone();
        // It is a task of its own, so that a caller who hangs up leaves no member aside.
        let removal = tokio::spawn(async move {
            // A member that is down or older cannot do it, and is removed all the same.
            let step_aside = substitutes.channels.ask(&url, |channel| async {
                DepartureClient::new(channel)
                    .step_aside(StepAsideRequest {})
                    .await
            });
            _ = timeout(DRAIN_TIMEOUT, step_aside).await;
            let outcome = node.remove_member(id).await;
            if outcome.is_err() {
                let step_back = substitutes.channels.ask(&url, |channel| async {
                    DepartureClient::new(channel)
                        .step_back(StepAsideRequest {})
                        .await
                });
                _ = timeout(DRAIN_TIMEOUT, step_back).await;
            }
            outcome
        });
        removal
            .await
            .unwrap_or(Err(consensus::Error::Stopped.into()))
    }

    fn is_serving(&self) -> bool {
        self.member.status.borrow().phase == Phase::Serving
            && self.member.check_started().is_ok()
            && !self.proposals.is_closed()
    }

    /// Whether a write would be quicker through another member. All pass the leader.
    fn is_worse_than_others(&self) -> bool {
        let status = self.member.status.borrow();
        !status.is_leader() && status.sickness.is_some()
    }

    /// This member may lag behind a delete that was confirmed, so it catches up before it refuses a
    /// write for what the store holds.
    async fn admit(
        &self,
        flow: FlowId,
        is_bystander: bool,
        measure: impl Fn() -> Result<Size, Error>,
    ) -> Result<(Permit, Reserved<'_>), Status> {
        let (admission, mut seats, mut has_caught_up) = (&self.admission, None, false);
        loop {
            match measure().and_then(|size| Ok((size, admission.reserve(size)?))) {
                Ok((size, reserved)) => {
                    if let Some(seats) = seats
                        .take()
                        .or_else(|| admission.try_take_seats(flow, size))
                    {
                        return Ok((seats, reserved));
                    }
                    // It is measured again afterwards, against what the store holds then.
                    drop(reserved);
                    self.check_may_queue(flow, is_bystander)?;
                    seats = Some(Box::pin(admission.wait_for_seats(flow, size)).await?);
                    // If those ahead of it have timed out meanwhile, it is about to.
                    self.check_may_queue(flow, is_bystander)?;
                }
                Err(Error::NoSpace | Error::RequestTooLarge) if !has_caught_up => {
                    Box::pin(self.member.barrier()).await?;
                    has_caught_up = true;
                }
                Err(refusal) => {
                    admission
                        .refused_for_space
                        .inc_by(matches!(refusal, Error::NoSpace).into());
                    return Err(refusal.into());
                }
            }
        }
    }

    fn check_may_queue(&self, flow: FlowId, is_bystander: bool) -> Result<(), Error> {
        if !is_bystander && self.timeouts.forbid_queueing(flow) {
            self.admission.refused_for_load.inc();
            return Err(Error::TooManyRequests);
        }
        Ok(())
    }

    async fn transact(
        &self,
        flow: FlowId,
        patience: Patience,
        request: pb::TxnRequest,
    ) -> Result<TxnOutcome, Status> {
        if self.is_stalled() {
            return Err(tidemark_net::referral());
        }
        let is_bystander = self.loudest.is_other_than(flow);
        let started = Instant::now();
        let _under_way = self.proposals.token();
        let awaited = self.timeouts.watch(flow);
        let outcome = async {
            let (permit, _reserved) = self
                .admit(flow, is_bystander, || self.admission.measure(&request))
                .await?;
            let seats = Seats::new(permit, &self.member);
            let outcome = (self.member.gate.propose(&self.member, patience, request)).await;
            seats.release();
            outcome
        }
        .await;
        awaited.note_answer();
        let outcome = outcome?;
        self.write_seconds.observe(started.elapsed().as_secs_f64());
        Ok(outcome)
    }

    async fn propose(&self, command: Command) -> Result<Reply, Status> {
        let _under_way = self.proposals.token();
        self.member.propose(command).await
    }

    /// Only the leader's countdown ends a lease, and another member's may have begun much later.
    /// Passes a barrier, and returns `None` if this member leads or there is no such lease.
    async fn seconds_left_at_leader(&self, id: i64) -> Result<Option<i64>, Status> {
        let mut changes = self.member.status.clone();
        loop {
            self.member.barrier().await?;
            let status = changes.borrow_and_update().clone();
            if status.is_leader() || self.member.published.state().leases.get(id).is_none() {
                return Ok(None);
            }
            let leader = (status.members.iter()).find(|it| Some(it.id) == status.leader);
            let url = &leader.ok_or(Error::NoLeader)?.url;
            let asking = self.substitutes.channels.ask(url, |channel| async move {
                let request = pb::LeaseTimeToLiveRequest { id, keys: false };
                LeaseClient::new(channel).lease_time_to_live(request).await
            });
            let answer = tokio::select! {
                biased;
                answer = asking => answer,
                // A frozen leader would not answer for seconds after it has been replaced.
                Ok(()) = changes.changed() => continue,
            };
            // Clients send a read again after this error.
            let answer = answer.or(Err(Error::LeaderChanged))?.into_inner();
            return match answer.header.unwrap_or_default().cluster_id == status.history {
                true => Ok(Some(answer.ttl)),
                false => Err(Error::LeaderChanged.into()),
            };
        }
    }

    fn members(&self) -> Vec<pb::Member> {
        self.member
            .status
            .borrow()
            .members
            .iter()
            .map(describe)
            .collect()
    }

    /// Adds the members as they stand after a change.
    async fn changed<T>(
        &self,
        outcome: Result<T, consensus::ChangeError>,
    ) -> Result<(T, Vec<pb::Member>), Status> {
        let outcome = outcome.map_err(|error| self.member.change_refusal(error))?;
        // The change is made even if this fails, as it does on a member that removed itself.
        _ = self.member.barrier().await;
        Ok((outcome, self.members()))
    }
}

fn ttl_seconds(outcome: &Outcome) -> i64 {
    match outcome {
        Outcome::Lease(lease, _) => lease.ttl_seconds,
        _ => unreachable!("a grant or renewal returns its lease"),
    }
}

/// Clients and peers share one endpoint.
fn describe(member: &consensus::Member) -> pb::Member {
    pb::Member {
        id: member.id,
        name: member.name.clone(),
        peer_ur_ls: vec![member.url.clone()],
        client_ur_ls: vec![member.url.clone()],
        is_learner: member.is_learner,
        stays_learner: member.stays_learner,
    }
}
