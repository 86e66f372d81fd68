//! How many connections to close, so that a cache comes down to its share.
//!
//! A balancer that hashes, or none at all, brings the same clients straight back. So moves are made
//! in rounds, and a round that gained nothing is followed by ever longer pauses.

use std::time::{Duration, Instant};

/// The part of its connections that a cache moves in a second.
const RATE_AT_ONCE: f64 = 1.0;
const RATE_GRADUALLY: f64 = 0.02;
/// While a crowd of clients arrives, every peer's last report looks low.
const SETTLING: Duration = Duration::from_secs(2);
/// Long enough for moved clients to come back, if they are going to.
const ROUND: Duration = Duration::from_secs(5);
/// A round has gained something if one client stayed away for this many moves.
const MOVES_PER_GAIN: usize = 5;
const LONGEST_PAUSE: Duration = Duration::from_secs(640);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    NotNow,
    Gradually,
    AtOnce,
}

/// Numbers of connections.
#[derive(Clone, Copy)]
pub struct Counts {
    pub own: usize,
    pub own_share: usize,
    pub of_emptiest_peer: usize,
}

struct Round {
    began: Instant,
    at_start: Counts,
    moved: usize,
    urgency: Urgency,
}

pub struct Moves {
    round: Option<Round>,
    /// When the pause ends, and how urgent the failed round was. More urgent moves are still tried.
    paused: (Instant, Urgency),
    pause: Duration,
    /// The moves that have been earned and not made, which is less than one.
    credit: f64,
    /// When there was last no reason to move anybody, and no round.
    last_content: Instant,
    stepped: Instant,
}

impl Moves {
    pub fn new(now: Instant) -> Self {
        Self {
            round: None,
            paused: (now, Urgency::NotNow),
            pause: ROUND,
            credit: 0.0,
            last_content: now,
            stepped: now,
        }
    }

    pub fn step(&mut self, now: Instant, urgency: Urgency, counts: Counts) -> usize {
        let excess = counts.own.saturating_sub(counts.own_share);
        let elapsed = (now - std::mem::replace(&mut self.stepped, now)).min(ROUND / 5);
        if let Some(round) = self.round.take_if(|round| now - round.began >= ROUND) {
            // A round that is no longer needed proves nothing: the cache that it filled may have fallen sick.
            if urgency >= round.urgency && excess > 0 {
                self.judge(now, &round, counts);
            }
        }
        if urgency == Urgency::NotNow && self.round.is_none() {
            self.last_content = now;
        }
        let per_second = match urgency {
            _ if excess == 0 => return 0,
            _ if now < self.paused.0 && urgency <= self.paused.1 => return 0,
            Urgency::NotNow => return 0,
            Urgency::Gradually if now - self.last_content < SETTLING => return 0,
            Urgency::Gradually => RATE_GRADUALLY,
            Urgency::AtOnce => RATE_AT_ONCE,
        };
        let round = self.round.get_or_insert(Round {
            began: now,
            at_start: counts,
            moved: 0,
            urgency,
        });
        self.credit += per_second * round.at_start.own as f64 * elapsed.as_secs_f64();
        let moves = (self.credit as usize).min(excess);
        // No client should be moved twice in a round.
        let moves = moves.min(round.at_start.own - round.moved);
        self.credit = self.credit.fract();
        round.moved += moves;
        round.urgency = round.urgency.max(urgency);
        moves
    }

    fn judge(&mut self, now: Instant, round: &Round, counts: Counts) {
        // Other caches may be sending clients here meanwhile, so what arrived elsewhere counts too.
        let lost = round.at_start.own.saturating_sub(counts.own);
        let arrived = (counts.of_emptiest_peer).saturating_sub(round.at_start.of_emptiest_peer);
        if lost.max(arrived) * MOVES_PER_GAIN >= round.moved {
            self.pause = ROUND;
        } else {
            self.pause = (2 * self.pause).min(LONGEST_PAUSE);
            self.paused = (now + self.pause, round.urgency);
        }
    }
}
