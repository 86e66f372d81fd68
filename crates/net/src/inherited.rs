//! Listening sockets that a supervisor opened and passed in, by systemd's `LISTEN_FDS` convention.
//!
//! Such a socket outlives the process. A client that connects during a restart waits in its queue
//! and is served at once by the next process, where a refusal would have made it back off.

use std::net::SocketAddr;

use anyhow::{Context, bail, ensure};
use listenfd::ListenFd;
use parking_lot::Mutex;

use crate::accept::Queue;

const ONLY_STREAMS: &str = "cannot use a socket of LISTEN_FDS: the socket unit must have Accept=no, and only \
                            ListenStream= lines with a port, an IP address and a port, or a path";

/// The inherited sockets that no listener has claimed yet, each with its address if it has a port.
static UNCLAIMED: Mutex<Vec<(Option<SocketAddr>, Queue)>> = Mutex::new(Vec::new());
/// The ports of this process's listeners.
static WANTED_PORTS: Mutex<Vec<u16>> = Mutex::new(Vec::new());

/// Takes over the sockets that the supervisor passed, for [`Security::bind`](crate::Security::bind)
/// to use. Call it before starting threads, because it removes the variables from the environment.
pub fn inherit_sockets() -> anyhow::Result<()> {
    let mut passed = ListenFd::from_env();
    for index in 0..passed.len() {
        let (address, queue) = match passed.take_tcp_listener(index) {
            Ok(Some(socket)) => (Some(socket.local_addr()?), Queue::Tcp(socket)),
            _ => {
                let socket = passed.take_unix_listener(index).context(ONLY_STREAMS)?;
                (None, Queue::Unix(socket.expect("each is taken once")))
            }
        };
        // With Accept=yes, it is one client's connection.
        ensure!(queue.socket().peer_addr().is_err(), ONLY_STREAMS);
        UNCLAIMED.lock().push((address, queue));
    }
    Ok(())
}

/// The addresses of the unclaimed sockets with this port.
pub(crate) fn addresses_with(port: u16) -> Vec<SocketAddr> {
    let unclaimed = UNCLAIMED.lock();
    let addresses = unclaimed.iter().filter_map(|(address, _)| *address);
    addresses.filter(|address| address.port() == port).collect()
}

/// The inherited sockets that stand for `wanted`. A wildcard on either side matches any address,
/// since `ListenStream=7420` gives `[::]:7420` where our settings usually say `0.0.0.0:7420`.
pub(crate) fn claim(wanted: SocketAddr) -> Vec<Queue> {
    WANTED_PORTS.lock().push(wanted.port());
    take(|bound| {
        bound.is_some_and(|bound| {
            let (bound_ip, wanted_ip) = (bound.ip().to_canonical(), wanted.ip().to_canonical());
            let either_is_wildcard = bound_ip.is_unspecified() || wanted_ip.is_unspecified();
            bound.port() == wanted.port() && (either_is_wildcard || bound_ip == wanted_ip)
        })
    })
}

/// The Unix sockets, which go to the first listener that is bound.
pub(crate) fn claim_paths() -> Vec<Queue> {
    take(|bound| bound.is_none())
}

/// The further addresses that the unit gives `port`. Call it once every listener has been bound.
/// It fails if a socket has no listener's port, because its clients would wait for an answer forever.
pub(crate) fn claim_rest(port: u16) -> anyhow::Result<Vec<Queue>> {
    for address in UNCLAIMED.lock().iter().filter_map(|(address, _)| *address) {
        if !WANTED_PORTS.lock().contains(&address.port()) {
            bail!(
                "the inherited socket {address} matches no port to listen on: \
                 give it to --listen or --etcd-listen, or take it out of the socket unit"
            );
        }
    }
    Ok(take(|bound| {
        bound.is_some_and(|bound| bound.port() == port)
    }))
}

fn take(is_wanted: impl Fn(Option<SocketAddr>) -> bool) -> Vec<Queue> {
    let mut unclaimed = UNCLAIMED.lock();
    let claimed = unclaimed.extract_if(.., |(address, _)| is_wanted(*address));
    claimed.map(|(_, queue)| queue).collect()
}
