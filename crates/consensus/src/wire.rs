//! The generated messages, and their conversions to and from the Raft library's.

use bytes::Bytes;
use prost::Message as _;
use raft::eraftpb::{self, MessageType};

use crate::{ChangeError, Coverage, Error, MAX_CHUNK_BYTES, MemberId, commands};

#[allow(missing_docs, clippy::large_enum_variant)]
mod generated {
    tonic::include_proto!("tidemark.consensus.v1");
}
pub use generated::*;

/// Room for the largest chunk or command, and its envelope.
pub const MAX_MESSAGE_BYTES: usize = MAX_CHUNK_BYTES + (1 << 20);

impl Position {
    pub fn of(entry: &Entry) -> Self {
        Self {
            term: entry.term,
            index: entry.index,
        }
    }
}

impl Ord for Position {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        (self.term, self.index).cmp(&(other.term, other.index))
    }
}

impl PartialOrd for Position {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// These bytes are in logs on disk, so they stay as they are.
const MEMBERSHIP_TAG: &[u8] = b"charter";
/// Followed by the round. The whole tag is shorter than that of commands, so neither passes for
/// the other. To a member that predates it, such an entry is an empty list of commands.
const COMPARISON_TAG: &[u8] = b"digest";
/// The same for a digest of the whole state, with nothing after it.
const WHOLE_COMPARISON_TAG: &[u8] = b"whole";

impl Entry {
    /// Commands, tagged so that the process that proposed them recognises them once committed.
    pub fn with_commands(incarnation: u64, sequence: u64, commands: Vec<Bytes>) -> Self {
        let tag = [incarnation.to_le_bytes(), sequence.to_le_bytes()]
            .concat()
            .into();
        Self {
            data: commands::pack(commands),
            tag,
            ..Self::default()
        }
    }

    pub fn with_membership(membership: &Membership) -> Self {
        let tag = Bytes::from_static(MEMBERSHIP_TAG);
        Self {
            data: membership.encode_to_vec().into(),
            tag,
            ..Self::default()
        }
    }

    /// Asks every member for the digest of its state at this place in the log.
    pub fn with_comparison(coverage: Coverage) -> Self {
        let tag = match coverage {
            Coverage::Round(round) => [COMPARISON_TAG, &round.to_le_bytes()].concat().into(),
            Coverage::Whole => WHOLE_COMPARISON_TAG.into(),
        };
        Self {
            tag,
            ..Self::default()
        }
    }

    pub fn comparison(&self) -> Option<Coverage> {
        if self.tag == WHOLE_COMPARISON_TAG {
            return Some(Coverage::Whole);
        }
        let round = self.tag.strip_prefix(COMPARISON_TAG)?;
        Some(Coverage::Round(u64::from_le_bytes(round.try_into().ok()?)))
    }

    /// The sequence number, if `incarnation` proposed this entry.
    pub fn sequence_from(&self, incarnation: u64) -> Option<u64> {
        let sequence = self.tag.strip_prefix(&incarnation.to_le_bytes())?;
        Some(u64::from_le_bytes(sequence.try_into().ok()?))
    }

    pub fn membership(&self) -> Option<Membership> {
        let decode =
            || Membership::decode(self.data.clone()).expect("members log valid memberships");
        (self.tag == MEMBERSHIP_TAG).then(decode)
    }

    pub fn commands(&self) -> Vec<Bytes> {
        if self.tag == MEMBERSHIP_TAG {
            return Vec::new();
        }
        commands::unpack(self.data.clone())
    }

    /// Roughly what [`commands`](Self::commands) takes in memory.
    pub fn unpacked_bytes(&self) -> usize {
        if self.tag == MEMBERSHIP_TAG {
            return 0;
        }
        commands::unpacked_bytes(self.data.clone())
    }

    /// Roughly what it takes in memory.
    pub fn weight(&self) -> u64 {
        (self.data.len() + size_of::<Self>()) as u64
    }
}

impl From<eraftpb::Entry> for Entry {
    fn from(entry: eraftpb::Entry) -> Self {
        Self {
            term: entry.term,
            index: entry.index,
            data: entry.data,
            tag: entry.context,
        }
    }
}

impl From<Entry> for eraftpb::Entry {
    fn from(
        Entry {
            term,
            index,
            data,
            tag,
        }: Entry,
    ) -> Self {
        Self {
            term,
            index,
            data,
            context: tag,
            ..Self::default()
        }
    }
}

impl From<eraftpb::Message> for RaftMessage {
    fn from(message: eraftpb::Message) -> Self {
        let is_snapshot = message.msg_type == MessageType::MsgSnapshot;
        Self {
            kind: message.msg_type as i32,
            term: message.term,
            log_term: message.log_term,
            index: if is_snapshot {
                message.get_snapshot().get_metadata().index
            } else {
                message.index
            },
            commit: message.commit,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context,
            entries: message.entries.into_iter().map(Entry::from).collect(),
        }
    }
}

impl RaftMessage {
    /// `None` for a kind that members never send each other.
    ///
    /// `commit_term` stays behind on purpose. With it, the library commits through vote messages
    /// and then reads the log synchronously, which ours cannot always do.
    pub fn into_library(self, from: MemberId, to: MemberId) -> Option<eraftpb::Message> {
        use MessageType::*;
        let kinds = [
            MsgAppend,
            MsgAppendResponse,
            MsgHeartbeat,
            MsgHeartbeatResponse,
            MsgRequestPreVote,
            MsgRequestPreVoteResponse,
            MsgRequestVote,
            MsgRequestVoteResponse,
            MsgSnapshot,
            MsgTimeoutNow,
        ];
        Some(eraftpb::Message {
            msg_type: kinds.into_iter().find(|kind| *kind as i32 == self.kind)?,
            from,
            to,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: self.entries.into_iter().map(eraftpb::Entry::from).collect(),
            ..eraftpb::Message::default()
        })
    }
}

impl From<Result<MemberRecord, ChangeError>> for ChangeOutcome {
    fn from(result: Result<MemberRecord, ChangeError>) -> Self {
        use change_outcome::Body;
        let body = match result {
            Ok(member) => Some(Body::Changed(member)),
            Err(ChangeError::NotFound(id)) => Some(Body::NotFound(id)),
            Err(ChangeError::Exists) => Some(Body::Exists(true)),
            Err(ChangeError::NotLearner) => Some(Body::NotLearner(true)),
            Err(ChangeError::LearnerBehind) => Some(Body::LearnerBehind(true)),
            Err(ChangeError::Refused(reason)) => Some(Body::Refused(reason)),
            Err(ChangeError::Request(Error::Unknown)) => None,
            Err(ChangeError::Request(_)) => Some(Body::NoLeader(true)),
        };
        Self { body }
    }
}

impl From<ChangeOutcome> for Result<MemberRecord, ChangeError> {
    fn from(outcome: ChangeOutcome) -> Self {
        use change_outcome::Body;
        Err(match outcome.body {
            Some(Body::Changed(member)) => return Ok(member),
            Some(Body::NotFound(id)) => ChangeError::NotFound(id),
            Some(Body::Exists(_)) => ChangeError::Exists,
            Some(Body::NotLearner(_)) => ChangeError::NotLearner,
            Some(Body::LearnerBehind(_)) => ChangeError::LearnerBehind,
            Some(Body::Refused(reason)) => ChangeError::Refused(reason),
            Some(Body::NoLeader(_)) => Error::NoLeader.into(),
            None => Error::Unknown.into(),
        })
    }
}
