//! The single writer of a history.

use std::sync::Arc;

use crate::subscriptions::Hub;
use crate::topic::TopicFilter;
use crate::{Event, HistoryId, Indexes, Reader, Record, Revision, Snapshot, Topic, Tree, View};

/// The most events that rewinding to a past revision undoes. Each checkpoint keeps the tree nodes
/// that changed since the one before: about a megabyte.
const EVENTS_PER_CHECKPOINT: usize = 4096;

/// Applies changes, and shows them to readers at each [`History::publish`].
pub struct History<I: Indexes = ()> {
    draft: View<I>,
    hub: Arc<Hub<I>>,
    /// The topics of the events that are not published yet.
    touched: Vec<(Topic, Revision)>,
    events_since_checkpoint: usize,
}

impl<I: Indexes> History<I> {
    /// Starts from one state, with an empty window. `indexes` must describe `head`.
    pub fn new(identity: HistoryId, head: Snapshot<I::Note>, indexes: I) -> Self {
        let draft = View {
            identity,
            floor: head.revision,
            compacted: Revision(0),
            head,
            indexes,
            window_bytes: 0,
            window: Tree::default(),
            checkpoints: Tree::default(),
            rewound: Arc::default(),
        };
        let hub = Arc::new(Hub::new(draft.clone()));
        Self {
            draft,
            hub,
            touched: Vec::new(),
            events_since_checkpoint: 0,
        }
    }

    /// A handle for readers.
    pub fn reader(&self) -> Reader<I> {
        Reader {
            hub: self.hub.clone(),
        }
    }

    /// The writer's own view, unpublished changes included. Cloning it is O(1).
    pub fn draft(&self) -> &View<I> {
        &self.draft
    }

    /// Applies a new version or a tombstone, and returns the version that it replaced. Its
    /// revision is either above the head, or that of the unpublished change before it.
    pub fn change(&mut self, record: Arc<Record<I::Note>>) -> Option<Arc<Record<I::Note>>> {
        let revision = record.mod_revision;
        if self
            .touched
            .last()
            .is_none_or(|&(_, open)| open != revision)
        {
            let head = self.draft.revision();
            assert!(
                revision > head,
                "a change at revision {revision} follows revision {head}"
            );
            self.advance(revision - 1);
            if self.events_since_checkpoint >= EVENTS_PER_CHECKPOINT {
                self.draft.checkpoints.push(self.draft.head.clone());
                self.events_since_checkpoint = 0;
            }
            self.draft.head.revision = revision;
        }
        let version = (!record.is_tombstone()).then(|| record.clone());
        let previous = self.draft.head.set(&record.key, version);
        let event = event(&self.draft.indexes, record, previous.clone(), |topic| {
            self.touched.push((topic, revision));
        });
        self.draft.indexes.update(&event);
        self.draft.window_bytes += event.bytes();
        self.draft.window.push(event);
        self.events_since_checkpoint += 1;
        previous
    }

    /// Records that nothing else changed up to `revision`.
    pub fn advance(&mut self, revision: Revision) {
        self.draft.head.revision = self.draft.revision().max(revision);
    }

    /// Sets [`View::compacted`].
    pub fn compact(&mut self, revision: Revision) {
        self.draft.compacted = self.draft.compacted.max(revision);
    }

    /// Drops the window's events up to `through`, in time proportional to their number.
    pub fn trim(&mut self, through: Revision) {
        let view = &mut self.draft;
        view.floor = view.floor.max(through.min(view.revision()));
        while view
            .window
            .get(0)
            .is_some_and(|event| event.revision <= view.floor)
        {
            view.window_bytes -= view.window.remove(0).bytes();
        }
        while view
            .checkpoints
            .get(0)
            .is_some_and(|state| state.revision < view.floor)
        {
            view.checkpoints.remove(0);
        }
        view.rewound
            .lock()
            .retain(|state| state.revision >= view.floor);
    }

    /// Extends the window back to `floor`. `changes` are all those after it up to the present
    /// floor, oldest first, each with the version that it replaced.
    pub fn prepend(
        &mut self,
        floor: Revision,
        changes: impl IntoIterator<Item = (Arc<Record<I::Note>>, Option<Arc<Record<I::Note>>>)>,
    ) {
        let mut lowest = floor + 1;
        for (position, (record, previous)) in changes.into_iter().enumerate() {
            let (revision, highest) = (record.mod_revision, self.draft.floor);
            assert!(
                (lowest..=highest).contains(&revision),
                "an older change at revision {revision} is outside {lowest}..={highest}"
            );
            lowest = revision;
            let event = event(&self.draft.indexes, record, previous, |_| {});
            self.draft.window_bytes += event.bytes();
            self.draft.window.insert(position, event);
        }
        self.draft.floor = self.draft.floor.min(floor);
    }

    /// Adds states from the part of the window that [`History::prepend`] added, oldest first, so
    /// that reading the past there need not undo every event since.
    pub fn prepend_checkpoints(&mut self, states: impl IntoIterator<Item = Snapshot<I::Note>>) {
        let later = self.draft.checkpoints.iter().cloned();
        self.draft.checkpoints = states.into_iter().chain(later).collect();
    }

    /// Shows readers everything so far. The last revision must be complete.
    pub fn publish(&mut self) {
        self.hub
            .publish(self.draft.clone(), &mut std::mem::take(&mut self.touched));
    }

    /// Takes over the contents of `other`, which was built aside, and publishes them. Cursors go
    /// on if it is the same history and its window reaches back to them; the rest are too old.
    pub fn replace(&mut self, other: Self) {
        let is_continued = other.draft.identity == self.draft.identity
            && other.draft.revision() >= self.hub.view.load().revision();
        self.take_over(other, is_continued);
    }

    /// Like [`History::replace`], but every cursor is too old.
    pub fn restart(&mut self, other: Self) {
        self.take_over(other, false);
    }

    fn take_over(&mut self, other: Self, is_continued: bool) {
        self.touched.clear();
        self.events_since_checkpoint = other.events_since_checkpoint;
        self.draft = other.draft;
        self.hub
            .publish_replacement(self.draft.clone(), is_continued);
    }
}

/// Builds an event, and reports each of its topics.
fn event<I: Indexes>(
    indexes: &I,
    record: Arc<Record<I::Note>>,
    previous: Option<Arc<Record<I::Note>>>,
    mut report: impl FnMut(Topic),
) -> Event<I::Note> {
    let mut topics = TopicFilter::default();
    let mut found = |topic| {
        topics.insert(topic);
        report(topic);
    };
    Topic::of_key(&record.key).for_each(&mut found);
    for version in previous
        .iter()
        .chain([&record])
        .filter(|version| !version.is_tombstone())
    {
        indexes.topics(version, &mut found);
    }
    Event {
        revision: record.mod_revision,
        record,
        previous,
        topics,
    }
}
