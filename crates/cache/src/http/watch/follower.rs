//! Reads one watcher's events from the window, and knows whether it could resume from where it is.

use std::sync::Arc;
use std::task::{Context, Poll};

use tidemark_history::{Flow, Revision};
use tidemark_kube::{Expiry, Status};
use tidemark_mirror::selection::SCAN_STEP;
use tidemark_mirror::{Record, Watch};

use super::change::{Change, is_readable};
use super::lifecycle::{Position, Progress};
use super::output::{Mark, Output};
use crate::http::resume_point::{self, HoldBack};

/// How a watch comes to the revision that it starts after.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// It is known to be a resume point.
    Resumable,
    /// The client has all of it from this very response, but could not resume from it.
    Split,
    /// The client named it. The cursor starts one revision earlier, to count its events.
    Unverified,
}

/// Why a watch cannot go on.
pub enum Failure {
    /// Events that it has not been sent have left the window.
    Overtaken(Status),
    /// The next revision holds an object that cannot be written. Nothing of that revision is sent.
    Unwritable(Status),
    Other(Status),
}

pub struct Follower {
    cursor: Watch,
    pub output: Output,
    /// The events up to this revision are counted, and not sent.
    start: Revision,
    /// The client may have got what was written up to this revision from another server.
    resumed_at: Revision,
    tally: Tally,
    hold_back: HoldBack,
    /// What the event wrote at which the watch has met an unreadable value.
    unreadable: Option<Arc<Record>>,
}

/// The revision that the client would resume from, and how many events it holds for the client.
struct Tally {
    revision: Revision,
    events: usize,
}

impl Tally {
    fn count(&mut self, revision: Revision) {
        assert!(
            revision >= self.revision,
            "an event of revision {revision} follows revision {}",
            self.revision
        );
        if revision > self.revision {
            (self.revision, self.events) = (revision, 0);
        }
        self.events += 1;
    }

    fn is_split(&self) -> bool {
        self.events > 1
    }
}

impl Follower {
    pub fn new(cursor: Watch, output: Output, after: Revision, start: Start) -> Self {
        Self {
            cursor,
            output,
            start: after,
            resumed_at: Revision(i64::MAX),
            hold_back: HoldBack::default(),
            unreadable: None,
            tally: Tally {
                revision: after,
                events: if start == Start::Split { 2 } else { 0 },
            },
        }
    }

    /// For a client that has named this revision.
    pub fn resuming_at(self, resumed_at: Option<Revision>) -> Self {
        let resumed_at = resumed_at.unwrap_or(self.resumed_at);
        Self { resumed_at, ..self }
    }

    /// Ready when there may be events to read.
    pub fn poll_ready(&self, cx: &mut Context<'_>) -> Poll<()> {
        self.cursor.poll_ready(cx)
    }

    /// See [`Watch::is_dropped`].
    pub fn is_dropped(&self) -> bool {
        self.cursor.is_dropped()
    }

    /// How many watchers shared this one's topic at its latest event.
    pub fn audience(&self) -> usize {
        self.cursor.audience()
    }

    /// The newest resume point, to read up to. It fails with a split revision if only such are left.
    pub fn resume_point(&mut self) -> Result<Revision, Revision> {
        let position = self.cursor.position();
        match self.hold_back.limit(&self.output.call, position) {
            Err(_) if self.cursor.has_deferred() => Ok(position),
            outcome => outcome,
        }
    }

    /// Lets it read up to `revision`, whatever that holds.
    pub fn release(&mut self, revision: Revision) {
        self.hold_back.release(revision);
    }

    /// Renders about a chunk of the changes up to `through`.
    pub fn read(&mut self, through: Revision) -> Result<Progress, Failure> {
        let (mark, outcome) = (self.output.mark(), self.read_chunk(through));
        // This comes after the read, or the window could pass an upgrade in between.
        let call = &self.output.call;
        let upgrade = call.source.last_upgrade();
        if self.resumed_at >= upgrade {
            outcome
        } else if call.source.may_pass_upgrades(&call.read, self.resumed_at) {
            self.resumed_at = upgrade;
            outcome
        } else {
            self.output.take_back(mark);
            let refusal = Status::too_old(Expiry::Redefined, self.resumed_at, upgrade);
            Err(Failure::Other(refusal))
        }
    }

    fn read_chunk(&mut self, through: Revision) -> Result<Progress, Failure> {
        let (mut is_caught_up, mut goal) = (false, self.cursor.position());
        if !self.cursor.has_deferred() {
            let mut head = self.read_revisions(through)?;
            // A break between two chunks would leave the client at a revision that it cannot resume
            // from, so a chunk goes on to the next resume point if it can.
            while let Position::Split(split) = self.position()
                && split < head.min(through)
                && !self.output.is_overfull()
            {
                head = self.read_revisions(split + 1)?;
                if self.cursor.position() == split {
                    break;
                }
            }
            goal = head.min(through);
            is_caught_up = self.cursor.position() >= goal;
        }
        self.read_deferred().map_err(Failure::Other)?;
        if !self.output.is_empty() {
            self.cursor.note_busy();
        }
        Ok(Progress {
            has_written: !self.output.is_empty(),
            is_caught_up,
            goal,
            position: self.position(),
        })
    }

    /// Whether it has failed at an unreadable value that has since been mended or deleted. This uses
    /// up the cursor. It goes by the events, because an edge may have no state to look in.
    pub fn has_healed(&mut self) -> bool {
        let Some(mut latest) = self.unreadable.take() else {
            return false;
        };
        let scan = self.cursor.read_through(Revision(i64::MAX), |event| {
            if event.record.key == latest.key {
                latest = event.record.clone();
            }
            Flow::More
        });
        scan.is_ok() && (latest.is_tombstone() || is_readable(&latest))
    }

    pub fn position(&self) -> Position {
        let at = self.cursor.position();
        if self.cursor.has_deferred() {
            Position::InsideRevision
        } else if at < self.start {
            Position::Unreached
        } else if !self.tally.is_split() {
            Position::Resumable
        } else if at == self.tally.revision {
            Position::Split(at)
        } else {
            Position::PastSplit
        }
    }

    pub fn bookmark(&mut self) {
        let (revision, position) = (self.cursor.position(), self.position());
        assert!(
            matches!(position, Position::Resumable | Position::PastSplit),
            "a bookmark at revision {revision} would be {position:?}"
        );
        // The client would resume past changes to the objects that this cache does not find.
        if self.output.call.api.store.has_misplaced_objects() {
            return;
        }
        self.output.bookmark(revision);
        if revision > self.tally.revision {
            let events = 0;
            self.tally = Tally { revision, events };
        }
    }

    /// Renders whole revisions, and defers what is left of one that overfills the chunk. Returns the
    /// revision of the history's head.
    fn read_revisions(&mut self, through: Revision) -> Result<Revision, Failure> {
        let Self {
            cursor,
            output,
            start,
            tally,
            unreadable,
            ..
        } = self;
        let (mut failure, mut visited) = (None, 0);
        // Where the output of the revision that is being read begins.
        let (mut revision, mut mark) = (Revision(0), Mark::default());
        let read = cursor.read_through(through, |event| {
            visited += 1;
            if event.revision != revision {
                (revision, mark) = (event.revision, output.mark());
            }
            match Change::of(&output.call.read, event).filter(|_| failure.is_none()) {
                None => {}
                Some(_) if revision <= *start => {
                    tally.count(revision);
                    let refusal = || Failure::Other(resume_point::refusal(revision));
                    failure = tally.is_split().then(refusal);
                }
                Some(change) if let Err(status) = output.prepare(&change) => {
                    *unreadable = (!change.is_readable()).then(|| event.record.clone());
                    failure = Some(Failure::Unwritable(status));
                }
                Some(_) if output.is_overfull() => return Flow::Defer,
                Some(change) => {
                    tally.count(revision);
                    output.write(&change);
                }
            }
            if output.is_full() || failure.is_some() || visited >= SCAN_STEP {
                Flow::Enough
            } else {
                Flow::More
            }
        });
        if let Some(failure) = failure {
            // Without a part of this revision, the client stays at one that it can resume from.
            output.take_back(mark);
            return Err(failure);
        }
        read.map_err(|too_old| {
            let position = cursor.position().max(*start);
            let cause = match cursor.is_orphaned() {
                true => Expiry::StartedOver,
                false => Expiry::SlowReader,
            };
            Failure::Overtaken(Status::too_old(cause, position, too_old.floor + 1))
        })
    }

    fn read_deferred(&mut self) -> Result<(), Status> {
        for _ in 0..SCAN_STEP {
            if self.output.is_full() {
                break;
            }
            let Some(event) = self.cursor.take_deferred() else {
                break;
            };
            let Some(change) = Change::of(&self.output.call.read, &event) else {
                continue;
            };
            self.output.prepare(&change)?;
            self.tally.count(change.revision);
            self.output.write(&change);
        }
        Ok(())
    }
}
