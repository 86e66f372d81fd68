//! Writes a response of any size through a small, fixed window.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use http_body::Frame;
use prometheus_client::metrics::counter::Counter;
use prost::Message;
use tidemark_history::ValueRef;
use tidemark_net::Connection;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use super::framing;
use crate::tally::Tally;

/// A reader that takes no chunk for this long has its stream reset. HTTP/2 offers nothing gentler:
/// a status would queue behind the bytes that it is not reading.
const STALL_TIMEOUT: Duration = Duration::from_secs(45);
/// How often the connection is asked again about an answer that was slow, but not stalled.
const STALL_RECHECK: Duration = Duration::from_secs(1);
/// When this many readers are holding up their responses, they hold about 600 MB. Any further one
/// is given only [`CROWDED_STALL_TIMEOUT`].
const CROWD: usize = 2048;
const CROWDED_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a response whose reader is expected to pause. It is longer than such a response may
/// last, so that a slow reader is first told in a way that spares its other calls.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(600);
/// Enough that the next chunk is ready while one is being written.
const CHUNKS_IN_FLIGHT: usize = 3;
/// Roughly what a chunk costs in the queues beyond its bytes.
const CHUNK_OVERHEAD_BYTES: usize = 256;

/// Counts the readers of a server that are holding up their responses.
pub struct Stalls {
    patient_waits: Semaphore,
    dropped: Counter,
}

impl Stalls {
    pub fn new(dropped: Counter) -> Self {
        Self {
            patient_waits: Semaphore::new(CROWD),
            dropped,
        }
    }

    /// For an answer that is handed to `connection` whole, and has no writer. Until the handle is
    /// dropped, the answer is reset if its client leaves it unread.
    pub fn watch_whole(&self, connection: Connection) -> AbortOnDropHandle<()> {
        let dropped = self.dropped.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::time::sleep(STALL_TIMEOUT).await;
            loop {
                connection.abort_answer_if_stalled(STALL_TIMEOUT, &dropped);
                tokio::time::sleep(STALL_RECHECK).await;
            }
        }))
    }
}

/// The sending half of a call. It never holds more than four chunks.
pub struct ResponseWriter {
    /// Framed messages that have not been flushed. A flush may fall inside a message.
    pub buffer: Vec<u8>,
    chunk_bytes: usize,
    frames: mpsc::UnboundedSender<framing::Piece>,
    /// Bytes that may yet be queued. A chunk returns its share when the connection drops it.
    window: Arc<Semaphore>,
    connection: Connection,
    sent_bytes: Counter,
    stalls: Arc<Stalls>,
    allows_pauses: bool,
    tally: Arc<Tally>,
}

impl ResponseWriter {
    /// A writer, and the response that it feeds.
    pub fn new(
        chunk_bytes: usize,
        connection: Connection,
        sent_bytes: Counter,
        stalls: Arc<Stalls>,
        tally: Arc<Tally>,
    ) -> (Self, http::Response<Body>) {
        connection.count_unread_answers_in(&stalls.dropped);
        let (frames, mut receiver) = mpsc::unbounded_channel();
        let response =
            framing::response(futures::stream::poll_fn(move |cx| receiver.poll_recv(cx)));
        let window = Arc::new(Semaphore::new(CHUNKS_IN_FLIGHT * chunk_bytes));
        let writer = Self {
            buffer: Vec::new(),
            chunk_bytes,
            frames,
            window,
            connection,
            sent_bytes,
            stalls,
            tally,
            allows_pauses: false,
        };
        (writer, response)
    }

    /// Lets the reader pause for [`PAUSE_TIMEOUT`]. The caller must bound the number of such writers.
    pub fn allowing_pauses(self) -> Self {
        Self {
            allows_pauses: true,
            ..self
        }
    }

    /// Appends a value. A large one leaves from where it lies, or every stalled response would keep
    /// its own copy.
    pub async fn put_value(&mut self, value: ValueRef<'_>) -> Result<(), Status> {
        match value {
            ValueRef::Value(value) if value.len() >= self.chunk_bytes => {
                self.send(value.to_bytes()).await?
            }
            _ => value.append_to(&mut self.buffer),
        }
        Ok(())
    }

    /// Buffers a whole message.
    pub async fn put(&mut self, message: &impl Message) -> Result<(), Status> {
        framing::put_message(&mut self.buffer, message)?;
        self.flush_if_full().await
    }

    /// Flushes once the buffer holds a chunk.
    pub async fn flush_if_full(&mut self) -> Result<(), Status> {
        if self.buffer.len() >= self.chunk_bytes {
            let capacity = self.buffer.capacity().min(2 * self.chunk_bytes);
            self.flush().await?;
            // A response that fills one chunk usually fills the next too, so other tasks get a turn
            // in between.
            tokio::task::yield_now().await;
            self.buffer.reserve(capacity);
        }
        Ok(())
    }

    /// Hands the buffer to the connection, waiting for room.
    pub async fn flush(&mut self) -> Result<(), Status> {
        let chunk = std::mem::take(&mut self.buffer);
        self.queue(chunk.into()).await
    }

    /// Sends `bytes` after the buffer, without copying them.
    pub async fn send(&mut self, bytes: Bytes) -> Result<(), Status> {
        self.flush().await?;
        self.queue(bytes).await
    }

    /// Completes when the client has cancelled the call or gone away.
    pub async fn abandoned(&self) -> Status {
        self.frames.closed().await;
        gone()
    }

    /// Waits for `next`, but fails if the client goes away first.
    pub async fn unless_abandoned<T>(&self, next: impl Future<Output = T>) -> Result<T, Status> {
        tokio::select! {
            biased;
            gone = self.abandoned() => Err(gone),
            next = next => Ok(next),
        }
    }

    /// Fails a read in the middle of a message. A status there would read as an internal error, which
    /// clients do not retry. They take this reset for `Unavailable`, and for proof that nothing has changed.
    pub fn refuse(&self) {
        let refusal = h2::Error::from(h2::Reason::REFUSED_STREAM);
        _ = self.frames.send(Err(axum::Error::new(refusal)));
    }

    /// Ends the response, and returns once the connection has let go of every chunk.
    pub async fn finish(mut self, outcome: Result<(), Status>) {
        let outcome = outcome.and(self.flush().await);
        self.tally.ends_with(outcome.as_ref().err());
        if self.frames.send(Ok(framing::trailers(outcome))).is_ok() {
            // If the reader stalls, `room` resets its stream, and nothing is left to do here.
            _ = self.room(usize::MAX).await;
        }
    }

    async fn queue(&mut self, mut bytes: Bytes) -> Result<(), Status> {
        while !bytes.is_empty() {
            // A slow reader shows that it is alive by finishing a chunk, so none may be huge.
            let whole = bytes.len() < 2 * self.chunk_bytes;
            let chunk = bytes.split_to(if whole { bytes.len() } else { self.chunk_bytes });
            if let Some(pause) = self.tally.meter().pause(chunk.len()) {
                Box::pin(self.unless_abandoned(pause)).await?;
            }
            let room = self.room(chunk.len() + CHUNK_OVERHEAD_BYTES).await?;
            self.sent_bytes.inc_by(chunk.len() as u64);
            self.tally.meter().sent(chunk.len());
            self.frames
                .send(Ok(Frame::data(framing::claimed(chunk, room))))
                .map_err(|_| gone())?;
        }
        Ok(())
    }

    async fn room(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Status> {
        let bytes = bytes.min(CHUNKS_IN_FLIGHT * self.chunk_bytes) as u32;
        if let Ok(room) = self.window.clone().try_acquire_many_owned(bytes) {
            return Ok(room);
        }
        let patient = (!self.allows_pauses).then(|| self.stalls.patient_waits.try_acquire());
        let timeout = match &patient {
            None => PAUSE_TIMEOUT,
            Some(Ok(_)) => STALL_TIMEOUT,
            Some(Err(_)) => CROWDED_STALL_TIMEOUT,
        };
        let mut room = pin!(self.window.clone().acquire_many_owned(bytes));
        let mut outcome = tokio::time::timeout(timeout, &mut room).await;
        // Its chunks may only be waiting behind the connection's other answers. A reset drops them.
        while outcome.is_err() && self.connection.is_multiplexed() && timeout == STALL_TIMEOUT {
            (self.connection).abort_answer_if_stalled(timeout, &self.stalls.dropped);
            outcome = tokio::time::timeout(STALL_RECHECK, &mut room).await;
        }
        let Ok(room) = outcome else {
            tracing::debug!(
                connection = self.connection.id(),
                "dropping a stalled gRPC reader"
            );
            self.stalls.dropped.inc();
            self.connection.abort_answer();
            self.window.close();
            return Err(stalled());
        };
        room.map_err(|_| stalled())
    }
}

fn gone() -> Status {
    Status::cancelled("tidemark: the client went away")
}

fn stalled() -> Status {
    Status::unavailable("tidemark: the client stopped reading")
}
