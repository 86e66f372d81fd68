//! A [`State`](crate::State) as a run of chunks.
//!
//! The first chunk is a format and a [`Header`]. Each of the others has a block in the layout of
//! `tidemark_kv::block`. They hold, in this order, the leases, the records that were live at the
//! floor, and every event since. Whoever stores the chunks checksums them.
//!
//! ```text
//! plain   block length u32 | zstd frame | notes
//! packed  block length u32 | number of bases u32 | (length u32 | base)* | zstd frame | notes
//! ```
//!
//! In the packed format, values are in their [portable](tidemark_history::portable) form. Each base
//! that the header lacks comes with the first chunk that needs it. The notes are those of
//! `tidemark_kv::replaced`.

mod check;
mod read;
mod rebuild;
mod write;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;

pub(crate) use read::read;

const PLAIN_FORMAT: u8 = 1;
const PACKED_FORMAT: u8 = 2;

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
    /// The table of [`Bases`](crate::Bases).
    #[prost(message, repeated, tag = "11")]
    bases: Vec<crate::Rebase>,
    /// By topic, the last deletion after `deletions_known_from`. It has all those up to the floor.
    #[prost(btree_map = "fixed64, int64", tag = "12")]
    deletions: BTreeMap<u64, i64>,
    /// Backups and releases before 0.7.0 leave both out.
    #[prost(int64, optional, tag = "13")]
    deletions_known_from: Option<i64>,
}

fn damaged(how: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the snapshot {how}"))
}
