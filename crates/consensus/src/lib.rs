//! Replicates a [`StateMachine`] over one, three or five members with Raft.

mod config;
mod disk;
mod error;
mod machine;
mod status;

pub use config::{Config, MAX_COMMAND_BYTES};
pub use disk::{Directory, Disk, DiskFault, File, MemoryDisk};
pub use error::{ChangeError, Error, Fatal};
pub use machine::{Chunks, MAX_CHUNK_BYTES, StateMachine};
pub use status::{Member, MemberId, Phase, Progress, Status};
