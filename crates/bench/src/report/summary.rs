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
        if name != "peak_mb" && !name.ends_with("_per_object") {
            let total = format!("total_{name}");
            figures.set(&total, figures.get(&total).unwrap_or(0.0) + value);
        }
    }
    figures
}

/// When the followers were `fresh` and every cache was ready too, within `phase`.
pub fn settled(processes: &[&Process], phase: Range<Micros>, fresh: Micros) -> Micros {
    let ready = processes.iter().flat_map(|process| &process.became_ready);
    let ready = ready.filter(|at| phase.contains(at));
    ready.fold(fresh, |end, at| end.max(*at))
}

/// What a restart of the caches cost until the followers were `fresh`, and until it had `settled`.
/// The second includes the work that a cache puts off until after the storm.
pub fn cost(processes: &[&Process], started: Micros, fresh: Micros, settled: Micros) -> Figures {
    let mut figures = Figures::default();
    for (until, end) in [("", settled), ("until_fresh_", fresh)] {
        figures.set(&format!("{until}seconds"), clock::seconds(end - started));
        for (name, sort) in [
            ("caches", Sort::Cache),
            ("edges", Sort::Edge),
            ("stores", Sort::Store),
            ("balancers", Sort::Balancer),
            ("simulator", Sort::Simulator),
        ] {
            let members = processes.iter().filter(|process| process.sort == sort);
            let used = members.map(|process| process.consumption.core_seconds(&(started..end)));
            figures.set_unless_zero(&format!("{name}_{until}core_s"), used.sum());
        }
    }
    figures
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;
    use crate::report::Consumption;
    use crate::usage::Usage;

    #[test]
    fn the_cost_until_fresh_leaves_out_what_a_cache_does_to_get_ready() {
        let mut consumption = Consumption::default();
        for (at, cpu_seconds) in [(0, 0.0), (2, 3.0), (5, 10.0), (9, 11.0)] {
            let usage = Usage {
                cpu_seconds,
                resident_bytes: 0.0,
                peak_resident_bytes: 0.0,
            };
            consumption.record(at * SECOND, usage);
        }
        let mut cache = Process::new("cache-1".into(), Sort::Cache, consumption);
        cache.became_ready.push(5 * SECOND);
        let settled = settled(&[&cache], 0..9 * SECOND, 2 * SECOND);
        let cost = cost(&[&cache], 0, 2 * SECOND, settled);
        let expected = [
            ("seconds", 5.0),
            ("caches_core_s", 10.0),
            ("until_fresh_seconds", 2.0),
            ("caches_until_fresh_core_s", 3.0),
        ];
        assert_eq!(Vec::from_iter(cost.iter()), expected);
    }
}
