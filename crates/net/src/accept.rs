//! A listening port with room for a whole fleet to wait.
//!
//! The kernel caps a socket's queue at `net.core.somaxconn` (4,096 by default), and a client that
//! finds it full waits a second to try again. So a port is several sockets, each with its queue.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::io::{Errno, fcntl_dupfd_cloexec};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpStream, UnixListener};

use crate::capacity::{CAPACITY, Slot, first_port_descriptor};
use crate::dials::Dials;
use crate::monitoring::COUNTERS;
use crate::tls::Tls;
use crate::{Limits, Network, Steering, socket};

const QUEUES: usize = 8;
const BACKLOG_PAUSE: Duration = Duration::from_millis(2);
const ACCEPT_ERROR_PAUSE: Duration = Duration::from_millis(100);

/// A bound port, made by [`Security::bind`](crate::Security::bind).
pub struct Listener {
    address: SocketAddr,
    /// Never empty. The first listens on `address`.
    pub(crate) queues: Vec<Queue>,
    pub(crate) tls: Option<Arc<Tls>>,
    pub(crate) is_open: bool,
    /// See [`SecurityArgs::insecure`](crate::SecurityArgs::insecure).
    pub(crate) is_insecure: bool,
    /// What this port takes from its clients.
    pub limits: Limits,
    /// Who may begin a connection with a header of the proxy protocol.
    pub balancers: Vec<Network>,
    /// Whether services learn the client that such a header names. Otherwise the name only paces dials.
    pub trusts_balancers: bool,
    /// A handle on the connections that this port will have.
    pub steering: Steering,
}

/// A listening socket. Only a supervisor opens Unix ones.
pub(crate) enum Queue<T = std::net::TcpListener, U = std::os::unix::net::UnixListener> {
    Tcp(T),
    Unix(U),
}

pub(crate) type RegisteredQueue = Queue<TcpListener, UnixListener>;

impl Queue {
    pub fn socket(&self) -> SockRef<'_> {
        match self {
            Self::Tcp(socket) => socket.into(),
            Self::Unix(socket) => socket.into(),
        }
    }

    /// Hands the port's `nth` queue to the runtime.
    pub fn register(self, nth: usize, limits: &Limits) -> io::Result<RegisteredQueue> {
        socket::set_options(&self.socket(), nth, limits)?;
        self.socket().set_nonblocking(true)?;
        Ok(match self {
            Self::Tcp(socket) => Queue::Tcp(socket.try_into()?),
            Self::Unix(socket) => Queue::Unix(socket.try_into()?),
        })
    }
}

impl RegisteredQueue {
    /// How many connections wait to be accepted, as far as the kernel tells.
    pub fn length(&self) -> usize {
        match self {
            Self::Tcp(socket) => socket::kernel::waiting_connections(socket.as_raw_fd()),
            Self::Unix(_) => 0,
        }
    }

    async fn accept(&self) -> io::Result<(TcpStream, SocketAddr)> {
        match self {
            Self::Tcp(socket) => socket.accept().await,
            // It reads and writes as a TCP stream does, and its client is as near as one on loopback.
            Self::Unix(socket) => {
                let stream = OwnedFd::from(socket.accept().await?.0.into_std()?);
                Ok((
                    TcpStream::from_std(stream.into())?,
                    ([127, 0, 0, 1], 0).into(),
                ))
            }
        }
    }
}

pub(crate) struct Accepted {
    pub stream: TcpStream,
    pub address: SocketAddr,
    pub slot: Slot,
}

impl Listener {
    /// The first of `queues` is a TCP socket.
    pub(crate) fn new(
        queues: Vec<Queue>,
        tls: Option<Arc<Tls>>,
        is_insecure: bool,
    ) -> io::Result<Self> {
        let address = queues[0].socket().local_addr()?.as_socket();
        let address = address.expect("it is a TCP socket");
        Ok(Self {
            address,
            queues,
            tls,
            is_open: false,
            is_insecure,
            limits: Limits::OWN,
            balancers: Vec::new(),
            trusts_balancers: false,
            steering: Steering::default(),
        })
    }

    /// Passes every client to the service, which must then authenticate them itself, by
    /// [`Peer::certificate`](crate::Peer::certificate) or otherwise. Without this, an untrusted
    /// certificate fails its handshake, and a client with none gets only health checks.
    pub fn open_to_all(self) -> Self {
        Self {
            is_open: true,
            ..self
        }
    }

    /// The bound address, with the port that the system chose if 0 was asked for.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }
}

/// Opens the sockets of a port that no supervisor has opened for us.
pub(crate) fn open_queues(address: SocketAddr) -> io::Result<Vec<std::net::TcpListener>> {
    // The first socket agrees to share only once it has the port to itself. A second server
    // therefore fails here, where it would otherwise take half of the clients unnoticed.
    let first = listen(address, false)?;
    SockRef::from(&first).set_reuse_port(true)?;
    let address = first.local_addr()?;
    let others = (1..QUEUES).map(|_| listen(address, true));
    std::iter::once(Ok(first)).chain(others).collect()
}

fn listen(address: SocketAddr, shared: bool) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // Lets a restarted process bind beside its predecessor's closing connections.
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(shared)?;
    // Nothing congests loopback, and a system default that paces packets, such as BBR, would spend
    // a timer on each. Linux lets any process choose Reno.
    #[cfg(target_os = "linux")]
    if address.ip().is_loopback() {
        socket.set_tcp_congestion(b"reno")?;
    }
    socket.bind(&address.into())?;
    socket.listen(i32::from(u16::MAX))?;
    // Linux closes a dying process's descriptors from the highest down. If the port closed last, its
    // clients would dial it again meanwhile, and then be reset (journal/spare-dials.md).
    let mut descriptors = (0..=first_port_descriptor()).rev();
    let moved = descriptors.find_map(|lowest| fcntl_dupfd_cloexec(&socket, lowest).ok());
    Ok(moved.ok_or(Errno::MFILE)?.into())
}

/// Accepts the next connection, and waits for a slot in which to serve it or tell it why not.
pub(crate) async fn next(queue: &RegisteredQueue, dials: &Dials) -> Accepted {
    loop {
        // Most of a storm's connections are spare, and will soon be closed. So it is
        // better to leave the next ones in the kernel than to refuse them.
        while CAPACITY.open() + QUEUES >= CAPACITY.limit && dials.has_parked() {
            tokio::time::sleep(BACKLOG_PAUSE).await;
        }
        match queue.accept().await {
            Ok((stream, address)) => {
                COUNTERS.accepted.inc();
                let slot = CAPACITY.admit().await;
                if slot.is_over_limit && COUNTERS.refused.inc().is_multiple_of(10_000) {
                    tracing::warn!(
                        limit = CAPACITY.limit,
                        "refusing connections: raise the limit on open files"
                    );
                }
                return Accepted {
                    stream,
                    address,
                    slot,
                };
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_ERROR_PAUSE).await;
            }
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::socket::Socket;

    #[tokio::test]
    async fn a_connection_has_its_options_whether_it_came_before_the_listeners_or_after() {
        let listener = listen(([127, 0, 0, 1], 0).into(), false).unwrap();
        let address = listener.local_addr().unwrap();
        let _early = TcpStream::connect(address).await.unwrap();
        let queue = Queue::Tcp(listener).register(0, &Limits::OWN).unwrap();
        let _late = TcpStream::connect(address).await.unwrap();
        for _ in 0..2 {
            let (stream, _) = queue.accept().await.unwrap();
            let options = SockRef::from(&stream).try_clone().unwrap();
            let _socket = Socket::new(stream, 0, &Limits::OWN).unwrap();
            assert!(options.tcp_nodelay().unwrap() && options.keepalive().unwrap());
            assert_eq!(options.tcp_keepalive_time().unwrap().as_secs(), 3);
            assert!(options.tcp_user_timeout().unwrap().is_some());
        }
    }
}
