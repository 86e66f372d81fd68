//! A local process's CPU time and memory, from Linux's `/proc`.

use serde::{Deserialize, Serialize};

/// Linux reports CPU time in this unit on every architecture.
const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub resident_bytes: f64,
    /// The most since the process started.
    pub peak_resident_bytes: f64,
}

/// `None` once the process has died.
pub fn of_process(pid: i32) -> Option<Usage> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: Option<f64> = user_and_system.map(|ticks| ticks.parse::<f64>().ok()).sum();
    let bytes = |field| {
        Some(
            status
                .split_once(field)?
                .1
                .split_whitespace()
                .next()?
                .parse::<f64>()
                .ok()?
                * 1024.0,
        )
    };
    Some(Usage {
        cpu_seconds: ticks? / TICKS_PER_SECOND,
        resident_bytes: bytes("VmRSS:")?,
        peak_resident_bytes: bytes("VmHWM:")?,
    })
}

pub fn of_this_process() -> Option<Usage> {
    of_process(std::process::id() as i32)
}

/// Whether every thread has ended, so that the process's ports and files are free again.
pub fn has_exited(pid: i32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).map_or(0, Iterator::count);
    threads <= 1 && of_process(pid).is_none()
}
