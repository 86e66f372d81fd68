//! Keeps a run of a tree's items without copying them, and without keeping the rest alive.

use std::collections::VecDeque;
use std::ops::Range;

use super::Tree;

/// A queue of consecutive items that shares its tree's nodes. It takes O(log n) memory.
pub(crate) struct Excerpt<T> {
    /// Whole subtrees and, at either end, part of a leaf. No range is empty.
    parts: VecDeque<(Tree<T>, Range<usize>)>,
}

impl<T> Default for Excerpt<T> {
    fn default() -> Self {
        Self {
            parts: VecDeque::new(),
        }
    }
}

impl<T: Clone> Excerpt<T> {
    pub fn new(tree: &Tree<T>, positions: Range<usize>) -> Self {
        let mut parts = VecDeque::new();
        tree.cover(positions, |child, run| {
            let root = Some(child.clone());
            parts.push_back((Tree { root }, run));
        });
        Self { parts }
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Takes the first item that is `wanted`, and forgets those before it.
    pub fn take_first(&mut self, mut wanted: impl FnMut(&T) -> bool) -> Option<T> {
        let mut found = None;
        while found.is_none()
            && let Some((tree, rest)) = self.parts.front_mut()
        {
            let mut items = tree.slice(rest.clone());
            found = items.find(|item| wanted(item)).cloned();
            rest.start = rest.end - items.len();
            if items.len() == 0 {
                self.parts.pop_front();
            }
        }
        if self.parts.is_empty() {
            self.parts.shrink_to_fit();
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;

    use super::super::MAX_WIDTH;
    use super::*;

    proptest! {
        #[test]
        fn an_excerpt_gives_its_items_in_order_and_keeps_few_others_alive(
            length in 0..3000usize,
            (start, end) in (0..3000usize, 0..3100usize),
            every in 1..50usize,
        ) {
            let tree: Tree<_> = (0..length).map(Arc::new).collect();
            let all: Vec<_> = tree.iter().map(Arc::downgrade).collect();
            let mut excerpt = Excerpt::new(&tree, start..end);
            drop(tree);
            let inside = start..end.min(length);
            let alive = all.iter().filter(|item| item.strong_count() > 0).count();
            prop_assert!(alive <= inside.len() + 2 * MAX_WIDTH);
            let taken = std::iter::from_fn(|| excerpt.take_first(|item| **item % every == 0));
            prop_assert!(taken.map(|item| *item).eq(inside.filter(|item| item % every == 0)));
            prop_assert!(excerpt.is_empty());
        }
    }
}
