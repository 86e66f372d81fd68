//! Measures how long a kind has kept its readers waiting. Nothing here touches a socket or a clock.

use std::collections::VecDeque;

use tidemark_history::Revision;
use tokio::time::Instant;

use super::{LONG_PATIENCE, PATIENCE};

/// How a kind stands at one tick.
#[derive(Clone, Copy)]
pub struct Progress {
    /// How far the cache has the store's events.
    pub stored: Revision,
    /// How far the kind's readers can have them.
    pub served: Revision,
    /// Whether a reader has asked for the kind's objects, and it has none to serve.
    pub lacks_state: bool,
}

#[derive(Default)]
pub struct Lag {
    /// When the store stood at each revision that has yet to be served, oldest first.
    unserved: VecDeque<(Instant, Revision)>,
    lacks_state_since: Option<Instant>,
}

impl Lag {
    /// Since when the kind has been stalled, if it is: so late that its reads are refused. A shorter lag
    /// says nothing about the cache, since each garbage collection of a large kube-apiserver causes one.
    pub fn step(&mut self, now: Instant, progress: Progress) -> Option<Instant> {
        if (self.unserved.back()).is_none_or(|(_, last)| *last < progress.stored) {
            self.unserved.push_back((now, progress.stored));
        }
        (self.unserved).retain(|(_, revision)| *revision > progress.served);
        self.lacks_state_since =
            (progress.lacks_state).then(|| self.lacks_state_since.unwrap_or(now));
        let changes_due = self.unserved.front().map(|(at, _)| *at + PATIENCE);
        let state_due = self.lacks_state_since.map(|at| at + LONG_PATIENCE);
        let due = changes_due.into_iter().chain(state_due).min();
        due.filter(|due| *due < now)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The seconds of one minute in which a kind is stalled, if the store writes one revision in each.
    fn stalled_seconds(served: fn(i64) -> i64, lacks_state: fn(i64) -> bool) -> Vec<i64> {
        let (mut lag, start) = (Lag::default(), Instant::now());
        let is_stalled = |&second: &i64| {
            let progress = Progress {
                stored: Revision(second),
                served: Revision(served(second)),
                lacks_state: lacks_state(second),
            };
            let now = start + Duration::from_secs(second as u64);
            lag.step(now, progress).is_some()
        };
        (0..60).filter(is_stalled).collect()
    }

    #[test]
    fn a_kind_that_moves_too_slowly_is_stalled_until_it_catches_up() {
        let crawl = |second| if second < 40 { second / 2 } else { second };
        assert_eq!(stalled_seconds(crawl, |_| false), Vec::from_iter(23..40));
        assert_eq!(stalled_seconds(|second| second - 9, |_| false), [0; 0]);
    }

    #[test]
    fn a_kind_whose_state_is_awaited_for_long_is_stalled() {
        let stalled = stalled_seconds(|second| second, |second| (5..45).contains(&second));
        assert_eq!(stalled, Vec::from_iter(31..45));
    }
}
