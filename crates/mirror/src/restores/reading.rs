//! What a cache reads from etcd in order to judge it, and what that shows by itself.
//!
//! Every revision takes an entry of etcd's Raft log, so the revision minus the Raft index, its *lead*,
//! never rises. A restore keeps the revision and begins a new log.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::Unwitnessed;
use super::chronology::Chronology;
use super::memory::{Alarm, Finding, Recalled};
use super::processes::Processes;

/// The manual asks for a bump of 1,000,000,000. The rest is for the new log's entries that make no revision.
const PROPER_BUMP: i64 = 900_000_000;
/// A log makes no revision with its first entries: its first member, its first leader, and that member's address.
const OPENING_ENTRIES: i64 = 3;

/// A point in one Raft log. No later point of that log has a higher lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// etcd's own, which a restore may keep.
    pub cluster_id: u64,
    /// The committed index.
    pub raft_index: i64,
    /// At least the revision at that index.
    pub revision: i64,
}

/// What caches keep in etcd, and so in each of its backups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Where the log stood just before the note was written.
    pub mark: Mark,
    /// The highest revision that a client may hold, of this history or of a lost one.
    pub highest: i64,
    /// Whether the verdict is [`Verdict::Reused`](super::Verdict::Reused).
    pub is_reused: bool,
    /// Whether etcd has been restored as documented since, so that only its keys need new revisions.
    #[serde(default)]
    pub is_bumped: bool,
    /// Whether a cache wrote it. Where only the operator may, it can be of any age.
    pub is_renewed: bool,
    /// It grows whenever the operator says that no client holds a lost revision, and goes back with etcd's disk.
    pub acceptances: u64,
    /// Where etcd stood when a starting or returning cache last found that it had had the chance to go back. An
    /// earlier revision may be one of a lost history, even of one that had branched off before this note.
    #[serde(default)]
    pub floor: i64,
    /// For each such chance, the revisions from the last that a cache could vouch for until one looked again.
    #[serde(default)]
    pub unwitnessed: Unwitnessed,
    /// Those that caches last saw running with this history.
    #[serde(default)]
    pub processes: Processes,
    /// The Raft term then. It is zero in a note of 0.6.0.
    #[serde(default)]
    pub term: u64,
    /// The revision after the last at which a cache has served a wrong copy from other caches. Any cache
    /// that ran before it may have given that copy, or taken over its clients.
    #[serde(default)]
    pub wrong_copy: i64,
    /// Those caches may have served it up to just before this, since each hears of it in its own time. Unlike
    /// the floor, this holds for running caches too.
    #[serde(default)]
    pub wrong_until: i64,
    /// Caches of 0.8.0 and earlier drop it when they write the note.
    #[serde(default)]
    pub chronology: Chronology,
}

impl Note {
    pub(super) fn alarm(&self) -> Alarm {
        Alarm::of(self.is_reused, self.is_bumped)
    }
}

/// What one run of one server has answered to a linearizable read, to `Status`, and to another such read.
#[derive(Clone, Debug, Default)]
pub struct Reading {
    /// What the first read found.
    pub note: Option<Note>,
    /// The revision in the status, which is at least the first read's. etcd reads it before the index.
    pub revision: i64,
    /// The index in the status, with the revision of the last read.
    pub mark: Mark,
    /// Whether a write was found in its [gap](Self::gap). It is looked for only if the verdict
    /// [relies on that](super::Judge::relies_on_gap).
    pub has_write_in_gap: bool,
    /// The revision of etcd's compaction, if that search was made.
    pub oldest_readable: i64,
    /// The Raft term in the status.
    pub term: u64,
    /// Those that ran just before it. They are read only now and then.
    pub processes: Processes,
    /// Whether this run of this server has answered an earlier reading.
    pub is_from_known_server: bool,
    /// Whether it ran at the same time as one that has.
    pub has_run_beside_known_server: bool,
    /// Whether no such server has answered for a long time.
    pub was_away: bool,
    /// Whether that server is a cache, behind which etcd's restarts do not show.
    pub is_from_cache: bool,
    /// What earlier runs of the cache knew.
    pub recalled: Vec<Recalled>,
    /// What the witness of this run has shown, if etcd may have gone back since the last reading.
    pub own_finding: Finding,
    /// A random number, in case the reading begins an epoch.
    pub nonce: u32,
    /// Whether the cache's witness needs a newer note.
    pub is_note_too_old: bool,
}

impl Reading {
    /// Revisions just below its log, which a proper restore has skipped.
    pub fn gap(&self) -> RangeInclusive<i64> {
        self.lead() - PROPER_BUMP + 1..=self.lead() + OPENING_ENTRIES
    }

    /// At most the log's true lead, and so at most the revision that the log began with.
    pub(super) fn lead(&self) -> i64 {
        self.revision - self.mark.raft_index
    }

    /// Whether it cannot come from later in the log of `mark`.
    pub(super) fn breaks(&self, mark: Mark) -> bool {
        self.mark.cluster_id != mark.cluster_id
            || self.revision < mark.revision
            // A member that lags can have a higher lead, but not with a higher revision.
            || (self.revision > mark.revision && self.lead() > mark.revision - mark.raft_index)
    }

    /// Whether its log cannot have begun empty. Such a log opens at revision 1.
    pub(super) fn shows_any_restore(&self) -> bool {
        self.breaks(Mark {
            raft_index: OPENING_ENTRIES,
            revision: 1,
            ..self.mark
        })
    }

    /// Whether some of etcd has kept running since it ran as `processes`, in `term`. A restart of all of it
    /// takes an election. So where etcd's metrics cannot be read, every election may have been one.
    pub(super) fn has_run_since(&self, processes: Processes, term: u64) -> bool {
        processes.has_survivor_in(self.processes)
            || (term == self.term && !processes.shares_member_with(self.processes))
    }

    /// The note, if it is from this log.
    pub(super) fn sound_note(&self) -> Option<&Note> {
        self.note.as_ref().filter(|it| !self.breaks(it.mark))
    }

    /// The note, if it is from another log.
    pub(super) fn broken_note(&self) -> Option<&Note> {
        self.note.as_ref().filter(|it| self.breaks(it.mark))
    }

    /// The note's.
    pub(super) fn chronology(&self) -> Chronology {
        (self.note.as_ref()).map_or_else(Chronology::default, |it| it.chronology)
    }

    /// Whether etcd has kept running since the note was written.
    pub(super) fn has_run_since_note(&self) -> bool {
        (self.sound_note()).is_some_and(|it| self.has_run_since(it.processes, it.term))
    }

    /// Likewise, since the note's acceptance.
    pub(super) fn has_run_since_acceptance(&self) -> bool {
        self.has_run_since_note()
            && (self.note.as_ref())
                .is_some_and(|it| !it.is_renewed || it.chronology.has_run_since_acceptance())
    }

    /// Whether a cache has found etcd restored, or the operator has accepted it, with a log above `revision`.
    pub(super) fn has_judged_log_above(&self, revision: i64) -> bool {
        self.sound_note().is_some() && self.lead() > revision
    }

    /// Whether etcd had reused revisions, has been restored as documented, and has keys that still bear them.
    pub(super) fn awaits_rewrite(&self) -> bool {
        // The second is for when no cache has run since, or may write.
        self.sound_note()
            .is_some_and(|it| it.alarm() == Alarm::Bumped)
            || (self.broken_note())
                .is_some_and(|it| it.is_reused && it.mark.revision < *self.gap().start())
    }

    /// The note that ends that, from a cache which has rewritten all keys since the reading `before`. There is
    /// none if etcd has had the chance to go back meanwhile, or if a cache has found more.
    pub(super) fn acceptance_by_cache(&self, before: &Self) -> Option<Note> {
        let is_same =
            self.chronology().epoch == before.chronology().epoch && self.has_run_since_note();
        let mut note = self.acceptance(before.nonce.into());
        note.chronology.acceptance.is_by_cache = true;
        note.floor = note.floor.max(self.lead());
        (is_same && self.awaits_rewrite()).then_some(note)
    }

    /// The note by which the operator accepts etcd as it is, at `unix_micros`.
    pub fn acceptance(&self, unix_micros: u64) -> Note {
        // With no note, no cache has told the operator to restart the clients.
        let floor = match self.note {
            None if self.shows_any_restore() => self.revision,
            note => note.map_or(0, |it| it.floor.min(self.revision)),
        };
        // The clock only keeps two histories from having the same number, which would cost a second acceptance.
        let least =
            (self.note.map_or(0, |it| it.acceptances)).saturating_add(1 + unix_micros % 1_000_000);
        Note {
            mark: self.mark,
            highest: self.mark.revision,
            is_reused: false,
            is_renewed: false,
            acceptances: unix_micros.max(least),
            floor,
            term: self.term,
            chronology: self.chronology().accepted(self.has_run_since_note()),
            ..Note::default()
        }
    }
}
