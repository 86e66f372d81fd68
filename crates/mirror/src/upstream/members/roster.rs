//! The members that a server says its cluster has.

use tidemark_proto::etcdserverpb::Member;

use super::member::Answer;

/// A member's id and client URLs. It is another seat once the member has moved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seat {
    pub id: u64,
    pub urls: Vec<String>,
}

impl Seat {
    pub fn is_at(&self, url: &str) -> bool {
        self.urls.iter().any(|own| is_same_address(own, url))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Roster {
    /// The identity of the server that gave it, or zero.
    pub cluster_id: u64,
    pub voters: Vec<Seat>,
    pub learners: Vec<Seat>,
}

impl Roster {
    pub fn new(members: Vec<Member>) -> Self {
        let mut roster = Self::default();
        for member in members {
            let (id, urls) = (member.id, member.client_ur_ls);
            match member.is_learner {
                true => roster.learners.push(Seat { id, urls }),
                false => roster.voters.push(Seat { id, urls }),
            }
        }
        roster
    }

    /// Whether it has at least half of the voters of an `earlier` one. A cluster changes one member
    /// at a time, while a member that has split off lists only itself.
    pub fn continues(&self, earlier: &Self) -> bool {
        let is_kept = |seat: &&Seat| self.voters.iter().any(|own| own.id == seat.id);
        2 * earlier.voters.iter().filter(is_kept).count() >= earlier.voters.len()
    }

    /// Whether it belongs to another history than `answer`, as when a proxy has dealt one of the two
    /// calls out to a stray.
    pub fn contradicts(&self, answer: &Answer) -> bool {
        !answer.store.is_etcd() && ![0, answer.identity.0].contains(&self.cluster_id)
    }

    pub fn seats(&self) -> impl Iterator<Item = &Seat> {
        self.voters.iter().chain(&self.learners)
    }

    pub fn seat_of(&self, id: u64) -> Option<&Seat> {
        self.seats().find(|seat| seat.id == id)
    }

    /// Whether a voter is at `url`.
    pub fn lists(&self, url: &str) -> bool {
        self.voters.iter().any(|seat| seat.is_at(url))
    }
}

/// Compares the host and the port, since an address may be configured without its scheme.
pub fn is_same_address(one: &str, other: &str) -> bool {
    one.rsplit("://").next() == other.rsplit("://").next()
}
