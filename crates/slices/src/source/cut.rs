//! A slice's state and past at one revision, and the pieces in which they leave.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use crate::{Change, Piece, Refusal, Slice, SliceId};
use tidemark_history::{
    Event, Indexes, KeyRange, Origin, Record, Revision, Snapshot, Topic, Tree, View,
};
use tidemark_kube::Collection;
use tidemark_kv::block::Entry;

use super::index::Placed;

/// Looking at a record or an event costs about as much as sending this many bytes.
const LOOK_BYTES: usize = 64;

/// A join as its source has just accepted it.
pub struct Cut<I: Indexes> {
    /// The join's.
    pub id: SliceId,
    pub(super) slice: Arc<Slice>,
    pub(super) wants_state: bool,
    /// The past begins after this. It is the position itself if none was asked for.
    pub(super) after: Revision,
    pub(super) max_bytes: usize,
    /// How many events were looked at to find its past.
    pub(super) searched: usize,
    /// Forgotten revisions that are known to have held at most one event of the slice.
    pub(super) unsplit: RangeInclusive<Revision>,
    pub(super) found: Found<I>,
    pub(super) earlier: Option<EarlierPast<I>>,
}

/// The start of a slice's past, which a cache has fetched from its upstream.
pub struct EarlierPast<I: Indexes> {
    /// It holds the slice alone, and its floor is at or below `after`.
    pub view: Arc<View<I>>,
    /// The join's.
    pub after: Revision,
    /// The events up to here are upstream's own, and the cache's window has the later ones.
    pub through: Revision,
    /// That of the window which continues it.
    pub origin: Origin<I::Note>,
    /// Whether the view's floor is known to hold at most one event of the slice.
    pub is_floor_resume_point: bool,
}

/// Where a slice's state and past are. A past comes with the revision after which it is complete.
pub enum Found<I: Indexes> {
    Range {
        view: Arc<View<I>>,
        /// Where a single key is in the view's state, once [`Cut::locate_keys`] has found that.
        located: Option<Range<usize>>,
        /// No events up to here are served.
        floor: Revision,
        /// See [`tidemark_history::Forgotten::last_in`].
        forgotten: Revision,
        /// The source has seen every event after this, and so knows that they are of this history.
        known_from: Revision,
    },
    /// The owner's records, and the unreadable ones.
    Owner([Option<Snapshot<I::Note>>; 2], Past<I::Note>, Revision),
    Shard(Placed<I::Note>, Arc<Collection>, Past<I::Note>, Revision),
}

type Past<N> = Vec<Event<N>>;

/// What is to be sent of a slice.
pub struct Outgoing<N> {
    /// The join's.
    pub id: SliceId,
    /// Nothing has happened to the slice after this revision except its past.
    pub quiet_from: Revision,
    /// Whether that revision is known to hold at most one event of the slice.
    pub is_resume_point: bool,
    /// Whether `records` lie side by side in the history, so that other streams may cut alike.
    pub is_range: bool,
    records: Tree<Arc<Record<N>>>,
    past: Past<N>,
    unsent: Extent,
}

/// Some consecutive records of a slice's state, and events of its past.
pub struct Extent {
    records: Range<usize>,
    past: Range<usize>,
}

impl<I: Indexes> Cut<I> {
    /// Roughly what it costs, as bytes to send, as far as that is known without work.
    pub fn known_bytes(&self) -> usize {
        let state = match &self.found {
            Found::Owner(states, ..) if self.wants_state => {
                states.iter().flatten().map(Snapshot::bytes).sum()
            }
            Found::Shard(placed, ..) if self.wants_state => placed.len() * LOOK_BYTES,
            _ => 0,
        };
        state + self.searched * LOOK_BYTES
    }

    /// Searches for the single keys among `cuts` together, so that their waits for memory overlap. One
    /// by one, that is half of their work. All must have been cut at one position.
    pub fn locate_keys<'a>(cuts: impl Iterator<Item = &'a mut Self>) {
        let single = cuts.filter_map(|cut| match &mut cut.found {
            Found::Range { view, located, .. } => {
                Some((cut.slice.keys.single_key()?, &*view, located))
            }
            _ => None,
        });
        let mut single = Vec::from_iter(single);
        let Some(&(_, view, _)) = single.first() else {
            return;
        };
        let keys = Vec::from_iter(single.iter().map(|(key, ..)| *key));
        let positions = view.head.locate_each(keys);
        for ((key, its_view, located), at) in single.iter_mut().zip(positions) {
            assert!(Arc::ptr_eq(view, its_view), "cuts of two positions");
            let exists = (view.head.records().get(at)).is_some_and(|it| *it.key == **key);
            **located = Some(at..at + usize::from(exists));
        }
    }

    /// Finds its records and events, and checks that they are all there and not too many.
    pub fn gather(self) -> Result<Outgoing<I::Note>, Refusal> {
        let (keys, is_range) = (&self.slice.keys, self.slice.filter.is_none());
        let mut room = Room(self.max_bytes);
        let everything = |records: Tree<_>| (0..records.len(), records);
        let ((positions, records), mut past, mut quiet_from) = match self.found {
            Found::Range {
                view,
                located,
                floor,
                forgotten,
                known_from,
            } => {
                let positions = located.unwrap_or_else(|| view.head.positions(keys));
                let version = (keys.single_key())
                    .and_then(|_| view.head.records().slice(positions.clone()).next());
                let known = (floor, forgotten, known_from);
                let (past, quiet_from) = past_in(&view, keys, version, self.after, known, room)?;
                ((positions, view.head.records().clone()), past, quiet_from)
            }
            Found::Owner(_, past, quiet_from) | Found::Shard(_, _, past, quiet_from)
                if !self.wants_state || quiet_from > self.after =>
            {
                (everything(Tree::default()), past, quiet_from)
            }
            Found::Owner([Some(own), None], past, quiet_from) => (
                (own.positions(keys), own.records().clone()),
                past,
                quiet_from,
            ),
            Found::Owner(states, past, quiet_from) => {
                let both = states.iter().flatten().flat_map(|state| state.range(keys));
                let mut records = room.collect(both.cloned())?;
                records.sort_by(|first, second| first.key.cmp(&second.key));
                (everything(Tree::from_iter(records)), past, quiet_from)
            }
            Found::Shard(placed, collection, past, quiet_from) => {
                let part = &self.slice.filter.as_ref().expect("it is a shard").part;
                let in_shard = (placed.range(keys))
                    .filter(|(record, place)| place.is_in(part, &collection, &record.key));
                let records = room.collect(in_shard.map(|(it, _)| it.clone()))?;
                (everything(Tree::from_iter(records)), past, quiet_from)
            }
        };
        if quiet_from > self.after {
            return Err(Refusal::TooOld(quiet_from));
        }
        let mut is_resume_point = self.unsplit.contains(&quiet_from);
        if let Some(earlier) = &self.earlier {
            let (view, after) = (&earlier.view, earlier.after);
            past.splice(..0, view.events(after, earlier.through).cloned());
            (quiet_from, is_resume_point) = match view.events(view.floor, after).len() {
                0 => (view.floor, earlier.is_floor_resume_point),
                _ => (after, false),
            };
        }
        let positions = if self.wants_state { positions } else { 0..0 };
        let versions = past.iter().flat_map(Event::versions);
        (records.slice(positions.clone()).chain(versions)).try_for_each(|it| room.take(it))?;
        Ok(Outgoing {
            id: self.id,
            quiet_from,
            is_resume_point,
            is_range,
            unsent: Extent {
                records: positions,
                past: 0..past.len(),
            },
            records,
            past,
        })
    }
}

/// The bytes that a slice may yet hold.
#[derive(Clone, Copy)]
struct Room(usize);

impl Room {
    fn take<N>(&mut self, record: &Record<N>) -> Result<(), Refusal> {
        self.0 = (self.0.checked_sub(record.bytes())).ok_or(Refusal::TooLarge)?;
        Ok(())
    }

    /// Stops as soon as there are too many.
    fn collect<N>(
        mut self,
        records: impl Iterator<Item = Arc<Record<N>>>,
    ) -> Result<Vec<Arc<Record<N>>>, Refusal> {
        records.map(|it| self.take(&it).map(|()| it)).collect()
    }
}

/// The events in `keys` after `after`, and a revision after which there are no others. `version` is
/// that of a single key that exists.
fn past_in<'a, I: Indexes>(
    view: &'a View<I>,
    keys: &KeyRange,
    mut version: Option<&'a Arc<Record<I::Note>>>,
    after: Revision,
    (floor, forgotten, known_from): (Revision, Revision, Revision),
    mut room: Room,
) -> Result<(Past<I::Note>, Revision), Refusal> {
    let (topic, is_one_key) = (Topic::of_range(keys), keys.single_key().is_some());
    if !is_one_key && forgotten > after {
        return Err(Refusal::TooOld(forgotten));
    }
    // It goes back in runs of revisions, each gathered newest first. A key's version says when it
    // was written, so only the times at which a key did not exist have to be searched.
    let (mut past, mut through, start) = (Past::new(), view.revision(), after.max(floor));
    loop {
        let from = match version {
            Some(version) => {
                through = version.mod_revision;
                through - 1
            }
            None => start,
        };
        if through <= start {
            break;
        }
        let (run, mut first) = (past.len(), None);
        for event in view.events_on(topic, from, through) {
            if keys.contains(&event.record.key) {
                room.take(&event.record)?;
                past.push(event.clone());
                first = first.or(Some(event));
            }
        }
        past[run..].reverse();
        version = first.and_then(|first| first.previous.as_ref().filter(|_| is_one_key));
        if from == start {
            break;
        }
        through = from;
    }
    past.reverse();
    let quiet_from = match version {
        // A restore or an import keeps the revisions of the keys, although the history that it
        // replaced may have changed them since.
        Some(version) => version.mod_revision.max(known_from),
        None if after <= floor => forgotten,
        None => after,
    };
    Ok((past, quiet_from))
}

impl<N> Outgoing<N> {
    /// The most memory that it keeps beside the history.
    pub fn own_bytes(&self) -> usize {
        let picked = if self.is_range { 0 } else { self.records.len() };
        picked * size_of::<Arc<Record<N>>>() + size_of_val(&self.past[..])
    }

    /// Whether all of it has been taken.
    pub fn is_sent(&self) -> bool {
        self.unsent.records.is_empty() && self.unsent.past.is_empty()
    }

    /// Takes records, and then events, until `is_enough` says so of the last version taken.
    pub fn take(&mut self, mut is_enough: impl FnMut(&Entry<'_>) -> bool) -> Extent {
        let mut ends_with = |record: &Arc<Record<N>>| is_enough(&Entry::from(&**record));
        let Extent { records, past } = &mut self.unsent;
        let last_record = self.records.slice(records.clone()).position(&mut ends_with);
        let events = match last_record {
            Some(_) => 0,
            None => (self.past[past.clone()].iter())
                .position(|event| event.versions().filter(|it| ends_with(it)).count() > 0)
                .map_or(past.len(), |last| last + 1),
        };
        let split = |unsent: &mut Range<usize>, count: usize| {
            unsent.start += count;
            unsent.start - count..unsent.start
        };
        Extent {
            records: split(records, last_record.map_or(records.len(), |last| last + 1)),
            past: split(past, events),
        }
    }

    /// The piece that holds `taken`, which must be the latest that was taken.
    pub fn piece(&self, taken: Option<Extent>) -> Piece<Entry<'_>> {
        let Extent { records, past } = taken.unwrap_or(Extent {
            records: 0..0,
            past: 0..0,
        });
        Piece {
            id: self.id,
            state: (self.records.slice(records).map(|it| Entry::from(&**it))).collect(),
            past: self.past[past].iter().map(|it| change(it, true)).collect(),
            is_last: self.is_sent(),
        }
    }
}

/// An event as it is sent.
pub fn change<N>(event: &Event<N>, with_previous: bool) -> Change<Entry<'_>> {
    let previous = event.previous.as_deref().filter(|_| with_previous);
    Change {
        record: Entry::from(&*event.record),
        previous: previous.map(Entry::from),
    }
}
