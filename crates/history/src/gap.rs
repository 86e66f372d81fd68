//! Which topics have changed in revisions that a history has passed over, as a member does that catches
//! up by a snapshot. A key that still exists tells of its own last write, so only deletions are recorded.

use std::collections::HashSet;

use crate::{Indexes, Key, KeyRange, LastChanges, Revision, Topic, View};

/// The revisions between an earlier head and a view's floor.
pub(crate) struct Gap {
    after: Revision,
    /// In order.
    written_keys: Vec<Key>,
    written_topics: HashSet<Topic>,
    deleted: LastChanges,
}

impl Gap {
    /// `None` if there is none, or nothing is known of it.
    pub fn before<I: Indexes>(view: &View<I>, after: Revision) -> Option<Self> {
        let deleted = view.trimmed_deletions().filter(|_| after < view.floor)?;
        let state = view.snapshot_at(view.floor).ok()?;
        let written = state.records().iter().filter(|it| it.mod_revision > after);
        let written_keys = Vec::from_iter(written.map(|it| it.key.clone()));
        Some(Self {
            after,
            written_topics: HashSet::from_iter(
                written_keys.iter().flat_map(|it| Topic::of_key(it)),
            ),
            written_keys,
            deleted,
        })
    }

    /// Whether it holds no event on `topic`, which is that of a key or a directory.
    pub fn is_quiet_on(&self, topic: Topic) -> bool {
        !self.written_topics.contains(&topic) && self.deleted.of(topic) <= self.after
    }

    /// The same for any range. Deletions are known only by topic, so one in the directory around it counts.
    pub fn is_quiet_in(&self, keys: &KeyRange) -> bool {
        let first = self.written_keys.partition_point(|it| **it < *keys.start);
        (self.written_keys.get(first)).is_none_or(|it| !keys.contains(it))
            && self.deleted.of(Topic::of_range(keys)) <= self.after
    }
}
