//! A listening socket, emptied by a thread of its own.
//!
//! The kernel caps the queue at `net.core.somaxconn` (4,096 by default), and a client that finds it
//! full waits a second to try again. A task would take its turn behind the refill and the
//! handshakes, exactly when the fleet arrives.

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::capacity::{CAPACITY, Slot};
use crate::monitoring::COUNTERS;
use crate::tls::Tls;

const ACCEPT_ERROR_PAUSE: Duration = Duration::from_millis(100);

/// A bound port, made by [`Security::bind`](crate::Security::bind).
pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    pub(crate) tls: Option<Arc<Tls>>,
}

pub(crate) struct Accepted {
    pub stream: TcpStream,
    pub address: SocketAddr,
    pub slot: Slot,
}

impl Listener {
    pub(crate) fn bind(address: SocketAddr, tls: Option<Arc<Tls>>) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        // Lets a restarted process bind beside its predecessor's closing connections. SO_REUSEPORT
        // stays off: it would let two live servers share the port without anyone noticing.
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(i32::from(u16::MAX))?;
        let socket = TcpListener::from(socket);
        Ok(Self {
            address: socket.local_addr()?,
            socket,
            tls,
        })
    }

    /// The bound address, with the port that the system chose if 0 was asked for.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Hands each connection to `admit` until `stop`, then closes the port.
    pub(crate) async fn accept_until(
        self,
        stop: CancellationToken,
        admit: impl Fn(Accepted) + Send + 'static,
    ) -> io::Result<()> {
        let (done, outcome) = oneshot::channel();
        std::thread::Builder::new()
            .name("accept".into())
            .spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .build();
                let accepting = stop.run_until_cancelled(accept_forever(self.socket, admit));
                let _ = done.send(
                    runtime.and_then(|runtime| runtime.block_on(accepting).unwrap_or(Ok(()))),
                );
            })?;
        outcome.await.map_err(io::Error::other)?
    }
}

async fn accept_forever(socket: TcpListener, admit: impl Fn(Accepted)) -> io::Result<()> {
    let socket = tokio::net::TcpListener::from_std(socket)?;
    loop {
        // The stream leaves this thread's runtime, for the one that will serve it.
        let accepted = socket.accept().await;
        match accepted.and_then(|(stream, address)| Ok((stream.into_std()?, address))) {
            Ok((stream, address)) => {
                COUNTERS.accepted.inc();
                let slot = CAPACITY.admit().await;
                if slot.as_ref().is_none_or(|slot| slot.refused)
                    && COUNTERS.refused.inc().is_multiple_of(10_000)
                {
                    tracing::warn!(
                        limit = CAPACITY.limit,
                        "refusing connections: raise the limit on open files"
                    );
                }
                if let Some(slot) = slot {
                    admit(Accepted {
                        stream,
                        address,
                        slot,
                    });
                }
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_ERROR_PAUSE).await;
            }
        }
    }
}
