//! A member's life in the cluster: earning trust after a start, catching up, and stopping cleanly.

use raft::INVALID_ID;

use super::{Engine, Event, Exit, HEARTBEAT_TICKS};
use crate::Error;
use crate::applier::Job;
use crate::config::ELECTION_TICKS;
use crate::recovery::{Poll, Trust};
use crate::wire::{Position, Promises, frame};

/// If a round took no longer than this, few writes arrived during it, and the member may serve.
const LAST_ROUND_TICKS: u64 = 2;
/// After this many rounds the member serves anyway, because a slow member is more use than none.
const MAX_ROUNDS: u32 = 8;

/// Writes go on while a member catches up. If it took clients too early, they would wait for the
/// whole backlog. So it catches up in rounds, each to where the leader's log ended when that round
/// began, and serves after a short one.
#[derive(Clone, Copy, PartialEq)]
pub enum Readiness {
    Behind { rounds: u32 },
    Fetching(CatchUpRound),
    Applying(CatchUpRound),
    Serving,
}

#[derive(Clone, Copy, PartialEq)]
pub struct CatchUpRound {
    /// The number of rounds before this one.
    rounds: u32,
    /// The leader's last index when it began.
    goal: u64,
    began_at: u64,
}

impl<R: Send + 'static> Engine<R> {
    /// Trusts the disk without asking anyone. That is safe only because this process has just
    /// founded a new history on it.
    pub fn trust_disk(&mut self) {
        self.claim_generation();
        self.trust = Trust::Bounded(Promises {
            term: self.raft.term,
            log: Some(self.last_position()),
        });
    }

    /// Leaves Raft and takes no more requests, until a new poll has ended.
    pub(super) fn distrust(&mut self, reason: String) {
        self.raft.become_follower(self.raft.term, INVALID_ID);
        self.trust = Trust::Waiting(reason);
        self.is_waiting_for_disk = false;
        self.readiness = Readiness::Behind { rounds: 0 };
        for peer in Vec::from_iter(self.peers.keys().copied()) {
            self.forget_progress(peer);
        }
        self.proposals.refuse_unsent(Error::Recovering);
        self.reads.refuse_unconfirmed(Error::Recovering);
        self.reports_due = true;
    }

    /// Returns whether this member has only now found that it must be refilled.
    pub(super) fn note_empty_disk(&mut self) -> bool {
        let is_empty = self.raft.raft_log.last_index() == 0
            && self.membership.history != 0
            && self.trust.promises().is_none();
        is_empty && !std::mem::replace(&mut self.is_refilling, true)
    }

    pub(super) fn reconsider_trust(&mut self) {
        if self.is_removed() {
            return self.linger();
        }
        if let Some(objection) = self.objection() {
            self.trust = Trust::Waiting(objection);
            return;
        }
        if self.trust.is_trusted() || self.is_left_behind {
            return;
        }
        // Once it has taken a term or an entry, only that mark shows that the disk was empty.
        if self.is_refilling && !self.changes.is_saved_as_blank {
            return;
        }
        let outsiders = self.hear_outsiders();
        let own = self.report();
        let peers = self
            .peers
            .values()
            .filter(|peer| peer.is_compatible)
            .filter_map(|peer| peer.report.as_ref())
            // A member that knows that it was removed is left out. No future leader need hold its
            // log, so a bound taken from that log might never be reached.
            .filter(|report| report.is_member());
        let reports = peers
            .chain([&own])
            .map(|report| (report.id, report))
            .collect();
        let waited = self.now >= self.incarnated_at + ELECTION_TICKS;
        let poll = Poll {
            me: self.id,
            membership: &self.membership,
            reports,
            waited,
            generation: self.generations.own,
            excused: &self.changes.excused,
        };
        let has_just_claimed =
            self.generations.own != 0 && self.now <= self.generations.claimed_at + HEARTBEAT_TICKS;
        let bound = outsiders.and_then(|()| poll.conclude());
        let bound = bound.and_then(|it| self.check_order_to_lead_alone().map(|()| it));
        match (bound, self.trust.promises()) {
            (Ok(_), _) if self.generations.own == 0 => {
                self.claim_generation();
                self.reconsider_trust();
            }
            // Every bound that a poll gives is safe, so a lower one may replace an earlier one.
            // That matters when the log that gave the earlier bound has been lost since.
            (Ok(promises), earlier)
                if earlier.is_none_or(|earlier| promises.position() < earlier.position()) =>
            {
                self.trust = Trust::Bounded(promises);
                self.reports_due = true;
                // Only a term that some member has really reached may be adopted. The promised term
                // can be one higher.
                let reached = self.peers.values().filter(|peer| peer.is_compatible);
                let reached = reached
                    .filter_map(|peer| Some(peer.report.as_ref()?.term))
                    .max()
                    .unwrap_or(0);
                let needs_new_leader = promises.position()
                    == Position {
                        term: promises.term,
                        index: 0,
                    };
                let term = if needs_new_leader {
                    reached
                } else {
                    promises.term
                };
                if term > self.raft.term {
                    self.raft.become_follower(term, INVALID_ID);
                }
            }
            // Members normally answer within a tick or two, which is not worth a warning.
            (Err(reason), None) if waited && !has_just_claimed => {
                // The poll takes such a member for gone, and would suggest an overrule.
                let restored =
                    (self.recent_reports()).find_map(|it| self.check_not_restored(it).err());
                self.trust = Trust::Waiting(restored.unwrap_or(reason))
            }
            _ => {}
        }
    }

    pub(super) fn update_readiness(&mut self) {
        if let Trust::Bounded(promises) = self.trust
            && self.position(self.raft.raft_log.persisted) >= promises.position()
        {
            if std::mem::take(&mut self.is_refilling) {
                self.save_identity();
            }
            // With the mark still on its disk, it would count as empty after a crash.
            if !self.changes.is_saved_as_blank {
                self.trust = Trust::Trusted(promises);
                self.reports_due = true;
            }
        }
        if let Readiness::Behind { rounds } = self.readiness
            && self.has_recovered()
            && let Some(goal) = self.leaders_last_index()
        {
            self.readiness = Readiness::Fetching(CatchUpRound {
                rounds,
                goal,
                began_at: self.now,
            });
        }
        if let Readiness::Fetching(round) = self.readiness
            && self.raft.raft_log.applied
                >= round
                    .goal
                    .min(self.leaders_last_index().unwrap_or(u64::MAX))
        {
            self.readiness = Readiness::Applying(round);
            let events = self.events.clone();
            self.submit(Job::Then(Box::new(move || {
                drop(events.send(Event::RoundApplied))
            })));
        }
    }

    /// Whether the applier has been handed everything that this member ever held.
    fn has_recovered(&self) -> bool {
        let applied = self.raft.store().applied;
        matches!(self.trust, Trust::Trusted(promises) if applied >= promises.position())
            && applied.term == self.raft.term
            && applied.index >= self.membership.index
            && self.leader().is_some()
            && !self.membership.awaits_copies
            && !self.is_paused()
            // Operators take a ready member for one that counts, and go on to stop the next.
            && self.membership.joining().all(|member| member != self.id)
            && self.membership.history != 0
    }

    /// Where the leader's log ended in its last report, if a leader has been heard lately. On the
    /// leader itself, it is where the committed part ends.
    fn leaders_last_index(&self) -> Option<u64> {
        if self.is_leader() {
            return (self.raft.commit_to_current_term()).then_some(self.raft.raft_log.committed);
        }
        let report = self.live_report(self.leader()?)?;
        Some(report.last?.index)
    }

    pub(super) fn finish_round(&mut self) {
        if let Readiness::Applying(CatchUpRound {
            rounds, began_at, ..
        }) = self.readiness
        {
            let is_close = self.now <= began_at + LAST_ROUND_TICKS || rounds == MAX_ROUNDS;
            self.readiness = if is_close {
                (self.has_served, self.is_waiting_for_disk) = (true, false);
                Readiness::Serving
            } else {
                Readiness::Behind { rounds: rounds + 1 }
            };
        }
    }

    pub(super) fn begin_shutdown(&mut self) {
        self.stop_by = Some(self.now + ELECTION_TICKS);
    }

    /// Stops once another member leads and the requests under way here are answered.
    pub(super) fn finish_shutdown(&mut self) {
        let Some(stop_by) = self.stop_by else { return };
        let is_handing_over = self.is_leader() && self.hand_over();
        let awaits_successor =
            self.leader().is_none() && self.now <= self.election.had_leader_at + ELECTION_TICKS;
        let is_busy = is_handing_over || awaits_successor || self.proposals.has_sent();
        if self.now < stop_by && is_busy && self.trust.is_trusted() {
            return self.replicate();
        }
        self.send_shutdown_notice();
        self.exit = Some(Exit::Stopped);
    }

    /// Tells one other member, the witness, exactly what this member has promised. Its next
    /// incarnation then needs to hear only from that witness. This is safe only with at most three
    /// voters, where no incarnation can recover without the witness noticing.
    fn send_shutdown_notice(&mut self) {
        let is_small =
            self.membership.voters().count() <= 3 && self.proposed_memberships().is_empty();
        // The other voters could take a learner back, and promote it, without the witness.
        let votes = self.membership.voters().any(|id| id == self.id);
        if !self.trust.is_trusted() || !is_small || !votes {
            return;
        }
        let agrees = |id| {
            self.live_report(id)
                .and_then(|report| report.membership.as_ref())
                .is_some_and(|its| its.is_same(&self.membership))
        };
        let witnesses = self
            .membership
            .voters()
            .filter(|id| self.is_healthy(*id) && agrees(*id));
        if let Some(witness) = witnesses.max_by_key(|id| Some(*id) == self.leader()) {
            let log = Some(self.position(self.raft.raft_log.persisted));
            self.send(
                witness,
                frame::Body::ShutdownNotice(Promises {
                    term: self.raft.term,
                    log,
                }),
            );
        }
    }
}
