//! The cache's indexes: from labels, fields and unreadable values to the keys that have them.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use tidemark_etcd::block::Entry;
use tidemark_history::{Indexes, Key, Revision, Topic, Tree};
use tidemark_kube::{Catalog, Collection, Decoded, Term, TermKind, decode};

/// What the cache learnt from a value; `None` outside the served collections.
pub type Note = Option<Decoded>;
pub type Record = tidemark_history::Record<Note>;
pub type Event = tidemark_history::Event<Note>;
pub type Snapshot = tidemark_history::Snapshot<Note>;
pub type View = tidemark_history::View<Index>;

/// Copies an entry out of its network buffer and decodes it, once.
pub fn admit(catalog: &Catalog, entry: Entry<'_>) -> Arc<Record> {
    let collection = catalog
        .collection_of(entry.key)
        .filter(|_| entry.version > 0);
    Arc::new(entry.to_record(collection.map(|collection| decode(collection, entry.value))))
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

/// The topic of a collection's values that are not JSON objects.
pub fn malformed_topic(collection: &Collection) -> Topic {
    kind_topic(collection, 3).and(b"malformed")
}

/// The topic of a collection's values in an encoding that is not read here.
pub fn foreign_topic(collection: &Collection) -> Topic {
    kind_topic(collection, 4).and(b"foreign")
}

fn kind_topic(collection: &Collection, kind: u64) -> Topic {
    Topic(kind << 32 | collection.index as u64)
}

/// It names a key and not a version, so most writes leave the index alone.
#[derive(Clone)]
struct Posting {
    topic: Topic,
    key: Key,
}

/// Which keys are on each topic at the head of the history.
#[derive(Clone)]
pub struct Index {
    catalog: Arc<Catalog>,
    /// Sorted by topic, then key.
    postings: Tree<Posting>,
    /// No event after this revision replaced an unreadable value.
    pub last_healed: Revision,
}

impl Index {
    /// Indexes a whole state, on all cores.
    pub fn build(catalog: Arc<Catalog>, state: &Snapshot) -> Self {
        let mut index = Self {
            catalog,
            postings: Tree::default(),
            last_healed: state.revision,
        };
        let records: Vec<&Arc<Record>> = state.records().iter().collect();
        let mut postings: Vec<Posting> = (records.par_iter())
            .flat_map_iter(|record| {
                let topics = index.topics_of(Some(record));
                topics.into_iter().map(|topic| Posting {
                    topic,
                    key: record.key.clone(),
                })
            })
            .collect();
        // Stable, so each topic's keys stay in order.
        postings.par_sort_by_key(|posting| posting.topic);
        index.postings = postings.into_iter().collect();
        index
    }

    /// The keys on `topic` from `start` up to but without `end`, in order.
    pub fn keys(&self, topic: Topic, keys: Range<&[u8]>) -> impl ExactSizeIterator<Item = &Key> {
        let positions = self.position(topic, keys.start)..self.position(topic, keys.end);
        self.postings.slice(positions).map(|posting| &posting.key)
    }

    /// All the keys on `topic`, in order.
    pub fn all_keys(&self, topic: Topic) -> impl Iterator<Item = &Key> {
        let from = self.postings.slice(self.position(topic, &[])..usize::MAX);
        from.take_while(move |posting| posting.topic == topic)
            .map(|posting| &posting.key)
    }

    fn position(&self, topic: Topic, key: &[u8]) -> usize {
        self.postings
            .partition_point(|posting| (posting.topic, &*posting.key) < (topic, key))
    }

    /// Sorted, with no repeats.
    fn topics_of(&self, record: Option<&Record>) -> Vec<Topic> {
        let Some((record, decoded)) =
            record.and_then(|record| Some((record, record.note.as_ref()?)))
        else {
            return Vec::new();
        };
        let collection = self
            .catalog
            .collection_of(&record.key)
            .expect("it was decoded");
        let mut topics = Vec::with_capacity(16);
        topics.extend(match decoded {
            Decoded::Object(_) => None,
            Decoded::Malformed(_) => Some(malformed_topic(collection)),
            Decoded::Foreign(_) => Some(foreign_topic(collection)),
        });
        let terms = decoded.terms(collection, &record.key);
        topics.extend(terms.filter_map(|term| term_topic(collection, term)));
        topics.sort_unstable();
        topics.dedup();
        topics
    }
}

impl Indexes for Index {
    type Note = Note;

    fn update(&mut self, event: &Event) {
        let key = &event.record.key;
        if let Some(Decoded::Malformed(_) | Decoded::Foreign(_)) =
            event.previous.as_ref().and_then(|old| old.note.as_ref())
        {
            self.last_healed = event.revision;
        }
        let before = self.topics_of(event.previous.as_deref());
        let after = self.topics_of(Some(&event.record));
        for &topic in before
            .iter()
            .filter(|topic| after.binary_search(topic).is_err())
        {
            self.postings.remove(self.position(topic, key));
        }
        for &topic in after
            .iter()
            .filter(|topic| before.binary_search(topic).is_err())
        {
            self.postings.insert(
                self.position(topic, key),
                Posting {
                    topic,
                    key: key.clone(),
                },
            );
        }
    }

    fn topics(&self, record: &Record, mut found: impl FnMut(Topic)) {
        // A foreign value could match any selector, so a collection's first one must reach all its
        // watchers. Later ones need not: no HTTP watcher is left by then.
        if let Some(Decoded::Foreign(_)) = record.note
            && let Some(collection) = self.catalog.collection_of(&record.key)
            && self.all_keys(foreign_topic(collection)).next().is_none()
        {
            found(Topic::EVERY);
        }
        self.topics_of(Some(record)).into_iter().for_each(found);
    }
}
