//! The single writer of a history.

mod mass_delete;

use std::sync::{Arc, OnceLock};

use crate::gap::Gap;
use crate::subscriptions::Hub;
use crate::{
    Event, Forgotten, HistoryId, Indexes, Key, LastChanges, Place, Reader, Record, Revision,
    Snapshot, Topic, Tree, View,
};

/// The most events that rewinding to a past revision undoes. Each checkpoint keeps the tree nodes
/// that changed since the one before: about a megabyte.
const EVENTS_PER_CHECKPOINT: usize = 4096;
/// In a large tree, that many events share few nodes, and checkpoints would keep more memory than
/// the events do. So they lie at least one event apart for every this many keys.
const KEYS_PER_EVENT: usize = 128;
/// What an event adds to the next checkpoint at that spacing, if writes are scattered: a leaf of its
/// own, about half a branch, and the allocator's slack around them. With small values that is more than the event itself.
pub(crate) const CHECKPOINT_BYTES_PER_EVENT: usize = 512;

/// Applies changes, and shows them to readers at each [`History::publish`].
pub struct History<I: Indexes = ()> {
    draft: View<I>,
    /// Made for the first reader, since a cache has very many small histories without one.
    hub: OnceLock<Arc<Hub<I>>>,
    /// The topics of the events that are not published yet.
    touched: Vec<(Topic, Revision)>,
    /// The keys of those among them that have been trimmed already.
    trimmed: Vec<(Key, Revision)>,
    events_since_checkpoint: usize,
    /// Views from before a mass delete. Freeing what only they hold takes long, so another thread
    /// does it after the next publication.
    retired: Vec<View<I>>,
}

impl<I: Indexes> History<I> {
    /// Starts from one state, with an empty window. `indexes` must describe `head`.
    pub fn new(identity: HistoryId, head: Snapshot<I::Note>, indexes: I) -> Self {
        Self::starting(identity, head, true, indexes)
    }

    /// Starts after `revision` with no state, so that changes can be followed before there is one.
    pub fn without_state(identity: HistoryId, revision: Revision, indexes: I) -> Self {
        Self::starting(
            identity,
            Snapshot::from_sorted(revision, []),
            false,
            indexes,
        )
    }

    fn starting(identity: HistoryId, head: Snapshot<I::Note>, has_state: bool, indexes: I) -> Self {
        let draft = View {
            identity,
            floor: head.revision,
            compacted: Revision(0),
            awaits_replacement: false,
            head,
            has_state,
            indexes,
            window_bytes: 0,
            window: Tree::default(),
            first_serial: 0,
            blocks: Arc::default(),
            checkpoints: Tree::default(),
            forgotten: None,
            deletions: None,
            rewound: Arc::default(),
        };
        Self {
            draft,
            hub: OnceLock::new(),
            touched: Vec::new(),
            trimmed: Vec::new(),
            events_since_checkpoint: 0,
            retired: Vec::new(),
        }
    }

    /// From now on, notes which keys the trimmed events concerned, for [`View::last_forgotten_in`].
    pub fn keep_track_of_forgotten(&mut self) {
        self.draft.forgotten = Some(Arc::new(Forgotten::new(self.draft.floor).into()));
    }

    /// From now on, adds the deletions that are trimmed to `earlier`, which has those up to the floor.
    pub fn keep_track_of_deletions(&mut self, earlier: LastChanges) {
        self.draft.deletions = Some(Arc::new(earlier.into()));
    }

    /// A handle for readers. Taking the first one publishes everything so far.
    pub fn reader(&self) -> Reader<I> {
        Reader {
            hub: self.hub().clone(),
        }
    }

    fn hub(&self) -> &Arc<Hub<I>> {
        self.hub.get_or_init(|| {
            let mut first = self.draft.clone();
            first.indexes.settle();
            Arc::new(Hub::new(first))
        })
    }

    /// The writer's own view, unpublished changes included. Cloning it is O(1).
    pub fn draft(&self) -> &View<I> {
        &self.draft
    }

    /// The writer's indexes, for work that changes no answer.
    pub fn indexes_mut(&mut self) -> &mut I {
        &mut self.draft.indexes
    }

    /// Says roughly where in the head the next keys are, which saves searching for them. A wrong
    /// position costs a little time and changes no result.
    pub fn point_at(&mut self, position: Option<usize>) {
        self.point_at_expected(position);
        position.inspect(|&at| self.draft.head.warm_leaf(at));
    }

    /// The same for a key that [`History::expect_changes`] was told of.
    pub fn point_at_expected(&mut self, position: Option<usize>) {
        self.draft.head.point_at(position);
    }

    /// Makes the next changes at `places` faster, the more so the more recent the snapshot that they
    /// were found in. It changes no result.
    pub fn expect_changes(&mut self, places: &mut [Place<I::Note>]) {
        self.draft.head.expect_changes(places);
    }

    /// Applies a new version or a tombstone, and returns the version that it replaced. Its
    /// revision is either above the head, or that of the unpublished change before it.
    pub fn change(&mut self, record: Arc<Record<I::Note>>) -> Option<Arc<Record<I::Note>>> {
        assert!(
            self.draft.has_state,
            "a history without a state was changed"
        );
        self.open(record.mod_revision);
        let version = (!record.is_tombstone()).then(|| record.clone());
        let previous = self.draft.head.set(&record.key, version);
        self.push(record, previous.clone(), false);
        self.events_since_checkpoint += 1;
        previous
    }

    /// Like [`History::change`] for a history without a state, which has to be told what was replaced.
    /// `is_apart` says whether to count the event as [`Event::apart`] does.
    pub fn pass_on(
        &mut self,
        record: Arc<Record<I::Note>>,
        previous: Option<Arc<Record<I::Note>>>,
        is_apart: bool,
    ) {
        assert!(
            !self.draft.has_state,
            "a change would have missed the state"
        );
        self.open(record.mod_revision);
        self.push(record, previous, is_apart);
    }

    /// Moves the head to the revision of a change, unless the change before it did.
    fn open(&mut self, revision: Revision) {
        if self
            .touched
            .last()
            .is_some_and(|&(_, open)| open == revision)
        {
            return;
        }
        let head = self.draft.revision();
        assert!(
            revision > head,
            "a change at revision {revision} follows revision {head}"
        );
        self.advance(revision - 1);
        let keys = self.draft.head.records().len();
        if self.events_since_checkpoint >= EVENTS_PER_CHECKPOINT.max(keys / KEYS_PER_EVENT) {
            self.draft.checkpoints.push(self.draft.head.clone());
            self.events_since_checkpoint = 0;
        }
        self.draft.head.revision = revision;
    }

    fn push(
        &mut self,
        record: Arc<Record<I::Note>>,
        previous: Option<Arc<Record<I::Note>>>,
        is_apart: bool,
    ) {
        let (view, revision) = (&mut self.draft, record.mod_revision);
        let event = Event::reporting_topics(&view.indexes, record, previous, |topic| {
            self.touched.push((topic, revision));
        });
        let event = if is_apart { event.apart() } else { event };
        if view.has_state {
            view.indexes.update(&event);
        }
        view.indexes.remember(&event);
        view.window_bytes += event.bytes();
        view.window.push(event);
    }

    /// Makes `head` the whole state, under the same window and cursors. `indexes` must describe it.
    pub fn set_state(&mut self, head: Snapshot<I::Note>, indexes: I) {
        let view = &mut self.draft;
        assert_eq!(
            head.revision,
            view.revision(),
            "the state is of another revision"
        );
        (view.head, view.indexes, view.has_state) = (head, indexes, true);
        (view.checkpoints, view.rewound) = Default::default();
    }

    /// Records that nothing else changed up to `revision`.
    pub fn advance(&mut self, revision: Revision) {
        self.draft.head.revision = self.draft.revision().max(revision);
    }

    /// Sets [`View::compacted`].
    pub fn compact(&mut self, revision: Revision) {
        self.draft.compacted = self.draft.compacted.max(revision);
    }

    /// The first revision in the window that an idle cursor has been woken for and has not read yet.
    /// Trimming it would make a reader too old that has had no turn. This visits every cursor.
    pub fn first_awaited(&self) -> Option<Revision> {
        self.hub.get()?.first_awaited()
    }

    /// The revision up to which every cursor has read its events. `None` if there is no cursor.
    pub fn read_by_all(&self) -> Option<Revision> {
        self.hub.get()?.read_by_all()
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
            let event = view.window.remove(0);
            if (self.touched.first()).is_some_and(|&(_, first)| event.revision >= first) {
                self.trimmed
                    .push((event.record.key.clone(), event.revision));
            }
            if let Some(forgotten) = &view.forgotten {
                forgotten.lock().note(&event);
            }
            if let Some(deletions) = &view.deletions
                && event.record.is_tombstone()
            {
                let mut deletions = deletions.lock();
                Topic::of_key(&event.record.key).for_each(|it| deletions.note(it, event.revision));
            }
            view.window_bytes -= event.bytes();
            view.first_serial += 1;
        }
        view.blocks.forget_before(view.first_serial);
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

    /// Trims events that the history which is about to replace this one may bring back.
    pub fn make_room_for_replacement(&mut self, through: Revision) {
        self.trim(through);
        self.draft.awaits_replacement = true;
    }

    /// Extends the window back to `floor`. `changes` are all those after it up to the present
    /// floor, oldest first, each with the version that it replaced.
    pub fn prepend(
        &mut self,
        floor: Revision,
        changes: impl IntoIterator<Item = (Arc<Record<I::Note>>, Option<Arc<Record<I::Note>>>)>,
    ) {
        let indexes = self.draft.indexes.clone();
        let event = |(record, previous)| Event::new(&indexes, record, previous);
        self.prepend_events(floor, changes.into_iter().map(event));
    }

    /// The same, for events that were built elsewhere.
    pub fn prepend_events(
        &mut self,
        floor: Revision,
        events: impl IntoIterator<Item = Event<I::Note>>,
    ) {
        let view = &mut self.draft;
        let mut lowest = floor + 1;
        for (position, event) in events.into_iter().enumerate() {
            let (revision, highest) = (event.revision, view.floor);
            assert!(
                (lowest..=highest).contains(&revision),
                "an older change at revision {revision} is outside {lowest}..={highest}"
            );
            lowest = revision;
            view.indexes.remember(&event);
            view.window_bytes += event.bytes();
            view.window.insert(position, event);
            view.first_serial -= 1;
        }
        view.floor = view.floor.min(floor);
    }

    /// Adds states from the part of the window that [`History::prepend`] added, oldest first, so
    /// that reading the past there need not undo every event since.
    pub fn prepend_checkpoints(&mut self, states: impl IntoIterator<Item = Snapshot<I::Note>>) {
        let later = self.draft.checkpoints.iter().cloned();
        self.draft.checkpoints = states.into_iter().chain(later).collect();
    }

    /// Shows readers everything so far. The last revision must be complete.
    pub fn publish(&mut self) {
        let mut touched = std::mem::take(&mut self.touched);
        let trimmed = std::mem::take(&mut self.trimmed);
        self.draft.indexes.settle();
        if let Some(hub) = self.hub.get() {
            hub.publish(self.draft.clone(), &mut touched, &trimmed);
        }
        for view in self.retired.drain(..) {
            rayon::spawn(move || drop(view));
        }
    }

    /// Publishes, and makes every cursor too old that is in a group for which `is_ended` holds.
    /// Nothing may have been changed since the last publication.
    pub fn orphan(&mut self, is_ended: impl Fn(u64) -> bool) {
        self.orphan_by_group(|group| group.is_some_and(&is_ended));
    }

    /// The same for every cursor, also those in no group.
    pub fn orphan_all(&mut self) {
        self.orphan_by_group(|_| true);
    }

    fn orphan_by_group(&mut self, is_ended: impl Fn(Option<u64>) -> bool) {
        assert!(self.touched.is_empty(), "there are unpublished changes");
        self.hub().publish_orphaning(self.draft.clone(), is_ended);
    }

    /// Takes over the contents of `other`, which was built aside, and publishes them. Cursors go
    /// on if it is the same history and its window reaches back to them; the rest are too old.
    pub fn replace(&mut self, other: Self) {
        let is_continued = other.draft.identity == self.draft.identity
            && other.draft.revision() >= self.hub().view.load().revision();
        self.take_over(other, is_continued, None);
    }

    /// The same, if `other` is known to come from the published state. Cursors on keys then also go on
    /// if nothing has happened to those before its window.
    pub fn catch_up(&mut self, other: Self) {
        let hub = Some(self.hub()).filter(|it| it.subscribers() > 0);
        let gap = hub.and_then(|it| Gap::before(&other.draft, it.view.load().revision()));
        self.take_over(other, true, gap);
    }

    /// Like [`History::replace`], but every cursor is too old.
    pub fn restart(&mut self, other: Self) {
        self.take_over(other, false, None);
    }

    fn take_over(&mut self, other: Self, is_continued: bool, gap: Option<Gap>) {
        self.touched.clear();
        self.trimmed.clear();
        self.events_since_checkpoint = other.events_since_checkpoint;
        self.draft = other.draft;
        self.draft.indexes.settle();
        self.hub()
            .publish_replacement(self.draft.clone(), is_continued, gap);
    }
}
