//! `tidemark import` and `tidemark export`: moving a cluster's data in from etcd or a lone store,
//! and back out.
//!
//! Both copy the source at one revision, and then compare the copy with what the source holds by
//! then. Last, they make the source refuse writes, and look at what it has done since. A write that
//! was not stopped therefore either fails the command or is refused.

mod accept;
mod export;
mod fence;
mod import;
mod locks;
mod lone_store;
mod remote;
mod returned;
mod verify;
mod versions;

pub use accept::{AcceptRestore, accept_restore};
pub use export::{Export, export};
pub use import::{Import, import};
