//! The client's side of one HTTP/2 connection, with no socket: bytes go in, and bytes come out.

use std::task::{Poll, Waker};

use super::fields::{Fields, Origin};
use super::frame::{self, Header};
use crate::dial::{CONNECTION_WINDOW, STREAM_WINDOW};
use crate::observation::Interruption;
use crate::reader::Outcome;
use crate::reader::http::{Head, Request};

pub const LARGEST_FRAME: u32 = 1 << 20;

pub type StreamId = u32;

struct Stream {
    id: StreamId,
    has_headers: bool,
    /// Until its reader takes it.
    head: Option<Head>,
    /// The bytes of the body that its reader has not yet taken.
    received: Vec<u8>,
    /// How much more the server may send.
    window: u32,
    /// How much of the length that the headers stated is still to come.
    promised: Option<u64>,
    /// How the stream ended, which its reader learns once it has taken everything else.
    end: Option<Outcome<()>>,
    reader: Option<Waker>,
}

impl Stream {
    fn wake(&mut self) {
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
    }

    fn finish(&mut self, how: Outcome<()>) {
        self.end.get_or_insert(how);
        self.wake();
    }
}

pub struct Session {
    /// What is to be sent.
    pub outgoing: Vec<u8>,
    /// The streams that have a reader, in order.
    streams: Vec<Stream>,
    /// The frame that is arriving, and how much of its payload is still to come.
    arriving: Option<(Header, usize)>,
    /// The start of a frame's header, or of a payload that is needed whole.
    partial: Vec<u8>,
    /// A HEADERS frame whose block goes on in further frames, and the block so far.
    continued: Option<(Header, Vec<u8>)>,
    /// DATA for which the connection's window has not been opened again.
    unreturned_bytes: u32,
    /// No further request may be made.
    closing: bool,
    next_id: StreamId,
    most_streams: usize,
    waiting_for_a_stream: Vec<Waker>,
    fields: Box<Fields>,
}

fn violation(what: &str, header: Header) -> Interruption {
    Interruption::Malformed(format!("HTTP/2: {what}: {header:?}"))
}

impl Session {
    pub fn new(origin: Origin) -> Self {
        let mut outgoing = frame::PREFACE.to_vec();
        let settings = [
            (frame::ENABLE_PUSH, 0),
            (frame::INITIAL_WINDOW_SIZE, STREAM_WINDOW),
            (frame::MAX_FRAME_SIZE, LARGEST_FRAME),
        ]
        .map(|(name, value)| [&name.to_be_bytes()[..], &value.to_be_bytes()].concat());
        frame::write(&mut outgoing, frame::SETTINGS, 0, 0, &settings.concat());
        let growth = (CONNECTION_WINDOW - frame::DEFAULT_WINDOW).to_be_bytes();
        frame::write(&mut outgoing, frame::WINDOW_UPDATE, 0, 0, &growth);
        Self {
            outgoing,
            streams: Vec::new(),
            arriving: None,
            partial: Vec::new(),
            continued: None,
            unreturned_bytes: 0,
            closing: false,
            next_id: 1,
            most_streams: usize::MAX,
            waiting_for_a_stream: Vec::new(),
            fields: Box::new(Fields::new(origin)),
        }
    }

    pub fn takes_requests(&self) -> bool {
        !self.closing
    }

    /// Whether the connection has no more use.
    pub fn is_over(&self) -> bool {
        self.closing && self.streams.is_empty()
    }

    /// Lets the open streams go on, and allows no more.
    pub fn close(&mut self) {
        self.closing = true;
        self.waiting_for_a_stream.drain(..).for_each(Waker::wake);
    }

    /// Ends every stream that is still open.
    pub fn fail(&mut self, cause: &Interruption) {
        self.close();
        for stream in &mut self.streams {
            stream.finish(Err(cause.clone()));
        }
    }

    pub fn poll_request(&mut self, request: &Request, waker: &Waker) -> Poll<Outcome<StreamId>> {
        if self.closing {
            return Poll::Ready(Err(Interruption::Broken));
        }
        if self.streams.len() >= self.most_streams {
            self.waiting_for_a_stream.push(waker.clone());
            return Poll::Pending;
        }
        let id = self.next_id;
        self.next_id += 2;
        let (flags, block) = (
            frame::END_HEADERS | frame::END_STREAM,
            self.fields.encode(request),
        );
        frame::write(&mut self.outgoing, frame::HEADERS, flags, id, &block);
        self.streams.push(Stream {
            id,
            has_headers: false,
            head: None,
            received: Vec::new(),
            window: STREAM_WINDOW,
            promised: None,
            end: None,
            reader: None,
        });
        Poll::Ready(Ok(id))
    }

    fn position(&self, id: StreamId) -> Option<usize> {
        let found = self.streams.binary_search_by_key(&id, |stream| stream.id);
        found.ok()
    }

    fn own_position(&self, id: StreamId) -> usize {
        self.position(id).expect("only its reader removes a stream")
    }

    pub fn poll_head(&mut self, id: StreamId, waker: &Waker) -> Poll<Outcome<Head>> {
        let position = self.own_position(id);
        let stream = &mut self.streams[position];
        match (stream.head.take(), &stream.end) {
            (Some(head), _) => Poll::Ready(Ok(head)),
            (None, Some(Err(cause))) => Poll::Ready(Err(cause.clone())),
            (None, _) => {
                stream.reader = Some(waker.clone());
                Poll::Pending
            }
        }
    }

    /// All of the body that has arrived, or `None` at its end. Only this opens a stream's window
    /// again, so the server notices a reader that has stopped.
    pub fn poll_body(&mut self, id: StreamId, waker: &Waker) -> Poll<Outcome<Option<Vec<u8>>>> {
        let position = self.own_position(id);
        let stream = &mut self.streams[position];
        let used = STREAM_WINDOW - stream.window;
        if used > STREAM_WINDOW / 3 && stream.end.is_none() {
            stream.window = STREAM_WINDOW;
            let growth = used.to_be_bytes();
            frame::write(&mut self.outgoing, frame::WINDOW_UPDATE, 0, id, &growth);
        }
        match &stream.end {
            _ if !stream.received.is_empty() => {
                Poll::Ready(Ok(Some(std::mem::take(&mut stream.received))))
            }
            Some(end) => Poll::Ready(end.clone().map(|()| None)),
            None => {
                stream.reader = Some(waker.clone());
                Poll::Pending
            }
        }
    }

    /// The stream's reader is done with it.
    pub fn release(&mut self, id: StreamId) {
        if self.streams.remove(self.own_position(id)).end.is_none() {
            let reason = frame::CANCEL.to_be_bytes();
            frame::write(&mut self.outgoing, frame::RST_STREAM, 0, id, &reason);
        }
        self.waiting_for_a_stream.drain(..).for_each(Waker::wake);
    }

    /// Takes the next bytes from the server. Fails if they break the protocol.
    pub fn receive(&mut self, mut input: &[u8]) -> Outcome<()> {
        let chunk_bytes = input.len();
        let mut take = |most: usize| input.split_off(..most.min(input.len())).unwrap_or_default();
        loop {
            let (header, left) = match self.arriving.take() {
                Some(arriving) => arriving,
                None => {
                    let bytes = take(frame::HEADER_BYTES - self.partial.len());
                    let whole = bytes.try_into().or_else(|_| {
                        self.partial.extend_from_slice(bytes);
                        self.partial[..]
                            .try_into()
                            .inspect(|_| self.partial.clear())
                    });
                    let Ok(header) = whole.map(Header::parse) else {
                        return Ok(());
                    };
                    self.begin_frame(header)?;
                    (header, header.length as usize)
                }
            };
            let part = take(left);
            if header.kind == frame::DATA && !header.has(frame::PADDED) {
                self.append(header.stream, part, chunk_bytes);
            } else {
                self.partial.extend_from_slice(part);
            }
            if part.len() < left {
                self.arriving = Some((header, left - part.len()));
                return Ok(());
            }
            let payload = std::mem::take(&mut self.partial);
            self.end_frame(header, &payload)?;
        }
    }

    /// Checks all that a frame's header tells, before any of its payload is handed on.
    fn begin_frame(&mut self, header: Header) -> Outcome<()> {
        let was_opened = header.stream % 2 == 1 && header.stream < self.next_id;
        let continues = self.continued.as_ref().map(|(first, _)| first.stream);
        let fits = match header.kind {
            frame::CONTINUATION => continues == Some(header.stream),
            _ if continues.is_some() => false,
            frame::DATA | frame::HEADERS => was_opened,
            frame::RST_STREAM => was_opened && header.length == 4,
            frame::SETTINGS => header.stream == 0 && header.length.is_multiple_of(6),
            frame::PING => header.stream == 0 && header.length == 8,
            frame::GOAWAY => header.stream == 0 && header.length >= 8,
            frame::WINDOW_UPDATE => header.length == 4,
            frame::PUSH_PROMISE => false,
            _ => true,
        };
        if !fits || header.length > LARGEST_FRAME {
            return Err(violation("an unexpected frame", header));
        }
        if header.kind != frame::DATA {
            return Ok(());
        }
        self.unreturned_bytes += header.length;
        if self.unreturned_bytes > CONNECTION_WINDOW / 3 {
            let growth = std::mem::take(&mut self.unreturned_bytes).to_be_bytes();
            frame::write(&mut self.outgoing, frame::WINDOW_UPDATE, 0, 0, &growth);
        }
        // Frames may still be on their way for a stream that its reader has cancelled.
        if let Some(stream) = self.stream(header.stream) {
            if !stream.has_headers || stream.end.is_some() {
                return Err(violation("data outside a response", header));
            }
            stream.window = (stream.window.checked_sub(header.length))
                .ok_or_else(|| violation("data beyond the window", header))?;
        }
        Ok(())
    }

    fn stream(&mut self, id: StreamId) -> Option<&mut Stream> {
        self.position(id).map(|found| &mut self.streams[found])
    }

    /// `likely_bytes` spares a run of small frames from growing the buffer one by one.
    fn append(&mut self, id: StreamId, data: &[u8], likely_bytes: usize) {
        if let Some(stream) = self.stream(id).filter(|_| !data.is_empty()) {
            if stream.received.is_empty() {
                stream.received.reserve(likely_bytes);
            }
            stream.received.extend_from_slice(data);
            if let Some(promised) = &mut stream.promised {
                *promised = promised.wrapping_sub(data.len() as u64);
            }
            stream.wake();
        }
    }

    fn end_frame(&mut self, header: Header, payload: &[u8]) -> Outcome<()> {
        let content = || (header.content(payload)).ok_or_else(|| violation("bad padding", header));
        match header.kind {
            frame::DATA => {
                if header.has(frame::PADDED) {
                    self.append(header.stream, content()?, 0);
                }
                return self.end_stream_if_flagged(header);
            }
            frame::HEADERS => return self.add_to_block(header, header, content()?.to_vec()),
            frame::CONTINUATION => {
                let (first, mut block) = self.continued.take().expect("its header was checked");
                block.extend_from_slice(payload);
                return self.add_to_block(first, header, block);
            }
            frame::RST_STREAM => {
                if let Some(stream) = self.stream(header.stream) {
                    stream.finish(Err(Interruption::Broken));
                }
            }
            frame::SETTINGS if !header.has(frame::ACK) => self.apply_settings(payload),
            frame::PING if !header.has(frame::ACK) => {
                frame::write(&mut self.outgoing, frame::PING, frame::ACK, 0, payload);
            }
            frame::GOAWAY => {
                let last = frame::stream_id(*payload.first_chunk().expect("its size was checked"));
                self.close();
                for unseen in self.streams.iter_mut().filter(|stream| stream.id > last) {
                    unseen.finish(Err(Interruption::Broken));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn add_to_block(&mut self, first: Header, latest: Header, block: Vec<u8>) -> Outcome<()> {
        if !latest.has(frame::END_HEADERS) {
            self.continued = Some((first, block));
            return Ok(());
        }
        let head = (self.fields.decode(block)).ok_or_else(|| violation("bad HPACK", first))?;
        let Some(stream) = self.stream(first.stream) else {
            return Ok(());
        };
        match head {
            Some(head) if !stream.has_headers => {
                (stream.has_headers, stream.promised) = (true, head.length);
                stream.head = Some(head);
                stream.wake();
            }
            None if stream.has_headers && first.has(frame::END_STREAM) => {}
            _ => return Err(violation("headers out of place", first)),
        }
        self.end_stream_if_flagged(first)
    }

    fn end_stream_if_flagged(&mut self, header: Header) -> Outcome<()> {
        if header.has(frame::END_STREAM)
            && let Some(stream) = self.stream(header.stream)
        {
            if stream.promised.is_some_and(|missing| missing != 0) {
                return Err(violation("a body differs from its stated length", header));
            }
            stream.finish(Ok(()));
        }
        Ok(())
    }

    fn apply_settings(&mut self, payload: &[u8]) {
        for &[high, low, ref value @ ..] in payload.as_chunks::<6>().0 {
            let value = u32::from_be_bytes(*value);
            match u16::from_be_bytes([high, low]) {
                frame::HEADER_TABLE_SIZE => self.fields.limit_table(value),
                frame::MAX_CONCURRENT_STREAMS => self.most_streams = value as usize,
                _ => {}
            }
        }
        self.waiting_for_a_stream.drain(..).for_each(Waker::wake);
        frame::write(&mut self.outgoing, frame::SETTINGS, frame::ACK, 0, &[]);
    }
}
