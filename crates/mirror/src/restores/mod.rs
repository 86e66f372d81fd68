//! Keeps the verdict on restores of etcd up to date: takes readings, has them judged, and writes the note.

mod bump;
mod chronology;
mod judge;
mod memory;
mod note;
mod passed_on;
mod processes;
mod reading;
mod rewrite;
#[cfg(test)]
mod sequences;
#[cfg(test)]
mod tests;
mod witness;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_history::Revision;
pub use tidemark_replica::{Doubts, Spans as Unwitnessed, Verdict};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

pub use self::judge::Judge;
use self::memory::Finding;
pub use self::memory::Memory;
pub use self::note::{NOTE_KEY, accept_restore};
use self::note::{Stamp, StoredNote};
use self::passed_on::UnreadKeys;
pub use self::processes::Processes;
pub use self::reading::{Mark, Note, Reading};
pub use self::rewrite::rewrite_reused_keys;
pub(crate) use self::witness::Events;
pub use self::witness::Location as WitnessLocation;
use self::witness::{Evidence, Keeper, Witness, digest_of_addresses};
use crate::barrier::Probe;
use crate::timing::{PROBE_TIMEOUT, PROOF_TIMEOUT, duration_of};
use crate::upstream::{Answer, Members, Server, ServerId, Upstream, absent_key, is_broken};
use crate::{Era, Settings};

/// How soon a cache hears of an acceptance, or of a restore that only another cache could notice.
const READING_INTERVAL: Duration = Duration::from_secs(1);
/// By then a cache that reads the note has heard what was written there, or has ended.
const HEARING_TIME: Duration = Duration::from_millis(2500);
/// The pause between readings while requests are waiting for one.
const UNCHECKED_PAUSE: Duration = Duration::from_millis(50);
/// Each refused write takes an entry of etcd's log, and a line of its own log.
const REFUSED_WRITE_PAUSE: Duration = Duration::from_secs(30);
/// etcd's processes are read this often, and after each election. All cannot be replaced without one.
const PROCESSES_INTERVAL: Duration = Duration::from_secs(30);
/// A cache that has not heard from etcd for longer knows as little as a new one, since an operator may have
/// swapped etcd's disks twice. A plain restart of etcd takes less, and should make no client list again.
const LONGEST_ABSENCE: Duration = Duration::from_secs(60);
/// How long the probes are held up to hear from the server that was read before.
const SURVIVOR_PATIENCE: Duration = Duration::from_millis(200);
/// More than etcd has members. A connection that is forgotten is only read once more.
const REMEMBERED_SERVERS: usize = 16;

pub(crate) struct Restores {
    state: Mutex<State>,
    /// Every resume asks for it, so it is kept apart from the state's lock.
    verdict: watch::Sender<Verdict>,
    /// Likewise. It is set before the verdict.
    doubts: RwLock<Doubts>,
    /// See [`Note::wrong_copy`].
    wrong_copy: watch::Sender<i64>,
    /// See [`Note::wrong_until`].
    wrong_until: watch::Sender<i64>,
    /// Brings the next reading forward, and with it the write of the note.
    reading_wanted: Notify,
    /// Whether etcd itself has answered a probe. A cache with no file needs its evidence too, during a copy.
    follows_etcd: AtomicBool,
    keeper: Keeper,
    unread: UnreadKeys,
    /// For the notes' stamps.
    random: Mutex<SmallRng>,
}

#[derive(Default)]
struct State {
    judge: Judge,
    /// Changes whenever the readings under way become outdated.
    round: u64,
    /// The servers whose readings have been judged, the latest last.
    judged: VecDeque<ServerId>,
    /// That latest one.
    last_judged: Option<Server>,
    /// The connections up to this serial number were made before one of those answered a probe.
    outlasted: u64,
    /// When one of them last answered.
    last_answer: Option<Instant>,
    /// The server that answers probes, for as long as it is none of those.
    unchecked: Option<ServerId>,
    /// Watches that began before revisions were found to be reused have yet to be ended.
    must_start_over: bool,
    next_write: Option<Instant>,
    /// When etcd's processes were last asked for.
    processes_read: Option<(Instant, Occasion)>,
    /// See [`Stamp::root`].
    root: Option<u64>,
    /// It holds nothing of the eras before `evidence_era`, whose histories may be gone.
    evidence: Evidence,
    evidence_era: Era,
    /// How many feeds have begun.
    feeds: u64,
    /// The file stays as it is until these have been judged.
    earlier_witnesses: Vec<EarlierWitness>,
    /// Whether the latest probe was answered by etcd itself, and the cache has a directory.
    keeps_witness: bool,
    /// What was taken from other caches before this era is gone.
    inheriting_era: Era,
    /// When it refuses the revisions so far once more, after it has found a wrong copy. The giver may have
    /// served that a moment longer, and ended before it could say so.
    all_have_heard: Option<Instant>,
    /// See [`Members::blind_losses`].
    blind_losses: u64,
}

/// etcd's processes are read again when any of this changes.
#[derive(Clone, Copy, PartialEq)]
struct Occasion {
    server: ServerId,
    term: u64,
    /// A note from the operator or from an older cache lacks them.
    note: Option<Note>,
}

impl Occasion {
    fn of(server: &Server, reading: &Reading) -> Self {
        Self {
            server: server.id,
            term: reading.term,
            note: (reading.note).filter(|it| it.processes == Processes::default()),
        }
    }
}

/// What the cache knew before it last started, or before etcd last had the chance to go back.
#[derive(Clone)]
struct EarlierWitness {
    witness: Witness,
    is_of_this_run: bool,
    /// It is set by the comparison.
    finding: Finding,
}

struct TakenReading {
    reading: Reading,
    stored: StoredNote,
    /// Those that had yet to be judged when it began.
    earlier_witnesses: Vec<EarlierWitness>,
    /// The [`State::round`] in which it began.
    round: u64,
    /// The serial number of the latest connection when it began.
    connections: u64,
    has_asked_for_processes: bool,
}

impl TakenReading {
    /// Compares the server with the earlier witnesses.
    async fn recall(&mut self, upstream: &Upstream, server: &Server) -> anyhow::Result<()> {
        for earlier in &mut self.earlier_witnesses {
            let (found, is_own) = ((&self.reading, &self.stored), earlier.is_of_this_run);
            let recalled = (earlier.witness.compare(upstream, server, found, is_own)).await?;
            earlier.finding = recalled.finding;
            match is_own {
                true => self.reading.own_finding = recalled.finding.max(self.reading.own_finding),
                false => self.reading.recalled.push(recalled),
            }
        }
        Ok(())
    }
}

impl Restores {
    pub fn new(seed: u64) -> Self {
        Self {
            state: Mutex::default(),
            verdict: watch::Sender::default(),
            doubts: RwLock::default(),
            wrong_copy: watch::Sender::default(),
            wrong_until: watch::Sender::default(),
            reading_wanted: Notify::new(),
            follows_etcd: false.into(),
            keeper: Keeper::default(),
            unread: UnreadKeys::default(),
            random: Mutex::new(SmallRng::seed_from_u64(seed)),
        }
    }

    /// Ask after the verdict.
    pub fn doubts(&self) -> Doubts {
        *self.doubts.read()
    }

    /// Adds the doubts that came with another cache's data in `era`. They are not written to the note.
    pub fn inherit(&self, era: Era, doubts: Doubts) {
        self.change(|state| {
            if era >= state.inheriting_era {
                state.judge.inherit(doubts);
            }
        });
    }

    /// Refuses all that the mirror has served in `era`, which was up to `through`. If the cache `has_found`
    /// the wrong copy itself, the note has the others do the same. Its write also gives new lists a
    /// revision that is not refused.
    pub async fn refuse_served(&self, era: Era, through: Revision, has_found: bool) {
        self.change(|state| match has_found {
            _ if era < state.inheriting_era => {}
            true => {
                state.judge.saw_wrong_copy(through.0 + 1);
                state.all_have_heard = Some(Instant::now() + HEARING_TIME);
            }
            false => state.judge.saw_wrong_until(through.0 + 1),
        });
        self.reading_wanted.notify_one();
        self.keeper.save().await;
    }

    /// Completes if a wrong copy becomes known after this call, and was served at `start` or later.
    pub fn wrong_copy_since(&self, start: Revision) -> impl Future<Output = ()> + use<> {
        let mut latest = self.wrong_copy.subscribe();
        let known = *latest.borrow();
        async move { _ = latest.wait_for(|it| *it != known && *it > start.0).await }
    }

    /// It changes whenever a wrong copy turns out to have been served for longer.
    pub fn wrong_until(&self) -> watch::Receiver<i64> {
        self.wrong_until.subscribe()
    }

    pub fn has_seen_restore(&self) -> bool {
        self.state.lock().judge.has_seen_restore()
    }

    pub fn verdict(&self) -> Verdict {
        *self.verdict.borrow()
    }

    /// The verdict, once a new connection has been checked. It waits as long as a read does for proof.
    pub async fn checked_verdict(&self) -> Verdict {
        if self.verdict() == Verdict::Unchecked {
            // Boxed, because few requests get here and all would pay for its size.
            let is_checked = |it: &Verdict| *it != Verdict::Unchecked;
            Box::pin(self.wait_for(is_checked, duration_of(PROOF_TIMEOUT))).await;
        }
        self.verdict()
    }

    async fn wait_for(&self, is_wanted: impl FnMut(&Verdict) -> bool, limit: Duration) {
        _ = timeout(limit, self.verdict.subscribe().wait_for(is_wanted)).await;
    }

    /// Whether the verdict covers the server that calls are passed on to.
    pub fn covers_upstream(&self, members: &Members) -> bool {
        (members.believed_server())
            .is_some_and(|it| it.is_up() && self.state.lock().judged.contains(&it.id))
    }

    /// Call before anybody acts on `answer`, so that no view of a restored etcd comes before its verdict.
    /// `connections` is the serial number of the latest connection when `probe` was sent.
    pub async fn check(
        &self,
        upstream: &Upstream,
        probe: Probe,
        connections: u64,
        answer: &mut Answer,
    ) {
        let members = &upstream.members;
        let follows_etcd = answer.store.is_etcd() && !answer.is_cache;
        self.follows_etcd.fetch_or(follows_etcd, Relaxed);
        let keeps_witness = upstream.settings.witness.is_some() && follows_etcd;
        if keeps_witness {
            self.keeper.start().await;
        }
        {
            let mut state = self.state.lock();
            state.keeps_witness = keeps_witness;
            if answer.is_replaced || answer.identity != probe.identity {
                state.judge.disinherit();
                state.inheriting_era = probe.era.next();
            }
        }
        if !answer.store.is_etcd() {
            return self.change(|state| {
                (state.round, state.unchecked) = (state.round + 1, None);
                state.judge.saw_store(answer.identity.0, answer.revision.0);
            });
        }
        let server = members.believed_server().expect("one has just answered");
        if self.change(|state| state.meet(upstream, &server, probe, answer))
            && let Some(mut taken) = self.read(members, &server).await
            // A comparison that takes longer is left to `keep_reading`.
            && let Ok(Ok(())) = timeout(PROBE_TIMEOUT, taken.recall(upstream, &server)).await
            // So is that search, which would hold up the probes.
            && !self.relies_on_gap(&taken)
        {
            self.conclude(&server, taken).await;
        }
        self.change(|state| {
            state.unchecked = Some(server.id).filter(|id| !state.judged.contains(id));
            if state.unchecked.is_none() {
                state.outlasted = connections;
                state.last_answer = Some(Instant::now());
            }
            if std::mem::take(&mut state.must_start_over) {
                members.start_over(&server, probe, answer);
            }
        });
    }

    /// Whether the Raft log that etcd had at the last reading began above `revision`, as after a bump.
    pub fn has_log_above(&self, revision: Revision) -> bool {
        let memory = self.state.lock().judge.memory();
        memory.is_some_and(|it| it.mark.revision - it.mark.raft_index > revision.0)
    }

    /// Whether [`Restores::add_events`] has to be told of every batch of the feed.
    pub fn wants_events(&self) -> bool {
        self.follows_etcd.load(Relaxed)
    }

    /// Call when a feed begins after `start`. Only a new note can cover the writes that come with its copy.
    pub fn begin_feed(&self, era: Era, start: Revision) {
        let mut state = self.state.lock();
        state.feeds += 1;
        if self.wants_events() && era >= state.evidence_era {
            (state.evidence).add_events(start.0, Events::default(), start.0);
            if state.evidence.needs_new_note(start.0) {
                self.reading_wanted.notify_one();
            }
        }
    }

    /// Call with the feed's events above `after` and up to `through`, before clients hear of them.
    pub async fn add_events(&self, era: Era, after: Revision, events: Events, through: Revision) {
        {
            let mut state = self.state.lock();
            if era < state.evidence_era {
                return;
            }
            state.evidence.add_events(after.0, events, through.0);
        }
        if self.keeper.has_started() {
            self.keeper.save().await;
        }
    }

    /// Why the witness on disk is out of date, if it is.
    pub fn witness_fault(&self) -> Option<String> {
        self.keeper.fault()
    }

    /// Ends only if the cache needs a witness, and its directory is set up wrongly.
    pub async fn keep_witness(
        &self,
        location: &WitnessLocation,
        settings: &Settings,
    ) -> anyhow::Error {
        let recall = |found: Vec<Witness>| {
            let mut state = self.state.lock();
            found
                .into_iter()
                .for_each(|it| state.add_earlier_witness(it, false));
        };
        let current = || self.state.lock().witness(settings);
        self.keeper.run(location, recall, current).await
    }

    pub async fn keep_reading(&self, upstream: &Upstream) -> Infallible {
        tokio::select! {
            biased;
            never = self.keep_judging(upstream) => never,
            never = self.keep_reading_back(&upstream.members) => never,
        }
    }

    async fn keep_judging(&self, upstream: &Upstream) -> Infallible {
        let (members, mut next_rewrite) = (&upstream.members, Instant::now());
        loop {
            let is_unchecked = |it: &Verdict| *it == Verdict::Unchecked;
            tokio::select! {
                biased;
                () = self.reading_wanted.notified() => {}
                () = self.wait_for(is_unchecked, READING_INTERVAL - UNCHECKED_PAUSE) => {}
            }
            sleep(UNCHECKED_PAUSE).await;
            let is_met = |server: &Server| {
                let state = self.state.lock();
                state.unchecked == Some(server.id) || state.judged.contains(&server.id)
            };
            let Some(server) = members.believed_server().filter(is_met) else {
                continue;
            };
            let Some(mut taken) = self.read(members, &server).await else {
                continue;
            };
            if let Err(why) = taken.recall(upstream, &server).await {
                tracing::warn!(
                    "cannot compare etcd with this cache's witness, and will try again: {}",
                    why.root_cause()
                );
                sleep(READING_INTERVAL).await;
                continue;
            }
            if self.relies_on_gap(&taken)
                && let Err(why) =
                    bump::inspect_gap(server.channel(), &members.keys, &mut taken.reading).await
            {
                tracing::warn!(
                    "cannot check the bump of etcd's restore, and will try again; if it followed the manual, `tidemark accept-restore` ends the wait: {}",
                    why.message()
                );
                sleep(READING_INTERVAL).await;
                continue;
            }
            let reading = taken.reading.clone();
            self.conclude(&server, taken).await;
            let is_noted = reading.sound_note().is_some() && reading.awaits_rewrite();
            if is_noted
                && !server.is_cache()
                && next_rewrite <= Instant::now()
                && self.state.lock().judge.awaits_rewrite()
                && let Err(why) = rewrite::finish_restore(server.channel(), &reading).await
            {
                tracing::error!(
                    "etcd was restored as documented, but its keys need new revisions and this cache cannot write them; run `tidemark accept-restore`, with no restart of any client: {}",
                    why.root_cause()
                );
                next_rewrite = Instant::now() + REFUSED_WRITE_PAUSE;
            }
        }
    }

    fn relies_on_gap(&self, taken: &TakenReading) -> bool {
        self.state.lock().judge.relies_on_gap(&taken.reading)
    }

    async fn read(&self, members: &Members, server: &Server) -> Option<TakenReading> {
        let (round, earlier_witnesses) = self.change(|it| (it.round, it.earlier_witnesses.clone()));
        let connections = members.latest_connection();
        self.ask_survivor(server, round, connections).await;
        let take = || note::read(server.channel(), absent_key(&members.keys), server.probe());
        let reading = async {
            let first = take().await?;
            // A false alarm would make a whole fleet poll, so a second reading has to raise it too.
            let is_alarming = self.state.lock().would_raise_alarm(&first.0);
            let asks = (self.state.lock()).wants_processes(Occasion::of(server, &first.0));
            let processes = match asks {
                true => Processes::read(members).await,
                false => Processes::default(),
            };
            // It also shows that those processes have run beside this server, and so with its history.
            let (reading, stored) = match is_alarming || processes != Processes::default() {
                true => take().await?,
                false => first,
            };
            let state = self.state.lock();
            anyhow::Ok(TakenReading {
                reading: Reading {
                    processes,
                    is_from_known_server: state.judged.contains(&server.id),
                    has_run_beside_known_server: server.has_run_since(state.outlasted),
                    was_away: (state.last_answer).is_some_and(|it| it.elapsed() > LONGEST_ABSENCE),
                    is_from_cache: server.is_cache(),
                    nonce: self.random.lock().random(),
                    ..reading
                },
                stored,
                earlier_witnesses,
                round,
                connections,
                has_asked_for_processes: asks,
            })
        };
        let reading = timeout(PROBE_TIMEOUT, reading).await;
        (reading.unwrap_or_else(|late| Err(late.into())))
            .inspect_err(|why| tracing::debug!("cannot check whether etcd was restored: {why}"))
            .ok()
    }

    /// A connection that was made during an election is newer than every answer. If the server that was
    /// read before still answers, etcd has kept running all the same, and no client need list again.
    async fn ask_survivor(&self, server: &Server, round: u64, connections: u64) {
        let earlier = {
            let state = self.state.lock();
            let is_proven =
                state.judged.contains(&server.id) || server.has_run_since(state.outlasted);
            (state.last_judged.clone()).filter(|it| !is_proven && it.is_up() && !it.is_cache())
        };
        if let Some(earlier) = earlier
            && let Ok(Ok(_)) = timeout(SURVIVOR_PATIENCE, earlier.probe()).await
        {
            let mut state = self.state.lock();
            if state.round == round {
                state.outlasted = state.outlasted.max(connections);
            }
        }
    }

    /// Has a reading judged, and writes the note if one is due.
    async fn conclude(&self, server: &Server, taken: TakenReading) {
        let (note, root, era) = self.change(|state| {
            let note = state.take_reading(server, &taken);
            (note, state.root, state.evidence_era)
        });
        if let Some(note) = note {
            let [new_root, id] = self.random.lock().random::<[u64; 2]>().map(Some);
            let root = root.or(new_root);
            let writing = note::write(server.channel(), (note, Stamp { root, id }), &taken.stored);
            match timeout(PROBE_TIMEOUT, writing).await {
                Ok(Ok((_, stored))) => self.change(|state| {
                    if state.evidence_era == era {
                        state.take_note(&stored);
                    }
                }),
                Ok(Err(refusal)) if !is_passing(&refusal) => self.note_refused_write(&refusal),
                _ => {}
            }
        }
        self.keeper.save().await;
    }

    fn note_refused_write(&self, refusal: &tonic::Status) {
        let next = Instant::now() + REFUSED_WRITE_PAUSE;
        if self.state.lock().next_write.replace(next).is_none() {
            tracing::warn!(
                key = ?NOTE_KEY,
                "cannot write the note by which caches judge a restore of etcd, so even a proper one may need `tidemark accept-restore`: {}",
                refusal.message()
            );
        }
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        *self.doubts.write() = state.judge.doubts();
        for (known, now) in [
            (&self.wrong_copy, state.judge.wrong_copy()),
            (&self.wrong_until, state.judge.wrong_until()),
        ] {
            known.send_if_modified(|it| std::mem::replace(it, now) != now);
        }
        let verdict = match state.unchecked {
            Some(_) => Verdict::Unchecked,
            None => state.judge.verdict(),
        };
        if verdict != self.verdict() {
            let was = self.verdict.send_replace(verdict);
            match verdict.explanation() {
                Some(why) if verdict == Verdict::Unchecked => tracing::warn!("{why}"),
                Some(why) => tracing::error!("{why}"),
                None => tracing::info!(?was, "watches and pages are served from revisions again"),
            }
        }
        result
    }
}

/// Whether a call has failed for a lost connection or leader, so that the next may well succeed.
fn is_passing(failure: &tonic::Status) -> bool {
    is_broken(failure) || failure.code() == tonic::Code::Unavailable
}

impl State {
    /// Notes what a probe has shown, and says whether its server is new and has to be read first.
    fn meet(
        &mut self,
        upstream: &Upstream,
        server: &Server,
        probe: Probe,
        answer: &Answer,
    ) -> bool {
        let blind_losses = upstream.members.blind_losses();
        let is_blind = std::mem::replace(&mut self.blind_losses, blind_losses) != blind_losses;
        // Otherwise that revision may be the new history's own.
        if self.unchecked.is_none() {
            self.judge.saw(probe.known.0);
            self.judge.witness(probe.applied.0);
        }
        let is_new = self.unchecked != Some(server.id) && !self.judged.contains(&server.id);
        let is_replaced = answer.is_replaced || answer.identity != probe.identity;
        // Wherever etcd may have gone back, the cache asks all that it would ask after a restart of its own.
        let may_have_restarted =
            is_new && !server.has_run_since(self.outlasted) && self.earlier_witnesses.is_empty();
        if (is_replaced || is_blind || may_have_restarted)
            && !answer.is_cache
            && let Some(mut witness) = self.present_witness(&upstream.settings)
        {
            if !is_replaced && !is_blind {
                // The mirror has had the events replayed, and all the others may be about to do the same.
                witness.evidence.checkpoints.clear();
            }
            self.add_earlier_witness(witness, true);
        }
        if is_replaced {
            self.round += 1;
            self.judged.clear();
            (self.last_judged, self.outlasted) = (None, 0);
            self.judge.witness(0);
            self.evidence = Evidence::starting_at(answer.revision.0);
            self.evidence_era = probe.era.next();
            if server.has_lost_writes(probe) {
                self.judge.saw_lost_writes();
            }
        } else if is_blind && !answer.is_cache {
            // Nothing has shown that etcd still has what the cache has served.
            (self.round, self.unchecked) = (self.round + 1, None);
            self.judged.clear();
            self.judge.witness(0);
        }
        self.unchecked != Some(server.id) && !self.judged.contains(&server.id)
    }

    fn add_earlier_witness(&mut self, witness: Witness, is_of_this_run: bool) {
        self.round += 1;
        self.earlier_witnesses.push(EarlierWitness {
            witness,
            is_of_this_run,
            finding: Finding::default(),
        });
    }

    fn wants_processes(&self, now: Occasion) -> bool {
        (self.processes_read)
            .is_none_or(|(at, then)| then != now || at.elapsed() > PROCESSES_INTERVAL)
    }

    fn would_raise_alarm(&self, reading: &Reading) -> bool {
        ![Verdict::Trusted, self.judge.verdict()].contains(&self.judge.verdict_after(reading))
    }

    /// What the file should hold now, unless it has to stay as it is.
    fn witness(&self, settings: &Settings) -> Option<Witness> {
        let is_due = self.keeps_witness
            && self.earlier_witnesses.is_empty()
            && !self.judge.has_witness_of_other_etcd();
        self.present_witness(settings).filter(|_| is_due)
    }

    fn present_witness(&self, settings: &Settings) -> Option<Witness> {
        Some(Witness {
            root: self.root,
            prefix: settings.prefix.clone(),
            addresses: Some(digest_of_addresses(&settings.upstream)),
            memory: self.judge.memory()?,
            evidence: self.evidence.clone(),
        })
    }

    fn take_note(&mut self, stored: &StoredNote) {
        self.root = stored.stamp.root.or(self.root).or(stored.root());
        self.evidence.add_note(stored);
    }

    /// Keeps what still holds of a witness that has been compared with an etcd at `revision`.
    fn take_over(&mut self, earlier: &EarlierWitness, revision: i64) {
        let Witness { root, evidence, .. } = &earlier.witness;
        match earlier.finding {
            Finding::Kept | Finding::Lost => self.root = self.root.or(*root),
            Finding::OtherEtcd if earlier.is_of_this_run => self.root = None,
            Finding::OtherEtcd | Finding::Excused => {}
        }
        if earlier.finding == Finding::Kept {
            // etcd may refuse the new note that would cover them, as when it is full.
            self.evidence.add_versions(evidence.latest.clone());
            self.evidence.add_passed_on(evidence.passed_on.clone());
        } else if earlier.is_of_this_run {
            // Writes of a lost history would raise the alarm again after its acceptance.
            self.evidence = Evidence::starting_at(revision);
        }
    }

    /// Has a reading judged, and returns the note to write.
    fn take_reading(&mut self, server: &Server, taken: &TakenReading) -> Option<Note> {
        // One that another has overtaken would look like a step back.
        if taken.round != self.round {
            return None;
        }
        self.round += 1;
        // A reading ends with a probe, and the next of the mirror's own may be answered elsewhere.
        if taken.reading.is_from_known_server {
            self.outlasted = self.outlasted.max(taken.connections);
        }
        if taken.has_asked_for_processes {
            self.processes_read = Some((Instant::now(), Occasion::of(server, &taken.reading)));
        }
        self.earlier_witnesses.clear();
        for earlier in &taken.earlier_witnesses {
            self.take_over(earlier, taken.reading.revision);
        }
        self.take_note(&taken.stored);
        // A cache with no file compares its evidence only while it copies again.
        let needs_evidence = self.keeps_witness || (self.feeds > 1 && !server.is_cache());
        let is_note_too_old = self.evidence.needs_new_note(taken.reading.revision);
        let reading = &Reading {
            is_note_too_old: needs_evidence && is_note_too_old,
            ..taken.reading.clone()
        };
        self.last_judged = Some(server.clone());
        let server = server.id;
        self.unchecked.take_if(|it| *it == server);
        self.judged.retain(|it| *it != server);
        if self.judged.len() == REMEMBERED_SERVERS {
            self.judged.pop_front();
        }
        self.judged.push_back(server);
        let was = self.judge.verdict();
        if self
            .all_have_heard
            .take_if(|at| *at <= Instant::now())
            .is_some()
        {
            self.judge.saw_wrong_until(reading.mark.revision + 1);
        }
        let note = self.judge.judge(reading);
        if self.judge.verdict() != was {
            self.must_start_over = self.judge.verdict().expires_revisions();
            self.next_write = None;
        }
        note.filter(|_| self.next_write.is_none_or(|it| it <= Instant::now()))
    }
}
