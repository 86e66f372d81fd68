//! Decides how many clients a cache should have, by comparing how late it is with its peers.
//!
//! A cache is *sick* while it is far later than most of the peers that are trusted with as much as it
//! is. So if all are equally late nobody moves, and the quickest cache always keeps its full weight.
//! [`weight`] lowers a sick cache's weight quickly and raises it slowly. [`moves`] closes the
//! connections that a cache has beyond its weight's share.

mod moves;
mod weight;

use std::time::{Duration, Instant};

use moves::{Counts, Moves, Urgency};
use weight::{Fill, Standing, Weight};

/// No client notices less, so no cache is sick for it.
const NOTICEABLE_DELAY: Duration = Duration::from_millis(100);
/// How many times later than its peers a sick cache is. Healthy ones differ by less in a storm.
const SICK_FACTOR: u32 = 4;
/// A cache lacks clients if it has less than this part of its share.
const NEARLY_ALL: f64 = 0.9;
/// A healthy cache may lack this many more by chance.
const CHANCE: f64 = 20.0;

/// How late a cache's answers are, by cause. Each must count what is still waiting, since a cache
/// that finishes nothing has no finished work to measure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pressure {
    /// From a commit until the cache has applied it, beyond what the path from the store always takes.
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

fn is_far_later(delay: Duration, other: Duration) -> bool {
    delay > NOTICEABLE_DELAY.max(other * SICK_FACTOR)
}

impl Fill {
    fn of(connections: usize, share: f64) -> Self {
        match connections as f64 {
            it if it < (share * NEARLY_ALL).floor() => Self::Lacking,
            it if it > (share / NEARLY_ALL).ceil() => Self::Excess,
            _ => Self::AtShare,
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
        let all_connections = connections + peers.iter().map(|it| it.connections).sum::<usize>();
        let peers_weight: f64 = peers.iter().map(|it| it.weight).sum();
        let share_of = |weight: f64, own_weight: f64| {
            all_connections as f64 * weight / (own_weight + peers_weight).max(1.0)
        };
        let own_share = |weight| share_of(weight, weight);

        let (delay, standing) = (pressure.delay(), self.standing(pressure.delay(), peers));
        let fill = Fill::of(connections, own_share(self.weight.get()));
        self.weight.step(now, standing, fill, delay);
        let weight = self.weight.get();
        if weight == 1.0 {
            self.sickness = None;
        } else if standing == Standing::Sick {
            self.sickness = Some(pressure.cause());
        }

        let is_lacking = |peer: &Report| {
            let chance = if peer.weight == 1.0 { CHANCE } else { 0.0 };
            let lacks = Fill::of(peer.connections, share_of(peer.weight, weight) - chance);
            lacks == Fill::Lacking && peer.pressure.delay() <= NOTICEABLE_DELAY
        };
        // A peer that is still on trial is no measure of sickness, but may be the only place to go.
        let is_refuge = |peer: &Report| {
            peer.weight < 1.0 && is_lacking(peer) && is_far_later(delay, peer.pressure.delay())
        };
        let urgency = if (weight < 1.0 && self.weight.must_shed(now)) || peers.iter().any(is_refuge)
        {
            Urgency::AtOnce
        } else if peers.iter().any(is_lacking) {
            Urgency::Gradually
        } else {
            Urgency::NotNow
        };
        let counts = Counts {
            own: connections,
            own_share: own_share(weight) as usize,
            of_emptiest_peer: peers.iter().map(|it| it.connections).min().unwrap_or(0),
        };
        Advice {
            weight,
            wants_clients: weight == 1.0 || connections < counts.own_share,
            connections_to_move: self.moves.step(now, urgency, counts),
            sickness: self.sickness,
        }
    }

    fn standing(&self, delay: Duration, peers: &[Report]) -> Standing {
        // A peer with less weight is quick only because it carries less.
        let equals = peers.iter().filter(|peer| peer.weight >= self.weight.get());
        let mut delays = Vec::from_iter(equals.map(|peer| peer.pressure.delay()));
        delays.sort_unstable();
        match delays.get(delays.len().saturating_sub(1) / 2) {
            _ if peers.iter().all(|peer| peer.weight < 1.0) => Standing::Indispensable,
            Some(&typical) if is_far_later(delay, typical) => Standing::Sick,
            Some(&typical) if is_far_later(typical, delay) => Standing::Needed,
            _ => Standing::Well,
        }
    }
}
