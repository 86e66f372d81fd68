//! What readers tell the checker. Each reader's observations arrive in the order it made them.

use serde::{Deserialize, Serialize};

use crate::clock::Micros;
use crate::objects::{Contents, Fingerprint, Revision, Selector};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReaderId {
    /// The class's position in every phase.
    pub class: u16,
    pub index: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub reader: ReaderId,
    pub at: Micros,
    pub observation: Observation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Observation {
    /// A follower came into being, with no state.
    Started(Selector),
    /// A follower holds a complete initial state. Events follow from its revision.
    Synced(Answer),
    /// The server accepted a watch of the changes after this revision.
    Watching {
        selector: Selector,
        after: Revision,
        /// When the request was sent.
        asked: Micros,
    },
    Event(Event),
    Bookmark(Revision),
    /// An attempt or a watch is over.
    Interrupted(Interruption),
    /// A list, get or replay finished, `took` after it was due.
    Read {
        answer: Option<Answer>,
        took: Micros,
    },
    /// The body of a list over HTTP began to arrive, this long after the request was sent.
    FirstByte(Micros),
    /// A read was still waiting, this long after it was due, when its reader was stopped.
    Abandoned(Micros),
    /// The bytes received since this was last said, before decompression.
    Received(u64),
    /// A connection was made, with its TLS handshake if it has one. It need not have been kept.
    Connected,
    /// The reader's client now uses this one of the caches that serve HTTP clients.
    OnServer(u16),
    /// How long an attempt waited for the coordinator's acknowledged revision.
    WaitedForFloor(Micros),
    /// A stalled reader saw the server reset its connection, this long into the stall.
    Dropped(Micros),
    /// The workload has no more use for this reader.
    Stopped,
}

/// The little that the coordinator needs during a run, to know who is still waiting.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Milestone {
    Started,
    /// The server ended its watch in good order.
    SentAway,
    Interrupted,
    /// It has a watch, or needs none any more.
    Served,
}

impl Observation {
    pub fn milestone(&self) -> Option<Milestone> {
        match self {
            Self::Started(_) => Some(Milestone::Started),
            Self::Interrupted(Interruption::Closed) => Some(Milestone::SentAway),
            Self::Interrupted(_) => Some(Milestone::Interrupted),
            Self::Synced(_) | Self::Watching { .. } | Self::Stopped => Some(Milestone::Served),
            _ => None,
        }
    }
}

/// A complete list, initial state or get.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub selector: Selector,
    pub demand: Demand,
    /// `None` only for a get from a server that does not state its snapshot's revision.
    pub revision: Option<Revision>,
    pub contents: Contents,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Demand {
    /// A consistent read, sent after this revision was known to be acknowledged.
    AtLeast(Revision),
    Exactly(Revision),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub kind: EventKind,
    /// For a deletion, the last matching contents under the revision of the change.
    pub object: Fingerprint,
}

impl Event {
    /// What a watcher sees when the version of a key that it selects goes from `old` to `new`.
    pub fn between(
        old: Option<Fingerprint>,
        new: Option<Fingerprint>,
        revision: Revision,
    ) -> Option<Self> {
        let (kind, object) = match (old, new) {
            (None, None) => return None,
            (None, Some(new)) => (EventKind::Added, new),
            (Some(_), Some(new)) => (EventKind::Modified, new),
            (Some(old), None) => (EventKind::Deleted, Fingerprint { revision, ..old }),
        };
        Some(Self { kind, object })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    Added,
    Modified,
    Deleted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interruption {
    /// No cache accepted a connection.
    Unreachable,
    /// The connection was accepted, but was closed or timed out during its handshake.
    NoHandshake,
    /// The connection broke, perhaps among the events of one revision.
    Broken,
    /// The server ended the stream in good order.
    Closed,
    /// The server asked for patience, and perhaps said how many seconds of it.
    Refused(Option<u32>),
    TooOld,
    /// Any other error that the server reported.
    Failed(String),
    /// The server sent something that no correct server would.
    Malformed(String),
}

impl Interruption {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Unreachable => "unreachable",
            Self::NoHandshake => "no handshake",
            Self::Broken => "broken",
            Self::Closed => "closed",
            Self::Refused(_) => "refused",
            Self::TooOld => "too old",
            Self::Failed(_) => "failed",
            Self::Malformed(_) => "malformed",
        }
    }
}
