//! The watch cache: lists and change streams from memory, proven as fresh as the store.
//!
//! A [`Cache`] reads from a [`tidemark_mirror::Mirror`], which follows the store and proves itself
//! fresh. [`Cache::respond`] answers the Kubernetes read API from it. [`run`] puts both on sockets;
//! the rest runs as well on a simulated network and clock.

mod admission;
mod cache;
mod etcd_side;
mod evacuation;
mod http;
mod metrics;
mod options;
mod outflow;
mod rebalance;
mod server;

pub use cache::Cache;
pub use options::{Gzip, Options, Settings};
pub use server::run;
pub use tidemark_mirror::{Report, Unproven};
