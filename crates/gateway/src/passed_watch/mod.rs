//! Relays a watch that kube-apiserver answers, and ends it cleanly only where it is safe to resume.
//!
//! After a clean end a client resumes from the revision of its last event. Inside an initial state
//! that would skip the objects that were still to come, so such a stream is broken off instead.
//! Inside a revision the resume would fail its count, so a watch that should move waits for the rest.
//! Everywhere else a clean end is worth having, since a reset makes an informer list again.

mod cbor;
mod events;
mod fence;
mod recount;
mod state_check;
#[cfg(test)]
mod tests;

use std::io;
use std::pin::pin;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::future::select;
use futures::{Stream, StreamExt};
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use http::request::Parts;
use http::{Response, StatusCode};
use tidemark_net::Permit;
use tidemark_net::{Io, State};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::io::ReaderStream;

use self::events::{CBOR, CLOSE, Events, Framing, revision_of};
pub use self::fence::Fence;
use self::recount::Recount;
pub use self::recount::Resume;
use self::state_check::StateCheck;
pub use self::state_check::{MAX_CHECKED_OBJECTS, METADATA, list_of, state_check};
use crate::attributes::{is_true, is_watch, option, wants_table};
use crate::refusal::Refusal;

/// kube-apiserver sends a state without a pause, so after one it is no longer busy with that.
const PAUSE_AFTER_STATE: Duration = Duration::from_millis(500);
/// The same for the events of one revision, whose end nothing else marks on a quiet watch.
const PAUSE_AFTER_REVISION: Duration = Duration::from_millis(500);
/// client-go lists again after a watch that ends within a second and brought nothing.
const MIN_LIFETIME: Duration = Duration::from_millis(1200);
/// A closing frame with the code 1000, which says that all is well.
const GOODBYE: [u8; 4] = [CLOSE, 2, 0x03, 0xe8];
/// How long a WebSocket's client has to read the last events and answer the goodbye.
const GOODBYE_TIMEOUT: Duration = Duration::from_secs(10);
/// Several times the largest object in its longest encoding.
const MAX_EVENT_BYTES: usize = 64 << 20;
/// A [`Fence`] may have to ask the store, which a busy watch could not wait for at each event.
const CHUNKS_PER_CHECK: usize = 64;

/// What a request to watch says about the stream that will answer it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PassedWatch {
    pub begins_with_state: bool,
    /// Only a bookmark marks the end of a state, so we ask for those that the client does not want.
    pub adds_bookmarks: bool,
    /// Whether its state may be whole although no bookmark has said so.
    pub may_need_state_check: bool,
    /// The state of its connection at which it ends. A client that takes no bookmarks may not expect
    /// to resume, so it is not moved only to even out the load.
    pub leaves_at: State,
}

/// What keeps the client of one watch from missing events.
#[derive(Default)]
pub struct Guard {
    /// For one that begins with a state.
    pub check: Option<StateCheck>,
    /// For one that resumes.
    pub resume: Option<Resume>,
    /// For one of a kind that has a floor.
    pub fence: Option<Fence>,
}

impl PassedWatch {
    /// `None` for any other request.
    pub fn of(request: &Parts) -> Option<Self> {
        if !is_watch(request) {
            return None;
        }
        let flag = |name| option(request, name).map(|value| is_true(&value));
        let revision = option(request, "resourceVersion").unwrap_or_default();
        let names_no_revision = revision.bytes().all(|digit| digit == b'0');
        let begins_with_state = flag("sendInitialEvents").unwrap_or(names_no_revision);
        let takes_bookmarks = flag("allowWatchBookmarks") == Some(true);
        // The first event of a table names the columns, even if it is a bookmark.
        let adds_bookmarks = begins_with_state && !takes_bookmarks && !wants_table(request);
        let is_bookmark_due =
            flag("sendInitialEvents") == Some(true) && (takes_bookmarks || adds_bookmarks);
        Some(Self {
            begins_with_state,
            adds_bookmarks,
            may_need_state_check: begins_with_state && !is_bookmark_due,
            leaves_at: match flag("allowWatchBookmarks") {
                Some(true) => State::Closing,
                _ => State::Dismissed,
            },
        })
    }

    /// Relays `response` until it ends, or until `should_move` has completed and the client can resume.
    /// `turn` is held while kube-apiserver sends the initial state.
    pub fn relay(
        self,
        response: Response<Body>,
        turn: Option<Permit>,
        guard: Guard,
        should_move: impl Future<Output = ()> + Send + 'static,
    ) -> Response<Body> {
        let Some(framing) = framing_of(&response) else {
            if guard.resume.is_some() && response.status() == StatusCode::OK {
                let why = "kube-apiserver answered the watch in an unknown encoding";
                return Refusal::OutcomeUnknown(why.into()).into();
            }
            return response;
        };
        let events = Events::new(self, framing);
        response.map(|body| {
            Body::from_stream(follow(
                events,
                body.into_data_stream(),
                turn,
                guard,
                should_move,
            ))
        })
    }

    /// The same on a WebSocket, where a goodbye is the clean end.
    pub async fn relay_websocket(
        self,
        client: impl Io,
        server: impl Io,
        guard: Guard,
        should_move: impl Future<Output = ()>,
    ) {
        let (mut from_client, mut to_client) = tokio::io::split(client);
        let (from_server, mut to_server) = tokio::io::split(server);
        let listening = async {
            // The client's pings and its goodbye. It is still heard once the server has gone.
            _ = tokio::io::copy(&mut from_client, &mut to_server).await;
            tokio::io::copy(&mut from_client, &mut tokio::io::sink()).await
        };
        let sending = async {
            let events = Events::new(self, Framing::WebSocket);
            let mut frames = pin!(follow(
                events,
                ReaderStream::new(from_server),
                None,
                guard,
                should_move
            ));
            while let Some(frames) = frames.next().await {
                to_client.write_all(&frames?).await?;
                to_client.flush().await?;
            }
            to_client.write_all(&GOODBYE).await?;
            to_client.shutdown().await?;
            sleep(GOODBYE_TIMEOUT).await;
            io::Result::Ok(())
        };
        tokio::select! {
            _ = listening => {}
            _ = sending => {}
        }
    }
}

/// Whole events, and at the end an error unless it is safe to resume.
fn follow<E>(
    mut events: Events,
    chunks: impl Stream<Item = Result<Bytes, E>>,
    mut turn: Option<Permit>,
    Guard {
        mut check,
        resume,
        fence,
    }: Guard,
    should_move: impl Future<Output = ()>,
) -> impl Stream<Item = io::Result<Bytes>> {
    let began = Instant::now();
    events.recount = resume.as_ref().map(|it| Recount::new(it.revision));
    let chunks = joined(chunks, fence.as_ref().map_or(1, |_| CHUNKS_PER_CHECK));
    async_stream::stream! {
        let mut should_move = pin!(async {
            match &fence {
                Some(fence) => _ = select(pin!(should_move), pin!(fence.floor_rises())).await,
                None => should_move.await,
            }
            sleep_until(began + MIN_LIFETIME).await;
        });
        // Once it should move: when to check its state next, and how long to wait after that.
        let (mut chunks, mut next_check) = (pin!(chunks), None);
        let was_ended_by_server = loop {
            check.take_if(|_| events.state.is_none());
            if next_check.is_some() && !events.is_in_state && !events.may_be_in_revision {
                return;
            }
            let (check_at, pause) = next_check.unwrap_or((began, MIN_LIFETIME));
            turn.take_if(|_| !events.is_in_state);
            let chunk = tokio::select! {
                biased;
                () = &mut should_move, if next_check.is_none() => {
                    next_check = Some((check_at, pause));
                    continue;
                }
                () = sleep_until(check_at), if next_check.is_some() && check.is_some() => {
                    let checking = check.as_ref().zip(events.state.clone());
                    if let Some(checking) = checking.map(|(check, state)| check(state))
                        && checking.await
                    {
                        return;
                    }
                    next_check = Some((Instant::now() + pause, 2 * pause));
                    continue;
                }
                chunk = chunks.next() => chunk,
                () = sleep(PAUSE_AFTER_REVISION), if next_check.is_some() && events.may_be_in_revision => return,
                // The bookmark after a plain watch's state can be a minute away.
                () = sleep(PAUSE_AFTER_STATE), if turn.is_some() => {
                    turn = None;
                    continue;
                }
            };
            match chunk {
                Some(Ok(chunk)) if events.partial.len() < MAX_EVENT_BYTES => {
                    let was_in_state = events.is_in_state;
                    let whole = events.whole_ones(&chunk);
                    let moving = async {
                        if next_check.is_none() {
                            should_move.as_mut().await;
                        }
                    };
                    if let Some((fence, start)) = fence.as_ref().zip(events.last_start)
                        && !fence.lets_pass(revision_of(&whole[start..]), moving).await
                    {
                        events.is_in_state = was_in_state;
                        sleep_until(began + MIN_LIFETIME).await;
                        break false;
                    }
                    yield Ok(whole);
                }
                Some(_) => break false,
                None => break events.framing != Framing::WebSocket,
            }
            if let Some((expiry, resume)) = events.expiry.take().zip(resume.as_ref()) {
                let too_old = (resume.expire)(expiry.content_type(), expiry.is_error).await;
                yield Ok(expiry.error(&too_old));
                return;
            }
            if events.has_closed {
                break true;
            }
        };
        // kube-apiserver's own timeout or shutdown can fall inside the state too.
        let can_resume = match check.zip(events.state) {
            _ if !events.is_in_state => true,
            _ if !was_ended_by_server => false,
            // The client has no revision yet, so it starts over.
            _ if !events.has_sent => true,
            Some((check, state)) => check(state).await,
            None => false,
        };
        if !can_resume {
            yield Err(io::Error::other("the watch ended inside its initial state"));
        }
    }
}

/// Joins up to `count` chunks that have already arrived.
fn joined<E>(
    chunks: impl Stream<Item = Result<Bytes, E>>,
    count: usize,
) -> impl Stream<Item = Result<Bytes, E>> {
    chunks.ready_chunks(count).flat_map(|mut ready| {
        let good = ready.iter().take_while(|it| it.is_ok()).count();
        if good > 1 {
            let all = Vec::from_iter(ready.drain(..good).flatten()).concat();
            ready.insert(0, Ok(all.into()));
        }
        futures::stream::iter(ready)
    })
}

fn framing_of(response: &Response<Body>) -> Option<Framing> {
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
        "application/json" => Some(Framing::Lines),
        CBOR => Some(Framing::Cbor),
        "application/vnd.kubernetes.protobuf" => Some(Framing::LengthFirst),
        _ => None,
    }
}

/// What a client is sent of a `stream` that arrives in chunks. It is public for the fuzz target.
pub fn passed_on_in_each_framing(
    stream: &[u8],
    chunk_bytes: usize,
    resumes_from: Option<i64>,
) -> [Vec<u8>; 4] {
    let watch = PassedWatch {
        begins_with_state: resumes_from.is_none(),
        adds_bookmarks: true,
        may_need_state_check: true,
        leaves_at: State::Aborted,
    };
    [
        Framing::Lines,
        Framing::LengthFirst,
        Framing::Cbor,
        Framing::WebSocket,
    ]
    .map(|framing| {
        let (mut events, mut sent) = (Events::new(watch, framing), Vec::new());
        events.recount = resumes_from.map(Recount::new);
        for chunk in stream.chunks(chunk_bytes) {
            sent.extend(events.whole_ones(chunk));
            if events.has_closed || events.expiry.is_some() {
                break;
            }
        }
        sent.extend(events.expiry.iter().flat_map(|it| it.error(b"too old")));
        sent
    })
}
