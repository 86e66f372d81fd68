//! Counts the memory that a connection's requests or answers hold.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::Connection;

/// The most that one connection's long heads and incomplete messages may hold together.
const MAX_INPUT_BYTES: usize = 64 << 20;
/// A request may always hold this much, so that ordinary ones never fail for their neighbours.
pub(crate) const SPARED_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Tally(Arc<AtomicUsize>);

/// Some bytes' place in a count, until it is dropped.
#[derive(Default)]
pub struct Charge(Option<(Arc<AtomicUsize>, usize)>);

impl Tally {
    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        self.0.fetch_add(bytes, Relaxed);
        Charge(Some((self.0.clone(), bytes)))
    }
}

impl Charge {
    pub(crate) fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |(_, bytes)| *bytes)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Some((tally, bytes)) = &self.0 {
            tally.fetch_sub(*bytes, Relaxed);
        }
    }
}

impl Connection {
    /// Counts a part of a request that has been read, and is kept. `None` if the connection holds too much.
    pub fn hold_input(&self, bytes: usize) -> Option<Charge> {
        let input = &self.shared.input;
        match bytes {
            ..=SPARED_BYTES => Some(Charge::default()),
            _ => (input.bytes() + bytes <= MAX_INPUT_BYTES).then(|| input.charge(bytes)),
        }
    }
}
