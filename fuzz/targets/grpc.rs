//! A member answers any bytes with well-formed gRPC, the same however they are cut into frames.
//! The input is a few calls to a lone member on a simulated disk.
#![no_main]

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderValue, Request, Version};
use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use prost::Message;
use tidemark_consensus::{Config, MemoryDisk};
use tidemark_kv::validate::{MAX_NESTED_OPERATIONS, TxnLimit, encoded_txn};
use tidemark_net::{Caller, Dialer, Peer};
use tidemark_proto::etcdserverpb::{TxnRequest, request_op};
use tidemark_proto::tidemark::v1::OrderRequest;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::order_request::Order;
use tidemark_store::{Limits, assemble};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

const METHODS: [&str; 15] = [
    "etcdserverpb.KV/Txn",
    "etcdserverpb.KV/Put",
    "etcdserverpb.KV/Range",
    "etcdserverpb.KV/RangeStream",
    "etcdserverpb.KV/DeleteRange",
    "etcdserverpb.KV/Compact",
    "etcdserverpb.Watch/Watch",
    "etcdserverpb.Lease/LeaseGrant",
    "etcdserverpb.Lease/LeaseRevoke",
    "etcdserverpb.Lease/LeaseKeepAlive",
    "etcdserverpb.Lease/LeaseTimeToLive",
    "etcdserverpb.Maintenance/HashKV",
    "tidemark.v1.Refill/Split",
    "tidemark.v1.Refill/MeasurePast",
    "tidemark.v1.Refill/Scan",
];

const HEADERS: [&str; 4] = [
    "grpc-timeout",
    "tidemark-flow",
    "tidemark-hops",
    "tidemark-position",
];

#[derive(Debug, arbitrary::Arbitrary)]
struct Call<'a> {
    method: u8,
    /// Each gets a correct prefix.
    messages: Vec<&'a [u8]>,
    rest: &'a [u8],
    /// The value of each of [`HEADERS`], if the call has it.
    headers: [Option<&'a str>; 4],
}

/// The status, unless the stream stays open, and the messages.
type Answer = (Option<HeaderValue>, Vec<Bytes>);

async fn answer(routes: Router, call: &Call<'_>, frame_bytes: usize) -> Answer {
    let mut bytes = Vec::new();
    for message in &call.messages {
        bytes.push(0);
        bytes.extend((message.len() as u32).to_be_bytes());
        bytes.extend(*message);
    }
    bytes.extend(call.rest);
    let frames: Vec<_> = bytes.chunks(frame_bytes).map(<[u8]>::to_vec).collect();
    let frames = futures::stream::iter(frames.into_iter().map(Ok::<_, Infallible>));
    let method = METHODS[usize::from(call.method) % METHODS.len()];
    let mut request = Request::post(format!("/{method}"))
        .version(Version::HTTP_2)
        .header("content-type", "application/grpc")
        .header("grpc-encoding", "gzip")
        .extension(Peer::detached(Caller::anonymous()))
        .body(Body::from_stream(frames))
        .unwrap();
    for (name, value) in HEADERS.into_iter().zip(call.headers) {
        if let Some(Ok(value)) = value.map(HeaderValue::from_str) {
            request.headers_mut().insert(name, value);
        }
    }
    let has_timeout = request.headers().contains_key("grpc-timeout");
    let (head, mut body) = routes.oneshot(request).await.unwrap().into_parts();
    assert!(head.status == 200 || has_timeout && head.status == 400);

    let (mut status, mut data) = (head.headers.get("grpc-status").cloned(), Vec::new());
    while status.is_none()
        && let Ok(frame) = timeout(Duration::from_millis(20), body.frame()).await
    {
        match frame.expect("no status came").unwrap().into_data() {
            Ok(bytes) => data.extend(bytes),
            Err(end) => status = Some(end.trailers_ref().unwrap()["grpc-status"].clone()),
        }
    }
    let (mut data, mut messages) = (Bytes::from(data), Vec::new());
    while !data.is_empty() {
        assert_eq!(data.get_u8(), 0);
        let length = data.get_u32() as usize;
        messages.push(data.split_to(length));
    }
    (status, messages)
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn answers(calls: &[Call<'_>], frame_bytes: usize) -> Vec<Answer> {
    let members = [("a".into(), "http://127.0.0.1:1".into())].into();
    let limits = Limits {
        history_age: Duration::from_secs(600),
        history_bytes: Some(1 << 20),
        quota_bytes: 1 << 20,
        txn: Default::default(),
    };
    let (routes, run) = assemble(
        Config::new("a", members, 1),
        limits,
        tidemark_store::FirstRevision::default(),
        Arc::new(MemoryDisk::default()),
        Dialer::from_fn(|url| panic!("a lone member dialled {url}")),
        CancellationToken::new(),
    );
    let client = async {
        let administrator = axum::Extension(Peer::detached(Caller::anonymous()));
        let mut operator = OperatorClient::new(routes.clone().layer(administrator));
        let order = Order::Found.into();
        operator.give_order(OrderRequest { order }).await.unwrap();
        // Long enough for all that it does at its start.
        sleep(Duration::from_secs(1)).await;
        let mut answers = Vec::new();
        for call in calls {
            answers.push(answer(routes.clone(), call, frame_bytes).await);
        }
        answers
    };
    tokio::select! {
        biased;
        stopped = run => panic!("the member stopped: {stopped:?}"),
        answers = client => answers,
    }
}

fn parts(txn: &TxnRequest) -> usize {
    let operations = txn.success.iter().chain(&txn.failure);
    let weights = operations.map(|operation| match &operation.request {
        Some(request_op::Request::RequestTxn(nested)) => 1 + parts(nested),
        _ => 1,
    });
    txn.compare.len() + weights.sum::<usize>()
}

/// Messages may be joined, so a small one repeated must trip the scan that precedes decoding.
fn check_scan(message: &[u8]) {
    _ = encoded_txn(message, TxnLimit::DEFAULT);
    if let Ok(txn) = TxnRequest::decode(message)
        && let Some(copies) = MAX_NESTED_OPERATIONS.checked_div(parts(&txn))
    {
        assert!(encoded_txn(&message.repeat(copies + 1), TxnLimit::DEFAULT).is_err());
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Call>)| {
    let (frame_bytes, calls) = (usize::from(input.0) + 1, input.1);
    let firsts = calls.iter().filter_map(|call| call.messages.first());
    firsts.for_each(|message| check_scan(message));
    assert_eq!(answers(&calls, frame_bytes), answers(&calls, usize::MAX));
});
