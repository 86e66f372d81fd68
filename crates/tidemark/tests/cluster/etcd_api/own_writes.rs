//! A serializable read sees the writes that its server has acknowledged, as in etcd.

use std::ops::ControlFlow::{Break, Continue};

use futures::FutureExt;
use http_body_util::BodyExt;
use tidemark_proto::etcdserverpb::*;
use tokio::sync::watch;
use tower::ServiceExt;

use super::{bytes, range_of};
use crate::harness::{Cluster, prefix_end, start_cache_behind, until};

const KEY: &str = "/registry/own/a";

/// A cache whose feed brings nothing while the switch is off.
async fn cache_with_a_switch_on_its_feed() -> (Cluster, watch::Sender<bool>) {
    let mut cluster = Cluster::start(1, 0).await;
    let (switch, is_on) = watch::channel(true);
    let store = cluster.stores[0].etcd().channel;
    start_cache_behind(&mut cluster, &[], move |request| {
        if !request.uri().path().ends_with("/Watch") {
            return Continue(request);
        }
        let (store, is_on) = (store.clone(), is_on.clone());
        let hold = move |body: tonic::body::Body| {
            let frames = futures::stream::unfold((body, is_on), async |(mut body, mut is_on)| {
                let frame = body.frame().await?;
                is_on.wait_for(|&is_on| is_on).await.ok()?;
                Some((frame, (body, is_on)))
            });
            tonic::body::Body::new(http_body_util::StreamBody::new(frames))
        };
        Break(async { store.oneshot(request).await.unwrap().map(hold) }.boxed())
    })
    .await;
    cluster.ready().await;
    (cluster, switch)
}

/// Reads while the feed is held back, and lets it go once the read waits or has been answered.
async fn read_while_behind(
    cluster: &Cluster,
    feed: &watch::Sender<bool>,
    revision: i64,
) -> RangeResponse {
    let cache = &cluster.caches[0];
    let request = RangeRequest {
        serializable: true,
        revision,
        ..range_of(KEY)
    };
    let etcd = cache.etcd();
    let read = tokio::spawn(async move { etcd.try_range(request).await });
    until("the read to wait or end", async || {
        read.is_finished() || cache.metric("tidemark_cache_waiting_reads").await > 0.0
    })
    .await;
    feed.send_replace(true);
    read.await.unwrap().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_serializable_read_at_a_cache_sees_what_was_written_through_it() {
    let (cluster, feed) = cache_with_a_switch_on_its_feed().await;
    let cache = cluster.caches[0].etcd();
    let keys_left = async || read_while_behind(&cluster, &feed, 0).await.count;

    feed.send_replace(false);
    cache.put(KEY, "").await;
    assert_eq!(keys_left().await, 1);

    // An answer that may be large takes another way through the cache.
    feed.send_replace(false);
    let delete = DeleteRangeRequest {
        key: bytes(KEY),
        range_end: prefix_end(KEY),
        prev_kv: true,
    };
    cache.kv().delete_range(delete).await.unwrap();
    assert_eq!(keys_left().await, 0);

    let id = cache.grant(600).await;
    let put = PutRequest {
        key: bytes(KEY),
        lease: id,
        ..Default::default()
    };
    cache.kv().put(put).await.unwrap();
    assert_eq!(cache.list(KEY).await.0.len(), 1);
    feed.send_replace(false);
    let revoke = LeaseRevokeRequest { id };
    cache.lease().lease_revoke(revoke).await.unwrap();
    assert_eq!(keys_left().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_calls_no_revision_of_the_store_a_future_one() {
    let (cluster, feed) = cache_with_a_switch_on_its_feed().await;
    feed.send_replace(false);
    let written = cluster.stores[0].etcd().put(KEY, "").await;
    assert_eq!(read_while_behind(&cluster, &feed, written).await.count, 1);
}
