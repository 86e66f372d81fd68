//! Whole clusters on one thread, with simulated time, disks and network.

mod disks;
mod divergence;
mod five_members;
mod forgetful_changes;
mod harness;
mod leaving;
mod members;
mod random_faults;
mod random_members;
mod recovery;
mod replication;
mod versions;
