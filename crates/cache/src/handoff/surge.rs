//! Notices that this cache has taken in the clients of another, and for how long it holds them.
//!
//! Nobody knows when the other cache returns. So this one has its watchers reconnect in rounds, which
//! come quickly at first and then ever more rarely, until it is back at its usual number. An outage
//! is thus evened out within about half as long as it lasted.
//!
//! One cache's rounds bring clients to the others, and must not start rounds there, or the fleet would
//! never come to rest. That is why only a sudden gain after a steady time counts, and why nothing
//! prolongs a surge. See journal/moving-watchers.md.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use crate::timing::{
    LONGEST_SURGE, ROUND_AFTER_STARTUP, SHORTEST_REBALANCE_ROUND, STEADY_SECONDS, SURGE_SECONDS,
};

/// Fewer additional connections than this are chance, and no burden. Watchers would be the wrong
/// measure, because one kubelet that comes back with all of its own would count as a surge.
const MIN_CONNECTIONS: usize = 50;
/// Failures multiply a cache's watchers by less than this. More means that it was nearly empty.
const MAX_GROWTH: usize = 4;
const SURGE_SPAN: Duration = Duration::from_secs(SURGE_SECONDS as u64);

/// The watchers that are to reconnect, and how soon.
#[derive(Clone, Copy, Debug)]
pub struct Round {
    /// A watch's stay counts from then at the earliest, so that the old ones do not all leave at once.
    began: Instant,
    /// The longest stay.
    pub length: Duration,
    /// Watches that began later are left alone.
    until: Option<Instant>,
}

impl Round {
    /// Whether a watch that stays for `share` of a round has done so.
    pub fn is_over_for(&self, began: Instant, share: f32, now: Instant) -> bool {
        self.until.is_none_or(|until| began <= until)
            && now - began.max(self.began) >= self.length.mul_f32(share)
    }
}

#[derive(Default)]
pub struct Surges {
    /// The last seconds, oldest first.
    samples: VecDeque<Sample>,
    next_sample: Option<Instant>,
    /// Since the last sample.
    resumes: usize,
    connections: HashSet<u64>,
    state: State,
}

#[derive(Clone, Copy)]
struct Sample {
    watchers: usize,
    resumes: usize,
    /// Those that the resumes came on.
    connections: usize,
}

#[derive(Clone, Copy, Default)]
enum State {
    /// It has had no watcher yet.
    #[default]
    Empty,
    /// Its first watchers came at this time.
    Filling(Instant),
    /// They were a fleet that resumed. The caches may have started unevenly, so each of those moves once.
    Returned(Instant),
    Calm,
    Surge {
        began: Instant,
        usual: usize,
        /// `None` while it is back at its usual number. Other caches' rounds may fill it again.
        moving_since: Option<Instant>,
    },
}

impl Surges {
    pub fn note_resume(&mut self, connection: u64) {
        self.resumes += 1;
        self.connections.insert(connection);
    }

    pub fn tick(&mut self, now: Instant, watchers: usize) {
        if self.next_sample.is_none_or(|next| now >= next) {
            self.next_sample = Some(now + Duration::from_secs(1));
            if self.samples.len() > 2 * SURGE_SECONDS {
                self.samples.pop_front();
            }
            self.samples.push_back(Sample {
                watchers,
                resumes: std::mem::take(&mut self.resumes),
                connections: std::mem::take(&mut self.connections).len(),
            });
        }
        self.state = match self.state {
            State::Empty if watchers > 0 => State::Filling(now),
            State::Filling(began) if now - began >= SURGE_SPAN => {
                match self.has_fleet_returned(watchers) {
                    true => State::Returned(began),
                    false => State::Calm,
                }
            }
            State::Calm
            | State::Returned(_)
            | State::Surge {
                moving_since: None, ..
            } if let Some(usual) = self.usual_before(watchers) => State::Surge {
                began: now,
                usual,
                moving_since: Some(now),
            },
            State::Returned(began) if now - began > SURGE_SPAN + 2 * ROUND_AFTER_STARTUP => {
                State::Calm
            }
            State::Surge { began, usual, .. }
                if watchers > MAX_GROWTH * usual || now - began > LONGEST_SURGE =>
            {
                State::Calm
            }
            // A short one may be a step of a rolling restart, in which no cache knows its usual number well.
            State::Surge { began, usual, .. }
                if watchers <= usual + usual / 16 && now - began < 2 * SHORTEST_REBALANCE_ROUND =>
            {
                State::Calm
            }
            State::Surge {
                began,
                usual,
                moving_since,
            } => {
                let slack = usual / if moving_since.is_some() { 16 } else { 8 };
                let moving_since = (watchers > usual + slack).then(|| moving_since.unwrap_or(now));
                State::Surge {
                    began,
                    usual,
                    moving_since,
                }
            }
            unchanged => unchanged,
        };
    }

    pub fn round(&self, now: Instant) -> Option<Round> {
        match self.state {
            State::Surge {
                began,
                moving_since,
                ..
            } => Some(Round {
                began: moving_since?,
                length: SHORTEST_REBALANCE_ROUND.max((now - began) / 2),
                until: None,
            }),
            State::Returned(began) => Some(Round {
                began,
                length: ROUND_AFTER_STARTUP,
                until: Some(began + SURGE_SPAN),
            }),
            State::Empty | State::Filling(_) | State::Calm => None,
        }
    }

    /// The steady number of watchers from which resumes have suddenly raised it, if they have.
    fn usual_before(&self, watchers: usize) -> Option<usize> {
        (1..=SURGE_SECONDS).find_map(|seconds| {
            let mut earlier = self.samples.iter().rev().skip(seconds);
            let usual = earlier.next()?.watchers;
            let gain = watchers.checked_sub(usual)?;
            let span = seconds.max(STEADY_SECONDS);
            let steady = earlier
                .take(span)
                .filter(|it| it.watchers.abs_diff(usual) <= gain / 4);
            let is_surge = (usual / 4..(MAX_GROWTH - 1) * usual).contains(&gain)
                && steady.count() == span
                && self.are_many_resumed(gain);
            is_surge.then_some(usual)
        })
    }

    /// Whether a fleet has resumed here all at once. The rounds of other caches fill it more slowly.
    fn has_fleet_returned(&self, watchers: usize) -> bool {
        let halfway = self.samples.iter().rev().nth(SURGE_SECONDS / 2);
        halfway.is_some_and(|it| it.watchers >= watchers / 4 * 3) && self.are_many_resumed(watchers)
    }

    /// Whether the latest resumes account for this many watchers on at least [`MIN_CONNECTIONS`].
    fn are_many_resumed(&self, watchers: usize) -> bool {
        let latest = self.samples.iter().rev().take(SURGE_SECONDS + 1);
        let resumes: usize = latest.clone().map(|sample| sample.resumes).sum();
        let connections: usize = latest.map(|sample| sample.connections).sum();
        resumes > watchers / 2 && watchers.min(resumes) * connections >= MIN_CONNECTIONS * resumes
    }
}

#[cfg(test)]
mod tests;
