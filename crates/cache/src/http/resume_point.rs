//! Resume points: the revisions that a watch may start from.
//!
//! A client resumes from the revision of the last event that it got. If that revision holds several
//! events for it, the connection may have broken among them, and no cache can tell whether it did.
//! So a watch from such a *split* revision is "too old", and so is one from a revision whose events
//! the cache does not know. Lists and bookmarks in turn avoid naming such a revision, and watches
//! avoid resting at one.

use tidemark_history::Revision;
use tidemark_kube::{Expiry, Status};
use tidemark_mirror::View;
use tidemark_mirror::selection::watch_topic;
use tidemark_mirror::source::{Age, State};
use tokio::time::{sleep, timeout};

use super::Call;
use super::watch::concerns;
use crate::timing::{ADVANCE_GRACE, ADVANCE_TIMEOUT};

/// No store has an event at this revision.
pub const FIRST_REVISION: Revision = Revision(1);

/// The error of a watch from a split revision.
pub fn refusal(revision: Revision) -> Status {
    Status::expired(
        Expiry::SplitRevision,
        format!(
            "too old resource version: {revision} changed several of the watched objects at once, and the client may have only some of them"
        ),
    )
}

/// Keeps one watcher from reading a split revision before a resume point has followed it. The two
/// are then sent together, so that a client whose cache dies meanwhile can still resume.
#[derive(Default)]
pub struct HoldBack {
    /// The watcher may read up to here.
    released: Revision,
    /// No revision after that one is a resume point, up to this one.
    judged: Revision,
}

impl HoldBack {
    /// How far a watcher at `position` may read. It fails with the newest revision if there are
    /// only split ones to read.
    pub fn limit(&mut self, call: &Call, position: Revision) -> Result<Revision, Revision> {
        let view = call.source.history().view();
        let head = view.revision();
        // A slice's past may reach beyond the window's head, and its reader does not wait there.
        // And without the cache's own write, a resume point may never come.
        if position >= head || call.api.advancer.is_failing() {
            return Ok(Revision(i64::MAX));
        }
        self.released = self.released.max(position).max(view.floor);
        let newest_first = (self.judged.max(self.released).0 + 1..=head.0).rev();
        let point = (newest_first.map(Revision)).find(|&it| call.is_resume_point(&view, it));
        (self.released, self.judged) = (point.unwrap_or(self.released), head);
        match self.released == position {
            true => Err(head),
            false => Ok(self.released),
        }
    }

    /// Lets the watcher read up to `revision`, whatever that holds.
    pub fn release(&mut self, revision: Revision) {
        self.released = self.released.max(revision);
    }
}

impl Call {
    /// Whether `revision`, which `view` has reached, is known to hold at most one event for this read.
    pub fn is_resume_point(&self, view: &View, revision: Revision) -> bool {
        let read = &self.read;
        if revision <= view.floor {
            return revision <= FIRST_REVISION || self.source.was_quiet_from(view, read, revision);
        }
        if view.events(revision - 1, revision).len() <= 1 {
            return true;
        }
        let events = view.events_on(
            watch_topic(view, read, revision - 1),
            revision - 1,
            revision,
        );
        events
            .filter(|event| concerns(read, event))
            .nth(1)
            .is_none()
    }

    /// For a watch from `revision`, which has left the window: a revision in the window that it can
    /// start from instead, if it would be sent nothing between the two.
    pub fn same_point_in_window(&self, view: &View, revision: Revision) -> Option<Revision> {
        let (read, head) = (&self.read, view.revision());
        let is_quiet = self.source.was_quiet_from(view, read, revision);
        // As late as possible, because the floor may move on before the watch first reads.
        is_quiet.then(|| {
            let mut events = view.events_on(watch_topic(view, read, view.floor), view.floor, head);
            events
                .find(|event| concerns(read, event))
                .map_or(head, |first| first.revision - 1)
        })
    }

    /// Waits for a resume point at or after `lowest`, and brings one about if none comes. Gives up
    /// after [`ADVANCE_TIMEOUT`].
    pub async fn resume_point_from(&self, lowest: Revision) -> Option<Revision> {
        // The window may lack the read's events of `lowest`, if its slice was cut there.
        let may_lack_events = !self.source.abilities().has_every_change;
        let (mut found, mut next) = (None, lowest + i64::from(may_lack_events));
        let search = self.source.history().wait_until(|view| {
            let mut candidates = (next.max(view.floor).0..=view.revision().0).map(Revision);
            found = candidates.find(|&revision| self.is_resume_point(view, revision));
            next = next.max(view.revision() + 1);
            found.is_some()
        });
        let prompt = async {
            sleep(ADVANCE_GRACE).await;
            self.api.advancer.request_past(lowest);
            sleep(ADVANCE_TIMEOUT - ADVANCE_GRACE).await;
        };
        tokio::select! {
            biased;
            _ = search => {}
            () = prompt => {}
        }
        found
    }

    /// The state to list, so that a watch can follow the list: `latest`, or else a later one.
    /// If no resume point comes in time it is `latest` after all, and that watch will be "too old".
    pub async fn resumable_state(&self, latest: State) -> State {
        if self.is_resume_point(&latest.view, latest.snapshot.revision) {
            return latest;
        }
        // Boxed, because few requests get here and all would pay for its size.
        let later = Box::pin(self.later_resumable_state(&latest.view)).await;
        later.unwrap_or(latest)
    }

    async fn later_resumable_state(&self, first: &View) -> Option<State> {
        // A source that has just started does not know the events of its first revision yet.
        _ = timeout(ADVANCE_TIMEOUT, self.source.fetch_events_of(first)).await;
        let mut lowest = first.revision();
        // The state may take so long to come that its resume point has left the window.
        for _ in 0..2 {
            let point = self.resume_point_from(lowest).await?;
            let State { view, snapshot, .. } = self.latest_state(Age::Any).await.ok()?;
            // Only within one history is a later state at least as fresh as the first.
            if view.indexes.era != first.indexes.era || snapshot.revision < point {
                return None;
            }
            let mut candidates = [snapshot.revision, point].into_iter();
            let found = candidates.find(|&revision| self.is_resume_point(&view, revision));
            match found.and_then(|revision| State::at(view.clone(), revision).ok()) {
                Some(state) => return Some(state),
                None => lowest = view.revision(),
            }
        }
        None
    }
}
