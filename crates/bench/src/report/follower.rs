//! Turns one follower's observations into the spells during which it lacked a current copy.

use crate::clock::Micros;
use crate::observation::{Interruption, Observation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spell {
    pub began: Micros,
    /// It began with the follower's birth, not with an interruption.
    pub first: bool,
    pub ended: Option<Micros>,
    /// It ended with a new copy, not with a resumed watch.
    pub relisted: bool,
}

#[derive(Clone, Copy)]
pub enum Follower {
    Waiting(Spell),
    /// The server accepted a resume. A refusal or "too old" can still come as the first line, and
    /// then the spell goes on.
    Resumed(Spell),
    /// Has held a copy since this time.
    Current(Micros),
}

impl Follower {
    pub fn new(at: Micros) -> Self {
        Self::waiting(at, true)
    }

    fn waiting(began: Micros, first: bool) -> Self {
        Self::Waiting(Spell {
            began,
            first,
            ended: None,
            relisted: false,
        })
    }

    /// Returns the spell that this observation ends for good, if any.
    pub fn observe(&mut self, at: Micros, observation: &Observation) -> Option<Spell> {
        use Observation::{Bookmark, Event, Interrupted, Synced, Watching};
        let (next, over) = match (*self, observation) {
            (Self::Waiting(spell), Synced(_)) => (
                Self::Current(at),
                Some(Spell {
                    ended: Some(at),
                    relisted: true,
                    ..spell
                }),
            ),
            (Self::Waiting(spell), Watching { .. }) => (
                Self::Resumed(Spell {
                    ended: Some(at),
                    ..spell
                }),
                None,
            ),
            (Self::Resumed(spell), Event(_) | Bookmark(_)) => {
                (Self::Current(spell.began), Some(spell))
            }
            (Self::Resumed(spell), Interrupted(Interruption::Closed | Interruption::Broken)) => {
                (Self::waiting(at, false), Some(spell))
            }
            (Self::Resumed(spell), Interrupted(_)) => (
                Self::Waiting(Spell {
                    ended: None,
                    ..spell
                }),
                None,
            ),
            (Self::Current(_), Interrupted(_)) => (Self::waiting(at, false), None),
            (unchanged, _) => (unchanged, None),
        };
        *self = next;
        over
    }

    /// The spell that is still open.
    pub fn unfinished(self) -> Option<Spell> {
        match self {
            Self::Waiting(spell) | Self::Resumed(spell) => Some(spell),
            Self::Current(_) => None,
        }
    }
}
