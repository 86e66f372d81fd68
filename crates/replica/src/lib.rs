//! Decides which of a client's revisions a cache may go on from.
//!
//! A client that names a revision holds the objects that it was sent then. A restore, a new definition
//! or new defaults can make that number stand for other objects. Whatever detects such a change reports
//! it in a [`Validity`]. [`Validity::check`] then gives a [`CheckedRevision`], which the code that reads
//! at a client's revision asks for, or an [`InvalidRevision`], which each protocol words in its own way.
//!
//! Data that one cache hands to another comes with a [`Provenance`], which carries the giver's doubts.
//!
//! Whether the cache still has a revision's data is another question, which its window answers. Nothing
//! here touches a socket or a clock.

mod checked;
mod provenance;
mod restores;
mod spans;
#[cfg(test)]
mod tests;
mod validity;

pub use checked::CheckedRevision;
pub use provenance::{NotProvided, Provenance};
pub use restores::{Doubts, Verdict};
pub use spans::Spans;
pub use validity::{InvalidRevision, Validity};
