//! The upstream servers, and which of them to ask.

mod continuity;
mod member;
mod trust;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, Reader};
use tidemark_net::Dialer;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

pub use self::continuity::Witness;
pub use self::member::{Answer, Member};
use self::trust::Vouched;
use super::slices::Sources;
use super::unsuitable::Unsuitable;
use crate::barrier::Probe;
use crate::timing::{HEDGE_DELAY, PROBE_TIMEOUT};
use crate::{Era, Index, Settings};

pub struct Members {
    all: Vec<Arc<Member>>,
    /// Positions in `all`, in the order of the URLs, which is alike on every mirror.
    by_url: Vec<usize>,
    /// The one that answered the latest probe.
    preferred: AtomicUsize,
    /// Chosen at random, and returned to after trouble. Otherwise every mirror would end up on
    /// whichever member was the last one standing.
    home: usize,
    /// Tells the feed that the home member answers.
    home_answered: Notify,
    /// The serial number of the latest connection to any member.
    connections: Arc<AtomicU64>,
    vouched: watch::Sender<Vouched>,
    /// What a new connection is compared with: the latest events, and else the state.
    history: Reader<Index>,
    pub witness: Mutex<Witness>,
    pub sources: Mutex<Sources>,
    /// The mirrored keys.
    pub keys: KeyRange,
}

impl Members {
    pub fn new(
        settings: &Settings,
        history: Reader<Index>,
        dialer: Dialer,
        home: usize,
    ) -> anyhow::Result<Self> {
        let (urls, connections) = (&settings.upstream, Arc::default());
        let member = |at: usize| Member::new(&urls[at], at, &dialer, &connections).map(Arc::new);
        let mut by_url = Vec::from_iter(0..urls.len());
        by_url.sort_by_key(|&at| &urls[at]);
        Ok(Self {
            all: (0..urls.len()).map(member).collect::<Result<_, _>>()?,
            by_url,
            preferred: home.into(),
            home,
            home_answered: Notify::new(),
            connections,
            vouched: watch::Sender::default(),
            history,
            witness: Mutex::default(),
            sources: Mutex::new(Sources::new(urls.len())),
            keys: KeyRange::prefix(settings.prefix.as_bytes()),
        })
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn preferred(&self) -> &Arc<Member> {
        &self.all[self.preferred.load(Relaxed)]
    }

    pub fn at(&self, position: usize) -> &Arc<Member> {
        &self.all[position]
    }

    pub fn home(&self) -> &Member {
        &self.all[self.home]
    }

    /// Every member in turn, without end, from the preferred one.
    pub fn rotation(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.all.iter().cycle().skip(self.preferred.load(Relaxed))
    }

    /// Deals turns out to the members, alike on every mirror. One that fails is stood in for.
    pub fn in_turn(&self, turn: usize) -> &Arc<Member> {
        let member = &self.all[self.by_url[turn % self.all.len()]];
        match member.is_failing.load(Relaxed) {
            true => self.instead_of(member),
            false => member,
        }
    }

    /// Where to go when `failed` has let a stream down.
    pub fn instead_of(&self, failed: &Member) -> &Arc<Member> {
        let next = &self.all[(failed.position + 1) % self.all.len()];
        Some(self.preferred())
            .filter(|member| member.position != failed.position)
            .unwrap_or(next)
    }

    /// Connects to every member that has no connection for probes. The next probe vouches for those,
    /// so that a move to another member has nothing to prove.
    pub async fn connect_all(&self) {
        let connecting = self.all.iter().map(|member| async {
            if let Ok(Ok(_)) = timeout(PROBE_TIMEOUT, member.control()).await {
                member.is_failing.store(false, Relaxed);
            }
        });
        join_all(connecting).await;
    }

    /// Prefers the home member again, if it answers `probe` with the mirror's history. Not if it is
    /// a cache: two that name each other would keep forming a cycle.
    pub async fn try_home(&self, probe: Probe) {
        let answer = self.ask(self.home(), probe).await;
        if answer.is_ok_and(|answer| !answer.is_cache && !answer.is_replaced) {
            self.preferred.store(self.home, Relaxed);
            self.home_answered.notify_one();
        }
    }

    /// Completes when a stream on `member` should move to the preferred one. Cancelling it loses
    /// nothing.
    pub async fn recall_from(&self, member: &Member) {
        loop {
            self.home_answered.notified().await;
            if member.position != self.home && self.preferred.load(Relaxed) == self.home {
                return;
            }
        }
    }

    /// Asks until some member gives the store's current revision. An unsuitable member is an error
    /// for the first probe, and later only skipped.
    pub async fn probe(&self, probe: Probe) -> Result<Answer, Unsuitable> {
        let keep_asking = |(turn, member): (u32, &'_ Arc<Member>)| {
            let member = &self.all[member.position];
            async move {
                if turn > 0 {
                    sleep(HEDGE_DELAY * turn).await;
                }
                loop {
                    match self.ask(member, probe).await {
                        Ok(answer) => {
                            self.preferred.store(member.position, Relaxed);
                            return Ok(answer);
                        }
                        Err(error) if probe.era == Era::NONE && error.is::<Unsuitable>() => {
                            return Err(error.downcast().expect("just checked"));
                        }
                        Err(_) => sleep(HEDGE_DELAY).await,
                    }
                }
            }
        };
        let mut attempts = FuturesUnordered::new();
        attempts.extend(
            (0..)
                .zip(self.rotation().take(self.all.len()))
                .map(keep_asking),
        );
        attempts.next().await.expect("there is a member")
    }

    async fn ask(&self, member: &Member, probe: Probe) -> anyhow::Result<Answer> {
        let answer = async {
            let (answer, connection) = member.probe(&self.keys, probe.applied).await?;
            self.verify(member, &connection, probe, answer).await
        };
        let answer = answer.await;
        let was_failing = member.is_failing.swap(answer.is_err(), Relaxed);
        if let (Err(error), false) = (&answer, was_failing) {
            // The whole chain says the same several times, over several lines.
            let cause = error.root_cause();
            tracing::warn!(
                member = member.url,
                "no answer to a revision probe: {cause}"
            );
        }
        answer
    }
}
