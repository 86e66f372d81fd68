//! What a service knows about the connection behind a request.

use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::recheck::Credentials;
use crate::tally::Tally;
use crate::task::Mailbox;
use crate::wire::{self, Sent, Wire};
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
    /// The client that a trusted balancer at `address` has named by the proxy protocol.
    pub proxied_from: Option<std::net::IpAddr>,
    /// The connection that carried the request.
    pub connection: Connection,
}

impl Peer {
    /// A peer with no socket behind it, for calling a service directly.
    pub fn detached(caller: Caller) -> Self {
        Self::detached_at(caller, ([127, 0, 0, 1], 0).into())
    }

    /// The same, as if it had connected from `address`. Its port decides its phase.
    pub fn detached_at(caller: Caller, address: SocketAddr) -> Self {
        Self {
            caller,
            certificate: None,
            address,
            proxied_from: None,
            connection: Connection::numbered(Some(address), |_| address.port().into()),
        }
    }

    /// The addresses that its connection has come by. A client on its balancer's machine has one twice.
    pub fn route(&self) -> impl Iterator<Item = std::net::IpAddr> {
        let own = self.address.ip().to_canonical();
        self.proxied_from.into_iter().chain([own])
    }

    /// The same peer, with the handle of one of its requests.
    pub(crate) fn on(&self, connection: Connection) -> Self {
        Self {
            caller: self.caller.clone(),
            certificate: self.certificate.clone(),
            address: self.address,
            proxied_from: self.proxied_from,
            connection,
        }
    }
}

/// A request's handle on the connection that carried it.
#[derive(Clone)]
pub struct Connection {
    pub(crate) shared: Arc<Shared>,
    /// The request's HTTP/2 stream, or 0.
    pub(crate) stream: u32,
}

pub(crate) struct Shared {
    id: u64,
    phase: u32,
    /// A [`State`], which only ever rises.
    state: AtomicU8,
    state_changed: Notify,
    pub mailbox: Mutex<Mailbox>,
    /// Only if the peer is on another machine.
    remote: Option<IpAddr>,
    pub wire: Wire,
    /// It has carried a request that a shutdown waits for.
    pub is_awaited: AtomicBool,
    /// It is open on a port, and has yet to be counted as a client's.
    pub is_uncounted: AtomicBool,
    /// The connections among which it is counted.
    pub port: OnceLock<Weak<Mutex<crate::steering::Open>>>,
    /// See [`Connection::is_moved`].
    pub is_moved: AtomicBool,
    /// See [`Connection::is_proxied`].
    pub is_proxied: AtomicBool,
    /// It is leaving a bad link, which could take a minute for what the kernel holds when it closes.
    pub drops_backlog: AtomicBool,
    /// The threads that are to serve it, once that has been decided.
    pub destination: OnceLock<Handle>,
    /// What the client has shown, if the port demands a certificate.
    pub client: OnceLock<Credentials>,
    /// See [`Connection::hold_input`].
    pub input: Tally,
    /// See [`Connection::count_unread_answers_in`].
    pub unread_answers: OnceLock<Counter>,
}

/// How far a connection has got on its way to closing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    /// It takes requests.
    #[default]
    Open,
    /// It takes no more, so the client makes its next one elsewhere. The streams that have begun go on.
    Retired,
    /// Streams that can resume should go on elsewhere too, and others may stay.
    Closing,
    /// The server is stopping, or sends its clients away. Every endless stream should end.
    Dismissed,
    /// It is being reset.
    Aborted,
}

impl Connection {
    /// `address` is the peer's, if there is a socket.
    pub(crate) fn new(address: Option<SocketAddr>) -> Self {
        Self::numbered(address, |id| address.map_or(0, |_| id as u32))
    }

    /// `number` decides its phase, given its ID.
    fn numbered(address: Option<SocketAddr>, number: impl FnOnce(u64) -> u32) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        let is_remote = |address: &SocketAddr| !address.ip().to_canonical().is_loopback();
        let shared = Arc::new(Shared {
            id,
            // The golden ratio spreads any run of consecutive numbers evenly.
            phase: number(id).wrapping_mul(0x9e37_79b9),
            state: AtomicU8::new(State::Open as u8),
            state_changed: Notify::new(),
            mailbox: Mutex::default(),
            remote: address.filter(is_remote).map(|it| it.ip()),
            wire: Wire::default(),
            is_awaited: AtomicBool::new(false),
            is_uncounted: AtomicBool::new(false),
            port: OnceLock::new(),
            is_proxied: AtomicBool::new(false),
            is_moved: AtomicBool::new(false),
            drops_backlog: AtomicBool::new(false),
            destination: OnceLock::new(),
            client: OnceLock::new(),
            input: Tally::default(),
            unread_answers: OnceLock::new(),
        });
        Self { shared, stream: 0 }
    }

    /// Whether it has no TLS, and a balancer has named its client by the proxy protocol.
    pub fn is_proxied(&self) -> bool {
        self.shared.is_proxied.load(Ordering::Relaxed)
    }

    pub(crate) fn of_stream(&self, stream: u32) -> Self {
        let shared = self.shared.clone();
        Self { shared, stream }
    }

    /// A number that no other connection of this process has.
    pub fn id(&self) -> u64 {
        self.shared.id
    }

    /// A number for spreading the timers of connections. Without a socket it does not depend on the
    /// connection's ID, so that a simulation replays.
    pub fn phase(&self) -> u32 {
        self.shared.phase
    }

    /// Whether other requests may share it with this one.
    pub fn is_multiplexed(&self) -> bool {
        self.stream != 0
    }

    pub(crate) fn remote_address(&self) -> Option<IpAddr> {
        self.shared.remote
    }

    /// Whether its bytes cross a network.
    pub(crate) fn is_remote(&self) -> bool {
        self.shared.remote.is_some()
    }

    /// What it has just sent across a network, if the acknowledgement of that will show the network's delay.
    pub(crate) fn sent(&self) -> Option<Sent> {
        self.shared.remote?;
        self.shared.wire.lock().and_then(Sent::on)
    }

    /// Whether the peer has acknowledged `sent`. `None` once the connection has ended.
    pub(crate) fn has_arrived(&self, sent: Sent) -> Option<bool> {
        (self.shared.wire.lock()).and_then(|socket| sent.has_arrived(socket))
    }

    /// Whether the peer has closed its side, or the kernel has given up on it.
    pub(crate) fn has_peer_left(&self) -> bool {
        self.shared.wire.lock().is_some_and(wire::has_peer_left)
    }

    /// Whether the kernel still holds bytes for a peer that is taking them.
    pub(crate) fn is_delivering(&self) -> bool {
        self.shared.wire.lock().is_some_and(wire::is_delivering)
    }

    /// Whether the kernel holds bytes that it has not been able to send yet, or more than a few packets.
    pub fn has_backlog(&self) -> bool {
        self.shared.wire.lock().is_some_and(wire::has_backlog)
    }

    /// Has `counter` count the unread answers that the connection resets by itself.
    pub fn count_unread_answers_in(&self, counter: &Counter) {
        self.shared.unread_answers.get_or_init(|| counter.clone());
    }

    /// Keeps the kernel from dropping a live peer that takes no bytes for `pause`.
    pub fn allow_pause(&self, pause: std::time::Duration) {
        if let Some(socket) = *self.shared.wire.lock() {
            crate::socket::kernel::allow_pause(socket, pause);
        }
    }

    /// Has other threads serve this connection from now on, unless it has moved already. Only its
    /// first call shows whether a connection brings small requests or takes gigabytes, and sending
    /// those would keep the small requests of all other connections waiting.
    pub fn move_to(&self, threads: Handle) {
        _ = self.shared.destination.set(threads);
    }

    /// Every answer is polled when this changes.
    pub fn state(&self) -> State {
        const STATES: [State; 5] = [
            State::Open,
            State::Retired,
            State::Closing,
            State::Dismissed,
            State::Aborted,
        ];
        STATES[usize::from(self.shared.state.load(Ordering::Acquire))]
    }

    /// Takes no more requests (GOAWAY, or the end of keep-alive) and closes after the open ones.
    pub fn retire(&self) {
        self.advance_to(State::Retired);
    }

    /// The same, and asks the streams that can resume to end.
    pub fn close_gracefully(&self) {
        self.advance_to(State::Closing);
    }

    /// The same, and asks even the streams that cannot resume to end.
    pub fn dismiss(&self) {
        self.advance_to(State::Dismissed);
    }

    /// Resets the connection now, discarding whatever the peer has not read.
    pub fn abort(&self) {
        self.advance_to(State::Aborted);
    }

    pub(crate) fn advance_to(&self, state: State) {
        if self.shared.state.fetch_max(state as u8, Ordering::AcqRel) < state as u8 {
            self.shared.state_changed.notify_waiters();
            self.post(|_| {});
        }
    }

    /// Completes once the connection has been asked to close, or the server to shut down.
    pub async fn closing(&self) {
        self.reaches(State::Closing).await;
    }

    /// Completes once the connection has got at least as far as `state`.
    pub async fn reaches(&self, state: State) {
        loop {
            let changed = self.shared.state_changed.notified();
            if self.state() >= state {
                return;
            }
            changed.await;
        }
    }
}

impl std::fmt::Debug for Connection {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "connection {}, stream {}", self.id(), self.stream)
    }
}
