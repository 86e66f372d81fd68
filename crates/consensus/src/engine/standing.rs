//! A member's own standing: earning trust after a start, leaving it behind at a stop, and the
//! operator's overrule.

use bytes::Bytes;
use raft::INVALID_ID;

use super::{Engine, Event, Exit, Overrule, Restart};
use crate::ChangeError;
use crate::applier::Job;
use crate::charter::random_id;
use crate::config::ELECTION_TICKS;
use crate::node::ChangeReplier;
use crate::recovery::{Poll, Trust};
use crate::wire::{Entry, Position, Promises, frame};

/// A sole voter has nobody to ask. If it has since been given company, they dial within a tick.
const SOLE_VOTER_GRACE_TICKS: u64 = 5;

/// A lap this short leaves the member close enough behind to serve.
const LAST_LAP_TICKS: u64 = 2;
/// A member that cannot get that close is still better than none.
const MAX_LAPS: u32 = 8;

/// Writes go on while a member catches up, and a client that it took on too early would wait for
/// all of them. So it chases the leader in laps, and serves after a short one.
#[derive(Clone, Copy, PartialEq)]
pub enum Readiness {
    Behind { laps: u32 },
    Fetching(Lap),
    Applying(Lap),
    Serving,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Lap {
    /// How many came before.
    laps: u32,
    /// The leader's last index when it began.
    goal: u64,
    began_at: u64,
}

impl<R: Send + 'static> Engine<R> {
    /// Skips the poll, for a disk that this very process has just founded a history on.
    pub fn trust_disk(&mut self) {
        self.trust = Trust::Bounded(Promises {
            term: self.raft.term,
            log: Some(self.last_position()),
        });
    }

    pub(super) fn reconsider_trust(&mut self) {
        if self.is_removed() {
            return self.linger();
        }
        let is_early_for_sole_voter =
            self.charter.seats.len() == 1 && self.now < SOLE_VOTER_GRACE_TICKS;
        if self.trust.is_trusted() || is_early_for_sole_voter || self.is_left_behind {
            return;
        }
        let outsiders = self.hear_outsiders();
        let own = self.report();
        let peers = self
            .peers
            .values()
            .filter(|peer| peer.is_compatible)
            .filter_map(|peer| peer.report.as_ref())
            // No leader may ever hold the log of a member that knows it is removed.
            .filter(|report| report.is_seated());
        let reports = peers
            .chain([&own])
            .map(|report| (report.id, report))
            .collect();
        let waited = self.now >= ELECTION_TICKS;
        let poll = Poll {
            me: self.id,
            charter: &self.charter,
            reports,
            waited,
        };
        match (
            outsiders.and_then(|()| poll.conclude()),
            self.trust.promises(),
        ) {
            // Each conclusion is safe by itself. The log that an earlier one named may be gone.
            (Ok(promises), earlier)
                if earlier.is_none_or(|earlier| promises.position() < earlier.position()) =>
            {
                self.trust = Trust::Bounded(promises);
                self.reports_due = true;
                // A term that somebody is known to have reached; the promised one may be ahead.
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
            (Err(reason), None) if waited => self.trust = Trust::Waiting(reason),
            _ => {}
        }
    }

    pub(super) fn update_standing(&mut self) {
        if let Trust::Bounded(promises) = self.trust
            && self.position(self.raft.raft_log.persisted) >= promises.position()
        {
            self.trust = Trust::Trusted(promises);
            self.reports_due = true;
        }
        if let Readiness::Behind { laps } = self.readiness
            && self.has_recovered()
        {
            self.readiness = Readiness::Fetching(Lap {
                laps,
                goal: self.leaders_last_index(),
                began_at: self.now,
            });
        }
        if let Readiness::Fetching(lap) = self.readiness
            && self.raft.raft_log.applied >= lap.goal.min(self.leaders_last_index())
        {
            self.readiness = Readiness::Applying(lap);
            let events = self.events.clone();
            self.submit(Job::Then(Box::new(move || {
                drop(events.send(Event::LapApplied))
            })));
        }
    }

    /// Whether the applier has been handed everything that this member ever held.
    fn has_recovered(&self) -> bool {
        let applied = self.raft.store().applied;
        matches!(self.trust, Trust::Trusted(promises) if applied >= promises.position())
            && applied.term == self.raft.term
            && applied.index >= self.charter.index
            && self.leader().is_some()
            && self.charter.history != 0
            // It can serve on the others' syncs, but would then come back as an emptied disk.
            && self.raft.raft_log.persisted > 0
    }

    /// Zero on the leader itself.
    fn leaders_last_index(&self) -> u64 {
        let report = self.leader().and_then(|leader| self.live_report(leader));
        report
            .and_then(|report| report.last)
            .map_or(0, |last| last.index)
    }

    pub(super) fn finish_lap(&mut self) {
        if let Readiness::Applying(Lap { laps, began_at, .. }) = self.readiness {
            let is_close = self.now <= began_at + LAST_LAP_TICKS || laps == MAX_LAPS;
            self.readiness = if is_close {
                Readiness::Serving
            } else {
                Readiness::Behind { laps: laps + 1 }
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
        self.say_farewell();
        self.exit = Some(Exit::Stopped);
    }

    /// Tells one witness exactly what this member has promised, so that its next incarnation needs
    /// to hear from nobody else. Sound only where no recovery can bypass the witness.
    fn say_farewell(&mut self) {
        let is_small = self.charter.voters().count() <= 3 && self.proposed_charters().is_empty();
        // The other voters could take a learner back, and promote it, without the witness.
        let votes = self.charter.voters().any(|id| id == self.id);
        if !self.trust.is_trusted() || !is_small || !votes {
            return;
        }
        let agrees = |id| {
            self.live_report(id)
                .is_some_and(|report| report.charter.as_ref() == Some(&self.charter))
        };
        let witnesses = self
            .charter
            .voters()
            .filter(|id| self.is_healthy(*id) && agrees(*id));
        if let Some(witness) = witnesses.max_by_key(|id| Some(*id) == self.leader()) {
            let log = Some(self.position(self.raft.raft_log.persisted));
            self.send(
                witness,
                frame::Body::Farewell(Promises {
                    term: self.raft.term,
                    log,
                }),
            );
        }
    }

    pub(super) fn overrule(&mut self, command: Bytes, replier: ChangeReplier<u64>) {
        if let Err(reason) = self.check_overrule() {
            return drop(replier.send(Err(ChangeError::Refused(reason))));
        }
        self.store_new_entries();
        // Any of these may have been acknowledged by a leader that is now gone.
        let mut uncommitted: Vec<_> = self
            .raft
            .store()
            .recent_from(self.raft.raft_log.applied + 1)
            .cloned()
            .collect();
        let position = Position {
            term: self.raft.term + 1,
            index: self.raft.raft_log.last_index() + 1,
        };
        uncommitted.push(Entry {
            term: position.term,
            ..Entry::with_commands(0, 0, vec![command])
        });
        let charter =
            self.charter
                .clone()
                .refounded(self.id, position.index, random_id(&mut self.random));
        self.exit = Some(Exit::Restart(Restart::Overruled(Box::new(Overrule {
            uncommitted,
            position,
            charter,
            replier,
        }))));
    }

    fn check_overrule(&self) -> Result<(), String> {
        if self.charter.history == 0 || self.raft.raft_log.last_index() == 0 {
            return Err(
                "this member holds no data; overrule on another, or restore a backup".to_owned(),
            );
        }
        if self.is_removed() {
            return Err("this member was removed; overrule on another".to_owned());
        }
        let healthy = self.charter.voters().filter(|id| self.is_healthy(*id));
        if self.leader().is_some() || healthy.count() >= self.charter.majority() {
            return Err(
                "the cluster has a leader or can elect one, so there is nothing to overrule"
                    .to_owned(),
            );
        }
        // It may be on the disk already, where it would pass for newer than the overrule's.
        if self.snapshots.fetching {
            return Err("this member is still fetching a snapshot; try again".to_owned());
        }
        let live = self.peers.keys().filter_map(|id| self.live_report(*id));
        match live
            .filter(|report| report.is_seated())
            .max_by_key(|report| report.last)
            .filter(|report| report.last > Some(self.last_position()))
        {
            Some(better) => Err(format!(
                "{} holds a longer log; overrule there instead",
                better.name
            )),
            None => Ok(()),
        }
    }
}
