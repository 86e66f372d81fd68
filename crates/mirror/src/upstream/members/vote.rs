//! Decides when a mirror takes on a history that it does not hold: its first, or a replacement.
//!
//! One member's word is not enough. A member that lost its disk can come back as a cluster of its
//! own, and its empty history would tell every client that its objects are gone.

use tidemark_history::{HistoryId, Revision};

use super::roster::Roster;

/// A history, and those that it has replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    pub identity: HistoryId,
    pub predecessors: Vec<HistoryId>,
}

/// One of the configured addresses.
pub struct Voter<'a> {
    pub url: &'a str,
    /// Whether it is known to be a cache, and no member of the store.
    pub is_cache: bool,
    /// Whether it is known to hold no other history than the one on offer, although it is silent.
    pub abstains: bool,
    /// `None` if it is silent, or serves the history that the mirror holds.
    pub vote: Option<&'a Vote>,
}

/// An answer to a probe, from a history that the mirror does not hold.
#[derive(Clone, Debug, Default)]
pub struct Vote {
    pub lineage: Lineage,
    pub revision: Revision,
    /// The member that answered. A cache gives zero.
    pub member_id: u64,
    pub roster: Option<Roster>,
}

impl Vote {
    /// Whether both come from one cluster. etcd derives its identity from its flags, so a stray
    /// can share it with the cluster that it left.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let rosters = self.roster.as_ref().zip(other.roster.as_ref());
        self.lineage.identity == other.lineage.identity
            && rosters.is_none_or(|(own, other)| own.continues(other) && other.continues(own))
    }

    fn is_by_same_member(&self, other: &Self) -> bool {
        self.member_id != 0 && self.member_id == other.member_id && self.agrees_with(other)
    }
}

/// The position of the voter whose answer replaces the `held` history, if there is one.
pub fn winner(held: Option<&Lineage>, voters: &[Voter]) -> Option<usize> {
    // A cache only repeats what members say, so it speaks for a history only where there are none.
    let only_caches = (voters.iter()).all(|voter| voter.is_cache || voter.vote.is_none());
    let counts = |voter: &&Voter| only_caches || !voter.is_cache;
    let mut electorate = Vec::<&Voter>::new();
    for voter in voters.iter().filter(counts) {
        // Two addresses may lead to one member, which still has only one vote.
        let mut earlier = electorate.iter().filter_map(|it| it.vote.zip(voter.vote));
        if !earlier.any(|(other, own)| own.is_by_same_member(other)) {
            electorate.push(voter);
        }
    }
    let succeeds_held =
        |vote: &Vote| held.is_some_and(|it| vote.lineage.predecessors.contains(&it.identity));
    let wins = |vote: &Vote| {
        let votes = electorate.iter().filter_map(|voter| voter.vote);
        let agreeing = votes.filter(|other| other.agrees_with(vote)).count();
        // A cache that serves another history, or may yet say so, counts against this one.
        let objects = |voter: &&Voter| {
            !counts(voter) && !voter.abstains && !voter.vote.is_some_and(|it| it.agrees_with(vote))
        };
        let counted = electorate.len() + voters.iter().filter(objects).count();
        // Members that have not heard of an overrule must not lead the mirror back.
        if held.is_some_and(|it| it.predecessors.contains(&vote.lineage.identity)) {
            return agreeing == counted;
        }
        // Two addresses have no majority while one is down. A cluster that lists both as its
        // members is the one that was meant, and a cache has held this vote itself.
        let breaks_tie = match &vote.roster {
            Some(roster) => {
                counted == electorate.len()
                    && electorate.iter().all(|voter| roster.lists(voter.url))
            }
            None => only_caches && held.is_none(),
        };
        2 * agreeing + usize::from(breaks_tie) > counted
    };
    let votes = (0..voters.len()).filter_map(|at| Some((at, voters[at].vote?)));
    votes
        .filter(|(_, vote)| succeeds_held(vote) || wins(vote))
        // Should a stray pass for one of the cluster, it is the one that has fallen behind.
        .max_by_key(|&(at, vote)| (succeeds_held(vote), vote.revision, std::cmp::Reverse(at)))
        .map(|(at, _)| at)
}

#[cfg(test)]
mod tests {
    use super::*;

    const URLS: [&str; 3] = ["http://a:1", "b:1", "http://c:1"];

    fn lineage(identity: u64, predecessors: &[u64]) -> Lineage {
        Lineage {
            identity: HistoryId(identity),
            predecessors: predecessors.iter().copied().map(HistoryId).collect(),
        }
    }

    /// From a cluster whose members are at these of [`URLS`].
    fn member(lineage: Lineage, members: &[usize]) -> Option<Vote> {
        let members = members.iter().map(|&at| (at as u64, URLS[at]));
        Some(Vote {
            lineage,
            revision: Revision(1),
            member_id: 0,
            roster: Some(Roster::of(members)),
        })
    }

    fn cache(identity: u64) -> Option<Vote> {
        Some(Vote {
            lineage: lineage(identity, &[]),
            ..Vote::default()
        })
    }

    /// The first `caches` voters are caches.
    fn count(held: Option<Lineage>, caches: usize, votes: &[Option<Vote>]) -> Option<usize> {
        let voters = votes.iter().enumerate().map(|(at, vote)| Voter {
            url: URLS[at],
            is_cache: at < caches,
            abstains: vote.is_none(),
            vote: vote.as_ref(),
        });
        winner(held.as_ref(), &Vec::from_iter(voters))
    }

    #[test]
    fn a_history_needs_most_members_and_one_of_one_counts() {
        for held in [None, Some(lineage(1, &[]))] {
            let count = |votes: &[_]| count(held.clone(), 0, votes);
            let stray = |at| member(lineage(9, &[]), &[at]);
            let good = || member(lineage(2, &[]), &[0, 1, 2]);
            assert_eq!(count(&[stray(0), None, None]), None);
            assert_eq!(count(&[stray(0), good(), None]), None);
            assert_eq!(count(&[stray(0), good(), good()]), Some(1));
            assert_eq!(count(&[stray(0), stray(1), None]), None);
            assert_eq!(count(&[stray(0), None]), None);
            assert_eq!(count(&[None, good()]), Some(1));
            assert_eq!(count(&[stray(0)]), Some(0));
        }
    }

    #[test]
    fn a_stray_with_the_clusters_identity_does_not_count_towards_it() {
        let stray = || member(lineage(2, &[]), &[0]);
        let good = || member(lineage(2, &[]), &[0, 1, 2]);
        assert_eq!(count(None, 0, &[stray(), good(), None]), None);
        assert_eq!(count(None, 0, &[stray(), good(), good()]), Some(1));
    }

    #[test]
    fn one_successor_is_enough_and_only_all_members_lead_back() {
        let old = || member(lineage(1, &[]), &[0, 1, 2]);
        let new = || member(lineage(2, &[1]), &[0, 1, 2]);
        let holding = |held, votes: &[_]| count(Some(held), 0, votes);
        assert_eq!(holding(lineage(1, &[]), &[None, None, new()]), Some(2));
        assert_eq!(holding(lineage(7, &[]), &[None, None, new()]), None);
        assert_eq!(holding(lineage(2, &[1]), &[old(), old(), None]), None);
        assert_eq!(holding(lineage(2, &[1]), &[old(), old(), old()]), Some(0));
    }

    #[test]
    fn a_cache_counts_against_a_member_unless_it_agrees_or_abstains() {
        let store = || member(lineage(2, &[]), &[1, 2]);
        assert_eq!(count(None, 1, &[cache(1), store()]), None);
        assert!(count(None, 1, &[cache(2), store()]).is_some());
        assert_eq!(count(None, 1, &[cache(1), store(), store()]), Some(1));
        let vote = store();
        let voters = [(0, None), (1, vote.as_ref())].map(|(at, vote)| Voter {
            url: URLS[at],
            is_cache: at == 0,
            abstains: false,
            vote,
        });
        assert_eq!(winner(None, &voters), None);
        assert_eq!(winner(Some(&lineage(1, &[])), &voters), None);
    }

    #[test]
    fn caches_elect_only_among_themselves_and_half_of_them_replace_nothing() {
        let (held, store) = (Some(lineage(1, &[])), member(lineage(2, &[]), &[1]));
        assert_eq!(count(None, 1, &[None, store.clone()]), Some(1));
        assert_eq!(count(None, 1, &[cache(2), store, None]), None);
        assert_eq!(count(None, 1, &[cache(2), None]), Some(0));
        assert_eq!(count(held.clone(), 1, &[cache(2), None]), None);
        assert_eq!(count(held, 2, &[cache(2), cache(2)]), Some(0));
    }
}
