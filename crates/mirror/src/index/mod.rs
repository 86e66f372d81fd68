//! The cache's indexes: from labels, fields and unreadable values to the keys that have them.

mod backlog;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rayon::prelude::*;
use tidemark_history::{Indexes, Key, Revision, Topic, Tree, Value};
use tidemark_kube::{Catalog, Collection, Decoded, Term, TermKind, decode_outlined, note_of};
use tidemark_kv::block::Entry;
use tidemark_slices::source::Cataloged;

use self::backlog::{Backlog, Pending};
use crate::Era;
use crate::slices::Lease;

/// What the cache learnt from a value; `None` outside the served collections.
pub type Note = Option<Decoded>;
/// One version of a key, with what was learnt from its value.
pub type Record = tidemark_history::Record<Note>;
/// One key's change.
pub type Event = tidemark_history::Event<Note>;
/// The live keys at one revision.
pub type Snapshot = tidemark_history::Snapshot<Note>;
/// The mirror as it stood after some revision.
pub type View = tidemark_history::View<Index>;

/// Copies an entry out of its network buffer and decodes it, once.
pub fn admit(catalog: &Catalog, entry: Entry<'_>) -> Arc<Record> {
    admit_as(catalog, entry, entry.value.to_value())
}

/// The same, given the copy of its value to keep. One that came with an outline is not even unpacked.
pub fn admit_as(catalog: &Catalog, entry: Entry<'_>, value: Value) -> Arc<Record> {
    let collection = catalog
        .collection_of(entry.key)
        .filter(|_| entry.version > 0);
    let replaced = note_of(&value, entry.version);
    let note = collection.map(|it| decode_outlined(it, entry.key, entry.value, replaced));
    Arc::new(entry.to_record_with(value, note))
}

/// The topic of a label or an indexed field. Names and namespaces are found by key instead.
pub fn term_topic(collection: &Collection, term: Term<'_>) -> Option<Topic> {
    let kind = match term.kind {
        TermKind::Label => 1,
        TermKind::IndexedField => 2,
        TermKind::Name | TermKind::Namespace => return None,
    };
    Some(kind_topic(collection, kind).and(term.name).and(term.value))
}

/// The topic of a collection's values that are not the objects that their keys name.
pub fn malformed_topic(collection: &Collection) -> Topic {
    kind_topic(collection, 3).and(b"malformed")
}

/// The topic of a collection's values in an encoding that is not read here.
pub fn foreign_topic(collection: &Collection) -> Topic {
    kind_topic(collection, 4).and(b"foreign")
}

/// The topic of a collection's objects that have more than [`MAX_POSTED_LABELS`], or are in the [`Backlog`].
pub fn many_labels_topic(collection: &Collection) -> Topic {
    kind_topic(collection, 5).and(b"many labels")
}

/// The group that the cursors of a collection's watchers are in.
pub fn group_of(collection: &Collection) -> u64 {
    kind_topic(collection, 0).0
}

fn kind_topic(collection: &Collection, kind: u64) -> Topic {
    Topic(collection.id.0 ^ kind)
}

/// It names a key and not a version, so most writes leave the index alone.
#[derive(Clone)]
struct Posting {
    topic: Topic,
    key: Key,
}

#[derive(Clone, Copy)]
enum Edit {
    Add,
    Remove,
}

/// Each posting costs the ingest a few microseconds, and all readers wait for that. So an object with
/// more labels than this has one posting for all of them, and is a candidate for any label's selector.
const MAX_POSTED_LABELS: usize = 32;

/// Once one publication has this many changes to the postings, further objects go into the [`Backlog`].
const MAX_PROMPT_CHANGES: usize = 512;
/// Unless they bring no more changes than this, which cost about as much as putting them off.
const FEW_CHANGES: usize = 8;
/// So many changes are taken from the backlog at a time, which keeps a new event waiting for milliseconds.
const BACKLOG_STEP: usize = 4096;

/// Topics are spread over this many trees, which a refill builds side by side.
const SHARDS: usize = 64;
/// Fewer changes to the postings are not worth waking other cores for.
const MIN_PARALLEL_CHANGES: usize = 2048;
/// So many are built at once. More would save a few milliseconds, and need fresh memory for longer.
const BUILDERS: usize = 8;

fn shard_of(topic: Topic) -> usize {
    topic.0 as usize % SHARDS
}

/// The postings of one run of keys, gathered while a refill has their values at hand.
pub struct IndexPart([Vec<Posting>; SHARDS]);

impl Default for IndexPart {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Vec::new()))
    }
}

impl IndexPart {
    /// Adds a record whose key is above those before it.
    pub fn push(&mut self, catalog: &Catalog, record: &Record) {
        for topic in postings_of(catalog, record) {
            self.0[shard_of(topic)].push(Posting {
                topic,
                key: record.key.clone(),
            });
        }
    }
}

/// Which keys are on each topic at the head of the history.
#[derive(Clone)]
pub struct Index {
    /// Every record of the view was decoded under this.
    pub catalog: Arc<Catalog>,
    /// The era of the view's history. Unlike the identity, it tells a restored etcd from the old one.
    pub era: Era,
    /// Each sorted by topic, then key.
    shards: Arc<[Tree<Posting>]>,
    /// Postings that are yet to be added or removed, in order. There are none in a published view.
    unsettled: Vec<(Posting, Edit)>,
    backlog: Backlog,
    /// Whether its owner calls [`Index::work_off_backlog`]. If not, nothing is put off.
    pub(crate) may_put_off: bool,
    /// No event of the window after this revision replaced an unreadable value.
    pub last_healed: Revision,
    /// Whether labels and fields have postings. A slice is small, so only its unreadable values do.
    pub(crate) has_terms: bool,
    /// Set in a view that is exact for one slice only.
    pub(crate) lease: Option<Lease>,
}

impl Index {
    /// Joins the parts of a state, given in key order, on several cores.
    pub fn assemble(catalog: Arc<Catalog>, parts: Vec<IndexPart>) -> Self {
        let mut runs: Vec<Vec<Vec<Posting>>> = vec![Vec::new(); SHARDS];
        for IndexPart(part) in parts {
            runs.iter_mut()
                .zip(part)
                .for_each(|(runs, run)| runs.push(run));
        }
        let build = |runs: Vec<Vec<Posting>>| {
            let mut postings = Vec::with_capacity(runs.iter().map(Vec::len).sum());
            runs.into_iter().for_each(|run| postings.extend(run));
            // Stable, so each topic's keys stay in order.
            postings.sort_by_key(|posting| posting.topic);
            Tree::from_iter(postings)
        };
        let shards: Vec<_> = runs
            .into_par_iter()
            .with_min_len(SHARDS / BUILDERS)
            .map(build)
            .collect();
        Self {
            catalog,
            era: Era::NONE,
            shards: shards.into(),
            unsettled: Vec::new(),
            backlog: Backlog::default(),
            may_put_off: false,
            last_healed: Revision(0),
            has_terms: true,
            lease: None,
        }
    }

    /// The empty index that slices start from.
    pub(crate) fn of_slices(catalog: Arc<Catalog>, era: Era) -> Self {
        Self {
            era,
            has_terms: false,
            ..Self::assemble(catalog, Vec::new())
        }
    }

    /// Whether its view is exact only for the slice of the read that it was made for.
    pub fn is_of_slice(&self) -> bool {
        self.lease.is_some()
    }

    /// Takes over what `other` knows of the window, when this index replaces it.
    pub fn take_over_window(&mut self, other: &Self) {
        self.last_healed = other.last_healed;
    }

    /// The collections that hold a value in a foreign encoding.
    pub fn foreign_collections(&self) -> impl Iterator<Item = &Collection> {
        let collections = self.catalog.collections().iter().map(|it| &**it);
        collections.filter(|it| self.all_keys(foreign_topic(it)).next().is_some())
    }

    /// Accounts for `record`, a new version or a tombstone, taking the place of `previous`.
    pub fn change(&mut self, previous: Option<&Record>, record: &Record) {
        self.change_later(previous, record);
        self.settle();
    }

    /// The same, but the postings change only with [`Indexes::settle`].
    fn change_later(&mut self, previous: Option<&Record>, record: &Record) {
        let posted = |version: &Record| match version.note {
            Some(Decoded::Object(_)) if !self.has_terms => Vec::new(),
            _ => postings_of(&self.catalog, version),
        };
        let (key, after) = (&record.key, posted(record));
        let before = match self.backlog.take_in(&(&**key..=&**key)) {
            Some(pending) => pending.posted.to_vec(),
            None => previous.map(posted).unwrap_or_default(),
        };
        let is_burst = self.may_put_off && self.unsettled.len() >= MAX_PROMPT_CHANGES;
        if !is_burst || edits(&before, &after).nth(FEW_CHANGES).is_none() {
            return self.edit_later(key, &before, &after);
        }
        let but_labels = |version| topics_of(&self.catalog, version, Labels::AsOne);
        let outdated = previous.map(but_labels).unwrap_or_default();
        let mut interim = but_labels(record);
        interim.extend(before.iter().filter(|it| !outdated.contains(it)));
        interim.sort_unstable();
        interim.dedup();
        self.edit_later(key, &before, &interim);
        self.backlog.add(Pending {
            key: key.clone(),
            posted: interim.into(),
            wanted: after.into(),
        });
    }

    fn edit_later(&mut self, key: &Key, before: &[Topic], after: &[Topic]) {
        for (topic, edit) in edits(before, after) {
            let key = key.clone();
            self.unsettled.push((Posting { topic, key }, edit));
        }
    }

    pub(crate) fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Makes some of the postings that were put off, with the next [`Indexes::settle`].
    pub(crate) fn work_off_backlog(&mut self) {
        while self.unsettled.len() < BACKLOG_STEP
            && let Some(pending) = self.backlog.take_first()
        {
            self.edit_later(&pending.key, &pending.posted, &pending.wanted);
        }
    }

    /// The keys on `topic`. It costs O(1), so any number of requests may hold them.
    pub fn postings(&self, topic: Topic) -> Postings {
        let shard = self.shards[shard_of(topic)].clone();
        Postings { topic, shard }
    }

    /// How many keys are on `topic` from `start` up to but without `end`.
    pub fn count(&self, topic: Topic, keys: Range<&[u8]>) -> usize {
        (self.position(topic, keys.start)..self.position(topic, keys.end)).len()
    }

    /// All the keys on `topic`, in order.
    pub fn all_keys(&self, topic: Topic) -> impl Iterator<Item = &Key> {
        let from = self.shards[shard_of(topic)].slice(self.position(topic, &[])..usize::MAX);
        from.take_while(move |posting| posting.topic == topic)
            .map(|posting| &posting.key)
    }

    fn position(&self, topic: Topic, key: &[u8]) -> usize {
        position(&self.shards[shard_of(topic)], topic, key)
    }
}

/// The keys on one topic, in order, as they stood when they were taken from the index.
#[derive(Clone)]
pub struct Postings {
    topic: Topic,
    shard: Tree<Posting>,
}

impl Postings {
    /// Adds `key` to this copy alone, unless it is there.
    pub fn include(&mut self, key: &Key) {
        let (topic, at) = (self.topic, position(&self.shard, self.topic, key));
        let next = self.shard.get(at);
        if next.is_none_or(|next| (next.topic, &next.key) != (topic, key)) {
            let key = key.clone();
            self.shard.insert(at, Posting { topic, key });
        }
    }

    /// Where the keys from `start` up to but without `end` stand.
    pub fn positions(&self, keys: Range<&[u8]>) -> Range<usize> {
        position(&self.shard, self.topic, keys.start)..position(&self.shard, self.topic, keys.end)
    }

    /// The keys at some of those positions.
    pub fn keys(&self, positions: Range<usize>) -> impl Iterator<Item = &[u8]> {
        self.shared_keys(positions).map(|key| &**key)
    }

    /// The same, in the form that can be kept.
    pub fn shared_keys(&self, positions: Range<usize>) -> impl Iterator<Item = &Key> {
        self.shard.slice(positions).map(|posting| &posting.key)
    }
}

/// What takes a key from one sorted list of topics to another.
fn edits<'a>(before: &'a [Topic], after: &'a [Topic]) -> impl Iterator<Item = (Topic, Edit)> {
    let only_in = |topics: &'a [Topic], others: &'a [Topic], edit| {
        let missing = topics.iter().filter(|it| others.binary_search(it).is_err());
        missing.map(move |&topic| (topic, edit))
    };
    only_in(before, after, Edit::Remove).chain(only_in(after, before, Edit::Add))
}

fn apply(shard: &mut Tree<Posting>, (posting, edit): (Posting, Edit)) {
    let position = position(shard, posting.topic, &posting.key);
    match edit {
        Edit::Add => shard.insert(position, posting),
        Edit::Remove => drop(shard.remove(position)),
    }
}

fn position(shard: &Tree<Posting>, topic: Topic, key: &[u8]) -> usize {
    shard.partition_point(|posting| (posting.topic, &*posting.key) < (topic, key))
}

/// The topics under which the index holds a record's key.
fn postings_of(catalog: &Catalog, record: &Record) -> Vec<Topic> {
    topics_of(catalog, record, Labels::SinglyIfFew)
}

/// Which topics stand for a record's labels.
#[derive(Clone, Copy, PartialEq)]
enum Labels {
    /// Each label's, and [`many_labels_topic`] if they are many.
    All,
    SinglyIfFew,
    AsOne,
}

/// Sorted, with no repeats.
fn topics_of(catalog: &Catalog, record: &Record, form: Labels) -> Vec<Topic> {
    let Some(decoded) = &record.note else {
        return Vec::new();
    };
    let collection = catalog.collection_of(&record.key).expect("it was decoded");
    let mut topics = Vec::with_capacity(16);
    topics.extend(match decoded {
        Decoded::Object(_) => None,
        Decoded::Malformed(_) => Some(malformed_topic(collection)),
        Decoded::Foreign(_) => Some(foreign_topic(collection)),
    });
    let mut labels = 0;
    for term in decoded.terms(collection, &record.key) {
        labels += usize::from(term.kind == TermKind::Label);
        topics.extend(term_topic(collection, term));
    }
    if labels > MAX_POSTED_LABELS || form == Labels::AsOne {
        // The labels are the last of the terms.
        topics.truncate(topics.len() - if form == Labels::All { 0 } else { labels });
        topics.push(many_labels_topic(collection));
    }
    topics.sort_unstable();
    topics.dedup();
    topics
}

impl Cataloged for Index {
    fn catalog(&self) -> Arc<Catalog> {
        self.catalog.clone()
    }

    fn decoded(note: &Note) -> Option<&Decoded> {
        note.as_ref()
    }
}

impl Indexes for Index {
    type Note = Note;

    fn note_bytes(note: &Note) -> usize {
        note.as_ref().map_or(0, Decoded::heap_bytes)
    }

    fn update(&mut self, event: &Event) {
        self.change_later(event.previous.as_deref(), &event.record);
        // The topics of the next event depend on which foreign values there are.
        if (event.versions()).any(|it| matches!(it.note, Some(Decoded::Foreign(_)))) {
            self.settle();
        }
    }

    /// A burst of new objects brings dozens of postings each, which all readers wait for. So each
    /// shard takes its own, side by side with the others.
    fn settle(&mut self) {
        if self.unsettled.is_empty() {
            return;
        }
        let edits = std::mem::take(&mut self.unsettled);
        let shards = Arc::make_mut(&mut self.shards);
        if edits.len() < MIN_PARALLEL_CHANGES {
            for edit in edits {
                apply(&mut shards[shard_of(edit.0.topic)], edit);
            }
            return;
        }
        let mut by_shard = vec![Vec::new(); SHARDS];
        for edit in edits {
            by_shard[shard_of(edit.0.topic)].push(edit);
        }
        (shards.par_iter_mut().zip(by_shard))
            .for_each(|(shard, edits)| edits.into_iter().for_each(|edit| apply(shard, edit)));
    }

    fn remove_range(&mut self, keys: RangeInclusive<&[u8]>, topics: &[Topic]) {
        self.settle();
        let mut topics = topics.to_vec();
        while let Some(pending) = self.backlog.take_in(&keys) {
            topics.extend_from_slice(&pending.posted);
        }
        topics.sort_unstable();
        topics.dedup();
        let mut by_shard = vec![Vec::new(); SHARDS];
        topics
            .iter()
            .for_each(|&topic| by_shard[shard_of(topic)].push(topic));
        let after_last = [keys.end(), &[0][..]].concat();
        let shards = Arc::make_mut(&mut self.shards).par_iter_mut().zip(by_shard);
        shards.with_max_len(1).for_each(|(shard, topics)| {
            for topic in topics {
                let start = position(shard, topic, keys.start());
                if shard.get(start).is_some_and(|first| first.topic == topic) {
                    shard.remove_range(start..position(shard, topic, &after_last));
                }
            }
        });
    }

    fn remember(&mut self, event: &Event) {
        let replaced = event.previous.as_ref().and_then(|old| old.note.as_ref());
        if replaced.is_some_and(|old| !matches!(old, Decoded::Object(_))) {
            self.last_healed = self.last_healed.max(event.revision);
        }
    }

    fn topics(&self, record: &Record, mut found: impl FnMut(Topic)) {
        // A foreign value could match any selector, so a collection's first one must reach all its
        // watchers. Later ones need not: no HTTP watcher is left by then, and one that resumes from
        // the past finds them through `watch_topic`.
        if let Some(Decoded::Foreign(_)) = record.note
            && let Some(collection) = self.catalog.collection_of(&record.key)
            && self.all_keys(foreign_topic(collection)).next().is_none()
        {
            found(Topic::EVERY);
        }
        if record.note.as_ref().is_some_and(Decoded::could_be_anybodys) {
            found(Topic::EVERY);
        }
        topics_of(&self.catalog, record, Labels::All)
            .into_iter()
            .for_each(found);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use tidemark_history::{History, HistoryId, ValueRef};

    use super::*;

    #[test]
    fn an_object_with_very_many_labels_has_few_postings_and_wakes_the_watchers_of_each() {
        let catalog = Arc::new(Catalog::new("/registry/", "").unwrap());
        let labels = Vec::from_iter((0..100).map(|nth| format!(r#""l{nth}":"x""#)));
        let value = format!(r#"{{"metadata":{{"labels":{{{}}}}}}}"#, labels.join(","));
        let pair = tidemark_proto::mvccpb::KeyValue {
            key: "/registry/pods/default/a".into(),
            value: value.into(),
            version: 1,
            ..Default::default()
        };
        let record = admit(&catalog, (&pair).into());
        let mut index = Index::assemble(catalog, Vec::new());
        index.change(None, &record);
        assert_eq!(index.shards.iter().map(Tree::len).sum::<usize>(), 2);
        let mut topics = 0;
        index.topics(&record, |_| topics += 1);
        assert_eq!(topics, 102);
    }

    #[test]
    fn a_burst_leaves_its_postings_to_the_publication_which_makes_them_all() {
        let catalog = Arc::new(Catalog::new("/registry/", "").unwrap());
        let mut one_by_one = Index::assemble(catalog.clone(), Vec::new());
        let empty = Snapshot::from_sorted(Revision(1), []);
        let mut history = History::new(HistoryId(1), empty, one_by_one.clone());
        let reader = history.reader();
        for revision in 2..500 {
            let labels =
                Vec::from_iter((0..31).map(|nth| format!(r#""l{nth}":"{}""#, revision % 3)));
            let pair = tidemark_proto::mvccpb::KeyValue {
                key: format!("/registry/pods/default/{}", revision % 100).into(),
                value: format!(r#"{{"metadata":{{"labels":{{{}}}}}}}"#, labels.join(",")).into(),
                mod_revision: revision,
                version: 1,
                ..Default::default()
            };
            let record = admit(&catalog, (&pair).into());
            one_by_one.change(history.change(record.clone()).as_deref(), &record);
        }
        assert_eq!(postings(&history.draft().indexes), []);
        history.publish();
        assert!(postings(&one_by_one).len() >= 3100);
        assert!(postings(&reader.view().indexes) == postings(&one_by_one));
    }

    #[test]
    fn a_burst_puts_its_labels_off_and_its_objects_stay_candidates_until_they_are_posted() {
        let catalog = Arc::new(Catalog::new("/registry/", "").unwrap());
        let key = |number: i64| format!("/registry/pods/default/{number:04}");
        let mut index = Index::assemble(catalog.clone(), Vec::new());
        index.may_put_off = true;
        let empty = Snapshot::from_sorted(Revision(1), []);
        let mut history = History::new(HistoryId(1), empty, index);
        let many_labels = many_labels_topic(catalog.collection_of(key(0).as_bytes()).unwrap());
        let exact = |history: &History<Index>| {
            let mut part = IndexPart::default();
            (history.draft().head.records().iter()).for_each(|it| part.push(&catalog, it));
            postings(&Index::assemble(catalog.clone(), vec![part]))
        };
        let mut revisions = (2..).map(Revision);
        for round in 0..6 {
            for number in 0..1000 {
                let (revision, sort) = (revisions.next().unwrap(), (number + round * round) % 7);
                let labels = (0..[31, 31, 12, 3, 40, 31, 0][sort as usize])
                    .map(|nth| format!(r#""l{nth}":"{}""#, round / 2));
                let labels = Vec::from_iter(labels).join(",");
                let value = format!(
                    r#"{{"metadata":{{"labels":{{{labels}}}}},"spec":{{"nodeName":"n{sort}"}}}}"#
                );
                let pair = tidemark_proto::mvccpb::KeyValue {
                    key: key(number).into(),
                    value: value.into(),
                    mod_revision: revision.0,
                    version: i64::from(sort != 6 || round == 0),
                    ..Default::default()
                };
                history.change(admit(&catalog, (&pair).into()));
            }
            assert!(history.draft().indexes.unsettled.len() < 6000);
            if round == 3 {
                let (head, revision) = (history.draft().head.clone(), revisions.next().unwrap());
                let tombstones = (head.records().slice(100..700))
                    .map(|old| Arc::new(Record::tombstone(old.key.clone(), revision)));
                history.delete_all(&Vec::from_iter(tombstones));
            }
            history.publish();
            let held = HashSet::<_>::from_iter(postings(&history.draft().indexes));
            for (topic, key) in exact(&history) {
                assert!(held.contains(&(topic, key.clone())) || held.contains(&(many_labels, key)));
            }
            history.indexes_mut().work_off_backlog();
            history.publish();
        }
        while history.draft().indexes.has_backlog() {
            history.indexes_mut().work_off_backlog();
            history.publish();
        }
        assert!(postings(&history.draft().indexes) == exact(&history));
    }

    fn postings(index: &Index) -> Vec<(Topic, Key)> {
        let all = index.shards.iter().flat_map(Tree::iter);
        Vec::from_iter(all.map(|posting| (posting.topic, posting.key.clone())))
    }

    #[test]
    fn a_mass_delete_leaves_exactly_the_postings_of_the_other_keys() {
        let catalog = Arc::new(Catalog::new("/registry/", "").unwrap());
        let pod = |number: usize| {
            let key = format!("/registry/pods/default/{number:05}");
            let value = format!(
                r#"{{"metadata":{{"labels":{{"id":"{number}","all":"x"}}}},"spec":{{"nodeName":"n{}"}}}}"#,
                number % 900
            );
            let (key, value) = (key.as_bytes(), ValueRef::Slice(value.as_bytes()));
            admit(
                &catalog,
                Entry {
                    key,
                    value,
                    create_revision: 1,
                    mod_revision: 1,
                    version: 1,
                    lease: 0,
                },
            )
        };
        let index_of = |records: &[Arc<Record>]| {
            let mut part = IndexPart::default();
            records
                .iter()
                .for_each(|record| part.push(&catalog, record));
            Index::assemble(catalog.clone(), vec![part])
        };
        let mut pods: Vec<_> = (0..6000).map(pod).collect();
        let state = Snapshot::from_sorted(Revision(1), pods.iter().cloned());
        let mut history = History::new(HistoryId(1), state, index_of(&pods));
        let tombstone =
            |old: Arc<Record>| Arc::new(Record::tombstone(old.key.clone(), Revision(2)));
        history.delete_all(&Vec::from_iter(pods.drain(500..5500).map(tombstone)));

        history.publish();
        let left = postings(&history.draft().indexes);
        assert!(left.len() >= 3 * pods.len() && left == postings(&index_of(&pods)));
    }
}
