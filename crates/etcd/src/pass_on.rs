//! How a cache hands an authorized request to the server behind it.

use std::error::Error as _;

use futures::Stream;
use http::HeaderMap;
use http::uri::PathAndQuery;
use http_body_util::BodyExt;
use prost::Message;
use tonic::client::Grpc;
use tonic::transport::Channel;
use tonic::{Status, Streaming};
use tonic_prost::ProstCodec;
use tower::ServiceExt;

use crate::backend::{Backend, Upstream};
use crate::bulk;
use crate::call::Call;
use crate::grpc::Reply;

impl<B: Backend> Call<B> {
    /// Makes a unary call on the shared connection.
    pub async fn ask_upstream<Q, A>(
        &self,
        upstream: &dyn Upstream,
        path: &'static str,
        request: Q,
    ) -> Result<A, Status>
    where
        Q: Message + 'static,
        A: Message + Default + 'static,
    {
        self.method.passed_on.inc();
        let (request, path) = (self.route.onward(request), PathAndQuery::from_static(path));
        let answer = client(upstream.channel())
            .await?
            .unary(request, path, ProstCodec::default())
            .await;
        Ok(answer.map_err(from_upstream)?.into_inner())
    }

    /// Opens this call's method on `channel`. Its errors should go through [`from_upstream`].
    pub async fn stream_upstream<Q, A>(
        &self,
        channel: Channel,
        requests: impl Stream<Item = Q> + Send + 'static,
    ) -> Result<Streaming<A>, Status>
    where
        Q: Message + 'static,
        A: Message + Default + 'static,
    {
        self.method.passed_on.inc();
        let (request, path) = (
            self.route.onward(requests),
            PathAndQuery::from_static(self.method.path),
        );
        let answers = client(channel)
            .await?
            .streaming(request, path, ProstCodec::default())
            .await;
        Ok(answers.map_err(from_upstream)?.into_inner())
    }

    /// Passes on a request whose answer may be huge, and copies the answer back without parsing it.
    pub async fn pipe(self, upstream: &dyn Upstream, request: impl Message + 'static) -> Reply {
        let slot = self.front.large_reads.take(&self.peer, 1).await?;
        self.method.passed_on.inc();
        let mut framed = Vec::new();
        crate::grpc::put_message(&mut framed, &request)?;
        let mut onward = http::Request::post(self.method.path)
            .version(http::Version::HTTP_2)
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            .body(tonic::body::Body::new(axum::body::Body::from(framed)))
            .expect("the path is a constant");
        onward
            .headers_mut()
            .extend(self.route.onward(()).into_parts().0.into_headers());
        // Kept to the end: hyper takes a connection with one stream and no handle for idle, and
        // stops the pings that would notice a frozen server.
        let channel = upstream.dedicated_channel();
        let answer = channel.clone().oneshot(onward).await.map_err(unreachable)?;
        outcome_in(answer.headers()).transpose()?;
        let (mut outlet, response) = self.outlet(bulk::CHUNK_BYTES);
        let connection = self.peer.connection.clone();
        tokio::spawn(async move {
            let mut body = answer.into_body();
            let copy = async {
                while let Some(frame) = body.frame().await {
                    // A status inside a message reads as an internal error, which clients do not
                    // retry. They do retry a broken connection, which is what this is.
                    let frame = frame.inspect_err(|_| connection.abort());
                    match frame.map_err(unreachable)?.into_data() {
                        Ok(bytes) => outlet.send(bytes).await?,
                        Err(last) => {
                            return last
                                .trailers_ref()
                                .and_then(outcome_in)
                                .unwrap_or_else(|| Err(ended()));
                        }
                    }
                }
                Err(ended())
            };
            let outcome = copy.await;
            outlet.finish(outcome).await;
            drop((channel, slot));
        });
        Ok(response)
    }
}

fn outcome_in(headers: &HeaderMap) -> Option<Result<(), Status>> {
    let status = Status::from_header_map(headers)?;
    Some(if status.code() == tonic::Code::Ok {
        Ok(())
    } else {
        Err(from_upstream(status))
    })
}

async fn client(channel: Channel) -> Result<Grpc<Channel>, Status> {
    let mut client = Grpc::new(channel).max_decoding_message_size(usize::MAX);
    client.ready().await.map_err(unreachable)?;
    Ok(client)
}

/// Keeps what the upstream server said, and turns a broken connection into the code on which
/// clients retry reads and resume watches.
pub fn from_upstream(status: Status) -> Status {
    match status.source() {
        Some(_) => unreachable(status.message()),
        None => Status::new(status.code(), status.message()),
    }
}

/// The upstream server ended a stream that it should have kept open.
pub fn ended() -> Status {
    unreachable("the stream ended")
}

fn unreachable(cause: impl std::fmt::Display) -> Status {
    Status::unavailable(format!("tidemark: lost the upstream server: {cause}"))
}
