//! What protects a cluster from a member whose disk dates from a time as the only voter.
//!
//! With two or more voters, every change of members leaves a witness among the previous voters. A
//! sole voter has none. So a lone store never grows, and a cluster has one voter only just after an
//! overrule or a restore. That voter's disk lists the others, and before it leads it asks them and
//! everyone else on its command line. They may all have been replaced and wiped since, so it also
//! needs the operator's order.
//!
//! Releases before 0.6.0 let a lone store grow, and its disks and flags may still be around. If a
//! member has led from those, its log has forked and must never be merged.

use std::collections::BTreeMap;

use tokio_util::task::AbortOnDropHandle;

use super::{Engine, Event, Exit};
use crate::discovery::describe;
use crate::wire::{MemberRecord, Membership, Report};
use crate::{ChangeError, MemberId, Order};

/// The members on the command line that the membership lacks, by name.
#[derive(Default)]
pub struct Outsiders {
    questions: BTreeMap<String, AbortOnDropHandle<()>>,
    /// The latest answer of each. An empty member's membership is the default one.
    pub answers: BTreeMap<String, Membership>,
}

impl<R: Send + 'static> Engine<R> {
    fn is_sole_voter(&self, membership: &Membership) -> bool {
        membership.voters().eq([self.id])
    }

    fn stays_lone(&self) -> bool {
        self.membership.is_lone() && !self.shared.config.resizes_freely
    }

    /// Call it once, before this incarnation has logged anything.
    pub(super) fn announce_lone_restart(&self) {
        if self.shared.config.trusts_lone_disk {
            return;
        }
        let is_lone = self.stays_lone() && self.is_sole_voter(&self.membership);
        let has_log = self.raft.raft_log.last_index() > 0;
        (self.shared.status).send_modify(|status| status.has_restarted_alone = is_lone && has_log);
    }

    /// Whether this member is the only voter, or a change in its log would make it that.
    pub(super) fn may_lead_alone(&self) -> bool {
        let is_sole_voter = |membership: &Membership| self.is_sole_voter(membership);
        is_sole_voter(&self.membership) || self.proposed_memberships().iter().any(is_sole_voter)
    }

    /// Fails, with the reason, while this member might lead alone on the word of its flags and disk.
    pub(super) fn check_order_to_lead_alone(&mut self) -> Result<(), String> {
        if !self.may_lead_alone() || self.stays_lone() && self.changes.is_known_lone {
            return Ok(());
        }
        let (order, flag) = match self.membership.history {
            0 => (Order::Found, ""),
            _ => (Order::FoundFromDisk, " --from-disk"),
        };
        if !self.shared.has_order(order) {
            return Err(format!(
                "this member's disk says that it is the only voter, but it could be an old copy; if \
                 it is, empty it and list every member in --members; otherwise run `tidemark found{flag} \
                 --endpoints {}`",
                self.shared.config.members[&self.shared.config.name]
            ));
        }
        if self.stays_lone() {
            self.changes.is_known_lone = true;
            self.save_identity();
        }
        Ok(())
    }

    /// Stops a member that has found that it is no lone store, but has the flags of one.
    pub(super) fn tick_lone_store(&mut self) {
        // Once the membership is saved, each later start is refused too.
        if self.changes.saved_membership_index >= self.membership.index
            && let Err(refusal) = self.shared.config.check_for(&self.membership)
        {
            self.exit = Some(Exit::Failed(refusal));
        }
    }

    /// Stops waiting for a learner that the operator is removing. One of the others must still
    /// answer, because the last cannot be removed.
    pub(super) fn excuse(&mut self, learner: MemberId) -> Result<(), ChangeError> {
        let has_answered = |id| self.peers.get(&id).is_some_and(|it| it.report.is_some());
        let is_leaving =
            |id| id == learner || (self.changes.excused.contains(&id) && !has_answered(id));
        let mut rest = self.membership.clone();
        rest.members.retain(|member| !is_leaving(member.id));
        (self.membership.check_successor(&rest)).map_err(ChangeError::Refused)?;
        self.changes.excused.push(learner);
        Ok(())
    }

    /// Fails, with the reason, while this member might lead alone and someone on its command line
    /// might know better.
    pub(super) fn hear_outsiders(&mut self) -> Result<(), String> {
        if !self.may_lead_alone() {
            self.outsiders.questions.clear();
            return Ok(());
        }
        let mut awaited = Vec::new();
        for (name, url) in self.shared.config.members.clone() {
            let is_theirs = |member: &MemberRecord| member.name == name || member.url == url;
            if name == self.shared.config.name || self.membership.members.iter().any(is_theirs) {
                continue;
            }
            if self.stays_lone() {
                return Err(format!(
                    "this member's disk is a lone store's, but --members also names {name}; if the \
                     disk is an old copy, empty it; otherwise take the others out of --members, and \
                     use `tidemark import` to move the store into a cluster"
                ));
            }
            self.keep_asking(&name, url);
            match self.outsiders.answers.get(&name) {
                None => awaited.push(name),
                Some(its) if !its.is_compatible(&self.membership) => {
                    // A history that an overrule has ended says nothing about this one.
                    if self.membership.is_rivalled_by(its.history)
                        && !self.disputes.is_discarded(its.history)
                    {
                        awaited.push(format!("{name} (which keeps another history)"));
                    }
                }
                Some(its) if its.index > self.membership.index => {
                    awaited.push(format!("{name} (which knows a later list of members)"));
                }
                Some(_) => {}
            }
        }
        if awaited.is_empty() {
            self.outsiders.questions.clear();
            return Ok(());
        }
        Err(format!(
            "waiting for {}: this member's disk says that it is the only voter, but it could be an \
             old copy; if it is, empty it, and if they are no members, take them out of --members",
            awaited.join(", ")
        ))
    }

    fn keep_asking(&mut self, name: &str, url: String) {
        if self.outsiders.questions.contains_key(name) {
            return;
        }
        let (shared, events, asked) = (self.shared.clone(), self.events.clone(), name.to_owned());
        let question = tokio::spawn(async move {
            loop {
                if let Ok(answer) = describe(&shared, &url).await {
                    let membership = answer.membership.unwrap_or_default();
                    drop(events.send(Event::Described(asked.clone(), membership)));
                }
                tokio::time::sleep(shared.config.tick()).await;
            }
        });
        let question = AbortOnDropHandle::new(question);
        self.outsiders.questions.insert(name.to_owned(), question);
    }

    /// Whether a peer's committed `membership` shows that the cluster went on without this disk.
    ///
    /// A sole voter logs every membership before anyone else learns of it. If its log lacks one, the
    /// disk is old. Whatever it has logged since it was put back may have the same terms and indexes
    /// as the cluster's entries, so Raft could not tell the two apart.
    pub(super) fn is_left_behind_by(&self, membership: &Membership) -> bool {
        let is_logged = |its: &Membership| its.is_same(membership);
        let lacks_a_change = self.is_sole_voter(&self.membership)
            && membership.history == self.membership.history
            && membership.index > self.membership.index
            && !self.proposed_memberships().iter().any(is_logged);
        self.raft.raft_log.last_index() > 0
            && (lacks_a_change || self.is_founding_beside(membership))
    }

    /// Whether this member is at a first boot, although the cluster of `membership` exists, and has
    /// other voters than those that it asked.
    pub(super) fn is_founding_beside(&self, membership: &Membership) -> bool {
        let is_logged = |its: &Membership| its.history == membership.history;
        self.membership.history == 0
            && membership.history != 0
            && !membership.voters().eq(self.membership.voters())
            && !self.proposed_memberships().iter().any(is_logged)
    }

    /// Gives up this member's log, because of a peer that keeps `membership`.
    pub(super) fn abandon_fork(&mut self, report: &Report, membership: &Membership) {
        if self.has_served {
            // Clients may be following the fork, and only the end of the process reaches them all.
            let finding = "it served from the old disk of an only voter, and the writes that it took are not in the cluster's log; restart the caches";
            self.exit = Some(Exit::Diverged(finding.to_owned()));
        } else if report.last.unwrap_or_default().index >= membership.index {
            self.is_left_behind = true;
            let why =
                "this member's log is not the cluster's, but dates from a time with one voter";
            self.replace_data(report, membership, why);
        } else {
            // The old disk may be the best that is left, so it stays until a peer has better.
            self.is_left_behind = true;
            self.distrust(format!(
                "waiting for lost data: this member's disk is an old copy, and no member in reach \
                 holds the last change of members; {}",
                crate::recovery::OVERRULE_HINT
            ));
        }
    }

    /// Whether a peer's committed `membership` cannot be in this member's committed log.
    pub(super) fn contradicts_log(&self, membership: &Membership) -> bool {
        let applied = self.raft.raft_log.applied;
        membership.history == self.membership.history
            && (self.membership.index + 1..=applied).contains(&membership.index)
    }
}
