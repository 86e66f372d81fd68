//! Loads a whole tree at once.

use std::ops::Range;

use rayon::prelude::*;

use super::{Child, LOADED_WIDTH, Node, Tree};

/// The items that one core loads at a time. They fill whole leaves, so that the number of cores has no
/// bearing on the tree.
const ITEMS_PER_PART: usize = LOADED_WIDTH * 512;

impl<T: Clone> Tree<T> {
    /// Loads `len` items on all cores. `part` gives those at some positions.
    pub fn from_parts<I>(len: usize, part: impl Fn(Range<usize>) -> I + Sync) -> Self
    where
        I: Iterator<Item = T>,
        T: Send + Sync,
    {
        if len <= ITEMS_PER_PART {
            return part(0..len).collect();
        }
        let starts = (0..len).into_par_iter().step_by(ITEMS_PER_PART);
        let parts = starts.map(|start| start..len.min(start + ITEMS_PER_PART));
        let leaves = parts.flat_map_iter(|positions| nodes(part(positions), Node::Leaf));
        Self::from_leaves(leaves.collect())
    }

    fn from_leaves(mut level: Vec<Child<T>>) -> Self {
        while level.len() > 1 {
            level = nodes(level.into_iter(), Node::branch);
        }
        Self { root: level.pop() }
    }
}

impl<T: Clone> FromIterator<T> for Tree<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self::from_leaves(nodes(items.into_iter(), Node::Leaf))
    }
}

fn nodes<T: Clone, E>(
    entries: impl Iterator<Item = E>,
    node: fn(Vec<E>) -> Node<T>,
) -> Vec<Child<T>> {
    let mut entries = entries.fuse();
    std::iter::from_fn(|| {
        let mut group = Vec::with_capacity(LOADED_WIDTH);
        group.extend(entries.by_ref().take(LOADED_WIDTH));
        (!group.is_empty()).then(|| Child::new(node(group)))
    })
    .collect()
}
