//! Whether a port without TLS takes writes.
//!
//! Before 0.6.0 such a port only read, and an operator may have shown it to a network for that reason.

use http::request::Parts;
use tidemark_net::Peer;

/// A browser sends the first with every write, whatever site's page makes it. Proxies add the others.
const SIGNS_OF_STRANGERS: [&str; 5] =
    ["origin", "forwarded", "via", "x-forwarded-for", "x-real-ip"];

/// Who may write on a port without TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum AnonymousWrites {
    /// Anybody who can connect
    // It lets other machines write with no certificates. It is off because such a port may face a network.
    // Turn it on only if all who can reach the port may be administrators. See journal/writes-over-http.md.
    Always,
    /// Programs on this machine, but no browser and no client of a proxy that names itself. With
    /// --insecure or --upstream-cert, nobody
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
                    && !SIGNS_OF_STRANGERS
                        .iter()
                        .any(|it| head.headers.contains_key(*it))
            }
            Self::Never => false,
        };
        (!is_allowed).then_some(
            "this port has no TLS, and takes no writes from you: give the cache --ca, --cert and --key, or --anonymous-writes always",
        )
    }
}
