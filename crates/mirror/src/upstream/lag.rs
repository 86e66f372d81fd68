//! Decides when the feed asks its member for progress, and when it leaves for another member.

use std::time::Duration;

use tidemark_history::Revision;
use tokio::time::Instant;

use super::retry::doubled;
use crate::timing::{PROGRESS_RETRY, SUSPECT_DIVISOR, TRICKLE_FACTOR};

#[derive(Clone, Copy, Debug)]
enum State {
    /// The feed has every revision that a probe has shown.
    Level,
    /// A probe has shown `owed`, and the member has not delivered it.
    Behind {
        owed: Revision,
        since: Instant,
        last_heard: Instant,
        ask_at: Instant,
    },
}

/// What the feed should do next. An update from the member ends any wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    WaitForProbe,
    WaitUntil(Instant),
    AskForProgress,
    /// The member has taken too long to reach this revision.
    Leave(Revision),
}

/// How the feed's member is keeping up. It reads no clock.
pub struct Lag {
    state: State,
    /// Every change up to here has arrived.
    pub position: Revision,
    /// Grows with each member that is left, and is reset once the feed is level again.
    pub patience: Duration,
    first_patience: Duration,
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
            round_trip: Duration::ZERO,
        }
    }

    /// `probed` is the store's latest known revision. A suspect member lost the latest probe to another.
    pub fn step(&mut self, now: Instant, probed: Revision, is_suspect: bool) -> Step {
        match &mut self.state {
            State::Level if probed <= self.position => Step::WaitForProbe,
            State::Level => {
                self.state = State::Behind {
                    owed: probed,
                    since: now,
                    last_heard: now,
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
            } => {
                let divisor = if is_suspect { SUSPECT_DIVISOR } else { 1 };
                let is_silent = now - *last_heard > self.patience / divisor + self.round_trip;
                if is_silent || now - *since > (self.patience + self.round_trip) * TRICKLE_FACTOR {
                    self.patience = doubled(self.patience);
                    return Step::Leave(*owed);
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
    pub fn deliver(&mut self, through: Revision) {
        self.position = through;
        if !matches!(self.state, State::Behind { owed, .. } if owed > through) {
            (self.state, self.patience) = (State::Level, self.first_patience);
        }
    }

    /// Whether it has given up on a member since it was last level.
    pub fn has_left_a_member(&self) -> bool {
        self.patience > self.first_patience
    }

    /// A new watch owes nothing yet.
    pub fn reopen(&mut self) {
        self.state = State::Level;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::FEED_SILENCE;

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
                    lag.deliver(lag.position + 1);
                    lag.listen(now);
                }
                Step::AskForProgress => {}
                Step::Leave(_) => return now - began,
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
    fn each_member_gets_longer_than_the_last_until_one_catches_up() {
        let mut lag = Lag::new(Revision(1), FEED_SILENCE);
        let kept = [(); 3].map(|()| time_until_left(&mut lag, false, false).as_millis());
        assert_eq!(kept, [320, 620, 1220]);
        lag.deliver(Revision(1000));
        assert_eq!(lag.patience, FEED_SILENCE);
        let step = lag.step(Instant::now(), Revision(1000), true);
        assert_eq!(step, Step::WaitForProbe);
    }
}
