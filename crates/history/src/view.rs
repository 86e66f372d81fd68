//! An immutable picture of a history: its head, its window, and every state between them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::search::Blocks;
use crate::{
    Event, Forgotten, HistoryId, Indexes, Iter, KeyRange, LastChanges, Revision, Snapshot, Topic,
    Tree,
};

/// Past states kept for readers that come back page after page.
const REWOUND_KEPT: usize = 64;

/// The events that were asked for have left the window, or belong to a replaced history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the history starts after revision {floor}")]
pub struct TooOld {
    /// The oldest revision that a reader can still start from.
    pub floor: Revision,
}

/// Why there is no snapshot at a revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreachable {
    /// It is before the window.
    #[error(transparent)]
    TooOld(#[from] TooOld),
    /// It is after the head.
    #[error("the revision has not been reached")]
    Future,
}

/// A history as it stood after some whole revision. Holding one keeps its whole window in memory,
/// so a slow reader keeps a [`Snapshot`] or a [`crate::Cursor`] instead.
pub struct View<I: Indexes = ()> {
    /// The line of revisions that this belongs to.
    pub identity: HistoryId,
    /// The newest state.
    pub head: Snapshot<I::Note>,
    /// Whether there is a state at all. If not, `head` is empty but for its revision, and only the
    /// window says anything.
    pub has_state: bool,
    /// Derived from `head`.
    pub indexes: I,
    /// The window holds every event after this revision.
    pub floor: Revision,
    /// etcd's compaction revision, for the front end to enforce. It does not move `floor`.
    pub compacted: Revision,
    /// Whether events up to `floor` may return: see [`crate::History::make_room_for_replacement`].
    pub awaits_replacement: bool,
    /// The memory that the window adds to the live data.
    pub window_bytes: usize,
    /// In revision order, and within a revision in the order of the changes.
    pub(crate) window: Tree<Event<I::Note>>,
    /// The serial number of the window's first event. The events after it count up from there.
    pub(crate) first_serial: i64,
    pub(crate) blocks: Arc<Blocks>,
    /// States within the window, in revision order, which bound the cost of rewinding.
    pub(crate) checkpoints: Tree<Snapshot<I::Note>>,
    /// See [`crate::History::keep_track_of_forgotten`].
    pub(crate) forgotten: Option<Arc<Mutex<Forgotten>>>,
    /// See [`crate::History::keep_track_of_deletions`].
    pub(crate) deletions: Option<Arc<Mutex<LastChanges>>>,
    /// Shared by all views of one history.
    pub(crate) rewound: Arc<Mutex<VecDeque<Snapshot<I::Note>>>>,
}

/// See [`View::origin`].
pub struct Origin<N>(Weak<Mutex<VecDeque<Snapshot<N>>>>);

impl<N> PartialEq for Origin<N> {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

impl<I: Indexes> Clone for View<I> {
    fn clone(&self) -> Self {
        Self {
            head: self.head.clone(),
            indexes: self.indexes.clone(),
            window: self.window.clone(),
            blocks: self.blocks.clone(),
            checkpoints: self.checkpoints.clone(),
            forgotten: self.forgotten.clone(),
            deletions: self.deletions.clone(),
            rewound: self.rewound.clone(),
            ..*self
        }
    }
}

impl<I: Indexes> View<I> {
    /// The revision of the head.
    pub fn revision(&self) -> Revision {
        self.head.revision
    }

    /// Equal for two views unless the history's contents were replaced between them.
    pub fn origin(&self) -> Origin<I::Note> {
        Origin(Arc::downgrade(&self.rewound))
    }

    /// The deletions that have left the window, by key and directory. It may have later ones too.
    pub fn trimmed_deletions(&self) -> Option<LastChanges> {
        Some(self.deletions.as_ref()?.lock().clone())
    }

    /// [`Forgotten::last_in`] for the events that have left the window.
    pub fn last_forgotten_in(&self, keys: &KeyRange) -> Revision {
        (self.forgotten.as_ref()).map_or(self.floor, |it| it.lock().last_in(keys).min(self.floor))
    }

    /// Whether the events that have left the window are known to include none in `keys` after
    /// `revision`, and at most one in it.
    pub fn was_quiet_in(&self, keys: &KeyRange, revision: Revision) -> bool {
        let is_quiet = self.forgotten.as_ref().is_some_and(|forgotten| {
            let forgotten = forgotten.lock();
            forgotten.last_in(keys) <= revision && forgotten.last_split_in(keys) < revision
        });
        // Of one key only the deletions are noted. Its version at the floor tells of its last write.
        let was_unwritten = |key: &[u8]| {
            let mut events = self.events_on(Topic::of_name(key), self.floor, self.revision());
            let at_floor = match events.find(|event| *event.record.key == *key) {
                Some(first) => first.previous.as_ref(),
                None if self.has_state => self.head.get(key),
                None => return false,
            };
            at_floor.is_none_or(|version| version.mod_revision <= revision)
        };
        is_quiet && keys.single_key().is_none_or(was_unwritten)
    }

    /// The window's events with revisions above `after` and up to `through`.
    pub fn events(&self, after: Revision, through: Revision) -> Iter<'_, Event<I::Note>> {
        self.window.slice(self.positions(after, through))
    }

    /// Those of [`View::events`] that may be on `topic`. It costs little for the others.
    pub fn events_on(
        &self,
        topic: Topic,
        after: Revision,
        through: Revision,
    ) -> impl Iterator<Item = &Event<I::Note>> {
        let positions = self.positions(after, through);
        self.search([topic; 2], positions).map(|(_, event)| event)
    }

    /// The same for several topics. An event on two of them comes once.
    pub fn events_on_any(
        &self,
        topics: &[Topic],
        after: Revision,
        through: Revision,
    ) -> impl Iterator<Item = &Event<I::Note>> {
        let positions = self.positions(after, through);
        let found = topics
            .iter()
            .flat_map(|&topic| self.search([topic; 2], positions.clone()));
        BTreeMap::from_iter(found).into_values()
    }

    fn positions(&self, after: Revision, through: Revision) -> std::ops::Range<usize> {
        match after < through {
            true => self.end_of(after)..self.end_of(through),
            false => 0..0,
        }
    }

    /// The position in the window that follows the events up to `revision`.
    pub(crate) fn end_of(&self, revision: Revision) -> usize {
        match revision >= self.revision() {
            true => self.window.len(),
            false => self
                .window
                .partition_point(|event| event.revision <= revision),
        }
    }

    /// The lowest floor at which the window would hold at most `max_bytes`.
    pub fn floor_to_fit(&self, max_bytes: usize) -> Revision {
        let mut bytes = self.window_bytes;
        let dropped = self.window.iter().take_while(|event| {
            let over = bytes > max_bytes;
            bytes -= event.bytes();
            over
        });
        dropped.last().map_or(self.floor, |event| event.revision)
    }

    /// The state at any revision from the floor to the head, but none from before an event that
    /// [has a stand-in](Event::has_stand_in).
    pub fn snapshot_at(&self, revision: Revision) -> Result<Snapshot<I::Note>, Unreachable> {
        if revision > self.revision() {
            return Err(Unreachable::Future);
        }
        if revision < self.floor {
            return Err(TooOld { floor: self.floor }.into());
        }
        if revision == self.revision() {
            return Ok(self.head.clone());
        }
        assert!(
            self.has_state,
            "revision {revision} was asked of a history without a state"
        );
        let mut state = self.nearest_state_from(revision);
        if state.revision > revision {
            for event in self.events(revision, state.revision).rev() {
                if event.has_stand_in() {
                    let floor = event.revision;
                    return Err(TooOld { floor }.into());
                }
                state.set(&event.record.key, event.previous.clone());
            }
            state.revision = revision;
            let mut rewound = self.rewound.lock();
            rewound.push_front(state.clone());
            rewound.truncate(REWOUND_KEPT);
        }
        Ok(state)
    }

    /// This view, with the states at `revisions` at hand for [`View::snapshot_at`]. Each is rewound from
    /// the next, so no event is undone twice, in whatever order they are then read.
    pub fn with_checkpoints_at(
        &self,
        revisions: impl IntoIterator<Item = Revision>,
    ) -> Cow<'_, Self> {
        let mut view = Cow::Borrowed(self);
        for revision in BTreeSet::from_iter(revisions).into_iter().rev() {
            match view.snapshot_at(revision) {
                Ok(state) => {
                    let checkpoints = &mut view.to_mut().checkpoints;
                    let position = checkpoints.partition_point(|it| it.revision < revision);
                    checkpoints.insert(position, state);
                }
                Err(Unreachable::Future) => {}
                Err(Unreachable::TooOld(_)) => break,
            }
        }
        view
    }

    fn nearest_state_from(&self, revision: Revision) -> Snapshot<I::Note> {
        let checkpoint = self.checkpoints.search(|state| state.revision < revision).1;
        let rewound = self.rewound.lock();
        let known = rewound
            .iter()
            .filter(|state| state.revision >= revision)
            .chain(checkpoint);
        known
            .chain([&self.head])
            .min_by_key(|state| state.revision)
            .unwrap_or(&self.head)
            .clone()
    }
}
