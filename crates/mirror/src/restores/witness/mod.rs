//! What a cache in front of etcd keeps on disk, so that it still notices a rollback after its own restart.
//!
//! The witness only adds evidence: without it, a cache judges etcd as a new one does. journal/witness.md has
//! the argument.

mod compare;
mod evidence;
mod file;
mod keeper;

use serde::{Deserialize, Serialize};

pub use self::evidence::{Events, Evidence};
pub use self::file::Location;
pub use self::keeper::Keeper;
use super::judge::Memory;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    /// Which etcd it speaks of. See [`super::note::Stamp::root`].
    pub root: Option<u64>,
    /// The `--prefix` whose events the evidence covers.
    pub prefix: String,
    pub memory: Memory,
    pub evidence: Evidence,
}
