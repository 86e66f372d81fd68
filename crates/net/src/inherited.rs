//! Listening sockets that a supervisor opened and passed in, by systemd's `LISTEN_FDS` convention.
//!
//! Such a socket outlives the process. A client that connects during a restart waits in its queue
//! and is served at once by the next process, where a refusal would have made it back off.

use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, bail};
use listenfd::ListenFd;
use parking_lot::Mutex;

/// The inherited sockets that no listener has claimed yet, each with its address.
static UNCLAIMED: Mutex<Vec<(SocketAddr, TcpListener)>> = Mutex::new(Vec::new());

/// Takes over the sockets that the supervisor passed, for [`Security::bind`](crate::Security::bind)
/// to use. Call it before starting threads, because it removes the variables from the environment.
pub fn inherit_sockets() -> anyhow::Result<()> {
    let mut passed = ListenFd::from_env();
    for index in 0..passed.len() {
        let socket = passed
            .take_tcp_listener(index)
            .context("cannot use the sockets of LISTEN_FDS")?
            .expect("each is taken once");
        UNCLAIMED.lock().push((socket.local_addr()?, socket));
    }
    Ok(())
}

/// The inherited sockets that stand for `wanted`. A wildcard on either side matches any address,
/// since `ListenStream=7420` gives `[::]:7420` where our settings usually say `0.0.0.0:7420`.
pub(crate) fn claim(wanted: SocketAddr) -> Vec<TcpListener> {
    let matches = |(bound, _): &mut (SocketAddr, TcpListener)| {
        let either_is_wildcard = bound.ip().is_unspecified() || wanted.ip().is_unspecified();
        bound.port() == wanted.port() && (either_is_wildcard || bound.ip() == wanted.ip())
    };
    let mut unclaimed = UNCLAIMED.lock();
    let claimed = unclaimed.extract_if(.., matches);
    claimed.map(|(_, socket)| socket).collect()
}

/// Fails if a socket is left over, because its clients would wait for an answer forever.
pub(crate) fn ensure_all_claimed() -> anyhow::Result<()> {
    if let Some((address, _)) = UNCLAIMED.lock().first() {
        bail!(
            "the inherited socket {address} matches no address to listen on: \
             give it to --listen or --etcd-listen, or take it out of the socket unit"
        );
    }
    Ok(())
}
