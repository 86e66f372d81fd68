//! The causes of a 410. Each makes a client list again, and each has another remedy.

/// Why a client cannot go on from its revision or its continue token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Expiry {
    /// The changes have left the window, or it has no room for them.
    Window,
    /// An open watch was read so slowly that its next changes left the window.
    SlowReader,
    /// The cache began its history, or that of a kind, anew. Its log says why.
    StartedOver,
    /// The store has compacted the changes.
    Compacted,
    /// etcd has them, but fetching them would hold up its writes for too long.
    SparingEtcd,
    /// The store or kube-apiserver failed to send them.
    FetchFailed,
    /// The revision holds several events for the client, who may have only some of them.
    SplitRevision,
    /// The revision may be of another history, as after a restore.
    OtherHistory,
    /// The objects may have had another definition, other defaults or another prefix.
    Redefined,
    /// The watch met an unreadable value, which has been replaced since.
    UnreadableValue,
    /// The state that a list began with is gone.
    LatePage,
}

impl Expiry {
    /// Every cause.
    pub const ALL: [Self; 11] = [
        Self::Window,
        Self::SlowReader,
        Self::StartedOver,
        Self::Compacted,
        Self::SparingEtcd,
        Self::FetchFailed,
        Self::SplitRevision,
        Self::OtherHistory,
        Self::Redefined,
        Self::UnreadableValue,
        Self::LatePage,
    ];

    /// Its name in metrics and in the log.
    pub fn label(self) -> &'static str {
        match self {
            Self::Window => "window",
            Self::SlowReader => "slow_reader",
            Self::StartedOver => "started_over",
            Self::Compacted => "compacted",
            Self::SparingEtcd => "sparing_etcd",
            Self::FetchFailed => "fetch_failed",
            Self::SplitRevision => "split_revision",
            Self::OtherHistory => "other_history",
            Self::Redefined => "redefined",
            Self::UnreadableValue => "unreadable_value",
            Self::LatePage => "late_page",
        }
    }
}
