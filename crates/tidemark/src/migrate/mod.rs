//! `tidemark import` and `tidemark export`: moving a cluster's data in from etcd, and back out.
//!
//! Both copy the source at one revision, and then compare the copy with what the source holds by
//! then. Their last step looks at what the source has done since. A write that was not stopped
//! therefore fails the command.

mod export;
mod import;
mod remote;
mod verify;

pub use export::{Export, export};
pub use import::{Import, import};
