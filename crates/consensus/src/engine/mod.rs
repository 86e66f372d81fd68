//! The event loop around the Raft library. It never blocks and never touches the disk.
//!
//! A turn takes whatever has arrived and then flushes once, so batches grow with load and an idle
//! member adds no delay. Each submodule adds one concern to [`Engine`].

mod cached_log;
mod comparison;
mod election;
mod generations;
mod health;
mod lagging;
mod lifecycle;
mod link;
mod members;
mod overrule;
mod own_disk;
mod pacing;
mod peers;
mod proposals;
mod reads;
mod replication;
mod resolve;
mod rivals;
mod rounds;
mod snapshots;
mod sole_voter;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use raft::{Raft, StateRole};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior};
use tokio_util::sync::CancellationToken;

use self::cached_log::CachedLog;
use self::comparison::Comparison;
use self::election::Election;
use self::generations::Generations;
use self::health::Health;
use self::lifecycle::Readiness;
use self::members::Changes;
use self::overrule::{Answers, Inquiry};
use self::own_disk::DiskLag;
use self::peers::Peer;
use self::proposals::Proposals;
use self::reads::Reads;
use self::replication::Writes;
use self::resolve::Orders;
use self::rivals::{Fetched, Replacement};
use self::snapshots::Snapshots;
use self::sole_voter::Outsiders;
use crate::applier::Job;
use crate::config::ELECTION_TICKS;
use crate::dispatch::Dispatcher;
use crate::membership::random_id;
use crate::node::{OverruleReplier, Request, Shared};
use crate::recovery::Trust;
use crate::storage::segments::Segments;
use crate::storage::snapshot::Snapshot;
use crate::storage::{Loaded, fatal};
use crate::wire::{
    Batch, Disputes, Entry, Identity, Membership, Position, SnapshotHeader, StateDigest, frame,
};
use crate::workers::Workers;
use crate::{Disk, Fatal, Member, MemberId, Phase};

const HEARTBEAT_TICKS: u64 = 2;
/// The most inputs of one kind in a turn, so that neither kind, nor the clock, is starved.
const TURN_INPUTS: usize = 1_024;
const APPEND_BYTES: u64 = 1 << 20;
/// Appends that a follower may have unanswered: at most 128 MiB.
const APPENDS_IN_FLIGHT: usize = 128;

/// Why the engine ended.
pub enum Exit {
    Stopped,
    Failed(Fatal),
    /// This member has served a state that is not the cluster's, as the text explains.
    Diverged(String),
    Restart(Restart),
}

/// Why the member goes on as a new incarnation.
pub enum Restart {
    /// A peer's state takes the place of this member's data, which an overrule has ended or which is
    /// no part of the cluster's log.
    Replaced(Box<Fetched>),
    /// This member was removed and added again, as `id`. Its state machine is at `held`.
    AddedAgain {
        id: MemberId,
        membership: Box<Membership>,
        held: Box<SnapshotHeader>,
    },
    /// An empty member took an id from a peer that did not know of its removal yet.
    Misidentified,
    Overruled(Box<Overrule>),
}

pub struct Overrule {
    /// Where the state machine is, in the old history.
    pub held: SnapshotHeader,
    /// The rest of the log, then `membership` and the operator's command. Writing it is the overrule.
    pub record: Batch,
    pub membership: Membership,
    pub replier: OverruleReplier,
}

/// What the engine's own links and workers tell it.
enum Event {
    Frame {
        from: MemberId,
        link: u64,
        body: frame::Body,
    },
    /// A connection to this peer was refused, so its process is probably dead.
    Refused(MemberId),
    /// This many more batches are durable.
    Synced(usize),
    /// Entries read back from the disk, starting at the index given.
    Read(u64, Vec<Entry>),
    /// `None` if it was given up for a newer one.
    SnapshotSaved(io::Result<Option<Box<Snapshot>>>),
    SnapshotFetched(io::Result<Box<Snapshot>>),
    ReplacementFetched(io::Result<Box<Fetched>>),
    /// What the other members said before an overrule.
    Answered(Answers),
    Trimmed,
    IdentitySaved(Box<Identity>),
    /// The state machine has published a round of catching up.
    RoundApplied,
    /// The member of this name on the command line knows this membership.
    Described(String, Membership),
    /// With the number of rounds that cover the state. `None` if the applier has failed.
    Digested(Option<(StateDigest, u64)>),
    DiskFailed(io::Error),
}

pub struct Engine<R: Send + 'static> {
    shared: Arc<Shared>,
    disk: Arc<dyn Disk>,
    workers: Workers,
    random: StdRng,
    events: mpsc::UnboundedSender<Event>,
    inbox: mpsc::UnboundedReceiver<Event>,
    applier: Dispatcher<R>,

    id: MemberId,
    incarnation: u64,
    /// The tick at which this incarnation began.
    incarnated_at: u64,
    generations: Generations,
    /// The number of ticks so far. However long this process stalls, that counts as one tick, so it
    /// does not mistake its own stall for silence from a peer.
    now: u64,
    ticked_at: Instant,
    /// The first tick since this process started, or last stalled for an election timeout.
    awake_since: u64,
    /// `raft_log.applied` is the last entry handed to the applier.
    raft: Raft<CachedLog>,
    segments: Segments,
    /// The newest membership known to be committed.
    membership: Membership,
    trust: Trust,
    /// Set from when the disk is found empty until it holds all that this member may have promised.
    is_refilling: bool,
    /// Set from an overrule that its operator gave up until this member is in Raft again.
    pub is_overrule_abandoned: bool,
    readiness: Readiness,
    /// Whether clients may have seen this member's state since it was loaded.
    has_served: bool,
    peers: BTreeMap<MemberId, Peer>,
    reports_due: bool,
    outsiders: Outsiders,
    /// Set once a peer has shown that this sole voter's disk is old. It never leads on it again.
    is_left_behind: bool,
    inquiry: Option<Inquiry>,
    replacement: Replacement,
    pub disputes: Disputes,
    orders: Orders,

    election: Election,
    health: Health,
    writes: Writes,
    disk_lag: Option<DiskLag>,
    /// Set from when a stall takes this member out of service until it has caught up.
    is_waiting_for_disk: bool,
    proposals: Proposals<R>,
    reads: Reads,
    snapshots: Snapshots,
    changes: Changes,
    comparison: Comparison,
    /// Set once a shutdown has begun. At this tick the member stops even if no other has taken
    /// over.
    stop_by: Option<u64>,
    exit: Option<Exit>,
}

impl<R: Send + 'static> Engine<R> {
    pub fn new(
        shared: Arc<Shared>,
        disk: Arc<dyn Disk>,
        identity: &Identity,
        loaded: Loaded,
        applier: Dispatcher<R>,
        seed: u64,
    ) -> Self {
        let id = identity.id;
        let mut random = StdRng::seed_from_u64(seed);
        let (events, inbox) = mpsc::unbounded_channel();
        let workers = Workers::new(disk.clone());
        let writes = Writes::start(
            &shared,
            &disk,
            &workers,
            &loaded,
            events.clone(),
            random.fork(),
        );
        let config = raft::Config {
            id,
            applied: loaded.log.commit,
            pre_vote: true,
            check_quorum: true,
            heartbeat_tick: HEARTBEAT_TICKS as usize,
            election_tick: election::CHECK_QUORUM_TICKS,
            // The library draws its timeouts from an unseeded source, so its timer never fires.
            min_election_tick: usize::MAX / 2,
            max_election_tick: usize::MAX,
            max_size_per_msg: APPEND_BYTES,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let log = CachedLog::new(&loaded);
        let raft = Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()));
        shared.applied.store(loaded.log.commit, Ordering::Release);
        shared.unapplied_bytes.store(0, Ordering::Relaxed);
        shared
            .replay_cost
            .store(loaded.replay_cost, Ordering::Relaxed);
        let mut engine = Self {
            id,
            incarnation: random_id(&mut random),
            incarnated_at: 0,
            generations: Generations::default(),
            now: 0,
            ticked_at: Instant::now(),
            awake_since: 0,
            raft: raft.expect("the settings are valid"),
            segments: loaded.log.segments.clone(),
            snapshots: Snapshots::new(&loaded),
            membership: loaded.membership,
            trust: Trust::Waiting(
                "asking the other members whether this disk is current".to_owned(),
            ),
            is_refilling: identity.blank,
            is_overrule_abandoned: false,
            readiness: Readiness::Behind { rounds: 0 },
            has_served: false,
            peers: BTreeMap::new(),
            reports_due: true,
            outsiders: Outsiders::default(),
            is_left_behind: false,
            inquiry: None,
            replacement: Replacement::default(),
            disputes: identity.disputes.clone().unwrap_or_default(),
            orders: Orders::default(),
            comparison: Comparison::default(),
            election: Election::default(),
            health: Health::default(),
            writes,
            disk_lag: None,
            is_waiting_for_disk: false,
            proposals: Proposals::default(),
            reads: Reads::default(),
            changes: Changes::default(),
            stop_by: None,
            exit: None,
            shared,
            disk,
            workers,
            random,
            events,
            inbox,
            applier,
        };
        engine.changes.saved_membership_index = engine.membership.index;
        engine.changes.is_saved_as_blank = identity.blank;
        engine.changes.is_known_lone = identity.is_known_lone;
        engine.generations.highest = identity.generations.clone();
        let copied_from = match loaded.copied_from {
            0 => identity.copied_from,
            source => source,
        };
        (engine.comparison).note_copy(copied_from, loaded.snapshot_index);
        if engine.note_empty_disk() {
            engine.save_identity();
        }
        engine.announce_membership();
        engine.announce_disputes();
        engine.adopt_own_memberships();
        engine.announce_lone_restart();
        engine
    }

    pub async fn run(
        &mut self,
        requests: &mut mpsc::UnboundedReceiver<Request<R>>,
        shutdown: &CancellationToken,
    ) -> Exit {
        let mut ticks = tokio::time::interval(self.shared.config.tick());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut cancelled = std::pin::pin!(shutdown.cancelled());
        let mut gathered = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            if let Some(exit) = self.exit.take() {
                return exit;
            }
            let wake_at = self.proposals.wake_at;
            if let Some(at) = wake_at.filter(|at| *at != gathered.deadline()) {
                gathered.as_mut().reset(at);
            }
            tokio::select! {
                biased;
                () = &mut cancelled, if self.stop_by.is_none() => self.begin_shutdown(),
                _ = ticks.tick() => self.tick(),
                Some(event) = self.inbox.recv() => self.handle_event(event),
                Some(request) = requests.recv() => self.handle_request(request),
                () = &mut gathered, if wake_at.is_some() => {}
            }
            for _ in 0..TURN_INPUTS {
                let Some(event) = self
                    .exit
                    .is_none()
                    .then(|| self.inbox.try_recv().ok())
                    .flatten()
                else {
                    break;
                };
                self.handle_event(event);
            }
            for _ in 0..TURN_INPUTS {
                let Some(request) = self
                    .exit
                    .is_none()
                    .then(|| requests.try_recv().ok())
                    .flatten()
                else {
                    break;
                };
                self.handle_request(request);
            }
            if self.exit.is_none() {
                self.flush();
                self.applier.release(self.raft.raft_log.persisted);
                self.applier.dispatch().await;
            }
        }
    }

    /// Closes every link, and waits until nothing touches the disk.
    pub async fn stop(mut self) {
        self.applier.release(self.raft.raft_log.persisted);
        self.peers.clear();
        *self.shared.report.lock() = None;
        self.proposals.refuse_unsent(crate::Error::Stopped);
        self.workers.stop().await;
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Frame { from, link, body } => self.handle_frame(from, link, body),
            Event::Refused(peer) => self.suspect(peer),
            Event::Synced(batches) => self.handle_synced(batches),
            Event::Read(first, entries) => self.handle_entries_read(first, entries),
            Event::SnapshotSaved(result) => self.handle_snapshot_saved(result),
            Event::SnapshotFetched(result) => self.handle_snapshot_fetched(result),
            Event::ReplacementFetched(result) => self.handle_replacement(result),
            Event::Answered(answers) => self.finish_overrule(answers),
            Event::Trimmed => self.snapshots.trimming = false,
            Event::IdentitySaved(identity) => self.handle_identity_saved(*identity),
            Event::RoundApplied => self.finish_round(),
            Event::Described(name, membership) => {
                drop(self.outsiders.answers.insert(name, membership))
            }
            Event::Digested(digest) => self.handle_digest(digest),
            Event::DiskFailed(error) => self.exit = Some(Exit::Failed(fatal(error))),
        }
    }

    fn handle_request(&mut self, request: Request<R>) {
        match request {
            Request::Propose(command, patience, replier, permit) => {
                self.queue_proposal(command, patience, replier, permit)
            }
            Request::Barrier(replier, permit) => self.queue_barrier(replier, permit),
            Request::Change(change, replier) => self.changes.queue.push_back((change, replier)),
            Request::HandOver(successor, replier) => {
                drop(replier.send(self.hand_over_to(successor)))
            }
            Request::Overrule(command, replier) => self.begin_overrule(command, replier),
            Request::Resolve(resolution, replier) => self.resolve(resolution, replier),
            Request::Excuse(learner, replier) => drop(replier.send(self.excuse(learner))),
            Request::Subscribe(subscription, outbox) => self.subscribe(subscription, outbox),
            Request::Copy(replier) => drop(replier.send(self.copy_log())),
            Request::SendSnapshot(version, sender) => self.send_snapshot(version, sender),
        }
    }

    fn tick(&mut self) {
        self.now += 1;
        let last_tick = std::mem::replace(&mut self.ticked_at, Instant::now());
        if last_tick.elapsed() > self.shared.config.election_timeout {
            self.awake_since = self.now;
        }
        self.reports_due |= self.now.is_multiple_of(HEARTBEAT_TICKS);
        self.tick_peers();
        self.reconsider_trust();
        self.tick_health();
        self.tick_own_disk();
        self.tick_election();
        self.tick_proposals();
        self.tick_reads();
        self.tick_snapshots();
        self.tick_members();
        self.tick_comparison();
    }

    /// Acts on everything that arrived in this turn. Work that readers and writers wait for comes
    /// first.
    fn flush(&mut self) {
        self.store_new_entries();
        self.apply_committed();
        if self.exit.is_some() {
            return;
        }
        self.applier.release(self.raft.raft_log.persisted);
        self.flush_reads();
        self.flush_changes();
        self.flush_proposals();
        self.replicate();
        self.update_readiness();
        if std::mem::take(&mut self.reports_due) {
            self.send_reports();
        }
        self.publish_status();
        self.finish_shutdown();
    }

    fn publish_status(&mut self) {
        let shared = &self.shared;
        shared
            .committed
            .store(self.raft.raft_log.committed, Ordering::Relaxed);
        let (term, leader) = (self.raft.term, self.leader());
        let changed = |status: &crate::Status| (status.term, status.leader) != (term, leader);
        if changed(&shared.status.borrow()) {
            shared
                .status
                .send_modify(|status| (status.term, status.leader) = (term, leader));
            shared.metrics.term.set(term as i64);
            shared.metrics.has_leader.set(leader.is_some().into());
            shared.metrics.is_leader.set(self.is_leader().into());
            if leader.is_some() && std::mem::replace(&mut self.election.last_led_term, term) != term
            {
                shared.metrics.leader_changes.inc();
                tracing::info!(term, leader = self.membership.names(leader), "new leader");
            }
        }
        self.is_overrule_abandoned &= self.trust.promises().is_none();
        shared.set_phase(self.phase_in_dispute().unwrap_or_else(|| self.phase()));
    }

    fn phase(&self) -> Phase {
        match (&self.trust, self.readiness) {
            (Trust::Waiting(reason), _) if self.is_overrule_abandoned => Phase::Waiting(format!(
                "an overrule did not finish, and has changed nothing; {reason}"
            )),
            (Trust::Waiting(reason), _) => Phase::Waiting(reason.clone()),
            (_, Readiness::Serving) => Phase::Serving,
            _ if self.is_waiting_for_disk => Phase::Stalled,
            (Trust::Trusted(_), _) if self.membership.awaits_copies => Phase::Waiting(format!(
                "waiting for {} to copy the restored data; `tidemark member remove` takes out one that is gone",
                self.membership.names(self.membership.joining())
            )),
            _ if self.membership.joining().any(|id| id == self.id) => {
                (self.explain_held_promotion()).map_or(Phase::CatchingUp, Phase::Waiting)
            }
            _ => Phase::CatchingUp,
        }
    }

    /// Lets the rest of the process, and the links, follow the membership.
    fn announce_membership(&mut self) {
        *self.shared.membership.lock() = Some(self.membership.clone());
        // The status outlives an engine, and after an overrule no peer is left to tell of versions.
        let earlier = self.shared.status.borrow().clone();
        self.shared.status.send_modify(|status| {
            status.id = self.id;
            status.history = self.membership.history;
            status.required_version = self.membership.required_version();
            status.predecessors = self.membership.superseded.clone();
            let members = self.membership.members.iter();
            status.members = Vec::from_iter(members.map(|member| Member {
                url: self.url_of(member).into(),
                ..member.into()
            }));
        });
        self.link_members();
        self.note_versions(
            earlier.members.iter().map(|it| it.id),
            earlier.lowest_version,
        );
        self.publish_lowest_version();
    }

    fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    fn leader(&self) -> Option<MemberId> {
        Some(self.raft.leader_id).filter(|id| *id != raft::INVALID_ID)
    }

    fn position(&self, index: u64) -> Position {
        Position {
            term: self
                .raft
                .raft_log
                .term(index)
                .expect("the log knows its terms"),
            index,
        }
    }

    fn last_position(&self) -> Position {
        self.position(self.raft.raft_log.last_index())
    }

    /// The tick at which a request that arrives now times out.
    fn request_deadline(&self) -> u64 {
        let config = &self.shared.config;
        self.now
            + config
                .request_timeout
                .div_duration_f64(config.tick())
                .ceil() as u64
    }

    /// Whether an election has taken so long that callers had better try another member.
    fn is_cut_off(&self) -> bool {
        self.leader().is_none() && self.now > self.election.had_leader_at + 3 * ELECTION_TICKS
    }

    fn submit(&self, job: Job<R>) {
        self.applier.submit(job);
    }

    /// Runs `work` off the loop, and takes its result as an event.
    fn in_background(&self, name: &str, work: impl Future<Output = Event> + Send + 'static) {
        let events = self.events.clone();
        self.workers
            .spawn(name, async move { drop(events.send(work.await)) });
    }
}
