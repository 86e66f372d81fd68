//! When to campaign, and which Raft messages a member may act on.

use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, ProgressState, StateRole};
use rand::RngExt;

use super::Engine;
use crate::config::ELECTION_TICKS;
use crate::wire::{Position, RaftMessage};
use crate::{ChangeError, MemberId};

/// A leader steps down after one to two such periods without hearing from a majority.
pub const CHECK_QUORUM_TICKS: usize = 20;
/// A follower refuses votes for this long after hearing its leader. Shorter than the election
/// timeout, so that the first to time out finds the others willing.
const LOYALTY_TICKS: usize = ELECTION_TICKS as usize - 3;
/// Members campaign in turn, this far apart, which makes a split vote rare.
const STAGGER_TICKS: usize = 2;

#[derive(Default)]
pub struct Election {
    /// The leader or candidate that this member gives a whole election timeout. If there is none,
    /// it campaigns soon.
    awaited: Option<MemberId>,
    /// The leader that this member last followed. It is presumed dead, so the order of campaigns
    /// leaves it out.
    last_leader: MemberId,
    /// Terms entered as a candidate since the last leader. Each doubles the wait, up to a limit,
    /// so that an election completes even on slow disks.
    attempts: u32,
    attempted_term: u64,
    pub had_leader_at: u64,
    pub last_led_term: u64,
}

impl<R: Send + 'static> Engine<R> {
    pub(super) fn tick_election(&mut self) {
        self.raft.tick();
        if let Some(leader) = self.leader() {
            self.election.had_leader_at = self.now;
            self.election.last_leader = leader;
            self.election.attempts = 0;
        }
        if self.is_leader() {
            self.election.awaited = Some(self.id);
            // A snapshot that a stalled disk holds up stops the appends before the log's own limit does.
            let is_blocked = self.is_backlogged() && self.writes.has_stalled(self.now);
            if is_blocked || self.writes.is_disk_backlogged() || self.is_stalled() {
                self.hand_over();
            }
            return;
        }
        if self.raft.state == StateRole::Candidate {
            if std::mem::replace(&mut self.election.attempted_term, self.raft.term)
                != self.raft.term
            {
                self.election.attempts += 1;
            }
            if !self.writes.is_idle() {
                // A candidate's requests for votes leave only once its own vote is durable, so the
                // wait for answers has not begun.
                self.raft.election_elapsed = 0;
            }
        }
        if self.raft.election_elapsed >= 2 * ELECTION_TICKS as usize {
            // A member that cannot campaign would otherwise believe in its leader for ever.
            self.raft.leader_id = INVALID_ID;
        }
        if self.may_campaign() && self.raft.election_elapsed >= self.patience() {
            self.raft.election_elapsed = 0;
            self.election.awaited = None;
            self.step_local(MessageType::MsgHup, self.id);
        }
    }

    /// The Raft library asserts that the winner of an election has synced its log. A sole voter
    /// wins at once, so it must wait for its disk before it campaigns.
    fn may_campaign(&self) -> bool {
        self.trust.is_trusted()
            && self.raft.promotable()
            && self.writes.is_idle()
            && self.stop_by.is_none()
    }

    /// Whether a campaign now would win at once, with entries that are not synced. The member must
    /// then leave its campaign to the timer, which waits for the disk.
    fn would_win_unsynced(&self) -> bool {
        let log = &self.raft.raft_log;
        self.membership.voters().eq([self.id]) && log.persisted < log.last_index()
    }

    fn patience(&mut self) -> usize {
        let rivals = self
            .membership
            .voters()
            .filter(|voter| *voter != self.election.last_leader);
        let turn = STAGGER_TICKS * rivals.take_while(|voter| *voter != self.id).count();
        let wait = match (self.election.awaited, self.raft.state) {
            (_, StateRole::Candidate) => 2 << self.election.attempts.min(5),
            (Some(_), _) => ELECTION_TICKS as usize,
            (None, _) => 1,
        };
        // A member that is well should win, if it can.
        let deference = self
            .health
            .sickness()
            .map_or(0, |_| ELECTION_TICKS as usize);
        wait + turn + deference + self.random.random_range(0..2)
    }

    /// Shortens the wait for a leader whose process seems gone. If that is wrong, the others still
    /// hear it and refuse their pre-votes.
    pub(super) fn suspect(&mut self, peer: MemberId) {
        if self.leader() == Some(peer) && self.election.awaited.take().is_some() {
            self.raft.election_elapsed = 0;
        }
    }

    /// Goes on as if the leader were known to be dead.
    pub(super) fn abandon_leader(&mut self) {
        self.raft.become_follower(self.raft.term, INVALID_ID);
        self.election.awaited = None;
    }

    /// Asks the most advanced live voter to take over. Returns whether there is one.
    pub(super) fn hand_over(&mut self) -> bool {
        let successor = self.successor();
        if let Some(successor) = successor.filter(|_| self.raft.lead_transferee.is_none()) {
            self.step_local(MessageType::MsgTransferLeader, successor);
        }
        successor.is_some()
    }

    pub(super) fn hand_over_to(&mut self, successor: MemberId) -> Result<(), ChangeError> {
        let member = self
            .membership
            .member(successor)
            .ok_or(ChangeError::NotFound(successor))?;
        if !self.is_leader() {
            return Err(ChangeError::Refused(
                "this member is not the leader".to_owned(),
            ));
        } else if !member.votes() || !self.is_healthy(successor) {
            return Err(ChangeError::Refused(
                "only a healthy voter can lead".to_owned(),
            ));
        }
        self.step_local(MessageType::MsgTransferLeader, successor);
        Ok(())
    }

    pub(super) fn successor(&self) -> Option<MemberId> {
        let candidates = self
            .membership
            .voters()
            .filter(|voter| *voter != self.id && self.is_healthy(*voter));
        candidates.max_by_key(|voter| self.raft.prs().get(*voter).map(|progress| progress.matched))
    }

    /// Has this leader elected again in the next term. A member that recovers while a voter is
    /// absent needs a leader of a new term.
    pub(super) fn renew_term(&mut self) {
        let term = self.raft.term;
        self.raft.become_follower(term, INVALID_ID);
        if self.would_win_unsynced() {
            self.election.awaited = None;
        } else {
            self.raft.campaign(raft::CAMPAIGN_TRANSFER);
        }
    }

    pub(super) fn step_local(&mut self, msg_type: MessageType, from: MemberId) {
        self.step(Message {
            msg_type,
            from,
            ..Message::default()
        });
    }

    fn step(&mut self, message: Message) {
        self.raft
            .step(message)
            .expect("only proposals are refused, and they do not come this way");
    }

    pub(super) fn handle_raft(&mut self, from: MemberId, message: RaftMessage) {
        use MessageType::*;
        let Some(promises) = self.trust.promises() else {
            return;
        };
        let Some(mut message) = message.into_library(from, self.id) else {
            return;
        };
        let (kind, term) = (message.msg_type, message.term);
        match kind {
            MsgRequestPreVote | MsgRequestVote => {
                let log = Position {
                    term: message.log_term,
                    index: message.index,
                };
                let covers_promises = self.trust.is_trusted() || log >= promises.position();
                if term <= promises.term || !covers_promises {
                    return self.tell_of_later_term(&message);
                }
                self.prepare_to_vote(&message);
            }
            // The library would count a late grant from an earlier campaign.
            MsgRequestPreVoteResponse if !message.reject && term != self.raft.term + 1 => return,
            MsgTimeoutNow if !self.trust.is_trusted() || self.stop_by.is_some() => return,
            MsgAppend | MsgHeartbeat | MsgSnapshot
                if term < promises.term && self.raft.term < promises.term =>
            {
                return;
            }
            MsgAppend | MsgHeartbeat | MsgSnapshot if self.health.is_deposed(from, term) => return,
            MsgAppendResponse if message.reject && term == self.raft.term => {
                self.prepare_for_rejection(&message)
            }
            MsgAppend if !message.entries.is_empty() && self.is_backlogged() => return,
            _ => {}
        }
        if matches!(kind, MsgTimeoutNow | MsgRequestPreVoteResponse) {
            // Before a campaign, the library scans unapplied entries and misses changes of members.
            self.store_new_entries();
            self.apply_committed();
        }
        if kind == MsgTimeoutNow && self.would_win_unsynced() {
            return self.suspect(from);
        }
        let invited_index = message.index;
        if kind == MsgSnapshot {
            // This message only invites the follower to fetch a snapshot. The library is shown a
            // heartbeat in its place, since it is a sign of life from the leader.
            message.msg_type = MsgHeartbeat;
        }
        if self.is_removed() {
            return;
        }
        let only_commits = self.only_commits(&message);
        self.step(message);
        if only_commits {
            (self.raft.msgs)
                .pop_if(|answer| answer.msg_type == MsgAppendResponse && !answer.reject);
        }

        if term != self.raft.term {
            return;
        }
        match kind {
            MsgAppend | MsgHeartbeat => {
                self.election.awaited = Some(from);
                if self.is_refilling && self.comparison.copied_from == 0 {
                    self.comparison.copied_from = from;
                }
            }
            MsgSnapshot => {
                self.election.awaited = Some(from);
                self.accept_snapshot_invitation(from, invited_index);
            }
            MsgRequestVote if self.raft.vote == from => self.election.awaited = Some(from),
            MsgAppendResponse => self.repair_progress(from),
            _ => {}
        }
    }

    /// Whether `message` only says that more of this member's log is committed. The entries have been
    /// acknowledged before, and doing it again would wake the leader for nothing. If that answer was
    /// lost, the leader asks again after its next heartbeat, and then has no news of commits.
    fn only_commits(&self, message: &Message) -> bool {
        let log = &self.raft.raft_log;
        message.msg_type == MessageType::MsgAppend
            && message.entries.is_empty()
            && self.readiness == super::Readiness::Serving
            && (message.term, message.from) == (self.raft.term, self.raft.leader_id)
            && message.index == log.last_index()
            && message.commit.min(message.index) > log.committed
    }

    /// Tells the sender of an ignored pre-vote about this member's term. The sender may be the only
    /// member that can campaign, and would otherwise ask for a term that is already used for ever.
    fn tell_of_later_term(&mut self, request: &Message) {
        if request.msg_type == MessageType::MsgRequestPreVote && request.term <= self.raft.term {
            self.raft.msgs.push(Message {
                msg_type: MessageType::MsgRequestPreVoteResponse,
                to: request.from,
                term: self.raft.term,
                reject: true,
                ..Message::default()
            });
        }
    }

    fn prepare_to_vote(&mut self, request: &Message) {
        let leader_is_quiet =
            self.election.awaited.is_none() || self.raft.election_elapsed >= LOYALTY_TICKS;
        if !self.is_leader() && leader_is_quiet && request.term > self.raft.term {
            self.raft.leader_id = INVALID_ID;
        }
        // Recovery relies on this: nobody stands for a term until a majority has reached the last.
        let candidates_term = request.term - 1;
        if request.msg_type == MessageType::MsgRequestPreVote && candidates_term > self.raft.term {
            self.raft.become_follower(candidates_term, INVALID_ID);
        }
    }

    /// A rejection that arrives late can make the library probe below what the follower is known to
    /// hold. It would never move on from there, so this puts it back.
    fn repair_progress(&mut self, follower: MemberId) {
        if let Some(progress) = self.raft.mut_prs().get_mut(follower) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    /// Forgets what a peer's previous incarnation acknowledged, because its disk may have lost
    /// that. Unsent messages that rely on those acknowledgements are dropped too.
    pub(super) fn forget_progress(&mut self, follower: MemberId) {
        self.raft.msgs.retain(|message| message.to != follower);
        self.writes.drop_held_for(follower);
        let next_index = self.raft.raft_log.last_index() + 1;
        if let Some(progress) = self.raft.mut_prs().get_mut(follower) {
            progress.matched = 0;
            progress.state = ProgressState::Probe;
            progress.become_probe();
            progress.next_idx = next_index;
        }
    }
}
