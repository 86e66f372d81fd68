//! The classes of answers, and the one table of what each may take under load.

use std::time::Duration;

use tidemark_load::{FlowId, Limits};

use crate::Queue;

/// What a write is for. Live events that few watch, and answers of a few kilobytes, have no class:
/// they never wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// An answer of up to 1 MiB, such as one node's pods, or a watcher's backlog.
    Small,
    /// One client's answer of up to 32 MiB. A busy connection's smaller ones take these turns too.
    Medium,
    /// The same, if many clients take it alike.
    Shared,
    /// A larger answer.
    Bulk,
    /// The changes that a crowd watches. A smaller share only makes their batches larger.
    Crowd,
}

pub(crate) struct Rules {
    /// While several wait, a turn's share of the cores and of the link is this times its priority's weight.
    pub weight: u32,
    /// Whether a turn is long enough to count as using a core.
    pub takes_core: bool,
    /// How many answers one kind of caller may have under way, each holding [`SEAT_BYTES`].
    pub seats: usize,
    /// How many of one client's may wait for a seat, and for how long.
    pub waiting: usize,
    pub patience: Duration,
}

/// The memory that an answer may hold for each of its seats.
const SEAT_BYTES: usize = 512 << 10;
/// Up to this much is added to an answer's patience, so that a crowd is not refused all at once.
const PATIENCE_SPREAD: Duration = Duration::from_secs(4);
/// See [`Class::bit`].
const BITS_PER_CLASS: u64 = 12;

impl Class {
    /// In the order of their numbers.
    pub const ALL: [Self; 5] = [
        Self::Small,
        Self::Medium,
        Self::Shared,
        Self::Bulk,
        Self::Crowd,
    ];

    /// The class of an answer of about `bytes`.
    pub fn of_answer(bytes: usize, has_many_readers: bool) -> Self {
        match bytes {
            _ if bytes > 32 << 20 => Self::Bulk,
            _ if bytes > 256 << 10 && has_many_readers => Self::Shared,
            _ if bytes > 1 << 20 => Self::Medium,
            _ => Self::Small,
        }
    }

    /// The seats of an answer that holds `bytes` at a time.
    pub fn seats_for(bytes: usize) -> usize {
        bytes.div_ceil(SEAT_BYTES).max(1)
    }

    /// Whether its answers are produced only in turns.
    pub fn takes_core(self) -> bool {
        self.rules().takes_core
    }

    pub(crate) const fn rules(self) -> Rules {
        let (weight, takes_core, seats, waiting, seconds) = match self {
            Self::Small => (64, false, 4096, 130_000, 10),
            Self::Medium => (16, true, 1024, 65_000, 10),
            // A link needs this long for a whole fleet's copies.
            Self::Shared => (12, true, 1024, 65_000, 40),
            Self::Bulk => (4, true, 512, 13_000, 10),
            // A watch holds no snapshot, and so needs no seat.
            Self::Crowd => (3, false, 0, 0, 0),
        };
        let patience = Duration::from_secs(seconds);
        Rules {
            weight,
            takes_core,
            seats,
            waiting,
            patience,
        }
    }

    /// The queue that bounds the memory of its answers.
    pub(crate) fn memory(self) -> Queue {
        let Rules {
            seats,
            waiting,
            patience,
            ..
        } = self.rules();
        let limits = Limits {
            per_principal: seats / 4 * 3,
            waiting: 3 * waiting,
            standing_wait: patience,
            ..Limits::held_for_long(seats)
        };
        Queue::new(limits, patience..patience + PATIENCE_SPREAD)
    }

    /// Marks the answers that a turn wakes. Flows share a class's few bits, so that an edge's
    /// connection does not poll all its clients' answers in the turn of one.
    pub(crate) fn bit(self, flow: &FlowId) -> u64 {
        let own = match self.takes_core() {
            true => flow.principal.wrapping_add(flow.priority.level.into()) % BITS_PER_CLASS,
            false => 0,
        };
        1 << (self as u64 * BITS_PER_CLASS + own)
    }

    /// The bits of all its flows.
    pub(crate) fn bits(self) -> u64 {
        ((1 << BITS_PER_CLASS) - 1) << (self as u64 * BITS_PER_CLASS)
    }
}
