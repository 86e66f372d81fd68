//! The watch cache: lists and change streams from memory, proven as fresh as the store.
//!
//! A [`Cache`] follows its upstream with one watch and publishes what it has applied as a
//! [`tidemark_history::History`]. [`Cache::barrier`] proves that copy fresh, and
//! [`Cache::respond`] answers the Kubernetes read API from it. [`run`] puts both on sockets; the
//! rest runs as well on a simulated network and clock.

mod admission;
mod barrier;
mod cache;
mod etcd_side;
mod evacuation;
mod http;
mod index;
mod ingest;
mod metrics;
mod options;
mod outflow;
mod rebalance;
mod selection;
mod server;
mod sightings;
mod ticks;
mod upstream;

pub use barrier::Unproven;
pub use cache::{Cache, Report};
pub use options::{Gzip, Options, Settings};
pub use server::run;
