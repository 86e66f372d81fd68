//! What a cache in front of etcd keeps on disk, so that it still notices a rollback after its own restart.
//!
//! The witness only adds evidence: without it, a cache judges etcd as a new one does. journal/witness.md has
//! the argument.

mod compare;
mod evidence;
mod file;
mod keeper;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub use self::evidence::{Events, Evidence, MAX_PASSED_ON, Version};
pub use self::file::Location;
pub use self::keeper::Keeper;
use super::memory::Memory;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    /// Which etcd it speaks of. See [`super::note::Stamp::root`].
    pub root: Option<u64>,
    /// The `--prefix` whose events the evidence covers.
    pub prefix: String,
    /// A digest of `--upstream`. A witness of 0.8.0 has none.
    #[serde(default)]
    pub addresses: Option<u64>,
    pub memory: Memory,
    pub evidence: Evidence,
}

/// It is the same in any order.
pub fn digest_of_addresses(upstream: &[String]) -> u64 {
    let digests = upstream.iter().map(|it| xxh3_64(it.as_bytes()));
    digests.fold(0, u64::wrapping_add)
}
