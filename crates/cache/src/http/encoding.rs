//! Turns the pieces of an answer into a response body, as they are or as one gzip member.
//!
//! Go and kube-rs both mishandle concatenated members, so shared blocks are spliced into one.

use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use futures::{Stream, StreamExt};
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING};
use http::{HeaderMap, HeaderValue, Response};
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

/// The next part of an answer.
pub enum Piece {
    /// Part of a list or an initial state.
    Own(Vec<u8>),
    /// A few objects or changes, which somebody is waiting for. They are not worth compressing.
    Live(Vec<u8>),
    /// A block that other answers use too. It is compressed exactly if this answer is gzipped.
    Shared(Arc<Block>),
    /// The compressed blocks of small changes, which other watchers use too. They go out together.
    Events(Vec<Arc<Block>>),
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

/// A response that sends `pieces` as fast as its client reads them.
pub fn streamed(
    transfer: OpenTransfer,
    content_type: &'static str,
    is_gzipped: bool,
    pieces: impl Stream<Item = Piece> + Send + 'static,
) -> Response<Body> {
    if !is_gzipped {
        return response(
            content_type,
            transfer.body(pieces.map(|piece| match piece {
                Piece::Own(bytes) | Piece::Live(bytes) => bytes.into(),
                Piece::Shared(block) => block.bytes.clone(),
                Piece::Events(_) => unreachable!("only a gzipped stream shares its small events"),
            })),
        );
    }
    let mut response = response(content_type, transfer.body(gzip_member(pieces)));
    response
        .headers_mut()
        .insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    response
}

fn gzip_member(pieces: impl Stream<Item = Piece>) -> impl Stream<Item = Bytes> {
    async_stream::stream! {
        yield Bytes::from_static(GZIP_HEADER);
        let mut inflated = Inflated::default();
        for await piece in pieces {
            yield match piece {
                piece if piece.is_empty() => continue,
                Piece::Own(bytes) if bytes.len() >= MIN_DEFLATED_BYTES => {
                    inflated.add(&Block::compress(&bytes)).clone()
                }
                Piece::Own(bytes) | Piece::Live(bytes) => {
                    inflated.checksum.update(&bytes);
                    inflated.length += bytes.len();
                    stored_blocks(&bytes)
                }
                Piece::Shared(block) => inflated.add(&block).clone(),
                Piece::Events(blocks) => {
                    let mut rest = &blocks[..];
                    while !rest.is_empty() {
                        yield inflated.join(&mut rest);
                    }
                    continue;
                }
            };
        }
        // gzip keeps the length modulo 2^32.
        let trailer = [inflated.checksum.finalize(), inflated.length as u32].map(u32::to_le_bytes);
        yield [&EMPTY_FINAL_BLOCK, trailer.as_flattened()].concat().into();
    }
}

/// What a gzip member stands for so far.
#[derive(Default)]
struct Inflated {
    checksum: crc32fast::Hasher,
    length: usize,
}

impl Inflated {
    fn add<'a>(&mut self, block: &'a Block) -> &'a Bytes {
        let (checksum, length) = block.inflated.as_ref().expect("it is compressed");
        self.checksum.combine(checksum);
        self.length += length;
        &block.bytes
    }

    /// Takes the first few of `blocks` as one chunk. A stalled watcher keeps that copy, so it is small.
    fn join(&mut self, blocks: &mut &[Arc<Block>]) -> Bytes {
        let mut bytes = 0;
        let fitting = blocks.iter().take_while(|block| {
            bytes += block.bytes.len();
            bytes <= CHUNK_BYTES
        });
        let taken;
        (taken, *blocks) = blocks.split_at(fitting.count().max(1));
        match taken {
            [only] => self.add(only).clone(),
            _ => Vec::from_iter(taken.iter().map(|block| &self.add(block)[..]))
                .concat()
                .into(),
        }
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
        let body: Vec<Bytes> = gzip_member(futures::stream::iter(pieces)).collect().await;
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
            let body: Vec<Bytes> = gzip_member(futures::stream::iter([piece])).collect().await;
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
