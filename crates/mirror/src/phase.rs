//! The life of a mirror: when it starts to follow upstream, what it serves meanwhile, and when it
//! starts over.
//!
//! This is the decision alone. [`Course::step`] is told what happened, and says what to do next.
//! `ingest.rs` does it.

use tidemark_history::{HistoryId, Revision};
use tidemark_kv::StoreKind;

use crate::barrier::{Holding, Probed};
use crate::era::Era;

/// No history counts through this many revisions, which take ten years at 3,000 writes a second.
const LONGEST_HISTORY: i64 = 1_000_000_000_000;

/// Each phase but the first follows the feed from the probe that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Serves nothing. A start from the probe that has just failed would probably fail again.
    Waiting {
        failed: Option<Probed>,
        has_state: bool,
    },
    /// Serves its window and slices, while its first refill runs.
    Starting(Probed),
    /// Serves everything from its copy.
    Whole(Probed),
    /// Refills again, and serves nothing. The old state stays published meanwhile, so a reader
    /// that has seen a state never finds a view without one.
    Refilling(Probed),
    /// Serves slices, and never refills.
    Edge(Probed),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    Probed(Probed),
    /// No later probe has come for a while, as on an idle store.
    Rested,
    /// The refill has made a copy that is exact at this revision, which the feed stands at.
    Refilled(Revision),
    /// The feed cannot get the changes that come next.
    Overtaken,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Stay,
    /// Follow the feed from this probe, as the new phase says.
    Follow {
        start: Probed,
        is_new_era: bool,
    },
    /// Put the copy under the window that is being served.
    AddState,
    /// Publish the copy, with a new window.
    Replace,
    /// Stop following, since the store's history was replaced. Watchers have to list again.
    Abandon,
    /// Stop following. If it was serving, other caches may still be able to resume its watchers.
    GiveUp {
        evacuates: bool,
    },
}

pub struct Course {
    pub phase: Phase,
    is_edge: bool,
    era: Era,
    /// The first revision that was served in this era, or `None` until then. In the first era it is
    /// that of an empty store.
    first_served: Option<Revision>,
    followed: Option<Followed>,
    /// The same as it stood when this era began.
    replaced: Option<Followed>,
    /// How far the feed came in each earlier era.
    ends: Vec<Revision>,
}

/// How far the feeds have come.
#[derive(Clone, Copy)]
struct Followed {
    /// That of the latest feed.
    identity: HistoryId,
    /// Where the latest feed ended.
    through: Revision,
}

impl Phase {
    pub fn start(self) -> Option<Probed> {
        match self {
            Self::Waiting { .. } => None,
            Self::Starting(start) | Self::Whole(start) => Some(start),
            Self::Refilling(start) | Self::Edge(start) => Some(start),
        }
    }

    /// What readers may use, if the feed stands at `through`.
    pub fn holding(self, through: Revision) -> Holding {
        match self {
            Self::Waiting { .. } | Self::Refilling(_) => Holding::Nothing,
            Self::Starting(_) | Self::Edge(_) => Holding::Window(through),
            Self::Whole(_) => Holding::State(through),
        }
    }

    pub fn is_serving(self) -> bool {
        self.holding(Revision(0)) != Holding::Nothing
    }
}

impl Course {
    pub fn new(is_edge: bool) -> Self {
        Self {
            phase: Phase::Waiting {
                failed: None,
                has_state: false,
            },
            is_edge,
            era: Era::FIRST,
            first_served: Some(Revision(1)),
            followed: None,
            replaced: None,
            ends: Vec::new(),
        }
    }

    /// No watch is resumed from before this, since its client may have the revision from a replaced
    /// history. `has_log_above` says whether etcd was restored with a bump that leads above a revision.
    pub fn oldest(&self, store: StoreKind, has_log_above: impl Fn(Revision) -> bool) -> Revision {
        let first = self.first_served.expect("it is asked only while serving");
        match self.highest_end() {
            // Such a store has compacted all that lies before its new history, and refuses it itself.
            Some(last) if last < first && !store.is_etcd() && self.is_renamed() => last + 1,
            // So has etcd, or else the verdict on that restore refuses every revision.
            Some(last) if last < first - 1 && store.is_etcd() && has_log_above(last) => last + 1,
            // etcd's clients watch from the revision of a read, and expect that revision's events.
            Some(last) if last < first - 1 => first - 1,
            _ => first,
        }
    }

    /// The furthest end of a replaced history that can have revisions in common with this one. A store
    /// that counted from the clock has none with the etcd that it was imported from.
    fn highest_end(&self) -> Option<Revision> {
        let start = self.phase.start()?.revision;
        let near = self
            .ends
            .iter()
            .filter(|end| end.0 - start.0 < LONGEST_HISTORY);
        near.max().copied()
    }

    fn is_renamed(&self) -> bool {
        self.replaced.map(|it| it.identity) != self.phase.start().map(|it| it.identity)
    }

    /// Call after each feed, with the revision that it came to.
    pub fn note_followed(&mut self, identity: HistoryId, through: Revision) {
        self.followed = Some(Followed { identity, through });
    }

    pub fn step(&mut self, input: Input) -> Step {
        match (self.phase, input) {
            (Phase::Waiting { failed, has_state }, Input::Probed(start))
                if start.era != Era::NONE && Some(start) != failed =>
            {
                let is_new_era = std::mem::replace(&mut self.era, start.era) != start.era;
                if is_new_era {
                    (self.first_served, self.replaced) = (None, self.followed);
                    self.ends.extend(self.followed.map(|it| it.through));
                }
                self.phase = match (self.is_edge, has_state) {
                    (true, _) => Phase::Edge(start),
                    (false, false) => Phase::Starting(start),
                    (false, true) => Phase::Refilling(start),
                };
                if self.phase.is_serving() {
                    self.first_served.get_or_insert(start.revision);
                }
                Step::Follow { start, is_new_era }
            }
            (Phase::Waiting { has_state, .. }, Input::Rested) => {
                let failed = None;
                self.phase = Phase::Waiting { failed, has_state };
                Step::Stay
            }
            (Phase::Waiting { .. }, _) | (_, Input::Rested) => Step::Stay,

            (_, Input::Probed(probed)) if probed.era == self.era => Step::Stay,
            (_, Input::Probed(_)) => self.stop(Step::Abandon),
            (phase, Input::Overtaken) => self.stop(Step::GiveUp {
                evacuates: phase.is_serving(),
            }),

            (Phase::Starting(start), Input::Refilled(_)) => {
                self.phase = Phase::Whole(start);
                Step::AddState
            }
            (Phase::Refilling(start), Input::Refilled(revision)) => {
                self.phase = Phase::Whole(start);
                self.first_served.get_or_insert(revision);
                Step::Replace
            }
            (Phase::Whole(_) | Phase::Edge(_), Input::Refilled(_)) => {
                unreachable!("no refill was under way")
            }
        }
    }

    fn stop(&mut self, step: Step) -> Step {
        self.phase = Phase::Waiting {
            failed: self.phase.start(),
            has_state: matches!(self.phase, Phase::Whole(_) | Phase::Refilling(_)),
        };
        step
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays lines of the form `input => step, phase, oldest`. A probe is `ERA@REVISION`.
    fn play(is_edge: bool, transcript: &str) {
        let mut course = Course::new(is_edge);
        for line in transcript.trim().lines().map(str::trim) {
            let (input, expected) = line.split_once(" => ").unwrap();
            let input = match (input.split_once('@'), input.strip_prefix("refilled ")) {
                (Some((era, revision)), _) => Input::Probed(Probed {
                    era: Era(era.parse().unwrap()),
                    revision: Revision(revision.parse().unwrap()),
                    ..Probed::default()
                }),
                (_, Some(revision)) => Input::Refilled(Revision(revision.parse().unwrap())),
                _ if input == "rested" => Input::Rested,
                _ if input == "overtaken" => Input::Overtaken,
                _ => panic!("{input}"),
            };
            let step = match course.step(input) {
                Step::Follow {
                    is_new_era: true, ..
                } => "FollowNewEra".into(),
                Step::Follow { .. } => "Follow".into(),
                Step::GiveUp { evacuates: true } => "Evacuate".into(),
                Step::GiveUp { .. } => "GiveUp".into(),
                step => format!("{step:?}"),
            };
            let phase = format!("{:?}", course.phase);
            let mut outcome = format!("{step}, {}", phase.split([' ', '(']).next().unwrap());
            if course.phase.is_serving() {
                outcome += &format!(", {}", course.oldest(StoreKind::Etcd, |_| false));
            }
            assert_eq!(outcome, expected, "{line}");
        }
    }

    #[test]
    fn a_mirror_serves_during_its_first_refill_and_not_during_a_later_one() {
        let transcript = "
            0@0 => Stay, Waiting
            1@10 => Follow, Starting, 1
            1@11 => Stay, Starting, 1
            overtaken => Evacuate, Waiting
            1@12 => Follow, Starting, 1
            refilled 15 => AddState, Whole, 1
            overtaken => Evacuate, Waiting
            1@20 => Follow, Refilling
            overtaken => GiveUp, Waiting
            1@30 => Follow, Refilling
            refilled 31 => Replace, Whole, 1";
        play(false, transcript);
    }

    #[test]
    fn the_probe_that_failed_is_tried_again_only_after_a_rest() {
        let transcript = "
            1@10 => Follow, Edge, 1
            overtaken => Evacuate, Waiting
            1@10 => Stay, Waiting
            rested => Stay, Waiting
            1@10 => Follow, Edge, 1";
        play(true, transcript);
    }

    #[test]
    fn a_history_that_lies_above_the_replaced_one_is_served_from_further_back() {
        let oldest = |identity, revision, store| {
            let probed = |era, identity, revision| {
                Input::Probed(Probed {
                    era: Era(era),
                    identity: HistoryId(identity),
                    revision: Revision(revision),
                    ..Probed::default()
                })
            };
            let mut course = Course::new(true);
            course.step(probed(1, 7, 10));
            course.step(probed(2, identity, revision));
            course.note_followed(HistoryId(7), Revision(20));
            course.step(probed(2, identity, revision));
            course.oldest(store, |_| false).0
        };
        assert_eq!(
            [15, 21, 90].map(|at| oldest(8, at, StoreKind::Tidemark)),
            [15, 21, 21]
        );
        assert_eq!(
            [15, 21, 90].map(|at| oldest(8, at, StoreKind::Etcd)),
            [15, 21, 89]
        );
        assert_eq!(
            [15, 21, 90].map(|at| oldest(7, at, StoreKind::Tidemark)),
            [15, 21, 89]
        );
    }

    #[test]
    fn a_history_that_counted_from_the_clock_shares_no_revision_with_etcds() {
        let mut course = Course::new(true);
        let clock = 1_800_000_000_000_000;
        let mut ends = Vec::new();
        // etcd, its import, an older etcd, and an export that is older than the store.
        let histories = [
            (7, 5, 20),
            (8, clock, clock + 9),
            (7, 15, 16),
            (9, clock, clock),
        ];
        for (era, (identity, start, end)) in (1..).zip(histories) {
            let probed = Input::Probed(Probed {
                era: Era(era),
                identity: HistoryId(identity),
                revision: Revision(start),
                ..Probed::default()
            });
            course.step(probed);
            course.step(probed);
            ends.push(course.highest_end().unwrap_or_default().0);
            course.note_followed(HistoryId(identity), Revision(end));
        }
        assert_eq!(ends, [0, 20, 20, clock + 9]);
    }

    #[test]
    fn after_a_replacement_nothing_resumes_from_before_the_first_revision_served() {
        let transcript = "
            1@10 => Follow, Starting, 1
            2@5 => Abandon, Waiting
            2@5 => FollowNewEra, Starting, 5
            refilled 6 => AddState, Whole, 5
            3@2 => Abandon, Waiting
            3@2 => FollowNewEra, Refilling
            refilled 4 => Replace, Whole, 4
            overtaken => Evacuate, Waiting
            3@90 => Follow, Refilling
            refilled 91 => Replace, Whole, 4";
        play(false, transcript);
    }
}
