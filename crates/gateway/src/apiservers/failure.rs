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
    /// It was held back, because a refusal of it could be neither believed nor replaced by 429.
    TooEarly,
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
        // A reset proves nothing: HAProxy also sends REFUSED_STREAM if its server dies during a request.
        let is_refusal = |cause: &h2::Error| {
            cause.is_go_away() && cause.is_remote() && cause.reason() == Some(h2::Reason::NO_ERROR)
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

#[tokio::test]
async fn a_graceful_goaway_turns_a_request_away_and_a_refused_stream_does_not() {
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    const SETTINGS: &[u8] = b"\0\0\0\x04\0\0\0\0\0";
    const NO_STREAM_WAS_TAKEN: &[u8] = b"\0\0\x08\x07\0\0\0\0\0\0\0\0\0\0\0\0\0";
    const FIRST_STREAM_IS_REFUSED: &[u8] = b"\0\0\x04\x03\0\0\0\0\x01\0\0\0\x07";
    for (frame, expected) in [
        (NO_STREAM_WAS_TAKEN, Progress::TurnedAway),
        (FIRST_STREAM_IS_REFUSED, Progress::Unknown),
    ] {
        let (client, mut server) = tokio::io::duplex(1 << 16);
        let opening =
            hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(client));
        let (mut sender, driver) = opening.await.unwrap();
        tokio::spawn(driver);
        let request = Request::post("https://a/").body(Body::from("written"));
        let answering = async {
            let mut received = Vec::new();
            while memchr::memmem::find(&received, b"written").is_none() {
                server.read_buf(&mut received).await.unwrap();
            }
            server.write_all(&[SETTINGS, frame].concat()).await.unwrap();
        };
        let (sent, ()) = tokio::join!(sender.try_send_request(request.unwrap()), answering);
        assert!(Failed::from(sent.unwrap_err()).progress == expected);
    }
}
