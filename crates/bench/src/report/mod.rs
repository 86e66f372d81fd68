//! What a run measured, as a table and as JSON.

mod consumption;
mod delays;
mod figures;
mod follower;
mod measure;
mod restart;
mod summary;
mod tally;

use std::fmt::{self, Display};

use serde::{Serialize, Serializer};

use crate::check::Verdict;
use crate::clock::Micros;
pub use consumption::{Consumption, Process, Sort};
pub use figures::Figures;
pub use measure::Measurer;

const LEAST_COMMITTED_PERCENT: f64 = 95.0;
const SLOWEST_WRITE_P99_MS: f64 = 1000.0;
const NAME_WIDTH: usize = 14;
const CELL_WIDTH: usize = 33;
const CELLS_PER_ROW: usize = 3;
const DELAYS_PRINTED: usize = 8;

/// When a phase ran, and what its faults measured.
#[derive(Clone)]
pub struct Played {
    pub start: Micros,
    pub start_unix: f64,
    pub end: Micros,
    pub faults: Figures,
}

#[derive(Serialize)]
pub struct PhaseOutcome {
    name: String,
    start_unix: f64,
    seconds: f64,
    /// The writes, each class of readers and each process.
    #[serde(serialize_with = "as_map")]
    groups: Vec<(String, Figures)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    restart: Option<restart::Restart>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    delays: Vec<delays::Delay>,
}

fn as_map<S: Serializer>(groups: &[(String, Figures)], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(groups.iter().map(|(name, figures)| (name, figures)))
}

impl PhaseOutcome {
    fn figure(&self, group: &str, name: &str) -> Option<f64> {
        self.groups
            .iter()
            .find(|(known, _)| known == group)?
            .1
            .get(name)
    }

    /// Why this phase's figures do not count.
    fn objections(&self) -> impl Iterator<Item = String> {
        let committed = self
            .figure("writes", "committed_percent")
            .filter(|share| *share < LEAST_COMMITTED_PERCENT);
        let p99 = self
            .figure("writes", "latency_p99_elections_aside_ms")
            .or(self.figure("writes", "latency_p99_ms"));
        let objections = [
            committed.map(|share| format!("only {share:.1}% of writes were committed")),
            p99.filter(|p99| *p99 >= SLOWEST_WRITE_P99_MS)
                .map(|p99| format!("write p99 was {p99:.0} ms")),
        ];
        objections
            .into_iter()
            .flatten()
            .map(|objection| format!("{}: {objection}", self.name))
    }
}

#[derive(Serialize)]
pub struct Outcome {
    /// Whether the figures count: no promise was broken, and the writes kept up.
    valid: bool,
    objections: Vec<String>,
    pub verdict: Verdict,
    server_errors: Vec<String>,
    pub run: Figures,
    phases: Vec<PhaseOutcome>,
}

impl Outcome {
    fn new(
        phases: Vec<PhaseOutcome>,
        run: Figures,
        verdict: Verdict,
        server_errors: Vec<String>,
    ) -> Self {
        let objections: Vec<_> = phases.iter().flat_map(PhaseOutcome::objections).collect();
        Self {
            valid: objections.is_empty() && verdict.broken_promises() == 0,
            objections,
            verdict,
            server_errors,
            run,
            phases,
        }
    }

    /// The figures named `PHASE.GROUP.FIGURE`, leaving out those that this run lacks. First comes
    /// what no percentile may hide: the watches that were lost anywhere in the run.
    pub fn headline(&self, names: &[String]) -> Figures {
        let find = |name: &String| {
            let [phase, group, figure] = name.split('.').collect::<Vec<_>>()[..] else {
                return None;
            };
            Some((
                name.clone(),
                self.phases
                    .iter()
                    .find(|known| known.name == phase)?
                    .figure(group, figure)?,
            ))
        };
        let groups = self.phases.iter().flat_map(|phase| &phase.groups);
        let lost = groups.filter_map(|(_, figures)| figures.get("lost_watches"));
        let lost = (
            "lost_watches".into(),
            lost.fold(0.0, |sum, each| sum + each),
        );
        std::iter::once(lost)
            .chain(names.iter().filter_map(find))
            .collect()
    }

    pub fn last_line(&self, names: &[String]) -> String {
        let figures: String = self
            .headline(names)
            .iter()
            .map(|(name, value)| format!(" {name}={}", Short(value)))
            .collect();
        format!(
            "broken_promises={} valid={}{figures}",
            self.verdict.broken_promises(),
            self.valid
        )
    }
}

/// A number with about three significant digits.
struct Short(f64);

impl Display for Short {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let decimals = match self.0.abs() {
            size if size.fract() == 0.0 || size >= 100.0 => 0,
            10.0.. => 1,
            1.0.. => 2,
            _ => 3,
        };
        f.pad(&format!("{:.decimals$}", self.0))
    }
}

fn rows(f: &mut fmt::Formatter, mut title: &str, figures: &Figures) -> fmt::Result {
    for row in figures.iter().collect::<Vec<_>>().chunks(CELLS_PER_ROW) {
        write!(f, "  {:NAME_WIDTH$}", std::mem::take(&mut title))?;
        for (name, value) in row {
            let width = CELL_WIDTH.saturating_sub(name.len() + 4);
            write!(f, "   {name} {:>width$}", Short(*value))?;
        }
        writeln!(f)?;
    }
    Ok(())
}

impl Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for phase in &self.phases {
            writeln!(f, "\n{} ({:.1} s)", phase.name, phase.seconds)?;
            phase
                .groups
                .iter()
                .try_for_each(|(name, figures)| rows(f, name, figures))?;
            let mut delays = phase.delays.iter().take(DELAYS_PRINTED);
            delays.try_for_each(|delay| writeln!(f, "  {delay}"))?;
        }
        writeln!(f)?;
        rows(f, "run", &self.run)?;
        let Verdict {
            answers_checked,
            events_checked,
            bookmarks_checked,
            too_old,
            violations,
        } = &self.verdict;
        writeln!(
            f,
            "\nchecked {answers_checked} answers, {events_checked} events and {bookmarks_checked} bookmarks"
        )?;
        if *too_old != Default::default() {
            writeln!(
                f,
                "told too old: {} watches cut inside a revision, {} right after a revision of several events, {} at a resume point",
                too_old.inside_a_revision, too_old.after_several_events, too_old.at_a_resume_point
            )?;
        }
        self.server_errors
            .iter()
            .try_for_each(|error| writeln!(f, "a server said: {error}"))?;
        self.objections
            .iter()
            .try_for_each(|objection| writeln!(f, "does not count: {objection}"))?;
        for (violation, occurrences) in violations {
            writeln!(
                f,
                "BROKEN PROMISE: {violation:?}, {} times",
                occurrences.count
            )?;
            occurrences
                .examples
                .iter()
                .try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        Ok(())
    }
}
