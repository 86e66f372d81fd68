//! Relays a watch that kube-apiserver answers, and ends it cleanly only where it is safe to resume.
//!
//! After a clean end a client resumes from the revision of its last event. Inside an initial state
//! that would skip the objects that were still to come, so such a stream is broken off instead.
//! Everywhere else a clean end is worth having, since a reset makes an informer list again.

use std::io;
use std::pin::pin;
use std::time::Duration;

use axum::body::Body;
use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE, UPGRADE};
use http::request::Parts;
use http::{Response, StatusCode};
use tokio::time::{Instant, sleep_until};

use crate::attributes::{is_true, is_watch, option, wants_table};

/// kube-apiserver sends a state without a pause, so one that it ends after such a pause was whole.
const PAUSE_AFTER_STATE: Duration = Duration::from_millis(500);
/// client-go lists again after a watch that ends within a second and brought nothing.
const MIN_LIFETIME: Duration = Duration::from_millis(1200);
/// Several times the largest object in its longest encoding.
const MAX_EVENT_BYTES: usize = 64 << 20;

/// What a request to watch says about the stream that will answer it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PassedWatch {
    begins_with_state: bool,
    /// Only a bookmark marks the end of a state, so we ask for those that the client does not want.
    pub adds_bookmarks: bool,
}

impl PassedWatch {
    /// `None` for any other request, and for a WebSocket, which is carried byte for byte.
    pub fn of(request: &Parts) -> Option<Self> {
        if !is_watch(request) || request.headers.contains_key(UPGRADE) {
            return None;
        }
        let flag = |name| option(request, name).map(|value| is_true(&value));
        let revision = option(request, "resourceVersion").unwrap_or_default();
        let names_no_revision = revision.bytes().all(|digit| digit == b'0');
        let begins_with_state = flag("sendInitialEvents").unwrap_or(names_no_revision);
        Some(Self {
            begins_with_state,
            // The first event of a table names the columns, even if it is a bookmark.
            adds_bookmarks: begins_with_state
                && flag("allowWatchBookmarks") != Some(true)
                && !wants_table(request),
        })
    }

    /// Relays `response` until it ends, or until `should_move` has completed and the client can resume.
    pub fn relay(
        self,
        response: Response<Body>,
        should_move: impl Future<Output = ()> + Send + 'static,
    ) -> Response<Body> {
        let Some(framing) = Framing::of(&response) else {
            return response;
        };
        let (mut events, began) = (Events::new(self, framing), Instant::now());
        let should_move = async move {
            should_move.await;
            sleep_until(began + MIN_LIFETIME).await;
        };
        response.map(|body| {
            Body::from_stream(async_stream::stream! {
                let (mut chunks, mut should_move) = (body.into_data_stream(), pin!(should_move));
                let mut has_paused = false;
                let is_safe = loop {
                    let asked = Instant::now();
                    let chunk = tokio::select! {
                        biased;
                        () = &mut should_move, if !events.is_in_state => return,
                        chunk = chunks.next() => chunk,
                    };
                    has_paused |= events.has_sent && asked.elapsed() >= PAUSE_AFTER_STATE;
                    match chunk {
                        Some(Ok(chunk)) if events.partial.len() < MAX_EVENT_BYTES => {
                            yield Ok(events.whole_ones(&chunk));
                        }
                        Some(_) => break !events.is_in_state,
                        // kube-apiserver's own timeout or shutdown can fall inside the state too.
                        None => break !events.is_in_state || !events.has_sent || has_paused,
                    }
                };
                if !is_safe {
                    yield Err(io::Error::other("the watch ended inside its initial state"));
                }
            })
        })
    }
}

/// How a stream marks where its events end.
#[derive(Clone, Copy)]
enum Framing {
    /// JSON.
    Lines,
    /// Protobuf.
    LengthFirst,
}

impl Framing {
    fn of(response: &Response<Body>) -> Option<Self> {
        let headers = response.headers();
        if response.status() != StatusCode::OK || headers.contains_key(CONTENT_ENCODING) {
            return None;
        }
        match headers
            .get(CONTENT_TYPE)?
            .to_str()
            .ok()?
            .split(';')
            .next()?
        {
            "application/json" => Some(Self::Lines),
            "application/vnd.kubernetes.protobuf" => Some(Self::LengthFirst),
            _ => None,
        }
    }

    /// The length of the first event, if all of it is there. It does not end before `searched`.
    fn first_length(self, stream: &[u8], searched: usize) -> Option<usize> {
        match self {
            Self::Lines => Some(searched + memchr::memchr(b'\n', &stream[searched..])? + 1),
            Self::LengthFirst => {
                let (prefix, rest) = stream.split_first_chunk()?;
                let length = u32::from_be_bytes(*prefix) as usize;
                (rest.len() >= length).then_some(prefix.len() + length)
            }
        }
    }

    /// Go writes the type first in both encodings.
    fn has_type(self, event: &[u8], name: &str) -> bool {
        let before = match self {
            Self::Lines => r#"{"type":""#.len(),
            // The frame's length, the field's tag and the field's length.
            Self::LengthFirst => 4 + 1 + 1,
        };
        event
            .get(before..)
            .is_some_and(|rest| rest.starts_with(name.as_bytes()))
    }
}

/// Follows a stream from event to event.
struct Events {
    framing: Framing,
    drops_bookmarks: bool,
    /// The start of an event. It is held back, so that the client's stream can end at any moment.
    partial: BytesMut,
    has_sent: bool,
    /// A state consists of ADDED events, so any other kind of event shows that it is over.
    is_in_state: bool,
}

impl Events {
    fn new(watch: PassedWatch, framing: Framing) -> Self {
        Self {
            framing,
            drops_bookmarks: watch.adds_bookmarks,
            partial: BytesMut::new(),
            has_sent: false,
            is_in_state: watch.begins_with_state,
        }
    }

    /// The events that `chunk` completes.
    fn whole_ones(&mut self, chunk: &[u8]) -> Bytes {
        let (mut whole, mut searched) = (BytesMut::new(), self.partial.len());
        self.partial.extend_from_slice(chunk);
        while let Some(length) = self.framing.first_length(&self.partial, searched) {
            let event = self.partial.split_to(length);
            let is = |name| self.framing.has_type(&event, name);
            self.is_in_state &= !["MODIFIED", "DELETED", "BOOKMARK", "ERROR"]
                .into_iter()
                .any(is);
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

#[cfg(test)]
mod tests;
