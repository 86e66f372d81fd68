//! Writes that meet other writes.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::StreamExt;
use futures::future::join_all;
use http_body_util::{BodyExt, BodyStream, Full, StreamBody};
use tidemark_proto::etcdserverpb::RangeRequest;
use tokio::sync::{Barrier, watch};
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

/// The cache's feed is held up while the sender says false.
async fn with_gated_feed() -> (Cluster, watch::Sender<bool>) {
    let mut cluster = Cluster::start(1, 0).await;
    let (channel, (feed, is_open)) = (cluster.stores[0].etcd().channel, watch::channel(true));
    start_cache_behind(&mut cluster, &LOCAL_WRITES, move |request| {
        if !request.uri().path().ends_with("/Watch") {
            return Continue(request);
        }
        let (channel, is_open) = (channel.clone(), is_open.clone());
        let hold = move |frame| {
            let mut is_open = is_open.clone();
            async move {
                _ = is_open.wait_for(|it| *it).await;
                frame
            }
        };
        Break(Box::pin(async move {
            let answer = channel.oneshot(request).await.unwrap();
            answer.map(|it| Body::new(StreamBody::new(BodyStream::new(it).then(hold))))
        }))
    })
    .await;
    cluster.ready().await;
    (cluster, feed)
}

async fn with_late_feed<T>(feed: &watch::Sender<bool>, request: impl Future<Output = T>) -> T {
    let opening = async {
        // A request that does not wait for the feed has been answered by then.
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        feed.send_replace(true);
    };
    tokio::join!(request, opening).0
}

#[tokio::test(flavor = "multi_thread")]
async fn a_create_is_not_refused_by_a_schema_that_has_been_replaced() {
    let (cluster, feed) = with_gated_feed().await;
    let allow = async |most: u32| {
        let schema = object(json!({"spec": {"type": "integer", "maximum": most}}));
        apply(&cluster, &format!("{TASK_NAMES}schema = '{schema}'")).await;
    };
    allow(5).await;
    serves_tasks(&cluster).await;
    let (http, sent) = (cluster.caches[0].http(), task(json!(20)));
    expect(http.write("POST", TASKS, &sent).await, 422);
    feed.send_replace(false);
    allow(50).await;
    let reply = with_late_feed(&feed, http.write("POST", TASKS, &sent)).await;
    assert!(matches!(reply.status, 201 | 429), "{}", reply.text());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_serializable_read_includes_a_write_that_the_cache_confirmed_over_http() {
    let (cluster, feed) = with_gated_feed().await;
    let (http, etcd) = (cluster.caches[0].http(), cluster.caches[0].etcd());
    // The first write may have to wait for the record of collections.
    let map = json!({"metadata": {"name": "a"}});
    expect(http.write("POST", MAPS, &map).await, 201);
    http.json(MAP).await;
    feed.send_replace(false);
    let patch = json!({"data": {"a": "new"}});
    let written = revision_of(&expect(http.write("PATCH", MAP, &patch).await, 200));
    let read = etcd.try_range(RangeRequest {
        key: MAP_KEY.into(),
        serializable: true,
        ..Default::default()
    });
    let read = with_late_feed(&feed, read).await;
    assert_eq!(read.unwrap().kvs[0].mod_revision, written);
}
