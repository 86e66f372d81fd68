//! Turns the pieces of an answer into a response body, as they are or as one gzip member.
//!
//! Go and kube-rs both mishandle concatenated members, so shared blocks are spliced into one.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{Stream, StreamExt};
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING};
use http::{HeaderMap, HeaderValue, Response};
use http_body::Frame;
use tidemark_kube::{Encoding, Read, Verb, WatchStart};

use super::blocks::Block;
use super::objects::CHUNK_BYTES;
use super::response;
use crate::http::transfers::OpenTransfer;

/// It says that deflate follows, and gives no file name, time or operating system.
const GZIP_HEADER: &[u8] = &[0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
const EMPTY_FINAL_BLOCK: [u8; 2] = [3, 0];
/// The head or the tail of an answer is shorter, and would hardly shrink.
const MIN_DEFLATED_BYTES: usize = 1 << 10;

/// A slow reader shows that it is alive by finishing a chunk, so none may be huge.
const MAX_CHUNK_BYTES: usize = 256 << 10;

/// The next part of an answer.
pub enum Piece {
    /// Part of a list or an initial state.
    Own(Vec<u8>),
    /// A few objects or changes, which somebody is waiting for. They are not worth compressing.
    Live(Vec<u8>),
    /// A block, which other answers may use too. It is compressed exactly if this answer is gzipped.
    Shared(Arc<Block>),
    /// The compressed blocks of small changes, which other watchers use too. They go out together.
    Events(Vec<Arc<Block>>),
    /// Part of another cache's answer, which is in its final form.
    Relayed(Bytes),
}

impl Piece {
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Own(bytes) | Self::Live(bytes) if bytes.is_empty())
    }
}

pub fn accepts_gzip(headers: &HeaderMap) -> bool {
    let lists = headers
        .get_all(ACCEPT_ENCODING)
        .iter()
        .filter_map(|value| value.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|offer| {
        let (coding, weight) = offer.split_once(';').unwrap_or((offer, "q=1"));
        let weight = weight
            .trim()
            .strip_prefix("q=")
            .and_then(|weight| weight.parse::<f32>().ok());
        coding.trim().eq_ignore_ascii_case("gzip") && weight.is_some_and(|weight| weight > 0.0)
    })
}

/// Whether a client that accepts gzip can be relied on to inflate the answer to `read`.
///
/// kube-apiserver never compresses a plain watch, so a client may send `Accept-Encoding` with every
/// request and still inflate only lists. Python's then skips every event without an error.
pub fn client_inflates(read: &Read, user_agent: &str) -> bool {
    let Verb::Watch { start, .. } = read.verb else {
        return true;
    };
    // Go's transport inflates whatever it asked gzip for. A program may rename its user agent, but
    // only client-go watches in protobuf.
    let is_go = user_agent.starts_with("Go-http-client/")
        || user_agent.contains(") kubernetes/")
        || read.format.encoding == Encoding::Protobuf;
    // kube-apiserver compresses streamed lists too, but only from 1.37, so Python's may have worked.
    let is_streamed_list = matches!(
        start,
        WatchStart::State {
            end_bookmark: true,
            ..
        }
    );
    is_go || (is_streamed_list && !user_agent.ends_with("/python"))
}

/// A response that sends `pieces` as fast as its client reads them and the scheduler allows.
pub fn streamed(
    transfer: OpenTransfer,
    content_type: &'static str,
    is_gzipped: bool,
    pieces: impl Stream<Item = Piece> + Send + Unpin + 'static,
) -> Response<Body> {
    let mut response = response(content_type, body(transfer, is_gzipped, pieces));
    if is_gzipped {
        (response.headers_mut()).insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    }
    response
}

pub fn body(
    transfer: OpenTransfer,
    is_gzipped: bool,
    pieces: impl Stream<Item = Piece> + Send + Unpin + 'static,
) -> Body {
    let (chunks, unsent) = (Chunks::new(pieces, is_gzipped), Bytes::new());
    Body::new(Streamed {
        transfer,
        unsent,
        has_asked_limit: false,
        pause: None,
        chunks,
    })
}

struct Streamed<S> {
    transfer: OpenTransfer,
    /// Encoded, and waiting for its turn.
    unsent: Bytes,
    /// The operator's limit is asked once for each chunk.
    has_asked_limit: bool,
    pause: Option<BoxFuture<'static, ()>>,
    chunks: Chunks<S>,
}

impl<S: Stream<Item = Piece> + Unpin> http_body::Body for Streamed<S> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.transfer.note_demand();
        while self.unsent.is_empty() {
            let Self {
                transfer, chunks, ..
            } = &mut *self;
            match ready!(transfer.poll_work(|| chunks.poll_next_unpin(cx))) {
                Some(chunk) => self.unsent = chunk,
                None => return Poll::Ready(None),
            }
        }
        let bytes = self.unsent.len().min(MAX_CHUNK_BYTES);
        if !std::mem::replace(&mut self.has_asked_limit, true) {
            self.pause = self.transfer.pause(bytes);
        }
        if self.pause.is_some() && self.transfer.is_dismissed() {
            self.pause = None;
        }
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(cx));
            self.pause = None;
        }
        ready!(self.transfer.poll_send(bytes));
        self.has_asked_limit = false;
        let chunk = match self.unsent.len() {
            ..=MAX_CHUNK_BYTES => std::mem::take(&mut self.unsent),
            _ => self.unsent.split_to(MAX_CHUNK_BYTES),
        };
        Poll::Ready(Some(Ok(Frame::data(chunk))))
    }
}

/// The bytes that stand for a stream of pieces.
struct Chunks<S> {
    /// `None` once they have ended.
    pieces: Option<S>,
    gzip: Option<Member>,
}

/// A gzip member that is under way.
#[derive(Default)]
struct Member {
    has_header: bool,
    /// Of what it stands for so far.
    checksum: u32,
    length: usize,
    /// What is left of a [`Piece::Events`].
    events: std::vec::IntoIter<Arc<Block>>,
}

impl<S> Chunks<S> {
    fn new(pieces: S, is_gzipped: bool) -> Self {
        let (pieces, gzip) = (Some(pieces), is_gzipped.then(Member::default));
        Self { pieces, gzip }
    }
}

impl<S: Stream<Item = Piece> + Unpin> Stream for Chunks<S> {
    type Item = Bytes;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Bytes>> {
        let Self { pieces, gzip } = self.get_mut();
        if let Some(owed) = gzip.as_mut().and_then(Member::owed) {
            return Poll::Ready(Some(owed));
        }
        let Some(stream) = pieces else {
            return Poll::Ready(None);
        };
        Poll::Ready(match (ready!(stream.poll_next_unpin(cx)), gzip) {
            (None, gzip) => {
                *pieces = None;
                gzip.as_ref().map(Member::trailer)
            }
            (Some(piece), Some(member)) => Some(member.encode(piece)),
            (Some(Piece::Own(bytes) | Piece::Live(bytes)), None) => Some(bytes.into()),
            (Some(Piece::Shared(block)), None) => Some(block.bytes.clone()),
            (Some(Piece::Relayed(bytes)), None) => Some(bytes),
            (Some(Piece::Events(_)), None) => {
                unreachable!("only a gzipped stream shares its small events")
            }
        })
    }
}

impl Member {
    /// What has to be sent before the next piece.
    fn owed(&mut self) -> Option<Bytes> {
        if !std::mem::replace(&mut self.has_header, true) {
            return Some(Bytes::from_static(GZIP_HEADER));
        }
        (self.events.len() > 0).then(|| self.join_events())
    }

    fn encode(&mut self, piece: Piece) -> Bytes {
        match piece {
            piece if piece.is_empty() => Bytes::new(),
            Piece::Own(bytes) if bytes.len() >= MIN_DEFLATED_BYTES => {
                self.add(&Block::compress(&bytes)).clone()
            }
            Piece::Own(bytes) | Piece::Live(bytes) => {
                let mut checksum = crc32fast::Hasher::new_with_initial(self.checksum);
                checksum.update(&bytes);
                (self.checksum, self.length) = (checksum.finalize(), self.length + bytes.len());
                stored_blocks(&bytes)
            }
            Piece::Shared(block) => self.add(&block).clone(),
            Piece::Events(blocks) => {
                self.events = blocks.into_iter();
                self.join_events()
            }
            Piece::Relayed(_) => unreachable!("a relayed answer is not compressed again"),
        }
    }

    fn add<'a>(&mut self, block: &'a Block) -> &'a Bytes {
        let inflated = block.inflated.as_ref().expect("it is compressed");
        (self.checksum, self.length) =
            (inflated.after(self.checksum), self.length + inflated.length);
        &block.bytes
    }

    /// Takes the first few of `events` as one chunk. A stalled watcher keeps that copy, so it is small.
    fn join_events(&mut self) -> Bytes {
        let mut events = std::mem::take(&mut self.events);
        let bytes: usize = events
            .as_slice()
            .iter()
            .map(|block| block.bytes.len())
            .sum();
        let mut joined = Vec::with_capacity(bytes.min(CHUNK_BYTES));
        while let [next, ..] = events.as_slice()
            && (joined.is_empty() || joined.len() + next.bytes.len() <= CHUNK_BYTES)
        {
            joined.extend_from_slice(self.add(next));
            events.next();
        }
        if events.len() > 0 {
            self.events = events;
        }
        joined.into()
    }

    fn trailer(&self) -> Bytes {
        // gzip keeps the length modulo 2^32.
        let trailer = [self.checksum, self.length as u32].map(u32::to_le_bytes);
        [&EMPTY_FINAL_BLOCK, trailer.as_flattened()].concat().into()
    }
}

/// Wraps bytes in deflate's uncompressed blocks, which costs only a copy.
fn stored_blocks(bytes: &[u8]) -> Bytes {
    let mut out = Vec::with_capacity(bytes.len() + 64);
    // The empty block at the end is the flush that makes a decoder hand over what it has.
    for part in bytes.chunks(u16::MAX.into()).chain([&[][..]]) {
        let length = part.len() as u16;
        out.push(0);
        out.extend([length, !length].map(u16::to_le_bytes).as_flattened());
        out.extend_from_slice(part);
    }
    out.into()
}

#[cfg(test)]
mod tests {
    use std::io::Read as _;

    use super::*;

    #[tokio::test]
    async fn plain_and_shared_pieces_decode_as_one_member() {
        let (long, shared) = (b"0123456789".repeat(20_000), b"shared ".repeat(9_000));
        let block = Arc::new(Block::compress(&shared));
        let pieces = [
            Piece::Own(Vec::new()),
            Piece::Live(b"short".to_vec()),
            Piece::Shared(block.clone()),
            Piece::Own(long.clone()),
            Piece::Events(vec![block; 1000]),
        ];
        let body: Vec<Bytes> = Chunks::new(futures::stream::iter(pieces), true)
            .collect()
            .await;
        let mut decoded = Vec::new();
        flate2::read::GzDecoder::new(&body.concat()[..])
            .read_to_end(&mut decoded)
            .unwrap();
        assert!(decoded == [&b"short"[..], &shared, &long, &shared.repeat(1000)].concat());
    }

    #[tokio::test]
    async fn the_short_end_of_an_answer_is_compressed_and_a_live_event_is_not() {
        let text = b"0123456789".repeat(1000);
        let sent = async |piece| {
            let body: Vec<Bytes> = Chunks::new(futures::stream::iter([piece]), true)
                .collect()
                .await;
            body.concat().len()
        };
        assert!(sent(Piece::Own(text.clone())).await < text.len() / 10);
        assert!(sent(Piece::Live(text.clone())).await > text.len());
    }

    #[test]
    fn gzip_is_accepted_only_with_a_weight_above_zero() {
        for (offer, accepted) in [
            ("gzip", true),
            ("br, GZIP; q=0.5", true),
            ("gzip;q=0", false),
            ("identity", false),
        ] {
            let headers =
                HeaderMap::from_iter([(ACCEPT_ENCODING, HeaderValue::from_static(offer))]);
            assert_eq!(accepts_gzip(&headers), accepted, "{offer}");
        }
    }
}
