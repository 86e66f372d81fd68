//! Closes the connection of a client that this cache cannot serve, while another cache might.
//!
//! A cache knows nothing about the others. But a client that the balancer keeps bringing back has found
//! none that does better, and each closed connection would cost it a handshake for every watch.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use http::header::AUTHORIZATION;
use http::request::Parts;
use parking_lot::Mutex;
use tidemark_net::{Peer, State};
use tokio::time::Instant;

/// How often a client is sent elsewhere without a pause.
const PROMPT_TRIES: u32 = 3;
/// The time between its later tries, since another cache may have recovered.
const PAUSE: Duration = Duration::from_secs(10);
/// How often all clients are forgotten.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Redirects {
    hasher: RandomState,
    recent: Mutex<Recent>,
}

#[derive(Default)]
struct Recent {
    since: Option<Instant>,
    /// For a hash of each client: how often it was sent elsewhere, and when last.
    clients: HashMap<u64, (u32, Instant)>,
}

impl Redirects {
    /// Gives the client's next request the chance of another cache, unless it has just had several.
    pub fn send_elsewhere(&self, peer: &Peer, request: &Parts) {
        if peer.connection.state() >= State::Closing {
            return;
        }
        let token = request.headers.get(AUTHORIZATION);
        let certificate = peer.certificate.as_ref().map(|chain| chain.leaf());
        let client = (self.hasher).hash_one((&peer.caller, certificate, token, peer.address.ip()));
        let (mut recent, now) = (self.recent.lock(), Instant::now());
        if now - *recent.since.get_or_insert(now) >= MEMORY {
            *recent = Recent::default();
        }
        let (tries, last) = recent.clients.entry(client).or_insert((0, now));
        if *tries < PROMPT_TRIES || now - *last >= PAUSE {
            (*tries, *last) = (*tries + 1, now);
            peer.connection.close_gracefully();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_net::Caller;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_that_keeps_coming_back_keeps_its_connection_for_a_while() {
        let redirects = Redirects::default();
        let is_closed = |name, token: &str| {
            let peer = Peer::detached(Caller::new(name, []));
            let request = http::Request::builder().header(AUTHORIZATION, token);
            let (request, ()) = request.body(()).unwrap().into_parts();
            // Several refusals on one connection are one try.
            (0..5).for_each(|_| redirects.send_elsewhere(&peer, &request));
            peer.connection.state() == State::Closing
        };
        assert_eq!(
            [(); 4].map(|()| is_closed("a", "")),
            [true, true, true, false]
        );
        assert!(is_closed("b", "") && is_closed("a", "Bearer another"));
        tokio::time::sleep(PAUSE).await;
        assert_eq!([(); 2].map(|()| is_closed("a", "")), [true, false]);
    }
}
