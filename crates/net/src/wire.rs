//! Asks the kernel whether what a connection has sent has arrived, which shows when a link is full.

use std::os::fd::RawFd;
use std::time::Duration;

use parking_lot::Mutex;

/// A connection's socket. It is `None` before the socket is closed, so that the number never names
/// another one.
pub(crate) type Wire = Mutex<Option<RawFd>>;

#[cfg(target_os = "linux")]
pub(crate) fn is_delivering(socket: RawFd) -> bool {
    /// A slow reader makes room in large steps, with pauses between them.
    const STALLED_MS: u32 = 10_000;
    crate::socket::kernel::info(socket).is_ok_and(|info| {
        (info.tcpi_notsent_bytes > 0 || info.tcpi_unacked > 0)
            && info.tcpi_last_data_sent < STALLED_MS
    })
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn is_delivering(_: RawFd) -> bool {
    false
}

/// What a connection had sent at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    bytes: u64,
    /// The shortest round trip that the connection has seen.
    pub round_trip: Duration,
}

#[cfg(target_os = "linux")]
impl Sent {
    /// `None` if an acknowledgement could be late for another reason than the network.
    pub(crate) fn on(socket: RawFd) -> Option<Self> {
        /// A receiver acknowledges this much at once.
        const LARGE_BYTES: u64 = 16 << 10;
        /// Less than the 40 ms for which it may hold back the acknowledgement of less.
        const HELD_BACK_MS: u32 = 30;
        const JUST_NOW_MS: u32 = 8;
        let info = crate::socket::kernel::info(socket).ok()?;
        let sent = info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans);
        let in_flight = sent.saturating_sub(info.tcpi_bytes_acked);
        // A receiver that has just sent something hopes to do so again, and to acknowledge with that.
        let is_prompt = in_flight >= LARGE_BYTES
            || info.tcpi_last_data_recv >= info.tcpi_last_ack_recv.saturating_add(HELD_BACK_MS);
        let tells = match in_flight {
            0 => info.tcpi_last_data_sent <= JUST_NOW_MS,
            _ => is_prompt,
        };
        // The last of several packets may wait for another one.
        let last_packet = u64::from(info.tcpi_snd_mss).min(in_flight.saturating_sub(1));
        tells.then(|| Self {
            bytes: sent - last_packet,
            round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        })
    }

    pub(crate) fn has_arrived(self, socket: RawFd) -> Option<bool> {
        let info = crate::socket::kernel::info(socket).ok()?;
        Some(info.tcpi_bytes_acked >= self.bytes)
    }
}

#[cfg(not(target_os = "linux"))]
impl Sent {
    pub(crate) fn on(_: RawFd) -> Option<Self> {
        None
    }

    pub(crate) fn has_arrived(self, _: RawFd) -> Option<bool> {
        None
    }
}
