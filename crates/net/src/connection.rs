//! What a service knows about the connection behind a request.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::moving::Destination;
use crate::wire::{Sent, Wire};
use crate::{Caller, Chain};

/// The other end of a connection. [`serve`](crate::serve) puts one in every request's extensions.
#[derive(Clone, Debug)]
pub struct Peer {
    /// Who the client certificate says it is.
    pub caller: Caller,
    /// The certificates that it showed. Only an open port lets untrusted ones through.
    pub certificate: Option<Arc<Chain>>,
    /// Where it connected from.
    pub address: SocketAddr,
    /// The connection that carried the request.
    pub connection: Connection,
}

impl Peer {
    /// A peer with no socket behind it, for calling a service directly.
    pub fn detached(caller: Caller) -> Self {
        Self {
            caller,
            certificate: None,
            address: SocketAddr::from(([127, 0, 0, 1], 0)),
            connection: Connection::new(CancellationToken::new(), &CancellationToken::new()),
        }
    }
}

/// A handle that ends a connection, along with every stream on it.
#[derive(Clone, Debug)]
pub struct Connection {
    id: u64,
    pub(crate) phase: u32,
    pub(crate) closing: CancellationToken,
    pub(crate) aborted: CancellationToken,
    /// Only if the peer is on another machine.
    pub(crate) wire: Option<Arc<Wire>>,
    pub(crate) destination: Destination,
}

impl Connection {
    pub(crate) fn new(closing: CancellationToken, cut_off: &CancellationToken) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            phase: 0,
            closing,
            aborted: cut_off.child_token(),
            wire: None,
            destination: Destination::default(),
        }
    }

    /// A number that no other connection of this process has.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// A number for spreading the timers of connections. It is 0 for all that have no socket, so that a
    /// simulation replays.
    pub fn phase(&self) -> u32 {
        self.phase
    }

    /// Whether its bytes cross a network.
    pub fn is_remote(&self) -> bool {
        self.wire.is_some()
    }

    /// What it has just sent across a network, if the acknowledgement of that will show the network's delay.
    pub fn sent(&self) -> Option<Sent> {
        self.wire.as_ref()?.lock().and_then(Sent::on)
    }

    /// Whether the peer has acknowledged `sent`. `None` once the connection has ended.
    pub fn has_arrived(&self, sent: Sent) -> Option<bool> {
        (self.wire.as_ref()?.lock()).and_then(|socket| sent.has_arrived(socket))
    }

    /// Has other threads serve this HTTP/2 connection from now on, unless it has moved already.
    pub fn move_to(&self, threads: Handle) {
        self.destination.set(threads);
    }

    /// Resets the connection now, discarding whatever the peer has not read.
    pub fn abort(&self) {
        self.aborted.cancel();
    }

    /// Takes no more requests (GOAWAY, or the end of keep-alive) and closes after the open ones.
    pub fn close_gracefully(&self) {
        self.closing.cancel();
    }

    /// Completes once the connection has been asked to close, or the server to shut down.
    pub async fn closing(&self) {
        self.closing.cancelled().await;
    }
}
