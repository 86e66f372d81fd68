//! The time that the monotonic clock leaves out.

use std::time::Duration;

/// How long the machine has been suspended since it booted, to the millisecond. A virtual machine
/// that its host pauses may not know of that.
#[cfg(target_os = "linux")]
pub fn time_suspended() -> Duration {
    #[allow(unsafe_code, reason = "std has no clock that counts a suspension")]
    fn read(clock: libc::clockid_t) -> Duration {
        // SAFETY: `timespec` is plain integers, and the call writes only to it.
        let time = unsafe {
            let mut time: libc::timespec = std::mem::zeroed();
            libc::clock_gettime(clock, &raw mut time);
            time
        };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }
    // In this order a machine that never slept gives exactly zero, so simulations replay.
    let since_boot = read(libc::CLOCK_BOOTTIME);
    let suspended = since_boot.saturating_sub(read(libc::CLOCK_MONOTONIC));
    Duration::from_millis(suspended.as_millis() as u64)
}

/// Other systems are for development only.
#[cfg(not(target_os = "linux"))]
pub fn time_suspended() -> Duration {
    Duration::ZERO
}
