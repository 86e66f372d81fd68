//! Copies the paths of coming edits ahead of them, on several cores.
//!
//! Most of an edit's time goes into copying the nodes that older trees share. That changes no
//! contents, so it needs no order, and the edits then work in place.

use std::sync::Arc;

use rayon::prelude::*;

use super::{Child, Node, Tree};

/// Fewer paths than this are not worth handing to another core.
const MIN_PARALLEL_PATHS: usize = 8;

impl<T: Send + Sync> Tree<Arc<T>> {
    /// Makes the nodes above these ascending positions this tree's own. On a thread of one of rayon's
    /// pools, it shares the work with that pool.
    pub(crate) fn unshare(&mut self, positions: &[usize]) {
        if let Some(root) = self.root.as_mut().filter(|_| !positions.is_empty()) {
            root.unshare(0, positions);
        }
    }
}

impl<T: Send + Sync> Child<Arc<T>> {
    /// `start` is the position of its first item.
    fn unshare(&mut self, mut start: usize, mut positions: &[usize]) {
        let Node::Branch { children, .. } = self.own_node(Arc::strong_count) else {
            return;
        };
        let is_parallel =
            positions.len() >= MIN_PARALLEL_PATHS && rayon::current_thread_index().is_some();
        let touched = children.iter_mut().filter_map(|child| {
            let (first, own);
            (first, start) = (start, start + child.len);
            (own, positions) = positions.split_at(positions.partition_point(|&at| at < start));
            (!own.is_empty()).then_some((child, first, own))
        });
        let descend = |(child, first, own): (&mut Self, usize, &[usize])| child.unshare(first, own);
        match is_parallel {
            true => Vec::from_iter(touched).into_par_iter().for_each(descend),
            false => touched.for_each(descend),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::btree_set;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_contents_stay_and_edits_there_copy_nothing(
            len in 0..3000usize,
            positions in btree_set(0..3100usize, 0..60),
            is_parallel: bool,
        ) {
            let older: Tree<_> = (0..len).map(Arc::new).collect();
            let (mut tree, positions) = (older.clone(), Vec::from_iter(positions));
            match is_parallel {
                true => rayon::scope(|_| tree.unshare(&positions)),
                false => tree.unshare(&positions),
            }
            prop_assert!(tree.iter().eq(older.iter()));
            for &position in positions.iter().filter(|&&position| position < len) {
                let leaf = tree.leaf_at(position).0.as_ptr();
                tree.replace(position, Arc::new(usize::MAX));
                prop_assert_eq!(tree.leaf_at(position).0.as_ptr(), leaf);
            }
            prop_assert!(older.iter().map(|item| **item).eq(0..len));
        }
    }
}
