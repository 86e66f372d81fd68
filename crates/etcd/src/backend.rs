//! What the front end needs from the process behind it.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tidemark_history::{HistoryId, KeyRange, Reader, Revision, View};
use tidemark_kube::Collection;
use tidemark_kv::validate::TxnLimit;
use tidemark_kv::{Protection, StoreKind, Timelines, TxnOutcome};
use tidemark_load::Board;
use tidemark_net::{FlowId, Policy};
use tidemark_proto::etcdserverpb as pb;
use tidemark_replica::Validity;
use tidemark_slices::source::{Cataloged, EarlierPast};
use tidemark_slices::{Refusal, Slice};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::task_tracker::TaskTrackerToken;
use tonic::Status;

use crate::acknowledged::Acknowledged;
use crate::upstream::Upstream;

/// A copy of the history that the front end can answer reads and watches from.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// What the history keeps beside its keys.
    type Indexes: Cataloged;

    /// The history. Its identity is the `cluster_id` of every response, and revisions below its
    /// `compacted` are refused even while the window still holds them.
    fn history(&self) -> &Reader<Self::Indexes>;

    /// Asked for once. A backend that also confirms writes through another API notes those there.
    fn acknowledged(&self) -> Arc<Acknowledged> {
        Arc::default()
    }

    /// How large a client's transaction may be.
    fn txn_limit(&self) -> TxnLimit {
        TxnLimit::DEFAULT
    }

    /// Who is answering, for response headers.
    fn responder(&self) -> Responder;

    /// Whether this process has finished starting, and is not stopping.
    fn is_serving(&self) -> bool;

    /// Returns once the history holds a real state, however stale. Fails if that takes too long.
    /// Called before every read that passes no barrier.
    async fn ready(&self) -> Result<(), Status>;

    /// Returns once the published history includes every write acknowledged before this call.
    /// Fails if that takes too long.
    async fn barrier(&self) -> Result<(), Status>;

    /// Like [`Backend::ready`], but only the events need be there. A starting cache has those long
    /// before it has the state.
    async fn ready_to_watch(&self) -> Result<(), Status> {
        self.ready().await
    }

    /// Like [`Backend::barrier`], for the events alone.
    async fn barrier_for_watches(&self) -> Result<(), Status> {
        self.barrier().await
    }

    /// Whether a leader is known to stand behind this process. Turns false only after an election
    /// has had time to finish, because that ends every stream that asked for `hasleader`.
    fn has_leader(&self) -> watch::Receiver<bool>;

    /// Tells a member that its index by owner sees every later event of the history with `view`.
    fn note_index_begun(&self, _view: &View<Self::Indexes>) {}

    /// Extends the history backwards, if it can, until it holds every event after `revision`.
    /// A member can only wait for the snapshot that it is reading.
    async fn reach_back(&self, _revision: Revision) {
        self.history().wait_until(|it| !it.awaits_replacement).await;
    }

    /// Whether that has fallen short of `revision` only for now, so that another attempt may get there.
    fn has_failed_to_fetch(&self, _revision: Revision) -> bool {
        false
    }

    /// [`Backend::reach_back`] does nothing for a revision below this, as far as it has found out.
    fn reach(&self) -> Revision {
        Revision(0)
    }

    /// Asks upstream for the events of `slice` after a revision that the history does not reach.
    async fn earlier_past(
        &self,
        _slice: Slice,
        _after: Revision,
    ) -> Result<EarlierPast<Self::Indexes>, Refusal> {
        Err(Refusal::NotHere)
    }

    /// The revision just below the first of `view`'s history, if that is known. The window may reach
    /// back to it, so that a watch can start at the first, but the store never had it.
    fn skipped_revision(&self, view: &View<Self::Indexes>) -> Option<Revision> {
        // Only a history's first revision has no event, and it is compacted as it is made.
        let begins_history =
            view.floor + 1 == view.compacted && view.events(view.floor, view.compacted).len() == 0;
        begins_history.then_some(view.floor)
    }

    /// Which revisions its clients may go on from. Ask after getting the view that is to be served.
    fn validity(&self) -> Validity {
        Validity::default()
    }

    /// Whether this process has held a history that a restore has replaced.
    fn has_seen_restore(&self) -> bool {
        self.era() > 1
    }

    /// Waits for a short time, if [`Backend::validity`] has yet to be checked for restores.
    async fn wait_for_restore_check(&self) {}

    /// Called when etcd has answered a client's request that may have written `key`.
    fn note_passed_on_write(&self, _key: &[u8]) {}

    /// Waits until [`Backend::validity`] covers the server that calls go to.
    async fn ready_to_pass_on_revisions(&self) -> Result<(), Status> {
        Ok(())
    }

    /// Completes when the watches that were asked for at `arrived` should resume on another server.
    async fn evacuated_since(&self, _arrived: Instant) {
        std::future::pending().await
    }

    /// Whether a watch from `after` should try another server before it is told "too old". It pauses
    /// before it says yes, so that a client which is sent straight back does not spin.
    async fn sends_elsewhere(&self, _after: Revision) -> bool {
        false
    }

    /// Counts the histories that this process has held, from 1. In a later era, a watch that resumes
    /// from beyond the head may have begun in an old history, and would wait for the wrong events.
    fn era(&self) -> u64 {
        1
    }

    /// Tells this process from all others, so that a cache need not compare its history again on a
    /// new connection. Zero says nothing.
    fn run_id(&self) -> u64 {
        0
    }

    /// The timelines of history `identity`, which are empty if the server holds another. They reach
    /// every view that was read before. `None` if the store has no timelines, as etcd has not.
    fn timelines(&self, _identity: HistoryId) -> Option<Timelines> {
        None
    }

    /// Whether it is a cache that has keys, and misses no objects among them.
    fn has_right_prefix(&self) -> bool {
        false
    }

    /// The keys that the history holds. A request for any other is passed upstream.
    fn keys(&self) -> KeyRange {
        KeyRange::default()
    }

    /// Where a cache's clients should connect. With none, it names the URL that each client used.
    fn advertised_urls(&self) -> Vec<String> {
        Vec::new()
    }

    /// Whether this is a member whose clients would be served sooner by another.
    fn is_sick(&self) -> bool {
        false
    }

    /// Which store this server is, or follows. A cache says etcd until its first probe is answered.
    fn store_kind(&self) -> StoreKind {
        StoreKind::Tidemark
    }

    /// The histories that this one has replaced, each with the round in which `tidemark resolve`
    /// discarded it, or zero if only an overrule has ended it.
    fn predecessors(&self) -> BTreeMap<u64, u64> {
        BTreeMap::new()
    }

    /// Room on the probes' connection, for a tiny call that other caches cannot serve without.
    fn shortcut(&self) -> Option<OwnedSemaphorePermit> {
        None
    }

    /// The same, if a read of `key` is such a call.
    fn shortcut_for(&self, _key: &[u8]) -> Option<OwnedSemaphorePermit> {
        None
    }

    /// Collections whose `writers` hold at this server, although the store's record may not name them.
    fn unrecorded_collections(&self) -> Vec<Arc<Collection>> {
        Vec::new()
    }

    /// Whether it is not ready until the front end has read where secrets lie, and who may write what.
    fn awaits_rules(&self) -> bool {
        false
    }

    /// Ends that wait.
    fn note_rules_known(&self) {}

    /// The operator's say in each call.
    fn policy(&self) -> Option<&dyn Policy> {
        None
    }

    /// Where the caches that follow this server post their load. It is asked for once.
    fn board(&self) -> Arc<Mutex<Board>> {
        Arc::default()
    }

    /// Who decides writes.
    fn authority(&self) -> Authority;
}

/// The parts of a response header that name the server.
#[derive(Clone, Copy, Debug, Default)]
pub struct Responder {
    /// This process's member id.
    pub member_id: u64,
    /// The latest Raft term that it knows of.
    pub raft_term: u64,
}

/// Where writes, leases and administration go.
#[derive(Clone)]
pub enum Authority {
    /// This process is a member of the store, and its history holds every key.
    Local(Arc<dyn Store>),
    /// This process is a cache. What it cannot answer is passed on.
    Upstream(Arc<dyn Upstream>),
}

/// A member that is told to stop goes on taking writes while this is held, for up to a second.
pub struct StopDelay {
    /// Cancelled when it is told.
    pub stopping: CancellationToken,
    /// What the member waits for.
    pub token: TaskTrackerToken,
}

/// A member of the store.
///
/// Requests arrive validated and authorized. The front end sets `cluster_id`, `member_id` and
/// `raft_term` in each top-level header, and the current revision if the header is missing.
#[allow(missing_docs)] // Each method is the etcd call of the same name.
#[async_trait]
pub trait Store: Send + Sync + 'static {
    /// The members that take this one's writes while it is starting or stopping. etcd's clients do
    /// not retry a write, so refusing one would fail it though a majority could have taken it.
    fn substitutes(&self) -> Option<Arc<dyn Upstream>>;

    /// Whether its disk has stalled, so that its writers must go to another member.
    fn is_stalled(&self) -> bool {
        false
    }

    /// Whether it hears a leader. A stalled member does unless it is cut off, though it can prove nothing.
    fn hears_leader(&self) -> bool {
        false
    }

    /// The other members, for a renewal that this one cannot get to the leader.
    fn other_members(&self) -> Option<Arc<dyn Upstream>> {
        None
    }

    /// The identity of the history that this member keeps, even while it is loading. Zero until it
    /// is known.
    fn history_id(&self) -> u64;

    /// Runs a transaction that may write. A Put or DeleteRange arrives as a transaction of one.
    async fn txn(&self, flow: FlowId, request: pb::TxnRequest) -> Result<TxnOutcome, Status>;
    /// The same, but once it may be in the log, it waits for minutes to learn the outcome.
    async fn patient_txn(
        &self,
        flow: FlowId,
        request: pb::TxnRequest,
    ) -> Result<TxnOutcome, Status>;
    /// For a call that has something to write before this member stops.
    fn delay_stop(&self) -> StopDelay;
    async fn compact(
        &self,
        request: pb::CompactionRequest,
    ) -> Result<pb::CompactionResponse, Status>;

    async fn lease_grant(
        &self,
        flow: FlowId,
        request: pb::LeaseGrantRequest,
    ) -> Result<pb::LeaseGrantResponse, Status>;
    /// It fails if the lease holds a key that `protection` covers when it would take effect. `None` if the
    /// protection's conditions did not hold, so that nothing was done.
    async fn lease_revoke(
        &self,
        request: pb::LeaseRevokeRequest,
        protection: Option<Protection>,
    ) -> Result<Option<pb::LeaseRevokeResponse>, Status>;
    /// A key on the lease `id`, as far as this member has got.
    fn find_lease_key(&self, id: i64, is_wanted: &dyn Fn(&[u8]) -> bool) -> Option<Bytes>;
    /// One renewal. An unknown lease is answered with a TTL of 0, not an error.
    async fn lease_keep_alive(
        &self,
        request: pb::LeaseKeepAliveRequest,
    ) -> Result<pb::LeaseKeepAliveResponse, Status>;
    /// An unknown lease is answered with a TTL of -1, not an error.
    async fn lease_time_to_live(
        &self,
        request: pb::LeaseTimeToLiveRequest,
    ) -> Result<pb::LeaseTimeToLiveResponse, Status>;
    async fn lease_leases(
        &self,
        request: pb::LeaseLeasesRequest,
    ) -> Result<pb::LeaseLeasesResponse, Status>;

    async fn alarm(&self, request: pb::AlarmRequest) -> Result<pb::AlarmResponse, Status>;

    async fn member_list(
        &self,
        request: pb::MemberListRequest,
    ) -> Result<pb::MemberListResponse, Status>;
    async fn member_add(
        &self,
        request: pb::MemberAddRequest,
    ) -> Result<pb::MemberAddResponse, Status>;
    async fn member_remove(
        &self,
        request: pb::MemberRemoveRequest,
    ) -> Result<pb::MemberRemoveResponse, Status>;
    async fn member_promote(
        &self,
        request: pb::MemberPromoteRequest,
    ) -> Result<pb::MemberPromoteResponse, Status>;
    async fn move_leader(
        &self,
        request: pb::MoveLeaderRequest,
    ) -> Result<pb::MoveLeaderResponse, Status>;

    /// Answers even with no leader. The front end sets `version` and keeps `db_size` above zero.
    async fn status(&self, request: pb::StatusRequest) -> Result<pb::StatusResponse, Status>;
    /// The bytes of a backup, in pieces of about a megabyte.
    async fn snapshot(&self) -> Result<BoxStream<'static, Result<Bytes, Status>>, Status>;
}
