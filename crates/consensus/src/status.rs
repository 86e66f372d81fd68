//! What a member knows of itself and its cluster.

use std::collections::BTreeMap;
use std::fmt;

/// Identifies a member for as long as it belongs to the cluster. Never zero.
pub type MemberId = u64;

/// One member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its id.
    pub id: MemberId,
    /// Its name; empty if it was added without one and has not started yet.
    pub name: String,
    /// Where it listens.
    pub url: String,
    /// Whether it receives the log without voting.
    pub is_learner: bool,
    /// Whether it goes on so until it is promoted. Any other learner votes once it has caught up.
    pub stays_learner: bool,
}

/// How far a member has come since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// Reading its snapshot and log.
    #[default]
    Loading,
    /// Cannot yet rule out that its disk is old, for the reason given.
    Waiting(String),
    /// Has met another history, and waits for the operator to choose. The text gives the command.
    Paused(String),
    /// Knows what it must hold, and is fetching or applying it.
    CatchingUp,
    /// Has served, but its disk has fallen behind the others'. It still votes.
    Stalled,
    /// May answer. This proves no freshness: only a read barrier does.
    Serving,
    /// Has stopped.
    Stopped,
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Loading => "loading its snapshot and log",
            Self::Waiting(reason) | Self::Paused(reason) => reason,
            Self::CatchingUp => "catching up with the other members",
            Self::Stalled => "its disk has stalled",
            Self::Serving => "serving",
            Self::Stopped => "stopped",
        })
    }
}

/// Why a member is far slower than a majority of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sickness {
    /// It is short of processor time.
    Processor,
    /// Its network link is thin, loses packets or delays them.
    Link,
    /// Its syncs are slow.
    Disk,
}

impl fmt::Display for Sickness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Processor => "it is short of processor time",
            Self::Link => "its network link is slow or loses packets",
            Self::Disk => "its disk is slow to sync",
        })
    }
}

/// The part of a member's state that changes rarely.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// This member's id; zero until it is known.
    pub id: MemberId,
    /// The identity of the cluster's history; zero until it is known.
    pub history: u64,
    /// The histories that overrules ended on the way to that one.
    pub predecessors: Vec<u64>,
    /// The other histories of this cluster for which this member pauses.
    pub rivals: Vec<u64>,
    /// The histories that the operator has discarded, each with the round in which that was done.
    pub discarded: BTreeMap<u64, u64>,
    /// The latest round in which the operator is known to have chosen a history, or zero.
    pub last_round: u64,
    /// The highest revision that a discarded history may have given out, or zero.
    pub issued_elsewhere: i64,
    /// Whether this is a lone store that found a log on its disk. No other member can tell it whether
    /// that is an old copy. It is set before the phase leaves [`Phase::Loading`].
    pub has_restarted_alone: bool,
    /// Whether this member may answer, and if not, why.
    pub phase: Phase,
    /// The current Raft term.
    pub term: u64,
    /// The member last known to lead. It may have been replaced since.
    pub leader: Option<MemberId>,
    /// All members, in order of id.
    pub members: Vec<Member>,
    /// The lowest [`Config::version`](crate::Config::version) among all members, learners included.
    /// One whose version no member in reach knows counts as the oldest that may run.
    pub lowest_version: u32,
    /// The version that the committed membership requires of every member. Unlike `lowest_version` it
    /// outlasts a restart of all, so propose a new kind of command only once this shows that all can read it.
    pub required_version: u32,
    /// The members that run too old a release, each with a sentence for the operator. This
    /// member takes them for being down.
    pub outdated_members: BTreeMap<MemberId, String>,
    /// Why this member is sick. It lasts for a while after the last symptom.
    pub sickness: Option<Sickness>,
}

impl Status {
    /// Whether this member believes that it leads.
    pub fn is_leader(&self) -> bool {
        self.leader == Some(self.id)
    }
}

/// The part of a member's state that changes with every write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The last index in the log, as of a heartbeat ago.
    pub logged: u64,
    /// The term of that entry.
    pub logged_term: u64,
    /// The last log index known to be committed.
    pub committed: u64,
    /// The last log index applied and published.
    pub applied: u64,
    /// The size of the log and the snapshot.
    pub disk_bytes: u64,
}
