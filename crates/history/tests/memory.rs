//! What a window is said to take is what the allocator has given it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidemark_history::{History, HistoryId, Record, Revision, Snapshot};

struct Counting;

static ALLOCATED: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.fetch_add(layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[test]
fn a_window_of_small_values_counts_the_tree_nodes_that_it_keeps() {
    const KEYS: i64 = 400_000;
    let record = |number: i64, revision| {
        Arc::new(Record {
            value: [b'x'; 16][..].into(),
            version: 1,
            ..Record::tombstone(number.to_be_bytes().into(), Revision(revision))
        })
    };
    let state = Snapshot::from_sorted(Revision(1), (0..KEYS).map(|number| record(number, 1)));
    let mut history = History::new(HistoryId(1), state, ());
    let before = ALLOCATED.load(Relaxed);
    for write in 0..200_000 {
        history.change(record(write * 7919 % KEYS, write + 2));
    }
    let (taken, counted) = (
        ALLOCATED.load(Relaxed) - before,
        history.draft().window_bytes,
    );
    assert!(
        (taken..taken * 3 / 2).contains(&counted),
        "{counted} bytes are counted for {taken}"
    );
}
