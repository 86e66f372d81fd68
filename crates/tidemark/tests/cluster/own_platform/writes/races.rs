//! Writes that meet other writes.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::future::join_all;
use http_body_util::{BodyExt, Full};
use tokio::sync::Barrier;
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn delete_by_prefix_sees_a_finalizer_that_is_added_just_before_it_deletes() {
    let cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    for (latecomer, is_deleted) in [
        (r#"{"metadata":{"finalizers":["a"]}}"#, false),
        ("{}", true),
    ] {
        store.put(MAP_KEY, "{}").await;
        let (other, is_first) = (cluster.stores[0].etcd(), AtomicBool::new(true));
        let shared = Arc::new((other, is_first));
        let url = go_between(&cluster, move |request| {
            let (path, shared) = (request.uri().path(), shared.clone());
            let is_write = path.ends_with("/Txn") || path.ends_with("/DeleteRange");
            if !is_write || !shared.1.swap(false, SeqCst) {
                return Continue(request);
            }
            Break(Box::pin(async move {
                let put = tidemark_proto::etcdserverpb::PutRequest {
                    key: MAP_KEY.into(),
                    value: latecomer.into(),
                    ..Default::default()
                };
                shared.0.kv().put(put).await.unwrap();
                shared.0.channel.clone().oneshot(request).await.unwrap()
            }))
        })
        .await;
        let prefix = "/registry/configmaps/";
        let output = tidemark(["delete", "--prefix", prefix, "--endpoints", &url]).await;
        assert_eq!(store.get(MAP_KEY).await.is_none(), is_deleted);
        match is_deleted {
            true => assert!(output.success().starts_with("deleted 1 ")),
            false => assert!(output.failure().contains("has finalizers")),
        }
    }
}

/// All read one version, so all but one lose their race and line up.
#[tokio::test(flavor = "multi_thread")]
async fn writers_in_line_send_etcd_a_large_object_only_once() {
    const WRITERS: usize = 6;
    const BYTES: usize = 100_000;
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let large = json!({"data": {"file": "x".repeat(BYTES)}});
    store.put(MAP_KEY, large.to_string()).await;
    let shared = Arc::new((AtomicUsize::new(0), Barrier::new(WRITERS)));
    let channel = store.channel.clone();
    start_cache_behind(&mut cluster, &LOCAL_WRITES, move |request| {
        if request.uri().path().starts_with("/tidemark.") {
            return refuse(Status::unimplemented(""));
        } else if !request.headers().contains_key("tidemark-client") {
            return Continue(request);
        }
        let (shared, channel) = (shared.clone(), channel.clone());
        Break(Box::pin(async move {
            let (head, body) = request.into_parts();
            let body = body.collect().await.unwrap().to_bytes();
            if body.len() > BYTES * 3 / 2 {
                return Status::invalid_argument("etcdserver: request is too large").into_http();
            }
            let request = http::Request::from_parts(head, Body::new(Full::new(body)));
            let answer = channel.oneshot(request).await.unwrap();
            if shared.0.fetch_add(1, SeqCst) < WRITERS {
                shared.1.wait().await;
            }
            answer
        }))
    })
    .await;
    cluster.ready().await;
    let http = cluster.caches[0].http();
    let patch = async |nth: usize| {
        let patch = json!({"data": {nth.to_string(): ""}});
        expect(http.write("PATCH", MAP, &patch).await, 200);
    };
    join_all((0..WRITERS).map(patch)).await;
    let data = http.json(MAP).await["data"].take();
    assert_eq!(data.as_object().unwrap().len(), WRITERS + 1);
}
