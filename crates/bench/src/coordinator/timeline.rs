//! Plays the phases, one after another.

use anyhow::Result;
use futures::future::try_join_all;

use super::faults::Faults;
use super::fleet::Fleet;
use super::{Run, wait_until};
use crate::clock::{self, Micros};
use crate::report::{Figures, Played};
use crate::workload::{Action, Class, Phase};

const PROGRESS_SECONDS: f64 = 2.0;

impl Run<'_> {
    pub(super) async fn play(&self, fleet: &Fleet) -> Result<Vec<Played>> {
        let loaded = self.books().acknowledged();
        let (began, mut played) = (clock::now(), Vec::new());
        // Phases of fixed length keep to one schedule, which an operator's faults can rely on.
        let late = (self.options.start_at).map_or(0.0, |start| clock::unix_seconds() - start);
        let mut due = began - clock::micros(late);
        fleet.start_time.set(clock::unix_seconds() - late)?;
        for phase in &self.workload.phases {
            let (start, start_unix) = (clock::now(), clock::unix_seconds());
            eprintln!(
                "phase {} starts at {start_unix:.3} (+{:.1} s)",
                phase.name,
                clock::seconds(start - began)
            );
            self.writers.enter(phase);
            fleet.enter(&phase.readers.values().cloned().collect::<Vec<_>>(), loaded);
            due += clock::micros(phase.seconds);
            let faults = tokio::select! {
                faults = self.play_phase(phase, fleet, due) => faults?,
                never = self.show_progress(phase, fleet, start) => match never {},
            };
            if phase.wait_for_fresh_seconds > 0.0
                || !(phase.faults.is_empty() || self.options.observe)
            {
                due = clock::now();
            }
            played.push(Played {
                start,
                start_unix,
                end: clock::now(),
                faults,
            });
        }
        // Only followers have anything left to prove.
        let last = self
            .workload
            .phases
            .last()
            .into_iter()
            .flat_map(|phase| phase.readers.values());
        let following = |class: &Class| Class {
            count: if class.action == Action::Follow {
                class.count
            } else {
                0
            },
            lifetime_seconds: 0.0,
            ..class.clone()
        };
        fleet.enter(&last.map(following).collect::<Vec<_>>(), loaded);
        Ok(played)
    }

    async fn play_phase(&self, phase: &Phase, fleet: &Fleet, due: Micros) -> Result<Figures> {
        let faults = Faults {
            servers: self.servers,
            books: self.books(),
        };
        let (lasting, awaited): (Vec<_>, Vec<_>) = (phase.faults.iter())
            .filter(|_| !self.options.observe)
            .partition(|fault| fault.kind.is_sickness());
        let make = |fault| faults.make(fault);
        let played = async {
            let made = try_join_all(awaited.into_iter().map(make)).await?;
            clock::sleep_seconds(clock::seconds(due - clock::now())).await;
            // Those still waiting after this are reported as never fresh.
            _ = wait_until(phase.wait_for_fresh_seconds, async || fleet.waiting() == 0).await;
            Ok(made.into_iter().flatten().collect())
        };
        tokio::select! {
            Err(error) = try_join_all(lasting.into_iter().map(make)) => Err(error),
            figures = played => figures,
        }
    }

    async fn show_progress(
        &self,
        phase: &Phase,
        fleet: &Fleet,
        start: Micros,
    ) -> std::convert::Infallible {
        loop {
            let before = self.books().acknowledged();
            clock::sleep_seconds(PROGRESS_SECONDS).await;
            let rate = (self.books().acknowledged() - before) as f64 / PROGRESS_SECONDS;
            let (elapsed, waiting) = (clock::seconds(clock::now() - start), fleet.waiting());
            eprintln!(
                "  {} {elapsed:3.0} s: {rate:6.0} writes/s, {waiting} followers not fresh",
                phase.name
            );
        }
    }
}
