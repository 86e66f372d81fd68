//! Writes at the store's limit.

use std::ops::ControlFlow::{Break, Continue};

use http_body_util::{BodyExt, Full};
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use super::*;

const ETCDS_LIMIT: usize = 100_000;

/// A cache whose store refuses large messages as etcd's gRPC does.
async fn on_limited_etcd() -> Cluster {
    let mut cluster = Cluster::start(1, 0).await;
    let channel = cluster.stores[0].etcd().channel;
    start_cache_behind(&mut cluster, &LOCAL_WRITES, move |request| {
        if request.uri().path().starts_with("/tidemark.") {
            return refuse(Status::unimplemented(""));
        } else if !request.uri().path().ends_with("/Txn") {
            return Continue(request);
        }
        let channel = channel.clone();
        Break(Box::pin(async move {
            let (head, body) = request.into_parts();
            let body = body.collect().await.unwrap().to_bytes();
            if body.len() > ETCDS_LIMIT {
                let why = "grpc: received message larger than max";
                return Status::resource_exhausted(why).into_http();
            }
            let request = http::Request::from_parts(head, Body::new(Full::new(body)));
            channel.oneshot(request).await.unwrap()
        }))
    })
    .await;
    cluster.ready().await;
    cluster
}

fn held_map(bytes: usize) -> Value {
    json!({"metadata": {"name": "a", "finalizers": ["a"]}, "data": {"a": "x".repeat(bytes)}})
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_that_etcd_never_decoded_is_too_large_and_not_unknown() {
    let cluster = on_limited_etcd().await;
    let http = cluster.caches[0].http();
    expect(http.write("POST", MAPS, &held_map(ETCDS_LIMIT)).await, 413);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_object_with_a_finalizer_can_be_marked_for_deletion() {
    let (ours, etcd) = tokio::join!(Cluster::builder().tls().start(), on_limited_etcd());
    for (cluster, mut bytes) in [(ours, 3 << 20), (etcd, ETCDS_LIMIT)] {
        let http = cluster.caches[0].http();
        bytes -= 100;
        while http.write("POST", MAPS, &held_map(bytes)).await.status == 413 {
            bytes -= 50;
        }
        expect(http.write("DELETE", MAP, &json!({})).await, 200);
    }
}
