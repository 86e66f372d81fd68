//! The charter: who the members are, and which history they keep.

use std::collections::BTreeMap;

use raft::eraftpb::ConfState;
use rand::RngExt;
use rand::rngs::StdRng;

use crate::wire::{Charter, Role, Seat};
use crate::{Member, MemberId};

/// A new id for a member, a history or an incarnation.
pub fn random_id(random: &mut StdRng) -> u64 {
    random.random_range(1..=u64::MAX)
}

/// The id of a founding member, which every other can work out from its name.
pub fn founder_id(name: &str) -> MemberId {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()).max(1)
}

impl Charter {
    /// The charter that members with empty disks start from.
    pub fn founding(members: &BTreeMap<String, String>) -> Self {
        let seat = |(name, url): (&String, &String)| Seat {
            id: founder_id(name),
            name: name.clone(),
            url: url.clone(),
            role: Role::Voter.into(),
        };
        let mut seats: Vec<_> = members.iter().map(seat).collect();
        seats.sort_by_key(|seat| seat.id);
        Self {
            seats,
            ..Self::default()
        }
    }

    /// The charter of a new history that starts at `index` from the state of `founder` alone. The
    /// other voters get their votes back once they hold that state.
    pub fn refounded(mut self, founder: MemberId, index: u64, history: u64) -> Self {
        for seat in &mut self.seats {
            if seat.id == founder {
                seat.set_role(Role::Voter);
            } else if seat.votes() {
                seat.set_role(Role::Joining);
            }
        }
        self.superseded
            .extend((self.history != 0).then_some(self.history));
        Self {
            index,
            history,
            ..self
        }
    }

    pub fn seat(&self, id: MemberId) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.id == id)
    }

    pub fn voters(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.seats
            .iter()
            .filter(|seat| seat.votes())
            .map(|seat| seat.id)
    }

    pub fn majority(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// Whether both may belong to one history.
    pub fn is_compatible(&self, other: &Self) -> bool {
        self.history == other.history || self.history == 0 || other.history == 0
    }

    /// Greater for the later of two charters of one cluster.
    pub fn recency(&self) -> (usize, u64) {
        (self.superseded.len(), self.index)
    }

    pub fn conf_state(&self) -> ConfState {
        let learners = self
            .seats
            .iter()
            .filter(|seat| !seat.votes())
            .map(|seat| seat.id);
        ConfState::from((self.voters(), learners))
    }

    /// The members' names, for a message.
    pub fn names(&self, ids: impl IntoIterator<Item = MemberId>) -> String {
        let name = |id| match self.seat(id) {
            Some(seat) if seat.name.is_empty() => seat.url.clone(),
            Some(seat) => seat.name.clone(),
            None => format!("{id:x}"),
        };
        let mut names: Vec<_> = ids.into_iter().map(name).collect();
        names.sort();
        names.join(", ")
    }
}

impl Seat {
    pub fn votes(&self) -> bool {
        self.role() == Role::Voter
    }
}

impl From<&Seat> for Member {
    fn from(seat: &Seat) -> Self {
        Self {
            id: seat.id,
            name: seat.name.clone(),
            url: seat.url.clone(),
            is_learner: !seat.votes(),
        }
    }
}
