//! Carries a watch's chunks from a full cache to an edge, each behind its length.
//!
//! A chunk ends where its client can resume, but HTTP/2 cuts it wherever the window ends. An edge that
//! passed those pieces on, and died between two, would leave its client inside a revision.

use std::io;

use axum::body::Body;
use bytes::Bytes;
use futures::TryStreamExt;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};
use tokio_util::io::StreamReader;

/// Puts each chunk of `body` behind its length.
pub fn delimit(body: Body) -> Body {
    let framed = |chunk: Bytes| [&(chunk.len() as u32).to_be_bytes()[..], &chunk].concat();
    Body::from_stream(body.into_data_stream().map_ok(framed))
}

/// The chunks that [`delimit`] was given. One that is cut short is an error.
pub fn chunks(delimited: Body) -> Body {
    let bytes = StreamReader::new(delimited.into_data_stream().map_err(io::Error::other));
    Body::from_stream(FramedRead::new(bytes, LengthDelimitedCodec::new()))
}
