//! Slices: the messages for both ends of a slice stream, and the [`source`] that cuts them.
//!
//! A *slice* is a small, complete history: that of one key, a range, an owner or a shard. Its
//! *holder* joins and leaves slices on one ordered stream from a *source*. The stream has one
//! *position*, a revision that never falls, and every slice that is joined is exact there.

mod request;
pub mod source;
mod update;

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_history::KeyRange;

pub use request::{Join, MAX_JOINS, Request, State};
pub use update::{Change, Piece, Refusal, Update, UpdateWriter, read_update};

/// The holder's name for one join. It is never used twice on one stream.
pub type SliceId = u64;

/// The versions whose keys lie in a range, and that pass a filter.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Slice {
    /// With a filter, these lie within one collection.
    pub keys: KeyRange,
    /// `None` passes every version.
    pub filter: Option<Filter>,
}

/// Passes some of a collection's objects, and the malformed values that their readers may select.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Filter {
    /// Names all that decides an object's owner and uid, so that both ends cut alike.
    pub definition: Arc<str>,
    /// Which objects pass.
    pub part: Part,
}

/// Some of a collection's objects.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Part {
    /// Those with this owner, which is not empty.
    Owner(Bytes),
    /// Those of a shard selector.
    Shard(Shard),
}

/// The objects whose uid or namespace hashes into some ranges.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Shard {
    /// Otherwise the hash is that of the uid.
    pub by_namespace: bool,
    /// In any order.
    pub hashes: Vec<RangeInclusive<u64>>,
}

impl Shard {
    /// Whether an object with this hash belongs to it.
    pub fn contains(&self, hash: u64) -> bool {
        self.hashes.iter().any(|range| range.contains(&hash))
    }
}
