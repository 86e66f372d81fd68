//! Finds a client that has gone silent behind a proxy, where TCP cannot tell.
//!
//! Some clients read their socket only when their program asks, so a ping gets as long as a reader
//! that takes no byte at all. Checks are counted, not seconds, so that a server that was frozen does
//! not find every client overdue.

use std::time::Duration;

use tokio::time::Instant;

/// A little longer than the time between a watch's bookmarks, so that a check seldom wakes anybody.
const INTERVAL: Duration = Duration::from_millis(4200);
/// A connection that is awake anyway checks up to this much early.
const SLACK: Duration = Duration::from_millis(700);
/// The silent checks after which a client is pinged, and after which it is dropped.
const PING_AFTER: u8 = 4;
const DROP_AFTER: u8 = PING_AFTER + 11;

pub struct Liveness {
    pub next_check: Instant,
    silent_checks: u8,
}

pub enum Verdict {
    Ping,
    Drop,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self {
            next_check: now + INTERVAL,
            silent_checks: 0,
        }
    }

    pub fn hear(&mut self) {
        self.silent_checks = 0;
    }

    pub fn check(&mut self, now: Instant) -> Option<Verdict> {
        if now + SLACK < self.next_check {
            return None;
        }
        (self.next_check, self.silent_checks) = (now + INTERVAL, self.silent_checks + 1);
        match self.silent_checks {
            PING_AFTER => Some(Verdict::Ping),
            DROP_AFTER.. => Some(Verdict::Drop),
            _ => None,
        }
    }
}
