//! Decides when the feed asks its member for progress, and when it leaves for another member.
//!
//! A move loses whatever is on its way, so it makes a cache that is short of bandwidth or processor time
//! fall further behind. So time in which the cache did not run counts against no member, and once no
//! other member has helped, the next move waits long.

use std::time::Duration;

use tidemark_history::Revision;
use tokio::time::Instant;

use super::retry::doubled;
use crate::timing::{
    LONGEST_TRICKLE, PROGRESS_RETRY, SECOND_TRICKLE_FACTOR, SUSPECT_DIVISOR, TIMER_SLACK,
    TRICKLE_FACTOR,
};

#[derive(Clone, Copy, Debug)]
enum State {
    /// The feed has every revision that a probe has shown.
    Level,
    /// A probe has shown `owed`, and the member has not delivered it.
    Behind {
        owed: Revision,
        shown: Instant,
        /// The same, and later by the time for which this process has not run since.
        since: Instant,
        last_heard: Instant,
        /// For how long nothing has arrived, in all.
        idle: Duration,
        ask_at: Instant,
    },
}

/// What the feed should do next. An update from the member ends any wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    WaitForProbe,
    WaitUntil(Instant),
    AskForProgress,
    /// The member has taken too long to reach `owed`. A slow one kept delivering meanwhile.
    Leave {
        owed: Revision,
        is_slow: bool,
    },
}

/// How the feed's member is keeping up. It reads no clock.
pub struct Lag {
    state: State,
    /// Every change up to here has arrived.
    pub position: Revision,
    /// Grows with each member that is left, and is reset once the feed has caught up.
    pub patience: Duration,
    first_patience: Duration,
    /// When it first left a member that was delivering, unless it has caught up since.
    pub slow_since: Option<Instant>,
    /// Whether the feed would catch up in another way if it were opened again. It is then left
    /// whoever is to blame.
    pub has_better_way: bool,
    /// Whether there is another member that has not been left as slow since then.
    pub has_alternative: bool,
    /// What the link adds to each wait.
    pub round_trip: Duration,
}

impl Lag {
    /// `silence` is how long the first member may stay silent about a revision that it owes.
    pub fn new(position: Revision, silence: Duration) -> Self {
        Self {
            state: State::Level,
            position,
            patience: silence,
            first_patience: silence,
            slow_since: None,
            has_better_way: false,
            has_alternative: false,
            round_trip: Duration::ZERO,
        }
    }

    /// `probed` is the store's latest known revision. A suspect member lost the latest probe to another.
    pub fn step(&mut self, now: Instant, probed: Revision, is_suspect: bool) -> Step {
        match &mut self.state {
            State::Level if probed <= self.position => {
                self.note_caught_up();
                Step::WaitForProbe
            }
            State::Level => {
                self.state = State::Behind {
                    owed: probed,
                    shown: now,
                    since: now,
                    last_heard: now,
                    idle: Duration::ZERO,
                    ask_at: now + PROGRESS_RETRY,
                };
                Step::AskForProgress
            }
            State::Behind { ask_at, .. } if now < *ask_at => Step::WaitUntil(*ask_at),
            State::Behind {
                owed,
                since,
                last_heard,
                ask_at,
                shown,
                idle,
            } => {
                let own_delay = (now - *ask_at).saturating_sub(TIMER_SLACK);
                *since += own_delay;
                *last_heard = now.min(*last_heard + own_delay);
                let is_first_wait = self.patience == self.first_patience;
                // On a bad link of our own, any member may lose a probe.
                let is_suspect = is_suspect && is_first_wait && self.slow_since.is_none();
                let divisor = if is_suspect { SUSPECT_DIVISOR } else { 1 };
                if now - *last_heard > PROGRESS_RETRY {
                    *idle += PROGRESS_RETRY;
                }
                // A thin link is always busy. etcd sends a watch that is behind in bursts.
                let is_busy = 2 * *idle < now - *since;
                let since = if self.has_better_way { shown } else { since };
                let is_link_full = is_busy && !self.has_better_way;
                let factor =
                    match is_link_full && self.slow_since.is_some() && !self.has_alternative {
                        true => SECOND_TRICKLE_FACTOR,
                        false => TRICKLE_FACTOR,
                    };
                let allowed = match self.has_alternative && is_first_wait {
                    true => LONGEST_TRICKLE.min(self.patience * factor),
                    false => self.patience * factor,
                };
                let is_silent = now - *last_heard > self.patience / divisor + self.round_trip;
                if is_silent || now - *since > allowed + self.round_trip * factor {
                    self.slow_since = self.slow_since.or((!is_silent).then_some(now));
                    // One member's thin link says nothing about the next one's.
                    if is_silent || !is_link_full || !self.has_alternative {
                        self.patience = doubled(self.patience);
                    }
                    return Step::Leave {
                        owed: *owed,
                        is_slow: !is_silent && !self.has_better_way,
                    };
                }
                *ask_at = now + PROGRESS_RETRY;
                Step::AskForProgress
            }
        }
    }

    /// The member's silence counts from no earlier than this: it sent something, or the feed was busy.
    pub fn listen(&mut self, since: Instant) {
        if let State::Behind { last_heard, .. } = &mut self.state {
            *last_heard = since.max(*last_heard);
        }
    }

    /// The member has delivered everything up to `through`.
    pub fn deliver(&mut self, through: Revision, now: Instant) {
        self.position = through;
        match self.state {
            State::Behind { owed, .. } if owed > through => return,
            // The store has gone on meanwhile, so the feed may be as far behind as it was.
            State::Behind { shown, .. } if now - shown > self.first_patience + self.round_trip => {}
            _ => self.note_caught_up(),
        }
        self.state = State::Level;
    }

    fn note_caught_up(&mut self) {
        (self.patience, self.slow_since) = (self.first_patience, None);
    }

    /// Whether it has given up on a member since it last caught up.
    pub fn has_left_a_member(&self) -> bool {
        self.patience > self.first_patience || self.slow_since.is_some()
    }

    /// A new watch owes nothing yet.
    pub fn reopen(&mut self) {
        self.state = State::Level;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::{BULK_SILENCE, FEED_SILENCE};

    /// How long a member that owes revision 1000 is kept, if `trickle` says whether it delivers a little.
    fn time_until_left(lag: &mut Lag, is_suspect: bool, trickle: bool) -> Duration {
        let began = Instant::now();
        let mut now = began;
        lag.reopen();
        loop {
            match lag.step(now, Revision(1000), is_suspect) {
                Step::WaitForProbe => panic!("it is behind"),
                Step::WaitUntil(later) => now = later,
                Step::AskForProgress if trickle => {
                    lag.deliver(lag.position + 1, now);
                    lag.listen(now);
                }
                Step::AskForProgress => {}
                Step::Leave { .. } => return now - began,
            }
        }
    }

    #[test]
    fn a_suspect_member_is_left_first_then_a_silent_one_then_one_that_trickles() {
        let kept = |is_suspect, trickle| {
            time_until_left(
                &mut Lag::new(Revision(1), FEED_SILENCE),
                is_suspect,
                trickle,
            )
            .as_millis()
        };
        assert_eq!(kept(true, false), 60);
        assert_eq!(kept(false, false), 320);
        assert_eq!(kept(false, true), 1520);
    }

    #[test]
    fn slow_members_are_left_before_reads_fail_for_as_long_as_another_may_be_quick() {
        for (silence, expected) in [(FEED_SILENCE, 1520), (BULK_SILENCE, 2520)] {
            let mut lag = Lag::new(Revision(1), silence);
            lag.has_alternative = true;
            let kept = [(); 4].map(|()| time_until_left(&mut lag, false, true).as_millis());
            assert_eq!(kept, [expected; 4]);
        }
    }

    /// How often a feed moves in a minute, in which it gets half of the store's revisions. Each of its
    /// timers is `late`.
    fn moves_of_a_slow_cache(late: Duration) -> usize {
        let (mut lag, began) = (Lag::new(Revision(0), FEED_SILENCE), Instant::now());
        let (mut now, mut moves) = (began + PROGRESS_RETRY, 0);
        while now - began < Duration::from_secs(60) {
            let written = (now - began).as_millis() as i64;
            match lag.step(now, Revision(written), true) {
                Step::WaitForProbe => panic!("it is behind"),
                Step::WaitUntil(later) => now = later + late,
                Step::AskForProgress => {
                    lag.deliver(Revision(written / 2), now);
                    lag.listen(now);
                }
                Step::Leave { .. } => {
                    moves += 1;
                    lag.reopen();
                }
            }
        }
        moves
    }

    #[test]
    fn a_cache_with_a_thin_link_tries_one_other_member_and_a_starved_one_none() {
        assert_eq!(moves_of_a_slow_cache(Duration::ZERO), 1);
        assert_eq!(moves_of_a_slow_cache(Duration::from_millis(900)), 0);
    }

    #[test]
    fn each_member_gets_longer_than_the_last_until_one_catches_up() {
        let mut lag = Lag::new(Revision(1), FEED_SILENCE);
        let kept = [(); 3].map(|()| time_until_left(&mut lag, false, false).as_millis());
        assert_eq!(kept, [320, 620, 1220]);
        lag.deliver(Revision(1000), Instant::now());
        assert_eq!(lag.patience, FEED_SILENCE);
        let step = lag.step(Instant::now(), Revision(1000), true);
        assert_eq!(step, Step::WaitForProbe);
    }
}
