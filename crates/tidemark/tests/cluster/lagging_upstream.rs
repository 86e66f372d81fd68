//! A serializable read that a cache passes on includes the writes that the cache has acknowledged.

use std::ops::ControlFlow::{Break, Continue};

use futures::FutureExt;
use http_body_util::{BodyExt, Full};
use prost::Message;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;
use tidemark_proto::etcdserverpb::{RangeRequest, RequestOp, TxnRequest};
use tonic::body::Body;
use tower::ServiceExt;

use crate::harness::*;

fn is_serializable(path: &str, message: &[u8]) -> bool {
    if !path.ends_with("/Txn") {
        return RangeRequest::decode(message).unwrap().serializable;
    }
    let operations = TxnRequest::decode(message).unwrap().success;
    (operations.into_iter())
        .any(|it| matches!(it.request, Some(Request::RequestRange(read)) if read.serializable))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_reaches_a_lagging_member_still_shows_the_write() {
    let mut cluster = Cluster::start(3, 0).await;
    cluster.isolate(&cluster.stores[2], Link::Cut);
    cluster.stores[0].etcd().put_eventually("/other/", "").await;
    let members = [0, 2].map(|at| cluster.stores[at].patient_etcd().channel);
    start_cache_behind(&mut cluster, &[], move |request| {
        let path = request.uri().path();
        if !path.contains("KV/Range") && !path.ends_with("KV/Txn") {
            return Continue(request);
        }
        let members = members.clone();
        let answer = async move {
            let (head, body) = request.into_parts();
            let framed = body.collect().await.unwrap().to_bytes();
            let member = &members[usize::from(is_serializable(head.uri.path(), &framed[5..]))];
            let request = http::Request::from_parts(head, Body::new(Full::new(framed)));
            member.clone().oneshot(request).await.unwrap()
        };
        Break(answer.boxed())
    })
    .await;
    cluster.caches[0].ready().await;
    let client = cluster.caches[0].patient_etcd();
    let key = RangeRequest {
        key: "/other/key".into(),
        serializable: true,
        ..RangeRequest::default()
    };
    let range = RangeRequest {
        range_end: prefix_end("/other/key"),
        ..key.clone()
    };
    let stale = client.try_range(key.clone()).await.unwrap();
    let written = client.put("/other/key", "").await;
    assert!(stale.header.unwrap().revision < written - 1, "it must lag");
    let past = RangeRequest {
        revision: written,
        ..key.clone()
    };
    let mut counts = Vec::new();
    for request in [key.clone(), range.clone(), past] {
        counts.push(client.try_range(request).await.map_or(-1, |it| it.count));
    }
    let request = Some(Request::RequestRange(key));
    let txn = TxnRequest {
        success: vec![RequestOp { request }],
        ..TxnRequest::default()
    };
    let answer = client.kv().txn(txn).await.unwrap().into_inner();
    if let Some(Response::ResponseRange(read)) = &answer.responses[0].response {
        counts.push(read.count);
    }
    let mut stream = client.kv().range_stream(range).await.unwrap().into_inner();
    let first = stream.message().await.unwrap().unwrap();
    counts.push(first.range_response.unwrap().kvs.len() as i64);
    assert_eq!(counts, [1; 5]);
}
