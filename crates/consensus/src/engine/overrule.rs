//! The operator's overrule: asking every other member first, and then ending the history.
//!
//! Only a member that gives no answer at all is taken for gone. `journal/recovery.md` has the argument.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::future::join_all;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Status};

use super::{Engine, Event, Exit, Overrule, Restart};
use crate::discovery::describe;
use crate::membership::random_id;
use crate::node::{FirstCommand, OverruleReplier};
use crate::wire::{Batch, Description, Ending, Entry, MemberRecord, Membership, Position, Report};
use crate::{ChangeError, Phase};

/// Each member's name, or else its URL, and its answer.
pub type Answers = Vec<(String, Result<Description, Status>)>;

/// An overrule that waits for the other members' answers.
pub struct Inquiry {
    command: FirstCommand,
    replier: OverruleReplier,
    _questions: AbortOnDropHandle<()>,
}

impl<R: Send + 'static> Engine<R> {
    pub(super) fn begin_overrule(&mut self, command: FirstCommand, replier: OverruleReplier) {
        let checked = match self.inquiry {
            Some(_) => Err("an overrule is under way on this member".to_owned()),
            None => self.check_own_state(),
        };
        if let Err(reason) = checked {
            return drop(replier.send(Err(ChangeError::Refused(reason))));
        }
        // Of two members that are overruled at once, at least one finds this set at the other.
        self.shared.is_overruling.store(true, Ordering::SeqCst);
        let (shared, events, others) = (self.shared.clone(), self.events.clone(), self.everyone());
        let questions = tokio::spawn(async move {
            let ask = async |(url, name): (String, String)| (name, describe(&shared, &url).await);
            let answers = join_all(others.into_iter().map(ask)).await;
            drop(events.send(Event::Answered(answers)));
        });
        self.inquiry = Some(Inquiry {
            command,
            replier,
            _questions: AbortOnDropHandle::new(questions),
        });
    }

    /// The names, by URL, of all others that may hold some of this history.
    fn everyone(&self) -> BTreeMap<String, String> {
        let config = &self.shared.config;
        let peers =
            (self.peers.iter()).map(|(id, it)| (it.url.clone(), self.membership.names([*id])));
        let removed = (self.membership.removed.iter()).map(|it| (it.url.clone(), it.name.clone()));
        let listed = (config.members.iter()).map(|(name, url)| (url.clone(), name.clone()));
        let mut everyone: BTreeMap<_, _> = removed.chain(peers).chain(listed).collect();
        everyone.retain(|_, name| *name != config.name);
        everyone
    }

    pub(super) fn finish_overrule(&mut self, answers: Answers) {
        let inquiry = self.inquiry.take().expect("only an inquiry asks");
        self.store_new_entries();
        // Any of these may have been acknowledged by a leader that is now gone.
        let applied = self.raft.raft_log.applied;
        let mut entries = Vec::from_iter(self.raft.store().recent_from(applied + 1).cloned());
        let decided = self.check_others(answers).and_then(|reports| {
            if inquiry.replier.is_closed() {
                return Err("the operator has gone".to_owned());
            }
            let commands: Vec<Bytes> = entries.iter().flat_map(Entry::commands).collect();
            Ok(((inquiry.command)(commands)?, reports))
        });
        let (command, reports) = match decided {
            Ok(decided) => decided,
            Err(reason) => {
                self.shared.is_overruling.store(false, Ordering::SeqCst);
                return drop(inquiry.replier.send(Err(ChangeError::Refused(reason))));
            }
        };
        let last = self.last_position();

        // A change of members in the log may have been confirmed, like any write there.
        let logged = self.proposed_memberships().pop();
        let mut membership = logged.unwrap_or_else(|| self.membership.clone());
        if membership.member(self.id).is_none() {
            let config = &self.shared.config;
            let url = config.members[&config.name].clone();
            membership
                .members
                .retain(|it| it.name != config.name && it.url != url);
            membership.members.push(MemberRecord {
                id: self.id,
                name: config.name.clone(),
                url,
                ..MemberRecord::default()
            });
            membership.members.sort_by_key(|member| member.id);
        }
        limit_to_log(&mut membership.endings, last);
        // Empty members may still wait for the data of an earlier overrule, which is lost. The same goes
        // for a rival whose members are all silent.
        let others = reports.iter().filter_map(|it| it.membership.as_ref());
        let rivals = (others.filter(|it| self.is_rival(it)).map(|it| it.history))
            .chain(self.disputes.open_rivals(&self.membership));
        // This log holds nothing of a rival history, whose positions do not compare with its own.
        let ends = rivals.map(|history| (history, Position::default()));
        for (history, last) in ends.chain([(self.membership.history, last)]) {
            if membership.ending_of(history).is_none() {
                membership.endings.push(Ending {
                    history,
                    founder: self.id,
                    last: Some(last),
                    round: self.disputes.last_round(),
                });
            }
        }
        let membership = membership.refounded(self.id, last.index + 1, random_id(&mut self.random));

        let term = self.raft.term + 1;
        let first_entries = [
            Entry::with_membership(&membership),
            Entry::with_commands(0, 0, vec![command]),
        ];
        let numbered = (last.index + 1..).zip(first_entries);
        entries.extend(numbered.map(|(index, entry)| Entry {
            term,
            index,
            ..entry
        }));
        let held = self.snapshot_header();
        let record = Batch {
            term,
            vote: self.id,
            commit: last.index + 2,
            restart_after: held.position,
            entries,
        };
        self.exit = Some(Exit::Restart(Restart::Overruled(Box::new(Overrule {
            held,
            record,
            membership,
            replier: inquiry.replier,
        }))));
    }

    fn is_rival(&self, theirs: &Membership) -> bool {
        theirs.is_related(&self.membership) && self.membership.is_rivalled_by(theirs.history)
    }

    fn check_own_state(&self) -> Result<(), String> {
        let is_discarded = self.disputes.is_discarded(self.membership.history);
        if is_discarded || self.is_paused() && self.leader().is_some() {
            return Err(self.explain_pause());
        }
        let healthy = self.membership.voters().filter(|id| self.is_healthy(*id));
        let reason = if self.membership.history == 0 || self.raft.raft_log.last_index() == 0 {
            "this member holds no data; overrule on another, or restore a backup"
        } else if self.leader().is_some() || healthy.count() >= self.membership.majority() {
            "the cluster has a leader or can elect one, so there is nothing to overrule"
        } else if self.snapshots.fetching || self.replacement.is_fetching {
            // The fetched snapshot may already be on the disk. At the next start it would be taken
            // for newer than the overrule's snapshot, and undo the overrule.
            "this member is still fetching a snapshot; try again"
        } else if self.shared.applied.load(Ordering::Acquire) < self.raft.raft_log.applied {
            "this member is still applying its log; try again"
        } else {
            return Ok(());
        };
        Err(reason.to_owned())
    }

    /// Returns the reports of those that are in reach, if none of them stands in the way.
    fn check_others(&self, answers: Answers) -> Result<Vec<Report>, String> {
        self.check_own_state()?;
        let mut reports = Vec::from_iter(self.recent_reports().cloned());
        for (name, answer) in answers {
            let description = match answer {
                Ok(description) => description,
                Err(error) if error.message() == Phase::Loading.to_string() => {
                    return Err(format!(
                        "{name} is loading its data, and may hold more than this member; try again"
                    ));
                }
                Err(error) => match refusal_in(&error) {
                    // Anything may have taken a removed member's address.
                    Some(why) if self.has_member_named(&name) => {
                        return Err(format!(
                            "{name} answers, but the two do not accept each other ({why}); mend the \
                             certificates, or stop it; if something else has its address, give it \
                             another in --members"
                        ));
                    }
                    _ => continue,
                },
            };
            // A URL that is out of date may lead to this very process.
            if (description.report.as_ref()).is_some_and(|it| it.incarnation == self.incarnation) {
                continue;
            }
            if description.is_overruling {
                return Err(format!(
                    "{name} is being overruled too; overrule on one member"
                ));
            }
            let is_related = description
                .membership
                .is_some_and(|it| it.is_related(&self.membership));
            match description.report {
                Some(report) => reports.push(report),
                None if is_related && reports.iter().all(|it| it.name != description.name) => {
                    return Err(format!(
                        "{name} runs, but has not said what it holds; try again"
                    ));
                }
                None => {}
            }
        }
        reports.sort_by_key(|report| std::cmp::Reverse(report.last));
        reports.iter().try_for_each(|it| self.check_report(it))?;
        // A removed member may hold the only copy of what it helped to commit. Anything else that
        // it has to offer is out of date.
        let lacks_removal = |report: &Report| {
            report
                .membership
                .as_ref()
                .is_some_and(|it| it.is_same(&self.membership))
                && report.is_member()
                && report.last < Some(self.last_position())
        };
        if self.is_removed() && !reports.iter().any(lacks_removal) {
            return Err("this member was removed; overrule on another".to_owned());
        }
        Ok(reports)
    }

    fn has_member_named(&self, name: &str) -> bool {
        let mut members = self.membership.members.iter();
        let listed = self.shared.config.members.get(name);
        members.any(|it| self.membership.names([it.id]) == name)
            || listed.is_some_and(|url| self.membership.member_at(name, url).is_some())
    }

    /// Fails if the sender has a member's name and the data of an unrelated history. Such histories
    /// never pause for each other, so after an overrule both would take writes for good.
    pub(super) fn check_not_restored(&self, report: &Report) -> Result<(), String> {
        let is_unrelated = |theirs: &Membership| {
            !theirs.is_compatible(&self.membership) && !theirs.is_related(&self.membership)
        };
        let is_member = self.has_member_named(&report.name);
        match is_member && report.has_data() && report.membership.as_ref().is_some_and(is_unrelated)
        {
            true => Err(format!(
                "{} keeps an unrelated history, as after a restore; stop the members that keep the \
                 wrong one, and empty their directories",
                report.name
            )),
            false => Ok(()),
        }
    }

    fn check_report(&self, report: &Report) -> Result<(), String> {
        let (name, last) = (&report.name, report.last.unwrap_or_default());
        let Some(theirs) = report
            .membership
            .as_ref()
            .filter(|it| it.is_related(&self.membership))
        else {
            return self.check_not_restored(report);
        };
        let is_longer = theirs.history == self.membership.history && last > self.last_position();
        if self.disputes.is_discarded(theirs.history) {
            Ok(())
        } else if theirs.history != self.membership.history
            && (report.has_leader || self.is_rival(theirs) && report.has_data())
        {
            Err(format!(
                "{name} holds the data of another history; choose one with `tidemark resolve` first"
            ))
        } else if report.has_leader {
            Err(format!(
                "{name} has a leader, so there is nothing to overrule"
            ))
        } else if is_longer {
            Err(format!("{name} holds a longer log; overrule there instead"))
        } else {
            Ok(())
        }
    }
}

/// A member that is still refilling holds only a part of what the earlier overrules took over. Its own
/// overrule must not vouch for the rest.
fn limit_to_log(endings: &mut [Ending], last: Position) {
    let ends = endings.iter_mut().filter_map(|ending| ending.last.as_mut());
    ends.filter(|end| end.index > last.index)
        .for_each(|end| *end = last);
}

/// Why a call failed, if that was for a certificate or for rights, and so shows that something runs there.
fn refusal_in(failure: &Status) -> Option<String> {
    if failure.code() == Code::PermissionDenied {
        return Some(failure.message().to_owned());
    }
    let causes = std::iter::successors(failure.source(), |&cause| cause.source());
    let mut errors = causes.filter_map(|cause| cause.downcast_ref::<io::Error>());
    // That is how a failure of TLS arrives.
    let refusal = errors.find(|error| error.kind() == io::ErrorKind::InvalidData);
    refusal.map(ToString::to_string)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overrule_vouches_for_no_more_of_an_earlier_history_than_its_log_holds() {
        let at = |term, index| Some(Position { term, index });
        let mut endings = [at(0, 0), at(1, 5), at(3, 20)].map(|last| Ending {
            last,
            ..Ending::default()
        });
        limit_to_log(&mut endings, Position { term: 2, index: 9 });
        assert_eq!(endings.map(|it| it.last), [at(0, 0), at(1, 5), at(2, 9)]);
    }
}
