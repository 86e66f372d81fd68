//! What etcd's key-value requests mean, and how records are encoded.
//!
//! The store's state machine, the etcd front end and the cache all build on this crate. It opens
//! no socket, and only [`keep_packed`] reads a clock.

pub mod answer;
pub mod block;
mod cost;
mod directory;
mod error;
mod outcome;
pub mod packed;
mod packing;
mod protection;
pub mod protobuf;
pub mod query;
pub mod replaced;
pub mod secrets;
mod store_kind;
mod timelines;
pub mod validate;

pub use cost::Cost;
pub use directory::directory_of;
pub use error::Error;
pub use outcome::{StepResult, TxnOutcome};
pub use packing::keep_packed;
pub use protection::Protection;
pub use store_kind::StoreKind;
pub use timelines::{Mismatch, Position, Timeline, Timelines};

/// The key that a cache or the store writes when it needs one more revision. It holds no data.
pub const ADVANCE_KEY: bytes::Bytes = bytes::Bytes::from_static(b"tidemark_advance_key");
