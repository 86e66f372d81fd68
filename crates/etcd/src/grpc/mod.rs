//! gRPC's framing over HTTP bodies.
//!
//! The generated servers hold each response message whole and give no sign that a reader has
//! stalled. Framing by hand lets one 2 GB message leave in small pieces, straight from a snapshot.

mod early_head;
mod framing;
mod gzip;
mod head;
mod reader;
mod writer;

pub use early_head::EarlyHead;
pub use framing::{
    PREFIX_BYTES, Reply, accepts_zstd, announce_zstd, claimed, complete, put_compressed,
    put_message, put_prefix, shortened,
};
pub use head::{Head, write_timeout};
pub use reader::{RequestReader, decode};
pub use writer::{ResponseWriter, Stalls};
