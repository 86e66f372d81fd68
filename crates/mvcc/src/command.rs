//! What goes into the replicated log: a format version, a kind, then one protobuf message.

use std::io;

use bytes::Bytes;
use prost::Message;
use tidemark_history::{BaseId, Revision};
use tidemark_kv::Protection;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{Compare, LeaseGrantRequest, PutRequest, TxnRequest};

use crate::LeaseId;

const FORMAT_VERSION: u8 = 1;

// The kind is a byte rather than a protobuf `oneof`, which would nest the message one level
// deeper: a transaction just inside the decoder's depth limit would then be accepted from a client
// and be unreadable once committed.
//
// A new kind needs a new version of the log's files (`storage/record.rs` in the consensus crate),
// and may be proposed only once every member can read it.
const TXN: u8 = 1;
const COMPACT: u8 = 2;
const TRIM: u8 = 3;
const GRANT: u8 = 4;
const RENEW: u8 = 5;
const REVOKE: u8 = 6;
const EXPIRE: u8 = 7;
const RAISE: u8 = 8;
const GUARDED_REVOKE: u8 = 9;
const READ_ONLY: u8 = 10;
const PACKED_TXN: u8 = 11;
const REBASE: u8 = 12;
const PROTECTED_REVOKE: u8 = 13;
const FIXED_BASE_TXN: u8 = 14;

/// One step of the state machine.
#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// Runs a transaction that passed `tidemark_kv::validate::txn`.
    Txn(TxnRequest),
    /// The same, and gives some of the values that it writes an empty note. It is a `TXN` that begins
    /// with a further field.
    VouchedTxn(Vouched, TxnRequest),
    /// Like [`Command::Txn`], with the value of every put in its [portable](tidemark_history::portable)
    /// form. It fails if one of those names a base that is not among the [`Bases`](crate::Bases).
    PackedTxn(TxnRequest),
    /// The same, and its values may name fixed bases. 0.7.0 would fail such a `PackedTxn` and go on with
    /// a state of its own, whereas it stops at a kind that it does not know.
    FixedBaseTxn(TxnRequest),
    /// Gives a directory a base, and retires the one that it had.
    Rebase(Rebase),
    /// Refuses reads and watches below this revision from now on.
    Compact(Revision),
    /// Frees the events up to this revision, as far as compaction allows. It also retires the bases of
    /// empty directories.
    Trim(Revision),
    /// Creates a lease. Its id is already chosen.
    Grant(LeaseGrantRequest),
    /// Restarts a lease's countdown.
    Renew(LeaseId),
    /// Ends a lease, and deletes its keys in one revision.
    Revoke(LeaseId),
    /// The same, unless the lease holds a protected key. Only the logs of earlier releases hold it.
    GuardedRevoke(GuardedRevoke),
    /// The same for any set of protected keys. Its outcome is that of a transaction with the protection's
    /// conditions.
    ProtectedRevoke(ProtectedRevoke),
    /// Revokes the leases that a leader saw run out.
    Expire(Expiry),
    /// Jumps to this revision, or to the next if that is higher, and compacts all before it.
    Raise(Revision),
    /// Begins or ends refusing every change to the keys, and to which leases exist.
    ReadOnly(bool),
    /// Begins the timeline with this id. It lasts until the next, or until a command of another term.
    BeginTimeline(u64),
}

/// The message of [`Command::Trim`] and of [`Command::BeginTimeline`]. They share a tag in the log.
#[derive(Clone, Copy, PartialEq, Message)]
struct TrimOrTimeline {
    #[prost(int64, tag = "1")]
    through: i64,
    #[prost(fixed64, tag = "2")]
    timeline: u64,
}

/// The puts of a transaction for which its proposer has found that no reader needs to know what they
/// [replace](tidemark_history::Value::replaced). Only their keys and values count.
#[derive(Clone, PartialEq, Message)]
pub struct Vouched {
    /// Sorted by key and value. No field of `TxnRequest` has this number.
    #[prost(message, repeated, tag = "15")]
    puts: Vec<PutRequest>,
}

impl Vouched {
    /// Vouches for `puts`.
    pub fn new(mut puts: Vec<PutRequest>) -> Self {
        puts.sort_by_key(|it| (it.key.clone(), it.value.clone()));
        Self { puts }
    }

    pub(crate) fn has(&self, put: &PutRequest) -> bool {
        let wanted = (&put.key, &put.value);
        (self
            .puts
            .binary_search_by_key(&wanted, |it| (&it.key, &it.value)))
        .is_ok()
    }
}

/// What an encoded [`Vouched`] begins with, unless it is empty.
const VOUCHED_TAG: u8 = 15 << 3 | 2;

/// The message of [`Command::Rebase`].
#[derive(Clone, PartialEq, Message)]
pub struct Rebase {
    /// The prefix of the keys that it is for.
    #[prost(bytes = "bytes", tag = "1")]
    pub directory: Bytes,
    /// The new base.
    #[prost(bytes = "bytes", tag = "2")]
    pub text: Bytes,
    /// The command is void unless this is the directory's base, so the first of several proposers wins.
    #[prost(fixed64, optional, tag = "3")]
    pub replaces: Option<BaseId>,
}

/// A revocation on behalf of a caller who may not delete every key.
#[derive(Clone, PartialEq, Message)]
pub struct GuardedRevoke {
    /// The lease.
    #[prost(int64, tag = "1")]
    pub id: LeaseId,
    /// The keys with this prefix are protected. It is in the command so that an old log replays
    /// alike whatever later versions protect.
    #[prost(bytes = "bytes", tag = "2")]
    pub protected_prefix: Bytes,
}

/// The message of [`Command::ProtectedRevoke`].
#[derive(Clone, PartialEq, Message)]
pub struct ProtectedRevoke {
    /// The lease.
    #[prost(int64, tag = "1")]
    pub id: LeaseId,
    /// The keys that it must not delete.
    #[prost(message, required, tag = "2")]
    pub protection: Protection,
}

/// A leader's finding that leases have run out.
#[derive(Clone, PartialEq, Message)]
pub struct Expiry {
    /// The term in which it decided. The finding is void if it enters the log in any other.
    #[prost(uint64, tag = "1")]
    pub term: u64,
    /// Each is void if the lease was renewed since.
    #[prost(message, repeated, tag = "2")]
    pub leases: Vec<LeaseStamp>,
}

/// One countdown of one lease.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct LeaseStamp {
    /// The lease.
    #[prost(int64, tag = "1")]
    pub id: LeaseId,
    /// See [`Lease::stamp`](crate::Lease::stamp).
    #[prost(uint64, tag = "2")]
    pub stamp: u64,
}

impl Command {
    /// The bytes to put in the log.
    pub fn encode(&self) -> Bytes {
        match self {
            Self::Txn(request) => frame(TXN, request),
            Self::VouchedTxn(vouched, request) => {
                [&frame(TXN, vouched)[..], &request.encode_to_vec()]
                    .concat()
                    .into()
            }
            Self::PackedTxn(request) => frame(PACKED_TXN, request),
            Self::FixedBaseTxn(request) => frame(FIXED_BASE_TXN, request),
            Self::Rebase(rebase) => frame(REBASE, rebase),
            Self::Compact(revision) => frame(COMPACT, &revision.0),
            Self::Trim(revision) => frame(TRIM, &revision.0),
            Self::Grant(request) => frame(GRANT, request),
            Self::Renew(id) => frame(RENEW, id),
            Self::Revoke(id) => frame(REVOKE, id),
            Self::GuardedRevoke(revoke) => frame(GUARDED_REVOKE, revoke),
            Self::ProtectedRevoke(revoke) => frame(PROTECTED_REVOKE, revoke),
            Self::Expire(expiry) => frame(EXPIRE, expiry),
            Self::Raise(revision) => frame(RAISE, &revision.0),
            Self::ReadOnly(is_read_only) => frame(READ_ONLY, is_read_only),
            &Self::BeginTimeline(timeline) => frame(
                TRIM,
                &TrimOrTimeline {
                    through: 0,
                    timeline,
                },
            ),
        }
    }

    /// Whether it may change the keys, their bases or the leases.
    pub(crate) fn is_write(&self) -> bool {
        match self {
            Self::Txn(_)
            | Self::VouchedTxn(..)
            | Self::PackedTxn(_)
            | Self::FixedBaseTxn(_)
            | Self::Rebase(_)
            | Self::Grant(_)
            | Self::Renew(_)
            | Self::Revoke(_)
            | Self::GuardedRevoke(_)
            | Self::ProtectedRevoke(_)
            | Self::Expire(_) => true,
            Self::Compact(_)
            | Self::Trim(_)
            | Self::Raise(_)
            | Self::ReadOnly(_)
            | Self::BeginTimeline(_) => false,
        }
    }

    /// Whether it touches only a few keys, whatever the store holds.
    pub fn is_narrow(&self) -> bool {
        match self {
            Self::Txn(txn) | Self::PackedTxn(txn) | Self::FixedBaseTxn(txn) => is_narrow(txn, true),
            _ => matches!(self, Self::Compact(_) | Self::Grant(_) | Self::Renew(_)),
        }
    }

    /// Reads a command.
    pub fn decode(bytes: Bytes) -> io::Result<Self> {
        let unknown = || {
            let start = &bytes[..bytes.len().min(2)];
            io::Error::other(format!(
                "a command has the version and kind {start:?}; was it written by a newer Tidemark?"
            ))
        };
        let [FORMAT_VERSION, kind, ..] = bytes[..] else {
            return Err(unknown());
        };
        let message = bytes.slice(2..);
        Ok(match kind {
            TXN => {
                let request = Message::decode(message.clone())?;
                match message.first() {
                    Some(&VOUCHED_TAG) => Self::VouchedTxn(Message::decode(message)?, request),
                    _ => Self::Txn(request),
                }
            }
            PACKED_TXN => Self::PackedTxn(Message::decode(message)?),
            FIXED_BASE_TXN => Self::FixedBaseTxn(Message::decode(message)?),
            REBASE => Self::Rebase(Message::decode(message)?),
            COMPACT => Self::Compact(Revision(Message::decode(message)?)),
            TRIM => match Message::decode(message)? {
                TrimOrTimeline {
                    through,
                    timeline: 0,
                } => Self::Trim(Revision(through)),
                TrimOrTimeline { timeline, .. } => Self::BeginTimeline(timeline),
            },
            GRANT => Self::Grant(Message::decode(message)?),
            RENEW => Self::Renew(Message::decode(message)?),
            REVOKE => Self::Revoke(Message::decode(message)?),
            GUARDED_REVOKE => Self::GuardedRevoke(Message::decode(message)?),
            PROTECTED_REVOKE => Self::ProtectedRevoke(Message::decode(message)?),
            EXPIRE => Self::Expire(Message::decode(message)?),
            RAISE => Self::Raise(Revision(Message::decode(message)?)),
            READ_ONLY => Self::ReadOnly(Message::decode(message)?),
            _ => return Err(unknown()),
        })
    }
}

/// A write whose caller's rights are limited nests once, and compares the listings of all prefixes.
fn is_narrow(txn: &TxnRequest, may_nest: bool) -> bool {
    const FEW: usize = 8;
    let has_few_keys = |it: &Compare| {
        let is_listing = |key: &Bytes| key.starts_with(b"tidemark_prefix");
        it.range_end.is_empty() || is_listing(&it.key) && is_listing(&it.range_end)
    };
    let mut operations = txn.success.iter().chain(&txn.failure);
    txn.compare
        .len()
        .max(txn.success.len())
        .max(txn.failure.len())
        <= FEW
        && txn.compare.iter().all(has_few_keys)
        && operations.all(|operation| match &operation.request {
            Some(Request::RequestPut(_)) => true,
            Some(Request::RequestDeleteRange(delete)) => delete.range_end.is_empty(),
            // Reading the past undoes every event since.
            Some(Request::RequestRange(range)) => range.range_end.is_empty() && range.revision <= 0,
            Some(Request::RequestTxn(nested)) => may_nest && is_narrow(nested, false),
            None => false,
        })
}

fn frame(kind: u8, message: &impl Message) -> Bytes {
    let mut bytes = Vec::with_capacity(2 + message.encoded_len());
    bytes.extend([FORMAT_VERSION, kind]);
    message.encode(&mut bytes).expect("a vector has room");
    bytes.into()
}
