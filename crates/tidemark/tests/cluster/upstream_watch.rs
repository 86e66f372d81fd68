//! The order in which etcd may answer on a cache's watch.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::body::Frame;
use prost::Message;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion::CreateRequest;
use tidemark_proto::etcdserverpb::{WatchRequest, WatchResponse};
use tokio::sync::watch;
use tonic::body::Body;
use tonic::{Status, Streaming};
use tonic_prost::ProstCodec;
use tower::ServiceExt;

use crate::harness::*;

/// etcd holds a watch's events back until it has sent `created`, but not its progress.
#[tokio::test(flavor = "multi_thread")]
async fn progress_that_comes_before_created_skips_no_event() {
    let mut cluster = Cluster::start(1, 0).await;
    leave_note(&cluster.stores[0]).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    let channel = store.channel.clone();
    start_cache_behind(&mut cluster, &["--stateless"], move |request| {
        let path = request.uri().path();
        if path.starts_with("/tidemark.") {
            return refuse(Status::unimplemented(""));
        } else if !path.ends_with("/Watch") {
            return Continue(request);
        }
        let channel = channel.clone();
        let watch = tower::service_fn(move |request: tonic::Request<Streaming<WatchRequest>>| {
            let mut store = WatchClient::new(channel.clone());
            let mut requests = request.into_inner();
            async move {
                let first = requests.message().await?.ok_or(Status::cancelled(""))?;
                let is_feed = matches!(&first.request_union, Some(CreateRequest(it)) if it.start_revision > 0);
                let requests = stream::iter([first]).chain(requests.filter_map(async |it| it.ok()));
                let mut responses = store.watch(requests).await?.into_inner();
                if !is_feed {
                    return Ok(tonic::Response::new(responses.boxed()));
                }
                let reordered = async move {
                    let mut held = Vec::<WatchResponse>::new();
                    while held.last().is_none_or(|it| it.events.is_empty()) {
                        held.push(responses.message().await?.ok_or(Status::cancelled(""))?);
                    }
                    let progress = WatchResponse {
                        header: held.last().unwrap().header,
                        watch_id: -1,
                        ..Default::default()
                    };
                    Ok(stream::iter([progress].into_iter().chain(held).map(Ok)).chain(responses))
                };
                Ok(tonic::Response::new(reordered.try_flatten_stream().boxed()))
            }
        });
        let mut server = tonic::server::Grpc::new(ProstCodec::default());
        Break(async move { server.streaming(watch, request).await }.boxed())
    })
    .await;
    cluster.ready().await;
    store.put_pod("b", "n1").await;
    let cache = cluster.caches[0].http();
    assert_eq!(cache.names("/api/v1/pods").await, ["a", "b"]);
}

/// A busy etcd gives one lagging watch no more revisions than are written meanwhile.
#[tokio::test(flavor = "multi_thread")]
async fn a_feed_that_is_far_behind_etcd_catches_up_with_several_watches_and_skips_nothing() {
    const WRITES: usize = 5500;
    #[derive(Clone, Copy, PartialEq)]
    enum Watches {
        Served,
        Broken,
        ServedThreeAtOnce,
    }
    let mut cluster = Cluster::start(1, 0).await;
    leave_note(&cluster.stores[0]).await;
    let store = cluster.stores[0].etcd();
    let first = store.put_pod("a", "n1").await;
    let (channel, waiting) = (store.channel.clone(), Arc::new(watch::Sender::new(())));
    let watches = watch::Sender::new(Watches::Served);
    let state = watches.clone();
    start_cache_behind(&mut cluster, &["--stateless"], move |request| {
        let path = request.uri().path();
        if path.starts_with("/tidemark.") {
            return refuse(Status::unimplemented(""));
        } else if !path.ends_with("/Watch")
            || !request.headers().contains_key("tidemark-from-cache")
        {
            return Continue(request);
        }
        let now = *state.borrow();
        let held = waiting.subscribe();
        match now {
            Watches::Broken => return refuse(Status::unavailable("")),
            Watches::ServedThreeAtOnce if waiting.receiver_count() >= 3 => {
                state.send_replace(Watches::Served);
            }
            _ => {}
        }
        let (channel, mut state) = (channel.clone(), state.subscribe());
        let answer = async move {
            _ = state.wait_for(|it| *it == Watches::Served).await;
            drop(held);
            let broken = async move { _ = state.wait_for(|it| *it == Watches::Broken).await };
            let response = channel.oneshot(request).await.unwrap();
            response
                .map(|body| Body::new(StreamBody::new(BodyStream::new(body).take_until(broken))))
        };
        Break(answer.boxed())
    })
    .await;
    cluster.ready().await;
    let cache = &cluster.caches[0];
    let mut watcher = cache.etcd().watch("/registry/", first + 1).await;

    watches.send_replace(Watches::Broken);
    let writes = stream::iter(0..WRITES).map(|_| store.put_pod("a", "n1"));
    writes.buffer_unordered(256).count().await;
    let last = store.revision().await;
    watches.send_replace(Watches::ServedThreeAtOnce);
    let events = watcher.events(WRITES).await;
    let revisions = events.into_iter().map(|it| it.kv.unwrap().mod_revision);
    assert!(revisions.eq(first + 1..=last));
}

/// etcd would look up each one, which makes a mass delete several times as slow.
#[tokio::test(flavor = "multi_thread")]
async fn a_filled_cache_stops_asking_for_previous_versions_before_the_next_write() {
    let mut cluster = Cluster::start(1, 0).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    let (asks, mut asked) = watch::channel(true);
    start_cache_behind(&mut cluster, &[], move |request| {
        let path = request.uri().path();
        if path.starts_with("/tidemark.") {
            return refuse(Status::unimplemented(""));
        } else if !path.ends_with("/Watch") {
            return Continue(request);
        }
        let asks = asks.clone();
        let note = move |frame: Frame<Bytes>| {
            let message = frame.data_ref().and_then(|data| data.get(5..));
            if let Some(Ok(request)) = message.map(WatchRequest::decode)
                && let Some(CreateRequest(create)) = request.request_union
                && create.start_revision > 0
            {
                asks.send_replace(create.prev_kv);
            }
            frame
        };
        Continue(request.map(|body| Body::new(body.map_frame(note))))
    })
    .await;
    cluster.ready().await;
    let plain = asked.wait_for(|asks_for_previous| !asks_for_previous);
    patiently("a watch without them", plain).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_catch_up_that_fills_its_link_gives_way_to_one_watch() {
    #[derive(Clone, Copy, PartialEq)]
    enum Path {
        Wide,
        Broken,
        /// It carries one watch, and of several none gets anywhere.
        Thin,
    }
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    let (channel, state) = (store.channel.clone(), watch::Sender::new(Path::Wide));
    let (link, open) = (state.clone(), watch::Sender::new(()));
    start_cache_behind(&mut cluster, &[], move |request| {
        let path = request.uri().path();
        let is_feed =
            path.ends_with("/Watch") && request.headers().contains_key("tidemark-from-cache");
        if path.starts_with("/tidemark.") {
            return refuse(Status::unimplemented(""));
        } else if !is_feed {
            return Continue(request);
        }
        let now = *link.borrow();
        if now == Path::Broken {
            return refuse(Status::unavailable(""));
        }
        let (channel, mut link, open) = (channel.clone(), link.subscribe(), open.clone());
        let answer = async move {
            let held = open.subscribe();
            tokio::time::sleep(Duration::from_millis(100)).await;
            if now == Path::Thin && open.receiver_count() > 1 {
                // The start of a message of 16 MiB, and then its bytes at a crawl.
                let pieces = stream::repeat(Bytes::from(vec![0; 1024])).then(async |piece| {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                    piece
                });
                let frames = stream::iter([Bytes::from_static(&[0, 1, 0, 0, 0])]).chain(pieces);
                let frames = frames.map(move |it| {
                    let _open = &held;
                    Ok::<_, Status>(Frame::data(it))
                });
                return http::Response::new(Body::new(StreamBody::new(frames)));
            }
            let broken = async move { _ = link.wait_for(|it| *it == Path::Broken).await };
            let response = channel.oneshot(request).await.unwrap();
            response
                .map(|body| Body::new(StreamBody::new(BodyStream::new(body).take_until(broken))))
        };
        Break(answer.boxed())
    })
    .await;
    cluster.ready().await;
    state.send_replace(Path::Broken);
    let writes = stream::iter(0..5500).map(|_| store.put_pod("a", "n1"));
    writes.buffer_unordered(256).count().await;
    let last = store.put_pod("b", "n1").await;
    state.send_replace(Path::Thin);
    cluster.caches[0].reached(last).await;
}

/// Serving such a watch is what keeps etcd from answering the probes.
#[tokio::test(flavor = "multi_thread")]
async fn a_hopeless_watch_is_given_up_although_no_probe_is_answered() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    let (stall, is_stalled) = watch::channel(false);
    let (channel, feeds) = (store.channel.clone(), watch::Sender::new(()));
    let open_feeds = feeds.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        let path = request.uri().path();
        if *is_stalled.borrow() {
            return Break(std::future::pending().boxed());
        } else if path.starts_with("/tidemark.") {
            return refuse(Status::unimplemented(""));
        } else if !path.ends_with("/Watch") {
            return Continue(request);
        }
        let (channel, feeds, is_stalled) = (channel.clone(), feeds.clone(), is_stalled.clone());
        let watch = tower::service_fn(move |request: tonic::Request<Streaming<WatchRequest>>| {
            let mut store = WatchClient::new(channel.clone());
            let (feeds, is_stalled) = (feeds.clone(), is_stalled.clone());
            let mut requests = request.into_inner();
            async move {
                let first = requests.message().await?.ok_or(Status::cancelled(""))?;
                let is_feed = matches!(&first.request_union, Some(CreateRequest(it)) if it.start_revision > 0 && !it.prev_kv);
                let held = is_feed.then(|| feeds.subscribe());
                let from_far_ahead = move |mut response: WatchResponse| {
                    if held.is_some() && *is_stalled.borrow() && !response.events.is_empty() {
                        response.header.as_mut().unwrap().revision += 60_000;
                    }
                    response
                };
                let requests = stream::iter([first]).chain(requests.filter_map(async |it| it.ok()));
                let responses = store.watch(requests).await?;
                Ok(responses.map(|all| all.map_ok(from_far_ahead)))
            }
        });
        let mut server = tonic::server::Grpc::new(ProstCodec::default());
        Break(async move { server.streaming(watch, request).await }.boxed())
    })
    .await;
    cluster.ready().await;
    eventually("the feed", async || (!open_feeds.is_closed()).then_some(())).await;
    stall.send_replace(true);
    store.put_pod("b", "n1").await;
    patiently("the end of the feed's watch", open_feeds.closed()).await;
}
