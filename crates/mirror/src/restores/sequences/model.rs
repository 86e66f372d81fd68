//! A model of etcd, of its operator and of two caches, and of what each cache has the means to know.

use crate::restores::judge::Judge;
use crate::restores::memory::{Comparison, Contents, Finding, Memory, Recalled};
use crate::restores::{Mark, Note, Processes, Reading, Verdict};

/// Each documented restore begins this far above the one before.
const BUMP: i64 = 2_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The copy serves as a backup too.
    CopyDisk,
    PutCopyBack,
    RestoreWithoutBump,
    RestoreAsDocumented,
    /// Puts back the disk that the last of those steps, or of the next two, has moved aside.
    Undo,
    Refound,
    RefoundWithOtherId,
    RestartEtcd,
    Compact,
    Accept,
    /// A cache that is paused or stopped returns instead.
    Pause(usize),
    Stop(usize),
    RestartWithoutWitness(usize),
}

/// A set of steps, by their numbers.
type Steps = u32;

#[derive(Clone, Copy, Default)]
struct Disk {
    cluster_id: u64,
    raft_index: i64,
    revision: i64,
    term: u64,
    note: Option<Note>,
    root: Option<u32>,
    /// The steps after which clients have written.
    writes: Steps,
    compacted: i64,
    /// The revision with which its log began.
    log_start: i64,
    is_bumped: bool,
    rewritten_at: u32,
    accepted_at: u32,
}

/// What a cache has seen. The checks go by this, and never by its judge.
#[derive(Clone, Copy, Default)]
struct Seen {
    writes: Steps,
    revision: i64,
    highest: i64,
    root: Option<u32>,
    read_at: u32,
    /// The steps that have begun those runs of etcd.
    runs: Steps,
    last_run: u32,
    must_refuse: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Activity {
    #[default]
    Running,
    Paused,
    Stopped,
}

#[derive(Clone, Default)]
struct Cache {
    activity: Activity,
    judge: Judge,
    seen: Seen,
    file: Option<(Memory, Seen)>,
}

/// Why the operator may expect every cache to serve.
#[derive(Clone, Copy)]
struct Cure {
    at: u32,
    /// For an acceptance, the run of etcd in which it was made.
    run: Option<u32>,
    /// The earlier runs that were known to a cache which heard of it within that run.
    covers: Steps,
}

#[derive(Clone)]
pub struct World {
    has_metrics: bool,
    step: u32,
    nonce: u32,
    /// The step that has last started etcd.
    run: u32,
    disk: Disk,
    copy: Disk,
    aside: Option<Disk>,
    caches: [Cache; 2],
    cure: Option<Cure>,
}

impl World {
    /// Both caches run, and the disk has been copied.
    pub fn new(has_metrics: bool) -> Self {
        let mut world = Self {
            has_metrics,
            step: 0,
            nonce: 0,
            run: 0,
            disk: founded(1),
            copy: founded(1),
            aside: None,
            caches: Default::default(),
            cure: Some(Cure {
                at: 0,
                run: None,
                covers: 0,
            }),
        };
        for step in [Step::Compact, Step::CopyDisk] {
            world.take(step).unwrap();
        }
        world
    }

    /// Whether `step` is possible, and does what no other does.
    pub fn allows(&self, step: Step) -> bool {
        let is_running = |nth: usize| self.caches[nth].activity == Activity::Running;
        match step {
            Step::Undo => self.aside.is_some(),
            Step::Compact => !(is_running(0) && is_running(1)),
            Step::Stop(nth) => is_running(nth),
            _ => true,
        }
    }

    /// Takes a step. Clients then write, and the running caches read. It fails if a promise is broken.
    pub fn take(&mut self, step: Step) -> Result<(), &'static str> {
        self.step += 1;
        let restored = |bumped_to: Option<i64>| Disk {
            revision: bumped_to.unwrap_or(self.copy.revision),
            compacted: bumped_to.unwrap_or(self.copy.compacted),
            cluster_id: bumped_to.map_or(self.copy.cluster_id, |it| it as u64),
            raft_index: 3,
            term: 1,
            log_start: bumped_to.unwrap_or(self.copy.revision),
            is_bumped: bumped_to.is_some(),
            ..self.copy
        };
        match step {
            Step::CopyDisk => self.copy = self.disk,
            Step::PutCopyBack => self.replace_disk(self.copy),
            Step::RestoreWithoutBump => self.replace_disk(restored(None)),
            Step::RestoreAsDocumented => {
                self.replace_disk(restored(Some(BUMP * i64::from(self.step))));
                // A backup in which no cache has renewed the note proves no bump.
                let is_proof = self.copy.note.is_some_and(|it| it.is_renewed);
                self.cure = is_proof.then_some(Cure {
                    at: self.step,
                    run: None,
                    covers: 0,
                });
            }
            Step::Undo => self.replace_disk(self.aside.expect("it is allowed")),
            Step::Refound => self.replace_disk(founded(self.disk.cluster_id)),
            Step::RefoundWithOtherId => self.replace_disk(founded(100 + u64::from(self.step))),
            Step::RestartEtcd => self.start_etcd(),
            Step::Compact => self.disk.compacted = self.disk.revision,
            Step::Accept => {
                // The operator's clock runs backwards.
                let clock = u64::from(100 - self.step) * 1_000_000 + u64::from(self.step).pow(3);
                self.write_note(self.bare_reading().acceptance(clock), None);
                self.disk.accepted_at = self.step;
                self.cure = Some(Cure {
                    at: self.step,
                    run: Some(self.run),
                    covers: 0,
                });
            }
            Step::Pause(nth) if self.caches[nth].activity != Activity::Running => {
                self.caches[nth].activity = Activity::Running;
            }
            Step::Pause(nth) => self.caches[nth].activity = Activity::Paused,
            Step::Stop(nth) => {
                let file = self.caches[nth].file;
                self.caches[nth] = Cache {
                    activity: Activity::Stopped,
                    judge: Judge::default(),
                    seen: file.expect("it has run").1,
                    file,
                };
            }
            Step::RestartWithoutWitness(nth) => self.caches[nth] = Cache::default(),
        }
        self.let_clients_write();
        self.let_caches_read()
    }

    fn replace_disk(&mut self, disk: Disk) {
        self.aside = Some(std::mem::replace(&mut self.disk, disk));
        self.cure = None;
        self.start_etcd();
    }

    fn start_etcd(&mut self) {
        self.run = self.step;
        (self.disk.term, self.disk.raft_index) = (self.disk.term + 1, self.disk.raft_index + 1);
    }

    /// They pass every revision within reach that a cache has seen, so that a lower one gives nothing away.
    fn let_clients_write(&mut self) {
        let ahead = (self.caches.iter()).map(|it| it.seen.revision - self.disk.revision);
        self.advance(ahead.filter(|it| *it < BUMP / 2).fold(0, i64::max) + 20);
        self.disk.writes |= 1 << self.step;
    }

    fn advance(&mut self, revisions: i64) {
        self.disk.revision += revisions;
        self.disk.raft_index += revisions;
    }

    fn write_note(&mut self, note: Note, own_root: Option<u32>) {
        self.disk.note = Some(note);
        self.disk.root = self.disk.root.or(own_root).or(Some(self.step));
        self.advance(1);
    }

    /// As `accept-restore` takes it.
    fn bare_reading(&self) -> Reading {
        let Disk {
            cluster_id,
            raft_index,
            revision,
            ..
        } = self.disk;
        Reading {
            note: self.disk.note,
            revision,
            mark: Mark {
                cluster_id,
                raft_index,
                revision,
            },
            term: self.disk.term,
            has_write_in_gap: !self.disk.is_bumped,
            ..Reading::default()
        }
    }

    fn let_caches_read(&mut self) -> Result<(), &'static str> {
        let running =
            [0, 1].map(|nth| (self.caches[nth].activity == Activity::Running).then_some(nth));
        let running = || running.into_iter().flatten();
        for round in 0.. {
            let before = self.disk.revision;
            for nth in running() {
                self.read(nth)?;
            }
            if self.disk.revision == before {
                break;
            } else if round == 6 {
                return Err("the caches keep rewriting the note");
            }
        }
        let verdicts = || running().map(|nth| self.caches[nth].judge.verdict());
        if verdicts().any(|it| it == Verdict::Reused) && verdicts().any(|it| it != Verdict::Reused)
        {
            return Err("one cache has not heard of the other's alarm");
        }
        // Only an acceptance says that a witness of another etcd is no mistake.
        let is_wrong = |cure: Cure, verdict| match verdict {
            Verdict::OtherEtcd => cure.run.is_some() || cure.at == 0,
            verdict => verdict != Verdict::Trusted,
        };
        match self
            .cure
            .is_some_and(|cure| verdicts().any(|it| is_wrong(cure, it)))
        {
            true => Err("a cache refuses revisions, though etcd has lost nothing since its cure"),
            false => Ok(()),
        }
    }

    fn read(&mut self, nth: usize) -> Result<(), &'static str> {
        self.nonce += 1;
        let digest = self.has_metrics.then_some(1 << 32 | u64::from(self.run));
        let (cache, memory) = (&self.caches[nth], self.caches[nth].judge.memory());
        let mut reading = Reading {
            processes: Processes::from_iter(digest),
            is_from_known_server: memory.is_some() && cache.seen.last_run == self.run,
            nonce: self.nonce,
            ..self.bare_reading()
        };
        let mut finding = Finding::Kept;
        match (memory, cache.file) {
            (Some(own), _) if !reading.is_from_known_server => {
                finding = self.compare(&cache.seen, own, &reading, true).finding;
                reading.own_finding = finding;
            }
            (None, Some((earlier, _))) => {
                let recalled = self.compare(&cache.seen, earlier, &reading, false);
                finding = recalled.finding;
                reading.recalled.push(recalled);
            }
            _ => {}
        }
        self.allow_undecidable_alarm(nth);
        let must_refuse = self.must_refuse(&self.caches[nth].seen);

        let cache = &mut self.caches[nth];
        let note = cache.judge.judge(&reading);
        if must_refuse && cache.judge.verdict() == Verdict::Trusted {
            return Err("a cache serves revisions that it knows to be lost");
        }
        let own_root =
            (cache.seen.root).filter(|_| matches!(finding, Finding::Kept | Finding::Lost));
        if let Some(note) = note {
            self.write_note(note, own_root);
        } else if cache.judge.awaits_rewrite()
            && let Some(note) = self.bare_reading().acceptance_by_cache(&reading)
        {
            self.write_note(note, own_root);
            self.disk.rewritten_at = self.step;
        }
        let (cache, disk) = (&mut self.caches[nth], &self.disk);
        let is_accepted = disk.accepted_at > cache.seen.read_at;
        cache.seen = Seen {
            writes: disk.writes,
            revision: disk.revision,
            highest: disk
                .revision
                .max(if is_accepted { 0 } else { cache.seen.highest }),
            root: disk.root.or(own_root),
            read_at: self.step,
            runs: cache.seen.runs | 1 << self.run,
            last_run: self.run,
            must_refuse,
        };
        if !cache.judge.has_witness_of_other_etcd() {
            cache.file = cache.judge.memory().map(|it| (it, cache.seen));
        }
        if let Some(cure) = self.cure.as_mut().filter(|it| it.run == Some(self.run)) {
            cure.covers |= cache.seen.runs;
        }
        Ok(())
    }

    fn contents(&self, seen: &Seen) -> Contents {
        match seen.writes & !self.disk.writes {
            _ if self.disk.revision < seen.revision => Contents::Differs,
            _ if self.disk.compacted > seen.revision => Contents::Unknown,
            0 => Contents::Same,
            _ => Contents::Differs,
        }
    }

    /// As `Witness::compare` does it, in the default directory.
    fn compare(&self, seen: &Seen, memory: Memory, reading: &Reading, is_own: bool) -> Recalled {
        let comparison = Comparison {
            contents: match reading.breaks(memory.mark) {
                true => Contents::Differs,
                false => self.contents(seen),
            },
            has_same_root: seen.root.map(|it| Some(it) == self.disk.root),
            is_tied_to_etcd: is_own,
        };
        let mut recalled = Recalled {
            memory,
            finding: Finding::Excused,
            is_from_elsewhere: false,
        };
        if !recalled.is_excused_by(reading) {
            recalled.finding = comparison.finding();
        }
        recalled
    }

    /// Evidence only grows. Only a later acceptance ends it, or a documented restore and the rewrite after it.
    fn must_refuse(&self, seen: &Seen) -> bool {
        let is_above = self.disk.log_start > seen.highest;
        let finds_loss = self.contents(seen) == Contents::Differs && !is_above;
        let is_rewritten = self.disk.rewritten_at >= seen.read_at.max(1);
        self.disk.accepted_at <= seen.read_at && (finds_loss || (seen.must_refuse && !is_rewritten))
    }

    /// To a cache that returns after a restart of etcd, an acceptance looks like an old one on a disk that was
    /// put back, unless another cache has noted that it follows the returning one's last run.
    fn allow_undecidable_alarm(&mut self, nth: usize) {
        let seen = &self.caches[nth].seen;
        let has_evidence = seen.must_refuse
            || seen.writes & !self.disk.writes != 0
            || (self.caches[nth]
                .judge
                .memory()
                .or(self.caches[nth].file.map(|it| it.0)))
            .is_some_and(|it| it.is_lost || self.bare_reading().breaks(it.mark))
            || self.caches[nth].judge.verdict() != Verdict::Trusted;
        self.cure.take_if(|cure| {
            let is_covered =
                cure.run == Some(seen.last_run) || cure.covers & 1 << seen.last_run != 0;
            let has_restarted = cure.run.is_some_and(|it| it != self.run);
            has_evidence && seen.read_at < cure.at && has_restarted && !is_covered
        });
    }
}

fn founded(cluster_id: u64) -> Disk {
    Disk {
        cluster_id,
        raft_index: 4,
        revision: 1,
        term: 1,
        ..Disk::default()
    }
}
