//! One watch, followed along its selector's timeline.

use super::model::Timeline;
use super::{Origin, TooOld, Verdict, Violation};
use crate::objects::Revision;
use crate::observation::{Event, ReaderId};

pub struct Stream {
    reader: ReaderId,
    timeline: Timeline,
    /// Nothing at or below this may arrive any more.
    sealed: Revision,
    /// The revision that the reader would resume from.
    position: Revision,
    /// The first step that is neither delivered nor reported missing.
    next: usize,
    /// Steps beyond `next` that were delivered: the events of one revision may come in any order.
    early: Vec<usize>,
    /// Steps reported missing, to tell one that comes late from one that comes twice.
    missed: Vec<usize>,
}

impl Stream {
    pub fn new(reader: ReaderId, timeline: Timeline, after: Revision) -> Self {
        let next = timeline.after(after);
        Self {
            reader,
            timeline,
            sealed: after,
            position: after,
            next,
            early: Vec::new(),
            missed: Vec::new(),
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.next == self.timeline.0.len()
    }

    pub fn lacks_any_through(&self, revision: Revision) -> bool {
        self.next < self.timeline.after(revision)
    }

    /// Counts a "too old" that has ended this stream, by where the reader stood.
    pub fn count_too_old(&self, counts: &mut TooOld) {
        let [before, through] =
            [self.position - 1, self.position].map(|it| self.timeline.after(it));
        match (self.lacks_any_through(self.position), through - before) {
            (true, _) => counts.inside_a_revision += 1,
            (false, 2..) => counts.after_several_events += 1,
            (false, _) => counts.at_a_resume_point += 1,
        }
    }

    /// The origin of the first event that is still due.
    pub fn next_due(&self) -> Option<Origin> {
        self.timeline.0.get(self.next).map(|step| step.origin)
    }

    /// Returns the event's origin, if the event is right.
    pub fn event(&mut self, event: Event, verdict: &mut Verdict) -> Option<Origin> {
        let (reader, revision) = (self.reader, event.object.revision);
        let Some(position) = self.find(event) else {
            verdict.report(Violation::WrongEvent, || {
                format!("{reader:?} got {event:?}, which never happened")
            });
            return None;
        };
        if position < self.next || self.early.contains(&position) {
            let violation = if self.missed.contains(&position) {
                Violation::Reordered
            } else {
                Violation::Duplicate
            };
            verdict.report(violation, || {
                format!("{reader:?} got {event:?} after revision {}", self.sealed)
            });
            return None;
        }
        self.require_through(revision - 1, verdict);
        self.position = revision;
        self.early.push(position);
        while let Some(found) = self.early.iter().position(|&early| early == self.next) {
            self.early.swap_remove(found);
            self.next += 1;
        }
        Some(self.timeline.0[position].origin)
    }

    fn find(&self, event: Event) -> Option<usize> {
        let steps = &self.timeline.0;
        if steps.get(self.next).is_some_and(|step| step.event == event) {
            return Some(self.next);
        }
        let place = |event: Event| (event.object.revision, event.object.key);
        let position = steps
            .binary_search_by_key(&place(event), |step| place(step.event))
            .ok()?;
        (steps[position].event == event).then_some(position)
    }

    pub fn bookmark(&mut self, revision: Revision, verdict: &mut Verdict) {
        if revision < self.sealed {
            let (reader, sealed) = (self.reader, self.sealed);
            verdict.report(Violation::Reordered, || {
                format!("{reader:?} got bookmark {revision} after {sealed}")
            });
        }
        self.require_through(revision, verdict);
        self.position = revision;
    }

    /// Reports a gap unless every event up to `revision` has been delivered.
    pub fn require_through(&mut self, revision: Revision, verdict: &mut Verdict) {
        self.sealed = self.sealed.max(revision);
        let Some(first) = self
            .timeline
            .0
            .get(self.next)
            .filter(|step| step.revision() <= revision)
        else {
            return;
        };
        let end = self.timeline.after(revision);
        let before = self.missed.len();
        self.missed
            .extend((self.next..end).filter(|position| !self.early.contains(position)));
        let (reader, count) = (self.reader, self.missed.len() - before);
        verdict.report(Violation::Gap, || {
            format!(
                "{reader:?} missed {count} events, from {:?} on",
                first.event
            )
        });
        self.early.retain(|&position| position >= end);
        self.next = end;
    }
}
