//! Decides how many clients a cache should have, by comparing how late it is with its peers.
//!
//! A cache is *sick* while it is far later than most of the peers that are trusted with as much as it
//! is. So if all are equally late nobody moves, and the quickest cache always keeps its full weight.
//! [`weight`] lowers a sick cache's weight quickly and raises it slowly. [`moves`] closes the
//! connections that a cache has beyond its weight's share.

mod moves;
mod weight;

use std::time::{Duration, Instant};

use moves::{Moves, Urgency};
use weight::{Standing, Weight};

/// No client notices less, so no cache is sick for it.
const NOTICEABLE_DELAY: Duration = Duration::from_millis(100);
/// How many times later than its peers a sick cache is. Healthy ones differ by less in a storm.
const SICK_FACTOR: u32 = 4;
/// Clients are evened out only once no cache has been noticeably late for this long.
const CALM_AFTER: Duration = Duration::from_secs(5);

/// How late a cache's answers are, by cause. Each must count what is still waiting, since a cache
/// that finishes nothing has no finished work to measure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pressure {
    /// From a commit until the cache has applied it.
    pub feed_lag: Duration,
    /// The wait for a core. A single client's backlog must not count, or it could empty the cache.
    pub queue_delay: Duration,
    /// From a write until a typical client has acknowledged it, beyond the path's round trip.
    pub link_delay: Duration,
}

/// The largest part of a sick cache's delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// See [`Pressure::feed_lag`].
    Feed,
    /// See [`Pressure::queue_delay`].
    Queue,
    /// See [`Pressure::link_delay`].
    Link,
}

/// What a cache tells the others behind the same balancer, about twice a second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Report {
    /// How late it is.
    pub pressure: Pressure,
    /// Those of its clients, without any that it has begun to close.
    pub connections: usize,
    /// From its latest [`Advice`].
    pub weight: f64,
}

/// What a cache should do now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Advice {
    /// For the balancer and the peers, from 0 to 1.
    pub weight: f64,
    /// For a balancer that has only a health check. It is true for at least one cache.
    pub wants_clients: bool,
    /// How many connections to end cleanly, so that their clients resume elsewhere.
    pub connections_to_move: usize,
    /// Why the weight was last lowered, until it is whole again.
    pub sickness: Option<Cause>,
}

/// One cache's memory between its steps.
pub struct Shedder {
    weight: Weight,
    moves: Moves,
    sickness: Option<Cause>,
    last_late: Instant,
}

impl Pressure {
    fn delay(&self) -> Duration {
        self.feed_lag + self.queue_delay + self.link_delay
    }

    fn cause(&self) -> Cause {
        if self.feed_lag >= self.queue_delay.max(self.link_delay) {
            Cause::Feed
        } else if self.queue_delay >= self.link_delay {
            Cause::Queue
        } else {
            Cause::Link
        }
    }
}

impl Shedder {
    /// For a cache that has just started, with its full weight.
    pub fn new(now: Instant) -> Self {
        Self {
            weight: Weight::new(now),
            moves: Moves::new(now),
            sickness: None,
            last_late: now,
        }
    }

    /// Call it several times a second. `peers` are the latest reports of the other caches that can
    /// serve, without those that have been silent for a few seconds.
    pub fn step(
        &mut self,
        now: Instant,
        pressure: Pressure,
        connections: usize,
        peers: &[Report],
    ) -> Advice {
        let standing = self.standing(pressure.delay(), peers);
        self.weight.step(now, standing, pressure.delay());
        let weight = self.weight.get();
        if weight == 1.0 {
            self.sickness = None;
        } else if standing == Standing::Sick {
            self.sickness = Some(pressure.cause());
        }
        let mut pressures = peers.iter().map(|peer| peer.pressure).chain([pressure]);
        if pressures.any(|it| it.delay() > NOTICEABLE_DELAY) {
            self.last_late = now;
        }

        let all_connections = connections + peers.iter().map(|it| it.connections).sum::<usize>();
        let all_weight = weight + peers.iter().map(|it| it.weight).sum::<f64>();
        let share = (all_connections as f64 * weight / all_weight).ceil() as usize;
        let urgency = if weight < 1.0 && self.weight.must_shed(now) {
            Urgency::AtOnce
        } else if now - self.last_late >= CALM_AFTER {
            Urgency::Gradually
        } else {
            Urgency::NotNow
        };
        Advice {
            weight,
            wants_clients: weight == 1.0 || connections < share,
            connections_to_move: self.moves.step(now, urgency, connections, share),
            sickness: self.sickness,
        }
    }

    fn standing(&self, delay: Duration, peers: &[Report]) -> Standing {
        // A peer with less weight is quick only because it carries less.
        let equals = peers.iter().filter(|peer| peer.weight >= self.weight.get());
        let mut delays = Vec::from_iter(equals.map(|peer| peer.pressure.delay()));
        delays.sort_unstable();
        let is_far_later = |a: Duration, b: Duration| a > NOTICEABLE_DELAY.max(b * SICK_FACTOR);
        match delays.get(delays.len().saturating_sub(1) / 2) {
            _ if peers.iter().all(|peer| peer.weight < 1.0) => Standing::Indispensable,
            Some(&typical) if is_far_later(delay, typical) => Standing::Sick,
            Some(&typical) if is_far_later(typical, delay) => Standing::Needed,
            _ => Standing::Well,
        }
    }
}
