//! The allocator, and when it returns freed memory to the kernel.
#![allow(unsafe_code, reason = "the allocator's controls have no safe wrapper")]

use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_allow_thp, mi_option_purge_delay, mi_option_set};
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A store frees history as fast as it writes. By default the allocator returns that memory within
/// seconds, and the next writes wait for the kernel to supply it again. This makes it a minute.
pub fn keep_freed_memory() {
    // The allocator multiplies it by four.
    const MILLISECONDS: std::ffi::c_long = 15_000;
    // SAFETY: it stores one number, and the process has no other thread yet.
    unsafe { mi_option_set(mi_option_purge_delay, MILLISECONDS) };
}

/// Each thread keeps what it has allocated, even once that is freed, until it has allocated much more.
/// So without this, a cache would stay at its peak after its clients have left.
pub async fn keep_returning_freed_memory() {
    /// For the first copy and the clients that return, which take up to twice as long without huge pages.
    const START: Duration = Duration::from_secs(60);
    const PERIOD: Duration = Duration::from_secs(10);
    sleep(START).await;
    take_no_more_huge_pages();
    loop {
        return_freed_memory().await;
        sleep(PERIOD).await;
    }
}

/// The same for a member, whose threads keep what they took for a storm of slices and copies.
///
/// Returning gigabytes takes long, so the thread that runs Raft only hands its free pages back.
pub async fn keep_returning_members_freed_memory() {
    /// The next writes wait for fresh pages, so it is as rare as [`keep_freed_memory`] allows.
    const PERIOD: Duration = Duration::from_secs(60);
    loop {
        sleep(PERIOD).await;
        // SAFETY: as in `return_freed_memory`.
        tidemark_net::threads::visit::all(|| unsafe { mi_collect(false) }).await;
        // SAFETY: likewise.
        _ = tokio::task::spawn_blocking(|| unsafe { mi_collect(true) }).await;
    }
}

async fn return_freed_memory() {
    // SAFETY: any thread may call it, and it touches no block that is in use.
    tidemark_net::threads::visit::all(|| unsafe { mi_collect(true) }).await;
}

/// One small block in use would keep all of a huge page, since the kernel fills in what is cut out of one.
fn take_no_more_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot turn off huge pages, so less memory will be returned");
    }
    // SAFETY: it stores one number atomically.
    unsafe { mi_option_set(mi_option_allow_thp, 0) };
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 16)]
async fn idle_threads_give_back_what_another_has_freed() {
    static ALL_AT_WORK: std::sync::Barrier = std::sync::Barrier::new(16);
    let resident_bytes = || {
        let sizes = std::fs::read_to_string("/proc/self/statm").unwrap();
        let pages: usize = sizes.split(' ').nth(1).unwrap().parse().unwrap();
        pages * rustix::param::page_size()
    };
    take_no_more_huge_pages();
    // This starts the other runtimes.
    return_freed_memory().await;
    let before = resident_bytes();
    // Too few of each size to fill one of the allocator's pages, which its thread would then give up.
    let allocate = async || {
        ALL_AT_WORK.wait();
        let sizes = [12, 14, 16, 20, 24, 28, 32, 40, 48, 56, 64].into_iter();
        let sizes = sizes.flat_map(|kib| vec![kib << 10; 384 / kib]);
        Vec::from_iter(sizes.map(|size| vec![1_u8; size]))
    };
    let blocks = futures::future::try_join_all((0..16).map(|_| tokio::spawn(allocate()))).await;
    let taken: usize = blocks.unwrap().iter().flatten().map(Vec::len).sum();
    let returning = async {
        while resident_bytes() > before + taken * 3 / 4 {
            return_freed_memory().await;
            sleep(Duration::from_millis(50)).await;
        }
    };
    let outcome = tokio::time::timeout(Duration::from_secs(60), returning).await;
    outcome.expect("the freed memory is still resident");
}
