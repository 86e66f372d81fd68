//! Hands watchers over to other caches.
//!
//! All that a cache can do is end a watch cleanly and close the connection, after which the client
//! dials again. [`policy`] decides when all watchers must go, because the cache has nothing for them.
//! This module gathers its facts from the mirror and the clock. [`shedding`] moves some connections,
//! because other caches would serve them sooner. [`drain`] moves all of them before the cache stops.

mod drain;
mod policy;
mod processors;
mod shedding;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_mirror::Mirror;
use tokio::sync::watch;
use tokio::time::Instant;

use self::policy::Condition;
pub use self::policy::{Reason, Resume};
pub use self::shedding::Shedding;
use crate::timing::{BALANCER_SILENCE, DEPARTURE_GAP, LONGEST_DRAIN};

/// What both front ends ask before they serve a resume, and while they serve a watch.
pub struct HandOff {
    /// A cache without one has no reason to think that others are better off.
    mirror: Option<Arc<Mirror>>,
    window_lost: watch::Receiver<Option<Instant>>,
    keeps_watchers: AtomicBool,
    /// See [`tidemark_load::Advice::is_overloaded_with_peers`].
    is_overloaded_with_peers: AtomicBool,
    /// As of the last tick.
    watchers: AtomicUsize,
    /// When `/readyz` was last asked.
    checked: Mutex<Option<Instant>>,
}

impl HandOff {
    pub fn new(mirror: Option<Arc<Mirror>>) -> Self {
        Self {
            window_lost: (mirror.as_ref())
                .map_or_else(|| watch::channel(None).1, |it| it.window_lost()),
            mirror,
            keeps_watchers: AtomicBool::new(false),
            is_overloaded_with_peers: AtomicBool::new(false),
            watchers: AtomicUsize::new(0),
            checked: Mutex::default(),
        }
    }

    /// Whether to serve a watch that resumes from `revision`, or to send it on.
    pub fn resume(&self, revision: Revision) -> Resume {
        (self.condition_if_troubled()).map_or(Resume::Serve, |it| it.resume(revision))
    }

    /// Why a watch that got its first view at `began` should leave now, if it should.
    pub fn reason_to_leave(&self, began: Instant) -> Option<Reason> {
        self.condition_if_troubled()?.reason_to_leave(began)
    }

    /// Whether a client that is refused for want of proof could be served sooner by another cache.
    pub fn may_have_better_peer(&self) -> bool {
        let now = Instant::now().into_std();
        (self.mirror.as_ref()).is_none_or(|it| !it.exchange.peers().are_all_busy(now))
    }

    /// The time over which the watchers leave when all their connections are told to close.
    pub fn drain_time(&self) -> Duration {
        (DEPARTURE_GAP * self.watchers.load(Relaxed) as u32).min(LONGEST_DRAIN)
    }

    /// Whether the cache has just lost its window, and is sending its watchers to others.
    pub fn is_evacuating(&self) -> bool {
        (self.condition_if_troubled()).is_some_and(|it| it.evacuation_pause().is_some())
    }

    /// See [`Mirror::window_lost`]. It is closed if there is no mirror.
    pub fn window_lost(&self) -> watch::Receiver<Option<Instant>> {
        self.window_lost.clone()
    }

    /// Completes once an evacuation concerns a watch that was asked for at `arrived`.
    pub async fn evacuated_since(&self, arrived: Instant) {
        let mut lost = self.window_lost.clone();
        _ = lost.wait_for(|lost| *lost >= Some(arrived)).await;
    }

    /// Completes once the cache has a proof of freshness again.
    pub async fn back_in_touch(&self) {
        if let Some(mirror) = &self.mirror {
            _ = mirror.in_touch().wait_for(|it| *it).await;
        }
    }

    /// Call for each health check.
    pub fn note_check(&self) {
        *self.checked.lock() = Some(Instant::now());
    }

    fn is_checked(&self) -> bool {
        (self.checked.lock()).is_some_and(|at| at.elapsed() < BALANCER_SILENCE)
    }

    /// While the store is known to be down for everybody, no other cache has more for a watcher.
    pub fn keep_watchers(&self, keeps: bool) {
        self.keeps_watchers.store(keeps, Relaxed);
    }

    /// Call once in each tick, with the number of open watches.
    pub fn tick(&self, watchers: usize) {
        self.watchers.store(watchers, Relaxed);
    }

    /// `None` if it has never lost its window and is not cut off. Every resume and bookmark asks, so
    /// that takes no lock.
    fn condition_if_troubled(&self) -> Option<Condition> {
        let mirror = self.mirror.as_ref()?;
        let is_untroubled =
            self.window_lost.has_changed().is_ok_and(|it| !it) && !mirror.is_cut_off();
        (!is_untroubled).then(|| self.condition(mirror))
    }

    fn condition(&self, mirror: &Mirror) -> Condition {
        let window_lost = *self.window_lost.borrow();
        Condition {
            now: Instant::now(),
            window_lost,
            is_lost_everywhere: mirror.definitions().has_caused_restart(),
            floor: mirror.has_window().then(|| mirror.history().view().floor),
            store_revision: mirror.probed_revision(),
            is_cut_off: mirror.is_cut_off()
                && !self.keeps_watchers.load(Relaxed)
                && !self.is_overloaded_with_peers.load(Relaxed),
            feed_lag: mirror.feed_lag(),
            is_checked: self.is_checked(),
        }
    }
}
