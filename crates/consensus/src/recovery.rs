//! Decides when a member that has just started may trust its disk again.
//!
//! A disk cannot show that it is old, so every start begins by bounding, from the other members'
//! reports, what this member's earlier incarnations may have promised. `journal/recovery.md` has
//! the argument for each rule.

use std::collections::BTreeMap;

use crate::MemberId;
use crate::wire::{Membership, Position, Promises, Report};

pub const OVERRULE_HINT: &str = "if they are gone for good, see `tidemark overrule --help`";
const SAFE_WAYS: &str = "to lose nothing, start them; or, for fewer than half of the voters, start \
    an empty member of that name, and run `tidemark member disk-lost` at its URL";

/// How far a member has come in proving its disk.
#[derive(Clone, Debug, PartialEq)]
pub enum Trust {
    /// Takes no part in Raft, for the reason given.
    Waiting(String),
    /// Follows only leaders of at least the promised term, and votes only in later terms and for
    /// logs that reach the promised position. Neither campaigns nor confirms reads.
    Bounded(Promises),
    /// Its synced log has reached the promised position.
    Trusted(Promises),
}

impl Trust {
    pub fn promises(&self) -> Option<Promises> {
        match self {
            Self::Waiting(_) => None,
            Self::Bounded(promises) | Self::Trusted(promises) => Some(*promises),
        }
    }

    pub fn is_trusted(&self) -> bool {
        matches!(self, Self::Trusted(_))
    }
}

impl Promises {
    pub fn position(&self) -> Position {
        self.log.unwrap_or_default()
    }
}

impl Report {
    pub fn has_data(&self) -> bool {
        self.last.is_some_and(|last| last.index > 0)
    }

    /// Whether its sender believes that it is a member.
    pub fn is_member(&self) -> bool {
        let membership = self.membership.as_ref();
        membership.is_some_and(|membership| membership.member(self.id).is_some())
    }
}

/// What a member has heard since it started.
pub struct Poll<'a> {
    pub me: MemberId,
    /// The newest membership known to be committed.
    pub membership: &'a Membership,
    /// The latest report of each member of this history, `me` included.
    pub reports: BTreeMap<MemberId, &'a Report>,
    /// Whether absent members have had time to connect. Doing without them costs an election.
    pub waited: bool,
    /// The generation that this process has claimed, or zero.
    pub generation: u64,
    /// Learners that the operator is removing, and so vouches were never promoted.
    pub excused: &'a [MemberId],
}

impl Poll<'_> {
    /// The bound on this member's promises, or why there is none yet.
    pub fn conclude(&self) -> Result<Promises, String> {
        // Any membership in anyone's log may turn out to have been committed.
        let proposed = self.reports.values().flat_map(|report| &report.proposed);
        let memberships: Vec<_> = proposed
            .filter(|membership| membership.index > self.membership.index)
            .chain([self.membership])
            .collect();
        let term = self
            .reports
            .values()
            .map(|report| report.term)
            .max()
            .unwrap_or(0);
        let log = self
            .reports
            .values()
            .filter_map(|report| report.last)
            .max()
            .unwrap_or_default();

        let absent: Vec<_> = memberships
            .iter()
            .flat_map(|membership| self.absent(membership))
            .collect();
        if absent.is_empty() {
            self.check_enough_disks_remain(log)?;
            // No log reaches the last change of members. With an even number of voters, a member
            // that has since been removed may hold the only copy.
            if log.index < self.membership.index {
                return Err(format!(
                    "waiting for lost data: no member holds the last change of members, so \
                     acknowledged writes may be missing; {OVERRULE_HINT}"
                ));
            }
            return Ok(Promises {
                term,
                log: Some(log),
            });
        }
        if let Some(predecessor_promises) = self
            .reports
            .values()
            .filter(|report| self.knows_generation(report))
            .find_map(|report| report.predecessor_promises)
        {
            return Ok(predecessor_promises);
        }
        if self.waited
            && memberships
                .iter()
                .all(|membership| self.has_trusted_majority(membership))
        {
            // An absent member may hold this one's vote for the next term, or its acknowledgement
            // of entries that nobody present has yet. A leader of a later term settles both.
            return Ok(Promises {
                term: term + 1,
                log: Some(Position {
                    term: term + 1,
                    index: 0,
                }),
            });
        }
        let mut absent = absent;
        absent.sort_unstable();
        absent.dedup();
        let removal = match self.membership.voters().eq([self.me]) {
            true => "; `tidemark member remove` takes out one that never started",
            false => "",
        };
        Err(format!(
            "waiting for {}: this member's disk could be an old copy, and only they could tell{removal}; {SAFE_WAYS}; failing that, {OVERRULE_HINT}",
            self.membership.names(absent)
        ))
    }

    /// Those whose word is needed under `membership` and is missing.
    fn absent(&self, membership: &Membership) -> Vec<MemberId> {
        // A sole voter may since have promoted its learners, and nobody else would know.
        let alone = membership.voters().eq([self.me]);
        let needed: Vec<_> = membership
            .members
            .iter()
            .filter(|member| member.votes() || alone && !self.excused.contains(&member.id))
            .map(|member| member.id)
            .collect();
        // A report counts only if it was made after every untrusted member had started. Otherwise
        // an entry could move from such a member's previous incarnation to a member that has
        // already reported, and appear in no report.
        let untrusted = || {
            let reports = needed
                .iter()
                .chain([&self.me])
                .filter_map(|id| self.reports.get(id));
            reports.filter(|report| !report.trusted)
        };
        let is_current = |report: &&Report| {
            untrusted()
                .all(|other| other.id == report.id || report.seen.contains(&other.incarnation))
        };
        // A removed member is not asked, yet it may hold this member's vote or acknowledgement. A
        // member that has not heard of the removal could still complete its majority. So a report
        // counts only if its sender knows the membership.
        let knows_membership = |report: &&Report| {
            report.membership.as_ref().map(|its| its.index) >= Some(self.membership.index)
        };
        let counts = |report: &&Report| {
            is_current(report) && knows_membership(report) && self.knows_generation(report)
        };
        let is_absent = |id: &MemberId| !self.reports.get(id).is_some_and(counts);
        let mut absent = Vec::from_iter(needed.iter().copied().filter(is_absent));
        // Joining members may have got their votes since. If no majority of all answers, and no voter
        // is trusted, every one that answers could have an old disk.
        let intended = membership.intended_voters().count();
        let absent_joiners = Vec::from_iter(membership.joining().filter(is_absent));
        let is_trusted = |id| self.reports.get(&id).is_some_and(|it| it.trusted);
        if 2 * absent_joiners.len() >= intended
            && membership.voters().count() > 1
            && !membership.voters().any(is_trusted)
        {
            absent.extend(absent_joiners);
        }
        absent
    }

    /// Whether the sender has shut out this member's earlier processes, which may still be alive,
    /// and tells everyone whom it talks to.
    fn knows_generation(&self, report: &Report) -> bool {
        let known = report.generations.get(&self.me).copied();
        known.unwrap_or(0) >= self.generation
    }

    fn has_trusted_majority(&self, membership: &Membership) -> bool {
        let incarnation = self.reports[&self.me].incarnation;
        let vouches = |report: &&&Report| {
            report.trusted && report.seen.contains(&incarnation) && self.knows_generation(report)
        };
        let vouching = membership
            .voters()
            .filter_map(|id| self.reports.get(&id).filter(vouches));
        vouching.count() >= membership.majority()
    }

    /// An old disk cannot be recognised, but an empty one can. If a majority is empty, an
    /// acknowledged write may have been on those disks alone.
    fn check_enough_disks_remain(&self, log: Position) -> Result<(), String> {
        let blank: Vec<_> = self
            .membership
            .voters()
            .filter(|id| self.reports[id].blank)
            .collect();
        let is_first_boot = log.index == 0 && self.membership.history == 0;
        if is_first_boot || blank.len() < self.membership.majority() {
            return Ok(());
        }
        Err(format!(
            "waiting for the data of {}: a majority has lost its disks, so acknowledged writes may be \
             missing; {OVERRULE_HINT}",
            self.membership.names(blank)
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::MemberRecord;

    fn membership(index: u64, voters: &[MemberId]) -> Membership {
        let members = voters
            .iter()
            .map(|&id| MemberRecord {
                id,
                name: format!("m{id}"),
                ..MemberRecord::default()
            })
            .collect();
        Membership {
            index,
            history: 1,
            members,
            ..Membership::default()
        }
    }

    /// Member 1 is the one recovering. Incarnations equal ids, and everyone has seen everyone.
    fn reports(ids: &[MemberId]) -> Vec<Report> {
        let report = |&id| Report {
            id,
            incarnation: id,
            membership: Some(membership(1, ids)),
            term: 4,
            last: Some(Position {
                term: 4,
                index: 10 * id,
            }),
            trusted: id != 1,
            seen: ids.to_vec(),
            ..Report::default()
        };
        ids.iter().map(report).collect()
    }

    fn conclude(voters: &[MemberId], reports: &[Report]) -> Result<(u64, u64, u64), String> {
        let reports = reports.iter().map(|report| (report.id, report)).collect();
        let promises = Poll {
            me: 1,
            membership: &membership(1, voters),
            reports,
            waited: true,
            generation: 0,
            excused: &[],
        }
        .conclude()?;
        Ok((
            promises.term,
            promises.position().term,
            promises.position().index,
        ))
    }

    #[test]
    fn with_all_present_the_best_log_is_the_bound() {
        let mut reports = reports(&[1, 2, 3]);
        reports.iter_mut().for_each(|report| report.trusted = false);
        assert_eq!(conclude(&[1, 2, 3], &reports), Ok((4, 4, 30)));
    }

    #[test]
    fn a_report_older_than_an_untrusted_process_does_not_count() {
        let mut reports = reports(&[1, 2, 3]);
        reports[1].seen = vec![1];
        assert!(conclude(&[1, 2, 3], &reports).is_ok());
        reports[2].trusted = false;
        assert!(
            conclude(&[1, 2, 3], &reports)
                .unwrap_err()
                .starts_with("waiting for m2:")
        );
    }

    #[test]
    fn without_one_of_five_the_other_three_must_be_trusted_and_hold_an_election() {
        let mut reports = reports(&[1, 2, 3, 4]);
        assert_eq!(conclude(&[1, 2, 3, 4, 5], &reports), Ok((5, 5, 0)));
        reports[1].trusted = false;
        assert!(conclude(&[1, 2, 3, 4, 5], &reports).is_err());
    }

    #[test]
    fn a_membership_that_may_be_committed_must_be_satisfied_too() {
        let mut reports = reports(&[1, 2]);
        assert!(conclude(&[1, 2], &reports).is_ok());
        reports[1].proposed = vec![membership(2, &[1, 2, 3])];
        assert!(conclude(&[1, 2], &reports).is_err());
    }
}
