//! Keeps what a replay's watches have read, and knows what they have not.

use std::collections::{BTreeMap, VecDeque};

use crate::showing::Change;

/// The revisions after `after`, up to `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub after: i64,
    pub through: i64,
}

pub struct Coverage {
    /// Every revision after this one has been read whole, or lies in a gap.
    floor: i64,
    /// Oldest first. None is empty.
    gaps: Vec<Stretch>,
    /// By their first revision. None is empty, and no revision is in two.
    runs: BTreeMap<i64, VecDeque<Change>>,
    bytes: usize,
    max_bytes: usize,
}

impl Coverage {
    pub fn new(all: Stretch, max_bytes: usize) -> Self {
        Self {
            floor: all.after,
            gaps: Vec::from_iter((all.after < all.through).then_some(all)),
            runs: BTreeMap::new(),
            bytes: 0,
            max_bytes,
        }
    }

    pub fn floor(&self) -> i64 {
        self.floor
    }

    pub fn gaps(&self) -> &[Stretch] {
        &self.gaps
    }

    /// Takes all the `changes` of a stretch, oldest first. The oldest of the replay make room if they must.
    pub fn add(&mut self, read: Stretch, changes: Vec<Change>) {
        let mut changes = changes.into_iter().peekable();
        for gap in std::mem::take(&mut self.gaps) {
            let (after, through) = (gap.after.max(read.after), gap.through.min(read.through));
            if after >= through {
                self.gaps.push(gap);
                continue;
            }
            let reached = std::iter::from_fn(|| changes.next_if(|it| revision_of(it) <= through));
            let run = VecDeque::from_iter(reached.filter(|it| revision_of(it) > after));
            self.bytes += run.iter().map(|it| it.version.object.len()).sum::<usize>();
            if let Some(first) = run.front() {
                self.runs.insert(revision_of(first), run);
            }
            let left = [(gap.after, after), (through, gap.through)];
            let left = left.into_iter().filter(|(after, through)| after < through);
            (self.gaps).extend(left.map(|(after, through)| Stretch { after, through }));
        }
        while self.bytes > self.max_bytes {
            let mut run = self.runs.first_entry().expect("it holds bytes");
            let oldest = run.get_mut().pop_front().expect("no run is empty");
            if run.get().is_empty() {
                run.remove();
            }
            self.bytes -= oldest.version.object.len();
            self.raise_floor(revision_of(&oldest));
        }
    }

    /// Gives up on the revisions up to `floor`.
    pub fn raise_floor(&mut self, floor: i64) {
        self.floor = self.floor.max(floor);
        self.gaps.retain_mut(|gap| {
            gap.after = gap.after.max(floor);
            gap.after < gap.through
        });
    }

    /// The changes up to the floor that were read, and then those after it.
    pub fn into_changes(self) -> (Vec<Change>, Vec<Change>) {
        let all = self.runs.into_values().flatten();
        all.partition(|it| revision_of(it) <= self.floor)
    }
}

fn revision_of(change: &Change) -> i64 {
    change.version.revision
}
