//! The etcd v3 front end, written once for the store and the cache.
//!
//! [`routes`] serves KV, Watch, Lease, Cluster, Maintenance and Tidemark's own refill and slices
//! over a [`Backend`]. Reads and watches are answered here, from the backend's history. Everything else
//! is validated, authorized and handed to the backend's [`Authority`].

mod access;
mod acknowledged;
mod admin;
mod backend;
mod bulk;
mod call;
mod cut_off;
mod delivery;
mod election;
mod front;
mod grpc;
mod health;
mod kv;
mod leaderless;
mod lease;
mod lock;
mod lock_waiters;
mod metrics;
mod old_revisions;
mod pass_on;
pub mod peers;
mod refill;
mod renewals;
mod revocable;
mod rights;
mod route;
mod routes;
mod seat;
mod slices;
mod tally;
mod upstream;
mod waiting_line;
mod watch;
mod write_error;

pub use acknowledged::Acknowledged;
pub use backend::{Authority, Backend, Responder, StopDelay, Store};
pub use front::budget;
pub use routes::routes;
pub use tidemark_kv::Error;
pub use upstream::{Expected, Guard, Lane, RENEWAL_CONNECTIONS, Target, Upstream};
pub use write_error::{WriteError, never_arrived};
