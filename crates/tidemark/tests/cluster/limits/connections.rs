//! Half-sent requests, and more connections than there are descriptors.

use std::convert::Infallible;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use rustix::process::Resource;
use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tonic::{Code, Status};
use tower::ServiceExt;

use super::{MIB, assert_unharmed, assert_within_memory};
use crate::harness::*;

/// Announces a gRPC message of `length` bytes, sends a few, and returns the status that ends it.
async fn half_a_call(etcd: &Etcd, method: &str, length: u32) -> Code {
    let start = [&[0][..], &length.to_be_bytes(), b"\x0a\x01"].concat();
    let frames = stream::iter([Ok::<_, Infallible>(Frame::data(Bytes::from(start)))])
        .chain(stream::pending());
    let request = http::Request::post(method).header("content-type", "application/grpc");
    let request = request
        .body(tonic::body::Body::new(StreamBody::new(frames)))
        .unwrap();
    let response = etcd.channel.clone().oneshot(request).await.unwrap();
    Status::from_header_map(response.headers())
        .expect("a status with no message")
        .code()
}

#[tokio::test]
async fn half_sent_requests_are_ended_and_hold_up_nobody() {
    let cluster = Cluster::builder().tls().start().await;
    let reader = cluster.credentials(&Subject::client("reader", &[Role::Reader]));
    let (mut heads, mut calls) = (Vec::new(), Vec::new());
    for node in cluster.nodes() {
        for _ in 0..100 {
            let mut head = reader.connect(&node.url).await.unwrap();
            head.write_all(b"GET /api/v1/pods HTTP/1.1\r\nhost: ")
                .await
                .unwrap();
            heads.push(head);
        }
        let etcd = Etcd::new(&reader, &node.etcd_url);
        for etcd in vec![etcd; 320] {
            calls.push(tokio::spawn(async move {
                half_a_call(&etcd, "/etcdserverpb.KV/Txn", 8 << 20).await
            }));
        }
        etcd_sees(node, "/etcdserverpb.KV/Txn", 320).await;
    }

    cluster.caches[0].etcd().put("/big", vec![0; MIB]).await;
    assert!(
        calls.iter().any(|call| !call.is_finished()),
        "the write waited for every half-sent call to end"
    );
    for call in calls {
        let code = patiently("a half-sent call to end", call).await.unwrap();
        assert!(
            matches!(code, Code::DeadlineExceeded | Code::ResourceExhausted),
            "{code:?}"
        );
    }
    for mut head in heads {
        let mut answer = [0; 12];
        patiently("a half-sent request to end", head.read_exact(&mut answer))
            .await
            .unwrap();
        assert_eq!(&answer, b"HTTP/1.1 408");
    }
    assert_within_memory(&cluster);
}

async fn etcd_sees(node: &Node, method: &str, calls: usize) {
    let name = format!(
        "tidemark_etcd_requests_total{{method=\"{}\"}}",
        method.rsplit('/').next().unwrap()
    );
    until("the calls to arrive", async || {
        node.metric(&name).await >= calls as f64
    })
    .await;
}

#[tokio::test]
async fn out_of_descriptors_new_clients_are_told_to_retry_and_the_node_goes_on_working() {
    const DESCRIPTORS: usize = 256;
    let cluster = Cluster::builder()
        .store_args(&["--snapshot-log-bytes=1MiB"])
        .build();
    for node in cluster.nodes() {
        node.limits
            .lock()
            .push((Resource::Nofile, DESCRIPTORS as u64));
        node.start();
    }
    cluster.ready().await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let writer = store.etcd();
    writer.revision().await;

    let (mut watches, mut streams) = (Vec::new(), Vec::new());
    for _ in 0..10 * DESCRIPTORS {
        let response = cache
            .http()
            .try_send("GET", "/api/v1/pods?watch=true")
            .await
            .unwrap();
        if response.status() == 200 {
            watches.push(Events::from(response.into_body()));
        } else {
            assert!(
                response.status() == 429 && response.headers().contains_key("retry-after"),
                "{response:?}"
            );
        }
        match store.etcd().try_watch_stream().await {
            Ok(stream) => streams.push(stream),
            Err(status) => assert!(
                status.code() == Code::Unavailable && status.message().contains("descriptors"),
                "{status:?}"
            ),
        }
    }
    assert!((1..DESCRIPTORS).contains(&watches.len()) && (1..DESCRIPTORS).contains(&streams.len()));

    // The store can still open the files of its log and snapshots.
    for index in 0..8 {
        writer
            .put(
                &format!("/filler/{index}"),
                (0..MIB).map(|_| rand::random()).collect::<Vec<u8>>(),
            )
            .await;
    }
    writer.put_pod("web", "n1").await;
    for watch in &mut watches {
        assert_eq!(name_of(&watch.next_change().await["object"]), "web");
    }
    drop((watches, streams));
    cluster.ready().await;
}

#[tokio::test]
async fn one_identity_cannot_take_every_connection() {
    let cluster = Cluster::builder().counting_from_one().tls().build();
    cluster.caches[0]
        .limits
        .lock()
        .push((Resource::Nofile, 256));
    cluster.nodes().for_each(Node::start);
    cluster.ready().await;
    let greedy = Http::new(
        &cluster.credentials(&Subject::node("greedy")),
        &cluster.caches[0].url,
    );
    let mut held = Vec::new();
    for _ in 0..256 {
        held.push(
            greedy
                .try_send("GET", "/api/v1/services?watch=true")
                .await
                .unwrap(),
        );
    }
    assert_eq!(held.last().unwrap().status(), 429);
    assert_unharmed(&cluster).await;
}
