//! Tests against clusters of real processes, one module for each topic.

pub mod harness;

mod bench;
mod cache_faults;
mod cache_load;
mod certs;
mod cli;
mod continuity;
mod crowds;
mod deploy;
mod edges;
mod etcd_api;
mod etcd_rights;
mod http_api;
mod imitations;
mod input;
mod limits;
mod moving_members;
mod needless_relists;
mod odd_upstreams;
mod old_members;
mod others_objects;
mod overtaken;
mod replaced_midway;
mod runbook;
mod security;
mod slow_members;
mod starting;
mod starting_costs;
mod starting_faults;
mod store;
mod strays;
mod supervisor;
mod up;
mod upstream_bounds;
mod upstream_watch;
mod wrong_prefix;
