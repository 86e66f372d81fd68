//! Finds the events in a watch's bytes, and the end of its initial state.

use bytes::{Bytes, BytesMut};

use super::PassedWatch;
use super::state_check::MAX_CHECKED_OBJECTS;
use crate::kinds::{Event, parse_event};

/// The first byte of a WebSocket's closing frame.
pub const CLOSE: u8 = 0x88;

/// How a stream marks where its events end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Framing {
    /// JSON.
    Lines,
    /// Protobuf.
    LengthFirst,
    /// Either encoding. kube-apiserver sends each event as one frame.
    WebSocket,
}

impl Framing {
    /// Where the first event begins and ends, if all of it is there. It does not end before `searched`.
    fn first(self, stream: &[u8], searched: usize) -> Option<(usize, usize)> {
        let (start, length) = match (self, stream) {
            (Self::Lines, _) => (
                0,
                searched + memchr::memchr(b'\n', &stream[searched..])? + 1,
            ),
            (Self::LengthFirst, _) => (4, u32::from_be_bytes(*stream.first_chunk()?) as usize),
            (Self::WebSocket, [_, 127, rest @ ..]) => {
                (10, u64::from_be_bytes(*rest.first_chunk()?) as usize)
            }
            (Self::WebSocket, [_, 126, rest @ ..]) => {
                (4, u16::from_be_bytes(*rest.first_chunk()?).into())
            }
            (Self::WebSocket, _) => (2, (*stream.get(1)?).into()),
        };
        (stream.len() - start >= length).then(|| (start, start + length))
    }
}

/// Go writes the type first in both encodings.
fn has_type(event: &[u8], name: &str) -> bool {
    let rest = match event {
        [0x0a, _length, rest @ ..] => rest,
        _ => event.strip_prefix(br#"{"type":""#).unwrap_or_default(),
    };
    rest.starts_with(name.as_bytes())
}

/// Follows a stream from event to event.
pub struct Events {
    pub framing: Framing,
    drops_bookmarks: bool,
    /// The start of an event. It is held back, so that the client's stream can end at any moment.
    pub partial: BytesMut,
    pub has_sent: bool,
    /// A state consists of ADDED events, so any other kind of event shows that it is over.
    pub is_in_state: bool,
    /// The revisions of the state's objects so far, for as long as a list could confirm them.
    pub state: Option<Vec<i64>>,
    /// Whether a WebSocket's closing frame has come. That is not passed on.
    pub has_closed: bool,
}

impl Events {
    pub fn new(watch: PassedWatch, framing: Framing) -> Self {
        Self {
            framing,
            drops_bookmarks: watch.adds_bookmarks,
            partial: BytesMut::new(),
            has_sent: false,
            is_in_state: watch.begins_with_state,
            state: watch.may_need_state_check.then(Vec::new),
            has_closed: false,
        }
    }

    /// The events that `chunk` completes.
    pub fn whole_ones(&mut self, chunk: &[u8]) -> Bytes {
        let (mut whole, mut searched) = (BytesMut::new(), self.partial.len());
        self.partial.extend_from_slice(chunk);
        while let Some((start, end)) = self.framing.first(&self.partial, searched) {
            let event = self.partial.split_to(end);
            if self.framing == Framing::WebSocket && event[0] == CLOSE {
                self.has_closed = true;
                break;
            }
            let is = |name| has_type(&event[start..], name);
            self.is_in_state &= !["MODIFIED", "DELETED", "BOOKMARK", "ERROR"]
                .into_iter()
                .any(is);
            self.state = self.state.take().and_then(|mut state| {
                let has_room = self.is_in_state && state.len() < MAX_CHECKED_OBJECTS;
                match has_room.then(|| parse_event(Bytes::copy_from_slice(&event[start..])))? {
                    Ok(Event::Written(version)) => state.push(version.revision),
                    _ => return None,
                }
                Some(state)
            });
            if !(self.drops_bookmarks && is("BOOKMARK")) {
                self.has_sent = true;
                whole.unsplit(event);
            }
            searched = 0;
        }
        if self.partial.is_empty() {
            // An idle watch keeps no buffer.
            self.partial = BytesMut::new();
        }
        whole.freeze()
    }
}
