//! Judges a client's certificate again at each request, since a connection can outlast it.

use axum::body::Body;
use futures::future::ready;
use http::Request;
use rustls::pki_types::UnixTime;

use crate::server::FromFn;
use crate::{HOPS, Peer, Responding, Service, not_serving};

impl Peer {
    /// Whether a new handshake would succeed. If not, the connection begins to close. A stream that
    /// carries many requests must ask this for each.
    pub fn confirm_trust(&self) -> bool {
        let shown = (self.connection.shared.client.get()).zip(self.certificate.as_ref());
        let is_trusted = shown.is_none_or(|((caller, tls), chain)| {
            tls.vouches_for(chain, UnixTime::now()) && !tls.denied.contains(caller.name())
        });
        if !is_trusted {
            self.connection.close_gracefully();
        }
        is_trusted
    }
}

/// Serves a client for as long as a new handshake would succeed. After that its requests are
/// refused unread and its connection closes, so that it comes back with a renewed certificate, or is
/// told why not. Streams that are open go on, as they do at kube-apiserver.
pub(crate) fn while_trusted(service: impl Service) -> impl Service {
    FromFn(move |request: Request<Body>| -> Responding {
        let peer: &Peer = (request.extensions().get()).expect("every request has a peer");
        if peer.confirm_trust() {
            return service.respond(request);
        }
        // Tidemark's processes take no reset for proof that nothing has happened.
        if request.headers().contains_key(HOPS) {
            let refusal = not_serving("the caller has to show its certificate again");
            return Box::pin(ready(Ok(refusal.into_http())));
        }
        // In HTTP/2, this tells any other client that even a write is safe to repeat.
        let refusal = h2::Error::from(h2::Reason::REFUSED_STREAM);
        Box::pin(ready(Err(refusal.into())))
    })
}
