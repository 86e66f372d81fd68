//! The revisions at which a long watch has begun, or of which it may lack a part, until a list that surely
//! has all of that revision has been taken or compared there.
//!
//! The new watch may have another history, so the cache holds back its news until then. Its changes could
//! overwrite all that differed, and a watcher could resume from their revisions at any other cache.

use std::collections::VecDeque;

use parking_lot::Mutex;

use super::barrier::Doubt;

/// Each costs a list.
const MAX_SEAMS: usize = 12;

#[derive(Clone, Copy, PartialEq)]
pub struct Seam {
    pub revision: i64,
    /// What an equal list clears.
    pub doubt: Doubt,
}

#[derive(Default)]
pub struct Seams(Mutex<VecDeque<Seam>>);

impl Seams {
    pub fn add(&self, seam: Seam) {
        self.0.lock().push_back(seam);
    }

    /// Puts `seam` in place of the latest, if that has the same revision.
    pub fn renew(&self, seam: Seam) -> bool {
        let mut seams = self.0.lock();
        let same = seams.back_mut().filter(|it| it.revision == seam.revision);
        same.map(|it| *it = seam).is_some()
    }

    pub fn is_full(&self) -> bool {
        self.0.lock().len() >= MAX_SEAMS
    }

    pub fn oldest(&self) -> Option<Seam> {
        self.0.lock().front().copied()
    }

    /// Removes `seam` if it is the oldest, and has not been renewed.
    pub fn close(&self, seam: Seam) -> bool {
        self.0.lock().pop_front_if(|it| *it == seam).is_some()
    }
}
