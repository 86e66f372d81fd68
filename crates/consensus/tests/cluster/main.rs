//! Whole clusters on one thread, with simulated time, disks and network.

mod disks;
mod divergence;
mod five_members;
mod forgetful_changes;
mod forks;
mod harness;
mod keeping_up;
mod leaving;
mod lone_stores;
mod members;
mod missing_data;
mod orders;
mod overrules;
mod own_disk;
mod random_faults;
mod random_members;
mod random_operators;
mod recovery;
mod refilling;
mod replaced_processes;
mod replication;
mod reserves;
mod resolving;
mod sickness;
mod slow_links;
mod versions;
