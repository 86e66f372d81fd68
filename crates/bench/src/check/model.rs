//! The store's history according to the writers, and what each selector should see of it.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::clock::Micros;
use crate::objects::{
    Catalog, Contents, Filter, Fingerprint, KeyId, Placement, Revision, SHARDS, Selector,
};
use crate::observation::Event;

/// What a put stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// By encoding. It is zero for one that is neither stored nor read.
    pub digests: [u64; 2],
    pub placement: Placement,
}

/// One key's part in a committed write.
#[derive(Clone, Copy, Debug)]
pub struct Change {
    pub revision: Revision,
    pub key: KeyId,
    /// `None` for a deletion.
    pub version: Option<Version>,
    pub sent: Micros,
    pub answered: Micros,
}

/// What is known of when a change was made.
#[derive(Clone, Copy)]
pub struct Origin {
    pub sent: Micros,
    /// When the last of its write and those of all lower revisions was sent. It was committed later.
    pub committable: Micros,
    /// When its write, or one of a higher revision, was first acknowledged.
    pub acknowledged: Micros,
}

/// An event that a selector's watchers must get.
#[derive(Clone, Copy)]
pub struct Step {
    pub event: Event,
    /// The selection once this event is applied.
    pub contents: Contents,
    pub origin: Origin,
}

impl Step {
    pub fn revision(&self) -> Revision {
        self.event.object.revision
    }
}

/// All of a selector's steps since the store was empty, ordered by revision and key.
#[derive(Clone)]
pub struct Timeline(pub Arc<[Step]>);

impl Timeline {
    /// The position of the first step after `revision`.
    pub fn after(&self, revision: Revision) -> usize {
        self.0.partition_point(|step| step.revision() <= revision)
    }

    pub fn contents_at(&self, revision: Revision) -> Contents {
        self.0[..self.after(revision)]
            .last()
            .map(|step| step.contents)
            .unwrap_or_default()
    }
}

pub struct Model {
    catalog: Catalog,
    /// Ordered by revision and key. The other fields hold positions in this.
    changes: Vec<Change>,
    /// For each change, the put that it replaced.
    replaced: Vec<Option<u32>>,
    /// For each change, the latest `sent` so far.
    committable: Vec<Micros>,
    /// For each change, the earliest `answered` from there on.
    acknowledged: Vec<Micros>,
    by_key: Vec<Vec<u32>>,
    /// The changes into, out of or within each node and each shard.
    by_node: Vec<Vec<u32>>,
    by_shard: Vec<Vec<u32>>,
    /// Each is built by the first thread that needs it.
    timelines: Mutex<HashMap<Selector, Arc<OnceLock<Timeline>>>>,
}

impl Model {
    pub fn new(catalog: Catalog, mut changes: Vec<Change>) -> Self {
        changes.sort_unstable_by_key(|change| (change.revision, change.key));
        let mut by_key = vec![Vec::<u32>::new(); catalog.key_count()];
        let mut by_node = vec![Vec::<u32>::new(); catalog.nodes as usize];
        let mut by_shard = vec![Vec::<u32>::new(); SHARDS.into()];
        let mut replaced = Vec::with_capacity(changes.len());
        for (position, change) in (0..).zip(&changes) {
            let history = &mut by_key[change.key as usize];
            let previous = history
                .last()
                .copied()
                .filter(|&last| changes[last as usize].version.is_some());
            history.push(position);
            replaced.push(previous);
            let old = previous.and_then(|previous| changes[previous as usize].version);
            for Version { placement, .. } in old.into_iter().chain(change.version) {
                for positions in [
                    &mut by_node[placement.node as usize],
                    &mut by_shard[usize::from(placement.shard)],
                ] {
                    if positions.last() != Some(&position) {
                        positions.push(position);
                    }
                }
            }
        }
        let latest = |so_far: &mut Micros, change: &Change| {
            *so_far = change.sent.max(*so_far);
            Some(*so_far)
        };
        let earliest = |so_far: &mut Micros, change: &Change| {
            *so_far = change.answered.min(*so_far);
            Some(*so_far)
        };
        let mut acknowledged: Vec<_> = changes.iter().rev().scan(Micros::MAX, earliest).collect();
        acknowledged.reverse();
        Self {
            catalog,
            acknowledged,
            committable: changes.iter().scan(Micros::MIN, latest).collect(),
            changes,
            replaced,
            by_key,
            by_node,
            by_shard,
            timelines: Mutex::default(),
        }
    }

    pub fn timeline(&self, selector: Selector) -> Timeline {
        let slot = self.timelines.lock().entry(selector).or_default().clone();
        slot.get_or_init(|| self.build(selector)).clone()
    }

    fn build(&self, selector: Selector) -> Timeline {
        let keys = self.catalog.collection(selector).keys_for(selector.filter);
        let candidates: Box<dyn Iterator<Item = u32>> = match selector.filter {
            Filter::Node(node) => Box::new(self.by_node[node as usize].iter().copied()),
            Filter::ShardEquals(shard) => {
                Box::new(self.by_shard[usize::from(shard)].iter().copied())
            }
            // A key's uid never changes, so a change is in the range if either of its versions is.
            Filter::UidHash { .. } => {
                Box::new((0..).zip(&self.changes).filter_map(|(position, change)| {
                    let admitted = |version: Version| selector.filter.admits(version.placement);
                    change.version.is_none_or(admitted).then_some(position)
                }))
            }
            _ => {
                let mut positions = self.by_key[keys.start as usize..keys.end as usize].concat();
                positions.sort_unstable();
                Box::new(positions.into_iter())
            }
        };
        let selected = |position: u32| {
            let Change {
                revision,
                key,
                version,
                ..
            } = self.changes[position as usize];
            let version = version.filter(|version| {
                keys.contains(&key) && selector.filter.admits(version.placement)
            })?;
            Some(Fingerprint {
                key,
                revision,
                digest: version.digests[selector.encoding as usize],
            })
        };
        let mut contents = Contents::default();
        let steps = candidates.filter_map(|position| {
            let Change { revision, sent, .. } = self.changes[position as usize];
            let (old, new) = (
                self.replaced[position as usize].and_then(selected),
                selected(position),
            );
            old.inspect(|old| contents.remove(*old));
            new.inspect(|new| contents.add(*new));
            Some(Step {
                event: Event::between(old, new, revision)?,
                contents,
                origin: Origin {
                    sent,
                    committable: self.committable[position as usize],
                    acknowledged: self.acknowledged[position as usize],
                },
            })
        });
        Timeline(steps.collect())
    }
}
