//! Decides what each write does.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, LogNormal, Zipf};

use crate::link::Share;
use crate::objects::{Catalog, KeyId, Placement, SHARDS, uid, uid_hash};
use crate::workload::WriteMix;

/// With this, one node in a hundred has about three times the mean number of pods.
const NODE_LOAD_SIGMA: f64 = 0.5;
/// A prime above any key count, which scatters the popular keys over the key space.
const SCATTER: u64 = 4_294_967_311;

/// A put of the key with this placement, or its deletion.
pub type Operation = (KeyId, Option<Placement>);

#[derive(Clone, Copy)]
enum Choice {
    Update,
    Create,
    Delete,
    Reassign,
    Relabel,
    Transaction,
}

struct Keys {
    range: std::ops::Range<KeyId>,
    popularity: Zipf<f64>,
    /// May hold keys that an update has since created again.
    absent: VecDeque<KeyId>,
}

/// Tracks what the writers intend, which shapes the load. The checker never sees this: it goes by
/// what the store acknowledged.
pub struct Planner {
    seed: u64,
    random: SmallRng,
    collections: Vec<Keys>,
    /// `None` if no collection is written to.
    busyness: Option<WeightedIndex<f64>>,
    choices: [Choice; 6],
    weights: WeightedIndex<f64>,
    nodes: WeightedIndex<f64>,
    placements: Vec<Option<Placement>>,
}

impl Planner {
    pub fn new(catalog: &Catalog, mix: &WriteMix) -> Result<Self> {
        let mut random = SmallRng::seed_from_u64(catalog.seed);
        let load = LogNormal::new(0.0, NODE_LOAD_SIGMA)?;
        let nodes = WeightedIndex::new(load.sample_iter(&mut random).take(catalog.nodes as usize))?;
        let keys = |collection: &crate::objects::Collection| {
            Ok(Keys {
                range: collection.keys.clone(),
                popularity: Zipf::new(collection.keys.len() as f64, mix.zipf_exponent)
                    .context("zipf_exponent")?,
                absent: (collection.keys.start + collection.objects..collection.keys.end).collect(),
            })
        };
        let weighted = [
            (Choice::Update, mix.update),
            (Choice::Create, mix.create),
            (Choice::Delete, mix.delete),
            (Choice::Reassign, mix.reassign),
            (Choice::Relabel, mix.relabel),
            (Choice::Transaction, mix.transaction),
        ];
        Ok(Self {
            seed: catalog.seed,
            random,
            collections: catalog
                .collections
                .iter()
                .map(keys)
                .collect::<Result<_>>()?,
            busyness: None,
            choices: weighted.map(|(choice, _)| choice),
            weights: WeightedIndex::new(weighted.map(|(_, weight)| weight))
                .context("the weights in [writes]")?,
            nodes,
            placements: vec![None; catalog.key_count()],
        })
    }

    /// Takes each collection's share of the writes from now on.
    pub fn set_rates(&mut self, rates: &[f64]) {
        // Writes that are already due keep the last shares.
        self.busyness = WeightedIndex::new(rates).ok().or(self.busyness.take());
    }

    /// Creates `key` somewhere.
    pub fn place(&mut self, key: KeyId) -> Operation {
        let placement = self.anywhere();
        self.set(key, Some(placement))
    }

    /// Plans one write for every writer, and returns this one's.
    pub fn next_of(&mut self, share: Share) -> Vec<Operation> {
        let mut round: Vec<_> = (0..share.of).map(|_| self.next()).collect();
        round.swap_remove(share.position as usize)
    }

    /// The next write's operations, all on different keys. Empty if nothing is to be written.
    fn next(&mut self) -> Vec<Operation> {
        let Some(busyness) = &self.busyness else {
            return Vec::new();
        };
        let collection = busyness.sample(&mut self.random);
        let key = self.popular(collection);
        let fresh = self.anywhere();
        let current = self.placements[key as usize].unwrap_or(fresh);
        let operations = match self.choices[self.weights.sample(&mut self.random)] {
            Choice::Update => vec![(key, Some(current))],
            Choice::Reassign => vec![(
                key,
                Some(Placement {
                    node: fresh.node,
                    ..current
                }),
            )],
            Choice::Relabel => vec![(
                key,
                Some(Placement {
                    shard: fresh.shard,
                    ..current
                }),
            )],
            Choice::Create => vec![(self.vacant(collection).unwrap_or(key), Some(fresh))],
            Choice::Delete => vec![(self.victim(collection), None)],
            Choice::Transaction => self.replacement(collection, key, current),
        };
        operations
            .into_iter()
            .map(|(key, placement)| self.set(key, placement))
            .collect()
    }

    /// Replaces one object by another on its node, so that one watcher gets several events in a
    /// revision, and updates `key` beside them.
    fn replacement(&mut self, collection: usize, key: KeyId, current: Placement) -> Vec<Operation> {
        let successor = self.vacant(collection);
        let victim = self.victim(collection);
        let vacated = self.placements[victim as usize].unwrap_or(current);
        let mut operations = vec![(key, Some(current)), (victim, None)];
        operations.extend(successor.map(|successor| (successor, Some(vacated))));
        operations.sort_by_key(|(key, _)| *key);
        operations.dedup_by_key(|(key, _)| *key);
        operations
    }

    fn set(&mut self, key: KeyId, placement: Option<Placement>) -> Operation {
        let placement = placement.map(|placement| Placement {
            uid_hash: uid_hash(uid(self.seed, key).as_bytes()),
            ..placement
        });
        self.placements[key as usize] = placement;
        (key, placement)
    }

    fn anywhere(&mut self) -> Placement {
        Placement {
            node: self.nodes.sample(&mut self.random) as u32,
            shard: self.random.random_range(0..SHARDS),
            ..Placement::default()
        }
    }

    fn popular(&mut self, collection: usize) -> KeyId {
        let keys = &self.collections[collection];
        let rank = keys.popularity.sample(&mut self.random) as u64;
        keys.range.start + (rank * SCATTER % keys.range.len() as u64) as KeyId
    }

    fn vacant(&mut self, collection: usize) -> Option<KeyId> {
        std::iter::from_fn(|| self.collections[collection].absent.pop_front())
            .find(|&key| self.placements[key as usize].is_none())
    }

    fn victim(&mut self, collection: usize) -> KeyId {
        let keys = &mut self.collections[collection];
        let key = self.random.random_range(keys.range.clone());
        keys.absent.push_back(key);
        key
    }
}
