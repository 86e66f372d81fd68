//! Turns new clients, and the end of a cache's queue of watches, to the peers that have finished theirs.
//!
//! A relist gives each cache the same work, and healthy machines differ twofold in speed. The slowest
//! would set the fleet's time. A watch that has been sent nothing yet loses nothing by moving, and the
//! other watches of its connection stay.

use std::time::{Duration, Instant};

use super::{Load, Report};

/// A shorter queue is gone before its clients could be served elsewhere.
const SHORTEST_QUEUE: usize = 32;
/// Until then, a peer without a queue may only have started later.
const LEAST_AGE: Duration = Duration::from_secs(3);
/// About what an idle peer serves in a second. Its report shows when it has been given too many.
const CONNECTIONS_PER_PEER: f64 = 200.0;
/// A cache uses no more peers than this, since a balancer may bring all those clients back.
const MOST_PEERS: f64 = 4.0;
/// The clients that were passed on dial within this time.
const AFTERMATH: Duration = Duration::from_secs(3);

/// None if these dials will soon be gone.
pub fn storm_of(waiting_dials: usize) -> usize {
    match waiting_dials < SHORTEST_QUEUE {
        true => 0,
        false => waiting_dials,
    }
}

#[derive(Default)]
pub struct Queue {
    since: Option<Instant>,
    last_passed_on: Option<Instant>,
}

impl Queue {
    /// Clients that peers have passed on dial seconds later, and should not join this queue.
    pub fn turns_clients_away(&self, now: Instant) -> bool {
        self.since.is_some() && self.last_passed_on.is_some_and(|at| now - at < AFTERMATH)
    }

    /// How many connections should take their waiting watches elsewhere now.
    pub fn step(
        &mut self,
        now: Instant,
        elapsed: Duration,
        load: &Load,
        peers: &[Report],
    ) -> usize {
        let waiting = load.waiting_watches;
        let has_queue = waiting.max(load.waiting_dials) >= SHORTEST_QUEUE;
        self.since = has_queue.then(|| self.since.unwrap_or(now));
        if self.since.is_none_or(|since| now - since < LEAST_AGE) {
            return 0;
        }
        let has_room = |peer: &&Report| peer.is_ready && peer.weight == 1.0 && !peer.has_queue();
        let idle = peers.iter().filter(has_room).count();
        self.last_passed_on = (idle > 0).then_some(now).or(self.last_passed_on);
        if waiting < SHORTEST_QUEUE {
            return 0;
        }
        // The longest queues give most.
        let all = waiting + peers.iter().map(|it| it.waiting_watches).sum::<usize>();
        let peers = MOST_PEERS.min((idle * waiting) as f64 / all as f64);
        waiting.min((peers * CONNECTIONS_PER_PEER * elapsed.as_secs_f64().min(1.0)).ceil() as usize)
    }
}
