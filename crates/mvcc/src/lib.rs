//! The store's state machine: transactions, leases and compaction, answered as etcd answers them.
//!
//! A [`Machine`] applies [`Command`]s and publishes [`State`]s. Members that apply the same
//! commands hold the same state, down to which history is still in memory. Nothing here reads a
//! clock: when a lease has run out or history is old enough is decided outside, and arrives as a
//! command like any other.

mod command;
mod digest;
mod imported;
mod leases;
mod machine;
mod outlines;
mod prepared;
mod snapshot;
mod txn;

pub use command::{Command, Expiry, GuardedRevoke, LeaseStamp, Vouched};
pub use leases::{Lease, LeaseId, Leases};
pub use machine::{Machine, Outcome, Published, State};
pub use outlines::packer;
pub use prepared::{Drift, Prepared};
