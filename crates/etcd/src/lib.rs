//! The etcd v3 front end, written once for the store and the cache.
//!
//! [`routes`] serves KV, Watch, Lease, Cluster, Maintenance and Tidemark's own refill and slices
//! over a [`Backend`]. Reads and watches are answered here, from the backend's history. Everything else
//! is validated, authorized and handed to the backend's [`Authority`].

mod access;
mod acknowledged;
mod admin;
mod backend;
mod budget;
mod bulk;
mod call;
mod cut_off;
mod election;
mod front;
mod grpc;
mod health;
mod kv;
mod lease;
mod lock;
mod metrics;
mod old_revisions;
mod pass_on;
mod records;
mod refill;
mod revocable;
mod route;
mod routes;
mod slices;
mod stray;
mod tally;
mod unsent;
mod waiting_line;
mod watch;

pub use backend::{Authority, Backend, Responder, StopDelay, Store, Upstream};
pub use routes::routes;
pub use tidemark_kv::Error;
pub use unsent::{never_arrived, not_serving};
