//! Cuts a watch's bytes into the frames of a WebSocket. In JSON an event is a line. In protobuf it
//! follows its length, which a message leaves out.

use bytes::{Buf, Bytes};
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

/// A longer event goes in several frames. The library copies each frame into a buffer that never
/// shrinks, and only a reader that takes chunk after chunk is seen to be reading.
pub const FRAGMENT_BYTES: usize = 32 << 10;
const LENGTH_BYTES: usize = size_of::<u32>();

pub struct Fragments {
    is_json: bool,
    /// The start of the next frame, or of a length.
    unsent: Vec<u8>,
    /// How much of an event in protobuf has yet to come, once its length is known.
    missing: Option<usize>,
    /// A frame of this event has been sent.
    has_begun: bool,
}

impl Fragments {
    pub fn new(is_json: bool) -> Self {
        Self {
            is_json,
            unsent: Vec::new(),
            missing: None,
            has_begun: false,
        }
    }

    /// The next frame, or `None` once all of `chunk` has been taken.
    pub fn next(&mut self, chunk: &mut Bytes) -> Option<Frame> {
        let rest_of_event = match self.is_json {
            true => memchr::memchr(b'\n', chunk).map_or(usize::MAX, |end| end + 1),
            false => self.missing_of_protobuf(chunk)?,
        };
        let taken = self.fill_up_to(
            FRAGMENT_BYTES.min(rest_of_event.saturating_add(self.unsent.len())),
            chunk,
        );
        let is_last = taken == rest_of_event;
        self.missing = (self.missing.filter(|_| !is_last)).map(|missing| missing - taken);
        if !is_last && self.unsent.len() < FRAGMENT_BYTES {
            return None;
        }
        let payload = self.take_payload(is_last);
        let kind = match std::mem::replace(&mut self.has_begun, !is_last) {
            true => Data::Continue,
            false if self.is_json => Data::Text,
            false => Data::Binary,
        };
        Some(Frame::message(payload, OpCode::Data(kind), is_last))
    }

    fn missing_of_protobuf(&mut self, chunk: &mut Bytes) -> Option<usize> {
        if self.missing.is_none() {
            self.fill_up_to(LENGTH_BYTES, chunk);
            self.missing = Some(u32::from_be_bytes(*self.unsent.first_chunk()?) as usize);
            self.unsent.clear();
        }
        self.missing
    }

    /// Returns how many bytes it took.
    fn fill_up_to(&mut self, length: usize, chunk: &mut Bytes) -> usize {
        let taken = chunk.len().min(length - self.unsent.len());
        self.unsent.extend_from_slice(&chunk[..taken]);
        chunk.advance(taken);
        taken
    }

    /// Text must be valid UTF-8. Bytes at the end that may be half a character stay for the next frame.
    fn take_payload(&mut self, is_last: bool) -> Vec<u8> {
        let mut payload = std::mem::take(&mut self.unsent);
        if !self.is_json {
            return payload;
        }
        if !is_last && let Some(last) = payload.utf8_chunks().last() {
            self.unsent = payload.split_off(payload.len() - last.invalid().len());
        }
        String::from_utf8_lossy(&payload).into_owned().into()
    }
}

#[test]
fn events_are_found_wherever_the_chunks_are_cut() {
    let long = "€".repeat(30_000);
    let events = ["{}", "", &long, "{\"a\":1}"];
    let lines = events.map(|it| format!("{it}\n").into_bytes());
    let prefixed = events.map(|it| [&(it.len() as u32).to_be_bytes(), it.as_bytes()].concat());
    let cases = [
        (true, lines.concat(), lines),
        (false, prefixed.concat(), events.map(Vec::from)),
    ];
    for (is_json, stream, expected) in cases {
        for size in [1, 2, 3, 5, 7, 4096, FRAGMENT_BYTES, stream.len()] {
            let (mut fragments, mut found) = (Fragments::new(is_json), Vec::<Vec<u8>>::new());
            let mut is_whole = true;
            for mut chunk in stream.chunks(size).map(Bytes::copy_from_slice) {
                while let Some(frame) = fragments.next(&mut chunk) {
                    let begins = frame.header().opcode != OpCode::Data(Data::Continue);
                    assert!(begins == is_whole && frame.payload().len() <= FRAGMENT_BYTES);
                    found.extend(begins.then(Vec::new));
                    found.last_mut().unwrap().extend(frame.payload());
                    is_whole = frame.header().is_final;
                }
            }
            assert!(is_whole && found == expected, "{is_json} {size}");
        }
    }
}
