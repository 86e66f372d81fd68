//! One thread of readers. A reader stays on its lane, so its observations stay in order.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::clock::Micros;
use crate::reader::Recorder;

const LATENESS_INTERVAL: Duration = Duration::from_millis(50);

pub struct Lane {
    pub runtime: Handle,
    pub recorder: Recorder,
    pub lateness: Arc<Mutex<Vec<Micros>>>,
}

impl Lane {
    pub fn start() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let lane = Self {
            runtime: runtime.handle().clone(),
            recorder: Recorder::default(),
            lateness: Arc::default(),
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
}
