//! What a process used, over time and across its restarts.

use std::ops::Range;

use super::Figures;
use crate::clock::{self, Micros};
use crate::usage::Usage;

pub const MEGABYTE: f64 = 1e6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Sort {
    #[value(name = "stores")]
    Store,
    #[value(name = "caches")]
    Cache,
    #[value(name = "edges")]
    Edge,
    #[value(name = "balancers")]
    Balancer,
    #[value(name = "clients")]
    Simulator,
}

pub struct Process {
    pub name: String,
    pub sort: Sort,
    pub consumption: Consumption,
    /// When it said that it was ready, once for each restart.
    pub became_ready: Vec<Micros>,
}

impl Process {
    pub fn new(name: String, sort: Sort, consumption: Consumption) -> Self {
        Self {
            name,
            sort,
            consumption,
            became_ready: Vec::new(),
        }
    }
}

#[derive(Clone, Default)]
pub struct Consumption {
    cpu_seconds: Vec<(Micros, f64)>,
    sent_bytes: Vec<(Micros, f64)>,
    resident_bytes: Vec<(Micros, f64)>,
    /// As sampled, without the peaks between samples.
    held_bytes: Vec<(Micros, f64)>,
    last_peak: f64,
}

impl Consumption {
    pub fn record(&mut self, at: Micros, usage: Usage) {
        self.cpu_seconds.push((at, usage.cpu_seconds));
        self.held_bytes.push((at, usage.resident_bytes));
        // A new peak was reached between this sample and the last.
        let peaked = std::mem::replace(&mut self.last_peak, usage.peak_resident_bytes)
            != usage.peak_resident_bytes;
        self.resident_bytes.push((
            at,
            if peaked {
                usage.peak_resident_bytes
            } else {
                usage.resident_bytes
            },
        ));
    }

    pub fn record_sent(&mut self, at: Micros, bytes: f64) {
        self.sent_bytes.push((at, bytes));
    }

    /// The processor time used in `span`. Use is taken to be even between two samples.
    pub fn core_seconds(&self, span: &Range<Micros>) -> f64 {
        let share = |&[(from, before), (to, after)]: &[(Micros, f64); 2]| {
            if after < before {
                // A new process began from zero, shortly before this sample.
                return if span.contains(&to) { after } else { 0.0 };
            }
            let overlap = (to.min(span.end) - from.max(span.start)).max(0);
            (after - before) * overlap as f64 / (to - from).max(1) as f64
        };
        self.cpu_seconds.array_windows().map(share).sum()
    }

    pub fn during(&self, span: &Range<Micros>) -> Figures {
        let mut figures = Figures::default();
        if let Some(peak) = self
            .resident_bytes
            .iter()
            .filter(|(at, _)| span.contains(at))
            .map(|(_, bytes)| *bytes)
            .reduce(f64::max)
        {
            figures.set(
                "cores",
                growth(&self.cpu_seconds, span) / clock::seconds(span.end - span.start),
            );
            figures.set("peak_mb", peak / MEGABYTE);
        }
        figures.set_unless_zero("sent_mb", growth(&self.sent_bytes, span) / MEGABYTE);
        figures
    }

    /// The processor time used in `span`, and the memory held at its end beyond that of the first
    /// sample, which is taken before the objects are loaded.
    pub fn per_object(&self, span: &Range<Micros>, objects: u32) -> Figures {
        let (mut figures, objects) = (Figures::default(), f64::from(objects));
        let last = self.held_bytes.iter().rfind(|(at, _)| span.contains(at));
        if let Some(((_, empty), (_, full))) = self.held_bytes.first().zip(last) {
            figures.set("bytes_per_object", (full - empty) / objects);
            figures.set(
                "core_us_per_object",
                1e6 * self.core_seconds(span) / objects,
            );
        }
        figures
    }
}

/// How much a counter rose. A fall means that a new process began again from zero.
fn growth(samples: &[(Micros, f64)], span: &Range<Micros>) -> f64 {
    let steps = samples
        .array_windows()
        .filter(|[_, (at, _)]| span.contains(at));
    steps
        .map(|[(_, before), (_, after)]| {
            if after >= before {
                after - before
            } else {
                *after
            }
        })
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_per_object_leave_out_the_empty_process_and_passing_peaks() {
        let mut consumption = Consumption::default();
        for (at, cpu_seconds, resident_bytes, peak_resident_bytes) in [
            (0, 1.0, 500.0, 500.0),
            (100, 2.0, 3000.0, 4000.0),
            (200, 2.5, 2500.0, 9000.0),
            (300, 7.0, 8000.0, 9000.0),
        ] {
            let usage = Usage {
                cpu_seconds,
                resident_bytes,
                peak_resident_bytes,
            };
            consumption.record(at, usage);
        }
        let figures = consumption.per_object(&(100..201), 10);
        assert_eq!(figures.get("bytes_per_object"), Some(200.0));
        let figures = consumption.per_object(&(100..200), 10);
        assert_eq!(figures.get("core_us_per_object"), Some(50_000.0));
    }

    #[test]
    fn core_seconds_leave_out_the_killed_process_and_what_came_after_the_span() {
        let consumption = Consumption {
            cpu_seconds: vec![(0, 40.0), (100, 50.0), (310, 1.0), (410, 3.0), (510, 7.0)],
            ..Consumption::default()
        };
        assert_eq!(consumption.core_seconds(&(300..435)), 4.0);
        assert_eq!(consumption.core_seconds(&(50..200)), 5.0);
    }
}
