//! Holds every observation against the writers' own record. No verdict here depends on a clock.

mod ledger;
mod model;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use serde::Serialize;

use crate::clock::Micros;
use crate::objects::{Revision, Selector};
use crate::observation::{Answer, Demand, Interruption, Observation, ReaderId, Record};
pub use ledger::{Effect, Ledger, Witnessed, Write};
pub use model::{Model, Origin, Version};
use stream::Stream;

/// How many violations of each kind are described. The rest are only counted.
const EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// A consistent answer is older than a write acknowledged before it was asked for.
    Stale,
    /// An answer differs from the store's snapshot at its revision.
    WrongContents,
    /// An event matches no change.
    WrongEvent,
    Gap,
    Duplicate,
    Reordered,
    /// The store does not hold what it acknowledged.
    LostWrite,
    /// The store holds a change that no writer asked for.
    PhantomWrite,
    Malformed,
}

#[derive(Debug, Default, Serialize)]
pub struct Occurrences {
    pub count: u64,
    pub examples: Vec<String>,
}

/// The watches that were told "too old", by where their readers stood.
#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct TooOld {
    /// The stream was cut among the events of one revision, so no other answer would be right.
    pub inside_a_revision: u64,
    /// The reader had all of a revision of several events, which no server could know.
    pub after_several_events: u64,
    /// The server no longer had the events that followed.
    pub at_a_resume_point: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    pub answers_checked: u64,
    pub events_checked: u64,
    pub bookmarks_checked: u64,
    pub too_old: TooOld,
    pub violations: BTreeMap<Violation, Occurrences>,
}

impl Verdict {
    fn report(&mut self, violation: Violation, description: impl FnOnce() -> String) {
        let occurrences = self.violations.entry(violation).or_default();
        occurrences.count += 1;
        if occurrences.examples.len() < EXAMPLES {
            occurrences.examples.push(description());
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.answers_checked += other.answers_checked;
        self.events_checked += other.events_checked;
        self.bookmarks_checked += other.bookmarks_checked;
        self.too_old.inside_a_revision += other.too_old.inside_a_revision;
        self.too_old.after_several_events += other.too_old.after_several_events;
        self.too_old.at_a_resume_point += other.too_old.at_a_resume_point;
        for (violation, theirs) in other.violations {
            let ours = self.violations.entry(violation).or_default();
            ours.count += theirs.count;
            ours.examples.extend(theirs.examples);
            ours.examples.truncate(EXAMPLES);
        }
    }

    pub fn broken_promises(&self) -> u64 {
        self.violations
            .values()
            .map(|occurrences| occurrences.count)
            .sum()
    }
}

pub struct Checker {
    model: Arc<Model>,
    /// The watches now open.
    streams: HashMap<ReaderId, Stream>,
    verdict: Verdict,
}

impl Checker {
    pub fn new(catalog: crate::objects::Catalog, ledger: &Ledger) -> Self {
        let mut verdict = Verdict::default();
        let model = Model::new(catalog, ledger.history(&mut verdict));
        Self {
            model: Arc::new(model),
            streams: HashMap::default(),
            verdict,
        }
    }

    /// A checker of the same history for other readers, which can run beside this one.
    pub fn sibling(&self) -> Self {
        Self {
            model: self.model.clone(),
            streams: HashMap::default(),
            verdict: Verdict::default(),
        }
    }

    /// Checks one observation. For a correct event, returns its origin.
    pub fn observe(&mut self, record: &Record) -> Option<Origin> {
        let reader = record.reader;
        match &record.observation {
            Observation::Synced(answer) => {
                self.check_answer(reader, answer);
                self.open(reader, answer.selector, answer.revision?);
            }
            Observation::Read {
                answer: Some(answer),
                ..
            } => self.check_answer(reader, answer),
            Observation::Watching {
                selector, after, ..
            } => {
                // A follower that resumes relies on having had everything up to there. If it has
                // not, the server can still say "too old"; anything else that it sends shows the gap.
                let stream = self.streams.get(&reader);
                if !stream.is_some_and(|stream| stream.lacks_any_through(*after)) {
                    self.open(reader, *selector, *after);
                }
            }
            Observation::Event(event) => {
                self.verdict.events_checked += 1;
                return self
                    .streams
                    .get_mut(&reader)?
                    .event(*event, &mut self.verdict);
            }
            Observation::Bookmark(revision) => {
                self.verdict.bookmarks_checked += 1;
                self.streams
                    .get_mut(&reader)?
                    .bookmark(*revision, &mut self.verdict);
            }
            Observation::Interrupted(Interruption::Malformed(what)) => {
                self.verdict
                    .report(Violation::Malformed, || format!("{reader:?}: {what}"));
                self.streams.remove(&reader);
            }
            Observation::Interrupted(Interruption::TooOld) => {
                (self.streams.remove(&reader)?).count_too_old(&mut self.verdict.too_old);
            }
            Observation::Interrupted(Interruption::Failed(_))
            | Observation::Read { answer: None, .. }
            | Observation::Stopped => _ = self.streams.remove(&reader),
            _ => {}
        }
        None
    }

    fn open(&mut self, reader: ReaderId, selector: Selector, after: Revision) {
        self.streams.insert(
            reader,
            Stream::new(reader, self.model.timeline(selector), after),
        );
    }

    fn check_answer(&mut self, reader: ReaderId, answer: &Answer) {
        self.verdict.answers_checked += 1;
        let timeline = self.model.timeline(answer.selector);
        let (violation, right) = match (answer.demand, answer.revision) {
            (Demand::AtLeast(floor), Some(revision)) if revision < floor => {
                (Violation::Stale, false)
            }
            (Demand::Exactly(asked), Some(revision)) if revision != asked => {
                (Violation::WrongContents, false)
            }
            (_, Some(revision)) | (Demand::Exactly(revision), None) => (
                Violation::WrongContents,
                timeline.contents_at(revision) == answer.contents,
            ),
            (Demand::AtLeast(floor), None) => {
                let later = timeline.0[timeline.after(floor)..]
                    .iter()
                    .map(|step| step.contents);
                let mut permitted = std::iter::once(timeline.contents_at(floor)).chain(later);
                (
                    Violation::Stale,
                    permitted.any(|contents| contents == answer.contents),
                )
            }
        };
        if !right {
            self.verdict.report(violation, || {
                let expected = answer
                    .revision
                    .map(|revision| timeline.contents_at(revision));
                format!("{reader:?} got {answer:?}; the store held {expected:?}")
            });
        }
    }

    /// Checks what the store itself held after the last write.
    pub fn audit(&mut self, answer: &Answer) {
        self.verdict.answers_checked += 1;
        let expected = self
            .model
            .timeline(answer.selector)
            .contents_at(Revision::MAX);
        if answer.contents != expected {
            let description = || {
                format!("the store ends with {answer:?}; the acknowledged writes give {expected:?}")
            };
            self.verdict.report(Violation::LostWrite, description);
        }
    }

    /// Until when the reader has every acknowledged change. Only measurements use this.
    pub fn current_until(&self, reader: ReaderId) -> Micros {
        let due = self.streams.get(&reader).and_then(Stream::next_due);
        due.map_or(Micros::MAX, |origin| origin.acknowledged)
    }

    /// Whether the reader has had every event that will ever be due to it.
    pub fn is_caught_up(&self, reader: ReaderId) -> bool {
        self.streams.get(&reader).is_some_and(Stream::is_caught_up)
    }

    /// Ends the run. Each of the `connected` readers should have had every event by now.
    pub fn finish(mut self, connected: impl IntoIterator<Item = ReaderId>) -> Verdict {
        for reader in connected {
            if let Some(stream) = self.streams.get_mut(&reader) {
                stream.require_through(Revision::MAX, &mut self.verdict);
            }
        }
        self.verdict
    }
}
