//! What one class of readers met with in one phase.

use super::Figures;
use super::consumption::MEGABYTE;
use super::figures::{Spans, Unit};
use crate::workload::Class;

#[derive(Clone, Default)]
pub struct Tally {
    pub fresh: Spans,
    pub interruption: Spans,
    pub relisted: u64,
    pub delivery: Spans,
    pub event_lag: Spans,
    pub backlog: Spans,
    pub events: u64,
    pub reads: Spans,
    pub first_byte: Spans,
    pub dropped: Spans,
    pub connections: u64,
    /// Followers that lost a watch with no restart to explain it, and were not soon fresh again.
    pub lost_watches: u64,
    pub refusals: u64,
    pub too_old: u64,
    pub errors: u64,
    pub bytes: u64,
}

impl Tally {
    pub fn merge(&mut self, other: &Self) {
        self.fresh.merge(&other.fresh);
        self.interruption.merge(&other.interruption);
        self.relisted += other.relisted;
        self.delivery.merge(&other.delivery);
        self.event_lag.merge(&other.event_lag);
        self.backlog.merge(&other.backlog);
        self.events += other.events;
        self.reads.merge(&other.reads);
        self.first_byte.merge(&other.first_byte);
        self.dropped.merge(&other.dropped);
        self.connections += other.connections;
        self.lost_watches += other.lost_watches;
        self.refusals += other.refusals;
        self.too_old += other.too_old;
        self.errors += other.errors;
        self.bytes += other.bytes;
    }

    pub fn figures(&self, class: &Class, seconds: f64) -> Figures {
        let mut figures = Figures::default();
        figures.set_unless_zero("readers", class.readers().into());
        figures.set_unless_zero("synced", (self.fresh.count() - self.fresh.endless) as f64);
        self.fresh.describe("fresh", Unit::Seconds, &mut figures);
        figures.set_unless_zero(
            "never_fresh",
            self.fresh.endless.max(self.interruption.endless) as f64,
        );
        if class.must_be_fresh() && class.readers() > 0 {
            figures.set("interruptions", self.interruption.count() as f64);
        }
        if self.interruption.count() > 0 {
            self.interruption
                .describe("interruption", Unit::Milliseconds, &mut figures);
            figures.set(
                "relisted_percent",
                100.0 * self.relisted as f64 / self.interruption.count() as f64,
            );
        }
        figures.set_unless_zero("events_per_s", self.events as f64 / seconds);
        self.delivery
            .describe("delivery", Unit::Milliseconds, &mut figures);
        self.event_lag
            .describe("event_lag", Unit::Milliseconds, &mut figures);
        self.backlog
            .describe("backlog", Unit::Milliseconds, &mut figures);
        figures.set_unless_zero(
            "reads_per_s",
            (self.reads.count() - self.reads.endless) as f64 / seconds,
        );
        figures.set_unless_zero("reads_unfinished", self.reads.endless as f64);
        self.reads
            .describe("read", Unit::Milliseconds, &mut figures);
        self.first_byte
            .describe("first_byte", Unit::Milliseconds, &mut figures);
        self.dropped
            .describe("dropped", Unit::Seconds, &mut figures);
        let counts = [
            ("dropped", self.dropped.count()),
            ("connections", self.connections),
            ("lost_watches", self.lost_watches),
            ("refusals", self.refusals),
            ("too_old", self.too_old),
            ("errors", self.errors),
        ];
        counts
            .into_iter()
            .for_each(|(name, count)| figures.set_unless_zero(name, count as f64));
        figures.set_unless_zero("received_mb", self.bytes as f64 / MEGABYTE);
        figures
    }
}
