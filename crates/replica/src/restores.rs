//! What a cache has concluded about restores of etcd.

use serde::{Deserialize, Serialize};

use crate::Spans;

/// Whether a revision that a client names can be taken for one of the present history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// It can.
    #[default]
    Trusted,
    /// etcd was restored without a proper bump. Clients have to list again.
    Reused,
    /// The cache's witness is of another etcd. Its clients have to list again, but not those of other caches.
    OtherEtcd,
    /// etcd was restored before any cache kept a note, so only the operator knows how.
    Unexplained,
    /// etcd has not answered a reading since the cache connected to it.
    Unchecked,
}

impl Verdict {
    /// Whether clients are told that their revisions are too old, and not to ask again later.
    pub fn expires_revisions(self) -> bool {
        matches!(self, Self::Reused | Self::OtherEtcd)
    }

    /// What has happened and what ends it, unless revisions are trusted.
    pub fn explanation(self) -> Option<&'static str> {
        match self {
            Self::Trusted => None,
            Self::Reused => Some(
                "etcd has gone back to an earlier state and may use revisions twice, so every watch or page from a revision is refused; \
                 restore it again with --bump-revision, or restart its clients and run `tidemark accept-restore`",
            ),
            Self::OtherEtcd => Some(
                "this cache's witness is of another etcd, so every watch or page from a revision is refused; if --upstream is right, \
                 restart the clients, and then run `tidemark accept-restore`, or delete the cache's witness-* file in --state-dir \
                 (by default /var/tmp/tidemark-UID) and restart it",
            ),
            Self::Unexplained => Some(
                "etcd was restored at some time, and holds no note that says how, so every watch or page from a revision has to wait; \
                 run `tidemark accept-restore` once no client has been running since before that restore",
            ),
            Self::Unchecked => Some("the cache has yet to check whether etcd was restored"),
        }
    }
}

/// The single revisions that are in doubt even under a good verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Doubts {
    /// An earlier revision may be one of a lost history.
    pub floor: i64,
    /// etcd may have issued these twice, because it could have gone back while this cache did not see it.
    pub unwitnessed: Spans,
}

impl Doubts {
    /// Whether any revision is in doubt.
    pub fn are_any(&self) -> bool {
        self.floor > 0 || self.unwitnessed != Spans::default()
    }

    /// All that either doubts.
    pub fn joined(self, other: Self) -> Self {
        Self {
            floor: self.floor.max(other.floor),
            unwitnessed: self.unwitnessed.union(other.unwitnessed),
        }
    }

    /// Whether a client's state at `revision` may be that of a lost history.
    pub fn may_be_lost(&self, revision: i64) -> bool {
        // The last of a span may be the head, and a new list must lead to a revision that is served.
        revision < self.floor
            || (self.unwitnessed.contains(revision) && self.unwitnessed.contains(revision + 1))
    }
}
