//! Commands on their way from this member to the log.
//!
//! The commands of one turn share an entry, which is offered to the leader of one term only. Once
//! an entry of a later term is committed, any that has not appeared never will, so its commands can
//! be sent again without being applied twice.
//!
//! Every entry costs each member packets, wake-ups and a share of a sync. So while several of this
//! member's entries are under way, new commands gather for a moment.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::rounds::Rounds;
use super::{Engine, Readiness};
use crate::applier::Replier;
use crate::config::ELECTION_TICKS;
use crate::membership::random_id;
use crate::wire::{Entry, frame};
use crate::{Error, Patience, commands};

/// An entry grows to this size, or to that of a single command.
const ENTRY_BYTES: usize = 256 << 10;
/// With this many entries under way, the next waits for one of them to be committed.
const ENTRIES_UNDER_WAY: usize = 4;
/// But it waits no longer than this after the last, since the others may be slow or lost.
const GATHERING: Duration = Duration::from_millis(2);
/// About ten minutes with the default election timeout. There has to be a limit, because an entry
/// that is lost on its way to a leader who stays is never heard of again.
const LONG_PATIENCE_TICKS: u64 = 700 * ELECTION_TICKS;

struct Proposal<R> {
    command: Bytes,
    patience: Patience,
    replier: Replier<R>,
    deadline: u64,
    _room: OwnedSemaphorePermit,
}

struct Sent<R> {
    term: u64,
    at: Instant,
    proposals: Vec<Proposal<R>>,
}

pub struct Proposals<R> {
    /// Proposals that are certainly in no log that could be committed, and so are safe to send.
    unsent: VecDeque<Proposal<R>>,
    /// Entries that were offered to a leader, by sequence number. Their terms rise in the same
    /// order.
    sent: BTreeMap<u64, Sent<R>>,
    next_sequence: u64,
    /// Set while commands gather, or a round may become overdue. The engine must take a turn then.
    pub wake_at: Option<Instant>,
    /// On the leader: entries to append, which wait for the next round.
    offered: VecDeque<Offered>,
    pub rounds: Rounds,
    /// The last term in which this member has logged its [`Config::term_command`](crate::Config::term_command).
    opened_term: u64,
}

struct Offered {
    entry: Entry,
    commands: usize,
    /// The tick at which its proposer gives up.
    deadline: u64,
}

impl<R> Default for Proposals<R> {
    fn default() -> Self {
        Self {
            unsent: VecDeque::new(),
            sent: BTreeMap::new(),
            next_sequence: 0,
            wake_at: None,
            offered: VecDeque::new(),
            rounds: Rounds::default(),
            opened_term: 0,
        }
    }
}

impl<R> Proposals<R> {
    pub fn has_sent(&self) -> bool {
        !self.sent.is_empty()
    }

    /// Gives up on everything sent, because a snapshot hides whether it was applied.
    pub fn abandon_sent(&mut self) {
        std::mem::take(&mut self.sent)
            .into_values()
            .for_each(|sent| fail(sent.proposals, Error::Unknown));
    }

    pub fn refuse_unsent(&mut self, error: Error) {
        fail(self.unsent.drain(..), error);
    }

    /// When the commands that are gathering have to be sent, unless that time has come.
    fn gathering_until(&self) -> Option<Instant> {
        let (_, last) = self.sent.last_key_value()?;
        let is_gathering = !self.unsent.is_empty() && self.sent.len() >= ENTRIES_UNDER_WAY;
        Some(last.at + GATHERING).filter(|until| is_gathering && *until > Instant::now())
    }

    fn next_entry(&mut self) -> Vec<Proposal<R>> {
        let (mut proposals, mut bytes) = (Vec::new(), 0);
        // The commands of an entry are given up together.
        let patience = self.unsent.front().map(|first| first.patience);
        while let Some(next) = self.unsent.pop_front_if(|next| {
            Some(next.patience) == patience
                && (bytes == 0 || bytes + next.command.len() <= ENTRY_BYTES)
        }) {
            bytes += next.command.len() + 1;
            proposals.push(next);
        }
        proposals
    }
}

fn fail<R>(proposals: impl IntoIterator<Item = Proposal<R>>, error: Error) {
    proposals
        .into_iter()
        .for_each(|proposal| drop(proposal.replier.send(Err(error))));
}

impl<R: Send + 'static> Engine<R> {
    pub(super) fn queue_proposal(
        &mut self,
        command: Bytes,
        patience: Patience,
        replier: Replier<R>,
        room: OwnedSemaphorePermit,
    ) {
        match self.refusal() {
            Some(error) => drop(replier.send(Err(error))),
            None => {
                let deadline = self.request_deadline();
                self.proposals.unsent.push_back(Proposal {
                    command,
                    patience,
                    replier,
                    deadline,
                    _room: room,
                });
            }
        }
    }

    /// Why no new request can be taken now.
    pub(super) fn refusal(&self) -> Option<Error> {
        if self.stop_by.is_some() {
            Some(Error::Stopped)
        } else if self.readiness != Readiness::Serving {
            Some(Error::Recovering)
        } else {
            self.is_cut_off().then_some(Error::NoLeader)
        }
    }

    /// On the leader: until when everything that has been proposed waits for the next round.
    fn round_waits_until(&mut self, own_commands: usize) -> Option<Instant> {
        let Proposals {
            offered, rounds, ..
        } = &mut self.proposals;
        let commands = own_commands + offered.iter().map(|it| it.commands).sum::<usize>();
        let longest = self.shared.config.commit_delay;
        (commands > 0).then(|| rounds.wait_until(commands, longest, Instant::now()))?
    }

    fn append_offered(&mut self) {
        let term = self.raft.term;
        if let Some(command) = self.shared.config.term_command
            && std::mem::replace(&mut self.proposals.opened_term, term) != term
        {
            let command = command(random_id(&mut self.random));
            self.append(Entry::with_commands(0, 0, vec![command]));
        }
        let Proposals {
            offered, rounds, ..
        } = &mut self.proposals;
        offered.retain(|offered| offered.entry.term == self.raft.term);
        if offered.is_empty() {
            return;
        }
        let mut entries = Vec::from_iter(offered.drain(..).map(|offered| offered.entry.into()));
        assert!(
            self.raft.append_entry(&mut entries),
            "the library has no limit set"
        );
        rounds.begin(self.raft.raft_log.last_index(), Instant::now());
    }

    pub(super) fn handle_forwarded(&mut self, entry: Entry) {
        if self.is_leader() && entry.term == self.raft.term {
            self.proposals.offered.push_back(Offered {
                commands: commands::count(entry.data.clone()),
                deadline: self.request_deadline(),
                entry,
            });
        }
    }

    pub(super) fn flush_proposals(&mut self) {
        if !self.is_leader() {
            self.proposals.rounds = Rounds::default();
            return self.send_proposals();
        }
        let (longest, now) = (self.shared.config.commit_delay, Instant::now());
        let (progress, rounds) = (self.raft.prs(), &mut self.proposals.rounds);
        let lacking = |index| {
            let lacks = |id: &_| progress.get(*id).is_none_or(|its| its.matched < index);
            self.membership.voters().filter(lacks).collect()
        };
        let is_quick = |began| now < began + longest;
        rounds.note_committed(self.raft.raft_log.committed, self.id, lacking, is_quick);
        if self.raft.lead_transferee.is_some() {
            rounds.forget_reserves();
        }
        self.send_proposals();
        let due = self.proposals.rounds.check_overdue(longest, now);
        self.proposals.wake_at = self.proposals.wake_at.into_iter().chain(due).min();
    }

    fn send_proposals(&mut self) {
        let term = self.raft.term;
        let leader_has_room = self.is_leader()
            && self.raft.lead_transferee.is_none()
            && !self.is_backlogged()
            && !self.must_renew_membership()
            // A voter that is being removed must not help to commit a later write. Recovery does
            // not ask removed members, so it would not notice that the others lack that write.
            && !self.is_losing_voter();
        self.proposals.wake_at = self.proposals.gathering_until();
        let own_commands = match self.proposals.wake_at {
            Some(_) => 0,
            None => self.proposals.unsent.len(),
        };
        if leader_has_room && let Some(until) = self.round_waits_until(own_commands) {
            self.proposals.wake_at = Some(self.proposals.wake_at.map_or(until, |it| it.min(until)));
            return;
        }
        while self.proposals.wake_at.is_none()
            && !self.proposals.unsent.is_empty()
            && let Some(leader) = self
                .leader()
                .filter(|leader| leader_has_room || self.can_send(*leader))
        {
            let proposals = self.proposals.next_entry();
            let sequence = self.proposals.next_sequence;
            self.proposals.next_sequence += 1;
            let commands = proposals
                .iter()
                .map(|proposal| proposal.command.clone())
                .collect();
            let entry = Entry {
                term,
                ..Entry::with_commands(self.incarnation, sequence, commands)
            };
            self.proposals.sent.insert(
                sequence,
                Sent {
                    term,
                    at: Instant::now(),
                    proposals,
                },
            );
            if leader_has_room {
                self.handle_forwarded(entry);
            } else {
                self.send(leader, frame::Body::Forward(entry));
            }
        }
        if leader_has_room {
            self.append_offered();
        }
    }

    /// Takes note of a committed entry, and returns who waits for its replies.
    pub(super) fn settle_proposals(&mut self, entry: &Entry) -> (Vec<Replier<R>>, Patience) {
        let Proposals { sent, unsent, .. } = &mut self.proposals;
        while let Some(dropped) = sent
            .first_entry()
            .filter(|oldest| oldest.get().term < entry.term)
        {
            unsent.extend(dropped.remove().proposals);
        }
        let ours = entry
            .sequence_from(self.incarnation)
            .and_then(|sequence| sent.remove(&sequence));
        let Some(ours) = ours else {
            return (Vec::new(), Patience::Usual);
        };
        self.shared
            .metrics
            .commit_seconds
            .observe(ours.at.elapsed().as_secs_f64());
        let patience = ours.proposals[0].patience;
        let repliers = ours.proposals.into_iter().map(|proposal| proposal.replier);
        (repliers.collect(), patience)
    }

    pub(super) fn tick_proposals(&mut self) {
        self.proposals.rounds.forget_reserves();
        let (now, is_cut_off) = (self.now, self.is_cut_off());
        let unsent_error = if self.is_leader() {
            Error::Overloaded
        } else {
            Error::NoLeader
        };
        let Proposals {
            unsent,
            sent,
            offered,
            ..
        } = &mut self.proposals;
        let is_due = |proposal: &Proposal<R>| is_cut_off || proposal.deadline <= now;
        let (due, waiting): (VecDeque<_>, _) = unsent.drain(..).partition(is_due);
        *unsent = waiting;
        fail(due, unsent_error);
        let is_given_up = |proposal: &Proposal<R>| match proposal.patience {
            Patience::Usual => is_due(proposal),
            Patience::Long => proposal.deadline + LONG_PATIENCE_TICKS <= now,
        };
        for (_, due) in sent.extract_if(.., |_, sent| sent.proposals.iter().any(is_given_up)) {
            fail(due.proposals, Error::Unknown);
        }
        offered.retain(|offered| offered.deadline > now);
    }
}
