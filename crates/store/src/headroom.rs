//! Has the kernel map memory before writes need it.
//!
//! A store's history grows by all that is written. The first touch of a huge page takes up to 20 ms
//! in a virtual machine, and every write waits behind it. The allocator fills its address space
//! upwards, so a thread maps what lies just above the newest values. A wrong guess costs a little
//! memory and changes no contents.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tidemark_history::{Reader, Revision};
use tokio_util::sync::CancellationToken;

const POLL: Duration = Duration::from_millis(20);
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The allocator hands 32 MiB at a time to each class of sizes, so the next may be a few away.
const MAX_AHEAD_BYTES: usize = 128 << 20;
/// A smaller store looks ahead by this part of its size.
const AHEAD_DIVISOR: usize = 8;
const VALUES_SAMPLED: usize = 16;
/// By then the allocator may have given a page back.
const FORGET_AFTER: Duration = Duration::from_secs(5);

/// Blocks its thread until `stopped`.
pub(crate) fn keep(history: &Reader, stopped: &CancellationToken) {
    let (mut mapped, mut forgot_at, mut seen) = (BTreeSet::new(), Instant::now(), Revision(0));
    while !stopped.is_cancelled() {
        std::thread::sleep(POLL);
        if forgot_at.elapsed() > FORGET_AFTER {
            (mapped, forgot_at) = (BTreeSet::new(), Instant::now());
        }
        let view = history.view();
        let ahead = MAX_AHEAD_BYTES.min((view.head.bytes() + view.window_bytes) / AHEAD_DIVISOR);
        let newest = view.events(seen, view.revision()).rev();
        let pages: BTreeSet<_> = newest
            .take(VALUES_SAMPLED)
            .filter(|event| !event.record.value.is_empty())
            .map(|event| event.record.value.as_ptr().addr() / HUGE_PAGE_BYTES)
            .collect();
        seen = view.revision();
        drop(view);
        for first in pages {
            for page in first..first + ahead / HUGE_PAGE_BYTES {
                if mapped.insert(page) && !populate(page * HUGE_PAGE_BYTES) {
                    break;
                }
            }
        }
    }
}

/// Fails past the end of the allocator's range.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no dependency wraps this advice safely")]
fn populate(address: usize) -> bool {
    let start = std::ptr::without_provenance_mut(address);
    // SAFETY: this advice reads and writes nothing, and the kernel checks the range.
    unsafe { libc::madvise(start, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) == 0 }
}

#[cfg(not(target_os = "linux"))]
fn populate(_: usize) -> bool {
    false
}
