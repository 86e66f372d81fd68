//! Finds what has changed in a sorted tree since it was cloned, without looking at the rest.

use std::cmp::Ordering;
use std::sync::Arc;

use super::{Child, Node, Tree};

/// A part of a tree that is yet to be compared.
enum Part<'a, T> {
    Item(&'a T),
    Subtree(&'a Child<T>),
}

/// The parts of one tree that are yet to be compared, with the first on top.
struct Parts<'a, T>(Vec<Part<'a, T>>);

impl<T: Clone + PartialEq> Tree<T> {
    /// The items that differ between `earlier` and this tree, as each was and is. Both trees are
    /// sorted by `key`, which no two items of a tree share.
    ///
    /// Subtrees that both have are skipped, so it takes O(log n) for each edit since a clone.
    pub fn changes_since<'a, K: Ord>(
        &'a self,
        earlier: &'a Self,
        key: impl Fn(&T) -> K,
    ) -> impl Iterator<Item = (Option<&'a T>, Option<&'a T>)> {
        let (mut old, mut new) = (Parts::of(earlier), Parts::of(self));
        std::iter::from_fn(move || {
            loop {
                let order = match (old.0.last(), new.0.last()) {
                    (None, None) => return None,
                    (Some(_), None) => Ordering::Less,
                    (None, Some(_)) => Ordering::Greater,
                    (Some(was), Some(is)) if was.is_same_as(is) => {
                        old.0.pop();
                        new.0.pop();
                        continue;
                    }
                    // Of two parts that begin alike, the larger may contain the other.
                    (Some(was), Some(is)) => (key(was.first()).cmp(&key(is.first())))
                        .then(is.subtree_len().cmp(&was.subtree_len())),
                };
                let was = order.is_le().then(|| old.take_item_or_open()).flatten();
                let is = order.is_ge().then(|| new.take_item_or_open()).flatten();
                if was.is_some() || is.is_some() {
                    return Some((was, is));
                }
            }
        })
    }
}

impl<T: Clone + PartialEq> Part<'_, T> {
    fn first(&self) -> &T {
        match self {
            Self::Item(item) => item,
            Self::Subtree(child) => child.first(),
        }
    }

    fn subtree_len(&self) -> Option<usize> {
        match self {
            Self::Item(_) => None,
            Self::Subtree(child) => Some(child.len),
        }
    }

    fn is_same_as(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Item(one), Self::Item(other)) => one == other,
            (Self::Subtree(one), Self::Subtree(other)) => Arc::ptr_eq(&one.node, &other.node),
            _ => false,
        }
    }
}

impl<'a, T> Parts<'a, T> {
    fn of(tree: &'a Tree<T>) -> Self {
        Self(tree.root.iter().map(Part::Subtree).collect())
    }

    /// Takes the first part if it is an item, and otherwise replaces it with what it holds.
    fn take_item_or_open(&mut self) -> Option<&'a T> {
        match self.0.pop()? {
            Part::Item(item) => return Some(item),
            Part::Subtree(child) => match &*child.node {
                Node::Leaf(items) => self.0.extend(items.iter().rev().map(Part::Item)),
                Node::Branch { children, .. } => {
                    self.0.extend(children.iter().rev().map(Part::Subtree));
                }
            },
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_changes_are_those_between_two_maps(
            len in 0..2000_u32,
            edits in vec((0..4000_u32, 1..60_u32, prop::option::of(0..2_u8)), 0..60),
        ) {
            let before = BTreeMap::from_iter((0..len).map(|nth| (2 * nth, 0)));
            let earlier: Tree<_> = before.clone().into_iter().collect();
            let (mut after, mut later) = (before.clone(), earlier.clone());
            for (first, run, value) in edits {
                for key in first..first + run {
                    let position = later.partition_point(|it| it.0 < key);
                    if after.remove(&key).is_some() {
                        later.remove(position);
                    }
                    if let Some(value) = value {
                        after.insert(key, value);
                        later.insert(position, (key, value));
                    }
                }
            }
            let keys = BTreeSet::from_iter(before.keys().chain(after.keys()));
            let expected = keys.into_iter().map(|key| {
                let item = |map: &BTreeMap<u32, u8>| Some((*key, *map.get(key)?));
                (item(&before), item(&after))
            });
            let found = later.changes_since(&earlier, |it| it.0);
            prop_assert_eq!(
                Vec::from_iter(found.map(|(was, is)| (was.copied(), is.copied()))),
                Vec::from_iter(expected.filter(|(was, is)| was != is))
            );
        }
    }

    #[test]
    fn a_few_edits_in_a_large_tree_take_few_comparisons() {
        let earlier: Tree<_> = (0..200_000).map(|nth| 2 * nth).collect();
        let mut later = earlier.clone();
        later.remove(150_000);
        later.insert(5000, 9999);
        later.remove(0);
        let looks = Cell::new(0);
        let changes = later.changes_since(&earlier, |it| {
            looks.set(looks.get() + 1);
            *it
        });
        assert_eq!(changes.count(), 3);
        assert!(looks.get() < 200, "{looks:?}");
    }
}
