//! The membership says who the members are, and which history they keep.

use std::collections::BTreeMap;

use raft::eraftpb::ConfState;
use rand::RngExt;
use rand::rngs::StdRng;

use crate::wire::{Ancestor, Ending, MemberRecord, Membership, Role};
use crate::{Member, MemberId};

/// A fork is recognised until either side has changed its members this often.
const ANCESTORS_KEPT: usize = 32;

/// A new id for a member, a membership, a history or an incarnation.
pub fn random_id(random: &mut StdRng) -> u64 {
    random.random_range(1..=u64::MAX)
}

/// The id of a founding member, which every other can work out from its name.
pub fn founder_id(name: &str) -> MemberId {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()).max(1)
}

impl Membership {
    /// The membership that members with empty disks start from.
    pub fn founding(members: &BTreeMap<String, String>) -> Self {
        let member = |(name, url): (&String, &String)| MemberRecord {
            id: founder_id(name),
            name: name.clone(),
            url: url.clone(),
            role: Role::Voter.into(),
            least_version: 0,
        };
        let mut members: Vec<_> = members.iter().map(member).collect();
        members.sort_by_key(|member| member.id);
        Self {
            members,
            ..Self::default()
        }
    }

    /// The membership of a new history that starts at `index` from the state of `founder` alone. The
    /// other voters get their votes back once they hold that state.
    pub fn refounded(mut self, founder: MemberId, index: u64, history: u64) -> Self {
        for member in &mut self.members {
            if member.id == founder {
                member.set_role(Role::Voter);
            } else if member.votes() {
                member.set_role(Role::Joining);
            }
        }
        let ended = self.endings.iter().map(|ending| ending.history);
        for history in [self.history].into_iter().chain(ended) {
            if history != 0 && !self.superseded.contains(&history) {
                self.superseded.push(history);
            }
        }
        Self {
            index,
            history,
            awaits_copies: false,
            id: history,
            ancestors: Vec::new(),
            uninformed: Vec::new(),
            ..self
        }
    }

    pub fn member(&self, id: MemberId) -> Option<&MemberRecord> {
        self.members.iter().find(|member| member.id == id)
    }

    /// The member that a process is, given the id on its disk, its name and its URL.
    ///
    /// The id alone does not say. A member that is suspended, or otherwise removed and added again,
    /// gets a new id that its disk lacks, and has no name until it returns. The URL must match, or a
    /// retired machine could take its replacement's place.
    pub fn identify(&self, id: MemberId, name: &str, url: &str) -> Option<&MemberRecord> {
        self.member(id).or_else(|| self.member_at(name, url))
    }

    /// The member at `url`, unless it is known by another name.
    pub fn member_at(&self, name: &str, url: &str) -> Option<&MemberRecord> {
        let mut members = self.members.iter();
        members.find(|member| member.url == url && ["", name].contains(&&*member.name))
    }

    /// A process of an earlier version is refused as that member.
    pub fn least_version_of(&self, id: MemberId) -> u32 {
        self.member(id).map_or(0, |it| it.least_version)
    }

    /// The version that it requires of every member.
    pub fn required_version(&self) -> u32 {
        let least = self.members.iter().map(|member| member.least_version);
        least.min().unwrap_or(0)
    }

    pub fn voters(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.members
            .iter()
            .filter(|member| member.votes())
            .map(|member| member.id)
    }

    pub fn majority(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// The members that vote, or will once they have caught up.
    pub fn intended_voters(&self) -> impl Iterator<Item = MemberId> {
        let intended = self.members.iter().filter(|it| it.role() != Role::Learner);
        intended.map(|member| member.id)
    }

    /// Gives a learner its vote.
    pub fn promote(&mut self, id: MemberId) {
        let (voters, majority) = (Vec::from_iter(self.voters()), self.majority());
        let learner = self.members.iter_mut().find(|member| member.id == id);
        learner.expect("it is a member").set_role(Role::Voter);
        // This change can be committed without some of the voters, unless there are only one or two.
        if self.majority() > majority && voters.len() > majority {
            self.uninformed = voters;
        }
    }

    /// The voters that must log this membership before there may be one more voter.
    ///
    /// Five voters allow for two old disks. Two of three can commit the promotion of a fourth, and if
    /// both then go back to older disks, only the third can tell that the cluster has grown. The same
    /// holds for each further odd number. `journal/recovery.md` has the argument.
    pub fn awaited_before_promotion(&self) -> impl Iterator<Item = MemberId> {
        let is_even = self.voters().count().is_multiple_of(2);
        (self.voters()).filter(move |id| is_even && self.uninformed.contains(id))
    }

    /// Whether this is a lone store, and no cluster. Only one that was made before 0.6.0 has learners.
    pub fn is_lone(&self) -> bool {
        self.intended_voters().count() <= 1
    }

    /// Refuses a change between a lone store and a cluster.
    ///
    /// A member that may start alone does so again when its disk and flags are rolled back, and
    /// nothing can tell it otherwise. So no member of a cluster may ever have been one. See
    /// `journal/lone-stores.md`.
    pub fn check_successor(&self, next: &Self) -> Result<(), String> {
        let only_loses_members = next.members.len() < self.members.len();
        if self.is_lone() && !only_loses_members {
            Err(
                "a lone store never grows in place, because its member could start alone again \
                 from an old or empty disk; move it into a new cluster with `tidemark import \
                 --from URL --name NAME --members NAME=URL,.. --data-dir DIR`"
                    .to_owned(),
            )
        } else if !self.is_lone() && next.is_lone() {
            Err(
                "a cluster never shrinks to one member; use `tidemark member replace`, or start \
                 that member with an empty directory, or make a lone store with `tidemark restore`"
                    .to_owned(),
            )
        } else if self.voters().count() > 1 && next.voters().count() == 1 {
            Err(
                "a cluster never shrinks to one voter; add another with `tidemark member add` or \
                 `promote`, and wait until it votes"
                    .to_owned(),
            )
        } else {
            Ok(())
        }
    }

    /// Whether the voters sync a write as often as they will once all that are joining vote.
    pub fn has_enough_copies(&self) -> bool {
        self.majority() > self.intended_voters().count() / 2
    }

    pub fn joining(&self) -> impl Iterator<Item = MemberId> {
        let joining = self.members.iter().filter(|it| it.role() == Role::Joining);
        joining.map(|member| member.id)
    }

    /// Whether both are the same, as far as the fields show that every release passes on.
    pub fn is_same(&self, other: &Self) -> bool {
        (self.index, self.history, &self.members) == (other.index, other.history, &other.members)
            && !self.has_forked_from(other)
    }

    /// Makes this, a changed copy of the membership in force, its successor at `index`.
    pub fn succeed(&mut self, index: u64, id: u64) {
        self.ancestors.push(Ancestor {
            index: self.index,
            id: self.id,
        });
        if self.ancestors.len() > ANCESTORS_KEPT {
            self.ancestors.remove(0);
        }
        (self.index, self.id) = (index, id);
        self.members.sort_by_key(|member| member.id);
    }

    /// Whether both are of one history, and provably neither led to the other.
    pub fn has_forked_from(&self, other: &Self) -> bool {
        let [earlier, later] = match self.index <= other.index {
            true => [self, other],
            false => [other, self],
        };
        let own = Ancestor {
            index: later.index,
            id: later.id,
        };
        let mut line = later.ancestors.iter().chain([&own]);
        let in_force = line.rfind(|it| it.index <= earlier.index);
        self.history == other.history
            && in_force.is_some_and(|it| it.id != earlier.id && it.id != 0 && earlier.id != 0)
    }

    /// Whether both histories go back to the same first boot or restore.
    pub fn is_related(&self, other: &Self) -> bool {
        let root = |its: &Self| its.superseded.first().copied().unwrap_or(its.history);
        root(self) == root(other)
    }

    /// Whether the related `history` is another than this one, and no overrule on this side has ended it.
    pub fn is_rivalled_by(&self, history: u64) -> bool {
        history != self.history && !self.superseded.contains(&history)
    }

    pub fn ending_of(&self, history: u64) -> Option<&Ending> {
        self.endings.iter().find(|it| it.history == history)
    }

    /// Whether both may belong to one history.
    pub fn is_compatible(&self, other: &Self) -> bool {
        self.history == other.history || self.history == 0 || other.history == 0
    }

    /// Greater for the later of two memberships of one cluster.
    pub fn recency(&self) -> (usize, u64) {
        (self.superseded.len(), self.index)
    }

    pub fn conf_state(&self) -> ConfState {
        let learners = self
            .members
            .iter()
            .filter(|member| !member.votes())
            .map(|member| member.id);
        ConfState::from((self.voters(), learners))
    }

    /// The members' names, for a message.
    pub fn names(&self, ids: impl IntoIterator<Item = MemberId>) -> String {
        let name = |id| match self.member(id) {
            Some(member) if member.name.is_empty() => member.url.clone(),
            Some(member) => member.name.clone(),
            None => format!("{id:x}"),
        };
        let mut names: Vec<_> = ids.into_iter().map(name).collect();
        names.sort();
        names.join(", ")
    }
}

impl MemberRecord {
    pub fn votes(&self) -> bool {
        self.role() == Role::Voter
    }
}

impl From<&MemberRecord> for Member {
    fn from(member: &MemberRecord) -> Self {
        Self {
            id: member.id,
            name: member.name.clone(),
            url: member.url.clone(),
            is_learner: !member.votes(),
            stays_learner: member.role() == Role::Learner,
        }
    }
}
