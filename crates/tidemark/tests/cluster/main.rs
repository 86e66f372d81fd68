//! Tests against clusters of real processes, one module for each topic.

pub mod harness;

mod cli;
mod etcd_api;
mod http_api;
mod store;
mod up;
