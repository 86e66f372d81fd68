//! Hands watchers over to other caches.
//!
//! A cache knows neither the other caches nor the balancer. All it can do is end a watch cleanly
//! and close the connection, after which the client dials again. [`policy`] decides when, from
//! plain facts. This module gathers those facts from the mirror and the clock.

mod policy;
mod surge;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_mirror::Mirror;
use tokio::sync::watch;
use tokio::time::Instant;

use self::policy::{Condition, Policy};
pub use self::policy::{Reason, Resume, Stay};
use crate::gateway::ShownKinds;

/// What both front ends ask before they serve a resume, and while they serve a watch.
pub struct HandOff {
    mirror: Arc<Mirror>,
    shown_kinds: Arc<ShownKinds>,
    window_lost: watch::Receiver<Option<Instant>>,
    policy: Mutex<Policy>,
    keeps_watchers: AtomicBool,
    /// No watch is moved to even out the load before it is this old.
    shortest_stay_seconds: AtomicU64,
}

impl HandOff {
    pub fn new(mirror: Arc<Mirror>, shown_kinds: Arc<ShownKinds>) -> Self {
        Self {
            window_lost: mirror.window_lost(),
            mirror,
            shown_kinds,
            policy: Mutex::default(),
            keeps_watchers: AtomicBool::new(false),
            shortest_stay_seconds: u64::MAX.into(),
        }
    }

    /// Whether to serve a watch that resumes from `revision`, or to send it on.
    pub fn resume(&self, revision: Revision) -> Resume {
        match self.is_untroubled() {
            true => Resume::Serve,
            false => self.condition().resume(revision),
        }
    }

    /// Why this watch should leave now, if it should.
    pub fn reason_to_leave(&self, stay: &Stay) -> Option<Reason> {
        if self.is_untroubled()
            && stay.began.elapsed() < Duration::from_secs(self.shortest_stay_seconds.load(Relaxed))
        {
            return None;
        }
        let condition = self.condition();
        self.policy.lock().reason_to_leave(&condition, stay)
    }

    /// The time over which the watchers leave when all their connections are told to close.
    pub fn drain_time(&self) -> Duration {
        self.policy.lock().drain_time()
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

    /// Call for each resume that is served, before its watch is opened.
    pub fn note_resume(&self, connection: u64) {
        self.policy.lock().surges.note_resume(connection);
    }

    /// While the store is known to be down for everybody, no other cache has more for a watcher.
    pub fn keep_watchers(&self, keeps: bool) {
        self.keeps_watchers.store(keeps, Relaxed);
    }

    /// Call once in each tick.
    pub fn tick(&self) {
        let watchers = self.watchers();
        let mut policy = self.policy.lock();
        let now = Instant::now();
        policy.tick(now, watchers);
        let round = policy.surges.round(now);
        let shortest_stay = round.map_or(u64::MAX, |round| round.length.as_secs() / 2);
        self.shortest_stay_seconds.store(shortest_stay, Relaxed);
    }

    fn watchers(&self) -> usize {
        self.shown_kinds.watchers(self.mirror.history().cursors())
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
        }
    }
}
