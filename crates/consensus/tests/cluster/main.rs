//! Whole clusters on one thread, with simulated time, disks and network.

mod disks;
mod harness;
mod members;
mod random_faults;
mod recovery;
mod replication;
