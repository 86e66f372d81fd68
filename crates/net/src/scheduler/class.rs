//! The classes of answers, and the one table of what each may take under load.

use std::time::Duration;

/// What a write is for. Live events that few watch, and answers of a few kilobytes, have no class:
/// they never wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// An answer of up to 1 MiB, such as one node's pods, or a watcher's backlog.
    Small,
    /// One client's answer of up to 32 MiB.
    Medium,
    /// The same, if many clients take it alike.
    Shared,
    /// A larger answer.
    Bulk,
    /// The changes that a crowd watches. A smaller share only makes their batches larger.
    Crowd,
}

pub(crate) struct Rules {
    /// While several classes wait, each gets this share of the cores and of the link.
    pub weight: f64,
    /// Whether a turn is long enough to count as using a core.
    pub takes_core: bool,
    /// How many answers may be under way, each holding [`PLACE_BYTES`].
    pub places: usize,
    /// How many may wait for a place, and for how long.
    pub waiting: usize,
    pub patience: Duration,
}

/// The memory that an answer may hold for each of its places.
pub(crate) const PLACE_BYTES: usize = 512 << 10;

impl Class {
    pub(crate) const ALL: [Self; 5] = [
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

    pub(crate) const fn rules(self) -> Rules {
        let (weight, takes_core, places, waiting, seconds) = match self {
            Self::Small => (32.0, false, 4096, 200_000, 10),
            Self::Medium => (16.0, true, 1024, 100_000, 10),
            // A link needs this long for a whole fleet's copies.
            Self::Shared => (6.0, true, 1024, 100_000, 40),
            Self::Bulk => (2.0, true, 512, 20_000, 10),
            // A watch holds no snapshot, and so needs no place.
            Self::Crowd => (1.5, false, 0, 0, 0),
        };
        let patience = Duration::from_secs(seconds);
        Rules {
            weight,
            takes_core,
            places,
            waiting,
            patience,
        }
    }

    pub(crate) fn bit(self) -> u8 {
        1 << self as u8
    }
}
