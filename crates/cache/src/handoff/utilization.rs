//! Measures how busy the cache is, which tells its peers how many more clients it could take.

use std::time::{Duration, Instant};

use tidemark_net::monitoring::processor_time;
use tokio::runtime::{Handle, RuntimeFlavor};

pub struct Utilization {
    cores: u32,
    last: Totals,
}

/// For each core, and for each of the threads that serve clients.
struct Totals {
    at: Instant,
    core: Duration,
    thread: Duration,
}

impl Totals {
    fn now(cores: u32) -> Self {
        let threads = Handle::current().metrics();
        let busy = (0..threads.num_workers()).map(|it| threads.worker_total_busy_duration(it));
        Self {
            at: Instant::now(),
            core: processor_time() / cores,
            thread: busy.sum::<Duration>() / threads.num_workers() as u32,
        }
    }
}

impl Utilization {
    pub fn new() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, |it| it.get() as u32);
        let last = Totals::now(cores);
        Self { cores, last }
    }

    /// From 0 to 1. A thread also counts as busy while it waits for a core that another process has.
    pub fn since_last_call(&mut self) -> f64 {
        // A simulation's work takes none of its time, and real times would keep it from replaying.
        if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
            return 0.0;
        }
        let before = std::mem::replace(&mut self.last, Totals::now(self.cores));
        let busy = (self.last.core - before.core).max(self.last.thread - before.thread);
        busy.div_duration_f64(self.last.at - before.at).min(1.0)
    }
}
