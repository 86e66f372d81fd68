//! What a connection gets while clients have taken all that the process can serve.
//!
//! Nothing tells a client from another member of the store, or from a probe, before its first
//! request. So every connection is heard out, and only then refused.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures::future::ready;
use http::Request;
use parking_lot::Mutex;
use tokio::sync::SemaphorePermit;

use crate::capacity::{CAPACITY, Slot};
use crate::liveness::{self, is_balancers_check};
use crate::server::FromFn;
use crate::{Peer, Responding, Service, refusal};

/// The start of the paths that members call on each other.
const RAFT_SERVICE: &str = "/tidemark.consensus.";
const MONITORING_PATHS: [&str; 2] = ["/metrics", "/tidemark/status"];
/// The least time for a handshake, and again for a request: two round trips across a continent.
const TURN: Duration = Duration::from_millis(250);
/// How many turns a connection may have while no other needs its place.
const MAX_TURNS: u32 = 20;
/// The shipped balancer replaces the connection for its checks after 5 s.
const TIME_FOR_CHECKS: Duration = Duration::from_secs(10);

/// Completes when a connection over the limit has to go. Idle ones would otherwise keep a member or
/// a probe from being heard, since those wait in the same queue.
pub(crate) async fn turn_ends() {
    for _ in 0..MAX_TURNS {
        tokio::time::sleep(TURN).await;
        if CAPACITY.is_overflow_full() {
            return;
        }
    }
}

/// The place of a connection that is over the limit, and has done its handshake.
#[derive(Clone)]
pub(crate) struct OverLimit(Arc<Mutex<Place>>);

struct Place {
    slot: Slot,
    seat_for_checks: Option<SemaphorePermit<'static>>,
}

impl Place {
    fn keep_for_checks(&mut self) -> bool {
        let seat = self.seat_for_checks.take();
        self.seat_for_checks = seat.or_else(|| CAPACITY.seat_for_checks());
        self.seat_for_checks.is_some()
    }
}

impl OverLimit {
    pub fn new(slot: Slot) -> Self {
        Self(Arc::new(Mutex::new(Place {
            slot,
            seat_for_checks: None,
        })))
    }

    /// Completes when the connection has to go, which a member's never has.
    pub async fn ends(&self) {
        turn_ends().await;
        if self.0.lock().seat_for_checks.is_some() {
            tokio::time::sleep(TIME_FOR_CHECKS).await;
        }
        if !self.0.lock().slot.is_over_limit {
            std::future::pending().await
        }
    }

    /// Serves a member for good, a balancer's checks for a while, and a probe or a scrape once.
    /// All others are told to try again.
    pub fn screen(self, service: impl Service, has_credentials: bool) -> impl Service {
        FromFn(move |request: Request<Body>| -> Responding {
            let peer: &Peer = (request.extensions().get()).expect("every request has a peer");
            let path = request.uri().path();
            // Without TLS everybody has a member's rights, so only the path can tell.
            let is_member = peer.caller.is_member()
                && (!peer.caller.is_anonymous() || path.starts_with(RAFT_SERVICE));
            let is_kept = (is_member && self.0.lock().slot.move_to_members())
                || (is_balancers_check(&request) && self.0.lock().keep_for_checks());
            if !is_kept {
                peer.connection.close_gracefully();
            }
            // Restarting a full server would only send its clients to fill the next. Readiness is left out,
            // so that a balancer sends new clients elsewhere.
            if is_kept
                || path == liveness::PATH
                || (has_credentials && MONITORING_PATHS.contains(&path))
            {
                return service.respond(request);
            }
            // Clients are told different delays, so that they do not all return together.
            let refusal = refusal::too_many_connections(&request, 1 + peer.address.port() % 5);
            Box::pin(ready(Ok(refusal.map(Body::new))))
        })
    }
}
