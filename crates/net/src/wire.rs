//! Asks the kernel whether what a connection has sent has arrived, which shows when a link is full.

use std::os::fd::RawFd;
use std::time::Duration;

use parking_lot::Mutex;

/// A connection's socket. It is `None` before the socket is closed, so that the number never names
/// another one.
pub(crate) type Wire = Mutex<Option<RawFd>>;

#[cfg(target_os = "linux")]
pub(crate) fn has_peer_left(socket: RawFd) -> bool {
    const ESTABLISHED: u8 = 1;
    crate::socket::kernel::info(socket).is_ok_and(|info| info.tcpi_state != ESTABLISHED)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn has_peer_left(_: RawFd) -> bool {
    false
}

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

#[cfg(target_os = "linux")]
pub(crate) fn has_backlog(socket: RawFd) -> bool {
    const FEW_BYTES: u64 = 4 << 10;
    info_and_queued_bytes(socket)
        .is_some_and(|(info, queued)| info.tcpi_notsent_bytes > 0 || queued > FEW_BYTES)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn has_backlog(_: RawFd) -> bool {
    false
}

/// The bytes are those that were written and are not acknowledged. `tcpi_bytes_sent` cannot tell them:
/// it counts a packet twice, for good, if this machine's own queue has dropped it once.
///
/// An acknowledgement between the two calls makes their sum too low, and never too high.
#[cfg(target_os = "linux")]
fn info_and_queued_bytes(socket: RawFd) -> Option<(libc::tcp_info, u64)> {
    use crate::socket::kernel::{info, queued_bytes};
    Some((info(socket).ok()?, queued_bytes(socket).ok()?))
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
        let (info, queued) = info_and_queued_bytes(socket)?;
        let in_flight = queued.saturating_sub(info.tcpi_notsent_bytes.into());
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
            bytes: info.tcpi_bytes_acked + in_flight - last_packet,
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

/// What had been written to a connection at one moment, whether or not the kernel had sent it.
#[derive(Clone, Copy, Debug)]
#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
pub(crate) struct Written {
    bytes: u64,
    /// For how long the peer had left the connection without room, in all.
    unread_micros: u64,
    /// The shortest round trip that the connection has seen.
    pub round_trip: Duration,
}

#[cfg(target_os = "linux")]
impl Written {
    pub fn to(socket: RawFd) -> Option<Self> {
        let (info, queued) = info_and_queued_bytes(socket)?;
        Some(Self {
            bytes: info.tcpi_bytes_acked + queued,
            unread_micros: info.tcpi_rwnd_limited,
            round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        })
    }

    /// `None` if it has had to wait for the peer to read, which is not the network's doing.
    pub fn has_arrived(self, socket: RawFd) -> Option<bool> {
        let info = crate::socket::kernel::info(socket).ok()?;
        (info.tcpi_rwnd_limited == self.unread_micros)
            .then_some(info.tcpi_bytes_acked >= self.bytes)
    }
}

#[cfg(not(target_os = "linux"))]
impl Written {
    pub fn to(_: RawFd) -> Option<Self> {
        None
    }

    pub fn has_arrived(self, _: RawFd) -> Option<bool> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn a_write_arrives_and_one_that_waits_for_its_reader_says_nothing_of_the_network() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut server = listener.accept().unwrap().0;
        let socket = server.as_raw_fd();
        let outcome = |written: Written| {
            let mut outcomes = (0..1000).map(|_| {
                std::thread::sleep(Duration::from_millis(10));
                written.has_arrived(socket)
            });
            outcomes.find(|it| *it != Some(false))
        };
        server.write_all(&[0; 1000]).unwrap();
        let written = Written::to(socket).unwrap();
        client.read_exact(&mut [0; 1000]).unwrap();
        assert_eq!(outcome(written), Some(Some(true)));

        server.set_nonblocking(true).unwrap();
        while server.write(&[0; 1 << 16]).is_ok() {}
        assert_eq!(outcome(Written::to(socket).unwrap()), Some(None));
    }
}
