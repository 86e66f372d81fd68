//! Decides when watchers move on: gradually in a drain, and early once clients have been displaced.
//!
//! A cache sees neither the others nor the balancer. But when resuming clients swell its number of
//! watchers, some cache has lost them, and will be empty when it is back. One round of reconnects
//! after that spreads the fleet evenly. Rounds come quickly at first and then ever more rarely, so
//! an outage is evened out within half as long as it lasted.

use std::time::Duration;

use tidemark_mirror::ticks::{TICK, Ticks, seconds};

const SHORTEST_ROUND: Ticks = seconds(20);
/// Fewer additional watchers than this are chance, and no burden.
const MIN_SURGE: usize = 50;
/// Watchers that all left at once would queue at the next cache, or overflow its port.
const DEPARTURE_GAP: Duration = Duration::from_micros(250);
/// Well within the time that a stopping server gives its connections.
const LONGEST_DRAIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Rebalancer {
    watchers: usize,
    /// Since the last tick.
    resumes: usize,
    /// The watchers gained through resumes since the last surge, less those lost.
    gained: usize,
    since_surge: Option<Ticks>,
}

impl Rebalancer {
    pub fn note_resume(&mut self) {
        self.resumes += 1;
    }

    pub fn tick(&mut self, watchers: usize) {
        let growth = watchers as isize - self.watchers as isize;
        let resumes = std::mem::take(&mut self.resumes) as isize;
        self.gained = self.gained.saturating_add_signed(growth.min(resumes));
        self.watchers = watchers;
        self.since_surge = self.since_surge.map(|ticks| ticks + 1);
        if self.gained >= MIN_SURGE.max(watchers / 5) {
            (self.gained, self.since_surge) = (0, Some(0));
        }
    }

    /// The time over which the watchers leave when all are told to.
    pub fn drain_time(&self) -> Duration {
        (DEPARTURE_GAP * self.watchers as u32).min(LONGEST_DRAIN)
    }

    /// The longest that a watcher should stay now, if there has been a surge.
    pub fn round(&self) -> Option<Duration> {
        let ticks = (self.since_surge? / 2).max(SHORTEST_ROUND);
        Some(TICK.mul_f64(ticks as f64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tick(rebalancer: &mut Rebalancer, resumes: usize, watchers: usize) {
        (0..resumes).for_each(|_| rebalancer.note_resume());
        rebalancer.tick(watchers);
    }

    #[test]
    fn neither_new_clients_nor_routine_reconnects_are_a_surge() {
        let mut rebalancer = Rebalancer::default();
        tick(&mut rebalancer, 0, 3000);
        for step in 0..1000 {
            tick(&mut rebalancer, 100, 2950 + step % 2 * 100);
        }
        assert_eq!(rebalancer.round(), None);
    }

    #[test]
    fn displaced_clients_start_rounds_that_grow_longer() {
        let mut rebalancer = Rebalancer::default();
        tick(&mut rebalancer, 0, 3000);
        (1..=10).for_each(|step| tick(&mut rebalancer, 150, 3000 + step * 150));
        assert_eq!(rebalancer.round(), Some(Duration::from_secs(20)));
        (0..seconds(200)).for_each(|_| tick(&mut rebalancer, 30, 4500));
        assert_eq!(rebalancer.round().unwrap().as_secs(), 100);
    }
}
