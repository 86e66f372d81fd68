//! Changing the charter: one member at a time, each change taking effect once committed.

use std::collections::VecDeque;

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};
use tokio::sync::mpsc;

use super::{Engine, Event, Exit, Readiness};
use crate::charter::random_id;
use crate::node::ChangeReplier;
use crate::recovery::Trust;
use crate::wire::change::Body;
use crate::wire::{Charter, Entry, Identity, Role, Seat};
use crate::{ChangeError, Error, Fatal, MemberId, storage};

#[derive(Default)]
pub struct Changes {
    pub queue: VecDeque<(Body, ChangeReplier<Seat>)>,
    /// The charter proposed for a caller, and what to tell the caller.
    proposed: Option<(Charter, Seat, ChangeReplier<Seat>)>,
    /// The commit index at the last tick and the one before. A learner that holds the older one
    /// is keeping up.
    recent_commits: (u64, u64),
    pub saved_charter_index: u64,
    /// Writes the identity file, in order.
    saver: Option<mpsc::UnboundedSender<Identity>>,
}

impl<R: Send + 'static> Engine<R> {
    /// The charters in the log that have not taken effect.
    pub(super) fn proposed_charters(&self) -> Vec<Charter> {
        let log = &self.raft.raft_log;
        let unstored = log
            .unstable_entries()
            .iter()
            .filter_map(|entry| Entry::from(entry.clone()).charter());
        let logged = log.store.outline.charters.iter().cloned().chain(unstored);
        logged
            .filter(|charter| charter.index > self.charter.index)
            .collect()
    }

    /// What a sole voter has synced is committed, though its disk may not say so yet. Recovery
    /// waits for a learner that such a charter adds, and only the charter lets that learner join.
    pub(super) fn adopt_own_charters(&mut self) {
        for charter in self.proposed_charters() {
            if self.charter.voters().eq([self.id]) {
                self.adopt_charter(charter);
            }
        }
    }

    /// Takes on a committed charter, unless a later one is known already.
    pub(super) fn commit_charter(&mut self, charter: Charter) {
        self.raft
            .mut_store()
            .outline
            .charters
            .retain(|logged| logged.index > charter.index);
        let answer = self
            .changes
            .proposed
            .take_if(|(proposed, ..)| *proposed == charter);
        if charter.seat(self.id).is_none() && charter.index > self.charter.index {
            self.leave(charter);
        } else if charter.index > self.charter.index {
            self.adopt_charter(charter);
        }
        if let Some((_, seat, replier)) = answer {
            drop(replier.send(Ok(seat)));
        }
    }

    /// Takes a removed member out of Raft. A leader first tells the others, and names its successor.
    pub(super) fn leave(&mut self, charter: Charter) {
        if self.is_leader() {
            self.raft.bcast_append();
            if let Some(successor) = self.successor() {
                self.raft.send_timeout_now(successor);
            }
            self.replicate();
        }
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.adopt_charter(charter);
        self.linger();
    }

    pub(super) fn is_removed(&self) -> bool {
        self.charter.seat(self.id).is_none()
    }

    /// A removed member only reports, and stops once the news cannot be lost. Members that forgot
    /// it, or never heard it, would wait for this one for ever.
    pub(super) fn linger(&mut self) {
        self.trust = Trust::Waiting(
            "this member was removed; waiting until the others have recorded that".to_owned(),
        );
        self.readiness = Readiness::Behind { laps: 0 };
        let has_saved = |id: &MemberId| {
            let peer = self.peers.get(id).filter(|peer| peer.is_compatible);
            peer.and_then(|peer| peer.report.as_ref())
                .is_some_and(|report| report.saved_charter_index >= self.charter.index)
        };
        if self.charter.voters().filter(has_saved).count() >= self.charter.majority() {
            self.exit = Some(Exit::Failed(Fatal::Removed));
        }
    }

    /// Whether the log holds the removal of a voter that has not taken effect.
    pub(super) fn is_losing_voter(&self) -> bool {
        let is_smaller = |next: &Charter| next.voters().count() < self.charter.voters().count();
        self.proposed_charters().iter().any(is_smaller)
    }

    pub(super) fn adopt_charter(&mut self, charter: Charter) {
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        // Voters are added first, because the library insists on having one at every step.
        let voters = charter.voters().map(|id| (AddNode, id));
        let learners = charter
            .seats
            .iter()
            .filter(|seat| !seat.votes())
            .map(|seat| (AddLearnerNode, seat.id));
        let removed = self
            .charter
            .seats
            .iter()
            .filter(|seat| charter.seat(seat.id).is_none());
        for (change_type, node_id) in voters
            .chain(learners)
            .chain(removed.map(|seat| (RemoveNode, seat.id)))
        {
            let changes = vec![ConfChangeSingle {
                change_type,
                node_id,
                ..ConfChangeSingle::default()
            }]
            .into();
            self.raft
                .apply_conf_change(&ConfChangeV2 {
                    changes,
                    ..ConfChangeV2::default()
                })
                .expect("one member changes");
        }
        tracing::info!(
            history = format!("{:x}", charter.history),
            voters = charter.names(charter.voters()),
            members = charter.seats.len(),
            "new charter"
        );
        self.charter = charter;
        self.announce_charter();
        self.save_identity();
        self.reports_due = true;
    }

    /// Only a removed member waits for this, since the log holds the charter too. The copy shows
    /// that it is committed, and outlasts a damaged log.
    fn save_identity(&mut self) {
        let saver = self.changes.saver.get_or_insert_with(|| {
            let (saver, mut identities) = mpsc::unbounded_channel::<Identity>();
            let (disk, events) = (self.disk.clone(), self.events.clone());
            self.workers.spawn("identity", async move {
                while let Some(identity) = identities.recv().await {
                    let saved = storage::write_identity(&*disk, &identity).await;
                    let index = identity.charter.map_or(0, |charter| charter.index);
                    let event =
                        saved.map_or_else(Event::DiskFailed, |()| Event::CharterSaved(index));
                    drop(events.send(event));
                }
            });
            saver
        });
        drop(saver.send(Identity {
            id: self.id,
            name: self.shared.config.name.clone(),
            charter: Some(self.charter.clone()),
        }));
    }

    /// Two changes under way at once, even from different terms, could make disjoint majorities.
    pub(super) fn may_change(&self) -> bool {
        self.is_leader()
            && self.raft.lead_transferee.is_none()
            && self.raft.apply_to_current_term()
            && self.proposed_charters().is_empty()
    }

    fn propose_charter(&mut self, mut charter: Charter) -> Charter {
        charter.index = self.raft.raft_log.last_index() + 1;
        charter.seats.sort_by_key(|seat| seat.id);
        self.append(Entry::with_charter(&charter));
        charter
    }

    /// Adds an entry of the leader's own to its log.
    pub(super) fn append(&mut self, entry: Entry) {
        let is_appended = self.raft.append_entry(&mut [entry.into()]);
        assert!(is_appended, "the library has no limit set");
    }

    pub(super) fn flush_changes(&mut self) {
        if !self.is_leader() {
            self.changes.proposed = None;
            self.changes
                .queue
                .drain(..)
                .for_each(|(_, replier)| drop(replier.send(Err(Error::NoLeader.into()))));
            return;
        }
        if self.charter.history == 0 && self.may_change() {
            // No member serves before the history has an identity, so this comes before all writes.
            if let Some(command) = self.shared.config.first_command.clone() {
                self.append(Entry::with_commands(0, 0, vec![command]));
            }
            let history = random_id(&mut self.random);
            self.propose_charter(Charter {
                history,
                ..self.charter.clone()
            });
        }
        while !self.changes.queue.is_empty() && self.may_change() {
            let (change, replier) = self.changes.queue.pop_front().expect("checked above");
            match self.amend(change) {
                Ok((charter, seat)) => {
                    self.changes.proposed = Some((self.propose_charter(charter), seat, replier))
                }
                Err(error) => drop(replier.send(Err(error))),
            }
        }
    }

    /// The charter after `change`, and the seat concerned.
    fn amend(&mut self, change: Body) -> Result<(Charter, Seat), ChangeError> {
        let mut charter = self.charter.clone();
        let place_of = |id| {
            self.charter
                .seats
                .iter()
                .position(|seat| seat.id == id)
                .ok_or(ChangeError::NotFound(id))
        };
        let seat = match change {
            Body::Add(seat) => {
                let clashes = |other: &Seat| {
                    other.url == seat.url || (!seat.name.is_empty() && other.name == seat.name)
                };
                if charter.seats.iter().any(clashes) {
                    return Err(ChangeError::Exists);
                }
                self.shared
                    .dial(&seat.url)
                    .map_err(|status| ChangeError::Refused(status.message().to_owned()))?;
                let seat = Seat {
                    id: random_id(&mut self.random),
                    ..seat
                };
                charter.seats.push(seat.clone());
                seat
            }
            Body::Remove(id) => charter.seats.remove(place_of(id)?),
            Body::Promote(id) => {
                let seat = &mut charter.seats[place_of(id)?];
                if seat.votes() {
                    return Err(ChangeError::NotLearner);
                } else if !self.keeps_up(id) {
                    return Err(ChangeError::LearnerBehind);
                }
                seat.set_role(Role::Voter);
                seat.clone()
            }
        };
        if charter.voters().filter(|id| self.is_healthy(*id)).count() < charter.majority() {
            return Err(ChangeError::Refused(
                "too few healthy voters would remain for a majority".to_owned(),
            ));
        }
        Ok((charter, seat))
    }

    fn keeps_up(&self, id: MemberId) -> bool {
        let is_current = |progress: &raft::Progress| {
            progress.matched >= self.changes.recent_commits.0.max(self.charter.index)
        };
        self.is_healthy(id) && self.raft.prs().get(id).is_some_and(is_current)
    }

    /// Names and promotes members that have joined.
    pub(super) fn tick_members(&mut self) {
        self.changes.recent_commits = (self.changes.recent_commits.1, self.raft.raft_log.committed);
        if self.charter.history == 0 || !self.may_change() {
            return;
        }
        let mut charter = self.charter.clone();
        for seat in charter.seats.iter_mut().filter(|seat| seat.name.is_empty()) {
            let name = self.live_report(seat.id).map(|report| report.name.clone());
            seat.name = name
                .filter(|name| self.charter.seats.iter().all(|other| other.name != *name))
                .unwrap_or_default();
        }
        if let Some(seat) = charter
            .seats
            .iter_mut()
            .find(|seat| seat.role() == Role::Joining && self.keeps_up(seat.id))
        {
            seat.set_role(Role::Voter);
        }
        if charter != self.charter {
            self.propose_charter(charter);
        }
    }
}
