//! What the mirror has taken from its feed, as a comparison needs to know it.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::ensure;
use tidemark_history::Revision;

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
}

impl RecentEvents {
    /// Forgets everything, for a feed that begins after `through`.
    pub fn begin(&mut self, era: Era, through: Revision) {
        *self = Self {
            era,
            through,
            began_after: through,
            fences: self.fences + 1,
            ..Self::default()
        };
    }

    /// The feed of `era` has run since this revision, with no loss of the store. `None` if there is none.
    pub fn witnessed_after(&self, era: Era) -> Option<Revision> {
        (self.era == era).then(|| self.began_after.max(self.uncompared_through))
    }

    /// The mean size of the latest events, or zero.
    pub fn mean_event_bytes(&self) -> usize {
        self.bytes / self.events.len().max(1)
    }

    /// Fails if a stream that was opened after that many `fences` has been shut out since.
    pub fn check_fences(&self, fences: u64) -> anyhow::Result<()> {
        ensure!(fences == self.fences, "the history has been in doubt");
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
