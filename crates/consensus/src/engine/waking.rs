//! A leader that wakes from a long stall logs no write until a majority has answered it again.
//!
//! An overrule may have ended its history meanwhile. If it logged a write and then died, its disk would
//! not show that it never confirmed that write, and it could not join the new history. Messages that
//! are waiting as it wakes prove nothing, so it first commits an empty entry.

use super::Engine;
use crate::wire::{Entry, Position};

#[derive(Default)]
pub struct Waking {
    /// The time of day at which the engine last acted on its inputs.
    pub flushed_at: u64,
    /// Set from a stall until this member, as leader, has appended the empty entry.
    has_stalled: bool,
    /// The latest such entry.
    proof: Position,
}

impl Waking {
    pub fn new(flushed_at: u64) -> Self {
        Self {
            flushed_at,
            ..Self::default()
        }
    }
}

impl<R: Send + 'static> Engine<R> {
    /// An overrule takes a member for gone only after it has been silent for this long.
    fn is_stalled_at(&self, clock: u64) -> bool {
        clock - self.waking.flushed_at >= self.shared.config.silence_limit().as_micros() as u64
    }

    /// Call at the start of every flush.
    pub(super) fn note_stall(&mut self) {
        let clock = self.shared.clock();
        self.waking.has_stalled |= self.is_stalled_at(clock);
        self.waking.flushed_at = clock;
        if self.is_leader() && std::mem::take(&mut self.waking.has_stalled) {
            self.append(Entry::default());
            self.waking.proof = self.last_position();
        }
    }

    /// Whether this leader has not heard from a majority since a stall.
    pub(super) fn is_waking(&self) -> bool {
        let Position { term, index } = self.waking.proof;
        self.waking.has_stalled
            || self.is_stalled_at(self.shared.clock())
            || term == self.raft.term && index > self.raft.raft_log.committed
    }
}
