//! What a window is said to take is what the allocator has given it.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mimalloc::MiMalloc;
use tidemark_history::{History, HistoryId, Record, Revision, Snapshot};

/// Counts the blocks of the servers' own allocator, which are larger than what was asked for.
struct Counting;

static ALLOCATED: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: every call goes to mimalloc unchanged, and a block is measured only while it is allocated.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let pointer = unsafe { MiMalloc.alloc(layout) };
        ALLOCATED.fetch_add(unsafe { MiMalloc.usable_size(pointer) }, Relaxed);
        pointer
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED.fetch_sub(unsafe { MiMalloc.usable_size(pointer) }, Relaxed);
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

fn record(number: i64, revision: Revision) -> Arc<Record> {
    Arc::new(Record {
        value: [b'x'; 16][..].into(),
        version: 1,
        ..Record::tombstone(number.to_be_bytes().into(), revision)
    })
}

fn write_scattered(history: &mut History, keys: i64, writes: i64) {
    for write in 0..writes {
        history.change(record(write * 7919 % keys, history.draft().revision() + 1));
    }
}

/// Values of 4 KB that pack to a quarter. Each is packed before the write that replaces it.
fn check_charge_of_packed_values() {
    let noise = |seed: u64, words: u64| {
        let word = move |nth: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&nth.to_le_bytes(), seed);
        (0..words).flat_map(move |nth| word(nth).to_le_bytes())
    };
    let mut history = History::new(HistoryId(1), Snapshot::from_sorted(Revision(0), []), ());
    let before = ALLOCATED.load(Relaxed);
    for write in 1..20_000 {
        let mut record = Arc::unwrap_or_clone(record(write % 10, Revision(write)));
        record.value = Vec::from_iter(noise(write as u64, 128)).repeat(4)[..].into();
        record.value.pack();
        history.change(Arc::new(record));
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

fn check_charge(mut history: History) {
    let keys = history.draft().head.records().len() as i64;
    let before = ALLOCATED.load(Relaxed);
    write_scattered(&mut history, keys, 200_000);
    let (taken, counted) = (
        ALLOCATED.load(Relaxed) - before,
        history.draft().window_bytes,
    );
    assert!(
        (taken..taken * 3 / 2).contains(&counted),
        "with {keys} keys, {counted} bytes are counted for {taken}"
    );
}

/// The cases share one test, since the count is the whole process's.
#[test]
fn a_window_counts_its_tree_nodes_and_its_values_as_they_are_held() {
    let loaded = |keys| {
        let records = (0..keys).map(|number| record(number, Revision(1)));
        History::new(
            HistoryId(1),
            Snapshot::from_sorted(Revision(1), records),
            (),
        )
    };
    check_charge(loaded(400_000));

    // The worst case: at this size checkpoints lie closest for the tree's size, and a tree that grew
    // key by key has more nodes than one that was loaded.
    let (mut grown, keys) = (loaded(0), 1 << 19);
    write_scattered(&mut grown, keys, keys);
    grown.trim(grown.draft().revision());
    grown.publish();
    check_charge(grown);

    check_charge_of_packed_values();
}
