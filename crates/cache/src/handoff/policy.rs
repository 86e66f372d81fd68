//! Decides whether a resume is served or sent on, and whether a watch should leave now.
//!
//! It reads no clock and no mirror. A new reason to move a watcher is a variant of [`Reason`], a
//! line in [`Condition::reason_to_leave`] and, if it rests on a new fact, a field of [`Condition`].

use std::time::Duration;

use tidemark_history::Revision;
use tokio::time::Instant;

use crate::timing::{EVACUATION_PERIOD, LONGEST_UNCHECKED_WAIT, MIN_SEND_ON_PAUSE, WAIT_FOR_PROOF};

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
    pub feed_lag: Duration,
    /// Whether a balancer checks its health, and so brings it clients only for want of a better cache.
    pub is_checked: bool,
}

/// What to do with a client that resumes a watch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resume {
    Serve,
    /// Hold it for this long and then end its watch cleanly, so that it asks again at once.
    SendOn(Duration),
    /// This cache has no news for it. Keep its watch open and empty until there is, or for this long.
    Wait(Duration),
}

/// Why a watch should move to another cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// This cache has lost its window, but one that did not lag can still resume the watch.
    Evacuation,
    /// This cache hears nothing from the store.
    CutOff,
}

impl Condition {
    pub fn resume(&self, revision: Revision) -> Resume {
        let is_lost = self.floor.is_none_or(|floor| revision < floor);
        match self.evacuation_pause() {
            // No cache is better placed to serve a revision that the store has not reached.
            Some(pause) if is_lost && revision <= self.store_revision => Resume::SendOn(pause),
            // A cache that is still filling has had no proof yet, and holds its clients instead.
            _ if self.is_cut_off && self.floor.is_some() => Resume::Wait(self.wait_for_proof()),
            _ => Resume::Serve,
        }
    }

    /// Without health checks a client may have come back by chance, so its first tries follow quickly.
    fn wait_for_proof(&self) -> Duration {
        match self.is_checked {
            true => WAIT_FOR_PROOF,
            false => LONGEST_UNCHECKED_WAIT.min(self.feed_lag / 6),
        }
    }

    pub fn reason_to_leave(&self, began: Instant) -> Option<Reason> {
        if self.window_lost >= Some(began) {
            Some(Reason::Evacuation)
        } else {
            self.is_cut_off.then_some(Reason::CutOff)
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
            feed_lag: Duration::ZERO,
            is_checked: false,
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
    fn a_cut_off_cache_lets_resumes_wait_unless_it_is_still_filling() {
        let mut condition = healthy();
        condition.is_cut_off = true;
        for (is_checked, lag, wait) in [(false, 12, 2), (false, 600, 10), (true, 12, 15)] {
            (condition.is_checked, condition.feed_lag) = (is_checked, Duration::from_secs(lag));
            let expected = Resume::Wait(Duration::from_secs(wait));
            assert_eq!(condition.resume(Revision(150)), expected);
        }
        condition.floor = None;
        assert_eq!(condition.resume(Revision(150)), Resume::Serve);
    }

    #[test]
    fn an_evacuation_moves_only_the_watches_from_before_it() {
        let mut condition = healthy();
        let lost = *condition.window_lost.insert(condition.now);
        let reason = |began| condition.reason_to_leave(began);
        assert_eq!(reason(lost), Some(Reason::Evacuation));
        assert_eq!(reason(lost + TICK), None);
    }
}
