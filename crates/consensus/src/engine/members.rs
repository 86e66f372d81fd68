//! Changing the membership: one member at a time, each change taking effect once committed.

use std::collections::VecDeque;

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};
use tidemark_proto::OLDEST_PROTOCOL;
use tokio::sync::mpsc;

use super::{Engine, Event, Exit, Readiness};
use crate::config::ELECTION_TICKS;
use crate::membership::random_id;
use crate::node::ChangeReplier;
use crate::recovery::Trust;
use crate::wire::change::Body;
use crate::wire::{Entry, Identity, MemberRecord, Membership};
use crate::{ChangeError, Error, Fatal, MemberId, storage};

/// How many removed members a membership remembers.
const REMOVED_KEPT: usize = 8;

#[derive(Default)]
pub struct Changes {
    pub queue: VecDeque<(Body, ChangeReplier<MemberRecord>)>,
    /// The membership proposed for a caller, and what to tell the caller.
    proposed: Option<(Membership, MemberRecord, ChangeReplier<MemberRecord>)>,
    /// The commit index at each tick of the last election timeout. A member that holds the oldest
    /// is keeping up.
    recent_commits: VecDeque<u64>,
    /// Whether this process has proposed any membership.
    has_proposed: bool,
    /// Learners for which this sole voter does not wait, because the operator is removing them.
    pub excused: Vec<MemberId>,
    pub saved_membership_index: u64,
    pub is_saved_as_blank: bool,
    /// As in [`Identity`].
    pub is_known_lone: bool,
    /// Writes the identity file, in order.
    saver: Option<mpsc::UnboundedSender<Identity>>,
}

impl<R: Send + 'static> Engine<R> {
    /// The memberships in the log that have not taken effect.
    pub(super) fn proposed_memberships(&self) -> Vec<Membership> {
        let log = &self.raft.raft_log;
        let unstored = log
            .unstable_entries()
            .iter()
            .filter_map(|entry| Entry::from(entry.clone()).membership());
        let logged = log
            .store
            .summary
            .memberships
            .iter()
            .cloned()
            .chain(unstored);
        logged
            .filter(|membership| membership.index > self.membership.index)
            .collect()
    }

    /// Adopts the memberships in a sole voter's log. Whatever it has synced is committed, although its
    /// disk may not record that yet. It must do so before it recovers: recovery waits for any
    /// learner that such a membership adds, and that learner can join only once the membership is in
    /// force.
    pub(super) fn adopt_own_memberships(&mut self) {
        for membership in self.proposed_memberships() {
            if self.membership.voters().eq([self.id]) {
                self.adopt_membership(membership);
            }
        }
    }

    /// Takes on a committed membership, unless a later one is known already.
    pub(super) fn commit_membership(&mut self, membership: Membership) {
        self.raft
            .mut_store()
            .summary
            .memberships
            .retain(|logged| logged.index > membership.index);
        let answer = self
            .changes
            .proposed
            .take_if(|(proposed, ..)| *proposed == membership);
        if membership.member(self.id).is_none() && membership.index > self.membership.index {
            self.leave(membership);
        } else if membership.index > self.membership.index {
            self.adopt_membership(membership);
        }
        if let Some((_, member, replier)) = answer {
            drop(replier.send(Ok(member)));
        }
    }

    /// Takes a removed member out of Raft. A leader first tells the others, and names its successor.
    pub(super) fn leave(&mut self, membership: Membership) {
        if self.is_leader() {
            self.raft.bcast_append();
            if let Some(successor) = self.successor() {
                self.raft.send_timeout_now(successor);
            }
            self.replicate();
        }
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.adopt_membership(membership);
        self.linger();
    }

    pub(super) fn is_removed(&self) -> bool {
        self.membership.member(self.id).is_none()
    }

    /// A removed member takes no part in Raft but keeps sending reports. It stops once a majority
    /// has saved its removal. If it stopped sooner, members that forgot the removal or never heard
    /// of it would wait for it for ever.
    pub(super) fn linger(&mut self) {
        self.trust = Trust::Waiting(
            "this member was removed; waiting until the others have recorded that".to_owned(),
        );
        self.readiness = Readiness::Behind { rounds: 0 };
        let has_saved = |id: &MemberId| {
            let peer = self.peers.get(id).filter(|peer| peer.is_compatible);
            peer.and_then(|peer| peer.report.as_ref())
                .is_some_and(|report| report.saved_membership_index >= self.membership.index)
        };
        // A member that was frozen or restarted during its suspension hears of its removal first. It
        // waits for the news that it was added again.
        let is_informed = self.now >= self.awake_since + ELECTION_TICKS;
        if is_informed
            && self.membership.voters().filter(has_saved).count() >= self.membership.majority()
        {
            self.exit = Some(Exit::Failed(Fatal::Removed));
        }
    }

    /// Whether the log holds the removal of a voter that has not taken effect.
    pub(super) fn is_losing_voter(&self) -> bool {
        let is_smaller =
            |next: &Membership| next.voters().count() < self.membership.voters().count();
        self.proposed_memberships().iter().any(is_smaller)
    }

    pub(super) fn adopt_membership(&mut self, membership: Membership) {
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        // Voters are added first, because the library insists on having one at every step.
        let voters = membership.voters().map(|id| (AddNode, id));
        let learners = membership
            .members
            .iter()
            .filter(|member| !member.votes())
            .map(|member| (AddLearnerNode, member.id));
        let removed = self
            .membership
            .members
            .iter()
            .filter(|member| membership.member(member.id).is_none());
        for (change_type, node_id) in voters
            .chain(learners)
            .chain(removed.map(|member| (RemoveNode, member.id)))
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
            history = format!("{:x}", membership.history),
            voters = membership.names(membership.voters()),
            members = membership.members.len(),
            "new membership"
        );
        self.membership = membership;
        let is_member = |id: &MemberId, _: &mut u64| self.membership.member(*id).is_some();
        self.generations.highest.retain(is_member);
        self.announce_membership();
        self.note_empty_disk();
        self.save_identity();
        self.reports_due = true;
    }

    /// Writes the membership to the `member` file in the background. The log holds it too, so only a
    /// removed member waits for this copy. The copy shows that the membership is committed, and it
    /// survives damage to the log.
    pub(super) fn save_identity(&mut self) {
        let saver = self.changes.saver.get_or_insert_with(|| {
            let (saver, mut identities) = mpsc::unbounded_channel::<Identity>();
            let (disk, events) = (self.disk.clone(), self.events.clone());
            self.workers.spawn("identity", async move {
                while let Some(identity) = identities.recv().await {
                    let saved = storage::write_identity(&*disk, &identity).await;
                    let event = saved.map_or_else(Event::DiskFailed, |()| {
                        Event::IdentitySaved(identity.into())
                    });
                    drop(events.send(event));
                }
            });
            saver
        });
        drop(saver.send(Identity {
            id: self.id,
            name: self.shared.config.name.clone(),
            membership: Some(self.membership.clone()),
            blank: self.is_refilling,
            is_known_lone: self.changes.is_known_lone,
            generations: self.generations.highest.clone(),
            copied_from: self.comparison.copied_from,
            disputes: Some(self.disputes.clone()),
        }));
    }

    pub(super) fn handle_identity_saved(&mut self, identity: Identity) {
        self.changes.saved_membership_index = identity.membership.map_or(0, |its| its.index);
        self.changes.is_saved_as_blank = identity.blank;
        self.answer_resolutions(&identity.disputes.unwrap_or_default());
        self.reports_due = true;
        self.reconsider_trust();
    }

    /// Two changes under way at once, even from different terms, could make disjoint majorities.
    pub(super) fn may_change(&self) -> bool {
        self.is_leader()
            && self.raft.lead_transferee.is_none()
            && self.raft.apply_to_current_term()
            && self.proposed_memberships().is_empty()
    }

    /// A sole voter may be leading from an old disk, in a term that it has led before. So it renews
    /// the membership before its first write, which lets its learners recognise that fork later.
    pub(super) fn must_renew_membership(&self) -> bool {
        self.membership.voters().eq([self.id])
            && self.membership.members.len() > 1
            && !self.changes.has_proposed
    }

    fn propose_membership(&mut self, mut membership: Membership) -> Membership {
        let index = self.raft.raft_log.last_index() + 1;
        membership.succeed(index, random_id(&mut self.random));
        if self.shared.config.resizes_freely {
            membership.uninformed.clear();
        }
        self.changes.has_proposed = true;
        self.append(Entry::with_membership(&membership));
        membership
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
        if self.membership.history == 0 && self.may_change() {
            // No member serves before the history has an identity, so this comes before all writes.
            if let Some(command) = self.shared.config.first_command.clone() {
                self.append(Entry::with_commands(0, 0, vec![command]));
            }
            let history = random_id(&mut self.random);
            self.propose_membership(Membership {
                history,
                ..self.membership_with_reached_version()
            });
        }
        if self.must_renew_membership() && self.may_change() {
            self.propose_membership(self.with_names(self.membership.clone()));
        }
        while !self.changes.queue.is_empty() && self.may_change() {
            let (change, replier) = self.changes.queue.pop_front().expect("checked above");
            match self.amend(change) {
                Ok((membership, member)) => {
                    self.changes.proposed =
                        Some((self.propose_membership(membership), member, replier))
                }
                Err(error) => drop(replier.send(Err(error))),
            }
        }
    }

    /// The membership after `change`, and the member concerned.
    fn amend(&mut self, change: Body) -> Result<(Membership, MemberRecord), ChangeError> {
        let mut membership = self.membership.clone();
        let place_of = |id| {
            self.membership
                .members
                .iter()
                .position(|member| member.id == id)
                .ok_or(ChangeError::NotFound(id))
        };
        let member = match change {
            Body::Add(member) => {
                let clashes = |other: &MemberRecord| {
                    self.url_of(other) == member.url
                        || (!member.name.is_empty() && other.name == member.name)
                };
                if membership.members.iter().any(clashes) {
                    return Err(ChangeError::Exists);
                }
                self.shared
                    .dial(&member.url)
                    .map_err(|status| ChangeError::Refused(status.message().to_owned()))?;
                let member = MemberRecord {
                    id: random_id(&mut self.random),
                    least_version: self.lowest_version(),
                    ..member
                };
                membership.members.push(member.clone());
                membership
                    .removed
                    .retain(|removed| removed.url != member.url);
                member
            }
            Body::Remove(id) => {
                let member = membership.members.remove(place_of(id)?);
                membership.removed.push(MemberRecord {
                    url: self.url_of(&member).into(),
                    ..member.clone()
                });
                if membership.removed.len() > REMOVED_KEPT {
                    membership.removed.remove(0);
                }
                member
            }
            Body::Promote(id) => {
                let place = place_of(id)?;
                if membership.members[place].votes() {
                    return Err(ChangeError::NotLearner);
                } else if let Some(reason) = self.explain_held_promotion() {
                    return Err(ChangeError::Refused(reason));
                } else if !self.may_vote(id) {
                    return Err(ChangeError::LearnerBehind);
                }
                membership.promote(id);
                membership.members[place].clone()
            }
        };
        if !self.shared.config.resizes_freely {
            (self.membership.check_successor(&membership)).map_err(ChangeError::Refused)?;
        }
        if membership.voters().filter(|id| self.keeps_up(*id)).count() < membership.majority() {
            return Err(ChangeError::Refused(
                "too few healthy voters would remain for a majority".to_owned(),
            ));
        }
        Ok((membership, member))
    }

    /// Whether the member is healthy, and holds what was committed an election timeout ago.
    fn keeps_up(&self, id: MemberId) -> bool {
        let held = match self.matched(id) {
            // It has yet to answer a leader that was only just elected.
            0 => self
                .live_report(id)
                .and_then(|it| it.last)
                .map_or(0, |last| last.index),
            matched => matched,
        };
        self.is_healthy(id) && Some(&held) >= self.changes.recent_commits.front()
    }

    /// A learner that is older than every voter may have synced entries that it cannot read.
    fn may_vote(&self, learner: MemberId) -> bool {
        let version = self.version_of(learner);
        self.membership
            .voters()
            .any(|it| self.version_of(it) <= version)
            && self.keeps_up(learner)
            && self.has_logged_membership(learner)
            && (self.membership.awaited_before_promotion()).all(|it| self.has_logged_membership(it))
    }

    /// Why no learner can get its vote, if that is for a voter that is down.
    pub(super) fn explain_held_promotion(&self) -> Option<String> {
        let awaited = self.membership.awaited_before_promotion();
        let down = Vec::from_iter(awaited.filter(|id| !self.is_healthy(*id)));
        (!down.is_empty()).then(|| {
            format!(
                "waiting for {}, which missed the last promotion: with one more voter, old disks \
                 could hide writes from it; start it, or run `tidemark member suspend` for it",
                self.membership.names(down)
            )
        })
    }

    fn has_logged_membership(&self, id: MemberId) -> bool {
        self.matched(id) >= self.membership.index
    }

    fn matched(&self, id: MemberId) -> u64 {
        self.raft.prs().get(id).map_or(0, |its| its.matched)
    }

    /// The membership, requiring the version that all members are known to have reached. Every log then
    /// has that requirement before any command that needs it.
    fn membership_with_reached_version(&self) -> Membership {
        let (mut membership, reached) = (self.membership.clone(), self.lowest_version());
        if reached > OLDEST_PROTOCOL {
            for member in &mut membership.members {
                member.least_version = member.least_version.max(reached);
            }
        }
        membership
    }

    /// Fills in the names of members that have started since they were added. After an overrule, the
    /// leader itself can be one of them.
    fn with_names(&self, mut membership: Membership) -> Membership {
        let is_free = |name: &&String| self.membership.members.iter().all(|it| it.name != **name);
        for member in &mut membership.members {
            let name = match member.id == self.id {
                true => Some(&self.shared.config.name),
                false => self.live_report(member.id).map(|report| &report.name),
            };
            if let Some(name) = name.filter(|name| member.name.is_empty() && is_free(name)) {
                member.name.clone_from(name);
            }
        }
        membership
    }

    /// Names and promotes members that have joined, and records the version that all have reached.
    pub(super) fn tick_members(&mut self) {
        self.tick_lone_store();
        let recent_commits = &mut self.changes.recent_commits;
        recent_commits.push_back(self.raft.raft_log.committed);
        if recent_commits.len() > ELECTION_TICKS as usize {
            recent_commits.pop_front();
        }
        if self.membership.history == 0 || !self.may_change() {
            return;
        }
        // A change that is under way voids a restarting voter's shutdown notice, and this one can wait.
        let membership = match self.membership.voters().all(|id| self.is_healthy(id)) {
            true => self.membership_with_reached_version(),
            false => self.membership.clone(),
        };
        let mut membership = self.with_names(membership);
        (membership.uninformed)
            .retain(|id| self.membership.member(*id).is_some() && !self.has_logged_membership(*id));
        if let Some(learner) = self.membership.joining().find(|id| self.may_vote(*id)) {
            membership.promote(learner);
        }
        membership.awaits_copies &= !membership.has_enough_copies();
        if membership != self.membership {
            self.propose_membership(membership);
        }
    }
}
