//! Finds the streams that an event is for, at a cost that does not grow with the other streams.
//!
//! Streams add and remove their slices side by side. Events are looked up while none does, with no lock.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use crate::{Part, Slice};
use foldhash::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_history::{Event, Topic};
use tidemark_kube::Collection;

use super::index::{Place, Places, UNREADABLE, group_of};

/// Every event on a topic is tested against each of its slices, so one stream may have only so many
/// there. Only shards and ranges that are no whole directory share a topic.
const MAX_SLICES_ON_A_TOPIC: usize = 256;

/// So many that streams seldom meet at one, and that growing one takes well under a millisecond.
const TABLES: usize = 256;

/// Names a stream within its source.
pub type StreamId = u64;

/// One joined slice.
#[derive(Clone)]
pub struct Subscriber {
    pub(super) stream: StreamId,
    /// What it follows.
    pub slice: Arc<Slice>,
    /// The collection of its filter.
    pub(super) collection: Option<Arc<Collection>>,
    pub(super) has_state: bool,
}

/// Most topics are one key or one owner, which one slice follows.
type Table = HashMap<Topic, SmallVec<[Subscriber; 1]>>;

pub struct Audience {
    by_topic: Box<[Mutex<Table>; TABLES]>,
    /// For each collection, by its id, how many filtered slices of it each stream has.
    filtering: Mutex<HashMap<u64, HashMap<StreamId, usize>>>,
}

impl Default for Audience {
    fn default() -> Self {
        Self {
            by_topic: Box::new(std::array::from_fn(|_| Mutex::default())),
            filtering: Mutex::default(),
        }
    }
}

fn table_of(topic: Topic) -> usize {
    topic.0 as usize % TABLES
}

impl Subscriber {
    fn topic(&self) -> Topic {
        let part = self.slice.filter.as_ref().map(|filter| &filter.part);
        match (part, &self.collection) {
            (Some(Part::Owner(name)), Some(collection)) => group_of(collection, name),
            _ => Topic::of_range(&self.slice.keys),
        }
    }

    /// Whether an event's new version is in the slice, and whether the one that it replaced is. For
    /// a slice without a filter, a version that does not exist counts too.
    fn holds(&self, key: &[u8], placed: &[(&Collection, Places)]) -> [bool; 2] {
        let passes = match (&self.slice.filter, &self.collection) {
            (Some(filter), Some(own)) => {
                let places = placed
                    .iter()
                    .find(|(collection, _)| collection.id == own.id);
                let passes = |place: Place| place.is_in(&filter.part, own, key);
                places.map_or([false; 2], |(_, it)| it.map(|it| it.is_some_and(passes)))
            }
            _ => [true; 2],
        };
        passes.map(|passes| passes && self.slice.keys.contains(key))
    }
}

impl Audience {
    /// Adds a subscriber, unless its stream has too many like it.
    pub fn add(&self, subscriber: &Subscriber) -> bool {
        let topic = subscriber.topic();
        let mut table = self.by_topic[table_of(topic)].lock();
        let on_topic = table.entry(topic).or_default();
        let mut own = on_topic.iter().filter(|it| it.stream == subscriber.stream);
        if own.nth(MAX_SLICES_ON_A_TOPIC - 1).is_some() {
            return false;
        }
        on_topic.push(subscriber.clone());
        drop(table);
        if let Some(collection) = &subscriber.collection {
            let mut filtering = self.filtering.lock();
            let streams = filtering.entry(collection.id.0).or_default();
            *streams.entry(subscriber.stream).or_default() += 1;
        }
        true
    }

    pub fn remove(&self, subscriber: &Subscriber) {
        let topic = subscriber.topic();
        if let Entry::Occupied(mut on_topic) = self.by_topic[table_of(topic)].lock().entry(topic) {
            (on_topic.get_mut()).retain(|other| !Arc::ptr_eq(&other.slice, &subscriber.slice));
            if on_topic.get().is_empty() {
                on_topic.remove();
            }
        }
        if let Some(collection) = &subscriber.collection
            && let Some(streams) = self.filtering.lock().get_mut(&collection.id.0)
            && let Entry::Occupied(mut count) = streams.entry(subscriber.stream)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// Whether any slice is cut by the index of `collection`.
    pub fn filters(&self, collection: &Collection) -> bool {
        let filtering = self.filtering.lock();
        let streams = filtering.get(&collection.id.0);
        streams.is_some_and(|streams| !streams.is_empty())
    }

    /// Reports a stream for each slice that `event` concerns, and whether that slice may lack the
    /// version that it replaced. `placed` has what each index of its key says of it.
    pub fn of<N>(
        &mut self,
        event: &Event<N>,
        placed: &[(&Collection, Places)],
        mut found: impl FnMut(StreamId, bool),
    ) {
        let key = &event.record.key;
        let groups = |places: Places| places.into_iter().flatten().map(|place| place.group);
        let topics = Topic::of_key(key).chain(placed.iter().flat_map(|it| groups(it.1)));
        for topic in topics {
            let table = self.by_topic[table_of(topic)].get_mut();
            for subscriber in table.get(&topic).into_iter().flatten() {
                let [is_in, was_in] = subscriber.holds(key, placed);
                if is_in || was_in {
                    found(subscriber.stream, !(was_in && subscriber.has_state));
                }
            }
        }
        for &(collection, places) in placed {
            if groups(places).any(|group| group == UNREADABLE)
                && let Some(streams) = self.filtering.get_mut().get(&collection.id.0)
            {
                streams.keys().for_each(|&stream| found(stream, true));
            }
        }
    }
}
