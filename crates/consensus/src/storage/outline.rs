//! The shape of the log without its contents.

use crate::wire::{Charter, Entry, Position};

/// Which indexes the log holds, their terms, and the charters among them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outline {
    /// The entry just before the first.
    pub base: Position,
    pub last_index: u64,
    /// The first entry of each term, in order.
    term_starts: Vec<Position>,
    /// Charters that have not taken effect yet, in order.
    pub charters: Vec<Charter>,
}

impl Outline {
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
            self.charters.retain(|charter| charter.index < entry.index);
        }
        if self
            .term_starts
            .last()
            .is_none_or(|start| start.term != entry.term)
        {
            self.term_starts.push(Position::of(entry));
        }
        self.charters.extend(entry.charter());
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
