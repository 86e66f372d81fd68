//! How long a reader waits before it tries again.

use rand::{Rng, RngExt};

use crate::clock::{self, Micros, SECOND};
use crate::observation::Interruption;
use crate::workload::Retry;

/// client-go repeats a request whose connection was closed on it by itself, with no backoff or jitter.
const CLIENT_GO_REDIAL_SECONDS: f64 = 1.0;
const CLIENT_GO_FIRST_SECONDS: f64 = 0.8;
const CLIENT_GO_LONGEST_SECONDS: f64 = 30.0;
const CLIENT_GO_RESET: Micros = 120 * SECOND;

#[derive(Default)]
pub struct Backoff {
    /// The last wait before jitter, and when it began.
    last: Option<(f64, Micros)>,
}

impl Backoff {
    pub fn seconds(&mut self, retry: Retry, cause: &Interruption, random: &mut impl Rng) -> f64 {
        match (retry, cause) {
            (Retry::Prompt, _) => random.random_range(0.05..0.25),
            (Retry::ClientGo, Interruption::Refused(Some(hint))) => f64::from(*hint),
            (Retry::ClientGo, Interruption::NoHandshake) => CLIENT_GO_REDIAL_SECONDS,
            (Retry::ClientGo, _) => {
                let now = clock::local();
                let recent = self.last.filter(|(_, at)| now - at < CLIENT_GO_RESET);
                let wait = recent.map_or(CLIENT_GO_FIRST_SECONDS, |(wait, _)| {
                    CLIENT_GO_LONGEST_SECONDS.min(2.0 * wait)
                });
                self.last = Some((wait, now));
                wait * random.random_range(1.0..2.0)
            }
        }
    }
}
