//! What all slice streams of a process share: one position in the history, the indexes there, and
//! who follows what. It touches no socket and no clock.

mod audience;
mod cut;
mod index;
mod mailbox;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock, OnceLock};

use crate::{Filter, Join, Part, Refusal, State};
use tidemark_history::{Event, Forgotten, Indexes, KeyRange, Revision, View};
use tidemark_kube::{Catalog, Collection, Decoded, MAX_OWNED_KINDS};
use tidemark_kv::block::TARGET_BYTES;
use tokio::task::coop::consume_budget;

use self::audience::Audience;
pub use self::audience::{StreamId, Subscriber};
use self::cut::Found;
pub use self::cut::{Cut, EarlierPast, Extent, Outgoing, change};
use self::index::{Index, Noted};
pub use self::mailbox::{Delivery, Ended, Mailbox};

/// Events are handed to the streams in runs of at most this many, or about a block's bytes.
const EVENTS_PER_RUN: usize = 1024;
/// A smaller delivery is cheaper to compress again than to send as a message of its own.
const MIN_SHARED_BYTES: usize = 16 << 10;
/// Each index decodes every write to its keys.
const MAX_INDEXES_OF_KEY: usize = MAX_OWNED_KINDS;
/// Any other write costs it only a comparison, so there is room for many tenants.
const MAX_INDEXES: usize = 16 * MAX_OWNED_KINDS;

/// What a history knows about its values, so that a source need not decode them again.
pub trait Cataloged: Indexes {
    /// The collections that it knows without being told by a holder of slices.
    fn catalog(&self) -> Arc<Catalog>;

    /// What was decoded of a value under that catalog, if the history keeps it.
    fn decoded(note: &Self::Note) -> Option<&Decoded>;
}

/// A member of the store decodes nothing, and knows only the built-in kinds.
impl Cataloged for () {
    fn catalog(&self) -> Arc<Catalog> {
        static BUILT_IN: LazyLock<Arc<Catalog>> = LazyLock::new(|| {
            Arc::new(Catalog::new("/registry/", "").expect("the built-in kinds are valid"))
        });
        BUILT_IN.clone()
    }

    fn decoded((): &()) -> Option<&Decoded> {
        None
    }
}

/// Cuts slices for all the streams of one process, and routes their events.
pub struct Source<I: Indexes> {
    /// Every stream's mailbox, and every index, is complete up to its revision.
    view: Arc<View<I>>,
    /// No past is served from before this. The window may reach further back.
    floor: Revision,
    forgotten: Forgotten,
    indexes: Vec<Index<I::Note>>,
    audience: Audience,
    streams: BTreeMap<StreamId, Stream<I::Note>>,
}

struct Stream<N> {
    mailbox: Arc<Mailbox<N>>,
    /// The positions of its events in the present run, and whether each brings its previous version.
    picks: Vec<(usize, bool)>,
}

impl<I: Cataloged> Source<I> {
    /// It stands at `view`, and serves no past from before `floor`.
    pub fn new(view: Arc<View<I>>, floor: Revision) -> Self {
        Self {
            view,
            floor,
            forgotten: Forgotten::new(floor),
            indexes: Vec::new(),
            audience: Audience::default(),
            streams: BTreeMap::new(),
        }
    }

    /// The view that it has advanced to.
    pub fn view(&self) -> &Arc<View<I>> {
        &self.view
    }

    /// No past is served from before this.
    pub fn floor(&self) -> Revision {
        self.floor
    }

    /// How many streams are open.
    pub fn streams(&self) -> usize {
        self.streams.len()
    }

    /// The keys of the index with this definition, if there is one.
    pub fn indexed(&self, definition: &str) -> Option<&KeyRange> {
        let index = self.indexes.iter().find(|it| *it.definition == *definition);
        index.map(|index| &index.keys)
    }

    /// Indexes every collection of its own catalog that has an owner, on all cores. The source must be
    /// new. Only the events from before it are left for [`Source::build_further`].
    pub fn index_own_collections(&mut self) {
        for collection in self.view.indexes.catalog().collections() {
            if collection.has_owner_in_value() {
                self.index(collection.clone(), I::decoded);
            }
        }
        for index in &mut self.indexes {
            index.read_all_records(&self.view.head);
        }
    }

    /// Begins to index a collection of its own catalog, or else one that only the holder knows. Such
    /// an index costs something for every write to its keys, so the holder needs `may_define`.
    pub fn index_defined(
        &mut self,
        definition: &str,
        may_define: bool,
        check_keys: impl FnOnce(&KeyRange) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let catalog = self.view.indexes.catalog();
        let mut owned = (catalog.collections().iter()).filter(|it| it.has_owner_in_value());
        let (collection, noted): (_, Noted<_>) =
            match owned.find(|it| *it.owner_definition() == *definition) {
                Some(own) => (own.clone(), I::decoded),
                None if may_define => {
                    let described = Collection::with_owner_definition(definition);
                    (described.ok_or(Refusal::NotHere)?.into(), |_| None)
                }
                None => return Err(Refusal::NotHere),
            };
        check_keys(&KeyRange::prefix(collection.prefix.as_bytes()))?;
        self.index(collection, noted);
        Ok(())
    }

    /// Begins to index `collection`, in place of one that no slice needs if there are too many.
    fn index(&mut self, collection: Arc<Collection>, noted: Noted<I::Note>) {
        // Somebody waits for one that is still being built. Two that took each other's place would
        // never be finished.
        let is_unused =
            |it: &Index<_>| it.is_built(self.floor) && !self.audience.filters(&it.collection);
        let keys = KeyRange::prefix(collection.prefix.as_bytes());
        let overlaps = |it: &Index<_>| it.keys.overlaps(&keys);
        let is_crowded =
            self.indexes.iter().filter(|it| overlaps(it)).count() >= MAX_INDEXES_OF_KEY;
        if self.indexes.len() >= MAX_OWNED_KINDS {
            let makes_room = |it: &Index<_>| is_unused(it) && (!is_crowded || overlaps(it));
            match self.indexes.iter().rposition(makes_room) {
                Some(latest) => drop(self.indexes.remove(latest)),
                None if is_crowded || self.indexes.len() == MAX_INDEXES => return,
                None => {}
            }
        }
        let index = Index::new(collection, noted, self.view.revision());
        self.indexes.push(index);
    }

    /// Takes a short step in building the indexes. Returns whether there was one to take.
    pub fn build_further(&mut self) -> bool {
        let mut indexes = self.indexes.iter_mut();
        let unfinished = indexes.find(|index| !index.is_built(self.floor));
        unfinished
            .map(|index| index.build_further(&self.view, self.floor))
            .is_some()
    }

    /// Whether [`Source::advance`] can get to `view`.
    pub fn leads_to(&self, view: &View<I>) -> bool {
        view.origin() == self.view.origin() && view.floor <= self.view.revision()
    }

    /// Hands every event up to `view` to the indexes and the streams. It must not be cancelled.
    pub async fn advance(&mut self, view: Arc<View<I>>, floor: Revision) {
        let mut events = view
            .events(self.view.revision(), view.revision())
            .peekable();
        loop {
            let (mut run, mut bytes) = (Vec::new(), 0);
            while let Some(event) =
                events.next_if(|_| run.len() < EVENTS_PER_RUN && bytes < TARGET_BYTES)
            {
                bytes += event.versions().map(|it| it.bytes()).sum::<usize>();
                self.route(event, run.len());
                run.push(event);
            }
            let next = events.peek().map(|next| next.revision);
            self.deliver(&run, next.map_or(view.revision(), |next| next - 1));
            if next.is_none() {
                break;
            }
            // The streams that this has woken may be waiting for this very thread.
            tokio::task::yield_now().await;
        }
        // The old view still has the events that are leaving, except those that have only just come.
        let position = self.view.revision();
        let leaving = self.view.events(self.floor, floor);
        for event in leaving.chain(view.events(position, floor)) {
            self.forgotten.note(event);
            consume_budget().await;
        }
        for index in &mut self.indexes {
            index.forget_through(floor);
        }
        for stream in self.streams.values() {
            stream.mailbox.note_floor(view.floor);
        }
        (self.view, self.floor) = (view.clone(), floor);
    }

    fn route(&mut self, event: &Event<I::Note>, position: usize) {
        let indexes = self.indexes.iter_mut();
        let indexes = indexes.filter(|index| index.keys.contains(&event.record.key));
        let placed = Vec::from_iter(indexes.map(|index| {
            let places = index.apply(event);
            (&*index.collection, places)
        }));
        if self.streams.is_empty() {
            return;
        }
        self.audience.of(event, &placed, |stream, may_lack| {
            // A stream that has closed leaves its slices a few at a time.
            let Some(Stream { picks, .. }) = self.streams.get_mut(&stream) else {
                return;
            };
            match picks.last_mut() {
                Some((last, with_previous)) if *last == position => *with_previous |= may_lack,
                _ => picks.push((position, may_lack)),
            }
        });
    }

    fn deliver(&mut self, run: &[&Event<I::Note>], through: Revision) {
        let mut alike = HashMap::<&[(usize, bool)], (usize, Option<Arc<Delivery<_>>>)>::new();
        for stream in self.streams.values().filter(|it| !it.picks.is_empty()) {
            alike.entry(&stream.picks).or_default().0 += 1;
        }
        for Stream { mailbox, picks } in self.streams.values() {
            let delivery = alike.get_mut(&picks[..]).map(|(streams, delivery)| {
                let events = picks.iter().map(|&(at, with)| (run[at].clone(), with));
                let new = || Arc::new(delivery_of(events.collect(), through, *streams));
                delivery.get_or_insert_with(new).clone()
            });
            mailbox.deliver(delivery, through);
        }
        self.streams.values_mut().for_each(|it| it.picks.clear());
    }

    /// Adds a stream at the present position.
    pub fn open(&mut self, stream: StreamId) -> Arc<Mailbox<I::Note>> {
        let mailbox = Arc::new(Mailbox::new(self.view.revision()));
        let (shared, picks) = (mailbox.clone(), Vec::new());
        self.streams.insert(stream, Stream { mailbox, picks });
        shared
    }

    /// Whether `stream` was opened on this source, and not on one that it has replaced.
    pub fn has(&self, stream: StreamId) -> bool {
        self.streams.contains_key(&stream)
    }

    /// Delivers nothing more to `stream`. Its slices must still be left.
    pub fn close(&mut self, stream: StreamId) {
        self.streams.remove(&stream);
    }

    /// Cuts a slice at the present position, and delivers its later events to `stream`. Whatever
    /// takes long is left to the cut, since the source cannot advance meanwhile.
    pub fn join(&self, stream: StreamId, join: Join) -> Result<(Subscriber, Cut<I>), Refusal> {
        // The events that the member has dropped return with its snapshot, but a holder remembers "too old".
        if self.view.awaits_replacement {
            return Err(Refusal::NotYet);
        }
        let (slice, at) = (Arc::new(join.slice), self.view.revision());
        let after = join.after.unwrap_or(at).min(at);
        let (mut searched, mut last_split) = (0, self.forgotten.last_split_in(&slice.keys));
        let (collection, found) = match &slice.filter {
            Some(filter) => {
                let index = self.index_for(&slice.keys, filter, join.after)?;
                let (past, quiet_from) =
                    index.past_of(&slice, &filter.part, after, join.spares_previous);
                searched = match filter.part {
                    Part::Owner(_) => past.len(),
                    Part::Shard(_) => index.events_after(after),
                };
                last_split = index.last_split(&filter.part);
                let collection = index.collection.clone();
                let found = match &filter.part {
                    Part::Owner(name) => Found::Owner(index.states_of(name), past, quiet_from),
                    Part::Shard(_) => {
                        let placed = index.placed(self.view.head.clone());
                        Found::Shard(placed, collection.clone(), past, quiet_from)
                    }
                };
                (Some(collection), found)
            }
            None => {
                let found = Found::Range {
                    view: self.view.clone(),
                    located: None,
                    floor: self.floor,
                    forgotten: self.forgotten.last_in(&slice.keys).min(self.floor),
                    known_from: self.forgotten.known_from.min(self.floor),
                };
                (None, found)
            }
        };
        let subscriber = Subscriber {
            stream,
            slice: slice.clone(),
            collection,
            has_state: join.state != State::Unneeded,
        };
        if !self.audience.add(&subscriber) {
            return Err(Refusal::TooLarge);
        }
        let cut = Cut {
            id: join.id,
            slice,
            wants_state: join.state == State::Wanted,
            after,
            max_bytes: join.max_bytes,
            searched,
            unsplit: last_split + 1..=self.floor,
            found,
            earlier: None,
        };
        Ok((subscriber, cut))
    }

    /// The same, for a join whose past begins with `earlier`.
    pub fn join_after(
        &self,
        stream: StreamId,
        mut join: Join,
        earlier: EarlierPast<I>,
    ) -> Result<(Subscriber, Cut<I>), Refusal> {
        if earlier.through > self.view.revision() || earlier.origin != self.view.origin() {
            return Err(Refusal::NotYet);
        }
        join.after = Some(earlier.through);
        let (subscriber, mut cut) = self.join(stream, join)?;
        cut.earlier = Some(earlier);
        Ok((subscriber, cut))
    }

    fn index_for(
        &self,
        keys: &KeyRange,
        filter: &Filter,
        after: Option<Revision>,
    ) -> Result<&Index<I::Note>, Refusal> {
        let is_for = |it: &&Index<_>| *it.definition == *filter.definition && it.keys.covers(keys);
        let is_unowned = matches!(&filter.part, Part::Owner(name) if name.is_empty());
        match self.indexes.iter().find(is_for) {
            Some(_) if !self.view.has_state => Err(Refusal::NotYet),
            Some(index) if !is_unowned && index.can_cut(after, self.floor) => Ok(index),
            Some(_) if !is_unowned => Err(Refusal::NotYet),
            _ => Err(Refusal::NotHere),
        }
    }

    /// Delivers no more of this slice.
    pub fn leave(&self, subscriber: &Subscriber) {
        self.audience.remove(subscriber);
    }
}

impl<I: Indexes> Drop for Source<I> {
    fn drop(&mut self) {
        for stream in self.streams.values() {
            stream.mailbox.end(Ended::Restarted);
        }
    }
}

fn delivery_of<N>(events: Vec<(Event<N>, bool)>, through: Revision, streams: usize) -> Delivery<N> {
    let sent =
        (events.iter()).flat_map(|(event, with)| event.versions().take(1 + usize::from(*with)));
    let bytes = sent.map(|version| version.bytes()).sum();
    Delivery {
        frame: (streams > 1 && bytes >= MIN_SHARED_BYTES).then(OnceLock::new),
        events,
        through,
        bytes,
    }
}
