//! The life of a watch after its initial state: when it reads, bookmarks, waits and ends.
//!
//! This is the decision alone. [`Lifecycle::step`] is told what happened and what time it is, and
//! says what to do next. `live.rs` does it.

#[cfg(test)]
mod tests;

use std::time::Duration;

use tidemark_history::Revision;
use tokio::time::Instant;

use crate::handoff::Reason;
use crate::timing::{ADVANCE_GRACE, DEADLINE_GRACE, MIN_SILENT_LIFETIME};

/// The limit of a read that goes as far as there are events.
pub const NO_LIMIT: Revision = Revision(i64::MAX);

/// What is settled when a watch begins.
#[derive(Clone, Copy)]
pub struct Plan {
    pub began: Instant,
    /// When it ends at the latest.
    pub ends: Instant,
    /// When kube-apiserver would end it, and with it the caller's right to later events.
    pub deadline: Option<Instant>,
    /// A watch that lasts until this time takes its connection with it, so that the client's next
    /// one may reach another cache.
    pub long_lived: Instant,
    pub takes_bookmarks: bool,
    /// How often it bookmarks, and asks whether it should move.
    pub interval: Duration,
    /// It does so at this time and at whole intervals from it, as do its connection's other watches.
    pub beat: Instant,
}

/// What happened: the outcome of the last step's [`Action`].
#[derive(Clone, Copy, Debug)]
pub enum Input {
    /// There may be events to read.
    Woken,
    /// The wait ran out. It comes with the reason to move to another cache, if there is one.
    Due(Option<Reason>),
    /// The connection was told to close. Without a reason to move at once, the watch has this long.
    Closing(Option<Reason>, Duration),
    Read(Progress),
    /// A read found that an evacuation has taken the window away.
    Evacuated(Position),
    /// A read found that the edge no longer follows the watch's slice.
    Dropped(Position),
    /// kube-apiserver is to answer the rest of the watch.
    Withdrawn,
    /// The search for a resume point ended, with this outcome.
    Searched(Option<Revision>),
}

/// What a read achieved.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub has_written: bool,
    pub is_caught_up: bool,
    /// The revision that it would have reached if a chunk had no limit. The cache had it already.
    pub goal: Revision,
    pub position: Position,
}

impl Progress {
    /// Whether there was nothing left to send.
    pub fn is_idle(&self) -> bool {
        self.is_caught_up && !self.has_written && self.position != Position::InsideRevision
    }
}

/// Where a watcher stands, and so whether a bookmark may name that revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    /// The cache has not yet reached the revision that the client resumed from.
    Unreached,
    /// Among the events of one revision. No bookmark and no end may fall here.
    InsideRevision,
    /// At the end of a revision of several events, from which no watch can resume.
    Split(Revision),
    /// At a resume point, while the client's last event is still of a split revision.
    PastSplit,
    /// At a resume point.
    Resumable,
}

/// What to do, in the order of the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// Add a bookmark at the watcher's position. Whatever has been rendered is sent after that.
    pub bookmark: bool,
    /// Ask for a resume point after this revision, without waiting for it.
    pub advance_past: Option<Revision>,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Render about one chunk of the events up to this revision.
    Read { through: Revision },
    /// The same, up to the newest resume point. If only split revisions are left to read, wait for one.
    ReadToResumePoint,
    /// Wait for events or for the connection to close, at most `until` then.
    Wait { until: Instant },
    /// Wait for a resume point after this split revision.
    Search(Revision),
    /// End the stream cleanly at this time.
    End {
        at: Instant,
        closes_connection: bool,
    },
}

#[derive(Clone, Copy)]
enum State {
    /// Sends changes as they come, until its time is up or it has a reason to move.
    Following { owes_bookmark: bool },
    /// Reads once more, and ends with a bookmark. At a split revision it first looks further.
    Leaving(Option<Reason>),
    /// Reads on to a resume point, but not beyond this revision, and ends with a bookmark there.
    Finishing(Option<Reason>, Revision),
}

pub struct Lifecycle {
    plan: Plan,
    state: State,
    has_sent: bool,
    /// The latest read, with the highest goal of all so far.
    progress: Progress,
    /// When the watch starts to leave. It is never after `plan.ends`.
    leaves: Instant,
    /// When the next wait runs out. It is never after `leaves`.
    due: Instant,
    /// The latest split revision that the watcher has stood at, and since when.
    split: Option<(Revision, Instant)>,
}

impl Lifecycle {
    /// `has_sent` says whether an initial state went before. The first input is [`Input::Woken`].
    pub fn new(plan: Plan, first_due: Instant, has_sent: bool) -> Self {
        Self {
            plan,
            state: State::Following {
                owes_bookmark: false,
            },
            has_sent,
            progress: Progress {
                has_written: false,
                is_caught_up: true,
                goal: Revision(0),
                position: Position::Unreached,
            },
            leaves: plan.ends,
            due: first_due.min(plan.ends),
            split: None,
        }
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Changes the [`Plan::interval`], from the next beat on.
    pub fn set_interval(&mut self, interval: Duration) {
        self.plan.interval = interval;
    }

    /// Sets a [`Plan::deadline`] that was not known when the watch began.
    pub fn end_by(&mut self, deadline: Instant) {
        self.plan.deadline = Some(deadline);
        self.plan.ends = self.plan.ends.min(deadline);
        self.leaves = self.leaves.min(deadline);
        self.due = self.due.min(deadline);
    }

    /// No read goes beyond this revision. A client that has not read for a while must not be sent
    /// what was written since the deadline.
    pub fn limit(&self, now: Instant) -> Revision {
        match self.is_overdue(now) {
            true => self.progress.goal,
            false => NO_LIMIT,
        }
    }

    fn is_overdue(&self, now: Instant) -> bool {
        (self.plan.deadline).is_some_and(|it| now.duration_since(it) > DEADLINE_GRACE)
    }

    pub fn step(&mut self, now: Instant, input: Input) -> Step {
        if let Input::Read(progress) = input {
            self.has_sent |= progress.has_written;
            let goal = progress.goal.max(self.progress.goal);
            self.progress = Progress { goal, ..progress };
        }
        match (self.state, input) {
            (_, Input::Evacuated(position)) => self.end(now, position, Some(Reason::Evacuation)),
            (_, Input::Dropped(position)) => self.end(now, position, None),
            (_, Input::Withdrawn) => self.end(now, Position::Unreached, None),
            _ if self.is_overdue(now) => self.finish(now, None, self.progress.goal),
            (_, Input::Read(read)) if read.position == Position::InsideRevision => self.read(),
            (_, Input::Woken) => self.read(),

            (_, Input::Due(reason)) if reason.is_some() || now >= self.leaves => {
                self.state = State::Leaving(reason);
                self.read()
            }
            (_, Input::Due(_)) => {
                self.due = self.leaves.min(self.plan.beat_after(now));
                self.state = State::Following {
                    owes_bookmark: true,
                };
                self.read()
            }
            (_, Input::Closing(reason, delay)) => {
                let is_urgent = reason == Some(Reason::Evacuation);
                self.leaves = self.leaves.min(if is_urgent { now } else { now + delay });
                self.due = self.leaves;
                self.read()
            }
            (State::Following { owes_bookmark }, Input::Read(read)) => {
                self.follow(now, read, owes_bookmark)
            }

            (State::Leaving(reason), Input::Read(read)) => {
                // A cache that has a reason to send all away could not get a later revision anyway.
                let can_advance = reason.is_none();
                match read.position {
                    Position::Split(revision) if can_advance && self.plan.takes_bookmarks => {
                        Action::Search(revision).into()
                    }
                    _ => self.finish(now, reason, self.progress.goal),
                }
            }
            (State::Leaving(reason), Input::Searched(Some(point))) => {
                self.state = State::Finishing(reason, point);
                self.read()
            }
            (State::Leaving(reason), Input::Searched(None)) => {
                self.end(now, Position::Unreached, reason)
            }

            (State::Finishing(reason, last), Input::Read(_)) => self.finish(now, reason, last),
            (_, Input::Searched(_)) => unreachable!("only a leaving watch searches"),
        }
    }

    /// Ends the watch if its client can resume, or if nothing up to `last` is left to read.
    fn finish(&mut self, now: Instant, reason: Option<Reason>, last: Revision) -> Step {
        let Progress {
            position,
            is_caught_up,
            ..
        } = self.progress;
        let ends = match position {
            Position::InsideRevision => false,
            Position::Unreached | Position::Resumable => true,
            Position::PastSplit => is_caught_up || self.plan.takes_bookmarks,
            Position::Split(_) => is_caught_up,
        };
        if ends {
            return self.end(now, position, reason);
        }
        self.state = State::Finishing(reason, last);
        self.read()
    }

    fn read(&self) -> Step {
        let through = match self.state {
            State::Finishing(_, point) => point,
            // Only a bookmark can take the client past a split revision.
            State::Following { .. } if self.plan.takes_bookmarks => {
                return Action::ReadToResumePoint.into();
            }
            // If its client stalls in this read, it is too late to look for a resume point afterwards.
            State::Leaving(None)
                if self.plan.takes_bookmarks && self.plan.deadline == Some(self.leaves) =>
            {
                return Action::ReadToResumePoint.into();
            }
            State::Following { .. } | State::Leaving(_) => NO_LIMIT,
        };
        Action::Read { through }.into()
    }

    /// What follows a read of whole revisions, in a watch that stays.
    fn follow(&mut self, now: Instant, read: Progress, owes_bookmark: bool) -> Step {
        self.state = State::Following {
            owes_bookmark: false,
        };
        let (mut bookmark, mut advance_past) = (false, None);
        match read.position {
            _ if !self.plan.takes_bookmarks => {}
            Position::Unreached | Position::InsideRevision => {}
            // client-go lists again if a watch breaks within a second and has brought nothing.
            Position::Resumable => bookmark = owes_bookmark || !self.has_sent,
            Position::PastSplit => bookmark = true,
            // A break now would cost the client a relist, so look again soon. If nobody has written
            // by then, ask for a write, and look again ever less often.
            Position::Split(revision) => {
                self.split.take_if(|(earlier, _)| *earlier != revision);
                let waited = now - self.split.get_or_insert((revision, now)).1;
                advance_past = (owes_bookmark && waited >= ADVANCE_GRACE).then_some(revision);
                self.due = self.due.min(now + waited.max(ADVANCE_GRACE));
            }
        }
        self.has_sent |= bookmark;
        Step {
            bookmark,
            advance_past,
            action: Action::Wait { until: self.due },
        }
    }

    fn end(&self, now: Instant, position: Position, reason: Option<Reason>) -> Step {
        let plan = &self.plan;
        let bookmark =
            plan.takes_bookmarks && matches!(position, Position::Resumable | Position::PastSplit);
        let at = match self.has_sent || bookmark {
            true => now,
            false => now.max(plan.ends.min(plan.began + MIN_SILENT_LIFETIME)),
        };
        Step {
            bookmark,
            advance_past: None,
            action: Action::End {
                at,
                closes_connection: reason.is_some() || at >= plan.long_lived,
            },
        }
    }
}

impl Plan {
    fn beat_after(&self, now: Instant) -> Instant {
        match now.checked_duration_since(self.beat) {
            Some(since) => {
                self.beat + self.interval * (since.div_duration_f64(self.interval) as u32 + 1)
            }
            None => self.beat,
        }
    }
}

impl From<Action> for Step {
    fn from(action: Action) -> Self {
        Self {
            bookmark: false,
            advance_past: None,
            action,
        }
    }
}
