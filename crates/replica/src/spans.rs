//! A set of revisions of fixed size, which may hold more than was put in but never less.

use serde::{Deserialize, Serialize};

const MAX_SPANS: usize = 8;

/// Spans of revisions, the latest first. Each holds those above its first number, up to its second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spans([(i64, i64); MAX_SPANS]);

impl Spans {
    /// The revisions above `after`, up to `through`.
    pub fn between(after: i64, through: i64) -> Self {
        Self::of([(after, through)])
    }

    /// If there are too many, the oldest are joined, which only adds revisions.
    fn of(spans: impl IntoIterator<Item = (i64, i64)>) -> Self {
        let mut spans = Vec::from_iter(spans.into_iter().filter(|it| it.0 < it.1));
        spans.sort_by_key(|it| std::cmp::Reverse(it.1));
        let mut joined: Vec<(i64, i64)> = Vec::new();
        for (after, through) in spans {
            let is_full = joined.len() == MAX_SPANS;
            match joined.last_mut() {
                Some(later) if is_full || later.0 <= through => later.0 = later.0.min(after),
                _ => joined.push((after, through)),
            }
        }
        Self(std::array::from_fn(|at| {
            joined.get(at).copied().unwrap_or_default()
        }))
    }

    /// The revisions that are in either.
    pub fn union(self, others: Self) -> Self {
        Self::of(self.0.into_iter().chain(others.0))
    }

    /// Only those above `revision`.
    pub fn above(self, revision: i64) -> Self {
        Self::of(
            self.0
                .map(|(after, through)| (after.max(revision), through)),
        )
    }

    /// Only those up to `revision`.
    pub fn up_to(self, revision: i64) -> Self {
        Self::of(
            self.0
                .map(|(after, through)| (after, through.min(revision))),
        )
    }

    /// Whether `revision` is one of them.
    pub fn contains(&self, revision: i64) -> bool {
        (self.0.iter()).any(|&(after, through)| after < revision && revision <= through)
    }
}

#[test]
fn no_revision_is_forgotten_and_recent_spans_stay_apart() {
    let spans = (1..=20).map(|nth| Spans::between(100 * nth, 100 * nth + 5));
    let all = spans.reduce(Spans::union).unwrap();
    assert!((1..=20).all(|nth| all.contains(100 * nth + 1) && all.contains(100 * nth + 5)));
    assert!(![100, 1906, 2000, 2006].iter().any(|it| all.contains(*it)));
    assert_eq!(all.above(2002), Spans::between(2002, 2005));
}
