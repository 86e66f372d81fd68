//! Timelines, which tell two states apart that have the same identity and revision.
//!
//! A store that goes back to older disks issues its lost revisions again, but in a timeline with
//! another id. `journal/timelines.md` has the argument.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use tidemark_history::{HistoryId, Revision};
pub use tidemark_proto::tidemark::v1::Timeline;

/// How many are listed. A whole list takes about 32 KB in a probe's answer.
const MAX_TIMELINES: usize = 1024;

/// Names one state of Tidemark's store, and all that led to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// The identity of its history.
    pub identity: HistoryId,
    /// The id of a timeline that reaches `revision`. Zero stands for any state of that history.
    pub timeline: u64,
    /// The revision.
    pub revision: Revision,
}

/// The latest timelines of one history, oldest first. Cloning is O(1).
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Timelines {
    earlier: Arc<[Timeline]>,
    newest: Option<Timeline>,
}

/// Why an answer is not known to continue a list of timelines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mismatch {
    /// It is from a history that lacks some of the list's revisions.
    Diverged,
    /// Its own list begins too late to tell, and there may be a longer one.
    Unknown,
    /// So many timelines have begun since that no list reaches back far enough.
    TooOld,
}

impl Timelines {
    /// Begins timeline `id` at `revision`. The one before ends where it has got to.
    pub fn begin(&mut self, id: u64, revision: Revision) {
        let (first, last) = (revision.0, revision.0);
        *self = (self.iter().chain([Timeline { id, first, last }])).collect();
    }

    /// Notes that the newest timeline has reached `revision`.
    pub fn extend_to(&mut self, revision: Revision) {
        if let Some(newest) = &mut self.newest {
            newest.last = newest.last.max(revision.0);
        }
    }

    /// All of them, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Timeline> {
        self.earlier.iter().copied().chain(self.newest)
    }

    /// The one that began last.
    pub fn newest(&self) -> Option<Timeline> {
        self.newest
    }

    /// What the header of an answer at `revision` names. Zero if no timeline reaches that far.
    pub fn id_at(&self, revision: Revision) -> u64 {
        let reaching = self.newest.filter(|it| revision.0 <= it.last);
        reaching.map_or(0, |it| it.id)
    }

    /// Whether timeline `id` is listed, and reaches `revision`. Zero stands for any.
    pub fn reaches(&self, id: u64, revision: Revision) -> bool {
        let timeline = if id == 0 { self.newest } else { self.get(id) };
        timeline.is_some_and(|it| revision.0 <= it.last)
    }

    /// What a probe that names `id` is told: the timelines from that one on, or else all.
    pub fn since(&self, id: u64) -> Vec<Timeline> {
        let count = self.iter().rev().position(|it| it.id == id);
        let newest_first = self
            .iter()
            .rev()
            .take(count.map_or(usize::MAX, |it| it + 1));
        let mut listed = Vec::from_iter(newest_first);
        listed.reverse();
        listed
    }

    /// What a probe names: the earliest timeline that ends at the same revision as the newest.
    pub fn id_to_probe(&self) -> u64 {
        self.at_end().last().map_or(0, |it| it.id)
    }

    /// Takes the header of an answer, if it lies on these timelines.
    pub fn take(&mut self, id: u64, revision: Revision) -> Result<(), Mismatch> {
        if self.newest.is_some_and(|it| it.id == id) {
            self.extend_to(revision);
        }
        match self.get(id) {
            Some(listed) if revision.0 <= listed.last => Ok(()),
            Some(_) => Err(Mismatch::Diverged),
            None => Err(Mismatch::Unknown),
        }
    }

    /// Takes the list in a probe's answer, if it continues this one. Later answers may have overtaken it.
    pub fn follow(&mut self, theirs: &[Timeline]) -> Result<(), Mismatch> {
        let (Some(own), Some(oldest), Some(newest)) = (self.newest, theirs.first(), theirs.last())
        else {
            return Err(Mismatch::Unknown);
        };
        if self.take(newest.id, Revision(newest.last)).is_ok() {
            return Ok(());
        }
        let shared = self.at_end().find_map(|it| {
            let reaches_end = |other: &Timeline| other.id == it.id && other.last >= own.last;
            theirs.iter().position(reaches_end)
        });
        match shared {
            Some(at) => {
                let before = self.iter().take_while(|it| it.id != theirs[at].id);
                *self = before.chain(theirs[at..].iter().copied()).collect();
                Ok(())
            }
            None if oldest.first < own.last => Err(Mismatch::Diverged),
            None if theirs.len() < MAX_TIMELINES => Err(Mismatch::Unknown),
            None => Err(Mismatch::TooOld),
        }
    }

    fn get(&self, id: u64) -> Option<Timeline> {
        self.iter().rfind(|it| it.id == id)
    }

    /// Those that end at the last revision, newest first. Elections without writes make several.
    fn at_end(&self) -> impl Iterator<Item = Timeline> {
        let end = self.newest.map(|it| it.last);
        (self.iter().rev()).take_while(move |it| Some(it.last) == end)
    }
}

/// Keeps the latest, if there are too many.
impl FromIterator<Timeline> for Timelines {
    fn from_iter<I: IntoIterator<Item = Timeline>>(timelines: I) -> Self {
        let mut all = Vec::from_iter(timelines);
        all.drain(..all.len().saturating_sub(MAX_TIMELINES));
        let newest = all.pop();
        let earlier = all.into();
        Self { earlier, newest }
    }
}

/// Any state of a history.
impl From<HistoryId> for Position {
    fn from(identity: HistoryId) -> Self {
        Self {
            identity,
            timeline: 0,
            revision: Revision(0),
        }
    }
}

/// The form that a call's metadata has.
impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (identity, revision) = (self.identity.0, self.revision.0);
        write!(formatter, "{identity}/{}/{revision}", self.timeline)
    }
}

impl FromStr for Position {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.splitn(3, '/');
        let mut next = || parts.next().unwrap_or_default();
        Ok(Self {
            identity: HistoryId(next().parse()?),
            timeline: next().parse()?,
            revision: Revision(next().parse()?),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Mismatch::*;
    use super::*;

    /// Each is an id, a first and a last revision.
    type Listed<'a> = &'a [(u64, i64, i64)];

    fn list(timelines: Listed) -> Timelines {
        let timeline = |&(id, first, last)| Timeline { id, first, last };
        timelines.iter().map(timeline).collect()
    }

    /// What a cache that holds `own` makes of a probe to a server that holds `theirs`.
    fn probe(mut own: Timelines, theirs: &Timelines) -> Result<Timelines, Mismatch> {
        let before = own.clone();
        let outcome = own.follow(&theirs.since(own.id_to_probe()));
        assert!(outcome.is_ok() || own == before);
        outcome.map(|()| own)
    }

    #[test]
    fn a_restart_continues_the_list_and_an_older_disk_does_not() {
        let own = || list(&[(1, 1, 5), (2, 5, 9)]);
        let restarted = list(&[(1, 1, 5), (2, 5, 10), (3, 10, 20)]);
        assert_eq!(probe(own(), &restarted), Ok(restarted));
        for older in [
            &[(1, 1, 5), (2, 5, 8), (3, 8, 20)][..],
            &[(1, 1, 5), (3, 5, 20)],
        ] {
            assert_eq!(probe(own(), &list(older)), Err(Diverged));
        }
    }

    #[test]
    fn an_answer_that_later_ones_have_overtaken_changes_nothing() {
        let own = list(&[(1, 1, 5), (2, 5, 9), (3, 9, 9)]);
        for earlier in [&[(2, 5, 7)][..], &[(2, 5, 9)], &[(1, 1, 4)]] {
            assert_eq!(probe(own.clone(), &list(earlier)), Ok(own.clone()));
        }
    }

    #[test]
    fn of_a_late_event_and_a_probe_of_an_older_disk_only_the_first_is_taken() {
        let (own, older) = (list(&[(1, 1, 5)]), list(&[(1, 1, 5), (2, 5, 8)]));
        let mut event_first = own.clone();
        assert_eq!(event_first.take(1, Revision(6)), Ok(()));
        assert_eq!(probe(event_first, &older), Err(Diverged));
        let mut probe_first = probe(own, &older).unwrap();
        assert_eq!(probe_first.take(1, Revision(6)), Err(Diverged));
        assert_eq!(probe_first.take(1, Revision(5)), Ok(()));
        assert_eq!(probe_first.take(7, Revision(5)), Err(Unknown));
    }

    #[test]
    fn elections_without_writes_need_not_be_shared() {
        let own = || list(&[(1, 1, 5), (2, 5, 5)]);
        let without_election = list(&[(1, 1, 5), (3, 5, 6)]);
        assert_eq!(probe(own(), &without_election), Ok(without_election));
        let upgraded_last = list(&[(2, 5, 6), (3, 6, 6)]);
        let whole = list(&[(1, 1, 5), (2, 5, 6), (3, 6, 6)]);
        assert_eq!(probe(own(), &upgraded_last), Ok(whole));
        assert_eq!(probe(list(&[(1, 1, 5)]), &list(&[(2, 5, 6)])), Err(Unknown));
    }

    #[test]
    fn a_position_outlasts_all_but_one_of_the_listed_elections() {
        let own = list(&[(1, 1, 5)]);
        let mut theirs = own.clone();
        for id in 2..=MAX_TIMELINES as u64 {
            theirs.begin(id, Revision(5 + id as i64));
        }
        assert_eq!(probe(own.clone(), &theirs), Ok(theirs.clone()));
        theirs.begin(5000, Revision(5000));
        assert_eq!(probe(own, &theirs), Err(TooOld));
    }
}
