//! A [`State`](crate::State) as a run of chunks.
//!
//! The first chunk is a format version and a [`Header`]. The rest are blocks in the layout of
//! `tidemark_kv::block`, each a little-endian `u32` length and one zstd frame, which the notes of
//! `tidemark_kv::replaced` may follow. They hold, in this order, the leases, the records that were
//! live at the floor, and every event since. Whoever stores the chunks checksums them.

mod check;
mod read;
mod rebuild;
mod write;

use std::fmt::Display;
use std::io;

pub(crate) use read::read;

const FORMAT_VERSION: u8 = 1;

#[derive(Clone, prost::Message)]
struct Header {
    #[prost(int64, tag = "1")]
    floor: i64,
    #[prost(int64, tag = "2")]
    revision: i64,
    #[prost(int64, tag = "3")]
    compacted: i64,
    #[prost(uint64, tag = "4")]
    last_lease_stamp: u64,
    /// A lease is written as an entry with no key: its stamp is the create revision, its TTL the
    /// version.
    #[prost(uint64, tag = "5")]
    leases: u64,
    #[prost(uint64, tag = "6")]
    records: u64,
    #[prost(uint64, tag = "7")]
    events: u64,
    #[prost(bool, tag = "8")]
    is_read_only: bool,
    #[prost(message, repeated, tag = "9")]
    timelines: Vec<tidemark_kv::Timeline>,
    /// The term of the last of those, unless it has ended.
    #[prost(uint64, optional, tag = "10")]
    timeline_term: Option<u64>,
}

fn damaged(how: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the snapshot {how}"))
}
