//! Watches that end cleanly with nothing in them. After a 429 client-go would back off for seconds, and
//! some informers for good, but after this they ask again at once.
//!
//! They get no bookmark, since this cache cannot tell whether the client has all of its revision.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures::{StreamExt, stream};
use http::Response;
use tidemark_history::Revision;
use tidemark_kube::Status;
use tokio::time::{Instant, sleep, sleep_until};

use super::super::{content_type, open_transfer};
use crate::http::{Call, describe, encoding, response};
use crate::timing::MIN_SILENT_LIFETIME;

/// Ends a watch before it began, and closes its connection.
pub async fn send_on(call: &Call, after: Revision) -> Response<Body> {
    sleep(MIN_SILENT_LIFETIME).await;
    call.transfer.connection.close_gracefully();
    let mut response = response(content_type(&call.read.renderer()), Body::empty());
    describe(&mut response, after, None);
    response
}

/// Ends a watch once the cache could serve it. If that takes too long, it closes the connection too.
pub fn wait_for_proof(
    call: &Arc<Call>,
    after: Revision,
    longest: Duration,
) -> Result<Response<Body>, Status> {
    let (transfer, content_type) = (open_transfer(call)?, content_type(&call.read.renderer()));
    let (call, began) = (call.clone(), Instant::now());
    let asked = call.read.timeout.unwrap_or(Duration::MAX);
    let longest = call.api.jitter(longest..longest + longest / 4).min(asked);
    call.transfer.follow_changes();
    let waiting = async move {
        let connection = &call.transfer.connection;
        let should_leave = tokio::select! {
            biased;
            () = call.api.hand_off.back_in_touch() => false,
            () = connection.closing() => true,
            () = sleep_until(began + longest) => true,
        };
        sleep_until(began + MIN_SILENT_LIFETIME.min(asked)).await;
        if should_leave {
            connection.close_gracefully();
        }
        None
    };
    let nothing = stream::once(waiting).filter_map(ready).boxed();
    let mut response = encoding::streamed(transfer, content_type, false, nothing);
    describe(&mut response, after, None);
    Ok(response)
}
