//! Removes or appends a run of items in O(log n), however long the run is.

use std::ops::Range;

use super::{Child, MAX_WIDTH, Node, Tree, rebalance};

/// A shorter run is removed item by item, which edits nodes in place where it can.
const SHORT_RUN: usize = 4;

impl<T: Clone> Tree<T> {
    /// Takes out the items at these positions.
    pub fn remove_range(&mut self, positions: Range<usize>) {
        assert!(
            positions.end <= self.len(),
            "{positions:?} of {} items were removed",
            self.len()
        );
        if positions.len() <= SHORT_RUN {
            positions
                .rev()
                .for_each(|position| _ = self.remove(position));
            return;
        }
        self.root = self.root.as_ref().and_then(|root| root.without(positions));
        while let Some([only]) = self.root.as_ref().map(Child::children) {
            self.root = Some(only.clone());
        }
    }

    /// Puts the items of `other` after these.
    pub fn append(&mut self, other: Self) {
        self.root = match (self.root.take(), other.root) {
            (Some(left), Some(right)) => match join(left, right) {
                (whole, None) => Some(whole),
                (left, Some(right)) => Some(Child::over(vec![left, right])),
            },
            (left, right) => left.or(right),
        };
    }
}

impl<T: Clone> Child<T> {
    fn over(children: Vec<Self>) -> Self {
        Self::new(Node::branch(children))
    }

    /// Empty for a leaf.
    fn children(&self) -> &[Self] {
        match &*self.node {
            Node::Leaf(_) => &[],
            Node::Branch { children, .. } => children,
        }
    }

    fn height(&self) -> usize {
        self.children()
            .first()
            .map_or(0, |first| first.height() + 1)
    }

    /// A copy of the same height that lacks `positions`, unless nothing would be left.
    fn without(&self, positions: Range<usize>) -> Option<Self> {
        if positions.is_empty() {
            return Some(self.clone());
        }
        if positions.len() == self.len {
            return None;
        }
        if let Node::Leaf(items) = &*self.node {
            let kept = [&items[..positions.start], &items[positions.end..]].concat();
            return Some(Self::new(Node::Leaf(kept)));
        }
        let (mut kept, mut start) = (Vec::new(), 0);
        for child in self.children() {
            let within = |position: usize| position.saturating_sub(start).min(child.len);
            kept.extend(child.without(within(positions.start)..within(positions.end)));
            start += child.len;
        }
        for index in (0..kept.len()).rev() {
            let index = index.min(kept.len() - 1);
            rebalance(&mut kept, index);
        }
        Some(Self::over(kept))
    }
}

/// One or two nodes, as high as the higher of `left` and `right`, that hold the items of both.
fn join<T: Clone>(left: Child<T>, right: Child<T>) -> (Child<T>, Option<Child<T>>) {
    let mut children = Vec::new();
    let (first, second) = match (
        left.height().cmp(&right.height()),
        left.children(),
        right.children(),
    ) {
        (std::cmp::Ordering::Greater, [before @ .., last], _) => {
            children.extend_from_slice(before);
            let (first, second) = join(last.clone(), right);
            (first, Vec::from_iter(second))
        }
        (std::cmp::Ordering::Less, _, [next, after @ ..]) => {
            let (first, second) = join(left, next.clone());
            (
                first,
                second.into_iter().chain(after.iter().cloned()).collect(),
            )
        }
        _ => return (left, Some(right)),
    };
    children.push(first);
    children.extend(second);
    let mut joined = Child::over(children);
    let upper = (joined.node.width() > MAX_WIDTH).then(|| joined.split());
    (joined, upper)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    fn depths(child: &Child<u32>) -> Vec<usize> {
        assert!((1..=MAX_WIDTH).contains(&child.node.width()));
        match child.children() {
            [] => vec![0],
            children => children
                .iter()
                .flat_map(depths)
                .map(|depth| depth + 1)
                .collect(),
        }
    }

    proptest! {
        #[test]
        fn splices_agree_with_a_vector(steps in vec((prop_oneof![0..40_u32, 0..3000_u32], any::<[Index; 2]>()), 1..12)) {
            let (mut tree, mut model, mut next) = (Tree::default(), Vec::new(), 0);
            for (count, ends) in steps {
                tree.append((next..next + count).collect());
                model.extend(next..next + count);
                next += count;
                let (earlier, earlier_model) = (tree.clone(), model.clone());
                let [a, b] = ends.map(|end| end.index(model.len() + 1));
                tree.remove_range(a.min(b)..a.max(b));
                model.drain(a.min(b)..a.max(b));

                prop_assert!(earlier.iter().eq(&earlier_model));
                prop_assert!(tree.iter().eq(&model));
                for (position, item) in model.iter().enumerate() {
                    prop_assert_eq!(tree.search(|other| other < item), (position, Some(item)));
                }
                let depths = tree.root.as_ref().map(depths).unwrap_or_default();
                prop_assert!(depths.iter().all(|depth| *depth == depths[0]));
            }
        }
    }
}
