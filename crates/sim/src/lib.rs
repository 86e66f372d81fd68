//! A seeded, deterministic simulation of stores, caches and clients under faults.
//!
//! The servers are the real ones, down to HTTP and gRPC; only clock, network and disk are
//! simulated. A seed decides a `Scenario`, which a `World` plays: `clients` work while `faults`
//! strike, the faults end, and `check` holds everything that was answered to the promises.
//! `docs/testing.md` says how to run and replay it.
#![cfg(test)]

mod check;
mod clients;
mod elections;
mod etcd_front;
mod faults;
mod ledger;
mod machine;
mod network;
mod process;
mod scenario;
mod seeds;
mod servers;
mod world;
