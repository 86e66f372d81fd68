//! Decides how far the window of one kind is trimmed.

use std::collections::VecDeque;

use tidemark_history::{History, Revision};
use tidemark_mirror::{
    Holds, IDLE_WATCHER_GRACE, Index, Settings, View, WindowClock, floor_by_size,
};
use tokio::time::Instant;

/// The most events of a kind that kube-apiserver keeps, unless its `--request-timeout` is over a minute.
pub const WATCH_CACHE_EVENTS: usize = 102_400;
/// For how long it keeps them, if they fit.
const WATCH_CACHE_SECONDS: usize = 75;
/// A kind's rate is taken over this time.
const RATE_SECONDS: usize = 3;

#[derive(Default)]
pub struct Ages {
    /// When the head stood at which revision, oldest first.
    heads: VecDeque<(Instant, Revision)>,
    /// The latest revision that has left `heads`.
    aged: Revision,
    clock: WindowClock,
}

impl Ages {
    /// Whether the kind now changes so fast that kube-apiserver drops its events early.
    pub fn outruns_watch_cache(&mut self, view: &View) -> bool {
        let now = self.clock.now();
        let is_old =
            |(at, _): &&(Instant, Revision)| (now - *at).as_secs() as usize >= RATE_SECONDS;
        let after = (self.heads.iter().rfind(is_old)).map_or(view.revision(), |(_, head)| *head);
        let events = view.events(after.max(view.floor), view.revision()).len();
        events * WATCH_CACHE_SECONDS > WATCH_CACHE_EVENTS * RATE_SECONDS
    }

    /// The floor at which the window is as old as `settings` allow, and takes `limit` bytes. Call it a
    /// few times a second.
    pub fn floor(
        &mut self,
        history: &History<Index>,
        settings: &Settings,
        limit: usize,
        holds: &Holds,
    ) -> Revision {
        let (now, view) = (self.clock.now(), history.draft());
        let is_old = |(at, _): &mut (Instant, Revision)| now - *at >= settings.window_age;
        while let Some((_, aged)) = self.heads.pop_front_if(is_old) {
            self.aged = aged;
        }
        let held = holds.lowest(view.floor, settings.window_age);
        // A watch that resumes at a revision needs that revision's own events too.
        let aged = held.map_or(self.aged, |held| self.aged.min(held - 1));
        let old = (self.heads.iter()).rfind(|(at, _)| now - *at >= IDLE_WATCHER_GRACE);
        let old = old.map_or(self.aged, |(_, revision)| *revision);
        self.heads.push_back((now, view.revision()));
        floor_by_size(history, limit, old).max(aged)
    }
}
