//! Decides how many clients a cache should have, by comparing how late it is with its peers.
//!
//! A cache is *sick* while it is far later than most of the peers that carry as much as it does. It
//! then gives away as many clients as the others have room for. So if all are late nobody moves, and
//! the quickest cache always keeps its full weight. [`weight`] lowers a sick cache's weight quickly
//! and raises it slowly. [`moves`] closes the connections that a cache has beyond its weight's share.
//!
//! A live connection is moved only from a cache that cannot serve it, or to peers with no queue. In a
//! [`storm`] no cache counts as sick, and each steers only the work that it has not begun.

mod board;
mod moves;
mod queue;
mod report;
mod slow_start;
mod storm;
mod weight;

use std::time::{Duration, Instant};

pub use board::{Board, Post, Side};
use moves::{Moves, Urgency, Wish};
use queue::Queue;
use report::{Capacity, HIGHEST_FULLNESS, NOTICEABLE_DELAY};
pub use report::{Cause, Load, Pressure, Report};
use slow_start::SlowStart;
use storm::Storm;
use weight::{COST_OF_MOVE, Facts, Standing, Weight};

/// How many times later than its peers a sick cache is. Healthy ones differ by less in a storm.
const SICK_FACTOR: u32 = 4;
/// At this part of its peers' speed, a cache takes longer over its share of a crowd than they would.
const OUTPACED: f64 = 0.45;
/// Until the balancer has learned of that, and the crowd has left the port's queue.
const CROWD_PASSES: Duration = Duration::from_secs(2);
/// Fewer new or waiting clients than this explain no delay.
const SMALLEST_CROWD: f64 = 32.0;
/// A cache lacks clients if it has less than this part of its share.
const NEARLY_ALL: f64 = 0.9;
/// A weight has been tried once about this part of its clients have come.
const MOST_OF: f64 = 0.8;
/// A healthy cache may lack this many clients by chance.
const CHANCE: f64 = 20.0;
/// All its peers together send a cache at most this part of a full share in a second.
const FILL_RATE: f64 = 0.06;
/// Nor do they send what it lacks in less time than this, since its reports take about half of that.
const SHORTEST_FILL: Duration = Duration::from_secs(2);
/// The part of its weight that a cache shows the balancer while a peer lacks clients.
const GIVING_WAY: f64 = 1.0 / 8.0;
/// The same while it passes its queue on. One idle peer has to outweigh dozens that do so.
const PASSING_ON: f64 = 0.01;
/// A bad link also loses the answers to a balancer, which would send the clients back. So they are
/// moved only once it has asked this often for the lower weight, or has had this long to.
const WEIGHT_REQUESTS: u64 = 3;
const LONGEST_ANNOUNCEMENT: Duration = Duration::from_millis(2500);
/// Clients are moved to even out the load only while the peers' reports are this recent.
const RECENT: Duration = Duration::from_secs(2);
/// Reports may be this old in a storm that overloads the store too.
const STORM_NEWS: Duration = Duration::from_secs(5);
/// Caches that a storm has left with no proof get it back seconds apart, and then have a backlog.
const PEERS_RECOVER_AFTER: Duration = Duration::from_secs(5);
/// One answer over a bad link may name no peer, so a cache believes that all are gone only after this long.
const ALONE_AFTER: Duration = Duration::from_millis(500);

/// What a cache has last heard of the others in its pool.
#[derive(Clone, Debug)]
pub struct Peers {
    /// When these were their latest reports.
    pub as_of: Instant,
    /// Without the caches that were gone by then.
    pub reports: Vec<Report>,
}

impl Peers {
    /// Whether they are known to have nothing for a client that this cache has to refuse.
    pub fn are_all_busy(&self, now: Instant) -> bool {
        let is_busy = |peer: &Report| !peer.is_ready || peer.has_queue();
        !self.reports.is_empty()
            && now - self.as_of < STORM_NEWS
            && self.reports.iter().all(is_busy)
    }
}

/// What a cache should do now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Advice {
    /// For the peers.
    pub report: Report,
    /// From 0 to 1. Unlike the report's, it favours a cache that has yet to get its share.
    pub weight_for_balancer: f64,
    /// For a balancer that has only a health check. It is false only while a sickness shows, and
    /// for a few seconds after. It is true for at least one cache.
    pub wants_clients: bool,
    /// How many connections to end cleanly, so that their clients resume elsewhere.
    pub connections_to_move: usize,
    /// Whether those are served badly here, and do not only even out the load.
    pub is_urgent: bool,
    /// How many connections should take their [waiting watches](Load::waiting_watches) elsewhere, from
    /// the end of the line. Their other watches stay.
    pub waiting_to_move: usize,
    /// Whether a crowd has just arrived that its peers would serve far sooner. All that has not begun
    /// should go there.
    pub is_outpaced: bool,
    /// Whether a storm has overloaded all caches. Even one with no proof should keep its watchers then.
    pub is_overloaded_with_peers: bool,
    /// Whether the feed should leave its member now, which may be why it is later than its peers'.
    pub changes_member: bool,
    /// Whether moved connections are reset if their bytes are stuck on the link. That can cost a client
    /// a relist, so it is not done while the link is good enough for most of them to stay.
    pub resets_stuck: bool,
    /// How many peers could take its clients if it stopped now.
    pub successors: usize,
    /// Why the cache is sick, or was when it lost the weight that it has yet to regain.
    pub sickness: Option<Cause>,
}

/// One cache's memory between its steps.
pub struct Shedder {
    id: u64,
    capacity: Capacity,
    storm: Storm,
    queue: Queue,
    slow_start: SlowStart,
    weight: Weight,
    moves: Moves,
    sickness: Option<Cause>,
    /// The pool's connections lately. Those that are between two caches are in nobody's report.
    usual_connections: f64,
    /// The IDs of the peers that were ready before this cache had clients, and have got none since. They
    /// probably stand behind no balancer of its own.
    unreached: Vec<u64>,
    /// Those of the peers that have yet to get their share, with no allowance for [`CHANCE`].
    being_filled: Vec<u64>,
    /// When it left a crowd to its peers. It does so only once.
    outpaced: Option<Instant>,
    /// When it last had its full weight, and [`Load::weight_requests`] by then.
    last_full: (Instant, u64),
    /// When its peers were last known to be all busy.
    all_busy: Option<Instant>,
    /// When it last knew of any peer.
    had_peers: Option<Instant>,
    started: Instant,
    stepped: Instant,
}

fn is_far_later(delay: Duration, other: Duration) -> bool {
    delay > NOTICEABLE_DELAY.max(other * SICK_FACTOR)
}

/// Whether a client that the balancer places now will probably be served at once.
fn most_have_room(peers: &[Report]) -> bool {
    let well = || peers.iter().filter(|it| it.weight == 1.0);
    2 * well().filter(|it| it.has_room).count() > well().count()
}

fn lacks_clients(connections: usize, share: f64) -> bool {
    (connections as f64) < (share * NEARLY_ALL).floor()
}

/// The connections a second that a cache with `excess` sends to the `lacking` ones among its peers. All
/// that have too many share what those can take, in proportion to their excess.
fn gradual_rate(
    excess: f64,
    peers: &[Report],
    lacking: &[Report],
    share_of_weight: impl Fn(f64) -> f64,
) -> f64 {
    let excess_of = |peer: &Report| peer.connections as f64 - share_of_weight(peer.weight);
    let intake_of = |peer| {
        (-excess_of(peer) / SHORTEST_FILL.as_secs_f64()).min(FILL_RATE * share_of_weight(1.0))
    };
    let peers_excess: f64 = peers.iter().map(|it| excess_of(it).max(0.0)).sum();
    lacking.iter().map(intake_of).sum::<f64>() * excess / (excess + peers_excess).max(1.0)
}

impl Shedder {
    /// A cache with fewer connections keeps its full weight. It could not tell whether they arrive
    /// at its peers, or have nowhere else to go.
    pub const FEWEST_CONNECTIONS: usize = 10;

    /// For so long after its start, a cache goes by its [speed](Load::speed) too.
    pub const START: Duration = Duration::from_secs(30);

    /// For a cache that has just started, with its full weight. See [`Report::id`].
    pub fn new(now: Instant, id: u64) -> Self {
        Self {
            id,
            capacity: Capacity::default(),
            storm: Storm::default(),
            queue: Queue::default(),
            slow_start: SlowStart::default(),
            weight: Weight::default(),
            moves: Moves::new(now),
            sickness: None,
            usual_connections: 0.0,
            unreached: Vec::new(),
            being_filled: Vec::new(),
            outpaced: None,
            last_full: (now, 0),
            all_busy: None,
            had_peers: None,
            started: now,
            stepped: now,
        }
    }

    /// Call it about ten times a second.
    pub fn step(&mut self, now: Instant, load: &Load, heard: &Peers) -> Advice {
        let elapsed = now - std::mem::replace(&mut self.stepped, now);
        if !heard.reports.is_empty() {
            self.had_peers = Some(now);
        }
        let may_have_peers =
            heard.reports.is_empty() && self.had_peers.is_some_and(|at| now - at < ALONE_AFTER);
        let peers = self.stand_ins(now, load, &heard.reports);
        let all = (load.connections + peers.iter().map(|it| it.connections).sum::<usize>()) as f64;
        self.usual_connections =
            all.max(self.usual_connections * 0.98_f64.powf(elapsed.as_secs_f64()));
        let peers_weight: f64 = peers.iter().map(|it| it.weight).sum();
        let share_of = |weight: f64, own: f64| all * weight / (own + peers_weight).max(1.0);

        // The first clients of a cache on trial are no crowd.
        // Nor does a crowd explain a delay that was there before it, except at the start.
        let was_late = self.weight.is_suspect() && now - self.started >= Self::START;
        let waiting_watches = load.waiting_watches + queue::storm_of(load.waiting_dials);
        let is_crowd = self.capacity.is_filling(load)
            && self.capacity.newcomers(load) + waiting_watches as f64 >= SMALLEST_CROWD;
        let is_filling = self.weight.get() == 1.0 && !was_late && is_crowd;
        self.storm.step(now, is_filling, load, &peers);
        let is_in_storm = self.storm.is_raging(now);
        if heard.are_all_busy(now) {
            self.all_busy = Some(now);
        }
        let share_so_far = share_of(self.weight.get(), self.weight.get());
        let facts = Facts {
            standing: match may_have_peers {
                true => Standing::Well,
                false => self.standing(now, load, &peers),
            },
            peers_as_of: heard.as_of,
            delay: load.pressure.delay(),
            is_link_late: load.pressure.is_link_late(),
            is_only_feed_late: load.pressure.cause() == Cause::Feed,
            has_other_member: load.has_other_member,
            speed: load.speed,
            is_untried: (load.connections as f64) < MOST_OF * share_so_far - 2.0,
            has_excess: load.connections as f64 > (share_so_far / NEARLY_ALL).ceil(),
            lowest: self.lowest_weight(load, &peers, all, peers_weight),
        };
        self.weight.step(now, elapsed, &facts);
        if facts.standing != Standing::Indispensable && self.is_outpaced(now, load, &peers) {
            self.weight.give_up(now);
            (self.outpaced, self.sickness) = (Some(now), Some(Cause::Queue));
        }
        let weight = self.weight.get();
        let is_outpaced = weight == 0.0 && self.outpaced.is_some_and(|at| now - at < CROWD_PASSES);
        if !self.weight.is_sick() {
            self.sickness.take_if(|_| weight == 1.0);
        } else if self.sickness.is_none() || self.weight.was_lowered_at(now) {
            self.sickness = Some(load.pressure.cause());
        }

        let is_lacking = |peer: &&Report| {
            let is_settled = peer.weight == 1.0 && !self.being_filled.contains(&peer.id);
            let chance = if is_settled { CHANCE } else { 0.0 };
            lacks_clients(peer.connections, share_of(peer.weight, weight) - chance)
                && peer.has_room
                && now - heard.as_of < RECENT
        };
        // A peer that is still on trial is quick for want of clients, so it is no measure of sickness. It
        // gets late ones even after a storm, but all at once only if it is the only place to go.
        let is_refuge =
            |peer: &Report| peer.weight < 1.0 && is_far_later(facts.delay, peer.pressure.delay());
        let lacking = Vec::from_iter(peers.iter().filter(is_lacking).copied());
        let has_refuge = lacking.iter().any(is_refuge);
        let on_trial = peers.iter().filter(|it| it.weight < 1.0);
        self.being_filled = on_trial.chain(&lacking).map(|it| it.id).collect();
        if weight == 1.0 {
            self.last_full = (now, load.weight_requests);
        }
        let is_announced = self.sickness != Some(Cause::Link)
            || !(1..self.last_full.1 + WEIGHT_REQUESTS).contains(&load.weight_requests)
            || now - self.last_full.0 >= LONGEST_ANNOUNCEMENT;
        // The clients of a draining peer are enough for the others to take.
        let is_peer_draining = heard.reports.iter().any(|it| it.is_draining);
        let must_shed = (self.weight).must_shed(now, facts.delay, most_have_room(&peers));
        let (urgency, receivers) = if must_shed && is_announced && !is_in_storm {
            (Urgency::AtOnce, &peers)
        } else if has_refuge && facts.standing == Standing::Indispensable && !is_in_storm {
            (Urgency::AtOnce, &lacking)
        } else if lacking.is_empty()
            || (weight < 1.0 && !load.pressure.is_late())
            || (self.storm.is_recent(now) && !has_refuge)
            || is_peer_draining
        {
            (Urgency::NotNow, &lacking)
        } else {
            (Urgency::Gradually, &lacking)
        };
        let mut share = share_of(weight, weight);
        if urgency == Urgency::AtOnce {
            // Or it would shrink with each client that is on its way.
            share *= self.usual_connections / all.max(1.0);
        }
        let wish = Wish {
            urgency,
            connections: load.connections,
            share: share as usize,
            receivers,
            gradual_rate: gradual_rate(
                load.connections as f64 - share.floor(),
                &peers,
                &lacking,
                |of_peer| share_of(of_peer, weight),
            ),
            delay: facts.delay,
        };
        let connections_to_move = self.moves.step(now, elapsed, &wish, heard);
        let is_shedding = peers.iter().any(|it| it.weight < 1.0);
        let capacity = self.capacity.step(now, elapsed, load, is_shedding);
        let waiting_to_move = match now - heard.as_of < RECENT {
            true => self.queue.step(now, elapsed, load, &peers),
            false => 0,
        };
        let slow_start = self.slow_start.step(now - self.started, &heard.reports);
        // A cache that asks the balancer for more than its part may get all the clients of a drain.
        let may_be_favoured = slow_start == 1.0 && (weight == 1.0 || !is_peer_draining);
        let has_room = may_be_favoured
            && load.is_ready
            && load.fullness < HIGHEST_FULLNESS
            && waiting_watches == 0
            && !self.capacity.is_spent(now);
        // Such a peer's clients would take a cache that has its share far beyond that.
        let is_sending_away = |peer: &Report| peer.weight < 1.0 && peer.pressure.is_late();
        let successors = match load.connections >= Self::FEWEST_CONNECTIONS {
            true => peers.iter().filter(|it| it.is_ready).count(),
            false => 0,
        };
        let weight_for_balancer = if self.queue.turns_clients_away(now) {
            weight * PASSING_ON
        } else if may_be_favoured && lacks_clients(load.connections, wish.share as f64) {
            1.0
        } else if lacking.is_empty() || (self.capacity.is_filling(load) && !is_peer_draining) {
            weight
        } else {
            weight * GIVING_WAY
        };
        Advice {
            weight_for_balancer: weight_for_balancer * slow_start,
            report: Report {
                id: self.id,
                pressure: load.pressure,
                connections: load.connections - connections_to_move,
                waiting_watches,
                speed: load.speed,
                capacity,
                weight,
                is_ready: load.is_ready,
                has_room,
                is_draining: load.is_stopping && successors > 0,
            },
            wants_clients: weight == 1.0
                || load.connections < wish.share
                || (self.weight.seems_well(now) && !peers.iter().any(is_sending_away)),
            connections_to_move,
            waiting_to_move,
            is_urgent: urgency == Urgency::AtOnce,
            is_outpaced,
            is_overloaded_with_peers: is_in_storm
                && self
                    .all_busy
                    .is_some_and(|at| now - at < PEERS_RECOVER_AFTER),
            changes_member: self.weight.left_member_at(now),
            resets_stuck: self.sickness == Some(Cause::Link) && weight < 0.5,
            successors,
            sickness: self.sickness,
        }
    }

    /// The peers that could take this cache's clients.
    fn stand_ins(&mut self, now: Instant, load: &Load, peers: &[Report]) -> Vec<Report> {
        let is_new = load.connections < Self::FEWEST_CONNECTIONS || now - self.started < RECENT;
        let is_unreached = |peer: &&Report| {
            let is_idle = peer.connections < Self::FEWEST_CONNECTIONS / 2;
            is_idle
                && peer.is_ready
                && peer.weight == 1.0
                && (is_new || self.unreached.contains(&peer.id))
        };
        self.unreached = peers.iter().filter(is_unreached).map(|it| it.id).collect();
        // Caches that start together compare themselves, whichever is ready first.
        let demands_readiness = load.is_ready && now - self.started >= Self::START;
        let can_stand_in = |peer: &Report| {
            peer.is_ready >= demands_readiness
                && !peer.is_draining
                && !self.unreached.contains(&peer.id)
        };
        peers.iter().copied().filter(can_stand_in).collect()
    }

    /// A fleet's return is over before delays could prove anything, and no cache has room meanwhile. But
    /// it is a fixed amount of work, which the others finish sooner without a cache that is this slow.
    fn is_outpaced(&self, now: Instant, load: &Load, peers: &[Report]) -> bool {
        let is_ahead = |peer: &&Report| {
            peer.weight == 1.0
                && load.speed < OUTPACED * peer.speed
                && peer.connections >= load.connections
        };
        self.outpaced.is_none()
            && now - self.started < Self::START
            && self.capacity.is_filling(load)
            && load.connections >= Self::FEWEST_CONNECTIONS
            && 2 * peers.iter().filter(is_ahead).count() > peers.len()
    }

    fn standing(&self, now: Instant, load: &Load, peers: &[Report]) -> Standing {
        // A peer with far fewer clients may be quick only for that, or be out of the clients' reach.
        let is_loaded = |peer: &&Report| SICK_FACTOR as usize * peer.connections > load.connections;
        let loaded = peers.iter().filter(is_loaded);
        if loaded.clone().all(|peer| peer.weight < 1.0) || self.moves.has_stranded_clients(now) {
            return Standing::Indispensable;
        }
        let equals = loaded.filter(|peer| peer.weight >= self.weight.get());
        let mut delays = Vec::from_iter(equals.map(|peer| peer.pressure.delay()));
        delays.sort_unstable();
        let (delay, typical) = (load.pressure.delay(), delays[(delays.len() - 1) / 2]);
        // That lag ends by itself, and the cache is unready meanwhile. A rest would only follow it.
        let excused = load.pressure.feed_lag * u32::from(load.is_starting_over);
        if is_far_later(delay - excused, typical) && !self.storm.is_raging(now) {
            Standing::Sick
        } else if is_far_later(typical, delay) {
            Standing::Needed
        } else {
            Standing::Well
        }
    }

    /// The weight at which the peers would be full. All late caches share their room.
    fn lowest_weight(&self, load: &Load, peers: &[Report], all: f64, peers_weight: f64) -> f64 {
        if self.weight.get() == 1.0 && load.connections < Self::FEWEST_CONNECTIONS {
            return 1.0;
        }
        let own = load.connections as f64;
        let (mut room, mut late) = (all - self.usual_connections, own);
        for peer in peers {
            if peer.pressure.is_late() {
                late += peer.connections as f64;
            } else if peer.weight == 1.0
                && (!peer.has_queue() || load.pressure.delay() >= COST_OF_MOVE)
            {
                room += peer.capacity as f64 - peer.connections as f64;
            }
        }
        if room <= 0.0 {
            return self.weight.get();
        }
        let kept = own * (1.0 - room / late.max(1.0)).max(0.0);
        kept * peers_weight / (self.usual_connections - kept).max(1.0)
    }
}
