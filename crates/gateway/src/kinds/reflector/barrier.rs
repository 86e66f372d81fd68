//! The barrier of one kind, for a cache that has only the Kubernetes API. It touches no socket and no clock.
//!
//! A read passes once the cache has all of the revision of a probe that was sent after the read
//! arrived. journal/api-only.md has the argument.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use super::mark::Mark;

/// While the position stands still, the oldest answers and ranges beyond this many are forgotten.
/// That can only delay a read.
const MAX_REMEMBERED: usize = 1024;
/// Only a later write proves that the store's latest revision is whole. Reads and lists wait this long for
/// one before they go by kube-apiserver's word.
pub const STANDSTILL: Duration = Duration::from_secs(1);
/// A first bookmark takes up to 2.3 s. Kubernetes 1.37 sends none at the revision of a watch's last change.
const BOOKMARK_OVERDUE: Duration = Duration::from_millis(2500);

pub struct Barrier {
    /// The cache has been given every change up to here.
    position: Mark,
    /// The number of the latest probe. They count from one.
    sent: u64,
    /// That of the latest read.
    wanted: Ticket,
    /// The highest number of a probe whose revision the cache has whole.
    reached: u64,
    /// The number and revision of each later probe that has been answered.
    answers: VecDeque<(u64, i64)>,
    /// Ranges without a change that begin beyond the position.
    quiet_ranges: VecDeque<(Mark, Mark)>,
    /// The latest mark at which another watch has had a bookmark that went no further.
    rests_at: Option<Mark>,
    /// The latest change that any watch has shown.
    latest_change: Mark,
    /// The latest position from which a server has refused to watch.
    refused: Option<i64>,
    is_stranded: bool,
    lags: bool,
    has_gone_back: bool,
    is_watching: bool,
    /// The store was no further than this when the long watch opened, if that is known yet.
    opened_by: Option<i64>,
    /// How often a process that vouched for the objects has been lost. The next may have another
    /// history or other defaults, under the same revisions. The lack of a first list counts too.
    doubts: Doubt,
    /// As many of those as a list has cleared.
    cleared: Doubt,
    /// The revision of the latest list, if that may lack a part of it. It vouches for no later revision.
    unsure: Option<i64>,
    /// The position at which the objects last came into doubt.
    trusted_until: Option<i64>,
    /// The latest [`crate::apiservers::Link::epoch`] that has been used.
    epoch: u64,
}

/// The doubts that a list clears if it begins now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doubt(u64);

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
    pub fn new(start: i64) -> Self {
        let position = Mark::whole(start);
        Self {
            position,
            sent: 0,
            wanted: Ticket(0),
            reached: 0,
            answers: VecDeque::new(),
            quiet_ranges: VecDeque::new(),
            latest_change: position,
            rests_at: None,
            refused: None,
            is_stranded: false,
            lags: false,
            has_gone_back: false,
            is_watching: false,
            opened_by: None,
            doubts: Doubt(1),
            cleared: Doubt(0),
            unsure: None,
            trusted_until: None,
            epoch: 0,
        }
    }

    pub fn position(&self) -> i64 {
        self.position.revision
    }

    /// Short watches start here, so that they count the changes of a revision that may not be whole.
    pub fn last_whole(&self) -> i64 {
        self.position.last_whole()
    }

    /// The latest revision whose objects may be served, unless they are in doubt.
    pub fn listable(&self) -> Option<i64> {
        self.is_trusted().then(|| self.last_whole())
    }

    pub fn awaits_first_list(&self) -> bool {
        self.cleared == Doubt(0) && self.trusted_until.is_none()
    }

    fn is_trusted(&self) -> bool {
        self.cleared == self.doubts && !self.has_gone_back
    }

    pub fn latest_ticket(&self) -> Ticket {
        self.wanted
    }

    pub fn has_passed(&self, ticket: Ticket) -> bool {
        ticket.0 <= self.reached && self.is_trusted()
    }

    /// A read has `waited` so far. If the store stands still, this asks for another probe, and in time
    /// settles for a bookmark or else a list.
    pub fn note_wait(&mut self, ticket: Ticket, waited: Duration) {
        if !self.stands_still(ticket) {
            return;
        }
        self.arrive();
        if waited >= STANDSTILL {
            self.believe_bookmark();
        }
        if waited >= BOOKMARK_OVERDUE && !self.is_behind() {
            self.list_if_stuck_in(self.position());
        }
    }

    /// Whether the read lacks only a later revision than the position, and the store has none.
    fn stands_still(&self, ticket: Ticket) -> bool {
        self.is_trusted()
            && self.answers.iter().any(|it| it.0 >= ticket.0)
            && self.answers.iter().all(|it| it.1 == self.position())
    }

    /// Takes the position for whole if kube-apiserver has sent a bookmark there, after the same changes.
    /// While the store stands still there is no better proof, and a forwarded list would rest on the same.
    fn believe_bookmark(&mut self) {
        if self.rests_at == Some(self.position) && !self.is_behind() {
            self.deliver(Mark::whole(self.position()));
        }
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
        let trust = (self.is_trusted(), self.doubt(), self.has_gone_back);
        (self.wanted, self.reached, trust)
    }

    /// Returns the doubts that a list at the position clears.
    pub fn open_watch(&mut self) -> Doubt {
        self.is_watching = true;
        self.doubts
    }

    pub fn lose_watch(&mut self) {
        (self.is_watching, self.opened_by) = (false, None);
        self.raise_doubt();
    }

    /// `revision` is that of a probe which was sent after the long watch had opened.
    pub fn note_opened_by(&mut self, revision: i64) {
        self.opened_by.get_or_insert(revision);
    }

    pub fn may_have_opened_in(&self, revision: i64) -> bool {
        self.opened_by.is_none_or(|it| revision <= it)
    }

    /// No read passes until a list that begins after this has cleared it.
    pub fn raise_doubt(&mut self) {
        if self.is_trusted() {
            self.trusted_until = Some(self.position());
        }
        self.doubts.0 += 1;
    }

    /// Calls for a list if probes are answered, and yet no watch has shown that `revision` is whole.
    pub fn list_if_stuck_in(&mut self, revision: i64) {
        let is_stuck = self.position() == revision && self.last_whole() < revision;
        if is_stuck && self.is_trusted() && !self.answers.is_empty() {
            self.raise_doubt();
        }
    }

    pub fn has_moved_in_doubt(&self) -> bool {
        !self.is_trusted() && self.trusted_until.is_some_and(|it| it < self.position())
    }

    /// Call it before a link of `epoch` is used.
    pub fn enter(&mut self, epoch: u64) {
        if epoch > self.epoch {
            self.epoch = epoch;
            self.raise_doubt();
        }
    }

    /// `None` unless a list is due. Without a watch, one would be in vain.
    pub fn doubt(&self) -> Option<Doubt> {
        (self.is_watching && self.cleared != self.doubts).then_some(self.doubts)
    }

    /// A list of all of `revision` has equalled the cache's objects.
    pub fn clear(&mut self, doubt: Doubt, revision: i64) {
        (self.cleared, self.unsure) = (doubt, None);
        self.deliver(Mark::whole(revision));
    }

    /// The same for a list that may lack a part of `revision`, which is the store's latest. It is due
    /// again as soon as the position has passed that.
    pub fn clear_for_now(&mut self, doubt: Doubt, revision: i64) {
        (self.cleared, self.unsure) = (doubt, Some(revision));
        self.deliver(Mark::whole(revision));
    }

    /// Takes back [`Self::clear_for_now`]. This is no new doubt, so a list of the same revision clears it.
    pub fn list_again(&mut self) {
        if let Some(revision) = self.unsure.take() {
            self.trusted_until = Some(revision);
            self.cleared.0 -= 1;
        }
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
            position: self.position(),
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

    /// The long watch has come as far as `mark`, and the cache has been given its news.
    pub fn deliver(&mut self, mark: Mark) {
        self.position = self.position.max(mark);
        self.settle();
    }

    /// A change has taken another watch to `mark`.
    pub fn note_change(&mut self, mark: Mark) {
        self.latest_change = self.latest_change.max(mark);
    }

    /// A bookmark has taken another watch from `after` to `through`.
    pub fn note_quiet(&mut self, after: Mark, through: Mark) {
        if after == through {
            self.rests_at = self.rests_at.max(Some(after));
        }
        remember(&mut self.quiet_ranges, (after, through));
        self.settle();
    }

    /// A server no longer knows what changed after `after`.
    pub fn note_refusal(&mut self, after: i64) {
        self.refused = self.refused.max(Some(after));
    }

    /// A read has waited in vain. If the position is too old for the servers that answer, no watch of theirs
    /// will ever show that the long one is behind.
    pub fn note_failed_read(&mut self, ticket: Ticket) {
        // It has waited only for a list, and moving the watch would call for another.
        if ticket.0 <= self.reached {
            return;
        }
        self.is_stranded = self.refused == Some(self.last_whole());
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
        if self.unsure.is_some_and(|it| it < self.position()) {
            self.list_again();
        }
        let reached = self.answers.iter().filter(|it| it.1 <= self.last_whole());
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
