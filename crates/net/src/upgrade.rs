//! Takes an HTTP/1.1 connection away from hyper, once the head of its last response has left.
//!
//! That happens after "101 Switching Protocols", for the service to speak another protocol, and for
//! a long last response, whose body [`chunked`] sends with less memory.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::{Method, Response, Version};
use http_body::Body;
use http_body_util::Either;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use crate::body_source::BodySource;
use crate::chunked::{self, Withheld};
use crate::http1_client::Http1Client;
use crate::{Connection, Io, raw_target};

type Conversation = Pin<Box<dyn Future<Output = ()> + Send>>;
type Speaker = Box<dyn FnOnce(Box<dyn Io>) -> Conversation + Send>;

/// What to do with a connection once a 101 has been sent on it. Put it in that response's extensions.
///
/// It runs in the connection's own task, so the connection still counts against the limits, and
/// [`Connection::abort`](crate::Connection::abort) and a shutdown still end it.
#[derive(Clone)]
pub struct Upgrade(Arc<Mutex<Option<Speaker>>>);

impl Upgrade {
    /// `speak` is given the raw stream, which closes when it returns.
    pub fn new<F>(speak: impl FnOnce(Box<dyn Io>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        Self(Arc::new(Mutex::new(Some(boxed(speak)))))
    }
}

fn boxed<F>(speak: impl FnOnce(Box<dyn Io>) -> F + Send + 'static) -> Speaker
where
    F: Future<Output = ()> + Send + 'static,
{
    Box::new(|io| Box::pin(speak(io)))
}

/// Who takes over one connection, if anybody. Its service, its stream and its task share this.
#[derive(Clone, Default)]
pub(crate) struct Takeover(Arc<Mutex<Successor>>);

#[derive(Default)]
struct Successor {
    speaker: Option<Speaker>,
    /// hyper has flushed since `speaker` was set. It encodes a response's head as soon as it has the
    /// response, and flushes only after writing all that it holds, so nothing is left in its buffers.
    is_due: bool,
    /// The next bytes may not be the start of a request: one has begun, or the last had a body.
    is_within_request: bool,
    client: Http1Client,
}

impl Takeover {
    /// Call with each response, just before hyper gets it, and with its request's method and version.
    pub fn inspect<B: Body<Data = Bytes> + Send + 'static>(
        &self,
        mut response: Response<B>,
        method: &Method,
        version: Version,
    ) -> Response<Either<B, Withheld>> {
        let may_stream = method == Method::GET && version == Version::HTTP_11;
        self.0.lock().client.source =
            BodySource::of(method, response.extensions(), response.body());
        if let Some(Upgrade(speaker)) = response.extensions_mut().remove() {
            self.0.lock().speaker = speaker.lock().take();
        } else if may_stream && chunked::is_last_stream(&response) {
            return response.map(|body| {
                let body = Box::pin(body);
                self.0.lock().speaker = Some(boxed(|io| chunked::send(io, body)));
                Either::Right(Withheld)
            });
        }
        response.map(Either::Left)
    }

    /// Call with each request. Only hyper knows where one with a body ends.
    pub fn note_request(&self, body: &impl Body) {
        self.0.lock().is_within_request = !body.is_end_stream();
    }

    /// See [`Http1Client::check`].
    pub fn check_client(&self, connection: &Connection, stall_limit: Duration) {
        self.0.lock().client.check(connection, stall_limit);
    }

    pub fn is_due(&self) -> bool {
        self.0.lock().is_due
    }

    /// Gives the stream to its successor, if it has one. `unread` is what arrived behind the request.
    pub fn run(self, unread: Bytes, io: impl Io) -> Option<Conversation> {
        let speak = self.0.lock().speaker.take()?;
        if unread.is_empty() {
            return Some(speak(Box::new(io)));
        }
        let (reader, writer) = tokio::io::split(io);
        let reader = io::Cursor::new(unread).chain(reader);
        Some(speak(Box::new(tokio::io::join(reader, writer))))
    }
}

/// The stream that hyper is given. It tells the [`Takeover`] when hyper has flushed, and escapes what
/// hyper would refuse in a URL.
pub(crate) struct Lent<T> {
    pub io: T,
    pub takeover: Takeover,
}

impl<T: Io> AsyncRead for Lent<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.io).poll_read(cx, buffer))?;
        if !std::mem::replace(&mut self.takeover.0.lock().is_within_request, true) {
            raw_target::escape_request_line(buffer, start);
        }
        Poll::Ready(Ok(()))
    }
}

impl<T: Io> AsyncWrite for Lent<T> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.io).poll_write_vectored(cx, slices);
        (self.takeover.0.lock().client).note_write(outcome.is_pending());
        outcome
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.io).poll_flush(cx))?;
        let mut successor = self.takeover.0.lock();
        successor.is_due = successor.speaker.is_some();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}
