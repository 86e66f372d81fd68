//! The figures for writes and for groups of processes.

use std::ops::Range;

use super::Figures;
use super::figures::{Spans, Unit};
use crate::clock::{self, Micros};
use crate::writer::Writers;

pub fn writes(writers: &Writers, span: &Range<Micros>) -> Figures {
    let (mut latency, mut calm, mut lateness) =
        (Spans::default(), Spans::default(), Spans::default());
    let mut acknowledged = 0;
    for sample in writers.samples.lock().iter() {
        acknowledged += u64::from(
            sample
                .latency
                .is_some_and(|latency| span.contains(&(sample.due + latency))),
        );
        if span.contains(&sample.due) {
            lateness.record(sample.lateness);
            latency.record_or_endless(sample.latency);
            if !sample.across_election {
                calm.record_or_endless(sample.latency);
            }
        }
    }
    let mut figures = Figures::default();
    if latency.count() == 0 {
        return figures;
    }
    figures.set(
        "per_s",
        acknowledged as f64 / clock::seconds(span.end - span.start),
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
        writers
            .elections
            .lock()
            .iter()
            .filter(|at| span.contains(at))
            .count() as f64,
    );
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
