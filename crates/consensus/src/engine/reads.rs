//! Read barriers: ReadIndex in one round trip from any member, with no clock and no disk.
//!
//! A barrier needs a majority to be still in this member's term *after it arrived*, and the
//! leader's commit index from then. The member asks for both itself and counts itself, so in a
//! cluster of three a follower needs only the leader's answer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering;

use tokio::sync::OwnedSemaphorePermit;

use super::Engine;
use crate::applier::Replier;
use crate::wire::{Probe, ProbeAnswer, frame};
use crate::{Error, MemberId};

/// Rounds unanswered at which new barriers wait for an answer, or a tick, to start the next.
const ROUNDS_IN_FLIGHT: u64 = 4;

struct Barrier {
    replier: Replier<()>,
    deadline: u64,
    _room: OwnedSemaphorePermit,
}

#[derive(Default)]
pub struct Reads {
    /// Barriers that no majority has confirmed yet, each with the first round that was sent after
    /// it arrived. That round or any later one can confirm it.
    unconfirmed: VecDeque<(u64, Barrier)>,
    /// Confirmed barriers in groups, each with the log index that must be applied before they pass.
    confirmed: VecDeque<(u64, Vec<Barrier>)>,
    /// The last round sent. Numbers are never reused, so a late answer confirms no newer barrier.
    round: u64,
    /// Whether to send a round even though every barrier has one.
    resend: bool,
    answers: Answers,
}

/// The latest answers, all given in one term under one membership.
#[derive(Default)]
struct Answers {
    term: u64,
    membership_index: u64,
    rounds: BTreeMap<MemberId, u64>,
    /// The round that the leader last answered, and its commit index then.
    leader: (u64, u64),
}

impl Reads {
    pub fn refuse_all(&mut self, error: Error) {
        self.refuse_unconfirmed(error);
        release(self.confirmed.drain(..).flat_map(|it| it.1), Err(error));
    }

    pub fn refuse_unconfirmed(&mut self, error: Error) {
        let barriers = self.unconfirmed.drain(..).map(|(_, barrier)| barrier);
        release(barriers, Err(error));
    }
}

fn release(barriers: impl IntoIterator<Item = Barrier>, outcome: Result<(), Error>) {
    for barrier in barriers {
        let _ = barrier.replier.send(outcome);
    }
}

impl<R: Send + 'static> Engine<R> {
    pub(super) fn queue_barrier(&mut self, replier: Replier<()>, room: OwnedSemaphorePermit) {
        let barrier = Barrier {
            replier,
            deadline: self.request_deadline(),
            _room: room,
        };
        match self.refusal() {
            Some(error) => release([barrier], Err(error)),
            None => self
                .reads
                .unconfirmed
                .push_back((self.reads.round + 1, barrier)),
        }
    }

    pub(super) fn answer_probe(&mut self, from: MemberId, Probe { term, round }: Probe) {
        if self.trust.is_trusted() && term == self.raft.term {
            let answer = ProbeAnswer {
                term,
                round,
                commit: self.leaders_commit(),
                membership_index: self.membership.index,
            };
            self.send(from, frame::Body::ProbeAnswer(answer));
        }
    }

    /// A new leader knows what is committed only once an entry of its own term is.
    fn leaders_commit(&self) -> Option<u64> {
        (self.is_leader() && self.raft.commit_to_current_term())
            .then_some(self.raft.raft_log.committed)
    }

    pub(super) fn handle_probe_answer(&mut self, from: MemberId, answer: ProbeAnswer) {
        let answers = &mut self.reads.answers;
        if answer.term != answers.term {
            return;
        }
        answers.rounds.insert(from, answer.round);
        if let Some(commit) = answer.commit {
            self.raft.raft_log.maybe_commit(commit, answer.term);
            // The leader's answer counts only if it has the same list of members. Otherwise this
            // member's majority might not be one.
            if answer.membership_index == answers.membership_index {
                answers.leader = (answer.round, commit);
            }
        }
    }

    pub(super) fn flush_reads(&mut self) {
        if !self.reads.unconfirmed.is_empty() {
            let (term, membership_index) = (self.raft.term, self.membership.index);
            if (self.reads.answers.term, self.reads.answers.membership_index)
                != (term, membership_index)
            {
                self.reads.answers = Answers {
                    term,
                    membership_index,
                    ..Answers::default()
                };
                self.reads.resend = true;
            }
            self.send_round();
            let round = self.confirmed_round();
            let Reads {
                unconfirmed,
                confirmed,
                answers,
                ..
            } = &mut self.reads;
            let count = unconfirmed.partition_point(|(first_round, _)| *first_round <= round);
            if count > 0 {
                confirmed.push_back((
                    answers.leader.1,
                    unconfirmed
                        .drain(..count)
                        .map(|(_, barrier)| barrier)
                        .collect(),
                ));
            }
        }
        let handed_over = (self.raft.raft_log.applied).min(self.raft.raft_log.persisted);
        while let Some((index, barriers)) = self
            .reads
            .confirmed
            .pop_front_if(|(index, _)| *index <= handed_over)
        {
            if index <= self.shared.applied.load(Ordering::Acquire) {
                release(barriers, Ok(()));
            } else {
                (self.applier).after_released(move || release(barriers, Ok(())));
            }
        }
    }

    fn send_round(&mut self) {
        let Some(leader) = self.leader().filter(|_| self.raft.commit_to_current_term()) else {
            return;
        };
        let reads = &self.reads;
        let has_newcomer = reads
            .unconfirmed
            .back()
            .is_some_and(|(first_round, _)| *first_round > reads.round);
        let oldest = reads
            .unconfirmed
            .front()
            .map_or(reads.round, |(first_round, _)| *first_round);
        let has_room = reads.round < oldest.max(self.confirmed_round() + 1) + ROUNDS_IN_FLIGHT - 1;
        if !(reads.resend || has_newcomer && has_room) {
            return;
        }
        self.reads.resend = false;
        self.reads.round += 1;
        let probe = Probe {
            term: self.raft.term,
            round: self.reads.round,
        };
        self.reads.answers.rounds.insert(self.id, probe.round);
        if let Some(commit) = self.leaders_commit() {
            self.reads.answers.leader = (probe.round, commit);
        }
        let pair = self
            .membership
            .voters()
            .filter(|voter| [self.id, leader].contains(voter));
        let leader_is_enough = pair.count() >= self.membership.majority();
        for voter in self
            .membership
            .voters()
            .filter(|voter| !leader_is_enough || *voter == leader)
        {
            self.send(voter, frame::Body::Probe(probe));
        }
    }

    /// The latest round answered by the leader and by a majority.
    fn confirmed_round(&self) -> u64 {
        let answers = &self.reads.answers;
        let mut rounds: Vec<_> = self
            .membership
            .voters()
            .map(|id| answers.rounds.get(&id).copied().unwrap_or(0))
            .collect();
        rounds.sort_unstable();
        rounds[rounds.len() - self.membership.majority()].min(answers.leader.0)
    }

    pub(super) fn tick_reads(&mut self) {
        let is_cut_off = self.is_cut_off();
        let is_due = |barrier: &Barrier| is_cut_off || barrier.deadline <= self.now;
        let reads = &mut self.reads;
        while let Some((_, barrier)) = reads
            .unconfirmed
            .pop_front_if(|(_, barrier)| is_due(barrier))
        {
            release([barrier], Err(Error::NoLeader));
        }
        while let Some((_, barriers)) = reads
            .confirmed
            .pop_front_if(|(_, barriers)| is_due(&barriers[0]))
        {
            release(barriers, Err(Error::Unknown));
        }
        reads.resend = !reads.unconfirmed.is_empty();
    }
}
