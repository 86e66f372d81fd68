//! The upstream servers, and which of them to ask.

mod member;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_history::{KeyRange, Revision};
use tidemark_net::Dialer;
use tokio::sync::Notify;
use tokio::time::sleep;

pub use self::member::{Answer, Member};
use super::version::UnsafeVersion;
use crate::Settings;

/// A probe that has no answer after this long is also sent to the next member.
const HEDGE_DELAY: Duration = Duration::from_millis(50);

pub struct Members {
    all: Vec<Member>,
    /// The one that answered the latest probe.
    preferred: AtomicUsize,
    /// Chosen at random, and returned to after trouble. Otherwise every cache would end up on
    /// whichever member was the last one standing.
    home: usize,
    /// Tells the feed that the home member answers.
    home_answered: Notify,
    /// The cached keys.
    pub range: KeyRange,
}

impl Members {
    pub fn new(settings: &Settings, dialer: Dialer, home: usize) -> anyhow::Result<Self> {
        let member = |(position, url): (usize, &String)| Member::new(url, position, &dialer);
        Ok(Self {
            all: settings
                .upstream
                .iter()
                .enumerate()
                .map(member)
                .collect::<Result<_, _>>()?,
            preferred: home.into(),
            home,
            home_answered: Notify::new(),
            range: KeyRange::prefix(settings.prefix.as_bytes()),
        })
    }

    pub fn preferred(&self) -> &Member {
        &self.all[self.preferred.load(Relaxed)]
    }

    pub fn home(&self) -> &Member {
        &self.all[self.home]
    }

    /// Every member in turn, without end, from `skip` after the preferred one.
    pub fn rotation(&self, skip: usize) -> impl Iterator<Item = &Member> {
        self.all
            .iter()
            .cycle()
            .skip(self.preferred.load(Relaxed) + skip)
    }

    /// Deals turns out to the members, alike on every cache whatever the order of its list.
    pub fn is_turn_of(&self, member: &Member, turn: usize) -> bool {
        let rank = self
            .all
            .iter()
            .filter(|other| other.url < member.url)
            .count();
        turn % self.all.len() == rank
    }

    /// Where to go when `failed` has let a stream down.
    pub fn instead_of(&self, failed: &Member) -> &Member {
        let next = &self.all[(failed.position + 1) % self.all.len()];
        Some(self.preferred())
            .filter(|member| member.position != failed.position)
            .unwrap_or(next)
    }

    /// Prefers the home member again, if it answers. Not if it is a cache: two that name each
    /// other would keep forming a cycle.
    pub async fn try_home(&self) {
        let home = self.home();
        // Claiming to know everything spares the member its search of recent events.
        if home.probe(&self.range, Revision(i64::MAX)).await.is_ok() && !home.is_cache() {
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

    /// Asks until some member gives the store's current revision. An unsafe member is an error
    /// while `starting`, and later only skipped.
    pub async fn probe(&self, starting: bool, applied: Revision) -> Result<Answer, UnsafeVersion> {
        let keep_asking = |(turn, member): (u32, &'_ Member)| {
            let member = &self.all[member.position];
            async move {
                if turn > 0 {
                    sleep(HEDGE_DELAY * turn).await;
                }
                loop {
                    match member.probe(&self.range, applied).await {
                        Ok(answer) => {
                            self.preferred.store(member.position, Relaxed);
                            return Ok(answer);
                        }
                        Err(error) if starting && error.is::<UnsafeVersion>() => {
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
                .zip(self.rotation(0).take(self.all.len()))
                .map(keep_asking),
        );
        attempts.next().await.expect("there is a member")
    }
}
