//! An edge finds exactly the chunks in a full cache's stream, however that is cut into frames. A stream
//! that ends inside a chunk is an error.
#![no_main]

#[allow(dead_code, unused_imports, reason = "only the two readers are fuzzed")]
#[path = "../../crates/cache/src/http/relay/mod.rs"]
mod relay;

use std::convert::Infallible;

use axum::body::Body;
use futures::StreamExt;
use tidemark_net::{Caller, Peer};
use tokio::time::Instant;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn check(frame_bytes: usize, stream: &[u8]) {
    let body = || {
        let frames = Vec::from_iter(
            stream
                .chunks(frame_bytes)
                .map(|it| Ok::<_, Infallible>(it.to_vec())),
        );
        Body::from_stream(futures::stream::iter(frames))
    };
    let connection = Peer::detached(Caller::anonymous()).connection;
    let _limit = relay::Limit::follow(body(), connection.clone());
    tokio::task::yield_now().await;

    let window = relay::Window::new(
        Default::default(),
        connection,
        Default::default(),
        Instant::now(),
    );
    let chunks: Vec<_> = relay::receive(body(), window, Default::default())
        .collect()
        .await;
    let mut rest = stream;
    for chunk in chunks {
        let expected = rest.split_first_chunk().and_then(|(head, rest)| {
            rest.split_at_checked((u32::from_be_bytes(*head) << 1 >> 1) as usize)
        });
        assert_eq!(chunk.as_deref().ok(), expected.map(|it| it.0));
        rest = expected.unwrap_or_default().1;
    }
    assert!(rest.is_empty());
}

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| check(usize::from(input.0) + 1, input.1));
