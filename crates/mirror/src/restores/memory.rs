//! What a cache knows of etcd from before a reading, and what ends that knowledge.
//!
//! Evidence only grows. Only a later acceptance ends it, or a restore as documented. The same rules hold for a
//! cache that has kept running and for the witness of an earlier run.

use serde::{Deserialize, Serialize};

use super::chronology::{Chronology, Epoch};
use super::processes::Processes;
use super::reading::{Mark, Reading};

/// What is known of revisions that name two states, from the least to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Alarm {
    #[default]
    None,
    /// A documented restore has moved etcd above them all, but its keys still have such revisions.
    Bumped,
    Raised,
}

impl Alarm {
    /// Notes and witnesses hold it in two fields, of which 0.8.0 knows the first.
    pub fn of(is_reused: bool, is_bumped: bool) -> Self {
        match (is_reused, is_bumped) {
            (false, _) => Self::None,
            (true, true) => Self::Bumped,
            (true, false) => Self::Raised,
        }
    }

    pub fn after_proper_restore(self) -> Self {
        self.min(Self::Bumped)
    }
}

/// The part of a [`Judge`](super::Judge) that outlasts a restart of its cache, in the witness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// The cache's last.
    pub mark: Mark,
    /// As in [`Note::highest`](super::Note::highest).
    pub highest: i64,
    /// The number of the latest acceptance in that history.
    pub acceptances: u64,
    /// Whether etcd is known to lack writes that clients may have seen.
    pub is_lost: bool,
    /// As in [`Note::is_bumped`](super::Note::is_bumped).
    #[serde(default)]
    pub is_bumped: bool,
    /// As in [`Note::wrong_copy`](super::Note::wrong_copy).
    #[serde(default)]
    pub wrong_copy: i64,
    /// As of the cache's last reading.
    #[serde(default)]
    pub chronology: Chronology,
    /// Those that it had read since etcd last had the chance to go back.
    #[serde(default)]
    pub processes: Processes,
    /// The Raft term of its last reading.
    #[serde(default)]
    pub term: u64,
}

/// Whether etcd has the writes that a witness has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    Same,
    Differs,
    /// etcd has compacted them, or the cache may not read them.
    Unknown,
}

/// What a comparison of etcd with a witness has shown.
#[derive(Clone, Copy, Debug)]
pub struct Comparison {
    pub contents: Contents,
    /// Whether etcd's note descends from one that the witness has seen. It is `None` if that cannot be told.
    pub has_same_root: Option<bool>,
    /// Whether the witness is of this run of the cache, or its directory and etcd's cluster id tie it to this etcd.
    pub is_tied_to_etcd: bool,
}

/// What that means.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// Nothing contradicts the witness.
    #[default]
    Kept,
    /// It was not compared, since an acceptance has ended whatever it could show.
    Excused,
    /// It may be of another etcd, as after a mistyped `--upstream`, so only this cache refuses revisions.
    OtherEtcd,
    /// etcd lacks writes that clients may have seen.
    Lost,
}

impl Comparison {
    pub fn finding(self) -> Finding {
        match (self.contents, self.has_same_root) {
            (Contents::Differs, Some(true)) => Finding::Lost,
            (Contents::Differs, _) if self.is_tied_to_etcd => Finding::Lost,
            (Contents::Differs, _) | (Contents::Unknown, Some(false)) => Finding::OtherEtcd,
            (Contents::Same | Contents::Unknown, _) => Finding::Kept,
        }
    }
}

/// What an earlier run of the cache knew, compared with etcd.
#[derive(Clone, Copy, Debug, Default)]
pub struct Recalled {
    /// From its witness.
    pub memory: Memory,
    /// What the comparison has shown.
    pub finding: Finding,
    /// Whether that run followed another cluster at other addresses, which may have run beside this one.
    pub is_from_elsewhere: bool,
}

/// How much of a memory the note's acceptance ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Settled {
    /// The acceptance may be older than the memory.
    Nothing,
    /// It is later than the cache's verdict, but any loss that shows now has come after it.
    Verdict,
    All,
}

impl Recalled {
    /// Whether no comparison with the etcd of `reading` could matter.
    pub fn is_excused_by(&self, reading: &Reading) -> bool {
        self.settled_by(reading, false) == Settled::All
    }

    /// Whether `reading` is from the memory's own epoch, if its note was written by a release that drops epochs.
    pub(super) fn has_run_until(&self, reading: &Reading) -> bool {
        self.finding == Finding::Kept
            && (reading.note.as_ref())
                .is_none_or(|it| it.is_renewed && it.chronology.epoch == Epoch::NONE)
            && reading.has_run_since(self.memory.processes, self.memory.term)
    }

    /// `has_kept_running` says that etcd has done so, and lost nothing, since the memory's last reading.
    pub(super) fn settled_by(&self, reading: &Reading, has_kept_running: bool) -> Settled {
        let (own, noted) = (&self.memory, reading.chronology());
        let (epoch, acceptance) = (own.chronology.epoch, noted.acceptance);
        let number = reading.note.map_or(0, |it| it.acceptances);
        let is_sound = reading.sound_note().is_some();
        // Within one history the numbers grow, whatever the clock says. Between two they can only differ.
        let is_newer = number > own.acceptances;
        if epoch == Epoch::NONE {
            // A witness of 0.8.0 has nothing else to go by.
            return match is_sound && is_newer {
                true => Settled::All,
                false => Settled::Nothing,
            };
        }
        let is_in_epoch = has_kept_running || acceptance.lasts_into == epoch;
        let is_unknown = match is_in_epoch || noted.epoch == epoch {
            true => is_newer,
            false => ![0, own.acceptances].contains(&number),
        };
        // An epoch that the cache had left behind has lasted beside its own, as when one address leads to two etcds.
        let has_run_beside = self.is_from_elsewhere
            || (noted.epoch != epoch && own.chronology.known.contains(noted.epoch));
        // The cache has not read this run of etcd since the acceptance, and any other run had ended by then.
        let is_in_this_run = reading.has_run_since_acceptance() && !has_run_beside;
        let follows = acceptance.follows.contains(epoch);
        let follows_all = is_in_this_run || (follows && is_sound && !is_in_epoch);
        match is_unknown {
            true if follows_all && !acceptance.is_by_cache => Settled::All,
            true if follows_all || is_in_epoch || follows => Settled::Verdict,
            _ => Settled::Nothing,
        }
    }
}
