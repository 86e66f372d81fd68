//! Runs an HTTP/2 connection and its GET streams as one task, with one write for all that they send.
//!
//! Left to hyper, each stream is a task that wakes the connection's task, and h2 flushes after nearly
//! every frame. A node's sixteen watches would pay for two wake-ups and a system call with each event
//! and each bookmark. Other requests keep tasks of their own, since gRPC calls may be heavy.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker, ready};

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::task::AtomicWaker;
use http::Method;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop::has_budget_remaining;

use crate::moving::Destination;
use crate::preface::Sniffed;

/// A larger write gains nothing from being copied together with others.
const LARGE_WRITE_BYTES: usize = 48 << 10;
const GATHERED_BYTES: usize = 128 << 10;
/// How often the streams and the connection take turns before other tasks may run.
const PASSES: usize = 4;
/// At least this many streams that have something to send get to do so in each.
const STREAMS_PER_PASS: usize = 32;

// The bits of `Shared::due`.
const STREAMS: u8 = 1;
const CONNECTION: u8 = 2;
const POLLING: u8 = 4;

/// One connection's task. hyper is given a clone of it as its stream of bytes.
#[derive(Clone)]
pub(crate) struct Task(Arc<Shared>);

/// Every stream holds one, which must not keep the socket open.
#[derive(Clone)]
pub(crate) struct Executor(Weak<Shared>, Destination);

/// Only the task itself takes these locks.
struct Shared {
    output: Mutex<Output>,
    is_next_a_get: AtomicBool,
    started: Mutex<Vec<BoxFuture<'static, ()>>>,
}

struct Output {
    io: Sniffed,
    /// Whether the connection has had a GET. Without, gathering would only delay gRPC's answers.
    gathers: bool,
    /// Accepted from h2. It has no memory while the connection is idle.
    gathered: Vec<u8>,
    /// How much of `gathered` has been written.
    written: usize,
}

/// Notes what has been woken. While the task is being polled, that does not schedule it again.
#[derive(Default)]
struct Alarm {
    due: AtomicU8,
    task: AtomicWaker,
}

struct Bell<const PART: u8>(Arc<Alarm>);

impl<const PART: u8> Wake for Bell<PART> {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.0.due.fetch_or(PART, Ordering::AcqRel) == 0 {
            self.0.task.wake();
        }
    }
}

impl Alarm {
    fn take(&self, part: u8) -> bool {
        self.due.fetch_and(!part, Ordering::AcqRel) & part != 0
    }
}

impl Task {
    pub fn new(io: Sniffed) -> Self {
        Self(Arc::new(Shared {
            output: Mutex::new(Output {
                io,
                gathers: false,
                gathered: Vec::new(),
                written: 0,
            }),
            is_next_a_get: false.into(),
            started: Mutex::default(),
        }))
    }

    pub fn executor(&self, destination: Destination) -> Executor {
        Executor(Arc::downgrade(&self.0), destination)
    }

    /// Call with each request. hyper hands its stream to the executor right afterwards.
    pub fn expect(&self, method: &Method) {
        let is_get = method == Method::GET;
        self.0.is_next_a_get.store(is_get, Ordering::Relaxed);
        self.0.output.lock().gathers |= is_get;
    }

    /// Drives `connection`, which was given this task, and its streams until it ends.
    pub async fn run(
        self,
        connection: impl Future<Output = hyper::Result<()>>,
    ) -> anyhow::Result<()> {
        let (mut connection, mut streams) = (pin!(connection), FuturesUnordered::new());
        let alarm = Arc::<Alarm>::default();
        let for_streams = Waker::from(Arc::new(Bell::<STREAMS>(alarm.clone())));
        let for_connection = Waker::from(Arc::new(Bell::<CONNECTION>(alarm.clone())));
        for_connection.wake_by_ref();
        // Busy streams may use up tokio's allowance for one poll, and must not do so every time.
        let mut is_connection_owed = false;
        poll_fn(|cx| {
            alarm.task.register(cx.waker());
            alarm.due.fetch_or(POLLING, Ordering::AcqRel);
            let mut of_streams = Context::from_waker(&for_streams);
            let mut of_connection = Context::from_waker(&for_connection);
            let mut may_have_written = false;
            for _ in 0..PASSES {
                if !std::mem::take(&mut is_connection_owed) && alarm.take(STREAMS) {
                    // The set pauses after two streams that woke themselves, as one that sends does.
                    for _ in 0..STREAMS_PER_PASS / 2 {
                        alarm.take(STREAMS);
                        while let Poll::Ready(Some(())) = streams.poll_next_unpin(&mut of_streams) {
                        }
                        if alarm.due.load(Ordering::Acquire) & STREAMS == 0 {
                            break;
                        }
                    }
                    is_connection_owed = !has_budget_remaining();
                }
                if is_connection_owed || !alarm.take(CONNECTION) {
                    break;
                }
                may_have_written = true;
                if let Poll::Ready(outcome) = connection.as_mut().poll(&mut of_connection) {
                    // After an error, the reason may still be among the gathered bytes.
                    _ = self.0.output.lock().poll_flush(&mut of_connection);
                    return Poll::Ready(Ok(outcome?));
                }
                for stream in self.0.started.lock().drain(..) {
                    streams.push(stream);
                    for_streams.wake_by_ref();
                }
            }
            if may_have_written {
                _ = self.0.output.lock().poll_flush(&mut of_connection)?;
            }
            if alarm.due.fetch_and(!POLLING, Ordering::AcqRel) != POLLING {
                cx.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, stream: F) {
        match self.0.upgrade() {
            Some(task) if task.is_next_a_get.swap(false, Ordering::Relaxed) => {
                task.started.lock().push(Box::pin(stream));
            }
            _ => drop(tokio::spawn(self.1.clone().follow(Box::pin(stream)))),
        }
    }
}

impl Output {
    fn poll_drain(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written < self.gathered.len() {
            match ready!(Pin::new(&mut self.io).poll_write(cx, &self.gathered[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
        }
        (self.gathered, self.written) = (Vec::new(), 0);
        Poll::Ready(Ok(()))
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_drain(cx))?;
        Pin::new(&mut self.io).poll_flush(cx)
    }
}

impl AsyncRead for Task {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.output.lock().io).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Task {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let output = &mut *self.0.output.lock();
        let bytes: usize = slices.iter().map(|slice| slice.len()).sum();
        if bytes >= LARGE_WRITE_BYTES || !output.gathers {
            ready!(output.poll_drain(cx))?;
            return Pin::new(&mut output.io).poll_write_vectored(cx, slices);
        }
        if output.gathered.len() + bytes > GATHERED_BYTES {
            ready!(output.poll_drain(cx))?;
        }
        output.gathered.reserve(bytes);
        for slice in slices {
            output.gathered.extend_from_slice(slice);
        }
        Poll::Ready(Ok(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let output = &mut *self.0.output.lock();
        match output.gathers {
            // `Task::run` flushes, once h2 has nothing more.
            true => Poll::Ready(Ok(())),
            false => output.poll_flush(cx),
        }
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let output = &mut *self.0.output.lock();
        ready!(output.poll_flush(cx))?;
        Pin::new(&mut output.io).poll_shutdown(cx)
    }
}
