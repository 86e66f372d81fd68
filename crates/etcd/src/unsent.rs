//! Tells the failures after which a write may be sent again from those after which it may not.

use std::error::Error as _;

use tidemark_kv::Error;
use tonic::{Code, ConnectError, Status};

/// Every version of the store begins its refusal with these words, so they must not change.
const NOT_SERVING: &str = "tidemark: this member is not serving yet";

/// A member's refusal of a request that it has not acted on, because of its `condition`.
pub fn not_serving(condition: impl std::fmt::Display) -> Status {
    Status::unavailable(format!("{NOT_SERVING}: {condition}"))
}

/// The refusal of a call that names a run which is not the server's.
pub fn other_run() -> Status {
    not_serving("the cache has yet to check its history")
}

pub fn is_other_run(failure: &Status) -> bool {
    failure.message() == other_run().message()
}

/// The failure of a request that was taken back because no connection was made in time.
pub fn no_connection() -> Status {
    Status::from_error(ConnectError("no connection was made in time".into()).into())
}

/// Whether a call that failed before any answer certainly changed nothing.
pub fn had_no_effect(failure: &Status) -> bool {
    never_arrived(failure)
        || Error::NoLeader.is(failure)
        || (failure.code() == Code::Unavailable && failure.message().starts_with(NOT_SERVING))
}

/// Whether the server never saw a call. Either no connection was made, or it closed before the request was written, or the server said
/// that it did not process the stream. h2 reports a GOAWAY only on streams beyond the last that the
/// server accepted.
pub fn never_arrived(failure: &Status) -> bool {
    let was_refused = |error: &h2::Error| {
        error.is_remote()
            && (error.is_go_away() || error.reason() == Some(h2::Reason::REFUSED_STREAM))
    };
    std::iter::successors(failure.source(), |&cause| cause.source()).any(|cause| {
        cause.is::<ConnectError>()
            || cause.downcast_ref().is_some_and(hyper::Error::is_canceled)
            || cause.downcast_ref().is_some_and(was_refused)
    })
}
