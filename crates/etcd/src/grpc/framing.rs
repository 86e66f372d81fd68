//! gRPC's message prefixes, headers and trailers.

use axum::body::Body;
use bytes::{BufMut, Bytes};
use futures::Stream;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderValue};
use http_body::Frame;
use http_body_util::StreamBody;
use prost::Message;
use tonic::Status;

/// The start of an answer, or the status that refuses the call.
pub type Reply = Result<http::Response<Body>, Status>;

/// A flag for compression and a big-endian length precede every message.
pub const PREFIX_BYTES: usize = 5;

/// The largest message that gRPC's clients can receive.
const MAX_RESPONSE_BYTES: usize = i32::MAX as usize;

/// Clients may refuse trailers of over 8 KiB, and one byte of a message can take three there.
const MAX_STATUS_MESSAGE_BYTES: usize = 2 << 10;

const GRPC: HeaderValue = HeaderValue::from_static("application/grpc");

/// Begins a message of `length` bytes.
pub fn put_prefix(out: &mut Vec<u8>, length: usize) -> Result<(), Status> {
    if length > MAX_RESPONSE_BYTES {
        return Err(Status::resource_exhausted(format!(
            "tidemark: a response of {length} bytes does not fit a gRPC message; \
             use a limit, RangeStream or watch fragments"
        )));
    }
    out.put_u8(0);
    out.put_u32(length as u32);
    Ok(())
}

/// Appends a message that is one zstd frame. The response must have been through [`announce_zstd`].
pub fn put_compressed(out: &mut Vec<u8>, frame: &[u8]) {
    out.put_u8(1);
    out.put_u32(frame.len() as u32);
    out.extend_from_slice(frame);
}

/// Whether a request's headers allow compressed messages in its answer.
pub fn accepts_zstd(headers: &HeaderMap) -> bool {
    let lists = headers.get_all("grpc-accept-encoding").iter();
    let mut offers = lists.flat_map(|list| list.as_bytes().split(|&byte| byte == b','));
    offers.any(|offer| offer.trim_ascii() == b"zstd")
}

/// Says that the messages which are marked as compressed use zstd.
pub fn announce_zstd(response: &mut http::Response<Body>) {
    let zstd = HeaderValue::from_static("zstd");
    response.headers_mut().insert("grpc-encoding", zstd);
}

/// Appends a whole message.
pub fn put_message(out: &mut Vec<u8>, message: &impl Message) -> Result<(), Status> {
    let length = message.encoded_len();
    put_prefix(out, length)?;
    out.reserve(length);
    message.encode_raw(out);
    Ok(())
}

/// A successful response whose framed messages are already at hand.
pub fn complete(messages: Bytes) -> http::Response<Body> {
    response(futures::stream::iter([
        Ok(Frame::data(messages)),
        Ok(trailers(Ok(()))),
    ]))
}

/// A frame of a response, or the error with which its stream is reset.
pub type Piece = Result<Frame<Bytes>, axum::Error>;

/// A gRPC response with this body.
pub fn response(frames: impl Stream<Item = Piece> + Send + 'static) -> http::Response<Body> {
    let mut response = http::Response::new(Body::new(StreamBody::new(frames)));
    response.headers_mut().insert(CONTENT_TYPE, GRPC);
    response
}

/// The frame that ends a response.
pub fn trailers(outcome: Result<(), Status>) -> Frame<Bytes> {
    let mut trailers = HeaderMap::new();
    let status = outcome.map_or_else(shortened, |()| Status::ok(""));
    status
        .add_header(&mut trailers)
        .expect("a status message is percent-encoded");
    Frame::trailers(trailers)
}

/// A message may name a key, which can be far longer than clients allow for.
pub fn shortened(status: Status) -> Status {
    let message = status.message();
    if message.len() <= MAX_STATUS_MESSAGE_BYTES {
        return status;
    }
    let start = &message[..message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES)];
    Status::new(status.code(), format!("{start}..."))
}

/// Bytes that keep `_claim` alive until the connection has written or discarded them.
pub fn claimed(bytes: impl Into<Bytes>, claim: impl Send + 'static) -> Bytes {
    struct Claimed<C> {
        bytes: Bytes,
        _claim: C,
    }
    impl<C> AsRef<[u8]> for Claimed<C> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Claimed {
        bytes: bytes.into(),
        _claim: claim,
    })
}

#[test]
fn trailers_fit_what_clients_allow_however_long_the_message() {
    let frame = trailers(Err(Status::data_loss("€".repeat(20_000))));
    let trailers = frame.trailers_ref().unwrap();
    assert!(trailers["grpc-message"].len() < 7 << 10);
    let status = Status::from_header_map(trailers).unwrap();
    assert!(status.code() == tonic::Code::DataLoss && status.message().starts_with("€€"));
}
