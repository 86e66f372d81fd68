//! Puts a slice stream's events together into whole revisions, in bounded memory.
//!
//! One range deletion can bring more than the window holds. Such a revision is discarded, and only
//! the slices that it concerns are dropped. Their readers come back and fetch their own parts of it.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::ensure;
use tidemark_history::{Revision, Topic};
use tidemark_kube::{Catalog, own_keys};
use tidemark_slices::{Part, Slice};

use crate::change::Change;
use crate::upstream::Batch;

pub struct Assembly {
    pub catalog: Arc<Catalog>,
    max_revision_bytes: usize,
    /// Every event up to here is in a batch that has been made.
    pub through: Revision,
    /// The events of later revisions, which further messages may add to.
    events: Vec<Change>,
    /// The latest of those revisions, and the bytes that it has brought.
    latest: (Revision, usize),
    discarded: Discarded,
}

/// What the discarded events concerned.
#[derive(Default)]
pub struct Discarded(HashSet<Topic>);

impl Assembly {
    pub fn new(catalog: Arc<Catalog>, max_revision_bytes: usize, through: Revision) -> Self {
        Self {
            catalog,
            max_revision_bytes,
            through,
            events: Vec::new(),
            latest: (through, 0),
            discarded: Discarded::default(),
        }
    }

    pub fn push(&mut self, change: Change) -> anyhow::Result<()> {
        let (revision, lowest) = (
            change.record.mod_revision,
            self.latest.0.max(self.through + 1),
        );
        ensure!(
            revision >= lowest,
            "revision {revision} arrived when {lowest} or later was due"
        );
        if revision > self.latest.0 {
            self.latest = (revision, 0);
        }
        self.latest.1 += change.bytes();
        self.events.push(change);
        let mut records = Vec::new();
        while self.latest.1 > self.max_revision_bytes
            && let Some(change) = self.events.pop_if(|it| it.record.mod_revision == revision)
        {
            match own_keys::prefix_of_record(&change.record.key) {
                // An edge must never miss a change of its collections.
                Some(_) => records.push(change),
                None => self.discarded.note(&self.catalog, &change),
            }
        }
        self.events.extend(records.into_iter().rev());
        Ok(())
    }

    /// The events up to `through`, if that is progress. The batch is complete only for the slices
    /// that the discarded events do not concern.
    pub fn finish(&mut self, through: Revision) -> Option<(Batch, Discarded)> {
        (through > self.through).then(|| {
            self.through = through;
            let whole = (self.events).partition_point(|it| it.record.mod_revision <= through);
            let later = self.events.split_off(whole);
            let changes = std::mem::replace(&mut self.events, later);
            (
                Batch {
                    changes,
                    through,
                    for_witness: None,
                },
                std::mem::take(&mut self.discarded),
            )
        })
    }
}

impl Discarded {
    fn note(&mut self, catalog: &Catalog, change: &Change) {
        let key = &change.record.key;
        self.0.extend(Topic::of_key(key));
        let Some(collection) = catalog.collection_of(key) else {
            return;
        };
        for version in change.previous.iter().chain([&change.record]) {
            let owner = (version.note.as_ref()).map(|it| it.owner(collection, key));
            let topic = owner.map(|owner| owner_topic(collection.prefix.as_bytes(), owner));
            self.0.extend(topic);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn concerns(&self, slice: &Slice) -> bool {
        let Some(Part::Owner(owner)) = slice.filter.as_ref().map(|filter| &filter.part) else {
            return self.0.contains(&Topic::of_range(&slice.keys));
        };
        let owners = [Some(&owner[..]), None].into_iter();
        owners
            .map(|it| owner_topic(&slice.keys.start, it))
            .any(|it| self.0.contains(&it))
    }
}

/// `None` is the owner of an unreadable value, which is in every owner's slice.
fn owner_topic(prefix: &[u8], owner: Option<&[u8]>) -> Topic {
    let owned = Topic::of_name(prefix).and(b"owner");
    owner.map_or(owned, |owner| owned.and(owner))
}
