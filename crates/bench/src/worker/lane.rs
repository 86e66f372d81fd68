//! One thread of readers. A reader stays on its lane, so its observations stay in order.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::clock::{self, Micros};
use crate::reader::Recorder;

const LATENESS_INTERVAL: Duration = Duration::from_millis(50);
/// An event for a crowd would wake a lane once for each of its readers, and waking costs more than
/// reading. So a lane of such readers wakes only this often on average, and takes all that has come.
const WAKE_INTERVAL: Micros = 1000;
/// A lane that has been quiet may wake this many times without delay.
const PROMPT_WAKES: Micros = 8;

pub struct Lane {
    pub runtime: Handle,
    pub recorder: Recorder,
    pub lateness: Arc<Mutex<Vec<Micros>>>,
    /// Set once the lane has readers of a crowd.
    wakes: Arc<OnceLock<Mutex<Wakes>>>,
}

#[derive(Default)]
struct Wakes {
    next: Micros,
}

impl Wakes {
    /// How long a lane that has run out of work must wait before it looks for more.
    fn delay(&mut self, now: Micros) -> Micros {
        self.next = self.next.max(now - PROMPT_WAKES * WAKE_INTERVAL) + WAKE_INTERVAL;
        (self.next - now).max(0)
    }
}

impl Lane {
    pub fn start() -> Result<Self> {
        let wakes = Arc::<OnceLock<Mutex<Wakes>>>::default();
        let paced = wakes.clone();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .on_thread_park(move || {
                if let Some(wakes) = paced.get() {
                    let delay = wakes.lock().delay(clock::local());
                    std::thread::sleep(Duration::from_micros(delay as u64));
                }
            })
            .build()?;
        let lane = Self {
            runtime: runtime.handle().clone(),
            recorder: Recorder::default(),
            lateness: Arc::default(),
            wakes,
        };
        let lateness = lane.lateness.clone();
        let measure_lateness = async move {
            loop {
                let due = tokio::time::Instant::now() + LATENESS_INTERVAL;
                tokio::time::sleep_until(due).await;
                lateness.lock().push(due.elapsed().as_micros() as Micros);
            }
        };
        std::thread::Builder::new()
            .name("readers".into())
            .spawn(move || runtime.block_on(measure_lateness))?;
        Ok(lane)
    }

    pub fn expect_crowds(&self) {
        self.wakes.get_or_init(Mutex::default);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_lane_is_delayed_and_never_for_more_than_one_interval() {
        let (mut wakes, mut now) = (Wakes::default(), clock::SECOND);
        let mut run_out_of_work = |after: Micros| {
            now += after;
            let delay = wakes.delay(now);
            now += delay;
            delay
        };
        assert_eq!([0; 8].map(&mut run_out_of_work), [0; 8]);
        assert_eq!([0, 100, 0].map(&mut run_out_of_work), [1000, 900, 1000]);
        assert_eq!([5000, 0].map(&mut run_out_of_work), [0, 0]);
    }
}
