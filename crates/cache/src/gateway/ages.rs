//! Decides how far the window of one kind is trimmed.

use std::collections::VecDeque;

use tidemark_history::{History, Revision};
use tidemark_mirror::{Holds, IDLE_WATCHER_GRACE, Index, Settings, WindowClock, floor_by_size};
use tokio::time::Instant;

#[derive(Default)]
pub struct Ages {
    /// When the head stood at which revision, oldest first.
    heads: VecDeque<(Instant, Revision)>,
    /// The latest revision that has left `heads`.
    aged: Revision,
    clock: WindowClock,
}

impl Ages {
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
