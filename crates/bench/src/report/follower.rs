//! Turns one follower's observations into the spells during which it lacked a current copy.

use crate::clock::{Micros, SECOND};
use crate::objects::Revision;
use crate::observation::{Interruption, Observation};

/// A resumed watch that ends sooner, with the follower no further on, served nothing.
const SHORTEST_WATCH: Micros = SECOND;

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
    /// The server accepted a resume from this revision. It can still refuse, say "too old" or send
    /// the follower on to another server, and then the spell goes on.
    Resumed(Spell, Revision),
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
            (Self::Waiting(spell), Watching { after, .. }) => (
                Self::Resumed(
                    Spell {
                        ended: Some(at),
                        ..spell
                    },
                    *after,
                ),
                None,
            ),
            (Self::Resumed(_, after), Bookmark(revision)) if *revision == after => (*self, None),
            (Self::Resumed(spell, _), Event(_) | Bookmark(_)) => {
                (Self::Current(spell.began), Some(spell))
            }
            (Self::Resumed(spell, _), Interrupted(Interruption::Closed | Interruption::Broken))
                if spell.ended < Some(at - SHORTEST_WATCH) =>
            {
                (Self::waiting(at, false), Some(spell))
            }
            (Self::Resumed(spell, _), Interrupted(_)) => (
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
            Self::Waiting(spell) | Self::Resumed(spell, _) => Some(spell),
            Self::Current(_) => None,
        }
    }
}
