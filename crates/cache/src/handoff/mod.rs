//! Hands watchers over to other caches.
//!
//! All that a cache can do is end a watch cleanly and close the connection, after which the client
//! dials again. [`policy`] decides when all watchers must go, because the cache has nothing for them.
//! This module gathers its facts from the mirror and the clock. [`shedding`] moves some connections,
//! because other caches would serve them sooner.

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
use crate::gateway::ShownKinds;
use crate::timing::{BALANCER_SILENCE, DEPARTURE_GAP, LONGEST_DRAIN};

/// What both front ends ask before they serve a resume, and while they serve a watch.
pub struct HandOff {
    mirror: Arc<Mirror>,
    shown_kinds: Arc<ShownKinds>,
    window_lost: watch::Receiver<Option<Instant>>,
    keeps_watchers: AtomicBool,
    /// As of the last tick.
    watchers: AtomicUsize,
    /// When `/readyz` was last asked.
    checked: Mutex<Option<Instant>>,
}

impl HandOff {
    pub fn new(mirror: Arc<Mirror>, shown_kinds: Arc<ShownKinds>) -> Self {
        Self {
            window_lost: mirror.window_lost(),
            mirror,
            shown_kinds,
            keeps_watchers: AtomicBool::new(false),
            watchers: AtomicUsize::new(0),
            checked: Mutex::default(),
        }
    }

    /// Whether to serve a watch that resumes from `revision`, or to send it on.
    pub fn resume(&self, revision: Revision) -> Resume {
        match self.is_untroubled() {
            true => Resume::Serve,
            false => self.condition().resume(revision),
        }
    }

    /// Why a watch that got its first view at `began` should leave now, if it should.
    pub fn reason_to_leave(&self, began: Instant) -> Option<Reason> {
        match self.is_untroubled() {
            true => None,
            false => self.condition().reason_to_leave(began),
        }
    }

    /// The time over which the watchers leave when all their connections are told to close.
    pub fn drain_time(&self) -> Duration {
        (DEPARTURE_GAP * self.watchers.load(Relaxed) as u32).min(LONGEST_DRAIN)
    }

    /// Whether the cache has just lost its window, and is sending its watchers to others.
    pub fn is_evacuating(&self) -> bool {
        self.condition().evacuation_pause().is_some()
    }

    /// Completes once an evacuation concerns a watch that was asked for at `arrived`.
    pub async fn evacuated_since(&self, arrived: Instant) {
        let mut lost = self.window_lost.clone();
        _ = lost.wait_for(|lost| *lost >= Some(arrived)).await;
    }

    /// Completes once the cache has a proof of freshness again.
    pub async fn back_in_touch(&self) {
        _ = self.mirror.in_touch().wait_for(|it| *it).await;
    }

    /// Call for each health check.
    pub fn note_check(&self) {
        *self.checked.lock() = Some(Instant::now());
    }

    /// While the store is known to be down for everybody, no other cache has more for a watcher.
    pub fn keep_watchers(&self, keeps: bool) {
        self.keeps_watchers.store(keeps, Relaxed);
    }

    /// Call once in each tick.
    pub fn tick(&self) {
        let watchers = self.shown_kinds.watchers(self.mirror.history().cursors());
        self.watchers.store(watchers, Relaxed);
    }

    /// Whether it has never lost its window and is not cut off. Every resume and bookmark asks, so
    /// unlike the whole [`Condition`] this takes no lock.
    fn is_untroubled(&self) -> bool {
        self.window_lost.has_changed().is_ok_and(|it| !it) && !self.mirror.is_cut_off()
    }

    fn condition(&self) -> Condition {
        let (mirror, window_lost) = (&self.mirror, *self.window_lost.borrow());
        Condition {
            now: Instant::now(),
            window_lost,
            is_lost_everywhere: mirror.definitions().has_caused_restart(),
            floor: mirror.has_window().then(|| mirror.history().view().floor),
            store_revision: mirror.probed_revision(),
            is_cut_off: mirror.is_cut_off() && !self.keeps_watchers.load(Relaxed),
            feed_lag: mirror.feed_lag(),
            is_checked: self
                .checked
                .lock()
                .is_some_and(|at| at.elapsed() < BALANCER_SILENCE),
        }
    }
}
