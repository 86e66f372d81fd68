//! Notices that handshakes are slow for a reason other than this server's cores.
//!
//! A link, a balancer or the clients' machines can be the limit of a storm. The server then looks idle,
//! though each spare handshake still delays the needed ones. See journal/pacing-dials.md.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use tokio::time::Instant;

use super::Origin;
use super::dial::Handshake;

/// Within a data centre, a client that is not held up replies in a few milliseconds.
const SLOW_REPLY: Duration = Duration::from_millis(100);
/// Fewer addresses with slow replies say nothing about the others.
const SLOW_ADDRESSES: usize = 32;
/// This bounds the work if one address stalls very many handshakes.
const MOST_EXAMINED: usize = 1024;

/// The handshakes that have had a turn and have no outcome yet, oldest first.
#[derive(Default)]
pub(super) struct Replies(BTreeMap<(Instant, u64), Origin>);

impl Replies {
    pub fn expect(&mut self, origin: Origin, handshake: Handshake) {
        self.0.insert((handshake.began, handshake.id), origin);
    }

    pub fn note_outcome(&mut self, handshake: Handshake) {
        self.0.remove(&(handshake.began, handshake.id));
    }

    /// It goes by those that are overdue. The lengths of finished ones would tell too late.
    pub fn are_slow(&self, now: Instant) -> bool {
        let oldest = self.0.iter().take(MOST_EXAMINED);
        let mut overdue = oldest.take_while(|((began, _), _)| now - *began >= SLOW_REPLY);
        let mut addresses = HashSet::new();
        overdue.any(|(_, origin)| addresses.insert(origin) && addresses.len() == SLOW_ADDRESSES)
    }
}
