//! Sends a resuming client to another cache, while this one is evacuating.

use std::time::Duration;

use axum::body::Body;
use http::Response;
use tidemark_history::Revision;
use tokio::time::sleep;

use super::live::MIN_SILENT_LIFETIME;
use crate::http::{Call, describe, json};

/// Ends a watch before it began, and closes its connection. After a 429 client-go would back off
/// for seconds; after this it asks again at once.
pub async fn send_off(
    call: Call,
    after: Revision,
    bookmarks: bool,
    pause: Duration,
) -> Response<Body> {
    let mut body = Vec::new();
    if bookmarks {
        call.read.renderer().bookmark(&mut body, after.0);
        sleep(pause).await;
    } else {
        sleep(MIN_SILENT_LIFETIME).await;
    }
    call.outflow.connection.close_gracefully();
    let mut response = json(body);
    describe(&mut response, after, None);
    response
}
