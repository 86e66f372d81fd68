//! The barrier of one kind, for a cache that has only the Kubernetes API. It touches no socket and no clock.
//!
//! A read passes once the position has reached the revision of a probe that was sent after the read
//! arrived. journal/api-only.md has the argument.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

/// While the position stands still, the oldest answers and ranges beyond this many are forgotten.
/// That can only delay a read.
const MAX_REMEMBERED: usize = 1024;

pub struct Barrier {
    /// The cache has been given every change up to this revision.
    position: i64,
    /// The number of the latest probe. They count from one.
    sent: u64,
    /// That of the latest read.
    wanted: Ticket,
    /// The highest number of a probe whose revision the position has reached.
    reached: u64,
    /// The number and revision of each later probe that has been answered.
    answers: VecDeque<(u64, i64)>,
    /// Ranges without a change that begin beyond the position.
    quiet_ranges: VecDeque<(i64, i64)>,
    /// The latest change that any watch has shown.
    latest_change: i64,
    /// The latest position from which a server has refused to watch.
    refused: Option<i64>,
    is_stranded: bool,
    lags: bool,
    has_gone_back: bool,
    /// The long watch has lost its server. The next may have another history or other defaults,
    /// under the same revisions.
    is_suspended: bool,
}

/// The number of the first probe that can let a read pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// A probe that is under way.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    /// It can let reads pass whose tickets are no later than this.
    pub serves: Ticket,
    pub position: i64,
}

impl Barrier {
    pub fn new(position: i64) -> Self {
        Self {
            position,
            sent: 0,
            wanted: Ticket(0),
            reached: 0,
            answers: VecDeque::new(),
            quiet_ranges: VecDeque::new(),
            latest_change: position,
            refused: None,
            is_stranded: false,
            lags: false,
            has_gone_back: false,
            is_suspended: false,
        }
    }

    pub fn position(&self) -> i64 {
        self.position
    }

    pub fn latest_ticket(&self) -> Ticket {
        self.wanted
    }

    pub fn has_passed(&self, ticket: Ticket) -> bool {
        ticket.0 <= self.reached && !self.has_gone_back && !self.is_suspended
    }

    /// Whether a read has arrived since the latest probe was sent.
    pub fn needs_probe(&self) -> bool {
        self.wanted.0 > self.sent
    }

    /// Whether another watch has shown a change that the long one has yet to bring.
    pub fn is_behind(&self) -> bool {
        self.latest_change > self.position
    }

    /// Whether the store has turned out to be at an earlier revision than it once was, as after a restore.
    pub fn has_gone_back(&self) -> bool {
        self.has_gone_back
    }

    /// Changes whenever a read may have passed, or needs another probe.
    pub fn summary(&self) -> impl PartialEq + use<> {
        (
            self.wanted,
            self.reached,
            self.has_gone_back,
            self.is_suspended,
        )
    }

    /// No read passes while it is suspended.
    pub fn set_suspended(&mut self, is_suspended: bool) {
        self.is_suspended = is_suspended;
    }

    pub fn arrive(&mut self) -> Ticket {
        self.wanted = Ticket(self.sent + 1);
        self.wanted
    }

    /// Call it before the request leaves.
    pub fn send_probe(&mut self) -> Probe {
        self.sent += 1;
        Probe {
            serves: Ticket(self.sent),
            position: self.position,
        }
    }

    /// Takes only what an answer says of the history, and lets no read pass. `position` is from before
    /// the request left.
    pub fn check_history(&mut self, position: i64, revision: i64) {
        self.has_gone_back |= revision < position;
    }

    /// A custom kind must be known to have kept its definition until the probe was sent.
    pub fn take_answer(&mut self, probe: Probe, revision: i64) {
        self.check_history(probe.position, revision);
        remember(&mut self.answers, (probe.serves.0, revision));
        self.settle();
    }

    /// The long watch has brought a change or a bookmark at `revision`, and the cache has been given it.
    pub fn deliver(&mut self, revision: i64) {
        self.position = self.position.max(revision);
        self.settle();
    }

    /// Another watch has shown a change at `revision`.
    pub fn note_change(&mut self, revision: i64) {
        self.latest_change = self.latest_change.max(revision);
    }

    /// Another watch has shown that nothing changed after `after` and up to `through`.
    pub fn note_quiet(&mut self, after: i64, through: i64) {
        remember(&mut self.quiet_ranges, (after, through));
        self.settle();
    }

    /// A server no longer knows what changed after `after`.
    pub fn note_refusal(&mut self, after: i64) {
        self.refused = self.refused.max(Some(after));
    }

    /// A read has waited in vain. If the position is too old for the servers that answer, no watch of theirs
    /// will ever show that the long one is behind.
    pub fn note_failed_read(&mut self) {
        self.is_stranded = self.refused == Some(self.position);
        self.lags = self.is_behind() && !self.answers.is_empty();
    }

    /// Whether a read has failed since the last call, for lack of changes that another watch has shown.
    pub fn take_lag(&mut self) -> bool {
        std::mem::take(&mut self.lags)
    }

    /// Whether a read has failed at a position that servers refuse, since the last call.
    pub fn take_stranding(&mut self) -> bool {
        std::mem::take(&mut self.is_stranded)
    }

    fn settle(&mut self) {
        while let Some(index) = (self.quiet_ranges.iter()).position(|it| it.0 <= self.position) {
            let (_, through) = self.quiet_ranges.remove(index).expect("it was found");
            self.position = self.position.max(through);
        }
        let reached = self.answers.iter().filter(|it| it.1 <= self.position);
        self.reached = reached.fold(self.reached, |highest, it| highest.max(it.0));
        self.answers.retain(|it| it.0 > self.reached);
    }
}

fn remember<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == MAX_REMEMBERED {
        queue.pop_front();
    }
    queue.push_back(item);
}
