//! Tells from a request's failure whether kube-apiserver can have acted on it.

use std::error::Error;

use axum::body::Body;
use http::Request;
use hyper::client::conn::TrySendError;

/// With `--goaway-chance` at its highest, 2%, this many in a row do not happen.
pub const MAX_TURNED_AWAY: usize = 16;

pub struct Failed {
    pub why: anyhow::Error,
    pub progress: Progress,
}

/// How far a failed request had come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    /// There was no connection to send it on.
    Unsent,
    /// Its connection was closing, and did not take it. The server may well be healthy.
    TurnedAway,
    /// It was held back, because its caller's certificate has to be judged again.
    Distrusted,
    /// The body that we were given for it broke off.
    BrokenBody,
    Unknown,
}

impl Failed {
    pub fn unsent(why: anyhow::Error) -> Self {
        let progress = Progress::Unsent;
        Self { why, progress }
    }

    pub fn unanswered(url: &str) -> Self {
        let (why, progress) = (anyhow::anyhow!("{url} does not answer"), Progress::Unknown);
        Self { why, progress }
    }
}

impl From<TrySendError<Request<Body>>> for Failed {
    fn from(failure: TrySendError<Request<Body>>) -> Self {
        // A graceful GOAWAY fails only the streams that came after the last one that it names.
        let is_refusal = |cause: &h2::Error| match cause.reason() {
            Some(h2::Reason::NO_ERROR) => cause.is_go_away() && cause.is_remote(),
            reason => reason == Some(h2::Reason::REFUSED_STREAM),
        };
        let cause = failure.error().source();
        let is_refused = (cause.and_then(|cause| cause.downcast_ref())).is_some_and(is_refusal);
        let progress = if is_refused || failure.message().is_some() {
            Progress::TurnedAway
        } else if cause.is_some_and(|cause| cause.is::<axum::Error>()) {
            Progress::BrokenBody
        } else {
            Progress::Unknown
        };
        let why = failure.into_error().into();
        Self { why, progress }
    }
}
