//! Sorts observations into phases and classes, and takes the figures from them.

use std::collections::{BTreeMap, HashSet};

use foldhash::HashMap;

use super::delays::{self, Delays, Place};
use super::figures::{Spans, Unit};
use super::follower::{Follower, Spell};
use super::restart::{Counts, Restart, Step};
use super::tally::Tally;
use super::{Consumption, Figures, Outcome, PhaseOutcome, Played, Process, Sort, summary};
use crate::check::{Origin, Verdict};
use crate::clock::{self, Micros, SECOND};
use crate::link::Report;
use crate::observation::{Interruption, Observation, ReaderId, Record};
use crate::workload::{Class, Phase, Protocol, Workload};
use crate::writer::Books;

/// A follower that is fresh only this long after the writes stopped did not manage it under load.
const GRACE: Micros = 5 * SECOND;
/// Caches move watchers to even out their load. A watch counts as lost only if that takes longer.
const HANDOVER: Micros = SECOND;
/// A read that its phase's end cut short is endless if it had already waited this long.
const ABANDONED_COUNTS_AFTER: Micros = 2 * SECOND;
/// An event that takes longer is listed with its server.
const LATE: Micros = 2 * SECOND;
const ERRORS_KEPT: usize = 10;

#[derive(Clone, Default)]
struct PhaseTally {
    classes: Vec<Tally>,
    timer_lateness: Spans,
    floor_wait: Spans,
    /// By node, the time to fresh of its slowest watch. `Micros::MAX` is never.
    nodes: HashMap<u32, Micros>,
    /// When the first cache started in this phase.
    restarted: Option<Micros>,
    since_restart: Counts,
    delays: Delays,
}

impl PhaseTally {
    fn note_step(&mut self, step: Step, at: Micros) {
        if let Some(restarted) = self.restarted.filter(|restarted| *restarted <= at) {
            self.since_restart.note(step, at - restarted);
        }
    }

    fn node_took(&mut self, node: u32, took: Micros) {
        let slowest = self.nodes.entry(node).or_default();
        *slowest = took.max(*slowest);
    }

    /// The time to fresh of the slowest class, at the 99th percentile. `Micros::MAX` is never.
    fn slowest_class(&self) -> Micros {
        let synced = self.classes.iter().filter(|class| class.fresh.count() > 0);
        let took = synced.map(|class| class.fresh.quantile(0.99) as Micros);
        took.max().unwrap_or(0)
    }

    fn whole_nodes(&self, phase: &Phase) -> Figures {
        let (mut fresh, mut figures) = (Spans::default(), Figures::default());
        for &took in self.nodes.values() {
            fresh.record_or_endless((took < Micros::MAX).then_some(took));
        }
        figures.set_unless_zero("synced", (fresh.count() - fresh.endless) as f64);
        fresh.describe("fresh", Unit::Seconds, &mut figures);
        let parts = (phase.readers.values().zip(&self.classes))
            .filter(|(class, _)| !class.program.is_empty());
        let nodes = parts.clone().map(|(class, _)| class.count).max();
        let connections: u64 = parts.map(|(_, tally)| tally.connections).sum();
        let each = connections as f64 / f64::from(nodes.unwrap_or(0).max(1));
        figures.set_unless_zero("connections_each", each);
        figures
    }
}

#[derive(Clone)]
pub struct Measurer<'a> {
    workload: &'a Workload,
    played: Vec<Played>,
    /// In order.
    cache_starts: Vec<Micros>,
    /// By class.
    must_be_fresh: Vec<bool>,
    tallies: Vec<PhaseTally>,
    /// Each with its worker, and the time of its last observation.
    followers: HashMap<ReaderId, (Follower, u32, Micros)>,
    /// By class: the first class that shares its connections, and the watches of each client.
    sharing: Vec<(u16, u32)>,
    /// The server that each connection is on. See [`Self::connection_of`].
    servers: HashMap<ReaderId, u16>,
    /// How each follower's latest spell began, and on which server.
    breaks: HashMap<ReaderId, (&'static str, Option<u16>)>,
    /// When each follower's latest resume was accepted.
    resumed: HashMap<ReaderId, Micros>,
    workers: BTreeMap<u32, Consumption>,
    /// The first few different errors that servers reported.
    errors: Vec<String>,
}

impl<'a> Measurer<'a> {
    pub fn new(workload: &'a Workload, played: Vec<Played>, mut cache_starts: Vec<Micros>) -> Self {
        cache_starts.retain(|start| *start >= played[0].start);
        cache_starts.sort_unstable();
        let must_be_fresh: Vec<_> = workload.phases[0]
            .readers
            .values()
            .map(Class::must_be_fresh)
            .collect();
        let tally = |phase: &Played| PhaseTally {
            classes: vec![Tally::default(); must_be_fresh.len()],
            restarted: (cache_starts.iter().copied())
                .find(|at| (phase.start..phase.end).contains(at)),
            ..Default::default()
        };
        let tallies = played.iter().map(tally).collect();
        let classes = || workload.phases[0].readers.values();
        let sharing = (0..).zip(classes()).map(|(own, class)| {
            let shares = |it: &Class| it.protocol == Protocol::Http2 && it.program == class.program;
            match classes().position(shares).filter(|_| shares(class)) {
                Some(first) => (first as u16, class.watches),
                None => (own, 1),
            }
        });
        Self {
            workload,
            played,
            cache_starts,
            must_be_fresh,
            tallies,
            followers: HashMap::default(),
            sharing: sharing.collect(),
            servers: HashMap::default(),
            breaks: HashMap::default(),
            resumed: HashMap::default(),
            workers: BTreeMap::new(),
            errors: Vec::new(),
        }
    }

    /// Adds what a copy of this measurer saw of other workers.
    pub fn merge(&mut self, other: Self) {
        for (ours, theirs) in self.tallies.iter_mut().zip(other.tallies) {
            ours.timer_lateness.merge(&theirs.timer_lateness);
            ours.floor_wait.merge(&theirs.floor_wait);
            ours.since_restart.merge(&theirs.since_restart);
            ours.delays.merge(&theirs.delays);
            for (node, took) in theirs.nodes {
                ours.node_took(node, took);
            }
            for (ours, theirs) in ours.classes.iter_mut().zip(&theirs.classes) {
                ours.merge(theirs);
            }
        }
        self.followers.extend(other.followers);
        self.breaks.extend(other.breaks);
        self.workers.extend(other.workers);
        other.errors.iter().for_each(|error| self.note_error(error));
    }

    fn note_error(&mut self, error: &String) {
        if self.errors.len() < ERRORS_KEPT && !self.errors.contains(error) {
            self.errors.push(error.clone());
        }
    }

    pub fn must_be_fresh(&self, reader: ReaderId) -> bool {
        self.must_be_fresh[usize::from(reader.class)]
    }

    /// The followers that are expected to be current, and whether each has a watch open.
    pub fn followers(&self) -> impl Iterator<Item = (ReaderId, bool)> {
        self.followers
            .iter()
            .map(|(reader, (follower, ..))| (*reader, !matches!(follower, Follower::Waiting(_))))
    }

    /// Nothing is known of a lost worker's followers, so they count neither as fresh nor as never.
    pub fn forget_workers(&mut self, lost: &HashSet<u32>) {
        self.followers
            .retain(|_, (_, worker, _)| !lost.contains(worker));
    }

    /// The same for all readers that share a connection.
    fn connection_of(&self, reader: ReaderId) -> ReaderId {
        let (class, watches) = self.sharing[usize::from(reader.class)];
        let index = reader.index / watches;
        ReaderId { class, index }
    }

    fn server_of(&self, reader: ReaderId) -> Option<u16> {
        self.servers.get(&self.connection_of(reader)).copied()
    }

    /// An event that was written before its reader's watch was open has only waited for that.
    fn is_late(&self, reader: ReaderId, sent: Micros, arrived: Micros) -> bool {
        arrived - sent > LATE && self.resumed.get(&reader).is_none_or(|at| *at <= sent)
    }

    /// `None` once the last phase is over.
    fn phase_at(&mut self, at: Micros) -> Option<&mut PhaseTally> {
        self.tallies
            .get_mut(self.played.partition_point(|phase| phase.end <= at))
    }

    pub fn worker(&mut self, worker: u32, report: &Report) {
        if let Some(usage) = report.usage {
            self.workers
                .entry(worker)
                .or_default()
                .record(report.at, usage);
        }
        if let Some(phase) = self.phase_at(report.at) {
            report
                .lateness
                .iter()
                .for_each(|late| phase.timer_lateness.record(*late));
        }
    }

    /// Only a correct event has an `origin`. After this record, the reader has every change that was
    /// acknowledged before `current_until`.
    pub fn observe(
        &mut self,
        worker: u32,
        record: &Record,
        origin: Option<Origin>,
        current_until: Micros,
    ) {
        let Record {
            reader,
            at,
            ref observation,
        } = *record;
        let current_since = self.follow(worker, record, current_until);
        match observation {
            Observation::Interrupted(Interruption::Failed(error)) => self.note_error(error),
            Observation::Watching { .. } => _ = self.resumed.insert(reader, at),
            Observation::OnServer(it) => _ = self.servers.insert(self.connection_of(reader), *it),
            _ => {}
        }
        // A change from before the follower had its copy, or lost its last watch, is late by nature
        // and is kept apart. One that arrives late counts against the phase it was written in.
        let is_follower = self.must_be_fresh(reader);
        if let Some(Origin {
            sent, committable, ..
        }) = origin
            && let late_on = self
                .is_late(reader, sent, at)
                .then(|| self.server_of(reader))
            && let Some(phase) = self.phase_at(sent)
        {
            let tally = &mut phase.classes[usize::from(reader.class)];
            if current_since.is_some_and(|since| sent >= since) {
                tally.delivery.record(at - sent);
                tally.event_lag.record(at - committable);
                if let Some(server) = late_on {
                    let kind = delays::Kind::LateEvent;
                    for place in [Place::Server(server), Place::Worker(worker)] {
                        (phase.delays).note(kind, place, reader.class, sent, at - sent);
                    }
                }
            } else if is_follower {
                tally.backlog.record(at - sent);
            }
        }
        let due = match observation {
            Observation::Read { took, .. } | Observation::Abandoned(took) => at - took,
            _ => at,
        };
        let Some(phase) = self.phase_at(due) else {
            return;
        };
        if let Some(step) = Step::of(observation) {
            phase.note_step(step, at);
        }
        let tally = &mut phase.classes[usize::from(reader.class)];
        match observation {
            Observation::Event(_) => tally.events += 1,
            Observation::Read { took, .. } => tally.reads.record(*took),
            Observation::Abandoned(waited) if *waited > ABANDONED_COUNTS_AFTER => {
                tally.reads.endless += 1
            }
            Observation::FirstByte(waited) => tally.first_byte.record(*waited),
            Observation::Dropped(after) => tally.dropped.record(*after),
            Observation::Received(bytes) => tally.bytes += bytes,
            Observation::Connected => tally.connections += 1,
            Observation::WaitedForFloor(waited) => phase.floor_wait.record(*waited),
            Observation::Interrupted(Interruption::Refused(_)) => tally.refusals += 1,
            Observation::Interrupted(Interruption::TooOld) => tally.too_old += 1,
            Observation::Interrupted(Interruption::Failed(_)) => tally.errors += 1,
            _ => {}
        }
    }

    /// Returns since when the reader has held a copy, if it does.
    fn follow(&mut self, worker: u32, record: &Record, current_until: Micros) -> Option<Micros> {
        if !self.must_be_fresh(record.reader) {
            return None;
        }
        let mut begins_spell = false;
        let (over, since) = match record.observation {
            Observation::Started(_) => (
                self.followers
                    .insert(record.reader, (Follower::new(record.at), worker, record.at))?
                    .0
                    .unfinished(),
                None,
            ),
            Observation::Stopped => (self.followers.remove(&record.reader)?.0.unfinished(), None),
            _ => {
                let (follower, _, heard) = self.followers.get_mut(&record.reader)?;
                let last_heard = std::mem::replace(heard, record.at.min(current_until));
                let over =
                    follower.observe(record.at, last_heard, &record.observation, current_until);
                begins_spell = matches!(follower, Follower::Waiting(it) if it.began == record.at);
                (
                    over,
                    if let Follower::Current(since) = follower {
                        Some(*since)
                    } else {
                        None
                    },
                )
            }
        };
        over.inspect(|spell| self.count(record.reader, *spell));
        if let (true, Observation::Interrupted(how)) = (begins_spell, &record.observation) {
            let server = self.server_of(record.reader);
            self.breaks.insert(record.reader, (how.name(), server));
        }
        since
    }

    fn count(&mut self, reader: ReaderId, spell: Spell) {
        let deadline = self.played.last().map_or(0, |last| last.end) + GRACE;
        let ended = spell.ended.filter(|ended| *ended < deadline);
        // Time to fresh runs from the first cache to start, whichever served in the end.
        let restart = self
            .cache_starts
            .iter()
            .copied()
            .find(|start| (spell.caused_after..ended.unwrap_or(deadline)).contains(start));
        let is_lost = !spell.first
            && restart.is_none()
            && ended.is_none_or(|ended| ended - spell.began > HANDOVER);
        // A follower that loses its watch for good has not come back from the last restart after all.
        let undone =
            (is_lost && ended.is_none() && self.phase_at(spell.began).is_some()).then(|| {
                let earlier = self.cache_starts.iter().rfind(|at| **at <= spell.began);
                earlier.copied().unwrap_or(self.played[0].start)
            });
        let class = usize::from(reader.class);
        let readers = self.workload.phases[0]
            .readers
            .values()
            .nth(class)
            .expect("classes do not change");
        // A watch that comes with a new pod is no part of its node's coming back.
        let is_new = spell.first && restart.is_none() && readers.lifetime_seconds > 0.0;
        let node = (!readers.program.is_empty() && !is_new).then(|| reader.index / readers.watches);
        for origin in restart
            .or(undone)
            .into_iter()
            .chain(spell.first.then_some(spell.began))
        {
            if let Some(phase) = self.phase_at(origin) {
                phase.classes[class]
                    .fresh
                    .record_or_endless(ended.map(|ended| ended - origin));
                if let Some(ended) = ended.filter(|_| restart == Some(origin)) {
                    phase.note_step(Step::Fresh, ended);
                }
                if let Some(node) = node {
                    phase.node_took(node, ended.map_or(Micros::MAX, |ended| ended - origin));
                }
            }
        }
        let lost = self.breaks.get(&reader).copied().filter(|_| is_lost);
        if let (false, Some(phase)) = (spell.first, self.phase_at(spell.began)) {
            if let Some((how, server)) = lost {
                let took = ended.map_or(Micros::MAX, |ended| ended - spell.began);
                let kind = delays::Kind::LostWatch(how);
                (phase.delays).note(kind, Place::Server(server), reader.class, spell.began, took);
            }
            let tally = &mut phase.classes[class];
            tally
                .interruption
                .record_or_endless(ended.map(|ended| ended - spell.began));
            tally.lost_watches += u64::from(is_lost);
            tally.relisted += u64::from(spell.relisted);
        }
    }

    pub fn finish(mut self, books: &Books, processes: &[Process], verdict: Verdict) -> Outcome {
        for (reader, (follower, ..)) in std::mem::take(&mut self.followers) {
            follower
                .unfinished()
                .inspect(|spell| self.count(reader, *spell));
        }
        let workers: Vec<_> = std::mem::take(&mut self.workers)
            .into_iter()
            .map(|(number, used)| Process::new(format!("worker-{number}"), Sort::Simulator, used))
            .collect();
        let all_processes: Vec<_> = processes.iter().chain(&workers).collect();
        let has_edges = processes.iter().any(|it| it.sort == Sort::Edge);
        let serving = if has_edges { Sort::Edge } else { Sort::Cache };
        let servers = processes.iter().filter(|it| it.sort == serving);
        let servers = Vec::from_iter(servers.map(|it| it.name.clone()));
        let classes = Vec::from_iter(self.workload.phases[0].readers.keys());
        let phases = self
            .workload
            .phases
            .iter()
            .zip(&self.played)
            .zip(&self.tallies)
            .map(|((phase, played), tally)| {
                let (span, seconds) = (
                    played.start..played.end,
                    clock::seconds(played.end - played.start),
                );
                let mut groups = vec![
                    ("faults".into(), played.faults.clone()),
                    ("writes".into(), summary::writes(books, &span)),
                ];
                for ((name, class), tally) in phase.readers.iter().zip(&tally.classes) {
                    groups.push((name.clone(), tally.figures(class, seconds)));
                }
                groups.push(("whole-nodes".into(), tally.whole_nodes(phase)));
                let restart = tally.restarted.map(|started| {
                    let fresh = started.saturating_add(tally.slowest_class()).min(span.end);
                    let settled = summary::settled(&all_processes, started..span.end, fresh);
                    let cost = summary::cost(&all_processes, started, fresh, settled);
                    groups.push(("cost".into(), cost));
                    let start_unix = played.start_unix + clock::seconds(started - played.start);
                    let counts = tally.since_restart.clone();
                    Restart::new(start_unix, fresh - started, settled - started, counts)
                });
                let used = |process: &Process| {
                    let is_server = matches!(process.sort, Sort::Store | Sort::Cache);
                    let figures = process.consumption.during(&span).into_iter();
                    let per_object = (self.workload.figures_per_object && is_server)
                        .then(|| (process.consumption).per_object(&span, books.catalog.objects()));
                    Figures::from_iter(figures.chain(per_object.into_iter().flatten()))
                };
                let usage = Vec::from_iter(processes.iter().map(|it| (it, used(it))));
                groups.extend(
                    usage
                        .iter()
                        .filter(|(process, _)| process.sort != Sort::Balancer)
                        .map(|(process, figures)| (process.name.clone(), figures.clone())),
                );
                for (name, sort) in [
                    ("stores", Sort::Store),
                    ("caches", Sort::Cache),
                    ("edges", Sort::Edge),
                    ("balancers", Sort::Balancer),
                ] {
                    let members = usage.iter().filter(|(process, _)| process.sort == sort);
                    groups.push((
                        name.into(),
                        summary::processes(members.map(|(_, figures)| figures.clone())),
                    ));
                }
                let used = workers.iter().map(|each| each.consumption.during(&span));
                let mut workers = summary::processes(used);
                tally
                    .timer_lateness
                    .describe("lateness", Unit::Milliseconds, &mut workers);
                tally
                    .floor_wait
                    .describe("floor_wait", Unit::Milliseconds, &mut workers);
                groups.push(("workers".into(), workers));
                groups.retain(|(_, figures)| figures.iter().next().is_some());
                PhaseOutcome {
                    name: phase.name.clone(),
                    start_unix: played.start_unix,
                    seconds,
                    groups,
                    restart,
                    delays: tally.delays.describe(played.start, &servers, &classes),
                }
            });
        let mut run = Figures::default();
        run.set("unanswered_writes", books.ledger.lock().unanswered() as f64);
        Outcome::new(phases.collect(), run, verdict, self.errors)
    }
}

#[cfg(test)]
mod tests;
