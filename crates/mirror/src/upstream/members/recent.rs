//! What the mirror has taken from its feed, as a comparison needs to know it.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::ensure;
use tidemark_history::Revision;

use super::connection::Connection;
use crate::Era;
use crate::index::Record;
use crate::upstream::Batch;

/// These bound what a replay costs. The latest event is kept whatever its size.
const MAX_EVENTS: usize = 64;
const MAX_BYTES: usize = 256 << 10;

#[derive(Clone, Default)]
pub struct RecentEvents {
    pub era: Era,
    /// The latest events, oldest first. Only the first revision may lack some of its events.
    pub(super) events: VecDeque<Arc<Record>>,
    bytes: usize,
    /// No event follows those up to here.
    pub(super) through: Revision,
    /// The revision at which the mirror's copy became whole, if it has.
    pub copied_at: Option<Revision>,
    /// What has been copied so far may be of another history. The ingest has to copy it again.
    pub is_doubted: bool,
    /// Counts the times that the streams then open were shut out. What they still hold may be of a
    /// history that is gone, and no comparison has covered it.
    pub fences: u64,
    /// The events up to here came before such a time. A comparison covers the state and only the last of them.
    pub uncompared_through: Revision,
    /// Where the feed began.
    began_after: Revision,
    /// The Raft term in which the feed's member last showed that it has all of this.
    pub(super) feed_term: Option<u64>,
    /// A connection to the run from which the feed last read. That run has all of this.
    pub(super) feed_member: Option<Arc<Connection>>,
    /// How often the feed has left a member. It outlasts the era.
    pub(super) feeds_left: u64,
}

/// A stream was open when the history came into doubt.
#[derive(Debug, thiserror::Error)]
#[error("the history has been in doubt")]
pub struct ShutOut;

impl RecentEvents {
    /// Forgets everything, for a feed that begins after `through`.
    pub fn begin(&mut self, era: Era, through: Revision) {
        *self = Self {
            era,
            through,
            began_after: through,
            fences: self.fences + 1,
            feeds_left: self.feeds_left,
            ..Self::default()
        };
    }

    /// The feed of `era` has run since this revision, with no loss of the store. `None` if there is none.
    pub fn witnessed_after(&self, era: Era) -> Option<Revision> {
        (self.era == era).then(|| self.began_after.max(self.uncompared_through))
    }

    /// Every event after this revision would be among the latest.
    pub(super) fn quiet_after(&self) -> Revision {
        (self.events.back()).map_or(self.began_after, |it| it.mod_revision)
    }

    /// Shuts the feed's stream out if it `is_suspect`, by its term. Its member may have gone, and lost
    /// events may still be on their way.
    pub(super) fn shut_out_feed(&mut self, is_suspect: impl FnOnce(u64) -> bool) {
        if self.feed_term.take_if(|it| is_suspect(*it)).is_some() {
            self.fences += 1;
        }
    }

    /// Call before the feed opens a stream on another connection.
    pub fn note_feed_left(&mut self) {
        (self.feed_term, self.feeds_left) = (None, self.feeds_left + 1);
    }

    /// The mean size of the latest events, or zero.
    pub fn mean_event_bytes(&self) -> usize {
        self.bytes / self.events.len().max(1)
    }

    /// Fails if a stream that was opened after that many `fences` has been shut out since.
    pub fn check_fences(&self, fences: u64) -> anyhow::Result<()> {
        ensure!(fences == self.fences, ShutOut);
        Ok(())
    }

    /// Takes the feed's next batch, unless its stream has been shut out.
    pub fn extend(&mut self, batch: &Batch, fences: u64) -> anyhow::Result<()> {
        self.check_fences(fences)?;
        if batch.changes.len() > MAX_EVENTS {
            (self.events, self.bytes) = Default::default();
        }
        let size = |record: &Record| record.key.len() + record.value.len();
        for change in &batch.changes[batch.changes.len().saturating_sub(MAX_EVENTS)..] {
            self.bytes += size(&change.record);
            self.events.push_back(change.record.clone());
        }
        while self.events.len() > MAX_EVENTS || (self.events.len() > 1 && self.bytes > MAX_BYTES) {
            self.bytes -= size(&self.events.pop_front().expect("there are several"));
        }
        self.through = batch.through;
        Ok(())
    }
}
