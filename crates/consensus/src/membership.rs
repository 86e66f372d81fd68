//! The membership says who the members are, and which history they keep.

use std::collections::BTreeMap;

use prost::Message;
use raft::eraftpb::ConfState;
use rand::RngExt;
use rand::rngs::StdRng;

use crate::wire::{MemberRecord, Membership, Role};
use crate::{Member, MemberId};

/// A new id for a member, a history or an incarnation.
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
        self.superseded
            .extend((self.history != 0).then_some(self.history));
        Self {
            index,
            history,
            awaits_copies: false,
            ..self
        }
    }

    pub fn member(&self, id: MemberId) -> Option<&MemberRecord> {
        self.members.iter().find(|member| member.id == id)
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

    /// Whether the voters sync a write as often as they will once all that are joining vote.
    pub fn has_enough_copies(&self) -> bool {
        let intended = self.members.iter().filter(|it| it.role() != Role::Learner);
        self.majority() > intended.count() / 2
    }

    pub fn joining(&self) -> impl Iterator<Item = MemberId> {
        let joining = self.members.iter().filter(|it| it.role() == Role::Joining);
        joining.map(|member| member.id)
    }

    /// Tells memberships apart by the fields that every release passes on.
    pub fn fingerprint(&self) -> u64 {
        let common = Self {
            index: self.index,
            history: self.history,
            members: self.members.clone(),
            ..Self::default()
        };
        xxhash_rust::xxh3::xxh3_64(&common.encode_to_vec())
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
        }
    }
}
