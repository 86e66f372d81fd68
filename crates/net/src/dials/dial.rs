//! What is known of one dial: before its handshake, during it, and afterwards.

use tokio::time::Instant;

use super::FirstRequests;

/// What a balancer says of a dial as it passes it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Numbering {
    /// It counts the dials of each address.
    pub number: u32,
    /// The number of the address's latest dial, which may have yet to come, or go to another cache.
    pub latest: u32,
    /// How many of the address's connections it holds, answered or not.
    pub open: u32,
}

/// What is known of a dial before its handshake.
#[derive(Clone, Copy)]
pub(crate) struct Dial {
    /// It is the same for all dials of a program, and seldom for two TLS libraries.
    pub hello_bytes: u16,
    /// The client's. Linux gives out rising ones, so they show the order of its dials better than their arrival does.
    pub port: u16,
    pub numbering: Option<Numbering>,
}

/// A dial that has been given a turn.
#[derive(Clone, Copy)]
pub(super) struct Handshake {
    pub id: u64,
    pub hello_bytes: u16,
    pub began: Instant,
}

/// What became of a dial that was answered.
pub(crate) enum Outcome {
    Kept(FirstRequests),
    /// The client finished the handshake, and hung up without a word.
    Spare,
    Failed,
}
