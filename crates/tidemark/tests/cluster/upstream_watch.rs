//! The order in which etcd may answer on a cache's watch.

use std::ops::ControlFlow::{Break, Continue};

use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion::CreateRequest;
use tidemark_proto::etcdserverpb::{WatchRequest, WatchResponse};
use tonic::{Status, Streaming};
use tonic_prost::ProstCodec;

use crate::harness::*;

/// etcd holds a watch's events back until it has sent `created`, but not its progress.
#[tokio::test(flavor = "multi_thread")]
async fn progress_that_comes_before_created_skips_no_event() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    let channel = store.channel.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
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
