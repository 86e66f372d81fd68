//! The etcd v3 front end, written once for the store and the cache.
//!
//! [`routes`] serves KV, Watch, Lease, Cluster, Maintenance and Tidemark's own refill over a
//! [`Backend`]. Reads and watches are answered here, from the backend's history. Everything else
//! is validated, authorized and handed to the backend's [`Authority`].

mod access;
mod admin;
mod backend;
pub mod block;
mod budget;
mod bulk;
mod call;
mod error;
mod front;
mod grpc;
mod kv;
mod lease;
mod metrics;
mod packing;
mod pass_on;
pub mod query;
mod refill;
pub mod validate;
mod watch;

pub use backend::{Authority, Backend, Responder, Store, Upstream};
pub use error::Error;
pub use front::routes;
pub use kv::{StepResult, TxnOutcome};
pub use packing::keep_packed;
pub use refill::packed;
