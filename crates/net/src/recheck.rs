//! Judges a client's certificate again at each request, since a connection can outlast it.

use std::sync::Arc;

use axum::body::Body;
use futures::future::ready;
use http::Request;
use rustls::pki_types::UnixTime;

use crate::server::FromFn;
use crate::tls::Tls;
use crate::{Peer, Responding, Service};

/// Serves a client for as long as a new handshake would succeed. After that its requests are
/// refused unread and its connection closes, so that it comes back with a renewed certificate, or is
/// told why not. Streams that are open go on, as they do at kube-apiserver.
pub(crate) fn while_trusted(service: impl Service, tls: Option<Arc<Tls>>) -> impl Service {
    FromFn(move |request: Request<Body>| -> Responding {
        let peer: &Peer = (request.extensions().get()).expect("every request has a peer");
        let shown = tls.as_ref().zip(peer.certificate.as_ref());
        if shown.is_none_or(|(tls, chain)| tls.vouches_for(chain, UnixTime::now())) {
            return service.respond(request);
        }
        peer.connection.close_gracefully();
        // In HTTP/2, this tells a client that even a write is safe to repeat.
        let refusal = h2::Error::from(h2::Reason::REFUSED_STREAM);
        Box::pin(ready(Err(refusal.into())))
    })
}
