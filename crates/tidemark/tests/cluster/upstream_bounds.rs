//! What a cache fetches from upstream is bounded in bytes, on both sides.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::{FutureExt, StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use tidemark_proto::tidemark::v1::SliceUpdate;
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use crate::edited_slices::start_edge_behind;
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_whose_missed_events_never_come_does_not_keep_the_live_ones_for_ever() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let is_broken = Arc::new(AtomicBool::new(false));
    let breaks = is_broken.clone();
    start_edge_behind(&mut cluster, &["--window-bytes=2MiB"], move || {
        let (breaks, is_later) = (breaks.clone(), breaks.load(SeqCst));
        move |update: SliceUpdate| match is_later {
            true => Ok(update.answers.is_empty().then_some(update)),
            false if breaks.load(SeqCst) => Err(Status::unavailable("")),
            false => Ok(Some(update)),
        }
    })
    .await;
    let edge = &cluster.caches[0];
    let path = "/api/v1/pods?fieldSelector=spec.nodeName=n1";
    let mut watch = edge.http().stream(path).await;
    watch.initial_state().await;

    is_broken.store(true, SeqCst);
    let mut large = pod("large", "n1");
    large["pad"] = "x".repeat(100_000).into();
    let mut written = 0;
    until("the edge to start over", async || {
        written += 1;
        assert!(written < 500, "it holds many times its limit");
        store.put(&pod_key("large"), large.to_string()).await;
        edge.log().contains("starting over")
    })
    .await;
    while let Some(event) = watch.try_next().await.unwrap() {
        assert_eq!(event["type"], "BOOKMARK");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_cache_asks_etcd_for_large_values_a_few_at_a_time() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    for nth in 0..60 {
        let key = format!("/registry/releases/{nth}");
        store.put(&key, vec![b'x'; 1 << 20]).await;
    }
    let (channel, largest) = (store.channel.clone(), Arc::new(AtomicUsize::new(0)));
    let notes = largest.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        match request.uri().path() {
            path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
            "/etcdserverpb.KV/Range" => {
                let (channel, notes) = (channel.clone(), notes.clone());
                let answer = async move {
                    let (head, body) = channel.oneshot(request).await.unwrap().into_parts();
                    let body = body.collect().await.unwrap();
                    let (trailers, data) = (body.trailers().cloned(), body.to_bytes());
                    notes.fetch_max(data.len(), SeqCst);
                    let frames = [Frame::data(data)]
                        .into_iter()
                        .chain(trailers.map(Frame::trailers));
                    let body = StreamBody::new(stream::iter(frames).map(Ok::<_, Status>));
                    http::Response::from_parts(head, Body::new(body))
                };
                Break(answer.boxed())
            }
            _ => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let (copied, _) = cluster.caches[0].etcd().list("/registry/releases/5").await;
    assert_eq!(copied.len(), 11);
    let largest = largest.load(SeqCst) >> 20;
    assert!((1..=16).contains(&largest), "a page of {largest} MiB");
}
