//! A TCP stream that holds little kernel memory and tells a dead peer from a slow one.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::io::Errno;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, Sleep};

use crate::link_delay::Sampler;
use crate::{CoarseClock, Connection, Limits, State};

/// How often each connection asks the kernel whether its peer still acknowledges anything.
/// It is a little longer than the time between a watch's bookmarks.
const CHECK_INTERVAL: Duration = Duration::from_millis(4100);
/// A connection that is awake anyway checks up to this much early, which saves waking it later.
const CHECK_SLACK: Duration = Duration::from_secs(2);

static CLOCK: LazyLock<CoarseClock> = LazyLock::new(CoarseClock::default);

/// Any byte stream that HTTP can run on.
pub trait Io: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Io for T {}

/// The methods of `AsyncWrite`, for a stream around `$inner` that changes only reading.
macro_rules! forward_writes {
    ($inner:ident) => {
        fn poll_write(
            mut self: Pin<&mut Self>,
            cx: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            Pin::new(&mut self.$inner).poll_write(cx, bytes)
        }

        fn poll_write_vectored(
            mut self: Pin<&mut Self>,
            cx: &mut Context<'_>,
            slices: &[io::IoSlice<'_>],
        ) -> Poll<io::Result<usize>> {
            Pin::new(&mut self.$inner).poll_write_vectored(cx, slices)
        }

        fn is_write_vectored(&self) -> bool {
            self.$inner.is_write_vectored()
        }

        fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
            Pin::new(&mut self.$inner).poll_flush(cx)
        }

        fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
            Pin::new(&mut self.$inner).poll_shutdown(cx)
        }
    };
}
pub(crate) use forward_writes;

pub(crate) struct Socket {
    stream: TcpStream,
    next_check: Pin<Box<Sleep>>,
    connection: Option<Connection>,
    sampler: Sampler,
    /// See [`Socket::move_to`].
    seat: Option<SemaphorePermit<'static>>,
}

impl Socket {
    /// `port` is the client's, and serves only to give connections different timers.
    pub fn new(stream: TcpStream, port: u16, limits: &Limits) -> io::Result<Self> {
        let options = SockRef::from(&stream);
        // It has inherited its listener's, unless it was dialled, or arrived before those were set.
        if !kernel::has_options(&options) {
            set_options(&options, usize::from(port / 2), limits)?;
        }
        let first_check = CHECK_INTERVAL + Duration::from_millis(u64::from(port % 4000));
        Ok(Self {
            stream,
            next_check: Box::pin(tokio::time::sleep(first_check)),
            connection: None,
            sampler: Sampler::default(),
            seat: None,
        })
    }

    /// Once `connection` is aborted, closing resets it. An orderly close would leave the unsent
    /// bytes in the kernel for as long as a stalled reader stays alive.
    pub fn serving(mut self, connection: Connection) -> Self {
        *connection.shared.wire.lock() = Some(self.stream.as_raw_fd());
        self.connection = Some(connection);
        self
    }

    /// Like [`Connection::move_to`], but `threads` also wait for the socket, so that the present ones
    /// cannot delay it at all. It keeps `seat` until it is closed.
    pub fn move_to(&mut self, threads: Handle, seat: SemaphorePermit<'static>) -> io::Result<()> {
        let copy = self.stream.as_fd().try_clone_to_owned()?;
        let _entered = threads.enter();
        let stream = TcpStream::from_std(copy.into())?;
        if let Some(connection) = &self.connection {
            *connection.shared.wire.lock() = Some(stream.as_raw_fd());
            connection.move_to(threads.clone());
        }
        (self.stream, self.seat) = (stream, Some(seat));
        Ok(())
    }

    /// See [`Connection::is_proxied`].
    pub fn note_proxy(&self) {
        if let Some(connection) = &self.connection {
            connection.shared.is_proxied.store(true, Relaxed);
        }
    }

    /// Shows `look` up to `N` of the next bytes, which stay unread. There are none if the peer has closed.
    pub async fn peek<const N: usize, T>(&self, look: impl Fn(&[u8]) -> T) -> io::Result<T> {
        poll_fn(|cx| {
            let mut space = [MaybeUninit::uninit(); N];
            let mut buffer = ReadBuf::uninit(&mut space);
            (self.stream.poll_peek(cx, &mut buffer)).map_ok(|_| look(buffer.filled()))
        })
        .await
    }

    /// Completes once the peer has closed, even if bytes of it are still unread.
    pub async fn peer_closes(&self) {
        kernel::peer_closes(&self.stream).await;
    }

    /// Whether [`Self::peer_closes`] would complete once the runtime has polled the kernel.
    pub fn has_peer_closed(&self) -> bool {
        kernel::has_peer_closed(&self.stream)
    }

    fn is_check_due(&mut self, cx: &mut Context<'_>) -> bool {
        Instant::now() + CHECK_SLACK >= self.next_check.deadline()
            || self.next_check.as_mut().poll(cx).is_ready()
    }

    fn after_write(
        &mut self,
        cx: &mut Context<'_>,
        poll: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if let (Poll::Ready(Ok(_)), Some(connection)) = (&poll, &self.connection) {
            self.sampler.note_write(connection);
        }
        self.unless_dead(cx, poll)
    }

    /// Turns waiting on a dead peer into an error.
    fn unless_dead<T>(
        &mut self,
        cx: &mut Context<'_>,
        poll: Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        while poll.is_pending() && self.is_check_due(cx) {
            // While many connections lose packets, some live ones lose several in a row. The limit
            // on stalls still ends those that are dead.
            let is_network_well = || crate::link_delay::of_acknowledgements().is_zero();
            if where_supported(kernel::peer_is_silent(&self.stream))? && is_network_well() {
                self.stream.set_zero_linger()?;
                return Poll::Ready(Err(io::Error::new(
                    io::ErrorKind::TimedOut,
                    "the peer acknowledges nothing",
                )));
            }
            let next = CLOCK.round_up(Instant::now() + CHECK_INTERVAL);
            self.next_check.as_mut().reset(next);
        }
        poll
    }
}

/// Sets up a connection, or a listener for all its future connections. `number` varies the keepalives:
/// a fleet connects all at once, so they would otherwise leave in bursts that overflow the network queue.
pub(crate) fn set_options(socket: &SockRef<'_>, number: usize, limits: &Limits) -> io::Result<()> {
    let keepalive = TcpKeepalive::new()
        .with_time(Duration::from_secs(3 + number as u64 % 5))
        .with_interval(Duration::from_secs(1));
    where_supported(socket.set_tcp_nodelay(true))?;
    where_supported(socket.set_tcp_keepalive(&keepalive))?;
    where_supported(kernel::bound_backlog(socket, limits.allows_pauses))
}

/// A supervisor may pass a Unix or a multipath socket, which lacks all or some of TCP's options.
fn where_supported<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|error| match Errno::from_io_error(&error) {
        Some(Errno::OPNOTSUPP | Errno::NOPROTOOPT) => Ok(T::default()),
        _ => Err(error),
    })
}

impl Drop for Socket {
    fn drop(&mut self) {
        let Some(connection) = &self.connection else {
            return;
        };
        let drops_backlog = connection.shared.drops_backlog.load(Relaxed);
        let is_stuck = drops_backlog && connection.has_backlog();
        if drops_backlog {
            kernel::give_up_soon(&SockRef::from(&self.stream));
        }
        *connection.shared.wire.lock() = None;
        if is_stuck || connection.state() == State::Aborted {
            // Fails only if the connection is already gone.
            let _ = self.stream.set_zero_linger();
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_read(cx, buffer);
        self.unless_dead(cx, poll)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write(cx, bytes);
        self.after_write(cx, poll)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        self.after_write(cx, poll)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(target_os = "linux")]
pub(crate) mod kernel {
    use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

    use super::{Duration, SockRef, TcpStream, io};

    /// Unsent bytes that the kernel queues for one connection; its default is 4 MiB. Bytes in
    /// flight do not count, so this does not limit throughput.
    const UNSENT_BYTES: u32 = 128 << 10;
    /// A live peer that takes no byte for this long is dropped.
    const STALL_LIMIT: Duration = Duration::from_secs(50);
    const SILENCE_LIMIT_MS: u32 = 6_000;
    const UNANSWERED_LIMIT: u8 = 4;

    pub fn bound_backlog(socket: &SockRef<'_>, allows_pauses: bool) -> io::Result<()> {
        socket.set_tcp_user_timeout((!allows_pauses).then_some(STALL_LIMIT))?;
        socket.set_tcp_notsent_lowat(UNSENT_BYTES)
    }

    /// Only ever lengthens the limit, and leaves a socket that has none alone.
    #[allow(unsafe_code, reason = "the socket belongs to another task")]
    pub fn allow_pause(socket: RawFd, pause: Duration) {
        // SAFETY: the caller holds the lock on the connection's `Wire`, which keeps the socket open.
        let socket = unsafe { BorrowedFd::borrow_raw(socket) };
        let (options, limit) = (SockRef::from(&socket), STALL_LIMIT + pause);
        if (options.tcp_user_timeout()).is_ok_and(|it| it.is_some_and(|it| it < limit)) {
            // If this fails, the usual limit stays.
            _ = options.set_tcp_user_timeout(Some(limit));
        }
    }

    /// Nothing here has priority data, so only the peer's close makes it ready for that.
    pub async fn peer_closes(stream: &TcpStream) {
        _ = stream.ready(tokio::io::Interest::PRIORITY).await;
    }

    pub fn has_peer_closed(stream: &TcpStream) -> bool {
        const ESTABLISHED: u8 = 1;
        info(stream.as_raw_fd()).is_ok_and(|it| it.tcpi_state != ESTABLISHED)
    }

    /// For a listening socket, the kernel gives the length of its queue in this field.
    pub fn waiting_connections(listener: RawFd) -> usize {
        info(listener).map_or(0, |it| it.tcpi_unacked as usize)
    }

    /// Bounds how long a closed socket repeats its last packets. The peer's next probe then gets a reset.
    pub fn give_up_soon(socket: &SockRef<'_>) {
        _ = socket.set_tcp_user_timeout(Some(Duration::from_secs(2)));
    }

    /// Goes by the option that is set last.
    pub fn has_options(socket: &SockRef<'_>) -> bool {
        (socket.tcp_notsent_lowat()).is_ok_and(|bytes| bytes == UNSENT_BYTES)
    }

    /// Whether retransmissions or probes have gone unanswered for seconds. A short user timeout
    /// would be simpler, but it also fires on a slow reader whose kernel answers every probe.
    pub fn peer_is_silent(stream: &TcpStream) -> io::Result<bool> {
        let info = info(stream.as_raw_fd())?;
        let unanswered = info.tcpi_retransmits.max(info.tcpi_probes);
        Ok(unanswered >= UNANSWERED_LIMIT && info.tcpi_last_ack_recv >= SILENCE_LIMIT_MS)
    }

    /// The bytes that were written, and that the peer has not acknowledged.
    #[allow(unsafe_code, reason = "no dependency wraps SIOCOUTQ")]
    pub fn queued_bytes(socket: RawFd) -> io::Result<u64> {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the kernel writes one `int`. On a socket, `TIOCOUTQ` is `SIOCOUTQ`.
        match unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut bytes) } {
            0 => Ok(bytes as u64),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// The fields that an old kernel does not know are zero.
    #[allow(unsafe_code, reason = "no dependency wraps TCP_INFO")]
    pub fn info(socket: RawFd) -> io::Result<libc::tcp_info> {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: `tcp_info` is plain integers, and the kernel writes at most `length` bytes of it.
        let (status, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let status = libc::getsockopt(
                socket,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                (&raw mut info).cast(),
                &raw mut length,
            );
            (status, info)
        };
        if status != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(info)
    }
}

/// On other systems, only TCP keepalives and HTTP/2 pings find a dead peer.
#[cfg(not(target_os = "linux"))]
pub(crate) mod kernel {
    use super::{Duration, SockRef, TcpStream, io};

    pub fn allow_pause(_: std::os::fd::RawFd, _: Duration) {}

    pub fn bound_backlog(_: &SockRef<'_>, _: bool) -> io::Result<()> {
        Ok(())
    }

    pub async fn peer_closes(_: &TcpStream) {
        std::future::pending().await
    }

    pub fn has_peer_closed(_: &TcpStream) -> bool {
        false
    }

    pub fn waiting_connections(_: std::os::fd::RawFd) -> usize {
        0
    }

    pub fn give_up_soon(_: &SockRef<'_>) {}

    pub fn has_options(_: &SockRef<'_>) -> bool {
        false
    }

    pub fn peer_is_silent(_: &TcpStream) -> io::Result<bool> {
        Ok(false)
    }
}
