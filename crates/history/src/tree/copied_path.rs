//! Lets another thread copy the nodes that an edit is going to change.
//!
//! Most of an edit's time goes into copying the lowest nodes on its path, which older trees share and
//! no processor cache holds. That can be done in an older tree: if those nodes are still the same when
//! the edit comes, their copies take their place, and it works in those.

use std::hint::black_box;
use std::sync::Arc;

use super::{Child, Node, Tree, descend};

/// A path is copied from a subtree that holds at most one in this many of the items. The nodes above
/// it are seldom cold, and another edit has usually replaced them by the time that the copy is due.
const SUBTREES: usize = 512;

/// A subtree, and an equal one that does not share the nodes above some position.
pub(crate) struct CopiedPath<T> {
    /// Holding it keeps any tree from changing it in place.
    original: Child<T>,
    copy: Child<T>,
}

impl<T> Tree<Arc<T>> {
    /// `None` in a small tree, where it would not pay.
    pub(crate) fn copy_path(&self, mut position: usize) -> Option<CopiedPath<Arc<T>>> {
        let mut original = self.root.as_ref()?;
        while original.len > self.len() / SUBTREES {
            let Node::Branch { children, .. } = &*original.node else {
                return None;
            };
            original = &children[descend(children, &mut position)];
        }
        let (original, mut copy) = (original.clone(), original.clone());
        let mut lowest = &mut copy;
        while let Node::Branch { children, .. } = lowest.own_node(Arc::strong_count) {
            let index = descend(children, &mut position);
            lowest = &mut children[index];
        }
        Some(CopiedPath { original, copy })
    }

    /// Exchanges the subtree at `position` for the copy, if it is still the original. The contents are
    /// the same either way.
    pub(crate) fn take_path(&mut self, mut position: usize, path: &mut CopiedPath<Arc<T>>) {
        let Some(mut child) = self.root.as_mut() else {
            return;
        };
        // A subtree that has been edited is about as large as it was, and its parent several times that.
        while child.len > 2 * path.original.len {
            let Node::Branch { children, .. } = child.own_node(Arc::strong_count) else {
                return;
            };
            let index = descend(children, &mut position);
            child = &mut children[index];
        }
        if Arc::ptr_eq(&child.node, &path.original.node) {
            std::mem::swap(child, &mut path.copy);
        }
    }
}

impl<T: Clone> Tree<T> {
    /// Reads the items at `positions` in step, so that their waits for memory overlap.
    pub(crate) fn warm(&self, positions: impl Iterator<Item = usize>, peek: impl Fn(&T) -> u8) {
        let Some(root) = &self.root else { return };
        let mut places: Vec<_> = positions.map(|position| (&*root.node, position)).collect();
        while let Some((Node::Branch { .. }, _)) = places.first() {
            // A search branches on what it reads, which would hold up the reads after it.
            black_box(places.iter().fold(0, |all, (node, _)| match node {
                Node::Branch { children, .. } => {
                    children.iter().step_by(4).fold(all, |all, it| all ^ it.len)
                }
                Node::Leaf(_) => all,
            }));
            for (node, position) in &mut places {
                if let Node::Branch { children, .. } = node {
                    *node = &children[descend(children, position)].node;
                }
            }
        }
        let items = places.iter().filter_map(|(leaf, at)| leaf.first_of(*at));
        black_box(items.fold(0, |all, item| all ^ peek(item)));
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const LEN: usize = 120_000;

    fn numbers() -> Tree<Arc<usize>> {
        (0..LEN).map(Arc::new).collect()
    }

    #[test]
    fn an_edit_works_in_the_copy() {
        let older = numbers();
        let (mut tree, mut path) = (older.clone(), older.copy_path(777).unwrap());
        tree.take_path(777, &mut path);
        let leaf = tree.leaf_at(777).0.as_ptr();
        tree.replace(777, Arc::new(0));
        assert_eq!(tree.leaf_at(777).0.as_ptr(), leaf);
        assert_eq!(older.get(777), Some(&Arc::new(777)));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn no_copy_changes_the_contents_however_stale(edits in vec((0..1500usize, 0..3u8), 0..200)) {
            let older = numbers();
            let (mut tree, mut expected) = (older.clone(), Vec::from_iter(0..LEN));
            let paths: Vec<_> = edits.iter().map(|&(at, _)| older.copy_path(at).unwrap()).collect();
            for ((at, kind), mut path) in edits.into_iter().zip(paths) {
                tree.take_path(at, &mut path);
                match kind {
                    0 => _ = (tree.remove(at), expected.remove(at)),
                    1 => _ = (tree.insert(at, Arc::new(LEN)), expected.insert(at, LEN)),
                    _ => (_, expected[at]) = (tree.replace(at, Arc::new(LEN)), LEN),
                }
            }
            prop_assert!(tree.iter().map(|item| **item).eq(expected));
            prop_assert!(older.iter().map(|item| **item).eq(0..LEN));
        }
    }
}
