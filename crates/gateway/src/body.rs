//! Follows a response body to its end, and counts its bytes.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use http_body::{Frame, SizeHint};

/// A body that is passed through frame by frame.
struct Observed<F> {
    body: Body,
    count: F,
}

/// Tells `count` the length of each frame, and keeps it for as long as the body lasts.
pub fn observed(body: Body, count: impl Fn(usize) + Send + Unpin + 'static) -> Body {
    Body::new(Observed { body, count })
}

/// Keeps `held` until `body` has been sent.
pub fn holding(body: Body, held: impl Send + Unpin + 'static) -> Body {
    observed(body, move |_| _ = &held)
}

impl<F: Fn(usize) + Unpin> http_body::Body for Observed<F> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if let Some(Ok(frame)) = &frame {
            (self.count)(frame.data_ref().map_or(0, Bytes::len));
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
