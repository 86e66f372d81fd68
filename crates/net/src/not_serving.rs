//! How a server tells a process of Tidemark's that it has not acted on a gRPC call.
//!
//! A reset with `REFUSED_STREAM` cannot say that, since HAProxy also sends it for calls that it has
//! forwarded. Nor can a status code, since `Unavailable` also covers unknown outcomes.

use tonic::Status;
use tonic::metadata::MetadataValue;

/// Every call that one of Tidemark's processes passes on has this in its metadata.
pub const HOPS: &str = "tidemark-hops";
/// A status with this in its metadata says that the call had no effect, and may be sent elsewhere.
const NOT_TAKEN: &str = "tidemark-not-taken";
/// What the refusals of a server that is out of service begin with.
pub const NOT_SERVING: &str = "tidemark: this member is not serving yet";
/// etcd's Go client repeats a write after exactly this message, which says that nothing was sent.
const TRY_NEXT_ENDPOINT: &str = "there is no connection available";

/// A server's refusal of a call that it has not acted on, because of its `condition`.
pub fn not_serving(condition: impl std::fmt::Display) -> Status {
    not_taken(Status::unavailable(format!("{NOT_SERVING}: {condition}")))
}

/// Adds to any `refusal` that the call had no effect.
pub fn not_taken(refusal: impl Into<Status>) -> Status {
    let mut refusal = refusal.into();
    (refusal.metadata_mut()).insert(NOT_TAKEN, MetadataValue::from_static("true"));
    refusal
}

/// Whether the server has said that the call had no effect.
pub fn was_not_taken(refusal: &Status) -> bool {
    refusal.metadata().contains_key(NOT_TAKEN)
}

/// A stalled member's refusal of a write, which another member would take.
pub fn referral() -> Status {
    not_taken(Status::unavailable(TRY_NEXT_ENDPOINT))
}

/// Whether `refusal` is a [`referral`].
pub fn is_referral(refusal: &Status) -> bool {
    was_not_taken(refusal) && refusal.message() == TRY_NEXT_ENDPOINT
}
