//! Notices that a crowd of clients has arrived, and is still being brought up to date.
//!
//! That is a fixed amount of work. Equal caches finish it at different times, and the last then looks
//! far later than the rest. Moving its clients, or evening out the load, would only begin their work again.

use std::time::{Duration, Instant};

use super::queue::storm_of;
use super::{Load, Report};

/// A storm is over once the cache has had no queue for this long.
const CALM: Duration = Duration::from_secs(3);
/// A crowd that has made no queue by then explains no later one.
const SHOWS_WITHIN: Duration = Duration::from_secs(1);
/// Once its peers have finished, a cache gets this many times as long as they took, within these bounds.
const OVERTIME_FACTOR: u32 = 2;
const SHORTEST_OVERTIME: Duration = Duration::from_millis(4500);
const LONGEST_OVERTIME: Duration = Duration::from_secs(60);
/// A cache that is still late this long after the last client was let in simply has too many.
const LONGEST_BACKLOG: Duration = Duration::from_secs(60);
/// Large lists go on after the rest, and make nobody late.
const AFTERMATH: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Storm(Option<Course>);

struct Course {
    began: Instant,
    /// When clients last arrived, or waited to be let in.
    arrived: Instant,
    /// The same, or when they last made the cache late.
    showed: Instant,
    has_made_queue: bool,
    /// When most of the peers last had a queue. Half would let two sick caches of three excuse each other.
    peers_worked: Instant,
}

impl Storm {
    pub fn step(&mut self, now: Instant, is_filling: bool, load: &Load, peers: &[Report]) {
        if is_filling && !self.goes_on(now) {
            self.0 = Some(Course {
                began: now,
                arrived: now,
                showed: now,
                has_made_queue: false,
                peers_worked: now,
            });
        }
        let (goes_on, is_raging) = (self.goes_on(now), self.is_raging(now));
        let Some(course) = self.0.as_mut().filter(|_| goes_on) else {
            return;
        };
        let has_waiting = load.waiting_watches + storm_of(load.waiting_dials) > 0;
        course.has_made_queue |= has_waiting || load.pressure.is_late();
        if is_filling || (has_waiting && is_raging) {
            (course.arrived, course.showed) = (now, now);
        } else if load.pressure.is_late() && is_raging && now - course.arrived < LONGEST_BACKLOG {
            course.showed = now;
        }
        let working = peers.iter().filter(|it| it.has_queue()).count();
        if is_raging && (2 * working > peers.len() || peers.is_empty()) {
            course.peers_worked = now;
        }
    }

    fn goes_on(&self, now: Instant) -> bool {
        self.0.as_ref().is_some_and(|it| match it.has_made_queue {
            true => now - it.showed < CALM,
            false => now - it.showed < SHOWS_WITHIN,
        })
    }

    /// Whether it explains any delay. A cache that takes far longer than its peers has another trouble.
    pub fn is_raging(&self, now: Instant) -> bool {
        let is_in_time = |it: &Course| {
            let overtime = (it.peers_worked - it.began) * OVERTIME_FACTOR;
            now - it.peers_worked < overtime.clamp(SHORTEST_OVERTIME, LONGEST_OVERTIME)
        };
        self.goes_on(now) && self.0.as_ref().is_some_and(is_in_time)
    }

    pub fn is_recent(&self, now: Instant) -> bool {
        (self.0.as_ref()).is_some_and(|it| now - it.showed < AFTERMATH)
    }
}
