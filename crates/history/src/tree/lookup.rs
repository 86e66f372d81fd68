//! Looks up many keys in step, so that their waits for memory overlap.
//!
//! One search follows some twenty pointers that are in no processor cache, each after the last.
//! Here every loop does one such step for all the keys, and the processor runs those side by side.

use std::hint::black_box;

use super::{MAX_WIDTH, Node, Tree, total_len};

impl<T: Clone> Tree<T> {
    /// For each of `keys`, the item that has it, and the position of the last item that is not above
    /// it (or else zero). The items must be sorted by `key_of`.
    pub(crate) fn find_each<'a>(
        &'a self,
        keys: &[&[u8]],
        key_of: impl Fn(&T) -> &[u8],
    ) -> Vec<(usize, Option<&'a T>)> {
        let Some(root) = &self.root else {
            return vec![(0, None); keys.len()];
        };
        // In each key's node, the last entry known not to be above it, or else the first.
        let mut places = vec![(&*root.node, 0); keys.len()];
        let mut positions = vec![0; keys.len()];
        let mut pivots = Vec::with_capacity(keys.len());
        loop {
            for step in (0..MAX_WIDTH.ilog2()).rev().map(|power| 1 << power) {
                pivots.clear();
                pivots.extend(
                    places
                        .iter()
                        .map(|&(node, index)| node.first_of(index + step).map(&key_of)),
                );
                // A comparison branches on what it reads, which would hold up the reads after it.
                let ends = pivots
                    .iter()
                    .flatten()
                    .flat_map(|key| [key.first(), key.last()]);
                black_box(ends.flatten().fold(0, |all, byte| all ^ byte));
                for (((_, index), pivot), key) in places.iter_mut().zip(&pivots).zip(keys) {
                    *index += step * usize::from(pivot.is_some_and(|pivot| pivot <= *key));
                }
            }
            let mut is_at_leaves = true;
            for (place, position) in places.iter_mut().zip(&mut positions) {
                if let (Node::Branch { children, .. }, index) = *place {
                    *position += total_len(&children[..index]);
                    (*place, is_at_leaves) = ((&*children[index].node, 0), false);
                }
            }
            if is_at_leaves {
                let found = places.into_iter().zip(positions).zip(keys).map(
                    |(((leaf, index), start), key)| {
                        (
                            start + index,
                            leaf.first_of(index).filter(|item| key_of(item) == *key),
                        )
                    },
                );
                return found.collect();
            }
        }
    }
}
