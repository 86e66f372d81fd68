//! The holder's end of the slice stream.
//!
//! An edge's feed is one such stream. Where the feed brings a slice's events already, its state or
//! past may come over any of several *lanes*, which leave it as soon as it has arrived.

mod assembly;
mod joins;
mod lanes;
mod overdue;
mod rejoin;
mod sources;
mod stream;

pub use lanes::fetch_slices;
pub use sources::{Decline, Sources};
pub use stream::SliceStream;
