//! Servers that speak etcd's protocol without keeping its rules, as kine does.

use std::ops::ControlFlow::{Break, Continue};

use futures::future::ready;
use futures::{FutureExt, StreamExt, stream};
use tidemark_proto::etcdserverpb::{
    RangeRequest, RangeResponse, ResponseHeader, WatchRequest, WatchResponse,
};
use tidemark_proto::mvccpb::event::EventType;
use tidemark_proto::mvccpb::{Event, KeyValue};
use tokio_util::sync::CancellationToken;
use tonic::{Status, Streaming};
use tonic_prost::ProstCodec;

use crate::harness::*;

const KEY: &str = "/registry/pods/default/a";

/// Starts a cache behind a server like etcd that has one pod. `edit` changes its answers to reads.
/// Its watches send the `event`, if there is one, which is made from the pod at the next revision.
async fn behind(
    edit: fn(&mut RangeResponse),
    event: Option<fn(KeyValue) -> Event>,
) -> (Cluster, i64) {
    let mut cluster = Cluster::start(1, 0).await;
    leave_note(&cluster.stores[0]).await;
    let store = cluster.stores[0].etcd();
    let written = store.put(KEY, pod("a", "n1").to_string()).await;
    let request = RangeRequest {
        key: KEY.into(),
        ..Default::default()
    };
    let RangeResponse { header, kvs, .. } = store.try_range(request).await.unwrap();
    let sent = event.map(|event| WatchResponse {
        header,
        events: vec![Event {
            prev_kv: Some(kvs[0].clone()),
            ..event(KeyValue {
                mod_revision: written + 1,
                ..kvs[0].clone()
            })
        }],
        ..Default::default()
    });
    let (kv, is_due) = (store.kv(), CancellationToken::new());
    let due = is_due.clone();
    start_cache_behind(&mut cluster, &["--stateless"], move |request| {
        let path = request.uri().path();
        if path.starts_with("/tidemark.") {
            refuse(Status::unimplemented(""))
        } else if path.ends_with("/Range") {
            let kv = kv.clone();
            let range = tower::service_fn(move |request: tonic::Request<RangeRequest>| {
                let mut kv = kv.clone();
                async move {
                    let mut answer = kv.range(request.into_inner()).await?.into_inner();
                    edit(&mut answer);
                    Ok(tonic::Response::new(answer))
                }
            });
            let mut server = tonic::server::Grpc::new(ProstCodec::default());
            Break(async move { server.unary(range, request).await }.boxed())
        } else if let Some(sent) = sent.clone().filter(|_| path.ends_with("/Watch")) {
            let due = due.clone();
            let watch = tower::service_fn(move |_: tonic::Request<Streaming<WatchRequest>>| {
                let sent = Ok(sent.clone());
                let sending = due.clone().cancelled_owned().map(|()| sent);
                let created = stream::iter([Ok(WatchResponse {
                    header,
                    created: true,
                    ..Default::default()
                })]);
                let responses = (created.chain(stream::once(sending))).chain(stream::pending());
                ready(Ok(tonic::Response::new(responses)))
            });
            let mut server = tonic::server::Grpc::new(ProstCodec::default());
            Break(async move { server.streaming(watch, request).await }.boxed())
        } else {
            Continue(request)
        }
    })
    .await;
    if event.is_some() {
        cluster.ready().await;
        // The store has to reach the event's revision too.
        store.put("/elsewhere", "").await;
        is_due.cancel();
    }
    (cluster, written)
}

async fn assert_refused(cache: &Node, reason: &str) {
    assert!(!cache.exited().await.success());
    let log = cache.log();
    assert!(log.contains("kine") && log.contains(reason), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_without_a_cluster_id_is_refused() {
    let edit = |answer: &mut RangeResponse| {
        answer.header = answer.header.map(|header| ResponseHeader {
            revision: header.revision,
            ..Default::default()
        });
    };
    assert_refused(&behind(edit, None).await.0.caches[0], "cluster id").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_lists_keys_without_versions_is_refused() {
    let edit = |answer: &mut RangeResponse| answer.kvs.iter_mut().for_each(|kv| kv.version = 0);
    assert_refused(&behind(edit, None).await.0.caches[0], "versions").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_update_without_a_version_is_not_taken_for_a_deletion() {
    let update = |kv| Event {
        kv: Some(KeyValue { version: 0, ..kv }),
        ..Default::default()
    };
    assert_refused(&behind(|_| (), Some(update)).await.0.caches[0], "versions").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_that_carries_its_last_value_is_a_deletion() {
    let deletion = |kv| Event {
        r#type: EventType::Delete.into(),
        kv: Some(kv),
        prev_kv: None,
    };
    let (cluster, written) = behind(|_| (), Some(deletion)).await;
    let cache = &cluster.caches[0];
    cache.reached(written + 1).await;
    assert_eq!(cache.http().names("/api/v1/pods").await, [""; 0]);
}
