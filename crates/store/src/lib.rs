//! A member of the store: the MVCC state machine, replicated by Raft, behind the etcd front end.
//!
//! [`run`] is the process. [`assemble`] is the same member without a socket or a real disk, for a
//! simulator to drive. [`backup`] and [`restore`] are the operator's way back from a lost cluster.

mod abandoned;
mod admission;
mod alarm;
mod assembly;
pub mod backup;
mod channels;
mod discarded_revisions;
mod expiry;
mod first_revision;
mod lone_start;
mod lookahead;
mod loudest;
mod member;
mod metrics;
mod operator;
mod orders;
mod process;
mod quota;
mod replica;
pub mod restore;
mod retention;
mod retirement;
mod service;
mod substitutes;
mod timeline;
mod values;
mod wrong_state;

pub use assembly::{Limits, assemble};
pub use first_revision::FirstRevision;
pub use operator::{NewHistory, revision_from_clock};
pub use process::{Options, run};
