//! The state of one HTTP/2 connection, without its socket: what the client's frames mean.
//!
//! Frames come in through [`Session::receive`], and answers go out through [`super::stream`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use axum::body::Body;
use h2::Reason;
use http::{Request, Response, StatusCode};
use tokio::time::Instant;

use super::frame::{self, Frame};
use super::headers::{Fields, Unacceptable};
use super::hpack::Decoder;
use super::round_trips::RoundTrips;
use super::stream::{Sender, Stream};
use super::upload::{Backlog, FIRST_WINDOW_BYTES, Unread, Upload};
use crate::dials::RequestCounter;
use crate::{Limits, Peer, Responding};

/// No more streams are opened until these have been polled. A request takes a kilobyte as soon as it
/// is opened, and only its first poll can refuse it.
const STREAMS_PER_BATCH: usize = 128;
/// How much is read beyond a full batch, so that a ping is found behind 10,000 requests.
const MAX_UNHANDLED_BYTES: usize = 10_000 * 100;
/// Each change of the first window takes a walk through all streams. A client whose one read asks for
/// more steps than so many walks of a full connection is sent away, since it could hold the thread for seconds.
const MAX_WINDOW_WALKS: usize = 4;
/// How far a client may send ahead of the connection. Each stream has a smaller window of its own.
const WINDOW_BYTES: usize = 8 << 20;
/// The payload of the ping whose answer shows that a GOAWAY has arrived.
const GOODBYE: [u8; 8] = *b"goodbye!";
/// How long to wait for that answer. Until then, requests that were already on their way are served.
const GOODBYE_TIMEOUT: Duration = Duration::from_secs(3);

/// Hands a request to the service.
pub type Respond = Box<dyn Fn(Request<Body>) -> Responding + Send>;

pub struct Session {
    pub peer: Peer,
    respond: Respond,
    max_head_bytes: usize,
    max_streams: usize,
    /// The start of a frame, after any whole ones that wait for the next batch.
    unhandled: Vec<u8>,
    /// How much of that has been searched for pings. It covers all the whole frames.
    searched: usize,
    /// How many streams have been opened in this batch.
    opened: usize,
    last_opened: u32,
    /// Present while a request may be one that has waited for this connection.
    pub first_requests: Option<RequestCounter>,
    decoder: Decoder,
    /// A header block that further frames continue.
    continued: Option<Box<Block>>,
    has_settings: bool,
    /// The highest stream that the client has opened.
    last_stream: u32,
    /// The highest stream that we have reset. Up to it, the client may not know that a stream is over.
    last_reset: u32,
    /// How much more data the client may send.
    window: usize,
    unread: Unread,
    pub stage: Stage,
    /// Every answer that is under way.
    pub streams: BTreeMap<u32, Stream>,
    /// The streams that may have something new to send. Some may be gone.
    pub woken: VecDeque<u32>,
    pub sender: Sender,
    pub round_trips: RoundTrips,
    /// The window that the client gives each new stream.
    first_send_window: i64,
    /// How many streams' windows its settings have changed in this read.
    window_changes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Open,
    /// The client has been told to open no more streams. Until this time it may not know.
    Warned(Instant),
    /// It has been told that this is the last stream to be served.
    Closing(u32),
}

struct Block {
    stream: u32,
    ends_stream: bool,
    bytes: Vec<u8>,
}

impl Session {
    /// The client's preface has been read. Ours is put in the outbox.
    pub fn new(peer: Peer, respond: Respond, limits: &Limits) -> Self {
        let announced_streams = limits.streams + usize::from(limits.refuses_excess_streams);
        let settings = [
            (frame::MAX_CONCURRENT_STREAMS, announced_streams as u32),
            (frame::INITIAL_WINDOW_SIZE, FIRST_WINDOW_BYTES as u32),
            (frame::MAX_FRAME_SIZE, frame::MAX_PAYLOAD_BYTES),
            (frame::MAX_HEADER_LIST_SIZE, limits.head_bytes as u32),
        ];
        let settings = settings.map(|(name, value)| {
            let ([a, b], [c, d, e, f]) = (name.to_be_bytes(), value.to_be_bytes());
            [a, b, c, d, e, f]
        });
        let mut sender = Sender::default();
        sender.put(frame::SETTINGS, 0, 0, settings.as_flattened());
        Self {
            peer,
            respond,
            max_head_bytes: limits.head_bytes,
            max_streams: limits.streams,
            unhandled: Vec::new(),
            searched: 0,
            opened: 0,
            last_opened: 0,
            first_requests: None,
            decoder: Decoder::default(),
            continued: None,
            has_settings: false,
            last_stream: 0,
            last_reset: 0,
            window: frame::DEFAULT_WINDOW as usize,
            unread: Unread::default(),
            stage: Stage::Open,
            streams: BTreeMap::new(),
            woken: VecDeque::new(),
            sender,
            round_trips: RoundTrips::default(),
            first_send_window: frame::DEFAULT_WINDOW,
            window_changes: 0,
        }
    }

    /// Takes the next bytes from the client. After an error the connection must end.
    pub fn receive(&mut self, input: &[u8]) -> Result<(), Reason> {
        self.handle_all(input)
            .inspect_err(|reason| self.go_away(self.last_stream, *reason))
    }

    fn handle_all(&mut self, input: &[u8]) -> Result<(), Reason> {
        let mut joined = std::mem::take(&mut self.unhandled);
        let mut rest = match joined.is_empty() {
            true => input,
            false => {
                joined.extend_from_slice(input);
                &joined[..]
            }
        };
        let all = rest.len();
        self.window_changes = 0;
        while self.opened < STREAMS_PER_BATCH
            && let Some(frame) = Frame::take(&mut rest)?
        {
            self.handle(&frame)?;
        }
        self.searched = self.searched.saturating_sub(all - rest.len());
        self.unhandled = if rest.len() == joined.len() && !joined.is_empty() {
            joined
        } else {
            rest.to_vec()
        };
        if self.opened >= STREAMS_PER_BATCH {
            self.answer_pings_ahead();
        }
        Ok(())
    }

    /// A client whose ping waited behind thousands of its requests would take us for dead.
    fn answer_pings_ahead(&mut self) {
        loop {
            let (start, mut rest) = (self.searched, &self.unhandled[self.searched..]);
            let Ok(Some(frame)) = Frame::take(&mut rest) else {
                return;
            };
            self.searched = self.unhandled.len() - rest.len();
            if let (frame::PING, 0, false, Ok(payload)) = (
                frame.kind,
                frame.stream,
                frame.has(frame::ACK),
                frame.exactly::<8>(),
            ) {
                self.sender.put(frame::PING, frame::ACK, 0, &payload);
                frame::blank_out(&mut self.unhandled[start..]);
            }
        }
    }

    /// Whether the client has to wait before more of its bytes are taken.
    pub fn is_behind(&self) -> bool {
        self.opened >= STREAMS_PER_BATCH && self.unhandled.len() >= MAX_UNHANDLED_BYTES
    }

    /// Whether frames wait that [`Session::handle_waiting`] would take now.
    pub fn has_waiting(&self) -> bool {
        self.searched > 0 && self.opened < STREAMS_PER_BATCH
    }

    /// Goes on with the frames that were left for the next batch.
    pub fn handle_waiting(&mut self) -> Result<(), Reason> {
        match self.has_waiting() {
            true => self.receive(&[]),
            false => Ok(()),
        }
    }

    /// Whether [`Session::next_woken`] has something to do.
    pub fn has_woken(&self) -> bool {
        !self.woken.is_empty()
            || (self.opened >= STREAMS_PER_BATCH && self.peer.connection.takes_requests())
    }

    /// The next stream to poll. Once the newest has had its first turn, further ones may be opened.
    pub fn next_woken(&mut self) -> Option<u32> {
        let id = self.woken.pop_front();
        if self.opened > 0
            && id.is_none_or(|id| id == self.last_opened)
            && self.peer.connection.takes_requests()
        {
            self.opened = 0;
        }
        id
    }

    fn handle(&mut self, frame: &Frame) -> Result<(), Reason> {
        let continues = self.continued.as_ref().map(|block| block.stream);
        let is_in_place = match frame.kind {
            _ if !self.has_settings => frame.kind == frame::SETTINGS && frame.stream == 0,
            frame::CONTINUATION => continues == Some(frame.stream),
            _ if continues.is_some() => false,
            frame::HEADERS => frame.stream % 2 == 1,
            frame::DATA | frame::RST_STREAM => (1..=self.last_stream).contains(&frame.stream),
            frame::WINDOW_UPDATE => frame.stream <= self.last_stream,
            frame::PRIORITY => frame.stream != 0,
            frame::SETTINGS | frame::PING | frame::GOAWAY => frame.stream == 0,
            kind => kind != frame::PUSH_PROMISE,
        };
        if !is_in_place {
            return Err(Reason::PROTOCOL_ERROR);
        }
        match frame.kind {
            frame::DATA => self.handle_data(frame)?,
            frame::HEADERS | frame::CONTINUATION => self.handle_part_of_block(frame)?,
            frame::PRIORITY => _ = frame.exactly::<5>()?,
            frame::RST_STREAM => {
                frame.exactly::<4>()?;
                self.streams.remove(&frame.stream);
            }
            frame::SETTINGS => self.handle_settings(frame)?,
            frame::PING => match (frame.exactly()?, frame.has(frame::ACK)) {
                (GOODBYE, true) => self.refuse_further_streams(),
                (payload, true) => self.round_trips.acknowledge(payload),
                (payload, false) => self.sender.put(frame::PING, frame::ACK, 0, &payload),
            },
            frame::WINDOW_UPDATE => self.handle_window_update(frame)?,
            // After its GOAWAY a client closes the connection itself. Unknown kinds must be ignored.
            _ => {}
        }
        Ok(())
    }

    fn handle_settings(&mut self, frame: &Frame) -> Result<(), Reason> {
        if frame.has(frame::ACK) {
            if let Some(counter) = &mut self.first_requests {
                counter.note_acknowledgement(Instant::now());
            }
            return frame.exactly::<0>().map(drop);
        }
        let (settings, []) = frame.payload.as_chunks::<6>() else {
            return Err(Reason::FRAME_SIZE_ERROR);
        };
        let mut first_window = self.first_send_window;
        for &[a, b, ref value @ ..] in settings {
            match (u16::from_be_bytes([a, b]), u32::from_be_bytes(*value)) {
                (frame::HEADER_TABLE_SIZE, _) => self.sender.owes_table_size = true,
                (frame::INITIAL_WINDOW_SIZE, bytes @ ..=frame::MAX_31_BITS) => {
                    first_window = bytes.into()
                }
                (frame::INITIAL_WINDOW_SIZE, _) => return Err(Reason::FLOW_CONTROL_ERROR),
                (frame::MAX_FRAME_SIZE, bytes @ 0x4000..=0xff_ffff) => {
                    self.sender.max_payload = bytes as usize
                }
                (frame::MAX_FRAME_SIZE, _) | (frame::ENABLE_PUSH, 2..) => {
                    return Err(Reason::PROTOCOL_ERROR);
                }
                _ => {}
            }
        }
        let growth = first_window - std::mem::replace(&mut self.first_send_window, first_window);
        if growth != 0 {
            self.window_changes += self.streams.len();
            if self.window_changes > MAX_WINDOW_WALKS * self.max_streams {
                return Err(Reason::ENHANCE_YOUR_CALM);
            }
            for (&id, stream) in &mut self.streams {
                stream.widen_window(id, growth, &mut self.woken)?;
            }
        }
        self.has_settings = true;
        self.sender.put(frame::SETTINGS, frame::ACK, 0, &[]);
        Ok(())
    }

    fn handle_window_update(&mut self, frame: &Frame) -> Result<(), Reason> {
        let added = i64::from(u32::from_be_bytes(frame.exactly()?) & frame::MAX_31_BITS);
        if added == 0 {
            return Err(Reason::PROTOCOL_ERROR);
        }
        if frame.stream == 0 {
            return self.sender.widen_window(added);
        }
        if let Some(stream) = self.streams.get_mut(&frame.stream)
            && let Err(reason) = stream.widen_window(frame.stream, added, &mut self.woken)
        {
            self.reset(frame.stream, reason);
        }
        Ok(())
    }

    fn handle_data(&mut self, frame: &Frame) -> Result<(), Reason> {
        let (data, bytes) = (frame.content()?, frame.payload.len());
        self.window = (self.window.checked_sub(bytes)).ok_or(Reason::FLOW_CONTROL_ERROR)?;
        let Some(stream) = self.streams.get_mut(&frame.stream) else {
            if frame.stream > self.last_reset {
                self.reset(frame.stream, Reason::STREAM_CLOSED);
            }
            return Ok(());
        };
        let received = (stream.upload.as_mut())
            .map_or(Err(Reason::STREAM_CLOSED), |it| it.receive(data, bytes));
        let outcome =
            received.and_then(
                |()| match stream.upload.take_if(|_| frame.has(frame::END_STREAM)) {
                    Some(upload) => upload.finish(None),
                    None => Ok(()),
                },
            );
        match outcome {
            Ok(()) => stream.renew_window(frame.stream, &mut self.sender),
            Err(reason) => self.reset(frame.stream, reason),
        }
        Ok(())
    }

    fn handle_part_of_block(&mut self, frame: &Frame) -> Result<(), Reason> {
        let (stream, ends_stream) = (frame.stream, frame.has(frame::END_STREAM));
        let block = match self.continued.take() {
            None if frame.has(frame::END_HEADERS) => {
                return self.handle_block(stream, ends_stream, frame.content()?);
            }
            None => Box::new(Block {
                stream,
                ends_stream,
                bytes: frame.content()?.to_vec(),
            }),
            Some(mut block) => {
                block.bytes.extend_from_slice(frame.payload);
                block
            }
        };
        // A block that is somewhat too large is still decoded, so that it costs only its own stream.
        if block.bytes.len() > 4 * self.max_head_bytes {
            return Err(Reason::ENHANCE_YOUR_CALM);
        }
        if frame.has(frame::END_HEADERS) {
            return self.handle_block(stream, block.ends_stream, &block.bytes);
        }
        self.continued = Some(block);
        Ok(())
    }

    fn handle_block(&mut self, id: u32, ends_stream: bool, block: &[u8]) -> Result<(), Reason> {
        let (mut fields, max_bytes) = (Fields::default(), self.max_head_bytes);
        let decoded = (self.decoder).decode(block, |field| fields.add(field, max_bytes));
        decoded.or(Err(Reason::COMPRESSION_ERROR))?;
        let outcome = if id > self.last_stream {
            self.last_stream = id;
            self.open(id, ends_stream, fields)
        } else if let Some(stream) = self.streams.get_mut(&id) {
            match (stream.upload.take(), fields.into_trailers(max_bytes)) {
                (Some(upload), trailers @ Some(_)) if ends_stream => upload.finish(trailers),
                (Some(_), _) => Err(Reason::PROTOCOL_ERROR),
                (None, _) => Err(Reason::STREAM_CLOSED),
            }
        } else if fields.has_method() {
            // The client would wait for ever for an answer on a stream that is past.
            return Err(Reason::PROTOCOL_ERROR);
        } else {
            Ok(())
        };
        if let Err(reason) = outcome {
            self.reset(id, reason);
        }
        Ok(())
    }

    fn open(&mut self, id: u32, has_no_body: bool, fields: Fields) -> Result<(), Reason> {
        if self.streams.len() >= self.max_streams || matches!(self.stage, Stage::Closing(_)) {
            return Err(Reason::REFUSED_STREAM);
        }
        let head_bytes = fields.bytes;
        let mut request = match fields.into_request(self.max_head_bytes) {
            Ok(request) if !has_no_body || request.body().unwrap_or(0) == 0 => request,
            Ok(_) | Err(Unacceptable::Malformed) => return Err(Reason::PROTOCOL_ERROR),
            Err(Unacceptable::TooLarge) => {
                let mut refusal = Response::new(()).into_parts().0;
                refusal.status = StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
                self.sender.put_response(id, &refusal, None, true);
                return if has_no_body {
                    Ok(())
                } else {
                    Err(Reason::NO_ERROR)
                };
            }
        };
        let connection = self.peer.connection.of_stream(id);
        let head = connection
            .hold_input(head_bytes)
            .ok_or(Reason::REFUSED_STREAM)?;
        let (waker, method) = (connection.stream_waker(), request.method().clone());
        let upload = || Upload::new(*request.body(), self.unread.clone(), waker.clone().into());
        let (upload, body) = (!has_no_body).then(upload).unzip();
        request.extensions_mut().insert(self.peer.on(connection));
        let responding = (self.respond)(request.map(|_| body.unwrap_or_default()));
        let mut stream = Stream::new(
            responding,
            method,
            head,
            upload,
            waker,
            self.first_send_window,
        );
        stream.wake(id, &mut self.woken);
        self.streams.insert(id, stream);
        (self.first_requests)
            .take_if(|it| !it.count(Instant::now(), self.streams.len(), has_no_body));
        (self.opened, self.last_opened) = (self.opened + 1, id);
        Ok(())
    }

    /// Ends one stream at once, and frees what it holds.
    pub fn reset(&mut self, id: u32, reason: Reason) {
        self.streams.remove(&id);
        self.sender.put_reset(id, reason);
        self.last_reset = self.last_reset.max(id);
    }

    /// Gives the client room for as much as it has sent. If too much of that is still unread, the
    /// newest requests give way. Withholding the room would also stop those that the others wait for.
    pub fn renew_window(&mut self) {
        let used = WINDOW_BYTES - self.window;
        let newest_first = self.streams.iter().rev();
        let given_up: Vec<_> = (newest_first.take_while(|_| self.unread.is_too_much()))
            .filter(|(_, stream)| stream.backlog.as_ref().is_some_and(Backlog::give_up))
            .map(|(&id, _)| id)
            .collect();
        for id in given_up {
            self.reset(id, Reason::ENHANCE_YOUR_CALM);
        }
        if used >= WINDOW_BYTES / 8 {
            self.sender
                .put(frame::WINDOW_UPDATE, 0, 0, &(used as u32).to_be_bytes());
            self.window = WINDOW_BYTES;
        }
    }

    /// Begins a graceful close. [`Session::refuse_further_streams`] is due at the time returned.
    pub fn warn(&mut self, now: Instant) -> Instant {
        self.go_away(frame::MAX_31_BITS, Reason::NO_ERROR);
        self.sender.put(frame::PING, 0, 0, &GOODBYE);
        self.stage = Stage::Warned(now + GOODBYE_TIMEOUT);
        now + GOODBYE_TIMEOUT
    }

    pub fn refuse_further_streams(&mut self) {
        if let Stage::Warned(_) = self.stage {
            self.go_away(self.last_stream, Reason::NO_ERROR);
            self.stage = Stage::Closing(self.last_stream);
        }
    }

    fn go_away(&mut self, last_stream: u32, reason: Reason) {
        // A later GOAWAY may not name a higher stream than an earlier one.
        let last_stream = match self.stage {
            Stage::Closing(earlier) => earlier,
            Stage::Open | Stage::Warned(_) => last_stream,
        };
        let payload = [last_stream, reason.into()].map(u32::to_be_bytes);
        self.sender.put(frame::GOAWAY, 0, 0, payload.as_flattened());
    }
}
