//! One upstream server: its connections, and its revision probe.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use tidemark_etcd::RENEWAL_CONNECTIONS;
use tidemark_history::{HistoryId, KeyRange, Revision};
use tidemark_kv::{StoreKind, Timeline};
use tidemark_net::{Arrivals, Caller, DedicatedPool, Dialer, WaitingConnection, WaitingPool};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout};
use tonic::Code;
use tonic::transport::Channel;

use super::connection::{Connection, Run, explain, is_broken};
use super::learning::Place;
use super::rollback::Checked;
use super::trust::Candidate;
use super::version::check_version;
use crate::Era;
use crate::timing::{PROBE_TIMEOUT, REPLAY_TIMEOUT, SLOWNESS_MEMORY};
use crate::upstream::retry::Patience;
use crate::upstream::unsuitable::{Unsuitable, check_identity, check_release};

/// What a member said to a probe.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub identity: HistoryId,
    pub revision: Revision,
    /// The mirrored keys did not change between this and `revision`.
    pub quiet_after: Revision,
    /// See [`crate::Mirror::skipped_revision`]. Zero says nothing.
    pub skipped_revision: Revision,
    /// The store behind the member, if that is a cache.
    pub store: StoreKind,
    /// Whether the member is a cache, and no member of the store.
    pub is_cache: bool,
    pub member_id: u64,
    /// The member's Raft term.
    pub term: u64,
    /// How often the feed had left a member when the probe was sent.
    pub feeds_left: u64,
    pub run: Run,
    pub asked: Instant,
    pub round_trip: Duration,
    /// Whether the history is known, or has to be assumed, to be another under the same identity.
    pub is_replaced: bool,
}

/// The timelines in an answer to a probe. `None` if the server has none.
pub type Listed = Option<Vec<Timeline>>;

type Control = Mutex<Option<Arc<Connection>>>;

/// A connection that carries only renewals.
struct RenewalConnection {
    nth: usize,
    /// The serial number of the trusted connection for probes that it was made beside.
    beside: Option<u64>,
    channel: Channel,
}

pub struct Member {
    /// The configured address. Connections go to [`Member::address`].
    pub url: String,
    pub(super) place: Mutex<Place>,
    pub position: usize,
    dialer: Dialer,
    /// Shared by all members: the serial number of the latest connection.
    connections: Arc<AtomicU64>,
    /// For probes alone, so that none queues behind a stream or a client's calls.
    pub(super) control: Arc<Control>,
    /// It outlasts `control`, and can still vouch for its successor unless it has broken.
    pub(super) last_trusted: Control,
    /// Its answer, for as long as that waits for a comparison.
    pub(super) candidate: Mutex<Weak<Candidate>>,
    /// With the serial number of the trusted connection for probes that it was made beside, if any.
    passing_on: Mutex<(Option<u64>, Channel)>,
    /// Replaced whenever `passing_on` is, for the same reasons.
    pools: Mutex<(WaitingPool, DedicatedPool)>,
    for_renewals: Mutex<[Option<RenewalConnection>; RENEWAL_CONNECTIONS]>,
    redials: AtomicU64,
    trusted_run: AtomicU64,
    /// It has answered with a history other than the mirror's, and not with the mirror's since.
    pub(super) has_diverged: AtomicBool,
    /// Its latest answer was a vote for a history that the mirror does not follow.
    pub(super) is_stray: AtomicBool,
    /// How the operator can make the mirror follow that other history, if an overrule began it.
    pub choice: Mutex<Option<String>>,
    pub(super) is_cache: AtomicBool,
    /// Whether the first server to answer here was a cache.
    pub(super) began_as_cache: OnceLock<bool>,
    /// It is a cache that follows exactly the same keys.
    pub has_same_prefix: AtomicBool,
    /// What it has sent that no etcd would. It is never asked again.
    disqualified: OnceLock<Unsuitable>,
    /// Why its latest answer was refused, if an operator has to act on that.
    pub(super) refusal: Mutex<Option<String>>,
    /// So that a member that stays down is logged once.
    pub(super) is_failing: AtomicBool,
    /// Its latest answer said that it is far slower than the other members.
    pub(super) is_sick: AtomicBool,
    /// When a stream last left it although it was not silent.
    slow_at: Mutex<Option<Instant>>,
}

impl Member {
    pub(super) fn new(
        url: &str,
        position: usize,
        dialer: &Dialer,
        connections: &Arc<AtomicU64>,
    ) -> anyhow::Result<Self> {
        let control = Arc::default();
        Ok(Self {
            url: url.to_owned(),
            place: Mutex::default(),
            position,
            dialer: dialer.clone(),
            connections: connections.clone(),
            passing_on: Mutex::new((None, channel_for_clients(dialer, url, &control)?)),
            pools: Mutex::default(),
            for_renewals: Mutex::default(),
            redials: 0.into(),
            trusted_run: 0.into(),
            control,
            last_trusted: Mutex::default(),
            candidate: Mutex::default(),
            has_diverged: false.into(),
            is_stray: false.into(),
            choice: Mutex::default(),
            is_cache: false.into(),
            began_as_cache: OnceLock::new(),
            has_same_prefix: false.into(),
            disqualified: OnceLock::new(),
            refusal: Mutex::default(),
            is_failing: false.into(),
            is_sick: false.into(),
            slow_at: Mutex::default(),
        })
    }

    /// The configured address, or that of the member which stands in for it.
    pub fn address(&self) -> String {
        let stand_in = self.place.lock().stand_in.clone();
        stand_in.map_or_else(|| self.url.clone(), |(_, url)| url)
    }

    /// Whether `url` is well formed, and as secure as this process's credentials demand.
    pub(super) fn can_dial(&self, url: &str) -> bool {
        self.dialer.channel(url).is_ok()
    }

    /// Its page of metrics.
    pub async fn metrics(&self) -> anyhow::Result<bytes::Bytes> {
        ensure!(!self.is_stray(), "it is no member of this cache's cluster");
        self.dialer.get(&self.address(), "/metrics").await
    }

    pub(super) fn disconnect(&self) {
        *self.control.lock() = None;
        *self.passing_on.lock() = (None, self.dial());
        *self.pools.lock() = Default::default();
    }

    /// What the operator does to make the mirror follow this stray, if it takes an operator.
    pub fn cure(&self) -> Option<String> {
        match self.has_diverged.load(Relaxed) {
            true => Some("you restart the cache and its clients, which accepts that it has gone back and lost writes".to_owned()),
            false => self.choice.lock().clone(),
        }
    }

    /// Whether its latest answer came from another history than the mirror's.
    pub fn is_stray(&self) -> bool {
        self.is_stray.load(Relaxed) || self.has_diverged.load(Relaxed)
    }

    /// Notes that a stream leaves it for being slow or behind. Streams then prefer the others.
    pub fn note_slowness(&self) {
        *self.slow_at.lock() = Some(Instant::now());
    }

    /// When that last happened, unless it was long ago.
    pub(super) fn slow_at(&self) -> Option<Instant> {
        (*self.slow_at.lock()).filter(|at| at.elapsed() < SLOWNESS_MEMORY)
    }

    pub fn was_slow(&self) -> bool {
        self.slow_at().is_some()
    }

    pub(super) fn is_well(&self) -> bool {
        !(self.is_failing.load(Relaxed) || self.is_sick.load(Relaxed) || self.is_stray())
    }

    /// Whether it is connected, and not known to be sick, failing or a stray.
    pub fn is_usable(&self) -> bool {
        self.is_well() && self.control.lock().is_some()
    }

    /// Notes that `answer` has come over `connection` from the history of `era`.
    pub(super) fn trust(&self, connection: &Arc<Connection>, era: Era, answer: Answer) {
        self.trusted_run.store(answer.run.id, Relaxed);
        *connection.trusted_at.lock() = Some((era, answer.run));
        *connection.checked.lock() = Some(Checked::of(era, answer));
        *self.last_trusted.lock() = Some(connection.clone());
        self.has_diverged.store(false, Relaxed);
        self.note_seat(connection, answer.member_id);
    }

    /// Stops all use of the member, if `failure` shows that it is no true etcd.
    pub fn note_failure(&self, failure: &anyhow::Error) {
        if let Some(breach) = failure.downcast_ref() {
            let (url, breach) = (self.address(), *breach);
            _ = self.disqualified.set(Unsuitable::Imitation { url, breach });
        }
    }

    fn check_qualified(&self) -> Result<(), Unsuitable> {
        self.disqualified.get().cloned().map_or(Ok(()), Err)
    }

    /// The connection that clients' calls share. A proxy would keep it open when the server is
    /// replaced, so it lasts no longer than the trust in the connection for probes.
    pub fn passing_on(&self) -> Channel {
        let mut shared = self.passing_on.lock();
        let beside = self.trusted_control().map(|it| it.serial);
        if shared.0 != beside {
            *shared = (beside, self.dial());
            *self.pools.lock() = Default::default();
        }
        shared.1.clone()
    }

    /// The `nth` connection for renewals, which takes the place of an earlier one. Like the shared
    /// connection, it lasts no longer than the trust that it was made under.
    pub fn for_renewals(&self, nth: usize) -> Channel {
        let beside = self.trusted_control().map(|it| it.serial);
        let place = &mut self.for_renewals.lock()[nth % RENEWAL_CONNECTIONS];
        place.take_if(|it| it.nth < nth || it.beside != beside);
        let dial = || RenewalConnection {
            nth,
            beside,
            channel: self.dial(),
        };
        place.get_or_insert_with(dial).channel.clone()
    }

    /// Whether its connection for probes is known to lead to the history of `era`.
    pub fn is_trusted_in(&self, era: Era) -> bool {
        let trusted_at = self.trusted_control().and_then(|it| *it.trusted_at.lock());
        trusted_at.is_some_and(|it| it.0 == era) && !self.is_stray()
    }

    /// A connection for a call that may wait for ever.
    pub fn waiting_connection(&self, caller: &Caller) -> Arc<WaitingConnection> {
        // This replaces the pool if the trust that it was made under has ended.
        self.passing_on();
        self.pools.lock().0.take(caller, || self.dial())
    }

    /// A connection that no other call has while it is held.
    pub fn dedicated_connection(&self) -> Arc<WaitingConnection> {
        self.passing_on();
        self.pools.lock().1.take(|| self.dial())
    }

    /// How often [`Member::redial`] has replaced the shared connection.
    pub fn redials(&self) -> u64 {
        self.redials.load(SeqCst)
    }

    /// Replaces the shared connection, unless that was done since [`Member::redials`] gave `seen`.
    pub fn redial(&self, seen: u64) {
        let mut shared = self.passing_on.lock();
        if self.redials() == seen {
            shared.1 = self.dial();
            *self.pools.lock() = Default::default();
            self.redials.fetch_add(1, SeqCst);
        }
    }

    /// The run of the process that was last trusted here. Zero if it named none.
    pub fn trusted_run(&self) -> u64 {
        self.trusted_run.load(Relaxed)
    }

    /// The connection for probes, if a probe on it has been believed.
    pub fn probed_channel(&self) -> Option<Channel> {
        self.trusted_control().map(|it| it.channel.clone())
    }

    pub(super) fn trusted_control(&self) -> Option<Arc<Connection>> {
        let control = self.control.lock().clone();
        control.filter(|it| it.trusted_at.lock().is_some())
    }

    /// A new channel for clients' calls.
    pub fn dial(&self) -> Channel {
        channel_for_clients(&self.dialer, &self.address(), &self.control)
            .expect("the URL was accepted before")
    }

    /// A new channel to whichever server answers at `url`.
    pub(super) fn dial_unchecked(&self, url: &str) -> Channel {
        self.dialer
            .channel(url)
            .expect("the URL was accepted before")
    }

    /// A new connection to a server whose version is safe, and its serial number.
    pub(super) async fn connect(&self, arrivals: Arrivals) -> anyhow::Result<(Channel, u64)> {
        let (channel, url) = self.open(&arrivals)?;
        // A channel connects at its first call, so it gets its number only after that.
        check_version(&url, &channel).await?;
        Ok((channel, self.connections.fetch_add(1, SeqCst) + 1))
    }

    fn open(&self, arrivals: &Arrivals) -> anyhow::Result<(Channel, String)> {
        self.check_qualified()?;
        let url = self.address();
        Ok((self.dialer.single_connection(&url, arrivals)?, url))
    }

    /// The connection for probes, made anew if it was lost.
    pub(super) async fn control(&self, keys: &KeyRange) -> anyhow::Result<Arc<Connection>> {
        if let Some(control) = self.control.lock().clone() {
            return Ok(control);
        }
        let patience = Patience::new(REPLAY_TIMEOUT);
        let (channel, url) = self.open(&patience.arrivals)?;
        let connection = Connection::open(channel, url, patience, keys, &self.connections).await?;
        ensure!(
            connection.url == self.address(),
            "it is sought elsewhere by now"
        );
        let greeted = &connection.greeted;
        let is_cache = connection.is_cache();
        self.is_cache.store(is_cache, Relaxed);
        _ = self.began_as_cache.set(is_cache);
        (self.has_same_prefix).store(greeted.has_same_prefix, Relaxed);
        let connection = Arc::new(connection);
        Ok(self.control.lock().get_or_insert(connection).clone())
    }

    /// Replaces the connection for probes if it has broken since it was last used, and says whether it did.
    pub(super) async fn reconnect(&self, keys: &KeyRange) -> bool {
        let control = self.control.lock().clone();
        if let Some(control) = control
            && control.has_ended().await
        {
            (self.control.lock()).take_if(|held| Arc::ptr_eq(held, &control));
        }
        let is_lost = self.control.lock().is_none();
        is_lost && self.control(keys).await.is_ok()
    }

    /// Reads the revision linearizably, and returns the connection that it came over. That has a fresh
    /// roster if it is not trusted yet, or if the caller `wants_roster`.
    pub(super) async fn probe(
        &self,
        keys: &KeyRange,
        applied: Revision,
        timeline: u64,
        wants_roster: bool,
    ) -> anyhow::Result<(Answer, Listed, Arc<Connection>)> {
        let probing = async {
            self.check_qualified()?;
            let control = self.control(keys).await?;
            let sent = Instant::now();
            let answer = timeout(PROBE_TIMEOUT, control.probe_since(applied, timeline)).await?;
            let round_trip = sent.elapsed();
            if answer.as_ref().is_err_and(is_broken) {
                (self.control.lock()).take_if(|held| Arc::ptr_eq(held, &control));
            }
            // etcd takes its user from a connection's handshake, so only new ones show a new certificate.
            if (answer.as_ref()).is_err_and(|it| it.code() == Code::PermissionDenied) {
                self.disconnect();
                // It could vouch for no successor, and would pass for a member that is only slow.
                (self.last_trusted.lock()).take_if(|held| Arc::ptr_eq(held, &control));
            }
            let answer = answer.map_err(explain)?;
            let header = answer.header.context("a response has no header")?;
            check_identity(&control.url, &header)?;
            // Behind a proxy, it may be another server than the one that was greeted.
            if control.greeted.header.is_some() {
                check_release(&control.url, &answer)?;
            }
            self.is_sick.store(answer.is_sick, Relaxed);
            let (run, is_cache) = (Run::of(&answer), self.is_cache.load(Relaxed));
            let store = match answer.names_history {
                true => StoreKind::Tidemark,
                false => StoreKind::Etcd,
            };
            *control.predecessors.lock() = super::vote::predecessors_in(&answer);
            // The next attempt finds the timeline that the member proposes.
            ensure!(
                !answer.has_timelines || (header.timeline != 0 && !answer.timelines.is_empty()),
                "it is in no timeline yet"
            );
            let timelines = answer.has_timelines.then_some(answer.timelines);
            let answer = Answer {
                identity: HistoryId(header.cluster_id),
                revision: Revision(header.revision),
                quiet_after: Revision(answer.quiet_after),
                skipped_revision: Revision(answer.skipped_revision),
                store,
                is_cache,
                member_id: header.member_id,
                term: header.raft_term,
                feeds_left: 0,
                run,
                asked: sent,
                round_trip,
                is_replaced: false,
            };
            let is_new = control.trusted_at.lock().is_none_or(|it| it.1 != run);
            let is_foreign =
                (control.roster.lock().as_ref()).is_some_and(|it| it.contradicts(&answer));
            // Behind a cache too, only its members tell a stray etcd from the cluster.
            if is_foreign || ((!is_cache || store.is_etcd()) && (wants_roster || is_new)) {
                control.read_roster().await?;
            }
            anyhow::Ok((answer, timelines, control))
        };
        let outcome = probing.await;
        // The connections may have died without a reset.
        if outcome.as_ref().is_err_and(anyhow::Error::is::<Elapsed>) {
            self.disconnect();
        }
        outcome
    }
}

/// A channel that reaches only the process which the probes have come to trust. Whatever else
/// answers at its address may be a stray, which would acknowledge a client's write and lose it.
fn channel_for_clients(
    dialer: &Dialer,
    url: &str,
    control: &Arc<Control>,
) -> anyhow::Result<Channel> {
    let (control, own_url) = (control.clone(), url.to_owned());
    // A slow dial could otherwise take a call that was meant for one history to the next.
    let beside = control.lock().as_ref().map(|it| it.serial);
    dialer.checked_channel(url, move || {
        let is_trusted = |it: &Arc<Connection>| {
            it.url == own_url
                && beside.is_none_or(|serial| serial == it.serial)
                && it.trusted_at.lock().is_some()
        };
        let trusted = control.lock().clone().filter(is_trusted);
        async move {
            let trusted = trusted.context("it has not shown that it has this cache's history")?;
            timeout(PROBE_TIMEOUT, trusted.check_alive()).await?
        }
    })
}
