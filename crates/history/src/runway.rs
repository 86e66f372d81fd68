//! Has the kernel clear memory ahead of a bulk load, on all cores.
//!
//! The allocator hands neighbouring pieces of one huge page to all the streams. Each then faults on
//! it, and the kernel clears a whole page for each and keeps one. So the streams stop now and then,
//! while the memory that they will get next is taken, touched and given back to the allocator.

use std::hint::black_box;

use parking_lot::Mutex;
use rayon::prelude::*;

/// Four fill one of the allocator's 32 MiB regions. It returns larger pieces to the kernel at once.
const PIECE_BYTES: usize = (8 << 20) - (256 << 10);
/// Bounds what is cleared in vain at the end.
const MAX_PIECES: usize = 32;
/// Well under a huge page, wherever in one a piece begins.
const TOUCH_EVERY: usize = 256 << 10;

/// The cleared memory ahead of one load's streams.
#[derive(Default)]
pub struct Runway(Mutex<Progress>);

#[derive(Default)]
struct Progress {
    taken: usize,
    cleared: usize,
}

impl Runway {
    /// Call before keeping records of this size. It blocks while more memory is being cleared,
    /// so never call it on one of rayon's threads.
    pub fn take(&self, bytes: usize) {
        let mut progress = self.0.lock();
        // Size classes and indexes add about a quarter.
        progress.taken += bytes + bytes / 4;
        if progress.taken > progress.cleared.max(PIECE_BYTES) {
            let pieces = (progress.taken / PIECE_BYTES).min(MAX_PIECES);
            clear(pieces);
            progress.cleared = progress.taken + pieces * PIECE_BYTES;
        }
    }
}

fn clear(pieces: usize) {
    let mut held: Vec<Vec<u8>> = (0..pieces)
        .map(|_| Vec::with_capacity(PIECE_BYTES))
        .collect();
    held.par_iter_mut().with_max_len(1).for_each(|piece| {
        for byte in piece.spare_capacity_mut().iter_mut().step_by(TOUCH_EVERY) {
            black_box(byte.write(0));
        }
    });
}
