//! Follows a response body to its end, and counts its bytes.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use http_body::{Frame, SizeHint};
use prometheus_client::metrics::counter::Counter;

/// A body that is passed through frame by frame.
pub struct Followed<T> {
    pub body: Body,
    pub bytes: Option<Counter>,
    /// Whatever has to last exactly as long as the body.
    pub _held: T,
}

/// Keeps `held` until `body` has been sent.
pub fn holding(body: Body, held: impl Send + Unpin + 'static) -> Body {
    Body::new(Followed {
        body,
        bytes: None,
        _held: held,
    })
}

impl<T: Unpin> http_body::Body for Followed<T> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if let (Some(Ok(frame)), Some(bytes)) = (&frame, &self.bytes) {
            bytes.inc_by(frame.data_ref().map_or(0, Bytes::len) as u64);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
