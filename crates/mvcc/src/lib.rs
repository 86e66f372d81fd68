//! The store's state machine: transactions, leases and compaction, answered as etcd answers them.
//!
//! A [`Machine`] applies [`Command`]s and publishes [`State`]s. Members that apply the same
//! commands hold the same state, down to which history is still in memory. Nothing here reads a
//! clock: when a lease has run out or history is old enough is decided outside, and arrives as a
//! command like any other.

mod bases;
mod command;
mod digest;
mod imported;
mod leases;
mod machine;
mod prepared;
mod snapshot;
mod txn;

pub use bases::Bases;
pub use command::{Command, Expiry, GuardedRevoke, LeaseStamp, ProtectedRevoke, Rebase, Vouched};
pub use leases::{Lease, LeaseId, Leases};
pub use machine::{Machine, Outcome, Published, State};
pub use prepared::{Drift, Prepared};
