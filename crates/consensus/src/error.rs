//! What can go wrong, sorted by what the caller should do about it.

use std::io;

use crate::MemberId;

/// Why a proposal or read barrier failed. Only after [`Error::Unknown`] can a command still take
/// effect; after any other it is safe to send it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No leader could be reached in time. Try another member.
    #[error("no leader")]
    NoLeader,
    /// This member has not caught up since it started. Try another member.
    #[error("this member is recovering")]
    Recovering,
    /// Too many requests are waiting on this member. Retry later.
    #[error("too many requests are waiting")]
    Overloaded,
    /// The command exceeds [`MAX_COMMAND_BYTES`](crate::MAX_COMMAND_BYTES).
    #[error("the command is too large")]
    TooLarge,
    /// This member has stopped.
    #[error("this member has stopped")]
    Stopped,
    /// The command was sent on, and may or may not be applied.
    #[error("timed out; the outcome is unknown")]
    Unknown,
}

/// Why a change of members, or an overrule, failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    /// No member has this id.
    #[error("no member has the id {0:x}")]
    NotFound(MemberId),
    /// A member already has this name or URL.
    #[error("a member already has this name or URL")]
    Exists,
    /// Only a learner can be promoted.
    #[error("the member is not a learner")]
    NotLearner,
    /// The learner has not caught up yet. Retry later.
    #[error("the learner has not caught up with the leader")]
    LearnerBehind,
    /// The change would be unsafe or is malformed, for the reason given.
    #[error("{0}")]
    Refused(String),
    /// The request itself failed.
    #[error(transparent)]
    Request(#[from] Error),
}

/// Why a member stopped by itself.
#[derive(Debug, thiserror::Error)]
pub enum Fatal {
    /// The settings contradict themselves or the data directory.
    #[error("{0}")]
    Config(String),
    /// A read, write or sync failed. After a failed sync the file's contents are unknown, so the
    /// member must not go on.
    #[error("the disk failed: {0}")]
    Disk(#[from] io::Error),
    /// Synced data fails its checksum, and this member cannot repair it by itself.
    #[error(
        "the data directory is damaged: {0}; empty it and start again if the other members \
         hold the data, or else restore a backup"
    )]
    Damaged(String),
    /// This member's state is not the cluster's. Its data has been set aside.
    #[error(
        "this member has diverged from the cluster: {0}; its data is now in aside-*; start it \
         again to refill it from the other members"
    )]
    Diverged(String),
    /// The cluster no longer has this member.
    #[error(
        "this member was removed from the cluster; to join again, add it and start it with every member in --members"
    )]
    Removed,
    /// This lone store's data lives on in another store.
    #[error(
        "`tidemark import` has moved this store, so use the new one; to go back before that has \
         taken a write, delete the file `moved` in the data directory, start this one, and run \
         `etcdctl alarm disarm`"
    )]
    Moved,
}
