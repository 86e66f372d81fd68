//! Carries a request's body from its connection to whoever reads it, and keeps its flow control.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use axum::body::Body;
use bytes::Bytes;
use h2::Reason;
use http::HeaderMap;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;

use crate::tally::SPARED_BYTES;

/// What a client may send on a stream that nobody reads. It is small, so that many such streams
/// still leave room for their neighbours.
pub const FIRST_WINDOW_BYTES: usize = 256 << 10;
/// The same once its reader has come back for more. One that has only looked at the first bytes may
/// be waiting for memory.
const WINDOW_BYTES: usize = 4 << 20;
/// The client gets more room each time that this much has been read.
const STEP_BYTES: usize = FIRST_WINDOW_BYTES / 2;
/// The most that a connection's requests may hold together while their readers wait for something else.
const MAX_UNREAD_BYTES: usize = 64 << 20;

/// The bytes that all the requests of a connection hold for their readers.
#[derive(Clone, Default)]
pub struct Unread(Arc<AtomicUsize>);

/// The connection's end of a request's body.
pub struct Upload {
    buffer: Arc<Mutex<Buffer>>,
    /// How much more the client may send.
    window: usize,
    /// How much more it has announced.
    missing: Option<u64>,
}

/// What one request holds for its reader. It outlasts the [`Upload`] of a request that has arrived whole.
pub struct Backlog(Arc<Mutex<Buffer>>);

struct Buffer {
    /// Small frames are joined here, so each costs only its bytes.
    data: Vec<u8>,
    trailers: Option<Box<HeaderMap>>,
    /// Set once nothing more will come.
    end: Option<Result<(), Reason>>,
    /// The size of the reader's last piece. It counts as unread until the reader comes back.
    held: usize,
    /// Read or thrown away since the window was last renewed.
    consumed: usize,
    reader: Option<Waker>,
    has_reader: bool,
    unread: Unread,
}

struct Reader {
    buffer: Arc<Mutex<Buffer>>,
    stream: Waker,
    /// How much is left to read, if the client has announced a length.
    length: Option<u64>,
}

impl Unread {
    pub fn is_too_much(&self) -> bool {
        self.0.load(Relaxed) > MAX_UNREAD_BYTES
    }
}

impl Upload {
    /// `stream` is woken when [`Upload::renew_window`] may have something to say.
    pub fn new(length: Option<u64>, unread: Unread, stream: Waker) -> (Self, Body) {
        let buffer = Arc::new(Mutex::new(Buffer {
            data: Vec::new(),
            trailers: None,
            end: None,
            held: 0,
            // The first byte that is consumed opens the wider window.
            consumed: STEP_BYTES - 1,
            reader: None,
            has_reader: true,
            unread,
        }));
        let upload = Self {
            buffer: buffer.clone(),
            window: FIRST_WINDOW_BYTES,
            missing: length,
        };
        (
            upload,
            Body::new(Reader {
                buffer,
                stream,
                length,
            }),
        )
    }

    pub fn backlog(&self) -> Backlog {
        Backlog(self.buffer.clone())
    }

    /// Takes the `data` of a frame whose payload has `bytes`, padding included.
    pub fn receive(&mut self, data: &[u8], bytes: usize) -> Result<(), Reason> {
        self.window = (self.window.checked_sub(bytes)).ok_or(Reason::FLOW_CONTROL_ERROR)?;
        if let Some(missing) = &mut self.missing {
            *missing = (missing.checked_sub(data.len() as u64)).ok_or(Reason::PROTOCOL_ERROR)?;
        }
        self.tell(|buffer| {
            let kept = if buffer.has_reader { data } else { &[] };
            buffer.data.extend_from_slice(kept);
            buffer.unread.0.fetch_add(kept.len(), Relaxed);
            buffer.consumed += bytes - kept.len();
        });
        Ok(())
    }

    /// The client has sent everything.
    pub fn finish(self, trailers: Option<HeaderMap>) -> Result<(), Reason> {
        if self.missing.is_some_and(|missing| missing > 0) {
            return Err(Reason::PROTOCOL_ERROR);
        }
        self.tell(|buffer| (buffer.trailers, buffer.end) = (trailers.map(Box::new), Some(Ok(()))));
        Ok(())
    }

    /// How much more room to give the client now, if any.
    pub fn renew_window(&mut self) -> Option<u32> {
        let mut buffer = self.buffer.lock();
        if buffer.consumed < STEP_BYTES {
            return None;
        }
        buffer.consumed = 0;
        let added = WINDOW_BYTES - buffer.data.len() - buffer.held - self.window;
        self.window += added;
        Some(added as u32)
    }

    fn tell(&self, change: impl FnOnce(&mut Buffer)) {
        let mut buffer = self.buffer.lock();
        change(&mut buffer);
        let reader = buffer.reader.take();
        drop(buffer);
        reader.into_iter().for_each(Waker::wake);
    }
}

/// A body that is cut short must not look complete.
impl Drop for Upload {
    fn drop(&mut self) {
        self.tell(|buffer| _ = buffer.end.get_or_insert(Err(Reason::CANCEL)));
    }
}

impl Backlog {
    /// Throws the bytes away unless they are few, and gives their reader an error instead.
    /// Says whether it did, in which case the stream must be reset.
    pub fn give_up(&self) -> bool {
        let mut buffer = self.0.lock();
        let bytes = buffer.data.len() + buffer.held;
        if bytes <= SPARED_BYTES {
            return false;
        }
        buffer.unread.0.fetch_sub(bytes, Relaxed);
        (buffer.data, buffer.held) = (Vec::new(), 0);
        buffer.end = Some(Err(Reason::ENHANCE_YOUR_CALM));
        true
    }
}

impl Reader {
    /// Counts the last piece as consumed, and takes the next, which may be empty.
    fn take_data(&self, buffer: &mut Buffer) -> Vec<u8> {
        let data = std::mem::take(&mut buffer.data);
        let consumed = std::mem::replace(&mut buffer.held, data.len());
        buffer.consumed += consumed;
        buffer.unread.0.fetch_sub(consumed, Relaxed);
        if consumed > 0 && buffer.consumed >= STEP_BYTES && buffer.end.is_none() {
            self.stream.wake_by_ref();
        }
        data
    }
}

impl http_body::Body for Reader {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let mut buffer = self.buffer.lock();
        let data = self.take_data(&mut buffer);
        if !data.is_empty() {
            drop(buffer);
            self.length = self.length.map(|length| length - data.len() as u64);
            return Poll::Ready(Some(Ok(Frame::data(data.into()))));
        }
        match buffer.end {
            Some(Ok(())) => Poll::Ready(buffer.trailers.take().map(|it| Ok(Frame::trailers(*it)))),
            Some(Err(reason)) => Poll::Ready(Some(Err(reason.into()))),
            None => {
                buffer.reader = Some(cx.waker().clone());
                Poll::Pending
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        let buffer = self.buffer.lock();
        buffer.end == Some(Ok(())) && buffer.data.is_empty() && buffer.trailers.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        self.length.map(SizeHint::with_exact).unwrap_or_default()
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let mut buffer = self.buffer.lock();
        buffer.has_reader = false;
        buffer.held += std::mem::take(&mut buffer.data).len();
        self.take_data(&mut buffer);
    }
}

/// An update of nothing would break HTTP/2's rules.
#[test]
fn the_client_gets_room_for_each_piece_once_its_reader_is_done_with_it() {
    use futures::FutureExt;
    use http_body_util::BodyExt;

    let (mut upload, mut body) = Upload::new(None, Unread::default(), Waker::noop().clone());
    let mut pass = |bytes| {
        upload.receive(&vec![0; bytes], bytes).unwrap();
        body.frame().now_or_never();
        upload.renew_window()
    };
    assert!(pass(5).is_none() && pass(0).is_some());
    let renewals = [200_000, 300_000, 0, 0].map(pass);
    assert_eq!(renewals, [None, Some(200_000), Some(300_000), None]);
}
