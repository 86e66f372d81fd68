//! A request's body that can be taken back for as long as no connection has begun to send it.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http_body::Frame;
use parking_lot::Mutex;
use tonic::Status;

/// Its clones share the bytes, which only one of them gets.
#[derive(Clone)]
pub struct RevocableBody {
    bytes: Arc<Mutex<Option<Bytes>>>,
    has_ended: bool,
}

impl RevocableBody {
    pub fn new(bytes: Bytes) -> Self {
        Self {
            bytes: Arc::new(Mutex::new(Some(bytes))),
            has_ended: false,
        }
    }

    /// Awaits the call that is `sending` a clone of this. `None` if no connection took the body within
    /// `patience`. None ever will then, so the request has had no effect.
    pub async fn unless_unsent_after<T>(
        self,
        patience: Duration,
        sending: impl Future<Output = T>,
    ) -> Option<T> {
        let mut sending = pin!(sending);
        match tokio::time::timeout(patience, &mut sending).await {
            Ok(outcome) => Some(outcome),
            Err(_) if self.revoke() => None,
            Err(_) => Some(sending.await),
        }
    }

    /// Whether it was taken back in time. If not, a connection has begun to send it.
    pub fn revoke(&self) -> bool {
        self.take().is_some()
    }

    fn take(&self) -> Option<Bytes> {
        self.bytes.lock().take()
    }
}

impl http_body::Body for RevocableBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        if std::mem::replace(&mut self.has_ended, true) {
            return Poll::Ready(None);
        }
        let revoked = || Status::cancelled("the request was taken back");
        Poll::Ready(Some(self.take().map(Frame::data).ok_or_else(revoked)))
    }

    fn is_end_stream(&self) -> bool {
        self.has_ended
    }
}
