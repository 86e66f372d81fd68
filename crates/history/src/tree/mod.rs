//! A persistent sequence: O(1) clones, O(log n) edits and ranks, O(n) bulk loading.
//!
//! An ordinary persistent map offers neither ranks (etcd's `count`, even splits of a refill) nor
//! bulk loading (a refill arrives sorted), and both sit on the main path.

mod bulk;
mod copied_path;
mod difference;
mod excerpt;
mod fingerprint;
mod lookup;
mod splice;

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

pub(crate) use copied_path::CopiedPath;
pub(crate) use excerpt::Excerpt;
pub use fingerprint::Fingerprint;

/// Items in a leaf and children in a branch. An edit after a clone copies one node per level, and
/// touches the reference count of every entry in it. In a large tree each of those is a wait for
/// memory, so narrow nodes make edits cheaper although there are more levels.
const MAX_WIDTH: usize = 16;
/// Leaves room in bulk-loaded nodes, so that the first inserts do not split them all.
const LOADED_WIDTH: usize = 14;
const MIN_WIDTH: usize = MAX_WIDTH / 4;

/// A sequence addressed by position. Callers that keep it sorted find positions with
/// [`Tree::partition_point`].
pub struct Tree<T> {
    root: Option<Child<T>>,
}

#[derive(Clone)]
struct Child<T> {
    len: usize,
    node: Arc<Node<T>>,
}

/// Never empty, and every leaf is at the same depth.
#[derive(Clone)]
enum Node<T> {
    Leaf(Vec<T>),
    Branch {
        children: Vec<Child<T>>,
        /// A copy of the first item below each child, so that a search need not descend to compare.
        /// Few edits change them, so copies of this node share them.
        firsts: Arc<[T]>,
    },
}

impl<T> Default for Tree<T> {
    fn default() -> Self {
        Self { root: None }
    }
}

impl<T: Clone> Clone for Tree<T> {
    fn clone(&self) -> Self {
        Self {
            root: self.root.clone(),
        }
    }
}

impl<T: Clone> Tree<T> {
    /// The number of items.
    pub fn len(&self) -> usize {
        self.root.as_ref().map_or(0, |root| root.len)
    }

    /// Whether there are no items.
    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    /// The first position whose item is not `before`, and that item.
    pub fn search(&self, before: impl FnMut(&T) -> bool) -> (usize, Option<&T>) {
        self.search_cold(|_| 0, before)
    }

    /// [`Tree::search`] for items whose keys lie behind pointers. Bisecting them waits for memory
    /// at every step. So `peek`, which reads a byte of a key, first runs over a small subtree's
    /// whole node, and those waits overlap.
    pub fn search_cold(
        &self,
        peek: impl Fn(&T) -> u8,
        mut before: impl FnMut(&T) -> bool,
    ) -> (usize, Option<&T>) {
        let Some(mut child) = self.root.as_ref() else {
            return (0, None);
        };
        let (mut position, mut successor) = (0, None);
        loop {
            match &*child.node {
                Node::Leaf(items) => {
                    black_box(items.iter().fold(0, |all, item| all ^ peek(item)));
                    let index = items.partition_point(&mut before);
                    return (position + index, items.get(index).or(successor));
                }
                Node::Branch { children, firsts } => {
                    if child.len <= MAX_WIDTH * MAX_WIDTH {
                        black_box(firsts.iter().fold(0, |all, first| all ^ peek(first)));
                    }
                    let index = firsts[1..].partition_point(&mut before);
                    position += total_len(&children[..index]);
                    successor = firsts.get(index + 1).or(successor);
                    child = &children[index];
                }
            }
        }
    }

    /// The first position whose item is not `before`.
    pub fn partition_point(&self, before: impl FnMut(&T) -> bool) -> usize {
        self.search(before).0
    }

    /// The item at a position.
    pub fn get(&self, position: usize) -> Option<&T> {
        self.run_at(position).first()
    }

    /// The items at these positions, in order.
    pub fn slice(&self, positions: Range<usize>) -> Iter<'_, T> {
        Iter {
            tree: self,
            run: [].iter(),
            rest: positions.start..positions.end.min(self.len()),
        }
    }

    /// Every item, in order.
    pub fn iter(&self) -> Iter<'_, T> {
        self.slice(0..self.len())
    }

    /// Inserts before `position`, which may be the length.
    pub fn insert(&mut self, position: usize, item: T) {
        if self.root.is_none() {
            self.root = Some(Child::new(Node::Leaf(vec![item])));
        } else {
            self.edit(position, |items, index| items.insert(index, item));
        }
    }

    /// Appends an item.
    pub fn push(&mut self, item: T) {
        self.insert(self.len(), item);
    }

    /// Swaps the item at `position` for another.
    pub fn replace(&mut self, position: usize, item: T) -> T {
        self.edit(position, |items, index| {
            std::mem::replace(&mut items[index], item)
        })
    }

    /// Takes out the item at `position`.
    pub fn remove(&mut self, position: usize) -> T {
        self.edit(position, Vec::remove)
    }

    fn edit<R>(&mut self, position: usize, change: impl FnOnce(&mut Vec<T>, usize) -> R) -> R {
        let mut root = self.root.take().expect("an edit needs an item");
        let result = root.edit(position, change);
        if root.node.width() > MAX_WIDTH {
            let right = root.split();
            root = Child::new(Node::branch(vec![root, right]));
        }
        while let Node::Branch { children, .. } = &*root.node
            && let [only] = &children[..]
        {
            root = only.clone();
        }
        self.root = (root.len > 0).then_some(root);
        result
    }

    /// Visits the fewest nodes that hold these positions, in order: whole subtrees and, at either
    /// end, part of a leaf. No run is empty.
    fn cover(&self, positions: Range<usize>, mut visit: impl FnMut(&Child<T>, Range<usize>)) {
        if let Some(root) = &self.root {
            root.cover(positions, &mut visit);
        }
    }

    /// The items from `position` to the end of its leaf.
    fn run_at(&self, position: usize) -> &[T] {
        let (items, index) = self.leaf_at(position);
        &items[index..]
    }

    /// The leaf that holds `position`, and the index in it. Empty if there is no such position.
    pub(crate) fn leaf_at(&self, mut position: usize) -> (&[T], usize) {
        let Some(mut child) = self.root.as_ref().filter(|root| position < root.len) else {
            return (&[], 0);
        };
        loop {
            match &*child.node {
                Node::Leaf(items) => return (items, position),
                Node::Branch { children, .. } => {
                    child = &children[descend(children, &mut position)]
                }
            }
        }
    }
}

/// Picks the child that holds `position`, and makes the position relative to it.
fn descend<T>(children: &[Child<T>], position: &mut usize) -> usize {
    let mut index = 0;
    while index + 1 < children.len() && *position >= children[index].len {
        *position -= children[index].len;
        index += 1;
    }
    index
}

fn total_len<T>(children: &[Child<T>]) -> usize {
    children.iter().map(|child| child.len).sum()
}

fn firsts_of<T: Clone>(children: &[Child<T>]) -> Arc<[T]> {
    children.iter().map(|child| child.first().clone()).collect()
}

impl<T: Clone> Node<T> {
    fn branch(children: Vec<Child<T>>) -> Self {
        let firsts = firsts_of(&children);
        Node::Branch { children, firsts }
    }

    fn width(&self) -> usize {
        match self {
            Node::Leaf(items) => items.len(),
            Node::Branch { children, .. } => children.len(),
        }
    }

    /// The first item of the entry at `index`.
    fn first_of(&self, index: usize) -> Option<&T> {
        match self {
            Node::Leaf(items) => items.get(index),
            Node::Branch { firsts, .. } => firsts.get(index),
        }
    }

    fn len(&self) -> usize {
        match self {
            Node::Leaf(items) => items.len(),
            Node::Branch { children, .. } => total_len(children),
        }
    }
}

impl<T: Clone> Child<T> {
    fn new(node: Node<T>) -> Self {
        Self {
            len: node.len(),
            node: Arc::new(node),
        }
    }

    fn first(&self) -> &T {
        self.node.first_of(0).expect("nodes are never empty")
    }

    fn cover(&self, positions: Range<usize>, visit: &mut impl FnMut(&Self, Range<usize>)) {
        let positions = positions.start..positions.end.min(self.len);
        match &*self.node {
            _ if positions.is_empty() => {}
            Node::Branch { children, .. } if positions.len() < self.len => {
                let Range { mut start, mut end } = positions;
                for next in children {
                    next.cover(start..end, visit);
                    (start, end) = (start.saturating_sub(next.len), end.saturating_sub(next.len));
                }
            }
            _ => visit(self, positions),
        }
    }

    /// The node, copied first if another tree shares it. `count` reads an item's reference count.
    fn own_node(&mut self, count: impl Fn(&T) -> usize) -> &mut Node<T> {
        if Arc::strong_count(&self.node) > 1 {
            // Copying increments each count in turn. Plain reads first let their waits overlap.
            black_box(match &*self.node {
                Node::Leaf(items) => items.iter().fold(0, |all, item| all ^ count(item)),
                Node::Branch { children, .. } => {
                    (children.iter()).fold(0, |all, child| all ^ Arc::strong_count(&child.node))
                }
            });
        }
        Arc::make_mut(&mut self.node)
    }

    /// May leave this node empty or too wide, for its parent to mend.
    fn edit<R>(&mut self, position: usize, change: impl FnOnce(&mut Vec<T>, usize) -> R) -> R {
        let node = self.own_node(|_| 0);
        let result = match node {
            Node::Leaf(items) => change(items, position),
            Node::Branch { children, firsts } => {
                let mut relative = position;
                let index = descend(children, &mut relative);
                let result = children[index].edit(relative, change);
                if rebalance(children, index) {
                    *firsts = firsts_of(children);
                } else if relative == 0 {
                    Arc::make_mut(firsts)[index] = children[index].first().clone();
                }
                result
            }
        };
        self.len = node.len();
        result
    }

    /// Gives away the upper half.
    fn split(&mut self) -> Self {
        fn upper_half<E>(entries: &mut Vec<E>) -> Vec<E> {
            let upper = entries.split_off(entries.len() / 2);
            entries.shrink_to_fit();
            upper
        }
        let right = Child::new(match Arc::make_mut(&mut self.node) {
            Node::Leaf(items) => Node::Leaf(upper_half(items)),
            Node::Branch { children, firsts } => {
                let upper = upper_half(children);
                *firsts = firsts_of(children);
                Node::branch(upper)
            }
        });
        self.len -= right.len;
        right
    }

    fn absorb(&mut self, right: Self) {
        self.len += right.len;
        match (
            Arc::make_mut(&mut self.node),
            Arc::unwrap_or_clone(right.node),
        ) {
            (Node::Leaf(items), Node::Leaf(more)) => items.extend(more),
            (Node::Branch { children, firsts }, Node::Branch { children: more, .. }) => {
                children.extend(more);
                *firsts = firsts_of(children);
            }
            _ => unreachable!("siblings are at the same depth"),
        }
    }
}

/// Mends the child at `index` after an edit. Returns whether the list of children changed.
fn rebalance<T: Clone>(children: &mut Vec<Child<T>>, mut index: usize) -> bool {
    let width = children[index].node.width();
    if width == 0 {
        children.remove(index);
        return true;
    }
    let is_too_narrow = width < MIN_WIDTH && children.len() > 1;
    if is_too_narrow {
        index = index.saturating_sub(1);
        let right = children.remove(index + 1);
        children[index].absorb(right);
    }
    let is_too_wide = children[index].node.width() > MAX_WIDTH;
    if is_too_wide {
        let right = children[index].split();
        children.insert(index + 1, right);
    }
    is_too_narrow || is_too_wide
}

/// Walks part of a [`Tree`]; cheap forwards, O(log n) an item backwards.
#[derive(Clone)]
pub struct Iter<'a, T> {
    tree: &'a Tree<T>,
    run: std::slice::Iter<'a, T>,
    rest: Range<usize>,
}

impl<'a, T: Clone> Iterator for Iter<'a, T> {
    type Item = &'a T;

    #[inline]
    fn next(&mut self) -> Option<&'a T> {
        if self.run.len() == 0 && !self.rest.is_empty() {
            let run = self.tree.run_at(self.rest.start);
            self.run = run[..run.len().min(self.rest.len())].iter();
            self.rest.start += self.run.len();
        }
        self.run.next()
    }

    fn nth(&mut self, skipped: usize) -> Option<&'a T> {
        if let Some(beyond_run) = skipped.checked_sub(self.run.len()) {
            self.run = [].iter();
            self.rest.start = self.rest.start.saturating_add(beyond_run);
            return self.next();
        }
        self.run.nth(skipped)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let len = self.run.len() + self.rest.len();
        (len, Some(len))
    }
}

impl<T: Clone> ExactSizeIterator for Iter<'_, T> {}

impl<T: Clone> DoubleEndedIterator for Iter<'_, T> {
    fn next_back(&mut self) -> Option<Self::Item> {
        match self.rest.next_back() {
            Some(position) => self.tree.get(position),
            None => self.run.next_back(),
        }
    }
}
