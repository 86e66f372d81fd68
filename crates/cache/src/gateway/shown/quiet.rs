//! Remembers how far back from its window a kind is known to have had no event.

use tidemark_history::Revision;

/// What it says holds for every view that has been published, however far its window reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quiet {
    /// Between this revision and the window there is no event, and in it there is at most one.
    pub from: Revision,
    /// Whether only our knowledge ends at `from`, so that a look further back may lower it.
    pub may_be_longer: bool,
}

impl Quiet {
    /// For a window whose floor is all that is known.
    pub fn after(floor: Revision) -> Self {
        Self {
            from: floor + 1,
            may_be_longer: true,
        }
    }

    /// Takes in the revisions of the events that leave the window, oldest first.
    pub fn note_trimmed(&mut self, revisions: impl DoubleEndedIterator<Item = Revision>) {
        if let Some(from) = end_of(revisions) {
            (self.from, self.may_be_longer) = (self.from.max(from), false);
        }
    }

    /// Takes in the revisions of all events from after `floor` up to what was known, oldest first.
    pub fn note_older(
        &mut self,
        floor: Revision,
        revisions: impl DoubleEndedIterator<Item = Revision>,
    ) {
        if self.may_be_longer {
            let end = end_of(revisions);
            self.from = self.from.min(end.unwrap_or(floor + 1));
            self.may_be_longer = end.is_none();
        }
    }
}

/// The lowest revision that has at most one of these events, and none after it.
fn end_of(mut revisions: impl DoubleEndedIterator<Item = Revision>) -> Option<Revision> {
    let last = revisions.next_back()?;
    Some(last + i64::from(revisions.next_back() == Some(last)))
}
