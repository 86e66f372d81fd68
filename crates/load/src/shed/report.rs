//! What a cache measures of itself, and what it tells the others.

use std::time::{Duration, Instant};

/// No client notices less, so no cache is sick for it.
pub(super) const NOTICEABLE_DELAY: Duration = Duration::from_millis(100);
/// A cache offers room for more clients until it would be this busy.
const HIGHEST_UTILIZATION: f64 = 0.85;
/// The same for a hard limit, beyond which clients are refused.
pub(super) const HIGHEST_FULLNESS: f64 = 0.9;
/// What its present clients cost says little about many times as many.
const MOST_GROWTH: f64 = 4.0;
/// The time over which utilization is averaged, and for which a cache has no room after it was late.
const MEMORY: Duration = Duration::from_millis(500);

/// A link that is late for this long, after clients were moved, has too many.
const LINK_FULL_AFTER: Duration = Duration::from_secs(3);
/// It is then taken to carry this part of them, and twice as many after each further period.
const LINK_MARGIN: f64 = 0.8;
const LINK_DOUBLING_PERIOD: Duration = Duration::from_secs(600);

/// How late a cache's answers are, by cause. Each must count what is still waiting, since a cache
/// that finishes nothing has no finished work to measure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pressure {
    /// From a commit until the cache has applied it, beyond what the path from the store always takes.
    pub feed_lag: Duration,
    /// The wait for a core. A single client's backlog must not count, or it could empty the cache.
    pub queue_delay: Duration,
    /// From a write until clients have acknowledged it, beyond the path's round trip.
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

/// What a cache has measured since its last step.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// How late it is.
    pub pressure: Pressure,
    /// The part of the time for which its processors were busy, from 0 to 1.
    pub utilization: f64,
    /// The part that is in use of the nearest hard limit, on watches or on connections, from 0 to 1.
    pub fullness: f64,
    /// The part of the time for which its process could run at all, from 0 to 1.
    pub speed: f64,
    /// Whether its feed could come from another member, which has not been slow.
    pub has_other_member: bool,
    /// Those of its clients, without any that it has begun to close.
    pub connections: usize,
    /// The watches that wait for their copy of a collection that many clients read alike.
    pub waiting_watches: usize,
    /// How often balancers have asked for its weight so far.
    pub weight_requests: u64,
    /// The connections that wait for a handshake. Anybody can make those, so they only keep further
    /// clients from coming here.
    pub waiting_dials: usize,
    /// Whether it could serve any read, however late.
    pub is_ready: bool,
    /// Whether it is starting over, so that its feed lags until the new copy is whole.
    pub is_starting_over: bool,
    /// Whether it has been told to stop.
    pub is_stopping: bool,
}

/// What a cache tells the others behind the same balancer, a few times a second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Report {
    /// Tells this process from all others.
    pub id: u64,
    /// See [`Load::pressure`].
    pub pressure: Pressure,
    /// See [`Load::connections`].
    pub connections: usize,
    /// See [`Load::waiting_watches`]. In a storm it includes the waiting dials, since Go makes one for each watch.
    pub waiting_watches: usize,
    /// See [`Load::speed`].
    pub speed: f64,
    /// How many connections it could serve in time.
    pub capacity: usize,
    /// Its claim to clients, from 0 to 1.
    pub weight: f64,
    /// See [`Load::is_ready`].
    pub is_ready: bool,
    /// Whether a further client would be served at once.
    pub has_room: bool,
    /// Whether it is stopping, and sends its clients to the others.
    pub is_draining: bool,
}

impl Pressure {
    /// The sum of its parts.
    pub fn delay(&self) -> Duration {
        self.feed_lag + self.queue_delay + self.link_delay
    }

    /// Whether bytes that are written now will be noticeably late.
    pub fn is_link_late(&self) -> bool {
        self.link_delay > NOTICEABLE_DELAY
    }

    /// Whether a client could notice the delay.
    pub fn is_late(&self) -> bool {
        self.delay() > NOTICEABLE_DELAY
    }

    /// A lack of processors and a bad link delay the feed too, so the feed is blamed last.
    pub(super) fn cause(&self) -> Cause {
        if self.queue_delay.max(self.link_delay) <= self.feed_lag.min(NOTICEABLE_DELAY / 2) {
            Cause::Feed
        } else if self.queue_delay >= self.link_delay {
            Cause::Queue
        } else {
            Cause::Link
        }
    }
}

impl Report {
    /// Whether work waits there, so that a client which came now would wait too.
    pub(super) fn has_queue(&self) -> bool {
        self.pressure.is_late() || self.waiting_watches > 0
    }

    /// Whether a peer might decide otherwise on this report than on an `earlier` one.
    pub fn is_news_since(&self, earlier: &Self) -> bool {
        let differs = |factor: f64, of: fn(&Self) -> f64| {
            of(self).max(of(earlier)) > factor * of(self).min(of(earlier))
        };
        let flags = |it: &Self| {
            (
                it.is_ready,
                it.has_room,
                it.is_draining,
                it.weight == 1.0,
                it.pressure.is_late(),
                it.waiting_watches > 0,
            )
        };
        flags(self) != flags(earlier)
            || differs(1.1, |it| it.weight)
            || differs(1.5, |it| it.speed)
            || differs(1.02, |it| it.connections as f64 + 50.0)
            || differs(1.25, |it| it.capacity as f64 + 50.0)
            || differs(1.5, |it| {
                it.pressure.delay().max(NOTICEABLE_DELAY).as_secs_f64()
            })
    }
}

/// Estimates [`Report::capacity`] from what the present clients cost.
#[derive(Default)]
pub(super) struct Capacity {
    /// Both are averaged alike, or clients that have just arrived would seem to cost nothing.
    connections: f64,
    utilization: f64,
    last_late: Option<Instant>,
    link_late_for: Duration,
    /// Nothing shows how many connections a link carries until it has had too many.
    link_limit: Option<f64>,
}

impl Capacity {
    /// `is_shedding` says whether a peer lacks its full weight. A link that is late at other times
    /// may only be in a storm, and have room afterwards.
    pub fn step(
        &mut self,
        now: Instant,
        elapsed: Duration,
        load: &Load,
        is_shedding: bool,
    ) -> usize {
        let (connections, part) = (
            load.connections as f64,
            elapsed.div_duration_f64(MEMORY).min(1.0),
        );
        self.connections += part * (connections - self.connections);
        self.utilization += part * (load.utilization - self.utilization);
        if load.pressure.is_late() {
            self.last_late = Some(now);
        }
        let was_full = self.link_late_for >= LINK_FULL_AFTER;
        self.link_late_for = match is_shedding && load.pressure.is_link_late() {
            true => self.link_late_for + elapsed,
            false => Duration::ZERO,
        };
        let doublings = elapsed.div_duration_f64(LINK_DOUBLING_PERIOD);
        self.link_limit = match self.link_late_for >= LINK_FULL_AFTER && !was_full {
            true => Some(connections.max(1.0) * LINK_MARGIN),
            false if load.pressure.is_late() => self.link_limit,
            // One that carries more than was too many has been mended.
            false => (self.link_limit.map(|it| it * doublings.exp2()))
                .filter(|it| *it > connections * LINK_MARGIN),
        };
        let limit = match self.was_just_late(now) {
            true => connections,
            false => self.link_limit.unwrap_or(f64::INFINITY),
        };
        let growth = (HIGHEST_UTILIZATION / self.utilization).min(MOST_GROWTH);
        let allowed = connections.max(1.0) * (HIGHEST_FULLNESS / load.fullness).max(1.0);
        limit.min(allowed).min(self.connections * growth) as usize
    }

    pub fn is_spent(&self, now: Instant) -> bool {
        self.was_just_late(now) || self.utilization > HIGHEST_UTILIZATION
    }

    fn was_just_late(&self, now: Instant) -> bool {
        self.last_late.is_some_and(|at| now - at <= MEMORY)
    }

    /// About how many connections it has gained in the last half second.
    pub fn newcomers(&self, load: &Load) -> f64 {
        load.connections as f64 - self.connections
    }

    /// While a crowd of clients arrives, every peer's last report looks low.
    pub fn is_filling(&self, load: &Load) -> bool {
        load.connections as f64 > 1.05 * self.connections + 5.0
    }
}
