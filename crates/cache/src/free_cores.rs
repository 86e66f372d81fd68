//! Measures how many cores are free, which sets how often crowds write.

use std::sync::Arc;
use std::time::Duration;

use tidemark_net::monitoring::processor_time;
use tidemark_net::{Scheduler, threads};
use tokio::time::{Instant, sleep};

/// The kernel counts idle time in steps of 10 ms.
const STEP: Duration = Duration::from_millis(200);
/// How far the estimate moves towards each measurement. Crowds use more as soon as it rises, so it rises slowly.
const WEIGHT_OF_MORE: f64 = 0.25;
const WEIGHT_OF_FEWER: f64 = 0.5;

/// Tells `scheduler` of the free cores, for ever. In a simulation it does nothing, or that would not replay.
pub async fn follow(scheduler: Arc<Scheduler>) {
    if threads::is_single_threaded() {
        return std::future::pending().await;
    }
    // It is less than the number of processors under a quota.
    let all = std::thread::available_parallelism().map_or(1.0, |it| it.get() as f64);
    threads::run_apart(async move {
        let (mut free, mut before) = (all, Usage::now());
        loop {
            scheduler.set_free_cores(free, all);
            sleep(STEP).await;
            let usage = Usage::now();
            let measured = usage.free_cores_since(&before, all);
            let weight = match measured > free {
                true => WEIGHT_OF_MORE,
                false => WEIGHT_OF_FEWER,
            };
            (free, before) = (free + weight * (measured - free), usage);
        }
    })
    .await
}

/// Running totals.
struct Usage {
    at: Instant,
    own: Duration,
    /// Of the processors that this process may run on, which other programs may use too.
    idle: Option<Duration>,
}

impl Usage {
    fn now() -> Self {
        Self {
            at: Instant::now(),
            own: processor_time(),
            idle: idle_time(),
        }
    }

    fn free_cores_since(&self, before: &Self, all: f64) -> f64 {
        let cores = |time: Duration| time.div_duration_f64(self.at - before.at);
        let unused = (all - cores(self.own - before.own)).max(0.0);
        let idle = (self.idle.zip(before.idle)).map(|(now, then)| now.saturating_sub(then));
        idle.map_or(unused, |idle| unused.min(cores(idle)))
    }
}

#[cfg(target_os = "linux")]
fn idle_time() -> Option<Duration> {
    let allowed = rustix::thread::sched_getaffinity(None).ok()?;
    let is_allowed =
        |processor| processor < rustix::thread::CpuSet::MAX_CPU && allowed.is_set(processor);
    let ticks = idle_ticks(&std::fs::read_to_string("/proc/stat").ok()?, is_allowed)?;
    Some(Duration::from_millis(
        ticks * 1000 / rustix::param::clock_ticks_per_second(),
    ))
}

#[cfg(not(target_os = "linux"))]
fn idle_time() -> Option<Duration> {
    None
}

/// Reads the text of `/proc/stat`. `None` if it counts nothing, as in some sandboxes.
#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
fn idle_ticks(statistics: &str, is_allowed: impl Fn(usize) -> bool) -> Option<u64> {
    let of_line = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        let processor = fields.next()?.parse().ok()?;
        // These are the idle time, and the idle time during which a disk was busy.
        let idle = fields.skip(3).take(2).map(|it| it.parse::<u64>().ok());
        is_allowed(processor).then(|| idle.sum::<Option<u64>>())?
    };
    Some(statistics.lines().filter_map(of_line).sum()).filter(|ticks| *ticks > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_idle_time_of_allowed_processors_counts() {
        let statistics = "cpu  9 9 9 330 3 0\ncpu0 1 1 1 10 1 0\ncpu1 1 1 1 20 0 0\ncpu2 7 7 7 300 2 0\nintr 5 5 5 5 5\n";
        assert_eq!(idle_ticks(statistics, |it| it != 1), Some(313));
        assert_eq!(idle_ticks("cpu0 0 0 0 0 0 0\n", |_| true), None);
    }

    #[test]
    fn cores_are_free_only_if_they_are_idle_and_within_the_quota() {
        let (began, seconds) = (Instant::now(), Duration::from_secs);
        let usage = |at, own, idle: Option<u64>| Usage {
            at: began + seconds(at),
            own: seconds(own),
            idle: idle.map(seconds),
        };
        let free = |own, idle| usage(2, own, idle).free_cores_since(&usage(0, 0, Some(0)), 4.0);
        assert_eq!(free(2, Some(1)), 0.5);
        assert_eq!(free(2, Some(60)), 3.0);
        assert_eq!(free(9, None), 0.0);
    }
}
