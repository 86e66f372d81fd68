//! Sends the headers of a write's response before the write is made.
//!
//! When HAProxy loses a server, it resets each stream that has no response headers with
//! `REFUSED_STREAM`. gRPC takes that for proof that nothing has happened, and sends the call again.

use std::time::Duration;

use axum::body::Body;
use futures::{FutureExt, StreamExt, stream};
use http::Response;
use http_body_util::BodyStream;
use tidemark_net::{Connection, not_serving};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tonic::Status;

use super::framing::{self, Reply};

/// A client that acknowledges no ping holds the memory of its request for no longer than this.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(45);

/// Asks for the headers to be sent, and to be told when they have been.
pub struct EarlyHead(oneshot::Sender<oneshot::Sender<()>>);

impl EarlyHead {
    /// Returns once the other end of `connection` has read the response's headers.
    pub async fn deliver(self, connection: &Connection) -> Result<(), Status> {
        let (tell, told) = oneshot::channel();
        _ = self.0.send(tell);
        _ = told.await;
        match timeout(ACKNOWLEDGEMENT_TIMEOUT, connection.round_trip()).await {
            Ok(true) => Ok(()),
            _ => Err(not_serving("the client has not acknowledged a ping")),
        }
    }

    /// Answers with the reply of `handler`. If that has had the headers sent, a refusal goes in the trailers.
    pub async fn offer_to<F>(handler: impl FnOnce(Self) -> F) -> Response<Body>
    where
        F: Future<Output = Reply> + Send + 'static,
    {
        let (ask, asked) = oneshot::channel();
        let mut reply = Box::pin(handler(Self(ask)));
        let tell = tokio::select! {
            biased;
            reply = &mut reply => return reply.unwrap_or_else(Status::into_http),
            Ok(tell) = asked => tell,
        };
        let rest = async move {
            // A body is first polled after its headers have been framed.
            _ = tell.send(());
            match reply.await {
                Ok(response) => BodyStream::new(response.into_body()).left_stream(),
                Err(status) => stream::iter([Ok(framing::trailers(Err(status)))]).right_stream(),
            }
        };
        framing::response(rest.flatten_stream())
    }
}
