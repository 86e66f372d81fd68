//! Decides when the leader appends the commands that it has been offered, and who gets them first.
//!
//! A round of appends costs a member a sync, several packets and several wake-ups, however few commands
//! it holds. So while one round is under way, the next gathers. A write that finds none under way does
//! not wait.
//!
//! A commit needs only a majority. So while rounds are frequent and quick, the other followers are
//! *reserves*: they get a round once it is committed. A round that is overdue
//! goes to all. Raft is safe however long messages are held back. journal/rounds.md has the figures.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::MemberId;

/// A round of this many commands costs little beside the commands themselves.
const FULL_ROUND: usize = 16;
/// After a round has needed a reserve, this many go to all. So a member that stalls again and again
/// delays at most one round in this many.
const ROUNDS_AFTER_A_STALL: u32 = 1_000;

#[derive(Default)]
pub struct Rounds {
    /// The last index of each round that is not committed, and when it began.
    under_way: VecDeque<(u64, Instant)>,
    /// Whether a command has met a round under way since the last tick.
    is_busy: bool,
    reserves: Vec<MemberId>,
    /// Set from when a round is overdue until it is committed.
    is_overdue: bool,
    /// Later rounds have gone to all followers at once, and so show which are the quickest.
    last_withheld_index: u64,
    rounds_without_reserves: u32,
}

impl Rounds {
    /// Until when the `waiting` commands should wait, if at all. It is at most `longest` after the last
    /// round began, so distant members still have many rounds under way.
    pub fn wait_until(
        &mut self,
        waiting: usize,
        longest: Duration,
        now: Instant,
    ) -> Option<Instant> {
        let until = self.under_way.back()?.1 + longest;
        self.is_busy = true;
        (waiting < FULL_ROUND && now < until).then_some(until)
    }

    pub fn begin(&mut self, last_index: u64, now: Instant) {
        self.under_way.push_back((last_index, now));
        if !self.reserves.is_empty() {
            self.last_withheld_index = last_index;
        }
    }

    /// Whether `follower` is to get only committed entries for now.
    pub fn is_reserve(&self, follower: MemberId) -> bool {
        !self.is_overdue && self.reserves.contains(&follower)
    }

    /// Calls on the reserves if a round has taken `longest`. Otherwise returns when that will be.
    pub fn check_overdue(&mut self, longest: Duration, now: Instant) -> Option<Instant> {
        let due = self.under_way.front()?.1 + longest;
        if self.reserves.is_empty() {
            return None;
        }
        self.is_overdue |= due <= now;
        (!self.is_overdue).then_some(due)
    }

    /// Sends the next rounds to all. That finds a reserve which has become the quicker follower.
    pub fn forget_reserves(&mut self) {
        self.is_busy = false;
        if !self.is_overdue {
            self.reserves.clear();
        }
    }

    /// `lacking` gives the voters, `leader` included, that have not synced an index.
    pub fn note_committed(
        &mut self,
        committed: u64,
        leader: MemberId,
        lacking: impl Fn(u64) -> Vec<MemberId>,
        is_quick: impl Fn(Instant) -> bool,
    ) {
        while let Some((index, began)) = self.under_way.pop_front_if(|it| it.0 <= committed) {
            self.rounds_without_reserves = self.rounds_without_reserves.saturating_sub(1);
            if std::mem::take(&mut self.is_overdue) {
                if lacking(index).iter().any(|it| !self.reserves.contains(it)) {
                    self.rounds_without_reserves = ROUNDS_AFTER_A_STALL;
                }
                self.reserves.clear();
            } else if self.reserves.is_empty()
                && self.is_busy
                && self.rounds_without_reserves == 0
                && index > self.last_withheld_index
                && is_quick(began)
            {
                let unneeded = Some(lacking(index)).filter(|it| !it.contains(&leader));
                self.reserves = unneeded.unwrap_or_default();
                if !self.reserves.is_empty() {
                    tracing::trace!(reserves = ?self.reserves, "holding followers in reserve");
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONGEST: Duration = Duration::from_millis(2);

    #[test]
    fn commands_wait_only_for_a_round_that_is_under_way_and_not_for_long() {
        let (mut rounds, now) = (Rounds::default(), Instant::now());
        assert_eq!(rounds.wait_until(1, LONGEST, now), None);
        rounds.begin(7, now);
        rounds.note_committed(6, 1, |_| vec![], |_| true);
        assert_eq!(rounds.wait_until(1, LONGEST, now), Some(now + LONGEST));
        assert_eq!(rounds.wait_until(FULL_ROUND, LONGEST, now), None);
        assert_eq!(rounds.wait_until(1, LONGEST, now + LONGEST), None);
        assert_eq!(rounds.wait_until(1, Duration::ZERO, now), None);
        rounds.note_committed(7, 1, |_| vec![], |_| true);
        assert_eq!(rounds.wait_until(1, LONGEST, now), None);
    }

    #[test]
    fn the_follower_that_a_quick_round_did_without_is_a_reserve_until_another_member_stalls() {
        let (mut rounds, mut index, now) = (Rounds::default(), 0, Instant::now());
        // Member 1 leads. Returns the reserves afterwards.
        let mut play = |is_busy: bool, takes: Duration, lacking: MemberId| {
            index += 1;
            rounds.begin(index, now);
            if is_busy {
                rounds.wait_until(1, LONGEST, now);
            }
            rounds.check_overdue(LONGEST, now + takes);
            assert!(takes < LONGEST || !(1..=3).any(|it| rounds.is_reserve(it)));
            rounds.note_committed(index, 1, |_| vec![lacking], |_| takes < LONGEST);
            rounds.reserves.first().copied()
        };
        assert_eq!(play(false, Duration::ZERO, 3), None);
        assert_eq!(play(true, LONGEST, 3), None);
        assert_eq!(play(true, Duration::ZERO, 1), None);
        assert_eq!(play(true, Duration::ZERO, 3), Some(3));
        // The reserve was no quicker than the others, so calling on it sooner would gain nothing.
        assert_eq!(play(true, LONGEST, 3), None);
        assert_eq!(play(true, Duration::ZERO, 2), Some(2));
        assert_eq!(play(true, LONGEST, 3), None);
        let without = (0..).take_while(|_| play(true, Duration::ZERO, 2).is_none());
        assert_eq!(without.count() as u32, ROUNDS_AFTER_A_STALL - 1);
    }
}
