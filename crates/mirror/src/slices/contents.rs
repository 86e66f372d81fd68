//! One slice's small history, and what a reader holds while it reads it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use parking_lot::Mutex;
use tidemark_history::{History, Revision, ValueRef};
use tidemark_kube::Read;
use tidemark_slices::{Slice, SliceId};

use super::{Want, cut};
use crate::change::Change;
use crate::index::{Event, Index, Record, Snapshot, View};

/// What a history takes before it holds anything.
const EMPTY_BYTES: usize = 1 << 10;

/// A slice as a source has cut it.
pub struct Delivered {
    /// The state is exact here, and the past ends here.
    pub at: Revision,
    /// In key order. `None` if it was not asked for.
    pub state: Option<Vec<Arc<Record>>>,
    /// The past is every event of the slice after this revision.
    pub floor: Revision,
    /// The floor, if that is known to hold at most one event of the slice.
    pub resume_point: Option<Revision>,
    pub past: Vec<Change>,
    /// Whether an event's new version may stand in for the one that it replaced, if both have the
    /// slice's owner.
    pub spares_previous: bool,
    /// The slice, if no collection held its keys when it was asked for, so that they were not decoded.
    /// A read that outlives its collection brings that about.
    pub undeclared: Option<Arc<Slice>>,
}

/// A slice's events from some revision on, and its state if that was asked for. It catches up from
/// the mirror's window when it is read, so a write costs nothing for the slices that nobody reads.
pub struct SliceHistory {
    history: Mutex<History<Index>>,
    /// See [`Delivered::spares_previous`].
    spares_previous: bool,
    /// See [`Delivered::undeclared`].
    undeclared: Option<Arc<Slice>>,
    /// See [`Delivered::resume_point`].
    pub resume_point: Option<Revision>,
    /// Its events up to here are as the source sent them. In later ones, an object that leaves is deleted.
    pub cut_at: Revision,
    /// How much less its state took as it arrived, packed, than [`Record::bytes`] says.
    packed_away: usize,
    /// A state that has grown past this serves no further reader, so that a source judges its size again.
    max_state_bytes: usize,
    /// Its part of `total`, which it pays for as long as anybody holds it.
    bytes: AtomicUsize,
    total: Arc<AtomicUsize>,
}

/// Says that an edge's feed brings every event of one slice.
pub struct Membership {
    /// The slice's name on the stream.
    pub id: SliceId,
    /// The window lacks the slice's events up to this revision.
    pub since: Revision,
    is_lost: AtomicBool,
}

/// Keeps a slice in the table for one reader.
#[derive(Clone)]
pub struct Lease {
    /// `None` if the window has all that the reader needs.
    pub contents: Option<Arc<SliceHistory>>,
    /// `None` unless the mirror is an edge. Any other's feed brings every event.
    pub membership: Option<Arc<Membership>>,
}

impl SliceHistory {
    /// `blank` is a view with no state, of the history and the catalog that the slice belongs to.
    /// Its state may grow by `max_growth` bytes.
    pub fn new(
        blank: &View,
        delivered: Delivered,
        max_growth: usize,
        total: Arc<AtomicUsize>,
    ) -> Self {
        let (identity, at, mut index) = (blank.identity, delivered.at, blank.indexes.clone());
        let past = delivered.past.into_iter();
        let past = Vec::from_iter(past.map(|it| Event::new(&index, it.record, it.previous)));
        let saving = |record: &Arc<Record>| {
            let held = ValueRef::Value(&record.value).if_packed(|packed| packed.code.len());
            held.map_or(0, |held| record.value.len().saturating_sub(held))
        };
        let packed_away = delivered.state.iter().flatten().map(saving).sum();
        let mut history = match delivered.state {
            Some(state) => {
                state.iter().for_each(|record| index.change(None, record));
                History::new(identity, Snapshot::from_sorted(at, state), index)
            }
            None => History::without_state(identity, at, index),
        };
        history.prepend_events(delivered.floor, past.into_iter().map(Event::apart));
        let contents = Self {
            max_state_bytes: history.draft().head.bytes().saturating_add(max_growth),
            history: Mutex::new(history),
            spares_previous: delivered.spares_previous,
            undeclared: delivered.undeclared,
            resume_point: delivered.resume_point,
            cut_at: at,
            packed_away,
            bytes: 0.into(),
            total,
        };
        contents.weigh(contents.history.lock().draft());
        contents
    }

    /// Whether `window` leads on from it, and it has the events that `want` needs.
    pub fn serves(&self, window: &View, want: Want) -> bool {
        let history = self.history.lock();
        let own = history.draft();
        self.leads_on(window, own)
            && !self.is_outgrown(own)
            && (want.spares_previous || !self.spares_previous)
            && want.after.is_none_or(|after| own.floor <= after)
    }

    /// Its view as far as it has caught up.
    pub fn view(&self) -> View {
        self.history.lock().draft().clone()
    }

    /// Drops its events up to `floor`.
    pub fn trim(&self, floor: Revision) {
        let mut history = self.history.lock();
        history.trim(floor);
        self.weigh(history.draft());
    }

    /// Its view at the revision of `window` or later, unless that does not lead on from it, or makes
    /// it too large.
    fn caught_up(&self, window: &View, slice: &Slice, read: &Read) -> Option<View> {
        let mut history = self.history.lock();
        let (own, head) = (history.draft(), window.revision());
        if !self.leads_on(window, own) || self.is_outgrown(own) {
            return None;
        }
        let (after, has_state) = (own.revision(), own.has_state);
        if after < head {
            let holds = |version: &&Arc<Record>| cut::holds(slice, read, version);
            for event in window.events_on_any(&cut::topics(slice, read), after, head) {
                let (new, old) = (event.current().filter(holds), event.previous.as_ref());
                // To the slice, an object that leaves it is deleted, and one that enters is created.
                // A source may have known less of a malformed value, and put it into more slices.
                let old = match has_state {
                    true => old.filter(|old| history.draft().head.get(&old.key).is_some()),
                    false => old.filter(holds),
                };
                let gone = |old: &Arc<Record>| Record::tombstone(old.key.clone(), event.revision);
                match new.cloned().or_else(|| old.map(gone).map(Arc::new)) {
                    Some(record) if has_state => drop(history.change(record)),
                    Some(record) => history.pass_on(record, old.cloned(), true),
                    None => {}
                }
            }
            history.advance(head);
            history.publish();
            self.weigh(history.draft());
        }
        (!self.is_outgrown(history.draft())).then(|| history.draft().clone())
    }

    /// Whether `window` holds every event that comes after `own`, and would decode its keys alike.
    fn leads_on(&self, window: &View, own: &View) -> bool {
        let catalog = &window.indexes.catalog;
        window.floor <= own.revision()
            && window.indexes.era == own.indexes.era
            && (self.undeclared.as_ref())
                .is_none_or(|it| catalog.collection_of(&it.keys.start).is_none())
    }

    fn is_outgrown(&self, own: &View) -> bool {
        own.head.bytes() > self.max_state_bytes
    }

    fn weigh(&self, view: &View) {
        let bytes =
            EMPTY_BYTES + view.head.bytes().saturating_sub(self.packed_away) + view.window_bytes;
        self.total.fetch_add(bytes, Relaxed);
        (self.total).fetch_sub(self.bytes.swap(bytes, Relaxed), Relaxed);
    }
}

impl Drop for SliceHistory {
    fn drop(&mut self) {
        self.total.fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

impl Membership {
    pub fn new(id: SliceId, since: Revision) -> Self {
        let is_lost = false.into();
        Self { id, since, is_lost }
    }

    /// Call before publishing a window whose feed does not know of this slice.
    pub fn lose(&self) {
        self.is_lost.store(true, SeqCst);
    }
}

impl Lease {
    /// Whether the slice was cut at a revision that `window` has yet to reach.
    pub fn is_ahead_of(&self, window: &View) -> bool {
        (self.contents.as_ref())
            .is_some_and(|it| it.history.lock().draft().revision() > window.revision())
    }

    /// Whether the feed brings the slice's events to any window that was loaded before this call.
    pub fn is_followed(&self) -> bool {
        (self.membership.as_ref()).is_none_or(|membership| !membership.is_lost.load(SeqCst))
    }

    /// Whether `view`, which keeps this lease, begins at `revision`, and that holds at most one event.
    pub fn was_quiet_from(&self, view: &View, revision: Revision) -> bool {
        let point = self.contents.as_ref().and_then(|it| it.resume_point);
        view.floor == revision && point == Some(revision)
    }

    /// A view that is exact for `slice`, which is that of `read`, and at least as late as `window`.
    /// It keeps this lease. `None` if the window has moved on too far, or the slice has grown too much.
    pub fn view(self, window: &View, slice: &Slice, read: &Read) -> Option<Arc<View>> {
        if !self.is_followed() {
            return None;
        }
        let mut view = match &self.contents {
            Some(contents) => contents.caught_up(window, slice, read)?,
            None => {
                let mut view = window.clone();
                view.floor = view.floor.max(self.membership.as_ref()?.since);
                view
            }
        };
        view.indexes.lease = Some(self);
        Some(Arc::new(view))
    }
}
