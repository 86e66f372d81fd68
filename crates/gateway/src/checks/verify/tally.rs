//! Prints the outcome of each comparison, and counts them for the metrics and the exit status.

use anyhow::ensure;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

use super::subject::{Failure, Subject};

#[derive(Default)]
pub struct Tally {
    pub objects: Counter,
    pub events: Counter,
    pub rounds: Counter,
    differences: Counter,
    unverified: Counter,
}

impl Tally {
    pub fn registry(&self) -> Registry {
        let mut registry = Registry::default();
        let own = registry.sub_registry_with_prefix("tidemark_verify");
        for (name, help, counter) in [
            ("objects", "Listed objects that were equal", &self.objects),
            ("events", "Events that were equal", &self.events),
            ("rounds", "Rounds that have ended", &self.rounds),
            ("differences", "Answers that differed", &self.differences),
            ("unverified", "Comparisons that failed", &self.unverified),
        ] {
            own.register(name, help, counter.clone());
        }
        registry
    }

    pub fn note_list(&self, subject: &Subject<'_>, outcome: Result<u64, Failure>) {
        match outcome {
            Ok(count) => {
                self.objects.inc_by(count);
                println!("equal       list of {subject}: {count} objects");
            }
            Err(failure) => self.note_failure(&format!("list of {subject}"), failure),
        }
    }

    pub fn note_watch(&self, subject: &Subject<'_>, outcome: Result<u64, Failure>) {
        match outcome {
            Ok(0) => {}
            Ok(count) => {
                self.events.inc_by(count);
                println!("equal       watch of {subject}: {count} events");
            }
            Err(failure) => self.note_failure(&format!("watch of {subject}"), failure),
        }
    }

    pub fn note_failure(&self, what: &str, failure: Failure) {
        match failure {
            Failure::Differs(cache, difference) => {
                self.differences.inc();
                println!("DIFFERENT   {what} at {cache}: {}", difference.0);
            }
            Failure::Unverified(why) => {
                self.unverified.inc();
                println!("UNVERIFIED  {what}: {why:#}");
            }
        }
    }

    /// Succeeds only if everything was compared, and was equal.
    pub fn verdict(&self) -> anyhow::Result<()> {
        let (differences, unverified) = (self.differences.get(), self.unverified.get());
        ensure!(
            differences + unverified == 0,
            "{differences} answers differed, and {unverified} could not be compared"
        );
        ensure!(self.rounds.get() > 0, "it was stopped in its first round");
        let (objects, events) = (self.objects.get(), self.events.get());
        println!("No difference in {objects} listed objects and {events} events.");
        Ok(())
    }
}
