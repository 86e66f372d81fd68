//! Sends the body of an HTTP/1.1 connection's last response without hyper.
//!
//! hyper keeps 16 KiB of buffers for each connection, which is most of what an idle watch costs, and
//! a restarted server spends more time on touching that memory than on anything else. Once the head
//! of a last response has left, all that remains to be done is to frame its chunks.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use http::header::{CONNECTION, CONTENT_LENGTH};
use http::{Response, StatusCode};
use http_body::{Body, Frame};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use crate::Io;

/// The body is asked for more until this much is waiting to be written, or this many slices are.
const QUEUED_BYTES: usize = 128 << 10;
const QUEUED_SLICES: usize = 48;

/// Whether `response`, to a GET over HTTP/1.1, is a stream that the connection ends with.
pub(crate) fn is_last_stream(response: &Response<impl Body>) -> bool {
    let headers = response.headers();
    response.status() == StatusCode::OK
        && headers.get(CONNECTION).is_some_and(|it| it == "close")
        && !headers.contains_key(CONTENT_LENGTH)
        && response.body().size_hint().exact().is_none()
        && !response.body().is_end_stream()
}

/// Takes the place of such a body, so that hyper announces chunks and then waits.
pub(crate) struct Withheld;

impl Body for Withheld {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        Poll::Pending
    }
}

/// Sends `body` until it ends or the client leaves. If it fails, the missing last chunk says so.
pub(crate) async fn send(io: Box<dyn Io>, body: Pin<Box<impl Body<Data = Bytes>>>) {
    let mut sender = Sender {
        io,
        body: Some(body),
        queue: VecDeque::new(),
    };
    let sent = poll_fn(|cx| match sender.poll_send(cx) {
        Poll::Pending => sender.poll_departure(cx).map(Err),
        outcome => outcome,
    });
    if sent.await.is_ok() {
        _ = sender.io.shutdown().await;
    }
}

struct Sender<B> {
    io: Box<dyn Io>,
    /// `None` once the last chunk is in the queue.
    body: Option<Pin<Box<B>>>,
    /// Framed, and not yet written. No slice is empty.
    queue: VecDeque<Bytes>,
}

impl<B: Body<Data = Bytes>> Sender<B> {
    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        // A body that has given way to other tasks is not asked again before they have run.
        while self.poll_fill(cx)?.is_ready() {
            if self.queue.is_empty() {
                return Pin::new(&mut self.io).poll_flush(cx);
            }
            ready!(self.poll_write(cx))?;
        }
        while !self.queue.is_empty() {
            ready!(self.poll_write(cx))?;
        }
        ready!(Pin::new(&mut self.io).poll_flush(cx))?;
        Poll::Pending
    }

    /// Ready when the queue is full, or the body has ended.
    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let Some(body) = &mut self.body
            && self.queue.len() < QUEUED_SLICES
            && self.queue.iter().map(Bytes::len).sum::<usize>() < QUEUED_BYTES
        {
            let Some(frame) = ready!(body.as_mut().poll_frame(cx)) else {
                self.queue.push_back("0\r\n\r\n".into());
                self.body = None;
                break;
            };
            let frame = frame.or(Err(io::ErrorKind::ConnectionAborted))?;
            // An empty chunk would end the body.
            if let Some(data) = frame.into_data().ok().filter(|data| !data.is_empty()) {
                let size_line = format!("{:X}\r\n", data.len());
                self.queue.extend([size_line.into(), data, "\r\n".into()]);
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_write(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let slices = Vec::from_iter(self.queue.iter().map(|slice| IoSlice::new(slice)));
        let mut written = ready!(Pin::new(&mut self.io).poll_write_vectored(cx, &slices))?;
        if written == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        while let Some(slice) = self.queue.pop_front_if(|slice| slice.len() <= written) {
            written -= slice.len();
        }
        if let Some(partly_written) = self.queue.front_mut() {
            partly_written.advance(written);
        }
        Poll::Ready(Ok(()))
    }

    /// Ready when the client has closed its side. Whatever it sends before that is of no use.
    fn poll_departure(&mut self, cx: &mut Context<'_>) -> Poll<io::Error> {
        let mut space = [0; 256];
        loop {
            let mut received = ReadBuf::new(&mut space);
            match ready!(Pin::new(&mut self.io).poll_read(cx, &mut received)) {
                Ok(()) if !received.filled().is_empty() => {}
                Ok(()) => return Poll::Ready(io::ErrorKind::UnexpectedEof.into()),
                Err(error) => return Poll::Ready(error),
            }
        }
    }
}
