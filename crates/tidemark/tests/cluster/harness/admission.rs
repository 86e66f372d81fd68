//! Bounds how many tests run clusters at once.
//!
//! Most tests mainly wait, so more of them run than there are cores. One that keeps cores busy says so, and then has little company.

use std::cell::OnceCell;
use std::sync::LazyLock;
use std::thread::available_parallelism;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::unconstrained;

/// `.cargo/config.toml` gives the tests enough threads to fill these on eight cores.
static SEAT_COUNT: LazyLock<usize> =
    LazyLock::new(|| (available_parallelism().unwrap().get() * 3).div_ceil(2));
static SEATS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*SEAT_COUNT));

thread_local! {
    /// Each test has a thread of its own, so it is admitted once however many clusters it lays out.
    static HELD: OnceCell<SemaphorePermit<'static>> = const { OnceCell::new() };
}

fn take_seats(count: usize) {
    let acquire = || futures::executor::block_on(unconstrained(SEATS.acquire_many(count as u32)));
    HELD.with(|held| {
        held.get_or_init(|| acquire().unwrap());
    });
}

/// Blocks until the calling test may start servers, which it then may until it ends.
pub fn wait_for_cores() {
    take_seats(1);
}

/// The same for a test that keeps several cores busy. It must call this before it lays out a cluster.
pub fn wait_for_free_cores() {
    take_seats(*SEAT_COUNT * 2 / 3);
}
