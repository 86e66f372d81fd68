//! One kind's window, whatever feeds it: how far it reaches back, and who waits for more of it.
//!
//! Readers share the [`Replica`]. The kind's one writer has the [`Window`], which touches no socket.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tidemark_history::{History, Reader, Revision};
use tidemark_kube::{Catalog, Expiry, Read};
use tidemark_mirror::selection::watch_topic;
use tidemark_mirror::{Holds, Index, Settings, Trimmed, View, Watch};
use tokio::sync::{Notify, watch};

use super::ages::Ages;

/// `R` is what its providers have told of the past that they can give.
pub struct Replica<R> {
    /// It holds this one kind.
    pub catalog: Arc<Catalog>,
    pub history: Reader<Index>,
    /// It is sent again after each attempt to extend the window.
    pub reach: watch::Sender<R>,
    /// The lowest revision that a reader waits for the window to reach back to.
    pub wanted_past: Mutex<Option<Revision>>,
    /// Has the writer look at the readers' wishes.
    pub nudge: Notify,
    pub has_short_past: AtomicBool,
    pub holds: Holds,
    pub trimmed: Mutex<Trimmed>,
}

impl<R: Copy> Replica<R> {
    pub fn new(history: &History<Index>, reach: R) -> Self {
        Self {
            catalog: history.draft().indexes.catalog.clone(),
            history: history.reader(),
            reach: watch::Sender::new(reach),
            wanted_past: Mutex::default(),
            nudge: Notify::new(),
            has_short_past: false.into(),
            holds: Holds::default(),
            trimmed: Mutex::default(),
        }
    }

    /// Asks for the events after `revision`, until there is no use in asking again.
    pub async fn reach_back<F>(&self, revision: Revision, is_settled: impl Fn(R) -> F)
    where
        F: Future<Output = bool>,
    {
        let mut changes = self.reach.subscribe();
        loop {
            let reach = *changes.borrow_and_update();
            if is_settled(reach).await {
                return;
            }
            {
                let mut wanted = self.wanted_past.lock();
                *wanted = Some(wanted.map_or(revision, |it| it.min(revision)));
            }
            self.nudge.notify_one();
            changes.changed().await.expect("we hold the sender");
        }
    }

    /// The watch ends with the era of `view`.
    pub fn follow(&self, view: &View, read: &Read, after: Revision) -> Watch {
        let can_follow = |latest: &View| latest.indexes.era == view.indexes.era;
        let topic = watch_topic(view, read, after);
        (self.history.watch_in_group(None, topic, after, can_follow)).into()
    }

    /// The floor to which the writer should trim. Call it a few times a second.
    pub fn next_floor(&self, window: &mut Window, settings: &Settings, limit: usize) -> Revision {
        let is_busy = window.ages.outruns_watch_cache(window.history.draft());
        self.has_short_past.store(is_busy, Relaxed);
        (window.ages).floor(&window.history, settings, limit, &self.holds)
    }
}

pub struct Window {
    pub history: History<Index>,
    pub ages: Ages,
    /// It cannot be extended below this.
    pub lowest: Revision,
    pub why_no_lower: Expiry,
}

impl Window {
    pub fn new(history: History<Index>) -> Self {
        Self {
            history,
            ages: Ages::default(),
            lowest: Revision(0),
            why_no_lower: Expiry::Window,
        }
    }

    /// Gives up on the events up to `revision`.
    pub fn limit_past(&mut self, revision: Revision, why: Expiry) {
        if revision > self.lowest {
            (self.lowest, self.why_no_lower) = (revision, why);
        }
    }

    /// Drops the events up to `floor`.
    pub fn trim(&mut self, floor: Revision, trimmed: &Mutex<Trimmed>) {
        trimmed.lock().note(self.history.draft(), floor);
        self.history.trim(floor);
        self.limit_past(floor, Expiry::Window);
    }

    /// Tells every watcher that it is too old.
    pub fn abandon(&mut self) {
        let view = self.history.draft();
        let index = Index::assemble(view.indexes.catalog.clone(), Vec::new());
        let empty = History::without_state(view.identity, view.revision(), index);
        self.history.restart(empty);
    }
}
