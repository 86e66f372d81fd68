//! How many connections to close, so that a cache comes down to its share.
//!
//! A balancer that hashes, or none at all, brings the same clients straight back. And the peers may
//! stand behind another balancer. So moves are made in rounds, and a round whose clients did not arrive
//! at the peers is followed by ever longer pauses.

use std::time::{Duration, Instant};

use super::{Peers, Report, Shedder};

/// A sick cache moves all its connections in a second if it is that late. One that is less late takes
/// up to this long, or its clients would wait longer at the peers than they do now.
const LONGEST_SHEDDING: Duration = Duration::from_secs(4);
/// The most of its connections that a healthy cache moves in a second.
const RATE_GRADUALLY: f64 = 0.02;
/// While a crowd of clients arrives, every peer's last report looks low.
const SETTLING: Duration = Duration::from_secs(2);
/// Long enough for moved clients to arrive somewhere.
const ROUND: Duration = Duration::from_secs(5);
/// A round has gained something if one client arrived for this many moves.
const MOVES_PER_GAIN: usize = 5;
const LONGEST_PAUSE: Duration = Duration::from_secs(640);
/// Even a slow health check has taken effect before the pauses are this long.
const HOPELESS_PAUSE: Duration = Duration::from_secs(80);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    NotNow,
    Gradually,
    AtOnce,
}

/// What a cache would like to do with its clients.
pub struct Wish<'a> {
    pub urgency: Urgency,
    pub connections: usize,
    /// How many of those it should keep.
    pub share: usize,
    /// Where the others should go.
    pub receivers: &'a [Report],
    /// How many may go in a second, if they go gradually.
    pub gradual_rate: f64,
    /// How late they are served now.
    pub delay: Duration,
}

struct Round {
    began: Instant,
    urgency: Urgency,
    /// As they were when it began.
    receivers: Vec<Report>,
    /// The most that the cache has had since.
    connections: usize,
    moved: usize,
}

/// The latest round that was judged, if it gained nothing.
struct Failure {
    round: Round,
    pause: Duration,
    until: Instant,
    /// Whether the clients seem to have no other cache to go to.
    has_stranded: bool,
}

pub struct Moves {
    round: Option<Round>,
    failure: Option<Failure>,
    /// The moves that have been earned and not made, which is less than one.
    credit: f64,
    /// When there was last no reason to move anybody, and no round.
    last_content: Instant,
}

impl Moves {
    pub fn new(now: Instant) -> Self {
        Self {
            round: None,
            failure: None,
            credit: 0.0,
            last_content: now,
        }
    }

    pub fn has_stranded_clients(&self, now: Instant) -> bool {
        (self.failure.as_ref()).is_some_and(|it| it.has_stranded && now < it.until)
    }

    pub fn step(&mut self, now: Instant, elapsed: Duration, wish: &Wish, peers: &Peers) -> usize {
        self.round.take_if(|round| wish.urgency > round.urgency);
        // A few clients may all come back by chance.
        let is_too_small = |round: &Round| {
            [round.urgency, wish.urgency] == [Urgency::Gradually; 2]
                && round.moved < Shedder::FEWEST_CONNECTIONS
        };
        if let Some(round) = self
            .round
            .take_if(|it| now - it.began >= ROUND && !is_too_small(it))
        {
            self.judge(now, round, wish, peers);
        }
        if wish.urgency == Urgency::NotNow && self.round.is_none() {
            self.last_content = now;
        }
        let excess = wish.connections.saturating_sub(wish.share);
        let is_due = match wish.urgency {
            Urgency::NotNow => false,
            Urgency::Gradually => now - self.last_content >= SETTLING,
            Urgency::AtOnce => true,
        };
        if !is_due || excess == 0 || self.is_paused(now, wish) {
            return 0;
        }
        let round = self.round.get_or_insert_with(|| Round {
            began: now,
            urgency: wish.urgency,
            receivers: wish.receivers.to_vec(),
            connections: 0,
            moved: 0,
        });
        round.connections = round.connections.max(wish.connections);
        let per_second = if wish.urgency == Urgency::AtOnce {
            let slowest = LONGEST_SHEDDING.as_secs_f64().recip();
            round.connections as f64 * wish.delay.as_secs_f64().clamp(slowest, 1.0)
        } else {
            (wish.gradual_rate).min(RATE_GRADUALLY * round.connections as f64)
        };
        self.credit += per_second * elapsed.min(ROUND / 5).as_secs_f64();
        // A few come back before the balancer knows. If all do, they should not be moved again.
        let allowance = round.connections + round.connections / 4 + Shedder::FEWEST_CONNECTIONS;
        let moves = excess.min((self.credit as usize).min(allowance.saturating_sub(round.moved)));
        self.credit = self.credit.fract();
        round.moved += moves;
        moves
    }

    /// More urgent moves are still tried, and so are moves to a cache that has just turned up.
    fn is_paused(&self, now: Instant, wish: &Wish) -> bool {
        self.failure
            .as_ref()
            .is_some_and(|Failure { round, until, .. }| {
                let was_tried = |peer: &Report| round.receivers.iter().any(|it| it.id == peer.id);
                now < *until
                    && wish.urgency <= round.urgency
                    && wish.receivers.iter().all(was_tried)
            })
    }

    fn judge(&mut self, now: Instant, round: Round, wish: &Wish, peers: &Peers) {
        let arrivals = round.receivers.iter().map(|before| {
            let after = peers.reports.iter().find(|it| it.id == before.id)?;
            Some(after.connections.saturating_sub(before.connections))
        });
        // It proves nothing if a receiver has died or fallen sick, or has not been heard since.
        let Some(arrived) = arrivals.sum::<Option<usize>>() else {
            return;
        };
        let is_urgent = round.urgency == Urgency::AtOnce;
        if arrived * MOVES_PER_GAIN >= round.moved {
            self.failure = None;
        } else if wish.urgency >= round.urgency
            && peers.as_of >= round.began + ROUND / 2
            && (!is_urgent || round.connections >= Shedder::FEWEST_CONNECTIONS)
        {
            let missing = round.connections.saturating_sub(wish.connections + arrived);
            let have_vanished = is_urgent && 2 * missing > round.moved.max(round.connections / 2);
            let shortest = if have_vanished { HOPELESS_PAUSE } else { ROUND };
            let earlier = self
                .failure
                .take()
                .filter(|it| it.round.urgency == round.urgency);
            let pause = (2 * earlier.map_or(ROUND, |it| it.pause)).clamp(shortest, LONGEST_PAUSE);
            self.failure = Some(Failure {
                round,
                pause,
                until: now + pause,
                has_stranded: is_urgent && pause >= HOPELESS_PAUSE,
            });
        }
    }
}
