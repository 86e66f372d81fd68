//! Decides when the leader appends the commands that it has been offered.
//!
//! A round of appends costs every member a sync, several packets and several wake-ups, however few
//! commands it holds. So while one round is under way, the next gathers. A write that finds none under
//! way does not wait. journal/write-cost.md has the figures, and what longer waits would gain.

use std::time::Duration;

use tokio::time::Instant;

/// A round of this many commands costs little beside the commands themselves.
const FULL_ROUND: usize = 16;

#[derive(Default)]
pub struct Rounds {
    /// The last index of the latest round and when it began, until it is committed.
    under_way: Option<(u64, Instant)>,
}

impl Rounds {
    /// Until when the `waiting` commands should wait, if at all. It is at most `longest` after the last
    /// round began, so distant members still have many rounds under way.
    pub fn wait_until(&self, waiting: usize, longest: Duration, now: Instant) -> Option<Instant> {
        let until = self.under_way?.1 + longest;
        (waiting < FULL_ROUND && now < until).then_some(until)
    }

    pub fn begin(&mut self, last_index: u64, now: Instant) {
        self.under_way = Some((last_index, now));
    }

    pub fn note_committed(&mut self, index: u64) {
        self.under_way.take_if(|(last, _)| *last <= index);
    }
}

#[test]
fn commands_wait_only_for_a_round_that_is_under_way_and_not_for_long() {
    let (mut rounds, now, longest) = (Rounds::default(), Instant::now(), Duration::from_millis(2));
    assert_eq!(rounds.wait_until(1, longest, now), None);
    rounds.begin(7, now);
    rounds.note_committed(6);
    assert_eq!(rounds.wait_until(1, longest, now), Some(now + longest));
    assert_eq!(rounds.wait_until(FULL_ROUND, longest, now), None);
    assert_eq!(rounds.wait_until(1, longest, now + longest), None);
    assert_eq!(rounds.wait_until(1, Duration::ZERO, now), None);
    rounds.note_committed(7);
    assert_eq!(rounds.wait_until(1, longest, now), None);
}
