//! Decodes upstream's events, and pairs each with the version that it replaced.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use tidemark_history::{Key, Revision, Value, ValueRef};
use tidemark_kube::Catalog;
use tidemark_kv::block::Entry;
use tidemark_proto::mvccpb::KeyValue;
use tidemark_slices as slices;

use crate::index::{Event, Index, Record, admit};
use crate::upstream::ReplacedVersions;

/// A longer run of events is decoded on all cores.
const SHORT_RUN: usize = 4096;

/// An event as upstream sent it.
pub struct RawEvent {
    pub version: KeyValue,
    /// Boxed, because a huge revision holds all its events at once, and most watches ask for none.
    pub previous: Option<Box<KeyValue>>,
    /// The values of both, if they came as upstream holds them. Those above are then empty.
    pub held: Option<Box<[Value; 2]>>,
}

impl RawEvent {
    fn entry(&self) -> Entry<'_> {
        self.with_value(&self.version, 0)
    }

    pub fn previous_entry(&self) -> Option<Entry<'_>> {
        Some(self.with_value(self.previous.as_ref()?, 1))
    }

    fn with_value<'a>(&'a self, version: &'a KeyValue, position: usize) -> Entry<'a> {
        let mut entry = Entry::from(version);
        if let Some(held) = &self.held {
            entry.value = ValueRef::Value(&held[position]);
        }
        entry
    }
}

/// A new version of a key, or its tombstone.
pub struct Change {
    pub record: Arc<Record>,
    /// `None` if the key was created, or if nobody asked for it.
    pub previous: Option<Arc<Record>>,
}

impl Change {
    /// The memory of both versions.
    pub fn bytes(&self) -> usize {
        self.record.bytes() + self.previous.as_ref().map_or(0, |it| it.bytes())
    }

    fn replaced_bytes(&self) -> usize {
        let tombstone = Some(&self.record).filter(|record| record.is_tombstone());
        (tombstone.into_iter().chain(&self.previous))
            .map(|it| it.bytes())
            .sum()
    }

    /// Whether it has the version that it replaced, if there was one.
    pub fn is_complete(&self) -> bool {
        self.previous.is_some() || self.record.version == 1
    }
}

impl From<slices::Change<Arc<Record>>> for Change {
    fn from(slices::Change { record, previous }: slices::Change<Arc<Record>>) -> Self {
        Self { record, previous }
    }
}

/// A run of changes, oldest first.
pub struct Changes {
    catalog: Arc<Catalog>,
    pub all: VecDeque<Change>,
    /// The latest revision with an update or a deletion whose previous version is unknown.
    /// Compaction takes those away before it takes the events, and a selector needs them.
    pub incomplete: Option<Revision>,
    /// The memory of all the versions in `all`, each counted once.
    pub bytes: usize,
    /// The part of that which a window pays for: the replaced versions, and the tombstones.
    replaced_bytes: usize,
    /// The last version of each key in the run.
    latest: HashMap<Key, Arc<Record>>,
}

impl Changes {
    pub fn new(catalog: Arc<Catalog>) -> Self {
        Self {
            catalog,
            all: VecDeque::new(),
            incomplete: None,
            bytes: 0,
            replaced_bytes: 0,
            latest: HashMap::new(),
        }
    }

    /// Adds events without their previous versions.
    pub fn extend_alone(&mut self, events: &[RawEvent]) {
        let decode = |event: &RawEvent| Change {
            record: admit(&self.catalog, event.entry()),
            previous: None,
        };
        if events.len() <= SHORT_RUN {
            self.all.extend(events.iter().map(decode));
        } else {
            self.all
                .extend(events.par_iter().map(decode).collect::<Vec<_>>());
        }
    }

    /// Adds an event from a watch that asked for previous versions.
    pub fn push_event(&mut self, event: &RawEvent) {
        let record = admit(&self.catalog, event.entry());
        self.push(record, |catalog| {
            Some(admit(catalog, event.previous_entry()?))
        });
    }

    /// Adds a change. `sent` is asked for its previous version only if that is not in this run. That
    /// keeps each version once, and is also what makes it right: etcd can change a key twice in one
    /// revision, and what it then sends as the previous version skips the first change.
    pub fn push(
        &mut self,
        record: Arc<Record>,
        sent: impl FnOnce(&Catalog) -> Option<Arc<Record>>,
    ) {
        let previous = match self.latest.insert(record.key.clone(), record.clone()) {
            Some(earlier) => Some(earlier).filter(|earlier| !earlier.is_tombstone()),
            None => sent(&self.catalog).inspect(|sent| self.bytes += sent.bytes()),
        };
        if previous.is_none() && record.version != 1 {
            self.incomplete = Some(record.mod_revision);
        }
        self.bytes += record.bytes();
        let change = Change { record, previous };
        self.replaced_bytes += change.replaced_bytes();
        self.all.push_back(change);
    }

    /// Notes that the events up to `revision` could not all be read. What was read before them is
    /// dropped, since any of its versions may have been replaced in the gap.
    pub fn skip_through(&mut self, revision: Revision) {
        *self = Self::new(self.catalog.clone());
        self.incomplete = Some(revision);
    }

    /// Drops the oldest changes until the rest would add at most `max_bytes` to a window, and counts
    /// their revisions as incomplete.
    pub fn shrink_to(&mut self, max_bytes: usize) {
        while let Some(oldest) = self.all.pop_front_if(|_| self.replaced_bytes > max_bytes) {
            self.replaced_bytes -= oldest.replaced_bytes();
            self.bytes -= oldest.previous.map_or(0, |old| old.bytes());
            if self.is_unreplaced(&oldest.record) {
                self.bytes -= oldest.record.bytes();
            }
            if self.is_latest(&oldest.record) {
                self.latest.remove(&oldest.record.key);
            }
            self.incomplete = self.incomplete.max(Some(oldest.record.mod_revision));
        }
    }

    /// Gives each damaged value [the version that it replaced](ReplacedVersions).
    pub async fn complete_damaged(&mut self, replaced: &mut ReplacedVersions) {
        replaced.complete_changes(self.all.make_contiguous()).await;
        for Change { record, .. } in &self.all {
            if record.value.replaced().is_some()
                && let Some(latest) = self.latest.get_mut(&record.key)
                && latest.mod_revision == record.mod_revision
            {
                *latest = record.clone();
            }
        }
    }

    /// The events after `floor`.
    pub fn into_events(self, index: &Index, floor: Revision) -> Vec<Event> {
        let all = self.all.into_iter();
        let event = |Change { record, previous }| Event::new(index, record, previous);
        Vec::from_iter(all.filter(|it| it.record.mod_revision > floor).map(event))
    }

    fn is_latest(&self, record: &Arc<Record>) -> bool {
        (self.latest.get(&record.key)).is_some_and(|latest| Arc::ptr_eq(latest, record))
    }

    /// Whether no later change has it as its previous version.
    fn is_unreplaced(&self, record: &Arc<Record>) -> bool {
        record.is_tombstone() || self.is_latest(record)
    }
}

/// Reads the events of one of Tidemark's blocks, which must lie from `lowest` up to `through`.
pub fn paired(
    versions: Vec<Arc<Record>>,
    mut lowest: Revision,
    through: Revision,
) -> anyhow::Result<Vec<Change>> {
    let (mut versions, mut changes) = (versions.into_iter(), Vec::new());
    while let Some(record) = versions.next() {
        let revision = record.mod_revision;
        ensure!(
            (lowest..=through).contains(&revision),
            "it sent revision {revision} out of order"
        );
        lowest = revision;
        let previous = match record.version {
            1 => None,
            _ => {
                let previous = versions
                    .next()
                    .filter(|previous| previous.key == record.key);
                Some(previous.context("it sent no previous version")?)
            }
        };
        changes.push(Change { record, previous });
    }
    Ok(changes)
}

#[test]
fn a_version_from_before_a_gap_is_never_taken_for_the_previous_one() {
    let version = |key: &'static str, create_revision, mod_revision, version| KeyValue {
        key: key.into(),
        create_revision,
        mod_revision,
        version,
        ..KeyValue::default()
    };
    let mut changes = Changes::new(Arc::new(Catalog::new("/registry/", "").unwrap()));
    let push = |changes: &mut Changes, version, previous: Option<KeyValue>| {
        let previous = previous.map(Box::new);
        changes.push_event(&RawEvent {
            version,
            previous,
            held: None,
        });
        let pushed = changes.all.back().unwrap();
        pushed.previous.as_ref().map(|it| it.mod_revision.0)
    };
    push(&mut changes, version("/deleted", 2, 2, 1), None);
    push(&mut changes, version("/updated", 3, 3, 1), None);
    changes.skip_through(Revision(4));
    let created_again = push(&mut changes, version("/deleted", 5, 5, 1), None);
    let in_the_gap = Some(version("/updated", 3, 4, 2));
    let updated = push(&mut changes, version("/updated", 3, 6, 3), in_the_gap);
    assert_eq!((created_again, updated), (None, Some(4)));
    assert_eq!(changes.incomplete, Some(Revision(4)));
}
