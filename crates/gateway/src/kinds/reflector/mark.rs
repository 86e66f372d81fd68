//! How far a watch has come.
//!
//! One revision can change several objects, and kube-apiserver takes those in one at a time. It can even
//! send a bookmark at that revision between two of them. So only a later revision shows that it is whole.
//! Not even that does on a watch that has opened between two of them, which is never sent the rest.

use crate::Replayed;

/// Of two watches, the one with the greater mark has shown all that the other has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    pub revision: i64,
    /// How many of that revision's changes have come, or `ALL`.
    changes: usize,
}

const ALL: usize = usize::MAX;

impl Mark {
    pub fn whole(revision: i64) -> Self {
        Self {
            revision,
            changes: ALL,
        }
    }

    pub fn last_whole(self) -> i64 {
        self.revision - i64::from(self.changes != ALL)
    }

    pub fn after(self, news: &Replayed) -> Self {
        match news {
            Replayed::Change(change) => self.after_change(change.version.revision),
            Replayed::Through(revision) => self.after_bookmark(*revision),
            Replayed::TooOld => self,
        }
    }

    pub fn after_change(self, revision: i64) -> Self {
        let changes = match revision == self.revision {
            true => self.changes.saturating_add(1),
            false => 1,
        };
        Self { revision, changes }
    }

    pub fn after_bookmark(self, revision: i64) -> Self {
        match revision > self.revision {
            true => Self::whole(revision),
            false => self,
        }
    }
}
