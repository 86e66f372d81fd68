//! Decides when a mirror takes on a history that it does not hold: its first, or a replacement.
//!
//! One member's word is not enough. A member that lost its disk can come back as a cluster of its
//! own, and its empty history would tell every client that its objects are gone. journal/trust.md
//! has the argument.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_history::{HistoryId, Revision};
use tidemark_proto::tidemark::v1::ProbeResponse;

use super::roster::{Roster, Seat};

/// The histories that one has replaced, each with the round in which `tidemark resolve` discarded it,
/// or zero if only an overrule has ended it.
pub type Predecessors = BTreeMap<HistoryId, u64>;

pub fn predecessors_in(answer: &ProbeResponse) -> Predecessors {
    let with_round = |id: &u64| (HistoryId(*id), *answer.discarded_in.get(id).unwrap_or(&0));
    answer.predecessors.iter().map(with_round).collect()
}

/// A history, and those that it has replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    pub identity: HistoryId,
    pub predecessors: Predecessors,
}

impl Lineage {
    /// Whether the operator's last word on the two was for this one. Each side may have been chosen
    /// at some time, and only one of them may have heard of the later choice.
    fn has_replaced(&self, other: &Self) -> bool {
        self.predecessors.get(&other.identity) > other.predecessors.get(&self.identity)
    }

    /// How the operator leads a cache from `held` to this one, if both began with overrules of one
    /// history, and nobody has chosen between them.
    pub fn choice_over(&self, held: &Self) -> Option<String> {
        let (keep, discard) = (self.identity.0, held.identity.0);
        let is_shared = |ended| held.predecessors.contains_key(ended);
        let is_open = keep != discard
            && self.predecessors.keys().any(is_shared)
            && !self.has_replaced(held)
            && !held.has_replaced(self);
        is_open.then(|| {
            format!("you choose it with `tidemark resolve --keep {keep:x} --discard {discard:x}`")
        })
    }
}

/// An answer to a probe, from a history that the mirror does not hold.
#[derive(Clone, Debug, Default)]
pub struct Vote {
    pub url: String,
    /// The member of the mirror's own cluster that last answered at that address.
    pub displaced: Option<Seat>,
    pub lineage: Lineage,
    pub revision: Revision,
    pub is_cache: bool,
    pub member_id: u64,
    pub roster: Option<Arc<Roster>>,
}

/// What the mirror knows as it counts the votes.
pub struct Election<'a> {
    /// The configured addresses.
    pub addresses: &'a [&'a str],
    /// Whether each of them has answered, or has failed to.
    pub has_tried_all: bool,
    pub held: Option<Lineage>,
    /// The members of the cluster that serves `held`.
    pub roster: Option<&'a Roster>,
    /// At most one from each address.
    pub votes: &'a [&'a Vote],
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
        !self.is_cache && self.member_id == other.member_id && self.agrees_with(other)
    }

    fn is_in(&self, seat: &Seat) -> bool {
        seat.is_at(&self.url) || self.displaced.as_ref() == Some(seat)
    }
}

impl Election<'_> {
    /// The position of the vote whose history the mirror takes on, if there is one.
    pub fn winner(&self) -> Option<usize> {
        let succeeds_held = |vote| self.succeeds_held(vote);
        (self.votes.iter().enumerate())
            .filter(|(_, vote)| succeeds_held(vote) || self.is_won_by(vote))
            // Should a stray pass for one of the cluster, it is the one that has fallen behind.
            .max_by_key(|&(at, vote)| (succeeds_held(vote), vote.revision, Reverse(at)))
            .map(|(at, _)| at)
    }

    /// Whether the history of `vote` has replaced the mirror's, or the one that it would start with.
    fn succeeds_held(&self, vote: &Vote) -> bool {
        let replaces = |it: &&Vote| vote.lineage.has_replaced(&it.lineage) && self.is_won_by(it);
        match &self.held {
            Some(held) => vote.lineage.has_replaced(held),
            None => self.votes.iter().any(replaces),
        }
    }

    /// Whether enough servers stand behind `vote` that no other history can be the store's.
    pub fn is_won_by(&self, vote: &Vote) -> bool {
        // Members that have not heard of an overrule, or of a choice, must not lead the mirror back.
        if (self.held.as_ref()).is_some_and(|held| held.has_replaced(&vote.lineage)) {
            let agrees = |url| (self.votes.iter()).any(|it| it.url == url && it.agrees_with(vote));
            return self.addresses.iter().copied().all(agrees);
        }
        match self.roster {
            // An address that was only learned may have been given to another cluster since.
            Some(roster) => {
                (self.addresses.contains(&&*vote.url) || self.is_by_known_member(roster, vote))
                    && 2 * self.seats_taken(roster, vote) > roster.voters.len()
            }
            None => self.has_most_addresses(vote),
        }
    }

    /// Whether `vote` has the ids of the mirror's own cluster, and of its member at that address. That
    /// is etcd after a restore, or after an outage that leaves nothing to compare.
    fn is_by_known_member(&self, own: &Roster, vote: &Vote) -> bool {
        (self.held.as_ref()).is_some_and(|held| held.identity == vote.lineage.identity)
            && (own.seat_of(vote.member_id)).is_some_and(|seat| seat.is_at(&vote.url))
    }

    /// How many of the voters in `own` are known to have made way for the history of `vote`.
    fn seats_taken(&self, own: &Roster, vote: &Vote) -> usize {
        let agreeing = self.votes.iter().filter(|it| it.agrees_with(vote));
        let mut answering = once_each(agreeing.copied());
        let answered = seats_matched(own, &mut answering, |vote, seat| vote.is_in(seat));
        // It has answered a probe, so most of its own voters are up.
        let listed = vote.roster.as_ref().map_or(0, |theirs| {
            let mut elsewhere = Vec::from_iter(&theirs.voters);
            seats_matched(own, &mut elsewhere, |it, seat| {
                it.urls.iter().any(|url| seat.is_at(url))
            });
            (theirs.voters.len() / 2 + 1).saturating_sub(elsewhere.len())
        });
        answered.max(listed)
    }

    fn has_most_addresses(&self, vote: &Vote) -> bool {
        let voters = once_each(self.votes.iter().copied());
        let counted = self.addresses.len() - (self.votes.len() - voters.len());
        let agreeing = voters.iter().filter(|it| it.agrees_with(vote)).count();
        // Two addresses have no majority while one is down. A cluster that lists both as its
        // members is the one that was meant, and a cache has held this vote itself.
        let breaks_tie = match vote.is_cache {
            true => self.held.is_none() && self.has_tried_all && agreeing == voters.len(),
            false => (vote.roster.as_ref())
                .is_some_and(|roster| self.addresses.iter().all(|url| roster.lists(url))),
        };
        2 * agreeing + usize::from(breaks_tie) > counted
    }
}

/// Two addresses may lead to one member, which still has only one vote.
fn once_each<'a>(votes: impl Iterator<Item = &'a Vote>) -> Vec<&'a Vote> {
    let mut kept = Vec::<&Vote>::new();
    for vote in votes {
        if !kept.iter().any(|earlier| earlier.is_by_same_member(vote)) {
            kept.push(vote);
        }
    }
    kept
}

/// Takes one of the `claimants` out for each voter's seat that it `fits`, and counts those.
fn seats_matched<T>(
    roster: &Roster,
    claimants: &mut Vec<T>,
    fits: impl Fn(&T, &Seat) -> bool,
) -> usize {
    let taken = roster.voters.iter().filter_map(|seat| {
        let at = claimants.iter().position(|it| fits(it, seat))?;
        Some(claimants.swap_remove(at))
    });
    taken.count()
}

#[cfg(test)]
mod tests {
    use super::*;

    const URLS: [&str; 6] = ["http://a:1", "b:1", "http://c:1", "d:1", "e:1", "f:1"];

    fn lineage(identity: u64, predecessors: &[u64]) -> Lineage {
        Lineage {
            identity: HistoryId(identity),
            predecessors: predecessors.iter().map(|it| (HistoryId(*it), 0)).collect(),
        }
    }

    /// A cluster whose members are at these of [`URLS`].
    fn roster(members: &[usize]) -> Roster {
        let seat = |&at: &usize| Seat {
            id: at as u64,
            urls: vec![URLS[at].into()],
        };
        Roster {
            cluster_id: 0,
            voters: members.iter().map(seat).collect(),
            learners: Vec::new(),
        }
    }

    fn member(at: usize, lineage: Lineage, members: &[usize]) -> Vote {
        Vote {
            url: URLS[at].into(),
            lineage,
            member_id: at as u64,
            roster: Some(roster(members).into()),
            ..Vote::default()
        }
    }

    fn cache(at: usize, identity: u64) -> Vote {
        Vote {
            url: URLS[at].into(),
            lineage: lineage(identity, &[]),
            is_cache: true,
            ..Vote::default()
        }
    }

    /// The mirror is configured with the first `addresses` of [`URLS`].
    fn count(
        addresses: usize,
        held: Option<Lineage>,
        members: Option<&[usize]>,
        votes: &[Vote],
    ) -> Option<usize> {
        let election = Election {
            addresses: &URLS[..addresses],
            has_tried_all: true,
            held,
            roster: None,
            votes: &Vec::from_iter(votes),
        };
        let own = members.map(roster);
        let roster = own.as_ref();
        Election { roster, ..election }.winner()
    }

    #[test]
    fn where_no_members_are_known_a_history_needs_most_addresses_and_one_of_one_counts() {
        for held in [None, Some(lineage(1, &[]))] {
            let count = |addresses, votes: &[_]| count(addresses, held.clone(), None, votes);
            let stray = |at| member(at, lineage(9, &[]), &[at]);
            let good = |at| member(at, lineage(2, &[]), &[0, 1, 2]);
            assert_eq!(count(3, &[stray(0)]), None);
            assert_eq!(count(3, &[stray(0), good(1)]), None);
            assert_eq!(count(3, &[stray(0), good(1), good(2)]), Some(1));
            assert_eq!(count(3, &[stray(0), stray(1)]), None);
            assert_eq!(count(2, &[stray(0)]), None);
            assert_eq!(count(2, &[good(1)]), Some(0));
            assert_eq!(count(1, &[stray(0)]), Some(0));
        }
    }

    #[test]
    fn a_stray_with_the_clusters_identity_does_not_count_towards_it() {
        let stray = || member(0, lineage(2, &[]), &[0]);
        let good = |at| member(at, lineage(2, &[]), &[0, 1, 2]);
        assert_eq!(count(3, None, None, &[stray(), good(1)]), None);
        assert_eq!(count(3, None, None, &[stray(), good(1), good(2)]), Some(1));
    }

    #[test]
    fn one_successor_is_enough_and_only_all_members_lead_back() {
        let old = |at| member(at, lineage(1, &[]), &[0, 1, 2]);
        let new = || member(2, lineage(2, &[1]), &[2]);
        let holding = |held, votes: &[_]| count(3, Some(held), Some(&[0, 1, 2]), votes);
        assert_eq!(holding(lineage(1, &[]), &[new()]), Some(0));
        assert_eq!(count(3, None, None, &[old(0), old(1), new()]), Some(2));
        assert_eq!(holding(lineage(7, &[]), &[new()]), None);
        assert_eq!(holding(lineage(2, &[1]), &[old(0), old(1)]), None);
        assert_eq!(holding(lineage(2, &[1]), &[0, 1, 2].map(old)), Some(0));
    }

    #[test]
    fn the_operators_last_choice_decides_and_no_revision_does() {
        let discarding = |mut lineage: Lineage, history, round| {
            lineage.predecessors.insert(HistoryId(history), round);
            lineage
        };
        let wins = |held: Lineage, lineage| {
            let vote = Vote {
                revision: Revision(i64::MAX),
                ..member(1, lineage, &[1, 2])
            };
            count(3, Some(held), Some(&[0]), &[vote]).is_some()
        };
        let [old, new, rival] = [lineage(1, &[]), lineage(2, &[1]), lineage(3, &[1])];
        assert!(!wins(new.clone(), rival.clone()));
        assert!(
            rival
                .choice_over(&new)
                .unwrap()
                .contains("--keep 3 --discard 2")
        );
        assert!(wins(new.clone(), discarding(rival, 2, 1)));
        let kept = discarding(old, 2, 1);
        assert!(wins(new.clone(), kept.clone()) && kept.choice_over(&new).is_none());
        assert!(!wins(kept.clone(), new.clone()));
        let kept_after_all = discarding(new, 1, 2);
        assert!(wins(kept.clone(), kept_after_all.clone()));
        assert!(!wins(kept_after_all, kept));
    }

    #[test]
    fn a_running_mirror_counts_the_members_that_it_knows_and_not_its_addresses() {
        let count = |addresses, members: &[usize], votes: &[_]| {
            count(addresses, Some(lineage(1, &[])), Some(members), votes)
        };
        let other = |at, members: &[usize]| member(at, lineage(2, &[]), members);
        assert_eq!(count(1, &[0, 1, 2], &[other(0, &[0])]), None);
        assert_eq!(count(1, &[0], &[other(0, &[0])]), Some(0));
        let former = [0, 1, 2].map(|at| other(at, &[0, 1, 2]));
        assert_eq!(count(3, &[3, 4, 5], &former), None);
        assert_eq!(count(3, &[3, 4, 5], &[other(4, &[3, 4, 5])]), None);
        // One member proves a quorum of its cluster, but not that those are the known ones.
        assert_eq!(count(1, &[0, 1, 2], &[other(0, &[0, 1, 2])]), Some(0));
        assert_eq!(count(1, &[0, 1, 2], &[other(0, &[0, 1, 3])]), None);
        let both = [0, 1].map(|at| other(at, &[0, 1, 3]));
        assert_eq!(count(3, &[0, 1, 2], &both), Some(0));
        // An address that the cluster does not list has the seat of the member that answered there.
        let mut proxied = other(0, &[0]);
        assert_eq!(count(1, &[3], &[proxied.clone()]), None);
        proxied.displaced = roster(&[3]).voters.pop();
        assert_eq!(count(1, &[3], &[proxied]), Some(0));
    }

    #[test]
    fn members_that_have_moved_count_at_learned_addresses_only_under_their_own_ids() {
        let count = |votes: &[_]| count(3, Some(lineage(1, &[])), Some(&[3, 4, 5]), votes);
        let same = |members| member(4, lineage(1, &[]), members);
        assert_eq!(count(&[same(&[3, 4, 5])]), Some(0));
        assert_eq!(count(&[same(&[4])]), None);
        let mut stranger = same(&[3, 4, 5]);
        stranger.member_id = 9;
        assert_eq!(count(&[stranger]), None);
    }

    #[test]
    fn half_of_the_caches_give_a_first_history_if_unopposed_and_replace_none() {
        let held = || Some(lineage(1, &[]));
        assert_eq!(count(2, None, None, &[cache(0, 2)]), Some(0));
        assert_eq!(count(2, None, None, &[cache(0, 2), cache(1, 3)]), None);
        assert_eq!(count(2, held(), None, &[cache(0, 2)]), None);
        assert_eq!(count(2, held(), None, &[cache(0, 2), cache(1, 2)]), Some(0));
        let hasty = Election {
            addresses: &URLS[..2],
            has_tried_all: false,
            held: None,
            roster: None,
            votes: &[&cache(0, 2)],
        };
        assert_eq!(hasty.winner(), None);
    }
}
