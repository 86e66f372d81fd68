//! Tests against clusters of real processes, one module for each topic.

pub mod harness;

mod bench;
mod cache_faults;
mod cache_load;
mod certs;
mod cli;
mod crowds;
mod deploy;
mod edges;
mod etcd_api;
mod etcd_rights;
mod http_api;
mod imitations;
mod input;
mod limits;
mod odd_upstreams;
mod others_objects;
mod overtaken;
mod replaced_midway;
mod runbook;
mod security;
mod starting;
mod starting_costs;
mod starting_faults;
mod store;
mod strays;
mod supervisor;
mod up;
mod upstream_watch;
mod wrong_prefix;
