//! Has the kernel map memory before a growing process needs it.
//!
//! The first touch of a huge page takes 4 to 8 ms in a virtual machine, and every write and
//! consistent read waits behind the one thread that applies changes. The allocator fills its address
//! space upwards, so another thread maps what lies just above the newest allocations. A wrong guess
//! costs a little memory and changes no contents.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const POLL: Duration = Duration::from_millis(20);
/// Keeps ahead of 300 MB a second. Mapping much more at once was seen to delay writes itself.
const PAGES_AHEAD: usize = 3;
const PAGES_REMEMBERED: usize = 64;

/// Starts a thread that keeps ahead of the addresses that `newest` gives, until the process ends.
pub fn keep_headroom(mut newest: impl FnMut() -> Vec<usize> + Send + 'static) -> io::Result<()> {
    let mut mapped = VecDeque::new();
    let thread = std::thread::Builder::new().name("headroom".to_owned());
    thread.spawn(move || {
        loop {
            std::thread::sleep(POLL);
            let pages = newest().into_iter().map(|at| at / HUGE_PAGE_BYTES);
            for page in pages.flat_map(|page| page + 1..=page + PAGES_AHEAD) {
                if !mapped.contains(&page) {
                    map(page * HUGE_PAGE_BYTES);
                    mapped.push_front(page);
                    mapped.truncate(PAGES_REMEMBERED);
                }
            }
        }
    })?;
    Ok(())
}

/// Does nothing past the end of the allocator's range.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no dependency wraps this advice safely")]
fn map(address: usize) {
    let start = std::ptr::without_provenance_mut(address);
    // SAFETY: this advice reads and writes nothing, and the kernel checks the range.
    unsafe { libc::madvise(start, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
}

#[cfg(not(target_os = "linux"))]
fn map(_: usize) {}
