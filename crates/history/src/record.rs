//! The vocabulary: revisions, versions of keys, and the changes between them.

use std::fmt;
use std::ops::{Add, RangeInclusive, Sub};
use std::sync::Arc;

use crate::Value;
use crate::history::CHECKPOINT_BYTES_PER_EVENT;
use crate::topic::{Topic, TopicFilter};

/// However well a value packs, it counts for this fraction of its length. That bounds the work of
/// unpacking a whole history.
const LEAST_COUNTED_FRACTION: usize = 8;

/// A point in the store's history. Every transaction that changes something adds one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Revision(pub i64);

impl Add<i64> for Revision {
    type Output = Self;
    fn add(self, steps: i64) -> Self {
        Self(self.0.saturating_add(steps))
    }
}

impl Sub<i64> for Revision {
    type Output = Self;
    fn sub(self, steps: i64) -> Self {
        Self(self.0.saturating_sub(steps))
    }
}

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Names one line of revisions (etcd's `cluster_id`). Revisions of two histories do not compare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HistoryId(pub u64);

/// A key. It is allocated apart from its value, so that an index can keep one without the other.
pub type Key = Arc<[u8]>;

/// What a history derives from its records and publishes with each view. The store uses `()`.
pub trait Indexes: Clone + Send + Sync + 'static {
    /// Whatever was learnt from a value when it arrived.
    type Note: Send + Sync + 'static;

    /// Accounts for one change to the head.
    fn update(&mut self, event: &Event<Self::Note>);

    /// Accounts for the deletion of all live keys in `keys`, in place of an [`Indexes::update`] for
    /// each. `topics` are sorted, and include every topic of those keys.
    fn remove_range(&mut self, keys: RangeInclusive<&[u8]>, topics: &[Topic]);

    /// The memory that a note holds outside its record.
    fn note_bytes(_note: &Self::Note) -> usize {
        0
    }

    /// Finishes whatever the updates have put off. Called before readers see the indexes.
    fn settle(&mut self) {}

    /// Notes an event that enters the window, at either end, whether or not it changes the head.
    fn remember(&mut self, _event: &Event<Self::Note>) {}

    /// Reports the topics of a live record, beyond those that follow from its key.
    /// [`Topic::EVERY`] brings its event to every cursor. Called before [`Indexes::update`].
    fn topics(&self, record: &Record<Self::Note>, found: impl FnMut(Topic));
}

impl Indexes for () {
    type Note = ();
    fn update(&mut self, _: &Event<()>) {}
    fn remove_range(&mut self, _: RangeInclusive<&[u8]>, _: &[Topic]) {}
    fn topics(&self, _: &Record<()>, _: impl FnMut(Topic)) {}
}

/// One version of a key, or the tombstone of its deletion.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record<N = ()> {
    /// The key.
    pub key: Key,
    /// The value; empty in a tombstone.
    pub value: Value,
    /// When the key was last created; zero in a tombstone.
    pub create_revision: Revision,
    /// When this version was written.
    pub mod_revision: Revision,
    /// Counts the writes since the key was created; zero in a tombstone.
    pub version: i64,
    /// The lease that the key is attached to, or zero.
    pub lease: i64,
    /// See [`Indexes::Note`].
    pub note: N,
}

impl<N> Record<N> {
    /// Records the deletion of `key`.
    pub fn tombstone(key: Key, revision: Revision) -> Self
    where
        N: Default,
    {
        Self {
            key,
            value: Value::from(&[][..]),
            create_revision: Revision(0),
            mod_revision: revision,
            version: 0,
            lease: 0,
            note: N::default(),
        }
    }

    /// Whether this records a deletion.
    pub fn is_tombstone(&self) -> bool {
        self.version == 0
    }

    /// Roughly the memory that this record holds, or would hold if its value were not packed.
    pub fn bytes(&self) -> usize {
        const ALLOCATION_OVERHEAD: usize = 64;
        let replaced = self.value.replaced().map_or(0, |it| it.len());
        self.key.len() + self.value.len() + replaced + size_of::<Self>() + ALLOCATION_OVERHEAD
    }

    /// Roughly the memory that it holds now. Packing the value lowers it.
    fn held_bytes(&self) -> usize {
        let length = self.value.len();
        let held = self.value.held_len();
        self.bytes() - length + held.max(length / LEAST_COUNTED_FRACTION)
    }
}

/// One key's change in one revision.
#[derive(Debug)]
pub struct Event<N = ()> {
    /// The new version, or a tombstone.
    pub record: Arc<Record<N>>,
    /// The version that it replaced; `None` when the key was created.
    pub previous: Option<Arc<Record<N>>>,
    /// Copied from the record, as is the filter, so that a scan reads no other memory.
    pub revision: Revision,
    pub(crate) topics: TopicFilter,
    /// Fixed when the event is made, so that a window subtracts what it added even if a value is
    /// packed in between.
    bytes: u32,
    /// The memory of `record`, while a state or the event that replaces it pays for that.
    uncounted_bytes: u32,
}

impl<N> Clone for Event<N> {
    fn clone(&self) -> Self {
        Self {
            record: self.record.clone(),
            previous: self.previous.clone(),
            ..*self
        }
    }
}

impl<N> Event<N> {
    /// The change from `previous` to `record`, on the topics that `indexes` gives them.
    pub fn new(
        indexes: &impl Indexes<Note = N>,
        record: Arc<Record<N>>,
        previous: Option<Arc<Record<N>>>,
    ) -> Self {
        Self::reporting_topics(indexes, record, previous, |_| {})
    }

    pub(crate) fn reporting_topics<I: Indexes<Note = N>>(
        indexes: &I,
        record: Arc<Record<N>>,
        previous: Option<Arc<Record<N>>>,
        mut report: impl FnMut(Topic),
    ) -> Self {
        let mut topics = TopicFilter::default();
        let mut found = |topic| {
            topics.insert(topic);
            report(topic);
        };
        Topic::of_key(&record.key).for_each(&mut found);
        let versions = previous.iter().chain([&record]);
        for version in versions.filter(|version| !version.is_tombstone()) {
            indexes.topics(version, &mut found);
        }
        let held = |version: &Record<N>| version.held_bytes() + I::note_bytes(&version.note);
        let narrow = |bytes: usize| u32::try_from(bytes).unwrap_or(u32::MAX);
        let replaced = previous.as_deref().map_or(0, held);
        let event = Self {
            revision: record.mod_revision,
            bytes: narrow(size_of::<Self>() + CHECKPOINT_BYTES_PER_EVENT + replaced),
            uncounted_bytes: narrow(held(&record)),
            record,
            previous,
            topics,
        };
        match event.record.is_tombstone() {
            true => event.apart(),
            false => event,
        }
    }

    /// The same event, counting the memory of its new version as well.
    #[must_use]
    pub fn apart(self) -> Self {
        Self {
            bytes: self.bytes.saturating_add(self.uncounted_bytes),
            uncounted_bytes: 0,
            ..self
        }
    }

    /// The key's version after the event; `None` when it was deleted.
    pub fn current(&self) -> Option<&Arc<Record<N>>> {
        Some(&self.record).filter(|record| !record.is_tombstone())
    }

    /// The new version or tombstone, and then the version that it replaced, if any.
    pub fn versions(&self) -> impl Iterator<Item = &Arc<Record<N>>> {
        [&self.record].into_iter().chain(&self.previous)
    }

    /// Whether the new version stands in for the one that it replaced. A history may record that
    /// if it lacks the older one, and knows that every watcher selects both or neither.
    pub fn has_stand_in(&self) -> bool {
        (self.previous.as_ref()).is_some_and(|previous| Arc::ptr_eq(previous, &self.record))
    }

    /// False only if the event is certainly not on this topic.
    #[inline]
    pub fn may_concern(&self, topic: Topic) -> bool {
        self.topics.may_contain(topic)
    }

    /// The memory that keeping this event adds to the live data.
    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    /// The same for a holder that has no live data, and so pays for the new version too.
    pub fn bytes_apart(&self) -> usize {
        self.bytes as usize + self.uncounted_bytes as usize
    }
}
