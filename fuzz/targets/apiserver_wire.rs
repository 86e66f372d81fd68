//! A list or a watch of kube-apiserver, or a past from another cache, gives the same objects however it is
//! cut into frames.
#![no_main]

#[allow(dead_code, reason = "only the reader is fuzzed")]
#[path = "../../crates/gateway/src/kinds"]
mod kinds {
    mod json;
    pub mod wire;
}

use std::convert::Infallible;

use axum::body::Body;
use http::Response;
use http::header::CONTENT_TYPE;
use kinds::wire::{Event, PROTOBUF, Wire};
use tidemark_gateway::{self as showing, Version, protobuf};

#[derive(Clone, Copy, Debug, arbitrary::Arbitrary)]
struct Answer<'a> {
    is_protobuf: bool,
    body: &'a [u8],
}

impl Answer<'_> {
    fn in_frames_of(self, bytes: usize) -> Wire<Body> {
        let frames = Vec::from_iter(
            self.body
                .chunks(bytes)
                .map(|it| Ok::<_, Infallible>(it.to_vec())),
        );
        let media_type = if self.is_protobuf {
            PROTOBUF
        } else {
            "application/json"
        };
        let head = Response::builder().header(CONTENT_TYPE, media_type);
        Wire::new(
            head.body(Body::from_stream(futures::stream::iter(frames)))
                .unwrap(),
        )
    }
}

async fn as_list(wire: Wire<Body>) -> Option<(i64, String, Vec<Version>)> {
    let page = wire.page().await.ok()?;
    Some((page.revision, page.token.clone(), page.items().await.ok()?))
}

async fn as_watch(mut wire: Wire<Body>) -> (Vec<Event>, i64) {
    let mut events = Vec::new();
    while let Ok(Some(event)) = wire.event().await {
        events.push(event);
    }
    (events, wire.oldest_accepted)
}

#[tokio::main(flavor = "current_thread")]
async fn check(frame_bytes: usize, answer: Answer<'_>) {
    let (cut, whole) = (
        || answer.in_frames_of(frame_bytes),
        || answer.in_frames_of(usize::MAX),
    );
    assert_eq!(as_list(cut()).await, as_list(whole()).await);
    assert_eq!(as_watch(cut()).await, as_watch(whole()).await);
}

libfuzzer_sys::fuzz_target!(|input: (u8, Answer<'_>)| check(usize::from(input.0) + 1, input.1));
