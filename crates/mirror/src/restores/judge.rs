//! Decides whether etcd has been restored so that one revision may name two states.
//!
//! This is the decision alone, with no socket and no clock. journal/restores-of-etcd.md has the argument, and
//! journal/acceptances.md says what ends a verdict.

use super::chronology::{Acceptance, Chronology, Epoch, Epochs};
use super::memory::{Alarm, Finding, Memory, Recalled, Settled};
use super::processes::Processes;
use super::reading::{Mark, Note, Reading};
use super::{Doubts, Unwitnessed, Verdict};

/// The note is renewed this often, so that every backup holds one from near its own revision.
const RENEWAL_REVISIONS: i64 = 100_000;

/// One memory, the judge's own or that of an earlier run, as a reading leaves it.
#[derive(Clone, Copy)]
struct Weighed {
    memory: Memory,
    finding: Finding,
    /// Whether etcd has done so since the memory's last reading, and has lost nothing.
    has_kept_running: bool,
    settled: Settled,
}

impl Weighed {
    fn of(recalled: &Recalled, reading: &Reading, is_own_witness: bool) -> Self {
        let has_kept_running = recalled.has_run_until(reading)
            || (is_own_witness && recalled.finding == Finding::Kept);
        Self {
            memory: recalled.memory,
            finding: recalled.finding,
            has_kept_running,
            settled: recalled.settled_by(reading, has_kept_running),
        }
    }

    /// Whether it has led to `finding`, and no acceptance excuses that.
    fn shows(&self, finding: Finding) -> bool {
        self.finding == finding && self.settled != Settled::All
    }
}

/// What one cache remembers between readings.
#[derive(Clone, Debug, Default)]
pub struct Judge {
    alarm: Alarm,
    is_unexplained: bool,
    has_witness_of_other_etcd: bool,
    mark: Option<Mark>,
    /// As in [`Note::highest`].
    highest: i64,
    /// As in [`Memory::acceptances`].
    acceptances: u64,
    chronology: Chronology,
    /// One that it has judged already. It stays in etcd if no cache may write.
    broken_note: Option<Note>,
    has_lost_writes: bool,
    has_seen_restore: bool,
    doubts: Doubts,
    /// Those of the caches whose data it has taken. They are not written to the note.
    inherited: Doubts,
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
        match self {
            _ if self.alarm != Alarm::None => Verdict::Reused,
            _ if self.is_unexplained => Verdict::Unexplained,
            _ if self.has_witness_of_other_etcd => Verdict::OtherEtcd,
            _ => Verdict::Trusted,
        }
    }

    /// Likewise.
    pub fn doubts(&self) -> Doubts {
        self.doubts.joined(self.inherited)
    }

    /// Adds the doubts that came with another cache's data. An acceptance ends them.
    pub fn inherit(&mut self, doubts: Doubts) {
        self.inherited = self.inherited.joined(doubts);
    }

    /// Notes that the cache has dropped all data that it took from others.
    pub fn disinherit(&mut self) {
        self.inherited = Doubts::default();
    }

    /// If so, that witness has to stay as it is. It still counts once `--upstream` has been corrected.
    pub fn has_witness_of_other_etcd(&self) -> bool {
        self.has_witness_of_other_etcd
    }

    /// Whether any reading has shown a restore.
    pub fn has_seen_restore(&self) -> bool {
        self.has_seen_restore
    }

    /// What the cache has to know after its own restart. It is `None` before the first reading.
    pub fn memory(&self) -> Option<Memory> {
        self.mark.map(|_| self.own_memory())
    }

    fn own_memory(&self) -> Memory {
        Memory {
            mark: self.mark.unwrap_or_default(),
            highest: self.highest,
            acceptances: self.acceptances,
            is_lost: self.alarm != Alarm::None,
            is_bumped: self.alarm == Alarm::Bumped,
            wrong_copy: self.wrong_copy,
            chronology: self.chronology,
            processes: self.processes,
            term: self.term,
        }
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
        (self.alarm, self.is_unexplained) = (Alarm::None, false);
        (self.has_witness_of_other_etcd, self.doubts) = (false, Doubts::default());
        self.chronology.epoch = Epoch::OF_STORE;
        (self.wrong_copy, self.wrong_until) = (0, 0);
        self.mark = Some(Mark {
            cluster_id,
            raft_index: 0,
            revision,
        });
    }

    /// The verdict that `reading` would lead to.
    pub fn verdict_after(&self, reading: &Reading) -> Verdict {
        self.after(reading).verdict()
    }

    fn after(&self, reading: &Reading) -> Self {
        let mut trial = self.clone();
        trial.judge(reading);
        trial
    }

    /// Whether the refusal of revisions would end once every key had a new one.
    pub fn awaits_rewrite(&self) -> bool {
        self.alarm == Alarm::Bumped
    }

    /// Whether a write in the gap of `reading` would change that verdict.
    pub fn relies_on_gap(&self, reading: &Reading) -> bool {
        let with_write = Reading {
            has_write_in_gap: true,
            ..reading.clone()
        };
        self.after(reading).alarm != self.after(&with_write).alarm
    }

    /// Takes a reading that began after the last one had ended. Returns the note to write, if one is due.
    pub fn judge(&mut self, reading: &Reading) -> Option<Note> {
        let (sound, broken) = (
            reading.sound_note().copied(),
            reading.broken_note().copied(),
        );
        let own = self.weigh_own(reading);
        let recalled =
            Vec::from_iter((reading.recalled.iter()).map(|it| Weighed::of(it, reading, false)));
        self.has_seen_restore |= own.finding == Finding::Lost
            || (reading.note).is_some_and(|it| it.is_reused || broken.is_some());
        let mut knows_history = self.mark.is_some();
        if own.settled != Settled::Nothing {
            *self = Self {
                has_seen_restore: self.has_seen_restore,
                ..Self::default()
            };
        }
        let mut is_restored = broken.is_some() && broken != self.broken_note;
        if own.shows(Finding::Lost) {
            is_restored = true;
            self.saw(own.memory.highest);
        }
        // After an export, clients can hold no revision that the new etcd will issue.
        self.has_witness_of_other_etcd |= ([&own].into_iter().chain(&recalled)).any(|it| {
            it.shows(Finding::OtherEtcd)
                && (it.memory.is_lost || !reading.has_judged_log_above(it.memory.highest))
        });
        let mut wrong_copy = sound.map_or(0, |it| it.wrong_copy);
        for it in (recalled.iter()).filter(|it| it.shows(Finding::Kept) || it.shows(Finding::Lost))
        {
            let Memory {
                is_lost,
                is_bumped,
                highest,
                ..
            } = it.memory;
            let is_unsettled = it.settled == Settled::Nothing;
            let alarm = Alarm::of(is_lost && is_unsettled, is_bumped);
            // An old witness may be from before a restore that has been judged since.
            if reading.has_judged_log_above(highest) {
                self.alarm = self.alarm.max(alarm.after_proper_restore());
                continue;
            }
            self.alarm = self.alarm.max(alarm);
            if is_unsettled || it.finding == Finding::Lost {
                self.saw(highest);
            }
            if is_unsettled {
                wrong_copy = wrong_copy.max(it.memory.wrong_copy);
            }
            (knows_history, is_restored) = (true, is_restored || it.finding == Finding::Lost);
        }
        self.has_seen_restore |= is_restored || self.alarm != Alarm::None;

        let is_bump_proven = self.alarm == Alarm::Bumped || self.highest < *reading.gap().start();
        if is_restored {
            let earlier = self.alarm.max(broken.map_or(Alarm::None, |it| it.alarm()));
            self.alarm = match self.is_proper(reading, knows_history) {
                true => earlier.after_proper_restore(),
                false => Alarm::Raised,
            };
        }
        // A cache of 0.8.0 or earlier knows only that revisions are reused, and writes that back.
        let is_echo = is_bump_proven
            && self.alarm == Alarm::Bumped
            && reading.chronology().epoch == Epoch::NONE;
        if let Some(note) = sound.filter(|_| !is_echo) {
            self.alarm = self.alarm.max(note.alarm());
        }
        self.is_unexplained = !is_restored
            && sound.is_none()
            && (self.is_unexplained || (self.mark.is_none() && reading.shows_any_restore()));
        self.update_chronology(reading, &own, &recalled);
        self.update_doubts(reading, sound, is_restored);
        self.saw_wrong_copy(wrong_copy);
        self.saw_wrong_until(sound.map_or(0, |it| it.wrong_until));
        self.saw(reading.mark.revision);
        self.saw(reading.note.map_or(0, |it| it.highest));
        self.broken_note = broken;
        // At the same revision a restore does not show yet, and a new mark would hide it for good.
        if is_restored || (self.mark).is_none_or(|it| reading.revision > it.revision) {
            self.mark = Some(reading.mark);
        }
        self.note_to_write(reading, sound)
    }

    fn weigh_own(&mut self, reading: &Reading) -> Weighed {
        let is_broken = self.mark.is_some_and(|it| reading.breaks(it));
        let mut has_lost_writes = std::mem::take(&mut self.has_lost_writes);
        // etcd has kept running and its history, so one of the two caches has had a wrong copy.
        if has_lost_writes && !is_broken && reading.is_from_cache && self.is_in_own_term(reading) {
            has_lost_writes = false;
            self.saw_wrong_copy(reading.mark.revision + 1);
        }
        let own = Recalled {
            memory: self.own_memory(),
            finding: match is_broken || has_lost_writes {
                true => Finding::Lost,
                false => reading.own_finding,
            },
            is_from_elsewhere: false,
        };
        Weighed::of(&own, reading, self.is_own_witness(reading))
    }

    /// Whether etcd has had neither a restart nor an election since the last reading.
    fn is_in_own_term(&self, reading: &Reading) -> bool {
        let noted = reading.chronology().epoch;
        (reading.term != 0 && reading.term == self.term)
            && (noted != Epoch::NONE && noted == self.chronology.epoch)
            && reading.has_run_since_note()
    }

    /// Whether the cache has seen one of etcd's processes run since its last reading.
    fn is_own_witness(&self, reading: &Reading) -> bool {
        self.mark.is_some()
            && !reading.is_from_cache
            && (reading.is_from_known_server
                || reading.has_run_beside_known_server
                || self.processes.has_survivor_in(reading.processes))
    }

    /// Finds the reading's epoch, and pools what the note and the memories know of the latest acceptance.
    fn update_chronology(&mut self, reading: &Reading, own: &Weighed, recalled: &[Weighed]) {
        let (noted, last) = (reading.chronology(), own.memory.chronology.epoch);
        let mut known = noted.begun().union(own.memory.chronology.known);
        if !own.has_kept_running {
            known = known.with(last);
        }
        known =
            (recalled.iter()).fold(known, |known, it| known.union(it.memory.chronology.begun()));
        // An acceptance after an election takes the note's epoch for ended, so it must not go on.
        let goes_on = |epoch| epoch != Epoch::NONE && !noted.acceptance.follows.contains(epoch);
        let epoch = match () {
            () if reading.has_run_since_note() && goes_on(noted.epoch) => noted.epoch,
            () if own.has_kept_running && goes_on(last) => last,
            () => known.next(reading.nonce),
        };

        let mut number = reading.note.map_or(0, |it| it.acceptances);
        let mut acceptance = noted.acceptance;
        let mut is_in_this_run = reading.has_run_since_acceptance();
        let mut earlier = Epochs::default();
        for it in [own].into_iter().chain(recalled) {
            let Memory {
                acceptances,
                chronology,
                ..
            } = it.memory;
            if it.settled != Settled::Nothing && chronology.epoch != Epoch::NONE {
                // This tells the caches that return after etcd's next restart.
                earlier = earlier.union(chronology.begun());
                is_in_this_run |= it.has_kept_running;
            } else if it.has_kept_running && acceptances >= number {
                // A client may delete the note, and a starting or an older cache may write the next.
                if acceptances > number || (noted.epoch == Epoch::NONE && !is_in_this_run) {
                    (number, acceptance, is_in_this_run) =
                        (acceptances, chronology.acceptance, false);
                }
                earlier = earlier.union(chronology.acceptance.follows);
                is_in_this_run |= chronology.has_run_since_acceptance();
            }
        }
        let earlier = earlier.without(epoch).without(acceptance.lasts_into);
        let acceptance = match number {
            0 => Acceptance::default(),
            _ => Acceptance {
                lasts_into: if is_in_this_run {
                    epoch
                } else {
                    acceptance.lasts_into
                },
                follows: acceptance.follows.union(earlier),
                ..acceptance
            },
        };
        (self.acceptances, self.chronology) = (
            number,
            Chronology {
                epoch,
                known,
                acceptance,
            },
        );
    }

    /// A cache that has seen one of etcd's processes run throughout needs nobody's word. Any other takes
    /// over the note's doubts, and adds to them unless the note shows that etcd has kept running.
    fn update_doubts(&mut self, reading: &Reading, sound: Option<Note>, is_restored: bool) {
        let (is_starting, noted) = (self.mark.is_none(), sound.unwrap_or_default());
        let is_own_witness = self.is_own_witness(reading);
        let (processes, term) = match noted.term {
            0 => (self.processes, self.term),
            term => (noted.processes, term),
        };
        // Once another cache has found a restore proper, this one is like any that comes later.
        let finds_restore = is_restored && (sound.is_none() || self.alarm == Alarm::Raised);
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
    fn is_proper(&self, reading: &Reading, knows_history: bool) -> bool {
        let (sound, broken) = (reading.sound_note(), reading.broken_note());
        // Nobody may have seen how far the lost history came, so only a large bump is safe.
        let near_backup = match broken {
            Some(note) if note.is_renewed => Some(note.mark.revision),
            _ => knows_history.then_some(self.highest),
        };
        // The note may be from before an earlier restore, whose bump proves nothing about this one.
        let is_bumped =
            near_backup.is_some_and(|it| it < *reading.gap().start()) && !reading.has_write_in_gap;
        let highest = self.highest.max(broken.map_or(0, |it| it.highest));
        // Whoever wrote a sound note has checked the bump.
        (is_bumped || sound.is_some()) && reading.lead() > highest
    }

    fn note_to_write(&self, reading: &Reading, sound: Option<Note>) -> Option<Note> {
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
        let (acceptances, chronology) = match (reading.is_from_cache, reading.note) {
            (true, Some(note)) => (note.acceptances, note.chronology),
            (true, None) => (self.acceptances, Chronology::default()),
            (false, _) => {
                let known = self.chronology.begun();
                (
                    self.acceptances,
                    Chronology {
                        known,
                        ..self.chronology
                    },
                )
            }
        };
        // Only an acceptance needs all epochs, and an older cache drops them whenever it writes.
        let awaits_acceptance = self.verdict() != Verdict::Trusted;
        let has_chronology = |it: Chronology| {
            it.epoch == Epoch::NONE
                || ((it.epoch, it.acceptance) == (chronology.epoch, chronology.acceptance)
                    && (!awaits_acceptance || it.known == chronology.known))
        };
        let floor = self.doubts.floor.max(noted.floor);
        let unwitnessed = self.doubts.unwitnessed.union(noted.unwitnessed);
        let is_current = sound.is_some_and(|it| {
            it.is_renewed
                && !reading.is_note_too_old
                && (it.alarm(), it.floor, it.unwitnessed) == (self.alarm, floor, unwitnessed)
                && (it.term, it.wrong_copy) == (term, self.wrong_copy)
                && (it.wrong_until, it.acceptances) == (self.wrong_until, acceptances)
                && has_chronology(it.chronology)
                && it.processes.include(processes)
                && reading.mark.revision - it.mark.revision < RENEWAL_REVISIONS
        });
        (!is_current && self.verdict() != Verdict::Unexplained).then_some(Note {
            mark: reading.mark,
            highest: self.highest,
            is_reused: self.alarm != Alarm::None,
            is_bumped: self.awaits_rewrite(),
            is_renewed: true,
            acceptances,
            floor,
            unwitnessed,
            processes,
            term,
            wrong_copy: self.wrong_copy,
            wrong_until: self.wrong_until,
            chronology,
        })
    }
}
