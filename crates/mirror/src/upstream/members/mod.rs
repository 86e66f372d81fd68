//! The upstream servers, and which of them to ask.

mod believed;
mod connection;
mod continuity;
mod followed;
mod learning;
mod member;
mod origin;
mod probing;
mod recent;
mod rollback;
mod roster;
mod sentinel;
mod spread;
mod trust;
mod version;
mod vote;

use std::convert::Infallible;
use std::sync::{Arc, OnceLock, Weak};

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use tidemark_history::{KeyRange, Reader};
use tidemark_net::Dialer;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

pub use self::believed::{Server, ServerId};
pub use self::connection::{greet, is_broken, read_revision};
pub use self::continuity::{Digest, pages_of};
pub use self::followed::Followed;
pub use self::member::{Answer, Member};
pub use self::origin::EtcdGuard;
use self::probing::Believed;
use self::recent::RecentEvents;
pub use self::recent::ShutOut;
pub use self::rollback::RollCall;
pub use self::trust::Continuity;
use self::trust::{Candidate, Vouched};
use super::Patience;
use crate::barrier::Probed;
use crate::slices::{Slices, Sources};
use crate::timing::{BULK_SILENCE, MISSED_HEARTBEAT, RECONNECT_INTERVAL, TRICKLE_FACTOR};
use crate::{Era, Index, Settings};

pub struct Members {
    all: Vec<Arc<Member>>,
    /// Positions in `all`, in the order of the URLs, which is alike on every mirror.
    by_url: Vec<usize>,
    /// The one that answered the latest probe.
    preferred: AtomicUsize,
    /// Tells all who wait that `preferred` has changed.
    pub moves: Notify,
    /// Chosen at random or by `edge_number`, and returned to after trouble. Otherwise every mirror
    /// would end up on whichever member was the last one standing.
    home: AtomicUsize,
    /// See [`spread`].
    edge_number: OnceLock<usize>,
    /// Tells the feed that the home member answers, or that a member is sick.
    recall: Notify,
    /// Tells the feed that other mirrors are far ahead of it.
    pub outrun: Notify,
    /// The serial number of the latest connection to any member.
    connections: Arc<AtomicU64>,
    /// The history of the latest era.
    followed: ArcSwap<Followed>,
    vouched: watch::Sender<Vouched>,
    believed: Mutex<Option<Believed>>,
    /// The latest survey found that the history of this era is to be replaced.
    outvoted: Mutex<Era>,
    /// With the next two, what an unknown server is compared with.
    history: Reader<Index>,
    slices: Arc<Slices>,
    pub recent: Mutex<RecentEvents>,
    is_edge: bool,
    /// Held during such a comparison.
    comparing: tokio::sync::Mutex<()>,
    /// The server that is being compared, if nothing speaks against it so far.
    being_compared: Mutex<Weak<Candidate>>,
    /// See [`Members::doubts`].
    doubts: AtomicU64,
    /// See [`Continuity`].
    losses: AtomicU64,
    /// See [`Members::blind_losses`].
    blind_losses: AtomicU64,
    /// Counts the answers that have followed an election or a silence.
    interruptions: AtomicU64,
    /// How long the last few probes took that were believed.
    round_trips: Mutex<[Duration; 4]>,
    pub sources: Mutex<Sources>,
    /// The mirrored keys.
    pub keys: KeyRange,
}

impl Members {
    pub fn new(
        settings: &Settings,
        history: Reader<Index>,
        slices: Arc<Slices>,
        dialer: Dialer,
        home: usize,
        followed: Followed,
    ) -> anyhow::Result<Self> {
        let (urls, connections) = (&settings.upstream, Arc::default());
        let member = |at: usize| Member::new(&urls[at], at, &dialer, &connections).map(Arc::new);
        let mut by_url = Vec::from_iter(0..urls.len());
        by_url.sort_by_key(|&at| &urls[at]);
        Ok(Self {
            all: (0..urls.len()).map(member).collect::<Result<_, _>>()?,
            by_url,
            preferred: home.into(),
            moves: Notify::new(),
            home: home.into(),
            edge_number: OnceLock::new(),
            recall: Notify::new(),
            outrun: Notify::new(),
            connections,
            followed: ArcSwap::from_pointee(followed),
            vouched: watch::Sender::default(),
            believed: Mutex::default(),
            outvoted: Mutex::default(),
            history,
            slices,
            is_edge: settings.edge,
            comparing: tokio::sync::Mutex::default(),
            being_compared: Mutex::default(),
            doubts: 0.into(),
            losses: 0.into(),
            blind_losses: 0.into(),
            interruptions: 0.into(),
            round_trips: Mutex::default(),
            recent: Mutex::default(),
            sources: Mutex::new(Sources::new(urls.len())),
            keys: settings.keys(),
        })
    }

    /// The history of the latest era.
    pub fn followed(&self) -> Arc<Followed> {
        self.followed.load_full()
    }

    /// The history of the era of `start`. If one with timelines has replaced it, no answer passes.
    pub fn followed_from(&self, start: Probed) -> Arc<Followed> {
        let latest = self.followed();
        if latest.era == start.era {
            return latest;
        }
        let no_timelines = latest.has_timelines().then(Default::default);
        Arc::new(latest.replaced_by(start.era, start.identity, no_timelines, Default::default()))
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn preferred(&self) -> &Arc<Member> {
        &self.all[self.preferred.load(Relaxed)]
    }

    /// Returns the one that was preferred before.
    fn prefer(&self, position: usize) -> &Member {
        let before = self.preferred.swap(position, Relaxed);
        if before != position {
            self.moves.notify_waiters();
        }
        &self.all[before]
    }

    /// Whether `member` gave the latest answer to a probe, and has failed none since.
    pub fn is_answering(&self, member: &Member) -> bool {
        member.position == self.preferred.load(Relaxed) && !member.is_failing.load(Relaxed)
    }

    pub fn at(&self, position: usize) -> &Arc<Member> {
        &self.all[position]
    }

    pub fn home(&self) -> &Member {
        &self.all[self.home.load(Relaxed)]
    }

    /// The length of the link to upstream. It is the least of several, since an election delays one.
    pub fn round_trip(&self) -> Duration {
        self.round_trips
            .lock()
            .into_iter()
            .min()
            .unwrap_or_default()
    }

    /// Every member in turn, without end, from the preferred one.
    pub fn rotation(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.all.iter().cycle().skip(self.preferred.load(Relaxed))
    }

    /// Deals turns out to the members, alike on every mirror. One that fails or was slow is stood in for.
    pub fn in_turn(&self, turn: usize) -> &Arc<Member> {
        let member = &self.all[self.by_url[turn % self.all.len()]];
        match member.is_well() {
            true => self.or_better(member),
            false => self.instead_of(member),
        }
    }

    /// Where to go when `failed` has let a stream down.
    pub fn instead_of(&self, failed: &Member) -> &Arc<Member> {
        let other = self.others_than(failed).find(|it| !it.is_stray());
        other.unwrap_or(&self.all[failed.position])
    }

    /// From the preferred one on.
    fn others_than(&self, member: &Member) -> impl Iterator<Item = &Arc<Member>> + use<'_> {
        let position = member.position;
        let following = self.all.iter().cycle().skip(position + 1);
        let all = [self.preferred()]
            .into_iter()
            .chain(following.take(self.count()));
        all.filter(move |it| it.position != position)
    }

    /// The members that are up, and last answered with a history that the mirror does not follow.
    pub fn strays(&self) -> impl Iterator<Item = &Arc<Member>> {
        (self.all.iter()).filter(|member| member.is_stray() && member.control.lock().is_some())
    }

    /// Why members are not used, where an operator has to act.
    pub fn refusals(&self) -> Vec<String> {
        Vec::from_iter(self.all.iter().filter_map(|it| it.refusal.lock().clone()))
    }

    /// The histories that the mirror's has replaced, as far as upstream records them.
    pub fn predecessors(&self) -> vote::Predecessors {
        let believed = self.believed.lock().clone();
        believed.map(|it| it.predecessors).unwrap_or_default()
    }

    /// Connects to every member that has no connection for probes. The next probe vouches for those,
    /// so that a move to another member has nothing to prove.
    pub async fn connect_all(&self) {
        let connecting = self.all.iter().map(|member| async {
            match member.control(&self.keys).await {
                Ok(_) => member.is_failing.store(false, Relaxed),
                Err(_) => self.try_elsewhere(member),
            }
        });
        join_all(connecting).await;
    }

    /// Connects to each member soon after it has been restarted, and has a probe `vouch` for it. A rolling
    /// restart of servers without timelines would otherwise end with no known server,
    /// and a comparison of the whole state.
    pub async fn stay_connected(&self, vouch: impl Fn()) -> Infallible {
        let vouch = &vouch;
        let keeping = self.all.iter().map(|member| {
            Box::pin(async move {
                loop {
                    sleep(RECONNECT_INTERVAL).await;
                    // The probes look after that one.
                    let is_preferred = member.position == self.preferred.load(Relaxed);
                    if !is_preferred && member.reconnect(&self.keys).await {
                        vouch();
                    }
                }
            })
        });
        select_all(keeping).await.0
    }

    /// Completes if `member` misses a heartbeat of its stream of slices, and does not answer a greeting
    /// either. A large message on a thin link delays only the first. Drop it whenever a message comes.
    pub async fn has_frozen(&self, member: &Member) {
        loop {
            sleep(MISSED_HEARTBEAT).await;
            let Some(control) = member.control.lock().clone() else {
                return;
            };
            let limit = BULK_SILENCE + self.round_trip() * TRICKLE_FACTOR;
            let greeting = async { anyhow::Ok(greet(&control.channel, &self.keys).await) };
            if Patience::new(limit).wait(greeting).await.is_err() {
                return;
            }
        }
    }

    /// Completes when a stream on `member` should move to the preferred one. Cancelling it loses
    /// nothing.
    pub async fn recall_from(&self, member: &Member) {
        loop {
            self.recall.notified().await;
            let preferred = self.preferred.load(Relaxed);
            let is_home_back = preferred == self.home().position && !self.home().was_slow();
            if member.position != preferred && (is_home_back || member.is_sick.load(Relaxed)) {
                return;
            }
        }
    }
}
