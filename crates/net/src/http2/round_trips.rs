//! Tells an answer when its client has read all that was sent before, by a ping.

use std::collections::VecDeque;

use tokio::sync::oneshot;

/// The answers that wait for a ping's acknowledgement.
#[derive(Default)]
pub struct RoundTrips {
    /// The payload of the last such ping.
    last: u64,
    waiting: VecDeque<(u64, oneshot::Sender<()>)>,
}

impl RoundTrips {
    /// Returns the payload of the one ping that serves all `waiters`, on a connection with so many `streams`.
    pub fn begin(&mut self, waiters: Vec<oneshot::Sender<()>>, streams: usize) -> [u8; 8] {
        self.last += 1;
        (self.waiting).extend(waiters.into_iter().map(|it| (self.last, it)));
        // A client that acknowledges nothing could otherwise open and cancel streams without end.
        if self.waiting.len() > 2 * streams {
            self.waiting.retain(|(_, it)| !it.is_closed());
        }
        self.last.to_be_bytes()
    }

    pub fn acknowledge(&mut self, payload: [u8; 8]) {
        let number = u64::from_be_bytes(payload);
        let done = self.waiting.partition_point(|(it, _)| *it <= number);
        for (_, waiter) in self.waiting.drain(..done) {
            _ = waiter.send(());
        }
    }
}
