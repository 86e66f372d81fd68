//! An upstream that has no record of collections, and takes no other read.

use std::convert::Infallible;

use http_body_util::BodyExt;
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use tidemark_kube::own_keys;
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse};
use tonic::codec::EncodeBody;
use tonic::transport::{Channel, Endpoint};
use tonic_prost::ProstEncoder;

pub fn channel() -> Channel {
    let answer = async |request: http::Request<hyper::body::Incoming>| {
        let framed = request.into_body().collect().await.unwrap().to_bytes();
        let read = RangeRequest::decode(&framed[5..]).unwrap();
        assert!(own_keys::is_own(&read.key), "a read fell through");
        let nothing = futures::stream::iter([Ok(RangeResponse::default())]);
        let encoder = ProstEncoder::new(Default::default());
        let body = EncodeBody::new_server(encoder, nothing, None, Default::default(), None);
        let response = http::Response::builder().header("content-type", "application/grpc");
        Ok::<_, Infallible>(response.body(body).unwrap())
    };
    let connect = tower::service_fn(move |_| {
        let (near, far) = tokio::io::duplex(1 << 16);
        let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
        tokio::spawn(
            server.serve_connection(TokioIo::new(far), hyper::service::service_fn(answer)),
        );
        std::future::ready(std::io::Result::Ok(TokioIo::new(near)))
    });
    Endpoint::from_static("http://upstream").connect_with_connector_lazy(connect)
}
