//! What a cache says of the data that it hands to another, and why it may hand over none.

use serde::{Deserialize, Serialize};
use tidemark_history::Revision;

use crate::Doubts;

/// Which history a cache's data is of, as a probe showed it that began after the data was asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
// A field of a later release may be one more reason to refuse.
#[serde(deny_unknown_fields)]
pub struct Provenance {
    /// The store's name for its history.
    pub identity: u64,
    /// The store's revision at that probe, or a later one.
    pub revision: i64,
    /// The giver resumes nobody from before this, since it has followed another history. It is zero if it has not.
    pub floor: i64,
    /// The giver's.
    pub doubts: Doubts,
}

/// Why a provider gives no data.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotProvided {
    /// It has nothing from before this revision. Only the origin's word on that may become a client's 410.
    #[error("it has nothing from before revision {0}")]
    Gone(Revision),
    /// It may have some later, and another provider may have it now.
    #[error("{0}")]
    Unavailable(String),
    /// One of the two sides has lost the store since the transfer began, so all of it has to be discarded.
    #[error("a cache has lost the store during the transfer")]
    Interrupted,
    /// It speaks a form that this release does not know.
    #[error("it is of another release")]
    Unsupported,
}

impl NotProvided {
    /// Makes a [`NotProvided::Unavailable`].
    pub fn because(why: impl ToString) -> Self {
        Self::Unavailable(why.to_string())
    }
}

impl Provenance {
    /// The form in which it is sent.
    pub fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it is plain data")
    }

    /// The opposite of [`Provenance::to_bytes`].
    pub fn from_bytes(sent: &[u8]) -> Result<Self, NotProvided> {
        serde_json::from_slice(sent).or(Err(NotProvided::Unsupported))
    }

    /// That of the data of both, which are of one history.
    pub fn joined(self, other: Self) -> Self {
        Self {
            identity: self.identity,
            revision: self.revision.max(other.revision),
            floor: self.floor.max(other.floor),
            doubts: self.doubts.joined(other.doubts),
        }
    }

    /// What a cache that takes the data has to doubt from then on, beside its own doubts. It has seen
    /// the revisions after `witnessed_after` being made, and judges those itself.
    pub fn inherited_doubts(&self, witnessed_after: Revision) -> Doubts {
        Doubts {
            floor: self.floor.max(self.doubts.floor).min(witnessed_after.0),
            unwitnessed: self.doubts.unwitnessed.up_to(witnessed_after.0),
        }
    }
}

#[test]
fn a_taker_keeps_the_higher_floor_and_both_sides_doubts_and_refuses_what_it_cannot_read() {
    use crate::Spans;

    let doubts = |floor, after| Doubts {
        floor,
        unwitnessed: Spans::between(after, after + 5),
    };
    let given = Provenance {
        identity: 7,
        revision: 100,
        floor: 30,
        doubts: doubts(10, 50),
    };
    let received = Provenance::from_bytes(&given.to_bytes()).unwrap();
    let both = doubts(20, 70).joined(received.inherited_doubts(Revision(90)));
    let lost = [29, 30, 52, 60, 72].map(|it| both.may_be_lost(it));
    assert_eq!(lost, [true, false, true, false, true]);
    let of_running_cache = received.inherited_doubts(Revision(25));
    let lost = [24, 25, 52].map(|it| of_running_cache.may_be_lost(it));
    assert_eq!(lost, [true, false, false]);

    let later = [br#"{"reason_to_refuse":1,"#, &given.to_bytes()[1..]].concat();
    assert_eq!(
        Provenance::from_bytes(&later),
        Err(NotProvided::Unsupported)
    );
}
