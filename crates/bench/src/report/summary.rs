//! The figures for writes and for groups of processes.

use std::ops::Range;

use super::figures::{Spans, Unit};
use super::{Figures, Process, Sort};
use crate::clock::{self, Micros};
use crate::writer::Books;

/// Writes due this close to a new term, on either side, are set aside with the election. It covers
/// an election and one attempt's timeout on the old leader.
const AROUND_ELECTION: Micros = 3 * clock::SECOND;

pub fn writes(books: &Books, span: &Range<Micros>) -> Figures {
    let (mut latency, mut calm, mut lateness) =
        (Spans::default(), Spans::default(), Spans::default());
    let elections = books.elections.lock();
    let mut acknowledged = vec![span.start, span.end];
    for sample in books.samples.lock().iter() {
        acknowledged.extend(
            sample
                .latency
                .map(|latency| sample.due + latency)
                .filter(|at| span.contains(at)),
        );
        if span.contains(&sample.due) {
            lateness.record(sample.lateness);
            latency.record_or_endless(sample.latency);
            if elections
                .iter()
                .all(|at| (sample.due - at).abs() > AROUND_ELECTION)
            {
                calm.record_or_endless(sample.latency);
            }
        }
    }
    acknowledged.sort_unstable();
    let longest_gap = acknowledged
        .array_windows()
        .map(|[before, after]| after - before)
        .max()
        .unwrap_or(0);
    let mut figures = Figures::default();
    if latency.count() == 0 {
        return figures;
    }
    figures.set(
        "per_s",
        (acknowledged.len() - 2) as f64 / clock::seconds(span.end - span.start),
    );
    figures.set(
        "offered_per_s",
        latency.count() as f64 / clock::seconds(span.end - span.start),
    );
    figures.set(
        "committed_percent",
        100.0 * (1.0 - latency.endless as f64 / latency.count() as f64),
    );
    latency.describe("latency", Unit::Milliseconds, &mut figures);
    if calm.count() < latency.count() {
        figures.set(
            "latency_p99_elections_aside_ms",
            if calm.count() > 0 {
                calm.quantile(0.99) / 1e3
            } else {
                0.0
            },
        );
    }
    figures.set(
        "elections",
        elections.iter().filter(|at| span.contains(at)).count() as f64,
    );
    figures.set("longest_gap_ms", longest_gap as f64 / 1e3);
    figures.set("lateness_p99_ms", lateness.quantile(0.99) / 1e3);
    figures
}

/// The busiest process's figures, and the totals.
pub fn processes(each: impl Iterator<Item = Figures>) -> Figures {
    let mut figures = Figures::default();
    for (name, value) in each.flatten() {
        figures.raise(&format!("max_{name}"), value);
        if name != "peak_mb" {
            let total = format!("total_{name}");
            figures.set(&total, figures.get(&total).unwrap_or(0.0) + value);
        }
    }
    figures
}

/// What a restart of the caches cost. It lasts from `started` until the followers are `fresh` and
/// every cache is ready, so that work which a cache puts off until after the storm counts too.
pub fn cost(processes: &[&Process], started: Micros, fresh: Micros, phase_end: Micros) -> Figures {
    let ready = processes
        .iter()
        .flat_map(|process| &process.became_ready)
        .filter(|at| (started..phase_end).contains(at));
    let span = started..ready.fold(fresh, |end, at| end.max(*at)).min(phase_end);
    let mut figures = Figures::default();
    figures.set("seconds", clock::seconds(span.end - span.start));
    for (name, sort) in [
        ("caches_core_s", Sort::Cache),
        ("edges_core_s", Sort::Edge),
        ("stores_core_s", Sort::Store),
        ("simulator_core_s", Sort::Simulator),
    ] {
        let members = processes.iter().filter(|process| process.sort == sort);
        let used = members.map(|process| process.consumption.core_seconds(&span));
        figures.set_unless_zero(name, used.sum());
    }
    figures
}
