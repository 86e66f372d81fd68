//! An index of the built-in kinds by owner, so that a starting cache can fetch one node's pods,
//! or what has happened to them lately.
//!
//! It trails the history on the threads for heavy work, and no write waits for it. Nothing else in
//! the store reads it: without it, a cache only has to wait for its whole copy.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_etcd::Found;
use tidemark_history::{Event, Key, KeyRange, Origin, Reader, Record, Revision, Topic, View};
use tidemark_kube::{Catalog, Collection, decode};
use tidemark_proto::tidemark::v1::Subset;
use tokio::sync::Mutex;
use tokio::task::coop::consume_budget;

/// Shorter than the wait before values are packed, so that few have to be unpacked for this.
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(100);
/// A new index begins this far in the past, since caches may restart together with their member.
const FIRST_REVISIONS: i64 = 65_536;
/// The index is built in steps, each from the latest view, so that it holds on to no old one.
const RECORDS_PER_STEP: usize = 4096;

pub(crate) struct Owners {
    history: Reader,
    kinds: Vec<Kind>,
    index: Mutex<Option<Index>>,
}

/// A collection whose objects name their owners.
struct Kind {
    collection: Arc<Collection>,
    definition: String,
    keys: KeyRange,
}

struct Index {
    origin: Origin<()>,
    /// Every event up to here has been applied, and then so many more.
    revision: Revision,
    later_events: usize,
    /// The keys from this one on have not been read yet, unless an event brought them.
    unread: Option<Bytes>,
    /// One for each owner, and one for the unreadable values of each kind. Two owners may share
    /// a group by chance, which is harmless because the cache tests what it is sent.
    groups: HashMap<Topic, Group>,
    /// The groups have every event of theirs after this revision.
    floor: Revision,
    /// The group of each of those events, oldest first, so that they can leave with the window.
    remembered: VecDeque<(Revision, Topic)>,
}

#[derive(Default)]
struct Group {
    records: BTreeMap<Key, Arc<Record>>,
    /// Those that put a record into this group, changed it there or took it out. Oldest first.
    events: VecDeque<Event>,
}

impl Kind {
    fn group(&self, owner: Option<&[u8]>) -> Topic {
        let kind = Topic(0).and(&self.keys.start);
        owner.map_or(kind, |owner| kind.and(owner))
    }

    /// `None` for an object without an owner, which no cache asks for.
    fn group_of(&self, record: &Record) -> Option<Topic> {
        let decoded = decode(&self.collection, &record.value.read());
        match decoded.owner(&self.collection, &record.key) {
            Some([]) => None,
            owner => Some(self.group(owner)),
        }
    }
}

impl Owners {
    pub fn new(history: Reader) -> Self {
        let catalog = Catalog::new("/registry/", "").expect("the built-in kinds are valid");
        let owned = catalog
            .collections()
            .iter()
            .filter(|it| it.has_owner_in_value());
        let kinds = owned.map(|collection| Kind {
            definition: collection.owner_definition().to_string(),
            keys: KeyRange::prefix(collection.prefix.as_bytes()),
            collection: collection.clone(),
        });
        Self {
            history,
            kinds: kinds.collect(),
            index: Mutex::default(),
        }
    }

    /// Builds the index and keeps it close to the head, until it is dropped.
    pub async fn keep_up(self: Arc<Self>) -> Infallible {
        loop {
            let mut held = self.index.lock().await;
            let (view, index) = self.catch_up(&mut held).await;
            let is_building = index.read_further(&self.kinds, &view).await;
            drop((view, held));
            if !is_building {
                tokio::time::sleep(CATCH_UP_INTERVAL).await;
            }
        }
    }

    /// For each subset, its owner's objects and all unreadable values of their kind, at the latest
    /// revision, or else their events. `None` if there are more than `most`, the definition is not ours, or the index is
    /// still being built.
    pub async fn find(&self, subsets: &[&Subset], most: usize) -> Vec<Option<Found<()>>> {
        let mut held = self.index.lock().await;
        let (view, index) = self.catch_up(&mut held).await;
        let find = |subset: &&Subset| {
            let kind = self
                .kinds
                .iter()
                .find(|kind| kind.definition == subset.owner_definition)?;
            Some(Found {
                identity: view.identity,
                revision: view.revision(),
                records: match subset.through {
                    0 => index.records_of(kind, &subset.owner, most)?,
                    _ => index.events_of(kind, subset, most)?,
                },
            })
        };
        subsets.iter().map(find).collect()
    }

    /// Brings the index to the latest view. If this is cancelled, the next call goes on from there.
    async fn catch_up<'a>(&self, held: &'a mut Option<Index>) -> (Arc<View>, &'a mut Index) {
        let view = self.history.view();
        held.take_if(|index| index.origin != view.origin() || index.revision < view.floor);
        let floor = view.floor.max(view.revision() - FIRST_REVISIONS);
        let index = held.get_or_insert_with(|| Index {
            origin: view.origin(),
            revision: floor,
            later_events: 0,
            unread: Some(Bytes::new()),
            groups: HashMap::new(),
            floor,
            remembered: VecDeque::new(),
        });
        for event in view
            .events(index.revision, view.revision())
            .skip(index.later_events)
        {
            index.later_events += 1;
            if let Some(kind) = self
                .kinds
                .iter()
                .find(|kind| kind.keys.contains(&event.record.key))
            {
                index.apply(kind, event);
                consume_budget().await;
            }
        }
        (index.revision, index.later_events) = (view.revision(), 0);
        index.forget_through(view.floor);
        (view, index)
    }
}

impl Index {
    fn records_of(&self, kind: &Kind, owner: &[u8], most: usize) -> Option<Vec<Arc<Record>>> {
        let groups = [Some(owner), None].map(|owner| self.groups.get(&kind.group(owner)));
        let count: usize = groups
            .iter()
            .flatten()
            .map(|group| group.records.len())
            .sum();
        if self.unread.is_some() || owner.is_empty() || count > most {
            return None;
        }
        let records = groups
            .into_iter()
            .flatten()
            .flat_map(|group| group.records.values());
        Some(records.cloned().collect())
    }

    /// Unreadable values are rare, so an owner's events are given only if none came among them.
    fn events_of(&self, kind: &Kind, subset: &Subset, most: usize) -> Option<Vec<Arc<Record>>> {
        let (after, through) = (Revision(subset.after), Revision(subset.through));
        let events_in = |owner| {
            let events = self
                .groups
                .get(&kind.group(owner))
                .map(|group| &group.events);
            let later = events.into_iter().flat_map(move |events| {
                events.range(events.partition_point(|event| event.revision <= after)..)
            });
            later.take_while(move |event| event.revision <= through)
        };
        let is_known = self.floor <= after && through <= self.revision && !subset.owner.is_empty();
        let is_usable = is_known
            && events_in(None).next().is_none()
            && events_in(Some(&subset.owner)).nth(most).is_none();
        is_usable.then(|| {
            events_in(Some(&subset.owner))
                .flat_map(Event::versions)
                .cloned()
                .collect()
        })
    }

    /// Returns the record's group, and whether that held its key already.
    fn insert(&mut self, kind: &Kind, record: &Arc<Record>) -> Option<(Topic, bool)> {
        let name = kind.group_of(record)?;
        let records = &mut self.groups.entry(name).or_default().records;
        Some((
            name,
            records.insert(record.key.clone(), record.clone()).is_some(),
        ))
    }

    fn apply(&mut self, kind: &Kind, event: &Event) {
        let (entered, has_stayed) = event
            .current()
            .and_then(|record| self.insert(kind, record))
            .unzip();
        // Most writes keep the owner, and then the previous version need not be decoded.
        let previous = event.previous.as_ref().filter(|_| has_stayed != Some(true));
        let left = previous
            .and_then(|old| kind.group_of(old))
            .filter(|&left| Some(left) != entered);
        if let Some(group) = left.and_then(|name| self.groups.get_mut(&name)) {
            group.records.remove(&event.record.key);
        }
        for name in [entered, left].into_iter().flatten() {
            self.groups
                .entry(name)
                .or_default()
                .events
                .push_back(event.clone());
            self.remembered.push_back((event.revision, name));
        }
    }

    fn forget_through(&mut self, floor: Revision) {
        self.floor = self.floor.max(floor);
        while let Some((_, name)) = self
            .remembered
            .pop_front_if(|(revision, _)| *revision <= floor)
        {
            let group = self.groups.get_mut(&name).expect("it has an event");
            group.events.pop_front();
            if group.events.is_empty() && group.records.is_empty() {
                self.groups.remove(&name);
            }
        }
    }

    /// Adds the next records of `view`, which must be at the index's revision. Returns whether any
    /// are left after those.
    async fn read_further(&mut self, kinds: &[Kind], view: &View) -> bool {
        let Some(from) = self.unread.clone() else {
            return false;
        };
        let unread = kinds.iter().flat_map(|kind| {
            let start = from.clone().max(kind.keys.start.clone());
            let rest = KeyRange {
                start,
                ..kind.keys.clone()
            };
            view.head.range(&rest).map(move |record| (kind, record))
        });
        let step = Vec::from_iter(unread.take(RECORDS_PER_STEP));
        for &(kind, record) in &step {
            self.insert(kind, record);
            consume_budget().await;
        }
        let last = step.get(RECORDS_PER_STEP - 1);
        self.unread = last.map(|(_, record)| KeyRange::successor(&record.key));
        self.unread.is_some()
    }
}
