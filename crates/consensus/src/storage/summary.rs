//! The shape of the log without its contents.

use crate::wire::{Entry, Membership, Position};

/// Which indexes the log holds, their terms, and the memberships among them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LogSummary {
    /// The entry just before the first.
    pub base: Position,
    pub last_index: u64,
    /// The first entry of each term, in order.
    term_starts: Vec<Position>,
    /// Memberships that have not taken effect yet, in order.
    pub memberships: Vec<Membership>,
}

impl LogSummary {
    /// An empty log that continues from `base`.
    pub fn after(base: Position) -> Self {
        Self {
            base,
            last_index: base.index,
            ..Self::default()
        }
    }

    /// Adds an entry, dropping any from its index on.
    pub fn append(&mut self, entry: &Entry) {
        assert!(
            self.base.index < entry.index && entry.index <= self.last_index + 1,
            "entry {} does not fit a log of ({}, {}]",
            entry.index,
            self.base.index,
            self.last_index
        );
        if entry.index <= self.last_index {
            self.term_starts.retain(|start| start.index < entry.index);
            self.memberships
                .retain(|membership| membership.index < entry.index);
        }
        if self
            .term_starts
            .last()
            .is_none_or(|start| start.term != entry.term)
        {
            self.term_starts.push(Position::of(entry));
        }
        self.memberships.extend(entry.membership());
        self.last_index = entry.index;
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        if index == self.base.index {
            return Some(self.base);
        }
        let start = self
            .term_starts
            .iter()
            .rev()
            .find(|start| start.index <= index)?;
        (self.base.index..=self.last_index)
            .contains(&index)
            .then_some(Position {
                term: start.term,
                index,
            })
    }

    /// Forgets entries up to and including `index`.
    pub fn trim(&mut self, index: u64) {
        if let Some(base) = self.position(index) {
            self.base = base;
            self.term_starts.retain(|start| start.term >= base.term);
        }
    }
}
