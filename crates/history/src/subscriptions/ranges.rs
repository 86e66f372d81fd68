//! Finds the ranges that hold a key, without trying the others.
//!
//! It is an interval tree: a treap in order of the ranges' starts, in which each node knows the
//! highest end beneath it.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::KeyRange;

/// Values, each filed under a range and a serial number of its own.
pub struct Ranges<V>(Link<V>);

type Link<V> = Option<Box<Node<V>>>;

struct Node<V> {
    keys: KeyRange,
    serial: u64,
    value: V,
    /// `None` if some range here has no end.
    highest_end: Option<Bytes>,
    lower: Link<V>,
    higher: Link<V>,
}

impl<V> Default for Ranges<V> {
    fn default() -> Self {
        Self(None)
    }
}

impl<V> Ranges<V> {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn insert(&mut self, keys: KeyRange, serial: u64, value: V) {
        let (lower, higher) = split(self.0.take(), (&keys.start, serial));
        let node = Node {
            highest_end: keys.end.clone(),
            keys,
            serial,
            value,
            lower: None,
            higher: None,
        };
        self.0 = join(join(lower, Some(Box::new(node))), higher);
    }

    pub fn remove(&mut self, keys: &KeyRange, serial: u64) {
        let (lower, rest) = split(self.0.take(), (&keys.start, serial));
        let (_removed, higher) = split(rest, (&keys.start, serial + 1));
        self.0 = join(lower, higher);
    }

    /// Visits the value of every range that holds `key`.
    pub fn holding(&self, key: &[u8], mut visit: impl FnMut(&V)) {
        search(&self.0, key, &mut visit);
    }
}

impl<V> Node<V> {
    /// A parent's is higher than its children's. Being as good as random, it keeps the tree shallow.
    fn priority(&self) -> u64 {
        xxh3_64(&self.serial.to_le_bytes())
    }

    fn updated(mut self: Box<Self>) -> Link<V> {
        let mut highest = self.keys.end.as_ref();
        for child in [&self.lower, &self.higher].into_iter().flatten() {
            highest = highest
                .zip(child.highest_end.as_ref())
                .map(|(a, b)| a.max(b));
        }
        self.highest_end = highest.cloned();
        Some(self)
    }
}

/// The nodes that come before `at`, and the rest.
fn split<V>(link: Link<V>, at: (&Bytes, u64)) -> (Link<V>, Link<V>) {
    let Some(mut node) = link else {
        return (None, None);
    };
    let other;
    if (&node.keys.start, node.serial) < at {
        (node.higher, other) = split(node.higher.take(), at);
        (node.updated(), other)
    } else {
        (other, node.lower) = split(node.lower.take(), at);
        (other, node.updated())
    }
}

fn join<V>(lower: Link<V>, higher: Link<V>) -> Link<V> {
    match (lower, higher) {
        (Some(mut lower), Some(higher)) if lower.priority() > higher.priority() => {
            lower.higher = join(lower.higher.take(), Some(higher));
            lower.updated()
        }
        (lower @ Some(_), Some(mut higher)) => {
            higher.lower = join(lower, higher.lower.take());
            higher.updated()
        }
        (lower, higher) => lower.or(higher),
    }
}

fn search<V>(mut link: &Link<V>, key: &[u8], visit: &mut impl FnMut(&V)) {
    while let Some(node) = link
        && node.highest_end.as_deref().is_none_or(|end| key < end)
    {
        search(&node.lower, key, visit);
        if *node.keys.start > *key {
            return;
        }
        if node.keys.contains(key) {
            visit(&node.value);
        }
        link = &node.higher;
    }
}
