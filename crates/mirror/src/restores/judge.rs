//! Decides whether etcd has been restored so that one revision may name two states.
//!
//! Every revision takes an entry of etcd's Raft log, so the revision minus the Raft index, its *lead*,
//! never rises. A restore keeps the revision and begins a new log. This is the decision alone, with no
//! socket and no clock. journal/restores-of-etcd.md has the argument.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::processes::Processes;
use super::{Doubts, Unwitnessed, Verdict};

/// The manual asks for a bump of 1,000,000,000. The rest is for the new log's entries that make no revision.
const PROPER_BUMP: i64 = 900_000_000;
/// The note is renewed this often, so that every backup holds one from near its own revision.
const RENEWAL_REVISIONS: i64 = 100_000;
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
    /// Whether the verdict is [`Verdict::Reused`].
    pub is_reused: bool,
    /// Whether a cache wrote it. Where only the operator may, it can be of any age.
    pub is_renewed: bool,
    /// It grows whenever the operator says that no client holds a lost revision.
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
}

/// What one run of one server has answered to a linearizable read, to `Status`, and to another such read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// What the first read found.
    pub note: Option<Note>,
    /// The revision in the status, which is at least the first read's. etcd reads it before the index.
    pub revision: i64,
    /// The index in the status, with the revision of the last read.
    pub mark: Mark,
    /// Whether a write was found in its [gap](Self::gap). It is looked for only if [`Judge::relies_on_gap`].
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
    /// What an earlier run of the cache knew of this etcd, compared with it already.
    pub recalled: Option<Memory>,
    /// Whether the cache's witness needs a newer note.
    pub is_note_too_old: bool,
}

impl Reading {
    /// Revisions just below its log, which a proper restore has skipped.
    pub fn gap(&self) -> RangeInclusive<i64> {
        self.lead() - PROPER_BUMP + 1..=self.lead() + OPENING_ENTRIES
    }

    /// At most the log's true lead, and so at most the revision that the log began with.
    fn lead(&self) -> i64 {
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
    fn shows_any_restore(&self) -> bool {
        self.breaks(Mark {
            raft_index: OPENING_ENTRIES,
            revision: 1,
            ..self.mark
        })
    }

    /// Whether some of etcd has kept running since it ran as `processes`, in `term`. A restart of all of it
    /// takes an election. So where etcd's metrics cannot be read, every election may have been one.
    fn has_run_since(&self, processes: Processes, term: u64) -> bool {
        processes.has_survivor_in(self.processes)
            || (term == self.term && !processes.shares_member_with(self.processes))
    }

    /// The note by which the operator accepts etcd as it is, at `unix_micros`.
    pub fn acceptance(&self, unix_micros: u64) -> Note {
        // With no note, no cache has told the operator to restart the clients.
        let floor = match self.note {
            None if self.shows_any_restore() => self.revision,
            note => note.map_or(0, |it| it.floor.min(self.revision)),
        };
        Note {
            mark: self.mark,
            highest: self.mark.revision,
            is_reused: false,
            is_renewed: false,
            // A mere count goes back with etcd's disk, and a cache that was away would raise a new alarm.
            acceptances: unix_micros.max(self.note.map_or(0, |it| it.acceptances) + 1),
            floor,
            term: self.term,
            ..Note::default()
        }
    }
}

/// The part of a [`Judge`] that outlasts a restart of its cache, in the witness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// The cache's last.
    pub mark: Mark,
    /// As in [`Note::highest`].
    pub highest: i64,
    /// As of the last note that the cache read.
    pub acceptances: u64,
    /// Whether etcd is known to lack writes that clients may have seen.
    pub is_lost: bool,
    /// As in [`Note::wrong_copy`].
    #[serde(default)]
    pub wrong_copy: i64,
}

impl Memory {
    /// What two earlier runs of a cache know between them.
    pub(super) fn joined(self, other: Self) -> Self {
        Self {
            highest: self.highest.max(other.highest),
            is_lost: self.is_lost || other.is_lost,
            wrong_copy: self.wrong_copy.max(other.wrong_copy),
            ..self
        }
    }

    /// Whether the operator has accepted etcd since, or another cache has found it restored above all this.
    pub(super) fn is_settled_by(&self, reading: &Reading) -> bool {
        let sound = reading.note.filter(|it| !reading.breaks(it.mark));
        sound.is_some_and(|it| it.acceptances > self.acceptances || reading.lead() > self.highest)
    }
}

/// What one cache remembers between readings.
#[derive(Clone, Debug, Default)]
pub struct Judge {
    verdict: Verdict,
    mark: Option<Mark>,
    /// As in [`Note::highest`].
    highest: i64,
    /// As of the last note that it read.
    acceptances: u64,
    /// One that it has judged already. It stays in etcd if no cache may write.
    broken_note: Option<Note>,
    has_lost_writes: bool,
    has_seen_restore: bool,
    doubts: Doubts,
    /// Those that it has read since etcd last had the chance to go back.
    processes: Processes,
    /// That of its last reading.
    term: u64,
    /// The next reading's server is known to have the cache's own history up to this revision.
    witnessed: i64,
    /// What that was when it last read from a new server.
    witnessed_on_connecting: i64,
    /// As in [`Note::wrong_copy`].
    wrong_copy: i64,
    /// As in [`Note::wrong_until`].
    wrong_until: i64,
}

impl Judge {
    /// As of the last reading.
    pub fn verdict(&self) -> Verdict {
        self.verdict
    }

    /// Likewise.
    pub fn doubts(&self) -> Doubts {
        self.doubts
    }

    /// Whether any reading has shown a restore.
    pub fn has_seen_restore(&self) -> bool {
        self.has_seen_restore
    }

    /// What the cache has to know after its own restart. It is `None` before the first reading.
    pub fn memory(&self) -> Option<Memory> {
        Some(Memory {
            mark: self.mark?,
            highest: self.highest,
            acceptances: self.acceptances,
            is_lost: self.has_lost_writes || self.verdict == Verdict::Reused,
            wrong_copy: self.wrong_copy,
        })
    }

    /// See [`Note::wrong_copy`].
    pub fn wrong_copy(&self) -> i64 {
        self.wrong_copy
    }

    /// Notes that some cache has served a wrong copy at the revisions before `end`.
    pub fn saw_wrong_copy(&mut self, end: i64) {
        self.wrong_copy = self.wrong_copy.max(end);
        self.saw_wrong_until(self.wrong_copy);
    }

    /// See [`Note::wrong_until`].
    pub fn wrong_until(&self) -> i64 {
        self.wrong_until
    }

    /// Refuses the revisions before `end`, and has the note tell the other caches.
    pub fn saw_wrong_until(&mut self, end: i64) {
        self.wrong_until = self.wrong_until.max(end);
        self.doubts.floor = self.doubts.floor.max(self.wrong_until);
    }

    /// Notes up to which revision the next reading's server has the history that the cache holds.
    pub fn witness(&mut self, revision: i64) {
        self.witnessed = revision;
    }

    /// Notes a revision of the history that was read last.
    pub fn saw(&mut self, revision: i64) {
        self.highest = self.highest.max(revision);
    }

    /// Notes that the next reading comes from a server that lacks writes which the cache has seen.
    pub fn saw_lost_writes(&mut self) {
        self.has_lost_writes = true;
    }

    /// Notes an answer of Tidemark's store, which gives each history revisions of its own. An etcd
    /// that takes its place is then judged as a restore.
    pub fn saw_store(&mut self, cluster_id: u64, revision: i64) {
        self.saw(revision);
        (self.verdict, self.doubts) = (Verdict::Trusted, Doubts::default());
        (self.wrong_copy, self.wrong_until) = (0, 0);
        self.mark = Some(Mark {
            cluster_id,
            raft_index: 0,
            revision,
        });
    }

    /// The verdict that `reading` would lead to.
    pub fn verdict_after(&self, reading: &Reading) -> Verdict {
        let mut trial = self.clone();
        trial.judge(reading);
        trial.verdict
    }

    /// Whether a write in the gap of `reading` would change that verdict.
    pub fn relies_on_gap(&self, reading: &Reading) -> bool {
        let with_write = Reading {
            has_write_in_gap: true,
            ..*reading
        };
        self.verdict_after(reading) != self.verdict_after(&with_write)
    }

    /// Takes a reading that began after the last one had ended. Returns the note to write, if one is due.
    pub fn judge(&mut self, reading: &Reading) -> Option<Note> {
        let recalls_loss = reading.recalled.is_some_and(|it| it.is_lost);
        let sound = reading.note.filter(|it| !reading.breaks(it.mark));
        let broken = reading.note.filter(|_| sound.is_none());
        self.has_seen_restore |= self.has_lost_writes
            || recalls_loss
            || self.mark.is_some_and(|it| reading.breaks(it))
            || (reading.note).is_some_and(|it| it.is_reused || broken.is_some());
        if sound.is_some_and(|it| it.acceptances > self.acceptances) {
            *self = Self {
                has_seen_restore: self.has_seen_restore,
                ..Self::default()
            };
        }
        self.saw(reading.recalled.map_or(0, |it| it.highest));
        let is_restored = std::mem::take(&mut self.has_lost_writes)
            || recalls_loss
            || self.mark.is_some_and(|it| reading.breaks(it))
            || (broken.is_some() && broken != self.broken_note);
        self.verdict = match (self.verdict, sound) {
            (_, Some(note)) if note.is_reused => Verdict::Reused,
            _ if is_restored && self.is_proper(reading, sound, broken) => Verdict::Trusted,
            _ if is_restored => Verdict::Reused,
            (Verdict::Unexplained, Some(_)) => Verdict::Trusted,
            (_, None) if self.mark.is_none() && reading.shows_any_restore() => Verdict::Unexplained,
            (verdict, _) => verdict,
        };
        self.update_doubts(reading, sound, is_restored);
        self.saw_wrong_copy(sound.map_or(0, |it| it.wrong_copy));
        self.saw_wrong_until(sound.map_or(0, |it| it.wrong_until));
        self.saw_wrong_copy(reading.recalled.map_or(0, |it| it.wrong_copy));
        self.saw(reading.mark.revision);
        self.saw(reading.note.map_or(0, |it| it.highest));
        // A client may delete the note. The next one has to settle old witnesses all the same.
        self.acceptances = reading.note.map_or(self.acceptances, |it| it.acceptances);
        self.broken_note = broken;
        // At the same revision a restore does not show yet, and a new mark would hide it for good.
        if is_restored || (self.mark).is_none_or(|it| reading.revision > it.revision) {
            self.mark = Some(reading.mark);
        }
        self.note_to_write(reading, sound)
    }

    /// A cache that has seen one of etcd's processes run throughout needs nobody's word. Any other takes
    /// over the note's doubts, and adds to them unless the note shows that etcd has kept running.
    fn update_doubts(&mut self, reading: &Reading, sound: Option<Note>, is_restored: bool) {
        let (is_starting, noted) = (self.mark.is_none(), sound.unwrap_or_default());
        let is_own_witness = !is_starting
            && !reading.is_from_cache
            && (reading.is_from_known_server
                || reading.has_run_beside_known_server
                || self.processes.has_survivor_in(reading.processes));
        let (processes, term) = match noted.term {
            0 => (self.processes, self.term),
            term => (noted.processes, term),
        };
        // Once another cache has found a restore proper, this one is like any that comes later.
        let finds_restore = is_restored && (sound.is_none() || self.verdict != Verdict::Trusted);
        let may_have_gone_back = !(finds_restore || is_own_witness || reading.is_from_cache)
            && term != 0
            && !reading.has_run_since(processes, term);
        let Doubts { floor, unwitnessed } = &mut self.doubts;
        if is_starting || is_restored {
            *floor = noted.floor.max(reading.oldest_readable);
        }
        // Neither has seen what ran at etcd's addresses meanwhile.
        let is_newcomer =
            is_starting || (reading.was_away && !is_own_witness && !reading.is_from_known_server);
        if is_newcomer {
            *floor = noted.floor.max(*floor);
        }
        if !reading.is_from_known_server {
            self.witnessed_on_connecting = self.witnessed;
        }
        if reading.is_from_cache {
            // Whatever has come on this connection may have come after a restart behind it.
            *unwitnessed = unwitnessed.union(noted.unwitnessed.above(self.witnessed_on_connecting));
        } else if !is_own_witness {
            *unwitnessed = unwitnessed.union(noted.unwitnessed.above(self.witnessed));
        }
        if may_have_gone_back {
            // Two histories that have the note are the same up to its write.
            let common = (reading.note.map_or(0, |it| it.mark.revision + 1)).max(self.witnessed);
            *unwitnessed = unwitnessed.union(Unwitnessed::between(common, reading.revision));
            self.processes = Processes::default();
        }
        // A backup knows nothing of the restores after it, so even a proper bump may repeat one of theirs.
        if is_newcomer && (finds_restore || may_have_gone_back) {
            *floor = reading.revision;
        }
        (self.processes, self.term) = (self.processes.updated(reading.processes), reading.term);
    }

    /// Whether the new history lies above all that a client can hold of a lost one.
    fn is_proper(&self, reading: &Reading, sound: Option<Note>, broken: Option<Note>) -> bool {
        // Nobody may have seen how far the lost history came, so only a large bump is safe.
        let near_backup = match broken {
            Some(note) if note.is_renewed => Some(note.mark.revision),
            _ => (self.mark.is_some() || reading.recalled.is_some()).then_some(self.highest),
        };
        // The note may be from before an earlier restore, whose bump proves nothing about this one.
        let is_bumped =
            near_backup.is_some_and(|it| it < *reading.gap().start()) && !reading.has_write_in_gap;
        let highest = self.highest.max(broken.map_or(0, |it| it.highest));
        // Whoever wrote a sound note has checked the bump.
        (is_bumped || sound.is_some()) && reading.lead() > highest
    }

    fn note_to_write(&self, reading: &Reading, sound: Option<Note>) -> Option<Note> {
        let is_reused = self.verdict == Verdict::Reused;
        let noted = sound.unwrap_or_default();
        let (processes, term) = match reading.is_from_cache {
            // It must not remove the evidence before a cache that can judge it has come.
            true => (noted.processes, noted.term),
            false if !reading.has_run_since(noted.processes, noted.term) => {
                (self.processes, reading.term)
            }
            // A client has deleted the note. Without the processes it would have to be written twice.
            false if reading.note.is_none() => (self.processes, reading.term),
            false => (noted.processes.updated(reading.processes), reading.term),
        };
        let floor = self.doubts.floor.max(noted.floor);
        let unwitnessed = self.doubts.unwitnessed.union(noted.unwitnessed);
        let is_current = sound.is_some_and(|it| {
            it.is_renewed
                && !reading.is_note_too_old
                && (it.is_reused, it.floor, it.unwitnessed) == (is_reused, floor, unwitnessed)
                && (it.term, it.wrong_copy) == (term, self.wrong_copy)
                && it.wrong_until == self.wrong_until
                && it.processes.include(processes)
                && reading.mark.revision - it.mark.revision < RENEWAL_REVISIONS
        });
        (!is_current && self.verdict != Verdict::Unexplained).then_some(Note {
            mark: reading.mark,
            highest: self.highest,
            is_reused,
            is_renewed: true,
            acceptances: self.acceptances,
            floor,
            unwitnessed,
            processes,
            term,
            wrong_copy: self.wrong_copy,
            wrong_until: self.wrong_until,
        })
    }
}
