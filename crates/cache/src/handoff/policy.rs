//! Decides whether a resume is served or sent on, and whether a watch should leave now.
//!
//! It reads no clock and no mirror. A new reason to move a watcher is a variant of [`Reason`], a
//! line in [`Policy::reason_to_leave`] and, if it rests on a new fact, a field of [`Condition`].

use std::time::Duration;

use tidemark_history::Revision;
use tidemark_mirror::ticks::{TICK, Ticks};
use tokio::time::Instant;

use crate::timing::{
    DEPARTURE_GAP, EVACUATION_PERIOD, LONGEST_DRAIN, MIN_SEND_ON_PAUSE, ROUND_AFTER_STARTUP,
    SHORTEST_REBALANCE_ROUND, STARTUP,
};

/// Fewer additional watchers than this are chance, and no burden.
const MIN_SURGE: usize = 50;

/// The facts about a cache that the decisions rest on.
#[derive(Clone, Copy)]
pub struct Condition {
    pub now: Instant,
    /// When compaction last overtook the cache, within the present history.
    pub window_lost: Option<Instant>,
    /// The revision after which the window holds every event. `None` while the cache is filling.
    pub floor: Option<Revision>,
    pub store_revision: Revision,
    /// Whether the cache has long been unable to prove that it is fresh.
    pub is_cut_off: bool,
}

/// What to do with a client that resumes a watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resume {
    Serve,
    /// Hold it for this long and then end its watch cleanly, so that it asks again at once.
    SendOn(Duration),
    /// Tell it to retry later. This cache would have no news for it.
    Refuse,
}

/// Why a watch should move to another cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// This cache has lost its window, but one that did not lag can still resume the watch.
    Evacuation,
    /// This cache hears nothing from the store.
    CutOff,
    /// This cache took in the clients of another one, which may be back by now, and empty.
    Rebalance,
}

/// The facts about one watch that the decisions rest on.
#[derive(Clone, Copy)]
pub struct Stay {
    /// When it got the view that it started from.
    pub began: Instant,
    /// How much of a round of rebalancing it stays for, from a half to one. `None` if it takes no
    /// bookmarks, since such a client may not expect to resume.
    pub share_of_round: Option<f32>,
}

/// Notices a surge of resumes, which shows that some other cache has lost its clients.
///
/// One round of reconnects after that cache is back spreads the fleet evenly. Nobody knows when
/// that is, so rounds come quickly at first and then ever more rarely. An outage is thus evened out
/// within half as long as it lasted.
///
/// A surge that fills a cache which has just started shows nothing about the others. It starts only
/// slow rounds, so that a fleet whose caches all restarted is not moved again while it recovers.
#[derive(Default)]
pub struct Policy {
    age: Ticks,
    /// Whether the cache had no watcher yet when the first client resumed. `None` before that.
    began_with_resume: Option<bool>,
    watchers: usize,
    resumes_in_this_tick: usize,
    /// The watchers gained through resumes since the last surge, less those lost.
    gained: usize,
    since_surge: Option<Ticks>,
}

impl Condition {
    pub fn resume(&self, revision: Revision) -> Resume {
        let is_lost = self.floor.is_none_or(|floor| revision < floor);
        match self.evacuation_pause() {
            // No cache is better placed to serve a revision that the store has not reached.
            Some(pause) if is_lost && revision <= self.store_revision => Resume::SendOn(pause),
            // A cache that is still filling has had no proof yet, and holds its clients instead.
            _ if self.is_cut_off && self.floor.is_some() => Resume::Refuse,
            _ => Resume::Serve,
        }
    }

    /// During an evacuation: how long to hold a client before sending it on. A balancer may bring
    /// it straight back, so the pause doubles each time, which gives it eight tries.
    pub fn evacuation_pause(&self) -> Option<Duration> {
        let elapsed = self.now - self.window_lost?;
        let left = EVACUATION_PERIOD.saturating_sub(elapsed);
        (!left.is_zero()).then(|| elapsed.max(MIN_SEND_ON_PAUSE).min(left))
    }
}

impl Policy {
    pub fn reason_to_leave(&self, condition: &Condition, stay: &Stay) -> Option<Reason> {
        let has_had_its_turn = (self.round().zip(stay.share_of_round))
            .is_some_and(|(round, share)| condition.now - stay.began >= round.mul_f32(share));
        if condition.window_lost >= Some(stay.began) {
            Some(Reason::Evacuation)
        } else if condition.is_cut_off {
            Some(Reason::CutOff)
        } else {
            has_had_its_turn.then_some(Reason::Rebalance)
        }
    }

    pub fn drain_time(&self) -> Duration {
        (DEPARTURE_GAP * self.watchers as u32).min(LONGEST_DRAIN)
    }

    /// `is_empty` says whether the cache has no watcher. It is asked only once.
    pub fn note_resume(&mut self, is_empty: impl FnOnce() -> bool) {
        self.began_with_resume.get_or_insert_with(is_empty);
        self.resumes_in_this_tick += 1;
    }

    pub fn tick(&mut self, watchers: usize) {
        let growth = watchers as isize - self.watchers as isize;
        let resumes = std::mem::take(&mut self.resumes_in_this_tick) as isize;
        self.gained = self.gained.saturating_add_signed(growth.min(resumes));
        self.watchers = watchers;
        self.since_surge = self.since_surge.map(|ticks| ticks + 1);
        self.age += 1;
        if self.gained >= MIN_SURGE.max(watchers / 5) {
            let is_return = self.age <= STARTUP && self.began_with_resume == Some(true);
            // A round lasts half as long as the surge is old.
            let head_start = if is_return {
                2 * ROUND_AFTER_STARTUP
            } else {
                0
            };
            (self.gained, self.since_surge) = (0, Some(head_start));
        }
    }

    /// The longest that a watcher should stay now, if there has been a surge.
    pub fn round(&self) -> Option<Duration> {
        let ticks = (self.since_surge? / 2).max(SHORTEST_REBALANCE_ROUND);
        Some(TICK.mul_f64(ticks as f64))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_mirror::ticks::seconds;

    use super::*;

    fn healthy() -> Condition {
        Condition {
            now: Instant::now(),
            window_lost: None,
            floor: Some(Revision(100)),
            store_revision: Revision(200),
            is_cut_off: false,
        }
    }

    fn tick(policy: &mut Policy, resumes: usize, watchers: usize) {
        let is_empty = policy.watchers == 0;
        (0..resumes).for_each(|_| policy.note_resume(|| is_empty));
        policy.tick(watchers);
    }

    #[test]
    fn a_client_that_keeps_coming_back_is_sent_on_a_few_times_and_no_more() {
        let mut condition = healthy();
        let began = condition.now;
        assert_eq!(condition.resume(Revision(50)), Resume::Serve);
        condition.window_lost = Some(began);
        assert_eq!(condition.resume(Revision(150)), Resume::Serve);
        let mut tries = 0;
        while let Resume::SendOn(pause) = condition.resume(Revision(50)) {
            condition.now += pause;
            tries += 1;
        }
        assert_eq!((tries, condition.now - began), (8, EVACUATION_PERIOD));
    }

    #[test]
    fn a_cut_off_cache_refuses_resumes_unless_it_is_still_filling() {
        let mut condition = healthy();
        condition.is_cut_off = true;
        assert_eq!(condition.resume(Revision(150)), Resume::Refuse);
        condition.floor = None;
        assert_eq!(condition.resume(Revision(150)), Resume::Serve);
    }

    #[test]
    fn an_evacuation_moves_only_the_watches_from_before_it() {
        let mut condition = healthy();
        let lost = *condition.window_lost.insert(condition.now);
        let reason = |began| {
            let share_of_round = None;
            let stay = Stay {
                began,
                share_of_round,
            };
            Policy::default().reason_to_leave(&condition, &stay)
        };
        assert_eq!(reason(lost), Some(Reason::Evacuation));
        assert_eq!(reason(lost + TICK), None);
    }

    #[test]
    fn neither_new_clients_nor_routine_reconnects_are_a_surge() {
        let mut policy = Policy::default();
        tick(&mut policy, 0, 3000);
        for step in 0..1000 {
            tick(&mut policy, 100, 2950 + step % 2 * 100);
        }
        assert_eq!(policy.round(), None);
    }

    #[test]
    fn a_fleet_that_returns_to_a_restarted_cache_is_not_moved_soon_but_a_later_surge_is() {
        let mut policy = Policy::default();
        (0..seconds(2)).for_each(|_| tick(&mut policy, 0, 0));
        (1..=30).for_each(|step| tick(&mut policy, 100, step * 100));
        assert_eq!(policy.round().unwrap().as_secs(), 180);
        (0..STARTUP).for_each(|_| tick(&mut policy, 0, 3000));
        tick(&mut policy, 1500, 4500);
        assert_eq!(policy.round(), Some(Duration::from_secs(20)));
    }

    #[test]
    fn displaced_clients_start_rounds_that_grow_longer() {
        let mut policy = Policy::default();
        tick(&mut policy, 0, 3000);
        (1..=10).for_each(|step| tick(&mut policy, 150, 3000 + step * 150));
        assert_eq!(policy.round(), Some(Duration::from_secs(20)));

        let mut condition = healthy();
        let began = condition.now;
        condition.now += Duration::from_secs(15);
        let reasons = [Some(0.5), Some(1.0), None].map(|share_of_round| {
            let stay = Stay {
                began,
                share_of_round,
            };
            policy.reason_to_leave(&condition, &stay)
        });
        assert_eq!(reasons, [Some(Reason::Rebalance), None, None]);

        (0..seconds(200)).for_each(|_| tick(&mut policy, 30, 4500));
        assert_eq!(policy.round().unwrap().as_secs(), 100);
    }
}
