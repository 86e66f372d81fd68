//! The holder's end of the slice stream.
//!
//! An edge has one stream, which is also its feed. Any other mirror has every event already, so it
//! leaves a slice as soon as that has arrived, and may use several streams side by side.

mod joins;
mod lanes;
mod rejoin;
mod sources;
mod stream;

pub use lanes::fetch_slices;
pub use sources::{Decline, Sources};
pub use stream::SliceStream;
