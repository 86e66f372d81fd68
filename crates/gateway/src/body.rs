//! Follows a response body to its end: counts its bytes, and ends a watch when it has to move.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http_body::{Frame, SizeHint};
use prometheus_client::metrics::counter::Counter;

/// A body that is passed through frame by frame.
pub struct Followed<T> {
    pub body: Body,
    pub bytes: Option<Counter>,
    /// Only for a watch, which ends when this completes.
    pub end_of_watch: Option<BoxFuture<'static, ()>>,
    /// Whatever has to last exactly as long as the body.
    pub _held: T,
}

impl<T: Unpin> http_body::Body for Followed<T> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let is_over = |end: &mut BoxFuture<()>| end.poll_unpin(context).is_ready();
        if self.end_of_watch.take_if(is_over).is_some() {
            self.body = Body::empty();
        }
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        match (&frame, &self.bytes) {
            // After a clean end an informer resumes. After a reset it would list again.
            (Some(Err(_)), _) if self.end_of_watch.is_some() => return Poll::Ready(None),
            (Some(Ok(frame)), Some(bytes)) => {
                bytes.inc_by(frame.data_ref().map_or(0, Bytes::len) as u64);
            }
            _ => {}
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
