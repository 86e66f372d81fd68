//! Which topics have changed in revisions that a history has passed over, as a member does that catches
//! up by a snapshot. A key that still exists tells of its own last write, so only deletions are recorded.

use std::collections::HashSet;

use crate::{Indexes, LastChanges, Revision, Topic, View};

/// The revisions between an earlier head and a view's floor.
pub(crate) struct Gap {
    after: Revision,
    written: HashSet<Topic>,
    deleted: LastChanges,
}

impl Gap {
    /// `None` if there is none, or nothing is known of it.
    pub fn before<I: Indexes>(view: &View<I>, after: Revision) -> Option<Self> {
        let deleted = view.trimmed_deletions().filter(|_| after < view.floor)?;
        let state = view.snapshot_at(view.floor).ok()?;
        let written = state.records().iter().filter(|it| it.mod_revision > after);
        Some(Self {
            after,
            written: written.flat_map(|it| Topic::of_key(&it.key)).collect(),
            deleted,
        })
    }

    /// Whether it holds no event on `topic`, which is that of a key or a directory.
    pub fn is_quiet_on(&self, topic: Topic) -> bool {
        !self.written.contains(&topic) && self.deleted.of(topic) <= self.after
    }
}
