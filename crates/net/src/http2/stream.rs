//! One answer as a row of its connection's table, and how its bytes become frames.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use axum::body::Body;
use bytes::Bytes;
use h2::Reason;
use http::{Method, response};
use http_body::Body as _;
use tokio::time::Instant;

use super::unsent::{HeldChunk, Unsent};
use super::upload::{Backlog, Upload};
use super::{frame, headers, hpack};
use crate::body_source::BodySource;
use crate::outbox::Outbox;
use crate::task::{StreamWaker, Wishes};
use crate::{Charge, Responding, refusal};

/// The most that is framed for one write. Only a connection that is behind holds any of it.
pub const WRITE_BYTES: usize = 256 << 10;
/// Data up to this length does not queue behind the large answers of its connection.
const SMALL_BYTES: usize = 16 << 10;

pub struct Stream {
    answer: Answer,
    /// Taken from the body, and not framed yet.
    unsent: Bytes,
    /// Present while that waits for room.
    pub held: Option<Box<HeldChunk>>,
    pub source: BodySource,
    /// How much more data the client takes. A change of settings can make it negative.
    window: i64,
    /// When its own window closed on data that it has to send.
    pub stalled_since: Option<Instant>,
    waker: Waker,
    alarm: Arc<StreamWaker>,
    /// Besides its waker, what it has asked to be polled again for.
    pub wishes: Wishes,
    /// Until the client has sent the whole request.
    pub upload: Option<Upload>,
    pub backlog: Option<Backlog>,
    /// Whether it is in [`Sender::waiting`].
    pub is_waiting: bool,
    /// Whether it is in [`Unsent::deferred`].
    pub is_deferred: bool,
}

enum Answer {
    Responding {
        response: Responding,
        method: Method,
        /// A service keeps the request's head until it responds.
        _head: Charge,
    },
    Sending(Body),
}

/// Why a stream has stopped sending.
pub enum Pause {
    /// It has nothing to send, or its own window is closed.
    Idle,
    /// The connection has no room.
    NoRoom,
    /// The connection's other answers hold too much that is unsent.
    Deferred,
    Finished,
    Failed(Reason),
}

/// The sending side of a connection.
pub struct Sender {
    pub outbox: Outbox,
    /// How much more data the client takes on all streams together.
    window: i64,
    pub max_payload: usize,
    /// The client has set the size of its header table, so the next block must state ours.
    pub owes_table_size: bool,
    /// The streams that wait for room, and take turns. Some may be gone.
    pub waiting: VecDeque<u32>,
    /// Set whenever data is framed.
    pub has_sent: bool,
    pub unsent: Unsent,
}

impl Default for Sender {
    fn default() -> Self {
        Self {
            outbox: Outbox::default(),
            window: frame::DEFAULT_WINDOW,
            max_payload: frame::DEFAULT_PAYLOAD_BYTES,
            owes_table_size: false,
            waiting: VecDeque::new(),
            has_sent: false,
            unsent: Unsent::default(),
        }
    }
}

impl Sender {
    pub fn has_room(&self) -> bool {
        self.window > 0 && self.outbox.len() < WRITE_BYTES
    }

    pub fn widen_window(&mut self, bytes: i64) -> Result<(), Reason> {
        widen(&mut self.window, bytes)
    }

    pub fn put(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        frame::put(self.outbox.buffer(), kind, flags, stream, payload);
    }

    pub fn put_reset(&mut self, stream: u32, reason: Reason) {
        self.put(
            frame::RST_STREAM,
            0,
            stream,
            &u32::from(reason).to_be_bytes(),
        );
    }

    pub fn put_response(
        &mut self,
        stream: u32,
        head: &response::Parts,
        length: Option<u64>,
        is_last: bool,
    ) {
        self.put_block(stream, is_last, |out| {
            headers::put_response(out, head, length)
        });
    }

    fn put_block(&mut self, stream: u32, is_last: bool, encode: impl FnOnce(&mut Vec<u8>)) {
        let owed = std::mem::take(&mut self.owes_table_size).then_some(hpack::EMPTY_TABLE);
        frame::put_block(self.outbox.buffer(), stream, is_last, |out| {
            out.extend(owed);
            encode(out);
        });
    }
}

fn widen(window: &mut i64, bytes: i64) -> Result<(), Reason> {
    *window += bytes;
    (*window <= frame::MAX_31_BITS.into())
        .then_some(())
        .ok_or(Reason::FLOW_CONTROL_ERROR)
}

impl Stream {
    pub fn new(
        response: Responding,
        method: Method,
        head: Charge,
        upload: Option<Upload>,
        alarm: Arc<StreamWaker>,
        window: i64,
    ) -> Self {
        Self {
            answer: Answer::Responding {
                response,
                method,
                _head: head,
            },
            unsent: Bytes::new(),
            held: None,
            source: BodySource::default(),
            window,
            stalled_since: None,
            waker: alarm.clone().into(),
            alarm,
            wishes: Wishes::default(),
            backlog: upload.as_ref().map(Upload::backlog),
            upload,
            is_waiting: false,
            is_deferred: false,
        }
    }

    /// Has it polled in this turn.
    pub fn wake(&mut self, id: u32, woken: &mut VecDeque<u32>) {
        if self.alarm.set() {
            woken.push_back(id);
        }
    }

    pub fn widen_window(
        &mut self,
        id: u32,
        bytes: i64,
        woken: &mut VecDeque<u32>,
    ) -> Result<(), Reason> {
        if self.window <= 0 {
            self.wake(id, woken);
        }
        widen(&mut self.window, bytes)
    }

    /// Lets the client send more of its request, if enough has been read.
    pub fn renew_window(&mut self, id: u32, sender: &mut Sender) {
        if let Some(bytes) = self.upload.as_mut().and_then(Upload::renew_window) {
            sender.put(frame::WINDOW_UPDATE, 0, id, &bytes.to_be_bytes());
        }
    }

    /// Frames as much of the answer as is ready and has room. One that `was_deferred` produces its next
    /// chunk ahead of those that still are.
    pub fn send(&mut self, id: u32, sender: &mut Sender, mut was_deferred: bool) -> Pause {
        self.alarm.clear();
        self.renew_window(id, sender);
        loop {
            let cx = &mut Context::from_waker(&self.waker);
            let body = match &mut self.answer {
                Answer::Sending(body) => body,
                Answer::Responding {
                    response, method, ..
                } => {
                    let (head, body) = match response.as_mut().poll(cx) {
                        Poll::Pending => return Pause::Idle,
                        Poll::Ready(Ok(_))
                            if *method == Method::GET && sender.unsent.is_overfull() =>
                        {
                            refusal::too_much_unsent().map(Body::new).into_parts()
                        }
                        Poll::Ready(Ok(response)) => response.into_parts(),
                        Poll::Ready(Err(error)) => return Pause::Failed(reason_of(&*error)),
                    };
                    let is_last = *method == Method::HEAD || body.is_end_stream();
                    let length = body.size_hint().exact().filter(|length| *length > 0);
                    sender.put_response(id, &head, length, is_last);
                    if is_last {
                        return Pause::Finished;
                    }
                    self.source = BodySource::of(method, &head.extensions, &body);
                    self.answer = Answer::Sending(body);
                    continue;
                }
            };
            if self.unsent.is_empty() {
                if self.source == BodySource::OnDemand
                    && !std::mem::take(&mut was_deferred)
                    && (sender.unsent.is_full() || !sender.unsent.deferred.is_empty())
                {
                    return Pause::Deferred;
                }
                match Pin::new(&mut *body)
                    .poll_frame(cx)
                    .map_ok(|frame| frame.into_data())
                {
                    Poll::Pending => return Pause::Idle,
                    Poll::Ready(Some(Ok(Ok(data)))) => self.unsent = data,
                    Poll::Ready(Some(Ok(Err(other)))) => {
                        let trailers = other.into_trailers().unwrap_or_default();
                        sender.put_block(id, true, |out| headers::put_headers(out, &trailers));
                        return Pause::Finished;
                    }
                    Poll::Ready(Some(Err(error))) => return Pause::Failed(reason_of(&error)),
                    Poll::Ready(None) => {
                        sender.put(frame::DATA, frame::END_STREAM, id, &[]);
                        return Pause::Finished;
                    }
                }
            }
            // A longer one is a whole answer, which its service counts against a budget of its own.
            let (is_last, bytes) = (body.is_end_stream(), self.unsent.len().min(WRITE_BYTES));
            match self.send_data(id, is_last, sender) {
                None => self.held = None,
                Some(Pause::Finished) => return Pause::Finished,
                Some(pause) => {
                    self.held
                        .get_or_insert_with(|| sender.unsent.hold(self.source, bytes));
                    return pause;
                }
            }
        }
    }

    /// `None` if all of `unsent` has gone, and the body may have more.
    fn send_data(&mut self, id: u32, is_last: bool, sender: &mut Sender) -> Option<Pause> {
        let limit = if self.unsent.len() <= SMALL_BYTES {
            2 * WRITE_BYTES
        } else {
            WRITE_BYTES
        };
        while !self.unsent.is_empty() {
            if self.window <= 0 {
                self.stalled_since.get_or_insert_with(Instant::now);
                return Some(Pause::Idle);
            }
            self.stalled_since = None;
            if sender.window <= 0 || sender.outbox.len() >= limit {
                return Some(Pause::NoRoom);
            }
            let room = self.window.min(sender.window) as usize;
            let length = self
                .unsent
                .len()
                .min(room)
                .min(sender.max_payload)
                .min(WRITE_BYTES);
            let ends = is_last && length == self.unsent.len();
            let head = frame::head(frame::DATA, u8::from(ends) * frame::END_STREAM, id, length);
            sender.outbox.buffer().extend_from_slice(&head);
            sender.outbox.take_from(&mut self.unsent, length);
            self.window -= length as i64;
            sender.window -= length as i64;
            sender.has_sent = true;
            if ends {
                return Some(Pause::Finished);
            }
        }
        // Even an empty slice keeps its buffer alive, and whatever budget that is counted against.
        self.unsent = Bytes::new();
        None
    }
}

/// A service or a body chooses the code of its stream's reset by failing with an [`h2::Error`].
fn reason_of(error: &(dyn std::error::Error + 'static)) -> Reason {
    let mut causes = std::iter::successors(Some(error), |cause| cause.source());
    let chosen = causes.find_map(|cause| cause.downcast_ref::<h2::Error>()?.reason());
    chosen.unwrap_or(Reason::INTERNAL_ERROR)
}
