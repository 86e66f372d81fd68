//! Carries an answer from a full cache to an edge in whole chunks, as fast as the edge's client reads.
//!
//! A chunk of a watch ends where its client can resume, but HTTP/2 cuts it anywhere. An edge that passed
//! those pieces on, and died between two, would leave its client inside a revision. So each chunk goes
//! behind its length, in four bytes.
//!
//! Our HTTP/2 client gives all streams of a connection the same window, and a far controller needs a
//! hundred times what a stalled reader may hold. So the edge writes to the request's body how many bytes
//! of chunks the full cache may have sent, in words of eight bytes. [`window`] decides that limit.

mod window;

use std::io;
use std::pin::pin;

use axum::body::{Body, BodyDataStream};
use bytes::{Buf, Bytes};
use futures::{FutureExt, Stream, StreamExt};
use tidemark_net::Connection;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

pub use self::window::{Budget, FIRST_WINDOW_BYTES, Window};

/// The word with which an edge has the full cache end the watches of its connection.
pub const STOPPING: &[u8; 8] = b"stopping";
/// Set in the length of a chunk that had to wait for a higher limit.
const WAS_HELD_BACK: u32 = 1 << 31;
/// A shorter chunk is copied behind its length, which costs less than a frame of its own.
const COPIED_BYTES: usize = 4 << 10;
/// Far more than a full cache puts into one chunk.
const MAX_CHUNK_BYTES: usize = 8 << 20;

/// On a full cache, the latest limit that the edge has set for one answer.
#[derive(Clone)]
pub struct Limit(watch::Receiver<u64>);

struct Chunk {
    bytes: Bytes,
    was_held_back: bool,
}

/// Reads a body in pieces of any length, and copies only those that span frames.
struct Pieces {
    frames: BodyDataStream,
    unread: Bytes,
}

impl Limit {
    /// Follows what an edge writes to the `body` of its request.
    pub fn follow(body: Body, connection: Connection) -> Self {
        let (limit, receiver) = watch::channel(FIRST_WINDOW_BYTES);
        tokio::spawn(async move {
            let mut words = Pieces::of(body);
            while let Ok(Some(mut word)) = words.take(STOPPING.len()).await {
                match word == STOPPING[..] {
                    true => connection.dismiss(),
                    false => _ = limit.send_replace(word.get_u64()),
                }
            }
        });
        Self(receiver)
    }
}

/// The full cache's side.
pub fn send(answer: Body, Limit(mut limit): Limit) -> Body {
    let framed = async_stream::try_stream! {
        let mut sent = 0;
        for await chunk in answer.into_data_stream() {
            let chunk = chunk?;
            let mut length = chunk.len() as u32;
            if *limit.borrow() <= sent {
                length |= WAS_HELD_BACK;
                let raised = limit.wait_for(|it| *it > sent).await.map(drop);
                raised.map_err(axum::Error::new)?;
            }
            sent += chunk.len() as u64;
            if chunk.len() < COPIED_BYTES {
                yield [&length.to_be_bytes()[..], &chunk].concat().into();
            } else {
                yield Bytes::copy_from_slice(&length.to_be_bytes());
                yield chunk;
            }
        }
    };
    Body::from_stream(framed.map(|frame: Result<Bytes, axum::Error>| frame))
}

/// The edge's side: the chunks that [`send`] was given. One that is cut short is an error. Whatever
/// `limit` is set to must be written to the request's body.
pub fn receive(
    framed: Body,
    mut window: Window,
    limit: watch::Sender<u64>,
) -> impl Stream<Item = io::Result<Bytes>> {
    async_stream::try_stream! {
        let mut chunks = pin!(chunks_in(framed));
        loop {
            let ready = chunks.next().now_or_never();
            let client_waits = ready.is_none();
            let next = match (ready, window.shrinks_at()) {
                (Some(next), _) => Ok(next),
                (None, None) => Ok(chunks.next().await),
                (None, Some(then)) => timeout_at(then, chunks.next()).await,
            };
            let Ok(next) = next else {
                limit.send_replace(window.note_idle(Instant::now()));
                continue;
            };
            let Some(Chunk { bytes, was_held_back }) = next.transpose()? else {
                break;
            };
            let is_too_small = client_waits && was_held_back;
            if let Some(new) = window.take(bytes.len() as u64, is_too_small, Instant::now()) {
                limit.send_replace(new);
            }
            yield bytes;
        }
    }
}

fn chunks_in(framed: Body) -> impl Stream<Item = io::Result<Chunk>> {
    async_stream::try_stream! {
        let mut pieces = Pieces::of(framed);
        while let Some(mut head) = pieces.take(size_of::<u32>()).await? {
            let head = head.get_u32();
            let bytes = pieces.take((head & !WAS_HELD_BACK) as usize).await?;
            yield Chunk {
                bytes: bytes.ok_or(io::ErrorKind::UnexpectedEof)?,
                was_held_back: head & WAS_HELD_BACK != 0,
            };
        }
    }
}

impl Pieces {
    fn of(body: Body) -> Self {
        Self {
            frames: body.into_data_stream(),
            unread: Bytes::new(),
        }
    }

    /// `None` if the body has ended before the piece, and an error if it ends inside it.
    async fn take(&mut self, length: usize) -> io::Result<Option<Bytes>> {
        if length > MAX_CHUNK_BYTES {
            return Err(io::Error::other("a chunk is too long"));
        }
        let mut joined = Vec::new();
        while joined.len() + self.unread.len() < length {
            joined.extend_from_slice(&std::mem::take(&mut self.unread));
            self.unread = match self.frames.next().await {
                Some(frame) => frame.map_err(io::Error::other)?,
                None if joined.is_empty() => return Ok(None),
                None => return Err(io::ErrorKind::UnexpectedEof.into()),
            };
        }
        let last = self.unread.split_to(length - joined.len());
        if joined.is_empty() {
            return Ok(Some(last));
        }
        joined.extend_from_slice(&last);
        Ok(Some(joined.into()))
    }
}

#[cfg(test)]
mod tests;
