//! Finds the events in a watch's bytes, and the end of its initial state.

use bytes::{Bytes, BytesMut};

use super::PassedWatch;
use super::cbor;
use super::state_check::{MAX_CHECKED_OBJECTS, VersionId};
use crate::kinds::{Event, parse_event};
use crate::showing::Version;

/// The first byte of a WebSocket's closing frame.
pub const CLOSE: u8 = 0x88;

/// How a stream marks where its events end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Framing {
    /// JSON.
    Lines,
    /// Protobuf.
    LengthFirst,
    /// One item after another.
    Cbor,
    /// Any encoding. kube-apiserver sends each event as one frame.
    WebSocket,
}

impl Framing {
    /// Where the first event begins and ends, if all of it is there. It does not end before `searched`.
    fn first(
        self,
        stream: &[u8],
        searched: usize,
        item: &mut cbor::Search,
    ) -> Option<(usize, usize)> {
        let (start, length) = match (self, stream) {
            (Self::Lines, _) => (
                0,
                searched + memchr::memchr(b'\n', &stream[searched..])? + 1,
            ),
            (Self::Cbor, _) => (0, item.length(stream)?),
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

/// What an event says from its type on. Go writes that first in JSON and in protobuf.
fn from_type(event: &[u8]) -> Option<&[u8]> {
    match event {
        [0x0a, _length, rest @ ..] => Some(rest),
        [b'{', ..] => event.strip_prefix(br#"{"type":""#),
        _ => cbor::string_at(event, &["type"]),
    }
}

/// The object that an event brings.
fn version_in(event: &[u8]) -> Option<VersionId> {
    if let [0x0a | b'{', ..] = event {
        return match parse_event(Bytes::copy_from_slice(event)) {
            Ok(Event::Written(table)) if table.name.is_empty() => version_in_row(&table),
            Ok(Event::Written(version)) => Some(VersionId::of(&version)),
            _ => None,
        };
    }
    let metadata = |name| cbor::string_at(event, &["object", "metadata", name]);
    let revision = str::from_utf8(metadata("resourceVersion")?).ok()?;
    let namespace = metadata("namespace").unwrap_or_default();
    Some(VersionId::new(
        namespace,
        metadata("name")?,
        revision.parse().ok()?,
    ))
}

/// A table names its one object in its row, unless the client has asked for `includeObject=None`.
fn version_in_row(table: &Version) -> Option<VersionId> {
    let json: serde_json::Value = serde_json::from_slice(&table.object).ok()?;
    let metadata = |name| {
        json["rows"][0]["object"]["metadata"][name]
            .as_str()
            .map(str::as_bytes)
    };
    let namespace = metadata("namespace").unwrap_or_default();
    Some(VersionId::new(namespace, metadata("name")?, table.revision))
}

/// Follows a stream from event to event.
pub struct Events {
    pub framing: Framing,
    drops_bookmarks: bool,
    /// The start of an event. It is held back, so that the client's stream can end at any moment.
    pub partial: BytesMut,
    /// How far `partial` has been searched, if it is CBOR.
    item: cbor::Search,
    pub has_sent: bool,
    /// A state consists of ADDED events, so any other kind of event shows that it is over.
    pub is_in_state: bool,
    /// Whether the last event was a deletion. A lease's expiry puts many of those in one revision, and
    /// kube-apiserver writes nothing else together.
    pub may_be_in_revision: bool,
    /// The state's objects so far, for as long as a list could confirm them.
    pub state: Option<Vec<VersionId>>,
    /// Whether a WebSocket's closing frame has come. That is not passed on.
    pub has_closed: bool,
}

impl Events {
    pub fn new(watch: PassedWatch, framing: Framing) -> Self {
        Self {
            framing,
            drops_bookmarks: watch.adds_bookmarks,
            partial: BytesMut::new(),
            item: cbor::Search::default(),
            has_sent: false,
            is_in_state: watch.begins_with_state,
            may_be_in_revision: false,
            state: watch.may_need_state_check.then(Vec::new),
            has_closed: false,
        }
    }

    /// The events that `chunk` completes.
    pub fn whole_ones(&mut self, chunk: &[u8]) -> Bytes {
        let (mut whole, mut searched) = (BytesMut::new(), self.partial.len());
        self.partial.extend_from_slice(chunk);
        while let Some((start, end)) = self.framing.first(&self.partial, searched, &mut self.item) {
            let event = self.partial.split_to(end);
            if self.framing == Framing::WebSocket && event[0] == CLOSE {
                self.has_closed = true;
                break;
            }
            let named = from_type(&event[start..]).unwrap_or_default();
            let is = |name: &str| named.starts_with(name.as_bytes());
            self.is_in_state &= !["MODIFIED", "DELETED", "BOOKMARK", "ERROR"]
                .into_iter()
                .any(is);
            self.may_be_in_revision = is("DELETED");
            self.state = self.state.take().and_then(|mut state| {
                let has_room = self.is_in_state && state.len() < MAX_CHECKED_OBJECTS;
                state.push(has_room.then(|| version_in(&event[start..]))??);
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
