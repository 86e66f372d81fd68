//! Keeps transparent huge pages out of a cache's start.
//!
//! On a machine that has run for a while, the kernel must compact memory for each one, and the thread
//! that asked waits. That doubled the cost of a restart. See journal/gathering-crowds.md#huge-pages.

use std::time::Duration;

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

/// After this, the kernel joins the small pages in the background, which makes serving cheaper.
const START: Duration = Duration::from_secs(60);

pub fn postpone() {
    // If the supervisor has turned them off, they stay off.
    if transparent_huge_pages_are_disabled() == Ok(false)
        && disable_transparent_huge_pages(true).is_ok()
    {
        std::thread::spawn(|| {
            std::thread::sleep(START);
            disable_transparent_huge_pages(false)
        });
    }
}
