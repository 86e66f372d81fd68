//! Decides whether a resume is served or sent on, and whether a watch should leave now.
//!
//! It reads no clock and no mirror. A new reason to move a watcher is a variant of [`Reason`], a
//! line in [`Policy::reason_to_leave`] and, if it rests on a new fact, a field of [`Condition`].

use std::time::Duration;

use tidemark_history::Revision;
use tokio::time::Instant;

use super::surge::Surges;
use crate::timing::{DEPARTURE_GAP, EVACUATION_PERIOD, LONGEST_DRAIN, MIN_SEND_ON_PAUSE};

/// The facts about a cache that the decisions rest on.
#[derive(Clone, Copy)]
pub struct Condition {
    pub now: Instant,
    /// When compaction last overtook the cache, within the present history.
    pub window_lost: Option<Instant>,
    /// Whether it was lost to a change of the collections, so that no other cache has kept its own.
    pub is_lost_everywhere: bool,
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

/// What the decisions remember.
#[derive(Default)]
pub struct Policy {
    watchers: usize,
    pub surges: Surges,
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
        let elapsed = self.now - self.window_lost.filter(|_| !self.is_lost_everywhere)?;
        let left = EVACUATION_PERIOD.saturating_sub(elapsed);
        (!left.is_zero()).then(|| elapsed.max(MIN_SEND_ON_PAUSE).min(left))
    }
}

impl Policy {
    pub fn reason_to_leave(&self, condition: &Condition, stay: &Stay) -> Option<Reason> {
        let has_had_its_turn = (self.surges.round(condition.now).zip(stay.share_of_round))
            .is_some_and(|(round, share)| round.is_over_for(stay.began, share, condition.now));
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

    pub fn tick(&mut self, now: Instant, watchers: usize) {
        self.watchers = watchers;
        self.surges.tick(now, watchers);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_mirror::ticks::TICK;

    use super::*;

    fn healthy() -> Condition {
        Condition {
            now: Instant::now(),
            window_lost: None,
            is_lost_everywhere: false,
            floor: Some(Revision(100)),
            store_revision: Revision(200),
            is_cut_off: false,
        }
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
    fn a_surge_moves_the_watches_that_take_bookmarks_each_after_its_share_of_a_round() {
        let (mut policy, mut condition) = (Policy::default(), healthy());
        let began = condition.now;
        let mut pass = |seconds, resumes, watchers| {
            for _ in 0..seconds {
                condition.now += Duration::from_secs(1);
                (0..resumes).for_each(|connection| policy.surges.note_resume(connection));
                policy.tick(condition.now, watchers);
            }
            [Some(0.5), Some(1.0), None].map(|share_of_round| {
                let stay = Stay {
                    began,
                    share_of_round,
                };
                policy.reason_to_leave(&condition, &stay)
            })
        };
        // Neither new clients nor routine reconnects are a surge.
        pass(60, 0, 2000);
        assert_eq!(pass(60, 0, 3000), [None; 3]);
        assert_eq!(pass(600, 100, 3000), [None; 3]);

        assert_eq!(pass(1, 1500, 4500), [None; 3]);
        assert_eq!(pass(15, 0, 4500), [Some(Reason::Rebalance), None, None]);
        assert_eq!(pass(1, 0, 3100), [None; 3]);
    }
}
