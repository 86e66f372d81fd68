//! An index of one collection by owner and by uid, with the events of the window.
//!
//! It trails the history, and no write waits for it. A new one follows events at once, and reads
//! the older records and events in steps, each from the latest view, so that it holds on to no old
//! one. While nobody waits for events, it can read the records all at once instead.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use crate::{Part, Slice};
use bytes::Bytes;
use rayon::prelude::*;
use tidemark_history::{
    Event, Indexes, Key, KeyRange, LastChanges, Record, Revision, Snapshot, Topic, Tree, ValueRef,
    View,
};
use tidemark_kube::{Collection, Decoded, LOST_VERSION, decode_outlined, note_of};

/// About 5 ms of decoding, for which every stream waits.
const VERSIONS_PER_STEP: usize = 1024;
/// Revisions are searched for a collection's events in runs of this many.
const REVISIONS_PER_SEARCH: i64 = 256;

/// Gives what a history has already decoded of a value, if it decodes any.
pub type Noted<N> = fn(&N) -> Option<&Decoded>;

/// Which filtered slices a version is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// Its owner's topic, or [`UNREADABLE`] or [`UNOWNED`]. Two owners share one only by a 64-bit
    /// collision, which is harmless because a holder tests what it is sent.
    pub group: Topic,
    /// `None` for a value that cannot be served, which is in every shard.
    uid_hash: Option<u64>,
}

/// The group of the values that cannot be served and may concern several owners. Every filter passes it.
pub const UNREADABLE: Topic = Topic(1);
/// Objects without an owner are kept in no group, since no slice asks for them.
const UNOWNED: Topic = Topic(2);

/// The places of an event's new version and of the one that it replaced.
pub type Places = [Option<Place>; 2];

/// A collection's records in key order, each with its place.
pub struct Placed<N> {
    places: Tree<(Key, Place)>,
    /// Of the same revision, and so with the same keys.
    head: Snapshot<N>,
}

pub struct Index<N> {
    pub collection: Arc<Collection>,
    pub definition: Arc<str>,
    pub keys: KeyRange,
    noted: Noted<N>,
    /// In key order. It holds no versions, so that most writes leave it alone.
    places: Tree<(Key, Place)>,
    /// The keys from this one on have not been read yet, unless an event brought them.
    unread: Option<Bytes>,
    groups: HashMap<Topic, Group<N>>,
    /// Every event of the collection after `floor`, oldest first.
    log: VecDeque<(Event<N>, Places)>,
    floor: Revision,
    /// The serial number of the log's first event. The others count up from there.
    first_serial: i64,
    /// Of the groups that were dropped for being empty.
    dropped: LastChanges,
    /// The revisions that have left the log, and held several events of one group.
    split: LastChanges,
    /// Nothing is known of the events up to here.
    known_from: Revision,
}

struct Group<N> {
    /// Its revision means nothing.
    state: Snapshot<N>,
    /// The log's events that put a record into this group, changed it there or took it out.
    serials: VecDeque<i64>,
    /// None of its events that have left the log came after this.
    forgotten: Revision,
}

impl Place {
    /// Whether a version of `key` in this place passes `part`.
    pub fn is_in(self, part: &Part, collection: &Collection, key: &[u8]) -> bool {
        match (part, self.uid_hash) {
            (Part::Owner(name), _) => {
                [UNREADABLE, group_of(collection, name)].contains(&self.group)
            }
            (Part::Shard(_), None) => true,
            (Part::Shard(shard), _) if shard.by_namespace => {
                shard.contains(collection.namespace_hash(key))
            }
            (Part::Shard(shard), Some(hash)) => shard.contains(hash),
        }
    }
}

impl<N> Placed<N> {
    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// `keys` must lie within the collection.
    pub fn range(&self, keys: &KeyRange) -> impl Iterator<Item = (&Arc<Record<N>>, Place)> {
        let position = |key: &[u8]| self.places.partition_point(|(it, _)| **it < *key);
        let end = keys.end.as_deref().map_or(self.len(), position);
        let places = self.places.slice(position(&keys.start)..end);
        let records = self.head.range(keys);
        assert_eq!(
            places.len(),
            records.len(),
            "an index has other keys than its history"
        );
        records.zip(places.map(|(_, place)| *place))
    }
}

pub fn group_of(collection: &Collection, owner: &[u8]) -> Topic {
    Topic(collection.id.0).and(owner)
}

/// The groups that an event concerns, each once.
fn groups_of([now, before]: Places) -> impl Iterator<Item = Topic> {
    let [now, before] = [now, before].map(|place| place.map(|place| place.group));
    let groups = now.into_iter().chain(before.filter(|_| before != now));
    groups.filter(|&group| group != UNOWNED)
}

impl<N> Index<N> {
    /// An index that is to be given every event after `revision`.
    pub fn new(collection: Arc<Collection>, noted: Noted<N>, revision: Revision) -> Self {
        Self {
            definition: collection.owner_definition(),
            keys: KeyRange::prefix(collection.prefix.as_bytes()),
            collection,
            noted,
            places: Tree::default(),
            unread: Some(Bytes::new()),
            groups: HashMap::new(),
            log: VecDeque::new(),
            floor: revision,
            first_serial: 0,
            dropped: LastChanges::new(Revision(0)),
            split: LastChanges::new(Revision(0)),
            known_from: revision,
        }
    }

    fn place_of(&self, record: &Record<N>) -> Place {
        let place = |decoded: &Decoded| Place {
            group: match decoded.owner(&self.collection, &record.key) {
                None => UNREADABLE,
                Some([]) => UNOWNED,
                Some(owner) => group_of(&self.collection, owner),
            },
            uid_hash: decoded.uid_hash(),
        };
        match (self.noted)(&record.note) {
            Some(decoded) => place(decoded),
            None => place(&decode_outlined(
                &self.collection,
                &record.key,
                ValueRef::Value(&record.value),
                // The holder can search the history, so every holder gets a version that is in doubt.
                note_of(&record.value, record.version).or(Some(LOST_VERSION)),
            )),
        }
    }

    fn group(&mut self, name: Topic) -> &mut Group<N> {
        self.groups.entry(name).or_insert_with(|| Group {
            state: Snapshot::from_sorted(Revision(0), []),
            serials: VecDeque::new(),
            forgotten: self.dropped.of(name),
        })
    }

    /// Gives `key` this version or none, and returns the place of the one that it had.
    fn set(&mut self, key: &[u8], version: Option<(Arc<Record<N>>, Place)>) -> Option<Place> {
        let (position, next) = self.places.search_cold(
            |(its, _)| its.last().copied().unwrap_or(0),
            |(its, _)| **its < *key,
        );
        let before = next.and_then(|(its, place)| (**its == *key).then_some(*place));
        for name in groups_of([version.as_ref().map(|(_, place)| *place), before]) {
            let stays = version.as_ref().filter(|(_, place)| place.group == name);
            let stays = stays.map(|(record, _)| record.clone());
            self.group(name).state.set(key, stays);
        }
        match (version.map(|(it, place)| (it.key.clone(), place)), before) {
            (Some(version), Some(_)) => drop(self.places.replace(position, version)),
            (Some(version), None) => self.places.insert(position, version),
            (None, Some(_)) => drop(self.places.remove(position)),
            (None, None) => {}
        }
        before
    }

    /// Takes an event's new version, if it finds the previous one in the group of `place`.
    fn replace_in(&mut self, place: Option<Place>, event: &Event<N>) -> bool {
        let group = place.and_then(|place| self.groups.get_mut(&place.group));
        (group.zip(event.previous.as_ref()))
            .is_some_and(|(group, previous)| group.state.replace(previous, &event.record))
    }

    /// Applies the collection's next event.
    pub fn apply(&mut self, event: &Event<N>) -> Places {
        let now = event.current().map(|record| self.place_of(record));
        let mut before = event.previous.as_ref().map(|it| self.place_of(it));
        if !(now == before && self.replace_in(now, event)) {
            let version = event.current().cloned().zip(now);
            before = self.set(&event.record.key, version).or(before);
        }
        let serial = self.first_serial + self.log.len() as i64;
        for name in groups_of([now, before]) {
            self.group(name).serials.push_back(serial);
        }
        self.log.push_back((event.clone(), [now, before]));
        [now, before]
    }

    /// Drops the events up to `floor`, and notes whom they concerned.
    pub fn forget_through(&mut self, floor: Revision) {
        while let Some((event, places)) = self.log.pop_front_if(|(it, _)| it.revision <= floor) {
            self.first_serial += 1;
            for name in groups_of(places) {
                let group = self.group(name);
                group.serials.pop_front();
                let earlier = std::mem::replace(&mut group.forgotten, event.revision);
                if group.serials.is_empty() && group.state.records().is_empty() {
                    self.groups.remove(&name);
                    self.dropped.note(name, event.revision);
                }
                if earlier == event.revision {
                    self.split.note(name, earlier);
                }
            }
        }
        self.floor = self.floor.max(floor);
    }

    /// Whether it has every record, and every event after `floor`.
    pub fn is_built(&self, floor: Revision) -> bool {
        self.unread.is_none() && self.floor <= floor
    }

    /// Reads all records on all cores, in place of the steps. It must have been given no event yet, and
    /// `head` must be the state at which it began.
    pub fn read_all_records(&mut self, head: &Snapshot<N>)
    where
        N: Send + Sync,
    {
        assert_eq!(head.revision, self.known_from);
        let all = head.positions(&self.keys);
        let records = |part: Range<usize>| {
            (head.records()).slice(all.start + part.start..all.start + part.end)
        };
        let placed = |record: &Arc<Record<N>>| (record.key.clone(), self.place_of(record));
        let places = Tree::from_parts(all.len(), |part| records(part).map(placed));
        let grouped = |start: usize| {
            let part = start..all.len().min(start + VERSIONS_PER_STEP);
            let groups = places.slice(part.clone()).map(|(_, place)| place.group);
            (groups.zip(records(part))).filter(|&(group, _)| group != UNOWNED)
        };
        let starts = (0..all.len()).into_par_iter().step_by(VERSIONS_PER_STEP);
        let mut owned: Vec<_> = starts.flat_map_iter(grouped).collect();
        // It is stable, so each group's records stay in key order.
        owned.par_sort_by_key(|(group, _)| group.0);
        let state_of = |group: &[(Topic, &Arc<Record<N>>)]| {
            let records = group.iter().map(|&(_, record)| record.clone());
            (group[0].0, Snapshot::from_sorted(Revision(0), records))
        };
        let groups = owned.par_chunk_by(|one, next| one.0 == next.0);
        for (name, state) in groups.map(state_of).collect::<Vec<_>>() {
            self.group(name).state = state;
        }
        (self.places, self.unread) = (places, None);
    }

    /// Reads some more of `view`, which must be at the revision of the last event applied.
    pub fn build_further<I: Indexes<Note = N>>(&mut self, view: &View<I>, floor: Revision) {
        if let Some(from) = self.unread.take() {
            let rest = KeyRange {
                start: from.max(self.keys.start.clone()),
                end: self.keys.end.clone(),
            };
            let mut records = view.head.range(&rest);
            for record in records.by_ref().take(VERSIONS_PER_STEP) {
                self.set(&record.key, Some((record.clone(), self.place_of(record))));
            }
            self.unread = (records.next()).map(|next| Bytes::copy_from_slice(&next.key));
        }
        let (topic, length) = (Topic::of_range(&self.keys), self.log.len());
        for _ in 0..VERSIONS_PER_STEP {
            if self.floor <= floor || self.log.len() >= length + VERSIONS_PER_STEP / 2 {
                break;
            }
            let after = floor.max(self.floor - REVISIONS_PER_SEARCH);
            let events = Vec::from_iter(view.events_on(topic, after, self.floor));
            for event in events.into_iter().rev() {
                if self.keys.contains(&event.record.key) {
                    self.prepend(event);
                }
            }
            self.floor = after;
            self.known_from = self.known_from.min(after);
        }
    }

    fn prepend(&mut self, event: &Event<N>) {
        let places = [event.current(), event.previous.as_ref()]
            .map(|version| version.map(|record| self.place_of(record)));
        self.first_serial -= 1;
        let serial = self.first_serial;
        for name in groups_of(places) {
            self.group(name).serials.push_front(serial);
        }
        self.log.push_front((event.clone(), places));
    }

    /// Whether it can give a slice's state, and all that the window has of its past after `after`.
    pub fn can_cut(&self, after: Option<Revision>, floor: Revision) -> bool {
        self.unread.is_none() && after.is_none_or(|after| self.floor <= after.max(floor))
    }

    /// Every record, from which a shard's are picked. `head` must be at the last event applied.
    pub fn placed(&self, head: Snapshot<N>) -> Placed<N> {
        let places = self.places.clone();
        Placed { places, head }
    }

    /// An owner's records and the unreadable ones.
    pub fn states_of(&self, owner: &[u8]) -> [Option<Snapshot<N>>; 2] {
        [group_of(&self.collection, owner), UNREADABLE]
            .map(|name| Some(self.groups.get(&name)?.state.clone()))
            .map(|state| state.filter(|state| !state.records().is_empty()))
    }

    /// A revision at or above the last that has left the log, and may have held several events of
    /// the slice.
    pub fn last_split(&self, part: &Part) -> Revision {
        let Part::Owner(owner) = part else {
            return self.floor;
        };
        let unreadable = self.groups.get(&UNREADABLE).map(|group| group.forgotten);
        let unreadable = unreadable.unwrap_or(self.dropped.of(UNREADABLE));
        let own = self.split.of(group_of(&self.collection, owner));
        own.max(unreadable).max(self.known_from)
    }

    /// How many events of the collection came after `after`.
    pub fn events_after(&self, after: Revision) -> usize {
        self.log.len() - (self.log).partition_point(|(event, _)| event.revision <= after)
    }

    /// The events of `slice` after `after`, and a revision after which it has no others, as low as
    /// is known. That is above `after` if some of them may have been forgotten.
    pub fn past_of(
        &self,
        slice: &Slice,
        part: &Part,
        after: Revision,
        spares_previous: bool,
    ) -> (Vec<Event<N>>, Revision) {
        let concerns = |(event, places): &&(Event<N>, Places)| {
            let key = &event.record.key;
            let is_in = |place: &Place| place.is_in(part, &self.collection, key);
            places.iter().flatten().any(is_in) && slice.keys.contains(key)
        };
        let start = self.log.len() - self.events_after(after);
        let Part::Owner(owner) = part else {
            let past = self.log.range(start..).filter(concerns);
            let earlier = start.checked_sub(1).map(|last| self.log[last].0.revision);
            let past = past.map(|(event, _)| event.clone()).collect();
            return (past, earlier.unwrap_or(self.floor));
        };
        let logged = |serial: i64| &self.log[(serial - self.first_serial) as usize];
        let (mut serials, mut quiet_from) = (Vec::new(), self.known_from);
        for name in [group_of(&self.collection, owner), UNREADABLE] {
            let Some(group) = self.groups.get(&name) else {
                quiet_from = quiet_from.max(self.dropped.of(name).min(self.floor));
                continue;
            };
            let own = &group.serials;
            let start = own.partition_point(|&serial| serial < self.first_serial + start as i64);
            let earlier = (start.checked_sub(1)).map(|last| logged(own[last]).0.revision);
            // A cache may have fetched again what was forgotten.
            quiet_from = quiet_from.max(earlier.unwrap_or(group.forgotten.min(self.floor)));
            serials.extend(own.range(start..));
        }
        serials.sort_unstable();
        serials.dedup();
        let past = serials.into_iter().map(logged).filter(concerns);
        let own = group_of(&self.collection, owner);
        let sent = |(event, places): &(Event<N>, Places)| {
            let stays = places.iter().all(|it| it.is_some_and(|it| it.group == own));
            let mut event = event.clone();
            event.previous.take_if(|_| spares_previous && stays);
            event
        };
        (past.map(sent).collect(), quiet_from)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_history::{History, HistoryId};

    use super::*;
    use crate::source::Cataloged;

    fn record(key: String, number: usize) -> Arc<Record> {
        let node = match number % 7 {
            0 => String::new(),
            _ => format!("node-{}", number % 100),
        };
        let value = match number % 1001 {
            0 => "damaged".to_owned(),
            _ => format!(r#"{{"metadata":{{"uid":"{number}"}},"spec":{{"nodeName":"{node}"}}}}"#),
        };
        Arc::new(Record {
            value: value.as_bytes().into(),
            version: 2,
            ..Record::tombstone(key.as_bytes().into(), Revision(1))
        })
    }

    #[test]
    fn reading_all_records_at_once_gives_what_the_steps_give() {
        let records = Vec::from_iter(["leases", "pods", "secrets"].iter().flat_map(|kind| {
            (0..20_000).map(move |it| record(format!("/registry/{kind}/ns/{it:05}"), it))
        }));
        let head = Snapshot::from_sorted_slice(Revision(1), &Vec::from_iter(&records));
        assert!(head.records().iter().eq(&records));
        assert_eq!(
            head.bytes(),
            records.iter().map(|it| it.bytes()).sum::<usize>()
        );
        let history = History::new(HistoryId(1), head, ());
        let view = history.draft();
        let catalog = Cataloged::catalog(&view.indexes);
        let pods = catalog.collection_of(b"/registry/pods/ns/a").unwrap();
        let [mut at_once, mut in_steps] =
            [(); 2].map(|()| Index::new(pods.clone(), |_| None, Revision(1)));
        at_once.read_all_records(&view.head);
        assert!(at_once.is_built(view.floor));
        while !in_steps.is_built(view.floor) {
            in_steps.build_further(view, view.floor);
        }
        assert!(at_once.places.iter().eq(in_steps.places.iter()));
        assert_eq!([at_once.groups.len(), in_steps.groups.len()], [101; 2]);
        for (name, Group { state, .. }) in &in_steps.groups {
            let other = &at_once.groups[name].state;
            assert!(state.records().iter().eq(other.records().iter()));
            assert_eq!(state.bytes(), other.bytes());
        }
    }
}
