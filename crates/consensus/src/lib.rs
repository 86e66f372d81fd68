//! Replicates a [`StateMachine`] over one, three or five members with Raft.
//!
//! [`Node::new`] gives a handle, for proposals, read barriers and changes of members, and a
//! [`Runner`], which does the work. Beyond plain Raft, a member never takes its own disk on trust:
//! at each start it proves, with the others' help, that it has forgotten nothing.
//!
//! Time comes only from tokio, randomness from [`Config::seed`], storage and threads from a
//! [`Disk`], and connections from a [`Dialer`](tidemark_net::Dialer). With a [`MemoryDisk`] on a
//! paused single-threaded runtime, a whole cluster replays from its seeds.

mod applier;
mod apply;
mod commands;
mod config;
mod discovery;
mod disk;
mod dispatch;
mod disputes;
mod engine;
mod error;
mod machine;
mod membership;
mod metrics;
mod node;
mod orders;
mod parts;
mod recovery;
mod runner;
mod service;
mod status;
mod storage;
mod wire;
mod workers;

pub use config::{Config, MAX_COMMAND_BYTES};
pub use disk::{Directory, Disk, DiskFault, File, MayRest, MemoryDisk};
pub use disputes::Resolution;
pub use error::{ChangeError, Error, Fatal};
pub use machine::{Chunk, Chunks, Coverage, Digester, MAX_CHUNK_BYTES, StateMachine};
pub use node::{Node, Patience};
pub use orders::{Order, OrderGuard};
pub use runner::{Runner, found, found_after};
pub use service::{PeerHandler, PeerService};
pub use status::{Member, MemberId, Phase, Progress, Sickness, Status};
pub use storage::begin_founding;
