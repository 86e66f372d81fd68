//! What became of a call to another server that has failed, and so whether it may be sent again.

use std::error::Error as _;

use http::StatusCode;
use tidemark_kv::{Error, StoreKind};
use tidemark_net::{not_serving, not_taken, was_not_taken};
use tonic::metadata::MetadataValue;
use tonic::{Code, ConnectError, Status};

/// Marks the refusal of a server that does not have the history which the call names.
const OTHER_HISTORY: &str = "tidemark-other-history";

/// Why a write was not confirmed. Each holds the status to give a client.
#[derive(Clone, Debug)]
pub enum WriteError {
    /// No server has acted on it, and none will. Sending it again is safe, and may work.
    NotSent(Status),
    /// The store has judged it, and has changed nothing.
    Refused(Status),
    /// It may have taken effect, or may yet.
    Unknown(Status),
}

impl WriteError {
    /// The status to give a client.
    pub fn status(&self) -> &Status {
        let (Self::NotSent(status) | Self::Refused(status) | Self::Unknown(status)) = self;
        status
    }

    /// Whether the store takes no request of that size.
    pub fn is_too_large(&self) -> bool {
        Error::RequestTooLarge.is(self.status()) || exceeds_grpcs_limit(self.status())
    }

    /// Judges the status with which a server has answered.
    pub(crate) fn of_answer(answer: &Status, store: StoreKind) -> Self {
        let status = Status::new(answer.code(), answer.message());
        if was_not_taken(answer) {
            return Self::NotSent(match is_other_history(answer) {
                true => other_history(),
                false => not_taken(status),
            });
        }
        match answer.code() {
            // etcd carries out the write that takes it over its quota, and then gives this code.
            Code::ResourceExhausted if store == StoreKind::Etcd && !exceeds_grpcs_limit(answer) => {
                Self::Unknown(status)
            }
            Code::InvalidArgument
            | Code::NotFound
            | Code::AlreadyExists
            | Code::PermissionDenied
            | Code::ResourceExhausted
            | Code::FailedPrecondition
            | Code::OutOfRange
            | Code::Unimplemented
            | Code::DataLoss
            | Code::Unauthenticated => Self::Refused(status),
            _ => Self::Unknown(status),
        }
    }

    /// Judges a response that has no gRPC status and is no gRPC answer, such as a proxy's error page.
    /// The codes are those of gRPC's specification. The proxy may have forwarded the call first.
    pub(crate) fn of_page(page: StatusCode, path: &str) -> Self {
        let code = match page.as_u16() {
            400 => Code::Internal,
            401 => Code::Unauthenticated,
            403 => Code::PermissionDenied,
            404 => Code::Unimplemented,
            429 | 502..=504 => Code::Unavailable,
            _ => Code::Unknown,
        };
        let message = format!("tidemark: upstream answered {path} with HTTP {page}, not gRPC");
        Self::Unknown(Status::new(code, message))
    }

    /// Judges a connection's failure before any answer. `was_written` says whether it had begun to send
    /// the request's message, without which no server can act.
    pub(crate) fn of_connection(failure: Status, was_written: bool) -> Self {
        match was_written && !never_arrived(&failure) {
            true => Self::Unknown(unreachable(failure.message())),
            false => Self::unsent(failure.message()),
        }
    }

    pub(crate) fn unsent(cause: &str) -> Self {
        Self::NotSent(not_taken(unreachable(cause)))
    }
}

impl From<WriteError> for Status {
    fn from(error: WriteError) -> Self {
        let (WriteError::NotSent(status)
        | WriteError::Refused(status)
        | WriteError::Unknown(status)) = error;
        status
    }
}

impl std::fmt::Display for WriteError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.status().fmt(formatter)
    }
}

impl std::error::Error for WriteError {}

/// The refusal of a call that names a position or a run which the server does not have.
pub fn other_history() -> Status {
    let mut refusal = not_serving("the cache has yet to check its history");
    (refusal.metadata_mut()).insert(OTHER_HISTORY, MetadataValue::from_static("true"));
    refusal
}

pub fn is_other_history(refusal: &Status) -> bool {
    refusal.metadata().contains_key(OTHER_HISTORY)
}

/// gRPC refuses such a message before etcd sees it.
fn exceeds_grpcs_limit(refusal: &Status) -> bool {
    refusal
        .message()
        .starts_with("grpc: received message larger than max")
}

/// Whether no server saw a call: no connection was made, or it closed before the request was written, or
/// a GOAWAY excluded its stream. A reset proves nothing, since HAProxy also sends `REFUSED_STREAM` when
/// its server dies after the request was forwarded.
pub fn never_arrived(failure: &Status) -> bool {
    let is_excluded = |error: &h2::Error| error.is_remote() && error.is_go_away();
    std::iter::successors(failure.source(), |&cause| cause.source()).any(|cause| {
        cause.is::<ConnectError>()
            || cause.downcast_ref().is_some_and(hyper::Error::is_canceled)
            || cause.downcast_ref().is_some_and(is_excluded)
    })
}

/// The code on which clients retry reads and resume watches.
pub fn unreachable(cause: impl std::fmt::Display) -> Status {
    Status::unavailable(format!("tidemark: lost the upstream server: {cause}"))
}
