//! What a cache fetches from upstream is bounded in bytes, on both sides.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use bytes::{Buf, BytesMut};
use futures::{FutureExt, StreamExt, stream};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::body::Frame;
use prost::Message;
use tidemark_proto::tidemark::v1::SliceUpdate;
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use crate::harness::*;

/// Takes the whole messages out of `unread`, and returns those that answer no join.
fn without_answers(unread: &mut BytesMut) -> BytesMut {
    let mut kept = BytesMut::new();
    while let Some(mut length) = unread.get(1..5)
        && let end = 5 + length.get_u32() as usize
        && unread.len() >= end
    {
        let message = unread.split_to(end);
        if SliceUpdate::decode(&message[5..])
            .unwrap()
            .answers
            .is_empty()
        {
            kept.extend(message);
        }
    }
    kept
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_whose_missed_events_never_come_does_not_keep_the_live_ones_for_ever() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let (channel, is_broken) = (store.channel.clone(), Arc::new(AtomicBool::new(false)));
    let breaks = is_broken.clone();
    let url = go_between(&cluster, move |request| {
        if !request.uri().path().ends_with("/Follow") {
            return Continue(request);
        }
        let (channel, breaks, is_later) = (channel.clone(), breaks.clone(), breaks.load(SeqCst));
        let answer = async move {
            channel.oneshot(request).await.unwrap().map(|body| {
                let mut unread = BytesMut::new();
                let frames = BodyStream::new(body).map(move |frame| match frame? {
                    frame if is_later && frame.is_data() => {
                        unread.extend(frame.into_data().unwrap());
                        Ok(Frame::data(without_answers(&mut unread).freeze()))
                    }
                    _ if breaks.load(SeqCst) => Err(Status::unavailable("")),
                    frame => Ok(frame),
                });
                Body::new(StreamBody::new(frames))
            })
        };
        Break(answer.boxed())
    })
    .await;
    cluster.add_edge(0, &["--window-bytes=2MiB"]);
    let edge = &cluster.caches[0];
    let upstream = &cluster.stores[0].proxied_url;
    (edge
        .arguments
        .lock()
        .iter_mut()
        .filter(|it| *it == upstream))
    .for_each(|it| it.clone_from(&url));
    edge.start();
    edge.ready().await;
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
