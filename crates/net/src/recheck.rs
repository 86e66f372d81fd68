//! Judges a client's certificate again and again, since a connection can outlast it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures::future::ready;
use http::Request;
use rustls::pki_types::UnixTime;

use crate::server::FromFn;
use crate::tls::Tls;
use crate::{Caller, Chain, Connection, HOPS, Peer, Responding, Service, Steering, not_serving};

/// Requests that began while a certificate was trusted get at least this long to finish.
const SWEEP_INTERVAL: Duration = Duration::from_secs(8);

/// A cache is sent away this long before its reset. It then moves its clients' calls to a new connection.
const NOTICE: Duration = Duration::from_secs(4);

/// A client's certificate, and whose rules it must go on satisfying.
pub(crate) struct Credentials {
    pub caller: Caller,
    pub chain: Arc<Chain>,
    pub tls: Arc<Tls>,
}

fn is_trusted(connection: &Connection) -> bool {
    (connection.shared.client.get()).is_none_or(|Credentials { caller, chain, tls }| {
        tls.vouches_for(chain, UnixTime::now()) && !tls.denied.contains(caller.name())
    })
}

/// Resets each connection that two sweeps in a row find untrusted. A watch makes no further request,
/// and would otherwise outlive its certificate or its authority.
pub(crate) async fn reset_untrusted(port: Steering) {
    loop {
        let mut untrusted = Vec::new();
        for connection in port.all() {
            untrusted.extend((!is_trusted(&connection)).then_some(connection));
            // After a change of authorities, each of these verifies a signature.
            tokio::task::consume_budget().await;
        }
        tokio::time::sleep(SWEEP_INTERVAL - NOTICE).await;
        for connection in &untrusted {
            let client = connection.shared.client.get();
            if client.is_some_and(|it| it.caller.speaks_for_others() && !it.caller.is_member())
                && !is_trusted(connection)
            {
                connection.close_gracefully();
            }
            tokio::task::consume_budget().await;
        }
        tokio::time::sleep(NOTICE).await;
        for connection in untrusted {
            if !is_trusted(&connection) {
                connection.abort();
            }
            tokio::task::consume_budget().await;
        }
    }
}

impl Peer {
    /// Whether a new handshake would succeed. If not, the connection begins to close. A stream that
    /// carries many requests must ask this for each.
    pub fn confirm_trust(&self) -> bool {
        let is_trusted = is_trusted(&self.connection);
        if !is_trusted {
            self.connection.close_gracefully();
        }
        is_trusted
    }
}

/// Serves a client for as long as a new handshake would succeed. After that its requests are
/// refused unread and its connection closes, so that it comes back with a renewed certificate, or is
/// told why not. [`reset_untrusted`] ends the streams that are open.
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
