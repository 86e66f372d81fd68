//! How many connections to close, so that a cache comes down to its share.
//!
//! A balancer that hashes, or none at all, brings the same clients straight back. So moves are made
//! in rounds, and a round that gained nothing is followed by ever longer pauses.

use std::time::{Duration, Instant};

/// The part of its connections that a cache moves in a second.
const RATE_AT_ONCE: f64 = 0.5;
const RATE_GRADUALLY: f64 = 0.02;
/// A healthy cache begins to move clients at this many times its share plus this many connections.
/// Less is chance.
const TOLERANCE: (f64, f64) = (1.1, 20.0);
/// Long enough for moved clients to come back, if they are going to.
const ROUND: Duration = Duration::from_secs(5);
/// A round has gained something if the cache lost one connection for this many moves.
const MOVES_PER_GAIN: usize = 5;
const LONGEST_PAUSE: Duration = Duration::from_secs(640);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    NotNow,
    Gradually,
    AtOnce,
}

struct Round {
    began: Instant,
    connections: usize,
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
    stepped: Instant,
}

impl Moves {
    pub fn new(now: Instant) -> Self {
        Self {
            round: None,
            paused: (now, Urgency::NotNow),
            pause: ROUND,
            credit: 0.0,
            stepped: now,
        }
    }

    pub fn step(
        &mut self,
        now: Instant,
        urgency: Urgency,
        connections: usize,
        share: usize,
    ) -> usize {
        let elapsed = (now - std::mem::replace(&mut self.stepped, now)).min(ROUND / 5);
        if let Some(round) = self.round.take_if(|round| now - round.began >= ROUND) {
            self.judge(now, &round, connections);
        }
        let is_uneven = connections as f64 > share as f64 * TOLERANCE.0 + TOLERANCE.1;
        let per_second = match urgency {
            _ if now < self.paused.0 && urgency <= self.paused.1 => return 0,
            Urgency::AtOnce if connections > share => RATE_AT_ONCE,
            Urgency::Gradually if is_uneven || self.round.is_some() => RATE_GRADUALLY,
            _ => return 0,
        };
        let round = self.round.get_or_insert(Round {
            began: now,
            connections,
            moved: 0,
            urgency,
        });
        self.credit += per_second * round.connections as f64 * elapsed.as_secs_f64();
        let moves = (self.credit as usize).min(connections.saturating_sub(share));
        self.credit = self.credit.fract();
        round.moved += moves;
        round.urgency = round.urgency.max(urgency);
        moves
    }

    fn judge(&mut self, now: Instant, round: &Round, connections: usize) {
        if round.connections.saturating_sub(connections) * MOVES_PER_GAIN >= round.moved {
            self.pause = ROUND;
        } else {
            self.pause = (2 * self.pause).min(LONGEST_PAUSE);
            self.paused = (now + self.pause, round.urgency);
        }
    }
}
