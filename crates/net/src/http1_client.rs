//! Notices what hyper does not: an HTTP/1 client that has stopped reading, or has left unheard.

use std::time::Duration;

use tokio::time::Instant;

use crate::Connection;
use crate::body_source::BodySource;

const DEPARTURE_CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// What hyper's writes have shown of a connection's client.
#[derive(Default)]
pub(crate) struct Http1Client {
    /// Of the latest answer.
    pub source: BodySource,
    /// Since when the socket has taken nothing.
    blocked_since: Option<Instant>,
    next_check: Option<Instant>,
}

impl Http1Client {
    pub fn note_write(&mut self, is_waiting: bool) {
        self.blocked_since = is_waiting.then(|| self.blocked_since.unwrap_or_else(Instant::now));
    }

    /// Call it whenever hyper waits. It resets `connection` if its client is gone or stalled.
    pub fn check(&mut self, connection: &Connection, stall_limit: Duration) {
        if let Some(since) = self.blocked_since.filter(|_| self.source.is_timed()) {
            match since.elapsed() >= stall_limit {
                true => connection.abort(),
                false => connection.wake_at(since + stall_limit),
            }
        }
        // hyper sees a close only while it reads, and does not say when it has stopped.
        let now = Instant::now();
        if self.next_check.take_if(|due| *due <= now).is_some() && connection.has_peer_left() {
            connection.abort();
        }
        connection.wake_at(*(self.next_check).get_or_insert(now + DEPARTURE_CHECK_INTERVAL));
    }
}
