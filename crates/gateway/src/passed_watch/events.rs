//! Finds the events in a watch's bytes, and the end of its initial state.

use bytes::{Bytes, BytesMut};

use super::PassedWatch;
use super::cbor;
use super::recount::{Recount, Verdict};
use super::state_check::{MAX_CHECKED_OBJECTS, VersionId};
use crate::apiservers::JSON;
use crate::kinds::{Event, PROTOBUF, parse_event};
use crate::showing::Version;

pub const CBOR: &str = "application/cbor-seq";
/// The first byte of a WebSocket's closing frame.
pub const CLOSE: u8 = 0x88;
/// Set in the first byte of each WebSocket frame that holds no data.
const CONTROL: u8 = 0x08;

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
    /// How an event in this one's encoding is framed, unless it is on a WebSocket.
    pub fn of_event(event: &[u8]) -> Self {
        match event {
            [b'{', ..] => Self::Lines,
            [0x0a, ..] => Self::LengthFirst,
            _ => Self::Cbor,
        }
    }

    /// `event` in the framing of another, whose own began with `head`.
    fn frame(self, head: &[u8], event: &[u8]) -> Vec<u8> {
        let head = match (self, event.len()) {
            (Self::Lines | Self::Cbor, _) => Vec::new(),
            (Self::LengthFirst, length) => (length as u32).to_be_bytes().into(),
            (Self::WebSocket, length @ ..126) => vec![head[0], length as u8],
            (Self::WebSocket, length @ ..0x1_0000) => {
                [&[head[0], 126][..], &(length as u16).to_be_bytes()].concat()
            }
            (Self::WebSocket, length) => {
                [&[head[0], 127][..], &(length as u64).to_be_bytes()].concat()
            }
        };
        [&head, event].concat()
    }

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
pub fn from_type(event: &[u8]) -> Option<&[u8]> {
    match event {
        [0x0a, _length, rest @ ..] => Some(rest),
        [b'{', ..] => event.strip_prefix(br#"{"type":""#),
        _ => cbor::string_at(event, &["type"]),
    }
}

/// The revision that a client resumes from after this event.
pub fn revision_of(event: &[u8]) -> Option<i64> {
    if Framing::of_event(event) == Framing::Cbor {
        let revision = cbor::string_at(event, &["object", "metadata", "resourceVersion"])?;
        return str::from_utf8(revision).ok()?.parse().ok();
    }
    match parse_event(Bytes::copy_from_slice(event)).ok()? {
        Event::Written(version) | Event::Deleted(version) => Some(version.revision),
        Event::Bookmark(revision) => Some(revision),
        Event::Failure(_) => None,
    }
}

/// The object that an event brings.
fn version_in(event: &[u8]) -> Option<VersionId> {
    if Framing::of_event(event) != Framing::Cbor {
        return match parse_event(Bytes::copy_from_slice(event)) {
            Ok(Event::Written(table)) if table.name.is_empty() => version_in_row(&table),
            Ok(Event::Written(version)) => Some(VersionId::of(&version)),
            _ => None,
        };
    }
    let metadata = |name| cbor::string_at(event, &["object", "metadata", name]);
    let namespace = metadata("namespace").unwrap_or_default();
    Some(VersionId::new(
        namespace,
        metadata("name")?,
        revision_of(event)?,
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

/// The event at which a resume has failed its count. Nothing is sent from there on but one error.
pub struct Expiry {
    framing: Framing,
    head: Bytes,
    event: Bytes,
    /// Whether kube-apiserver has refused the resume itself.
    pub is_error: bool,
}

impl Expiry {
    pub fn content_type(&self) -> &'static str {
        match Framing::of_event(&self.event) {
            Framing::Lines => JSON,
            Framing::LengthFirst => PROTOBUF,
            _ => CBOR,
        }
    }

    /// The error to send: kube-apiserver's own, or else `too_old`, which has that content type.
    pub fn error(&self, too_old: &[u8]) -> Bytes {
        let event = match Framing::of_event(&self.event) {
            _ if self.is_error => &self.event,
            Framing::LengthFirst => &too_old[4..],
            _ => too_old,
        };
        self.framing.frame(&self.head, event).into()
    }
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
    /// Where the last event that moves its client on begins, in the latest of the [whole ones](Self::whole_ones).
    pub last_start: Option<usize>,
    /// A state consists of ADDED events, so any other kind of event shows that it is over.
    pub is_in_state: bool,
    /// Whether the last event was a deletion. A lease's expiry puts many of those in one revision, and
    /// kube-apiserver writes nothing else together.
    pub may_be_in_revision: bool,
    /// The state's objects so far, for as long as a list could confirm them.
    pub state: Option<Vec<VersionId>>,
    /// Whether a WebSocket's closing frame has come. That is not passed on.
    pub has_closed: bool,
    pub recount: Option<Recount>,
    pub expiry: Option<Expiry>,
}

impl Events {
    pub fn new(watch: PassedWatch, framing: Framing) -> Self {
        Self {
            framing,
            drops_bookmarks: watch.adds_bookmarks,
            partial: BytesMut::new(),
            item: cbor::Search::default(),
            has_sent: false,
            last_start: None,
            is_in_state: watch.begins_with_state,
            may_be_in_revision: false,
            state: watch.may_need_state_check.then(Vec::new),
            has_closed: false,
            recount: None,
            expiry: None,
        }
    }

    /// The events that `chunk` completes.
    pub fn whole_ones(&mut self, chunk: &[u8]) -> Bytes {
        let (mut whole, mut searched) = (BytesMut::new(), self.partial.len());
        self.partial.extend_from_slice(chunk);
        self.last_start = None;
        while let Some((start, end)) = self.framing.first(&self.partial, searched, &mut self.item) {
            let event = self.partial.split_to(end);
            searched = 0;
            if self.framing == Framing::WebSocket && event[0] == CLOSE {
                self.has_closed = true;
                break;
            }
            let is_control = self.framing == Framing::WebSocket && event[0] & CONTROL != 0;
            let recount = self.recount.as_mut().filter(|_| !is_control);
            let mut replacement = None;
            match recount.map_or(Verdict::Send, |it| it.judge(&event[start..])) {
                Verdict::Send => {}
                Verdict::Drop => continue,
                Verdict::SendAs(other) => {
                    replacement = Some(self.framing.frame(&event[..start], &other)[..].into());
                }
                verdict @ (Verdict::Expire | Verdict::Fail) => {
                    let mut event = event.freeze();
                    self.expiry = Some(Expiry {
                        framing: self.framing,
                        head: event.split_to(start),
                        event,
                        is_error: verdict == Verdict::Fail,
                    });
                    break;
                }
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
                if !is_control && !is("ERROR") {
                    self.last_start = Some(whole.len() + start);
                }
                whole.unsplit(replacement.unwrap_or(event));
            }
        }
        if self.partial.is_empty() {
            // An idle watch keeps no buffer.
            self.partial = BytesMut::new();
        }
        whole.freeze()
    }
}
