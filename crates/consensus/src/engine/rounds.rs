//! Decides when the leader appends the commands that it has been offered, and who gets them first.
//!
//! A round of appends costs a member a sync, several packets and several wake-ups, however few commands
//! it holds. So while one round is under way, the next gathers. A write that finds none under way does
//! not wait.
//!
//! A commit needs only a majority. So while rounds are frequent and quick, the other followers are
//! *spares*: they get a round once it is committed, and sync many rounds at once. A round that is overdue
//! goes to all. Raft is safe however long messages are held back. journal/rounds.md has the figures.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::MemberId;

/// A round of this many commands costs little beside the commands themselves.
const FULL_ROUND: usize = 16;
/// After a round has needed a spare, this many go to all. So a member that stalls again and again
/// delays at most one round in this many.
const ROUNDS_AFTER_A_STALL: u32 = 1_000;

#[derive(Default)]
pub struct Rounds {
    /// The last index of each round that is not committed, and when it began.
    under_way: VecDeque<(u64, Instant)>,
    /// Whether a command has met a round under way since the last tick.
    is_busy: bool,
    spares: Vec<MemberId>,
    /// Set from when a round is overdue until it is committed.
    is_overdue: bool,
    /// Later rounds have gone to all followers at once, and so show which are the quickest.
    last_spared_index: u64,
    rounds_without_spares: u32,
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
        (waiting < knob!("FULL", FULL_ROUND) && now < until).then_some(until)
    }

    pub fn begin(&mut self, last_index: u64, now: Instant) {
        self.under_way.push_back((last_index, now));
        if !self.spares.is_empty() {
            self.last_spared_index = last_index;
        }
    }

    /// Whether `follower` is to get only committed entries for now.
    pub fn is_spare(&self, follower: MemberId) -> bool {
        !self.is_overdue && self.spares.contains(&follower)
    }

    /// Calls on the spares if a round has taken `longest`. Otherwise returns when that will be.
    pub fn check_overdue(&mut self, longest: Duration, now: Instant) -> Option<Instant> {
        let due = self.under_way.front()?.1 + longest;
        if self.spares.is_empty() {
            return None;
        }
        self.is_overdue |= due <= now;
        (!self.is_overdue).then_some(due)
    }

    /// Sends the next rounds to all. That finds a spare which has become the quicker follower.
    pub fn forget_spares(&mut self) {
        self.is_busy = false;
        if !self.is_overdue {
            self.spares.clear();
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
            self.rounds_without_spares = self.rounds_without_spares.saturating_sub(1);
            if std::mem::take(&mut self.is_overdue) {
                if lacking(index).iter().any(|it| !self.spares.contains(it)) {
                    self.rounds_without_spares = knob!("PAUSE", ROUNDS_AFTER_A_STALL as usize) as u32;
                }
                self.spares.clear();
            } else if self.spares.is_empty()
                && self.is_busy
                && knob!("SPARE", 1) == 1
                && self.rounds_without_spares == 0
                && index > self.last_spared_index
                && is_quick(began)
            {
                let unneeded = Some(lacking(index)).filter(|it| !it.contains(&leader));
                self.spares = unneeded.unwrap_or_default();
            }
        }
    }
}
