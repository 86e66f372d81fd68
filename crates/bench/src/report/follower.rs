//! Turns one follower's observations into the spells during which it lacked a current copy.

use crate::clock::{Micros, SECOND};
use crate::dial::KEEPALIVE_SECONDS;
use crate::objects::Revision;
use crate::observation::{Interruption, Observation};

/// A resumed watch that ends sooner, with the follower no further on, served nothing.
const SHORTEST_WATCH: Micros = SECOND;
/// A follower may notice that its cache died only this long after the next one started.
const NOTICE: Micros = SECOND;
/// By then a silent connection has had its first keepalive answered.
const LONGEST_UNNOTICED: Micros = KEEPALIVE_SECONDS as Micros * SECOND + NOTICE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spell {
    pub began: Micros,
    /// Its cause came no earlier than this.
    pub caused_after: Micros,
    /// It began with the follower's birth, not with an interruption.
    pub first: bool,
    pub ended: Option<Micros>,
    /// It ended with a new copy, not with a resumed watch.
    pub relisted: bool,
}

#[derive(Clone, Copy)]
pub enum Follower {
    Waiting(Spell),
    /// The server accepted a resume. The spell ends once the follower has every change that was
    /// acknowledged before it `asked`. The server can still refuse, say "too old" or send the
    /// follower on to another server, and then the spell goes on.
    Resumed {
        spell: Spell,
        after: Revision,
        asked: Micros,
    },
    /// Has held a copy since this time.
    Current(Micros),
}

impl Follower {
    pub fn new(at: Micros) -> Self {
        Self::waiting(at, at, true)
    }

    fn waiting(began: Micros, caused_after: Micros, first: bool) -> Self {
        Self::Waiting(Spell {
            began,
            caused_after,
            first,
            ended: None,
            relisted: false,
        })
    }

    /// Returns the spell that this observation ends for good, if any. The one before it was at
    /// `last_heard`. With this one, the follower has every change that was acknowledged before `current_until`.
    pub fn observe(
        &mut self,
        at: Micros,
        last_heard: Micros,
        observation: &Observation,
        current_until: Micros,
    ) -> Option<Spell> {
        use Observation::{Bookmark, Event, Interrupted, Synced, Watching};
        let end_if_caught_up = |spell: Spell, asked| Spell {
            ended: spell.ended.or((current_until >= asked).then_some(at)),
            ..spell
        };
        // The reset from a cache that died can be lost, and then only a keepalive shows the break.
        let caused_after = match observation {
            Interrupted(Interruption::Broken) => last_heard.max(at - LONGEST_UNNOTICED),
            _ => at,
        };
        let interrupted = Self::waiting(at, caused_after.min(at - NOTICE), false);
        let (next, over) = match (*self, observation) {
            (Self::Waiting(spell), Synced(_)) => (
                Self::Current(at),
                Some(Spell {
                    ended: Some(at),
                    relisted: true,
                    ..spell
                }),
            ),
            (Self::Waiting(spell), &Watching { after, asked, .. }) => {
                let spell = end_if_caught_up(spell, asked);
                (
                    Self::Resumed {
                        spell,
                        after,
                        asked,
                    },
                    None,
                )
            }
            (Self::Resumed { after, .. }, Bookmark(revision)) if *revision == after => {
                (*self, None)
            }
            (
                Self::Resumed {
                    spell,
                    after,
                    asked,
                },
                Event(_) | Bookmark(_),
            ) => {
                let spell = end_if_caught_up(spell, asked);
                match spell.ended {
                    Some(_) => (Self::Current(spell.began), Some(spell)),
                    None => (
                        Self::Resumed {
                            spell,
                            after,
                            asked,
                        },
                        None,
                    ),
                }
            }
            (
                Self::Resumed { spell, .. },
                Interrupted(Interruption::Closed | Interruption::Broken),
            ) if spell.ended.is_some_and(|ended| ended < at - SHORTEST_WATCH) => {
                (interrupted, Some(spell))
            }
            (Self::Resumed { spell, .. }, Interrupted(_)) => (
                Self::Waiting(Spell {
                    ended: None,
                    ..spell
                }),
                None,
            ),
            (Self::Current(_), Interrupted(_)) => (interrupted, None),
            (unchanged, _) => (unchanged, None),
        };
        *self = next;
        over
    }

    /// The spell that is still open.
    pub fn unfinished(self) -> Option<Spell> {
        match self {
            Self::Waiting(spell) | Self::Resumed { spell, .. } => Some(spell),
            Self::Current(_) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::objects::{Filter, Selector};

    #[test]
    fn a_resume_is_fresh_only_with_every_change_acknowledged_before_it_was_asked_for() {
        let watching = Observation::Watching {
            selector: Selector {
                collection: 0,
                filter: Filter::All,
                encoding: crate::workload::Encoding::Json,
            },
            after: 1,
            asked: 10,
        };
        let mut follower = Follower::waiting(0, 0, false);
        assert_eq!(follower.observe(11, 0, &watching, 5), None);
        assert_eq!(follower.observe(12, 11, &Observation::Bookmark(2), 9), None);
        assert_eq!(follower.unfinished().unwrap().ended, None);
        let spell = follower.observe(13, 12, &Observation::Bookmark(3), 12);
        assert_eq!(spell.unwrap().ended, Some(13));
    }
}
