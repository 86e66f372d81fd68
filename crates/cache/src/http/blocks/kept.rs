//! A bounded store of blocks, which forgets the oldest first.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::{Arc, Weak};

use tidemark_kube::{CollectionId, Format, Renderer};
use tidemark_mirror::Record;
use tidemark_mirror::ticks::{Ticks, seconds};

use super::Part;
use crate::http::objects::Framing;

/// The least that a block stays after its last reader, if there is room: enough for the slowest
/// of several controllers that started together.
const KEPT_FOR: Ticks = seconds(20);

/// Everything that a block's bytes depend on, besides whether it is compressed.
#[derive(PartialEq, Eq)]
pub struct Name {
    /// Of the parts. It is found before the lock is taken, and once for all the readers of a plan.
    hash: u64,
    collection: CollectionId,
    format: Format,
    /// The records are named by address. A key and a revision would not do: a store that was put
    /// back to an earlier state under the same identity gives them to other contents.
    parts: Vec<(usize, Framing)>,
}

pub struct Kept<B> {
    blocks: HashMap<Arc<Name>, Entry<B>>,
    /// One entry for each of `blocks`.
    oldest_first: VecDeque<Made>,
    /// The sum over `oldest_first`.
    value_bytes: usize,
    now: Ticks,
}

pub struct Entry<B> {
    pub block: B,
    pub name: Weak<Name>,
    /// How many have asked for it.
    pub readers: usize,
    read_at: Ticks,
}

struct Made {
    at: Ticks,
    name: Arc<Name>,
    value_bytes: usize,
    /// Keeps the addresses in the name from being given to other records.
    _addresses: Vec<Weak<Record>>,
}

impl Name {
    pub fn new(renderer: &Renderer, parts: &[Part]) -> Self {
        let address = |&(record, framing): &Part| (Arc::as_ptr(record).addr(), framing);
        let parts = Vec::from_iter(parts.iter().map(address));
        Self {
            hash: foldhash::quality::FixedState::default().hash_one(&parts),
            collection: renderer.collection().id,
            format: renderer.format(),
            parts,
        }
    }
}

impl Hash for Name {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.hash.hash(state);
    }
}

impl<B> Default for Kept<B> {
    fn default() -> Self {
        Self {
            blocks: HashMap::new(),
            oldest_first: VecDeque::new(),
            value_bytes: 0,
            now: 0,
        }
    }
}

impl<B> Kept<B> {
    /// Counts one more reader of the block, if it is here.
    pub fn read(&mut self, name: &Arc<Name>) -> Option<&mut Entry<B>> {
        let entry = self.blocks.get_mut(name)?;
        entry.readers += 1;
        entry.read_at = self.now;
        Some(entry)
    }

    /// Adds the block of `parts`, and forgets others until all their values would fit in `room`.
    pub fn insert(&mut self, name: Arc<Name>, parts: &[Part], block: B, room: usize) {
        let made = Made {
            at: self.now,
            name,
            value_bytes: parts.iter().map(|(record, _)| record.value.len()).sum(),
            _addresses: parts
                .iter()
                .map(|(record, _)| Arc::downgrade(record))
                .collect(),
        };
        self.value_bytes += made.value_bytes;
        let entry = Entry {
            block,
            name: Arc::downgrade(&made.name),
            readers: 1,
            read_at: self.now,
        };
        self.blocks.insert(made.name.clone(), entry);
        self.oldest_first.push_back(made);
        while let Some(oldest) = self.oldest_first.pop_front_if(|_| self.value_bytes > room) {
            self.forget(&oldest);
        }
    }

    pub fn tick(&mut self, now: Ticks) {
        self.now = now;
        let aged = |at: Ticks| now - at > KEPT_FOR;
        while let Some(made) = self.oldest_first.pop_front_if(|made| aged(made.at)) {
            if aged(self.blocks[&made.name].read_at) {
                self.forget(&made);
            } else {
                // Its readers would only make it again.
                self.oldest_first.push_back(Made { at: now, ..made });
            }
        }
    }

    fn forget(&mut self, made: &Made) {
        self.value_bytes -= made.value_bytes;
        self.blocks.remove(&made.name);
    }
}

#[test]
fn a_block_stays_for_as_long_as_it_is_read_and_goes_once_it_is_not() {
    let name = || {
        Arc::new(Name {
            hash: 0,
            collection: CollectionId(1),
            format: Format {
                shape: tidemark_kube::Shape::Object,
                encoding: tidemark_kube::Encoding::Json,
            },
            parts: Vec::new(),
        })
    };
    let mut kept = Kept::default();
    kept.insert(name(), &[], (), usize::MAX);
    for round in 1..=5 {
        kept.tick(round * KEPT_FOR);
        assert!(kept.read(&name()).is_some(), "round {round}");
    }
    kept.tick(8 * KEPT_FOR);
    assert!(kept.read(&name()).is_none());
}
