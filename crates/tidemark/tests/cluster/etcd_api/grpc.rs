//! What gRPC's specification asks of a server, seen by a client that does nothing by itself.

use std::error::Error as _;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::pending;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use prost::Message;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{PutRequest, WatchCreateRequest, WatchRequest};
use tidemark_proto::v3lockpb::LockRequest;
use tokio::net::TcpStream;
use tonic::{Code, Status};

use super::bytes;
use crate::harness::*;

const PUT: &str = "/etcdserverpb.KV/Put";

fn framed(flag: u8, message: &[u8]) -> Vec<u8> {
    [&[flag], &(message.len() as u32).to_be_bytes()[..], message].concat()
}

fn put() -> Vec<u8> {
    let request = PutRequest {
        key: bytes("key"),
        ..PutRequest::default()
    };
    request.encode_to_vec()
}

async fn call(
    node: &Node,
    path: &str,
    (name, value): (&'static str, &str),
    body: Vec<u8>,
) -> hyper::Result<http::Response<Incoming>> {
    let socket = TcpStream::connect(node.etcd_url.replace("http://", "")).await;
    let io = TokioIo::new(socket.unwrap());
    let (mut client, connection) =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), io).await?;
    tokio::spawn(connection);
    let mut request = http::Request::post(format!("{}{path}", node.etcd_url))
        .header("content-type", "application/grpc")
        .body(Full::new(Bytes::from(body)))
        .unwrap();
    request.headers_mut().insert(name, value.parse().unwrap());
    patiently("the answer", client.send_request(request)).await
}

async fn is_cancelled(answer: hyper::Result<http::Response<Incoming>>) -> bool {
    let reading = async { answer?.collect().await };
    let failure = patiently("its end", reading).await.unwrap_err();
    let cause = failure.source().and_then(|it| it.downcast_ref());
    cause.is_some_and(|it: &h2::Error| it.is_remote() && it.reason() == Some(h2::Reason::CANCEL))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_call_gets_the_status_that_etcd_gives_and_writes_nothing() {
    let cluster = Cluster::start(1, 1).await;
    let (plain, whole) = (("te", "trailers"), framed(0, &put()));
    let gzipped = {
        let (put, mut gzipped) = (put(), Vec::new());
        let mut encoder = flate2::read::GzEncoder::new(&put[..], flate2::Compression::fast());
        std::io::copy(&mut encoder, &mut gzipped).unwrap();
        gzipped
    };
    #[rustfmt::skip]
    let cases = [
        (("content-type", "text/plain"), whole.clone(), 415, Code::InvalidArgument),
        (("content-type", "application/grpc-web"), whole.clone(), 415, Code::InvalidArgument),
        (("grpc-timeout", "soon"), whole.clone(), 400, Code::Internal),
        (("grpc-timeout", "0n"), whole.clone(), 200, Code::DeadlineExceeded),
        (("grpc-encoding", "snappy"), whole.clone(), 200, Code::Unimplemented),
        (("grpc-encoding", "gzip"), framed(1, &put()), 200, Code::Internal),
        (("grpc-encoding", "gzip"), framed(2, &gzipped), 200, Code::Internal),
        (plain, framed(1, &gzipped), 200, Code::Internal),
        (plain, framed(0, b"\xff"), 200, Code::Internal),
        (plain, whole[..7].to_vec(), 200, Code::Internal),
        (plain, Vec::new(), 200, Code::Internal),
    ];
    for node in cluster.nodes() {
        for (header, body, http_status, code) in cases.clone() {
            let answer = call(node, PUT, header, body.clone()).await.unwrap();
            let status = Status::from_header_map(answer.headers()).map(|it| it.code());
            assert_eq!(
                (answer.status().as_u16(), status),
                (http_status, Some(code)),
                "{header:?} {body:?}"
            );
            let accepted = answer.headers().get("grpc-accept-encoding");
            assert!(code != Code::Unimplemented || accepted.unwrap() == "gzip");
        }
        let security = cluster.administrator.load().unwrap();
        let old = Http::new(&security, &node.etcd_url).header("content-type", "application/grpc");
        assert_eq!(old.try_send("POST", PUT).await.unwrap().status(), 505);
    }
    let store = cluster.stores[0].etcd();
    assert_eq!(store.list("key").await.0, []);
    for header in [
        ("content-type", "application/grpc+proto"),
        ("grpc-timeout", "99999999H"),
        ("grpc-encoding", "identity"),
    ] {
        let answer = call(&cluster.caches[0], PUT, header, whole.clone()).await;
        let body = answer.unwrap().collect().await.unwrap();
        assert_eq!(body.trailers().unwrap()["grpc-status"], "0", "{header:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_and_a_watch_end_at_their_deadline() {
    let cluster = Cluster::start(1, 1).await;
    let store = cluster.stores[0].etcd();
    store.put("line/holder", "").await;
    let deadline = ("grpc-timeout", "500m");
    for node in cluster.nodes() {
        let lock = LockRequest {
            name: bytes("line"),
            lease: store.grant(600).await,
        };
        let body = framed(0, &lock.encode_to_vec());
        let locking = call(node, "/v3lockpb.Lock/Lock", deadline, body).await;
        assert!(is_cancelled(locking).await);
        until("the place to be given up", async || {
            store.list("line/").await.0.len() == 1
        })
        .await;

        let watch = WatchRequest {
            request_union: Some(RequestUnion::CreateRequest(WatchCreateRequest {
                key: bytes(&pod_key("a")),
                ..WatchCreateRequest::default()
            })),
        };
        let body = framed(0, &watch.encode_to_vec());
        let watching = call(node, "/etcdserverpb.Watch/Watch", deadline, body).await;
        assert!(is_cancelled(watching).await);
    }
}

/// Neither a status nor a second attempt may suggest that the write had no effect.
#[tokio::test(flavor = "multi_thread")]
async fn a_write_is_passed_on_once_with_the_time_that_is_left_and_then_cancelled() {
    let mut cluster = Cluster::start(1, 0).await;
    let timeouts = Arc::new(Mutex::new(Vec::new()));
    let seen = timeouts.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        if request.uri().path() != PUT {
            return Continue(request);
        }
        seen.lock()
            .push(request.headers().get("grpc-timeout").cloned());
        Break(request.into_body().collect().then(|_| pending()).boxed())
    })
    .await;
    cluster.ready().await;
    let deadline = ("grpc-timeout", "3S");
    let writing = call(&cluster.caches[0], PUT, deadline, framed(0, &put())).await;
    assert!(is_cancelled(writing).await);
    let [Some(timeout)] = &timeouts.lock().clone()[..] else {
        panic!("upstream got {timeouts:?}");
    };
    let milliseconds = timeout.to_str().unwrap().strip_suffix('m').unwrap();
    assert!((1..=3001).contains(&milliseconds.parse().unwrap()));
}
