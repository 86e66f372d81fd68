//! Whether a port without TLS takes writes.
//!
//! A tunnel makes a stranger look like a local program, so by default it takes none.

use http::request::Parts;
use tidemark_net::Peer;

/// What such headers start with. A browser sends the first with every write, and proxies add the others.
const SIGNS_OF_STRANGERS: [&str; 5] = ["origin", "forwarded", "via", "x-forwarded-", "x-real-ip"];

/// Who may write on a port without TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum AnonymousWrites {
    /// Anybody who can connect
    // It lets other machines write with no certificates. It is off because such a port may face a network.
    // Turn it on only if all who can reach the port may be administrators. See journal/writes-over-http.md.
    Always,
    /// Programs on this machine, but no browser and no client of a proxy that names itself. With
    /// --insecure, nobody
    // It lets a trial do without certificates. It is off because a tunnel's clients look local too. Turn
    // it on only if nothing shows the port to others. See journal/bugs/tunnel_writes_after_upgrade.md.
    Local,
    /// Nobody
    Never,
}

impl AnonymousWrites {
    pub(super) fn refusal(self, peer: &Peer, head: &Parts) -> Option<&'static str> {
        let is_allowed = match self {
            Self::Always => true,
            Self::Local => {
                peer.address.ip().to_canonical().is_loopback()
                    && !peer.connection.is_proxied()
                    && !SIGNS_OF_STRANGERS.iter().any(|it| {
                        head.headers
                            .keys()
                            .any(|name| name.as_str().starts_with(it))
                    })
            }
            Self::Never => false,
        };
        (!is_allowed).then_some(
            "this port has no TLS, and takes no writes from you: give the cache --ca, --cert and --key, or --anonymous-writes always (or local, for this machine's programs)",
        )
    }
}
