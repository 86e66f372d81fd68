//! Recognizes a run of items that another tree had, without looking at each.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::{Arc, Weak};

use super::{Child, Node, Tree};

/// The addresses of a run's whole subtrees, and of the single items at its ends. Runs with equal
/// fingerprints hold the very same items. Equal runs usually have equal ones, if one tree was cloned
/// from the other.
///
/// It keeps no item alive. But a node that it names cannot be edited in place, and no other
/// allocation can get its address.
pub struct Fingerprint(Vec<Weak<dyn Send + Sync>>);

impl<T: Send + Sync + 'static> Tree<Arc<T>> {
    /// That of the items at these positions. It takes O(log n).
    pub fn fingerprint(&self, positions: Range<usize>) -> Fingerprint {
        let mut parts = Vec::<Weak<dyn Send + Sync>>::new();
        self.cover(positions, |child: &Child<_>, run| match &*child.node {
            Node::Leaf(items) if run.len() < items.len() => {
                parts.extend(items[run].iter().map(|item| Arc::downgrade(item) as _));
            }
            _ => parts.push(Arc::downgrade(&child.node) as _),
        });
        Fingerprint(parts)
    }
}

impl Fingerprint {
    fn addresses(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|part| part.as_ptr().addr())
    }
}

impl PartialEq for Fingerprint {
    fn eq(&self, other: &Self) -> bool {
        self.addresses().eq(other.addresses())
    }
}

impl Eq for Fingerprint {}

impl Hash for Fingerprint {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.addresses().for_each(|address| address.hash(state));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        // No clone of the tree is kept, so its nodes would be edited in place if they could be.
        #[test]
        fn a_fingerprint_changes_exactly_when_an_item_in_its_run_is_replaced(
            (start, end, replaced) in (0..3000usize, 0..3100usize, 0..3000usize),
        ) {
            let mut tree: Tree<_> = (0..3000).map(Arc::new).collect();
            let before = tree.fingerprint(start..end);
            for _ in 0..2 {
                let old = tree.replace(replaced, Arc::new(0));
                prop_assert_eq!(Arc::strong_count(&old), 1);
                let is_same = tree.fingerprint(start..end) == before;
                prop_assert_eq!(is_same, !(start..end).contains(&replaced));
            }
        }

        #[test]
        fn equal_fingerprints_mean_equal_items_whatever_comes_and_goes(
            edits in prop::collection::vec((any::<bool>(), 0..300usize), 1..40),
            (start, length) in (0..300usize, 0..40usize),
        ) {
            let mut tree: Tree<_> = (0..400).map(Arc::new).collect();
            let look = |tree: &Tree<Arc<usize>>| {
                let items = Vec::from_iter(tree.slice(start..start + length).map(|item| **item));
                (tree.fingerprint(start..start + length), items)
            };
            let mut seen = vec![look(&tree)];
            for ((inserts, position), item) in edits.into_iter().zip(1000..) {
                match inserts {
                    true => tree.insert(position, Arc::new(item)),
                    false => drop(tree.remove(position)),
                }
                let now = look(&tree);
                prop_assert!(seen.iter().all(|then| then.0 != now.0 || then.1 == now.1));
                seen.push(now);
            }
        }
    }
}
