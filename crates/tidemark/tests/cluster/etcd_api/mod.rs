//! The etcd v3 front end, on the store, on a cache, and on a cache behind a cache.

mod access;
mod chain;
mod forwarded;
mod grpc;
mod heavy_calls;
mod late_calls;
mod late_joins;
mod leases;
mod locks;
mod mass_delete;
mod old_starts;
mod operations;
mod own_writes;
mod passed_on;
mod probes;
mod progress;
mod reads;
mod renewals;
mod restarts;
mod shared_watches;
mod stream_requests;
mod watches;

use bytes::Bytes;
use futures::StreamExt;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::mvccpb::Event;

use crate::harness::{Builder, Cluster, Etcd, Node, prefix_end};

/// One store, a cache on it, and a second cache on the first.
async fn chain(builder: Builder) -> Cluster {
    let mut cluster = builder.start().await;
    let upstream = cluster.caches[0].proxied_etcd_url.clone();
    cluster.add_cache(&upstream, &[]).start();
    cluster.ready().await;
    cluster
}

/// How many `requests` or `responses` of a method `node` has counted.
async fn calls_at(node: &Node, what: &str, method: &str) -> u64 {
    let metrics = node.http().get("/metrics").await.text();
    let start = format!("tidemark_etcd_{what}_total{{method=\"{method}\"");
    let samples = metrics.lines().filter(|line| line.starts_with(&start));
    let values = samples.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>());
    values.sum::<Result<u64, _>>().unwrap()
}

fn bytes(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

fn range_of(prefix: &str) -> RangeRequest {
    RangeRequest {
        key: bytes(prefix),
        range_end: prefix_end(prefix),
        ..Default::default()
    }
}

fn watch_of(prefix: &str, start_revision: i64) -> WatchCreateRequest {
    WatchCreateRequest {
        key: bytes(prefix),
        range_end: prefix_end(prefix),
        start_revision,
        ..Default::default()
    }
}

fn put_of(key: &str, value: &str) -> Request {
    Request::RequestPut(PutRequest {
        key: bytes(key),
        value: bytes(value),
        ..Default::default()
    })
}

fn txn_of(operations: impl IntoIterator<Item = Request>) -> TxnRequest {
    let success = operations
        .into_iter()
        .map(|request| RequestOp {
            request: Some(request),
        })
        .collect();
    TxnRequest {
        success,
        ..Default::default()
    }
}

fn revisions(events: &[Event]) -> Vec<i64> {
    events
        .iter()
        .map(|event| event.kv.as_ref().unwrap().mod_revision)
        .collect()
}

/// The revision that a response vouches for, if it is a progress notification.
fn progress(response: &WatchResponse) -> Option<i64> {
    let plain = response.events.is_empty() && !response.created && !response.canceled;
    plain.then(|| response.header.unwrap().revision)
}

/// Writes one key `count` times, and returns the revisions in order.
async fn rewrite(etcd: &Etcd, key: &str, value: &str, count: usize) -> Vec<i64> {
    let puts = futures::stream::iter(0..count).map(|_| etcd.put(key, value));
    let mut revisions: Vec<_> = puts.buffer_unordered(100).collect().await;
    revisions.sort_unstable();
    revisions
}
