//! The requests of a streaming call that has no more to say, but must stay open.
//!
//! Dropping a call's responses does not end its requests. If those never ended, the stream would stay
//! for good at both ends, and so would its connection.

use futures::{Stream, StreamExt, stream};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Yields `requests`, and ends once the guard is dropped. Keep that as long as the responses.
pub fn held_open<I: IntoIterator>(requests: I) -> (impl Stream<Item = I::Item>, DropGuard) {
    let end = CancellationToken::new();
    let endless = stream::iter(requests).chain(stream::pending());
    let requests = endless.take_until(end.clone().cancelled_owned());
    (requests, end.drop_guard())
}
