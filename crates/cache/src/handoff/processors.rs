//! Measures how the cache is doing for processor time.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_load::Shedder;
use tidemark_net::monitoring::processor_time;
use tidemark_net::threads::is_single_threaded;
use tokio::runtime::{Handle, RuntimeMetrics};
use tokio::time::{Instant, sleep_until};

use crate::timing::SHEDDER_STEP;

const NAP: Duration = Duration::from_millis(2);
/// A busy machine keeps a woken thread waiting for less than this.
const STANDSTILL: Duration = Duration::from_millis(15);
/// One pause counts for no more, so it takes several in a row to halve the [`Speed`].
const LONGEST_STANDSTILL: Duration = Duration::from_millis(40);
const SPEED_MEMORY: Duration = Duration::from_millis(160);

/// How long a task waits among those that serve clients.
#[derive(Clone, Default)]
pub struct RunQueue(Arc<Mutex<Option<Turn>>>);

#[derive(Clone, Copy)]
struct Turn {
    due: Instant,
    last_wait: Duration,
}

impl RunQueue {
    /// Run it as one of those tasks.
    pub async fn measure(&self) -> Infallible {
        let mut last_wait = Duration::ZERO;
        loop {
            let due = Instant::now() + SHEDDER_STEP;
            *self.0.lock() = Some(Turn { due, last_wait });
            sleep_until(due).await;
            last_wait = due.elapsed();
        }
    }

    pub fn delay(&self) -> Duration {
        let turn = *self.0.lock();
        turn.map_or(Duration::ZERO, |it| it.last_wait.max(it.due.elapsed()))
    }
}

/// How busy the cache is, which tells its peers how many more clients it could take.
pub struct Utilization {
    /// `None` in a simulation, whose work takes none of its time. Real times would keep it from replaying.
    threads: Option<RuntimeMetrics>,
    cores: u32,
    measured: Instant,
    /// Until then, for each core and for each of the threads.
    busy: [Duration; 2],
}

impl Utilization {
    /// Call it on the threads that serve clients.
    pub fn new() -> Self {
        Self {
            threads: (!is_single_threaded()).then(|| Handle::current().metrics()),
            cores: std::thread::available_parallelism().map_or(1, |it| it.get() as u32),
            measured: Instant::now(),
            busy: Default::default(),
        }
    }

    /// From 0 to 1. A thread also counts as busy while it waits for a core that another process has.
    pub fn since_last_call(&mut self) -> f64 {
        let Some(threads) = &self.threads else {
            return 0.0;
        };
        let of_threads =
            (0..threads.num_workers()).map(|it| threads.worker_total_busy_duration(it));
        let busy = [
            processor_time() / self.cores,
            of_threads.sum::<Duration>() / threads.num_workers() as u32,
        ];
        let before = std::mem::replace(&mut self.busy, busy);
        let elapsed = std::mem::replace(&mut self.measured, Instant::now()).elapsed();
        (busy[0] - before[0])
            .max(busy[1] - before[1])
            .div_duration_f64(elapsed)
            .min(1.0)
    }
}

/// The part of the time for which a starting or troubled cache may run at all. A quota, a busy hypervisor
/// or swapping takes the rest. It is 1 where that is not known.
pub struct Speed(Arc<Naps>);

struct Naps {
    speed: Mutex<f64>,
    is_troubled: AtomicBool,
}

impl Speed {
    /// A thread that only sleeps gets a core at once, even beside busy ones. So it wakes late only if
    /// the whole process has stood still.
    pub fn measure() -> Self {
        let naps = Arc::new(Naps {
            speed: Mutex::new(1.0),
            is_troubled: AtomicBool::new(false),
        });
        let taken = naps.clone();
        if !is_single_threaded() {
            _ = std::thread::Builder::new().spawn(move || taken.take());
        }
        Self(naps)
    }

    /// After the start, it is measured only from a call with `is_troubled` until one without.
    pub fn get(&self, is_troubled: bool) -> f64 {
        self.0.is_troubled.store(is_troubled, Relaxed);
        *self.0.speed.lock()
    }
}

impl Naps {
    /// Returns once the [`Speed`] has been dropped.
    fn take(self: Arc<Self>) {
        let began = std::time::Instant::now();
        let mut woke = began;
        while Arc::strong_count(&self) > 1 {
            let is_wanted = woke - began < Shedder::START || self.is_troubled.load(Relaxed);
            std::thread::sleep(if is_wanted { NAP } else { SHEDDER_STEP });
            let slept = std::mem::replace(&mut woke, std::time::Instant::now()).elapsed();
            let running = if slept > STANDSTILL { 0.0 } else { 1.0 };
            let part = slept.min(LONGEST_STANDSTILL).div_duration_f64(SPEED_MEMORY);
            let mut speed = self.speed.lock();
            *speed = match is_wanted {
                true => *speed + part * (running - *speed),
                false => 1.0,
            };
        }
    }
}
