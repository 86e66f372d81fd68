//! The watch cache: lists and change streams from memory, proven as fresh as the store.
//!
//! A [`Cache`] has three parts. Its [`tidemark_mirror::Mirror`] follows the store and proves itself
//! fresh. Its [`HttpApi`] answers the Kubernetes API from the mirror. Its hand-off decides when
//! a watcher is better off on another cache. [`run`] puts a cache on sockets; the rest runs as well
//! on a simulated network and clock.

mod advance;
mod cache;
mod durations;
mod etcd_side;
mod expiries;
mod free_cores;
mod gateway;
mod handoff;
mod http;
mod metrics;
mod options;
mod oversight;
mod refused_write;
mod server;
mod sharing;
mod tallies;
mod timing;

pub use cache::{Cache, Dialers};
pub use handoff::Shedding;
pub use options::{Gzip, Options, Settings};
pub use server::run;
pub use sharing::Sharing;
pub use tidemark_mirror::{Report, Unproven};

pub use self::http::{AnonymousWrites, HttpApi};
