//! Keeps one client from hurting the others.
//!
//! Authentication gives each request a flow ([`identity`]). A [`Policy`] may change its priority or
//! refuse it, and hears what it cost ([`meter`]). Whatever is scarce is shared among the flows by a [`Queue`].

mod identity;
mod meter;
mod queue;

pub use identity::{Identity, write_flow};
pub use meter::{Account, Meter, Policy, RequestInfo, Usage, Verdict};
pub use queue::{Permit, Queue};
