//! Decides how far the window of one kind is trimmed.

use std::collections::VecDeque;
use std::time::Duration;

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
    /// The window's floor at the last call, and when it was last found lower than before.
    floor: Revision,
    extended_at: Option<Instant>,
    clock: WindowClock,
}

impl Ages {
    /// Whether the kind now changes so fast that kube-apiserver drops its events early.
    pub fn outruns_watch_cache(&mut self, view: &View) -> bool {
        let after = self.head_before(Duration::from_secs(RATE_SECONDS as u64));
        let after = after.unwrap_or(view.revision());
        let events = view.events(after.max(view.floor), view.revision()).len();
        events * WATCH_CACHE_SECONDS > WATCH_CACHE_EVENTS * RATE_SECONDS
    }

    /// Where the head stood so long ago, if it has been followed for as long.
    pub fn head_before(&mut self, age: Duration) -> Option<Revision> {
        let now = self.clock.now();
        let old = self.heads.iter().rfind(|(at, _)| now - *at >= age);
        old.map(|(_, head)| *head)
    }

    /// Starts the window's age anew. A past that is on its way could not be joined to a trimmed window.
    pub fn expect_past(&mut self) {
        self.extended_at = Some(self.clock.now());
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
        if view.floor < std::mem::replace(&mut self.floor, view.floor) {
            self.extended_at = Some(now);
        }
        // A fetched past ages from when it came, since nobody could read it before.
        let since = |at: Instant| self.extended_at.map_or(at, |extended| extended.max(at));
        let is_old = |(at, _): &mut (Instant, Revision)| now - since(*at) >= settings.window_age;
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

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_past_that_came_late_is_kept_for_the_whole_age_of_the_window() {
    use clap::Parser;

    let settings =
        crate::Settings::parse_from(["cache", "--upstream", "http://127.0.0.1:1"]).mirror;
    let catalog = tidemark_kube::Catalog::new("/registry/", "").unwrap();
    let index = Index::assemble(catalog.into(), Vec::new());
    let mut history = History::without_state(tidemark_history::HistoryId(1), Revision(10), index);
    let (mut ages, holds, mut kept_seconds) = (Ages::default(), Holds::default(), 0);
    for tick in 0..500 {
        if tick == 160 {
            history.prepend(Revision(5), std::iter::empty());
        }
        if ages.floor(&history, &settings, usize::MAX, &holds) < Revision(10) {
            kept_seconds += usize::from(tick % 4 == 0);
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    assert_eq!(kept_seconds, 60);
}
