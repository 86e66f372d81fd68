//! Bounds how many tests run clusters at once.
//!
//! Cargo runs one test for each core. Most of these start several servers, which would starve each other.

use std::sync::LazyLock;
use std::thread::available_parallelism;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::unconstrained;

static SEATS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(available_parallelism().unwrap().get() / 2 + 1));

thread_local! {
    /// Each test has a thread of its own, so it holds one seat however many clusters it lays out.
    static SEAT: SemaphorePermit<'static> =
        futures::executor::block_on(unconstrained(SEATS.acquire())).unwrap();
}

/// Blocks until the calling test may start servers, which it then may until it ends.
pub fn wait_for_cores() {
    SEAT.with(|_| ());
}
