//! Every limit at ten times its size: a refusal that names it, in bounded memory, losing nothing.

use std::collections::BTreeSet;
use std::convert::Infallible;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use rustix::process::Resource;
use tidemark_net::pki::Subject;
use tidemark_net::{Role, Security};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::harness::*;

const MIB: usize = 1 << 20;
/// Several times an idle node, and far below what the refused requests add up to.
const MEMORY_CAP: u64 = 512 << 20;

/// The nodes still serve, hold nothing of what they refused, and never grew large.
async fn assert_unharmed(cluster: &Cluster) {
    let last = cluster.stores[0].etcd().put_pod("last", "n1").await;
    assert_eq!(last, 2);
    assert_eq!(
        cluster.caches[0].http().names("/api/v1/pods").await,
        ["last"]
    );
    assert_within_memory(cluster);
}

pub fn assert_within_memory(cluster: &Cluster) {
    for node in cluster.nodes() {
        assert!(
            node.peak_memory_bytes() < MEMORY_CAP,
            "{} took {} bytes",
            node.name,
            node.peak_memory_bytes()
        );
    }
}

#[track_caller]
fn assert_refused<T>(outcome: Result<T, Status>, cause: &str) {
    let status = outcome.err().expect("it was accepted");
    assert!(
        status.code() == Code::InvalidArgument && status.message().contains(cause),
        "{status:?}"
    );
}

fn puts(count: usize, value_bytes: usize) -> TxnRequest {
    let value = Bytes::from(vec![b'x'; value_bytes]);
    let put = |index| {
        Request::RequestPut(PutRequest {
            key: format!("/k/{index}").into(),
            value: value.clone(),
            ..Default::default()
        })
    };
    TxnRequest {
        success: (0..count)
            .map(|index| RequestOp {
                request: Some(put(index)),
            })
            .collect(),
        ..Default::default()
    }
}

#[tokio::test]
async fn oversized_values_keys_and_transactions_are_refused() {
    let cluster = Cluster::start(1, 1).await;
    for node in cluster.nodes() {
        let etcd = node.etcd();
        for bytes in [3 * MIB / 2 + 1, 15 * MIB] {
            assert_refused(
                etcd.try_put("/big", vec![0; bytes]).await,
                "request is too large",
            );
        }
        assert_refused(etcd.try_put(&"k".repeat(640 << 10), "v").await, "too large");
        assert_refused(etcd.kv().txn(puts(1280, 10)).await, "too many operations");
        let huge = join_all((0..8).map(async |_| etcd.kv().txn(puts(80, MIB)).await));
        for outcome in patiently("the refusals", huge).await {
            assert_refused(outcome, "request is too large");
        }
        let nest = |inner| TxnRequest {
            success: vec![RequestOp {
                request: Some(Request::RequestTxn(inner)),
            }],
            ..Default::default()
        };
        assert_refused(
            etcd.kv()
                .txn((0..500).fold(puts(1, 1), |inner, _| nest(inner)))
                .await,
            "recursion limit",
        );
    }
    assert_unharmed(&cluster).await;
}

#[tokio::test]
async fn the_largest_value_and_transaction_pass_through_a_cache() {
    let cluster = Cluster::start(1, 1).await;
    let (etcd, value) = (cluster.caches[0].etcd(), "x".repeat(3 * MIB / 2));
    etcd.put("/registry/big", &value).await;
    assert!(etcd.get("/registry/big").await == Some(value));
    etcd.kv().txn(puts(128, 63 << 10)).await.unwrap();
    assert_eq!(etcd.list("/k/").await.0.len(), 128);
}

#[tokio::test]
async fn oversized_selectors_tokens_and_headers_are_refused() {
    let cluster = Cluster::start(1, 1).await;
    let http = cluster.caches[0].http();
    for (query, cause) in [
        (
            format!("labelSelector=a+in+({}b)", "b,".repeat(25_000)),
            "16384",
        ),
        (
            format!("fieldSelector=metadata.name={}", "n".repeat(50_000)),
            "16384",
        ),
        (format!("labelSelector={}a", "a,".repeat(1280)), "128"),
        (format!("continue={}", "A".repeat(50_000)), "continue"),
        (format!("resourceVersion={}", "9".repeat(200)), "resource"),
    ] {
        for http in [http.clone(), http.clone().http2()] {
            let reply = http.get(&format!("/api/v1/pods?{query}")).await;
            assert!(
                matches!(reply.status, 400 | 422) && reply.text().contains(cause),
                "{:.40}: {:.300}",
                query,
                reply.text()
            );
        }
    }

    // Past the transport's limits, a client library would not even send the request.
    let long_url = format!(
        "GET /api/v1/pods?labelSelector={} HTTP/1.1\r\n\r\n",
        "a".repeat(160 << 10)
    );
    let long_header = format!(
        "GET /api/v1/pods HTTP/1.1\r\npadding: {}\r\n\r\n",
        "a".repeat(1280 << 10)
    );
    let many_headers = format!(
        "GET /api/v1/pods HTTP/1.1\r\n{}\r\n",
        "a: b\r\n".repeat(1000)
    );
    for node in cluster.nodes() {
        for request in [&long_url, &long_header, &many_headers] {
            let answer = patiently("a refusal", exchange(&node.url, request)).await;
            assert!(
                answer.starts_with("HTTP/1.1 431") || answer.starts_with("HTTP/1.1 414"),
                "{answer:?}"
            );
        }
    }
    assert_unharmed(&cluster).await;
}

/// Sends all of `request` before reading, as simple clients do, and reads until the server closes.
async fn exchange(url: &str, request: &str) -> String {
    let mut io = Security::default().connect(url).await.unwrap();
    io.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    io.read_to_string(&mut answer).await.unwrap();
    answer
}

#[tokio::test]
async fn a_value_nested_too_deeply_fails_only_the_answers_that_hold_it() {
    let cluster = Cluster::start(1, 1).await;
    let deep = format!(r#"{{"spec":{}{}}}"#, "[".repeat(10_000), "]".repeat(10_000));
    cluster.stores[0].etcd().put(&pod_key("deep"), deep).await;
    cluster.stores[0].etcd().put_pod("web", "n1").await;
    let http = cluster.caches[0].http();
    let reply = http.get("/api/v1/namespaces/default/pods/deep").await;
    assert!(
        reply.status == 500 && reply.text().contains(&pod_key("deep")),
        "{reply:?}"
    );
    assert_eq!(
        http.names("/api/v1/pods?fieldSelector=spec.nodeName=n1")
            .await,
        ["web"]
    );
}

#[tokio::test]
async fn watches_over_the_limit_get_spread_out_hints_and_the_others_go_on() {
    let cluster = Cluster::builder()
        .cache_args(&["--max-watches=50"])
        .start()
        .await;
    let http = cluster.caches[0].http();
    let responses =
        join_all((0..500).map(|_| http.try_send("GET", "/api/v1/pods?watch=true"))).await;
    let (held, refused): (Vec<_>, Vec<_>) = responses
        .into_iter()
        .map(Result::unwrap)
        .partition(|response| response.status() == 200);
    assert_eq!(held.len(), 50);
    assert!(refused.iter().all(|response| response.status() == 429));
    let hints: BTreeSet<_> = refused
        .iter()
        .map(|response| &response.headers()["retry-after"])
        .collect();
    assert!(hints.len() > 1, "{hints:?}");
    assert_unharmed(&cluster).await;
    let mut held: Vec<_> = held
        .into_iter()
        .map(|response| Events::from(response.into_body()))
        .collect();
    for watch in &mut held {
        assert_eq!(name_of(&watch.next_change().await["object"]), "last");
    }
    held.pop();
    until("room for another", async || {
        let response = http.try_send("GET", "/api/v1/pods?watch=true").await;
        response.unwrap().status() == 200
    })
    .await;
}

#[tokio::test]
async fn watches_over_the_limit_of_one_stream_are_cancelled_with_the_reason() {
    let cluster = Cluster::start(1, 1).await;
    let mut watch = cluster.caches[0].etcd().try_watch_stream().await.unwrap();
    let mut accepted = 0;
    for batch in 0..100 {
        for index in 0..10_000 {
            watch.create(WatchCreateRequest {
                key: format!("/registry/{batch}/{index}").into(),
                ..Default::default()
            });
        }
        for _ in 0..10_000 {
            let response = watch.next().await;
            assert!(
                !response.canceled || response.cancel_reason.contains("100000 watches"),
                "{response:?}"
            );
            accepted += usize::from(!response.canceled);
        }
    }
    assert_eq!(accepted, 100_000);
    assert_unharmed(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_over_the_limit_of_one_connection_wait_in_the_client() {
    let cluster = Cluster::start(1, 1).await;
    let cache = &cluster.caches[0];
    let channel = Etcd::new(&Security::default(), &cache.url).channel;
    let watch = |_| {
        let request =
            http::Request::get("/api/v1/services?watch=true").body(tonic::body::Body::empty());
        tokio::spawn(channel.clone().oneshot(request.unwrap()))
    };
    let _requests: Vec<_> = (0..100_000).map(watch).collect();
    let watchers = async || cache.metric("tidemark_cache_watchers").await;
    until("the connection to fill", async || {
        watchers().await >= 10_000.0
    })
    .await;
    assert_unharmed(&cluster).await;
    assert_eq!(watchers().await, 10_000.0);
}

/// Loads `count` pods that hold next to nothing, every ninth of them on the node `n1`.
async fn load_tiny_pods(store: &Etcd, count: usize) {
    let entry = |number: usize| {
        let value = match number % 9 {
            0 => r#"{"spec":{"nodeName":"n1"}}"#,
            _ => "{}",
        };
        (pod_key(&number.to_string()), value.to_owned())
    };
    stream::iter((0..count).step_by(100))
        .for_each_concurrent(16, async |start| {
            store.put_all((start..start + 100).map(entry)).await;
        })
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_that_wait_their_turn_hold_no_copy_of_their_keys() {
    let cluster = Cluster::start(1, 1).await;
    let cache = &cluster.caches[0];
    load_tiny_pods(&cluster.stores[0].etcd(), 180_000).await;
    cache.ready().await;
    let before = cache.peak_memory_bytes();
    let channel = Etcd::new(&Security::default(), &cache.url).channel;
    // Nobody reads the answers. A copy of each one's 20,000 keys would come to 3.2 GB.
    let list = |_| {
        let request = http::Request::get("/api/v1/pods?fieldSelector=spec.nodeName=n1")
            .body(tonic::body::Body::empty());
        tokio::spawn(channel.clone().oneshot(request.unwrap()))
    };
    let outcomes = patiently("the answers", join_all((0..10_000).map(list))).await;
    let is_served = |outcome: &Result<http::Response<_>, _>| {
        outcome.as_ref().is_ok_and(|answer| answer.status() == 200)
    };
    assert!(outcomes.iter().flatten().any(is_served));
    let growth = cache.peak_memory_bytes() - before;
    assert!(growth < 2 * MEMORY_CAP, "it grew by {growth} bytes");
}

#[tokio::test]
async fn a_write_that_reads_too_many_keys_is_refused() {
    let cluster = Cluster::start(1, 0).await;
    let etcd = cluster.stores[0].etcd();
    load_tiny_pods(&etcd, 180_000).await;
    let revision = etcd.revision().await;
    let everything = RequestOp {
        request: Some(Request::RequestRange(RangeRequest {
            key: "/registry/".into(),
            range_end: prefix_end("/registry/"),
            ..Default::default()
        })),
    };
    let mut request = puts(1, 1);
    request.success.resize(128, everything);
    assert_refused(etcd.kv().txn(request).await, "request is too large");
    assert_eq!(etcd.revision().await, revision);
    assert_within_memory(&cluster);
}

#[tokio::test]
async fn a_write_passes_through_eight_caches_and_no_more() {
    let mut cluster = Cluster::start(1, 1).await;
    for level in 1..9 {
        let upstream = cluster.caches[level - 1].etcd_url.clone();
        cluster.add_cache(&upstream, &[]).start();
    }
    cluster.ready().await;
    let refusal = cluster.caches[8].etcd().try_put("/a", "1").await;
    assert_eq!(refusal.unwrap_err().code(), Code::FailedPrecondition);
    assert_eq!(cluster.caches[7].etcd().put("/a", "1").await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_reads_over_the_limit_are_refused_and_small_ones_go_on() {
    let cluster = Cluster::start(1, 0).await;
    let store = &cluster.stores[0];
    for index in 0..32 {
        store.etcd().put(&format!("/k/{index}"), vec![0; MIB]).await;
    }
    // Nobody reads the answers, so each keeps its place.
    let etcd = store.etcd();
    let everything = RangeRequest {
        key: "/k/".into(),
        range_end: prefix_end("/k/"),
        ..Default::default()
    };
    let reads = join_all((0..640).map(async |_| etcd.kv().range_stream(everything.clone()).await));
    let outcomes = patiently("the refusals", reads).await;
    let refusals: Vec<_> = outcomes
        .iter()
        .filter_map(|outcome| outcome.as_ref().err())
        .collect();
    assert!(
        refusals.len() >= 640 - 64,
        "{} were refused",
        refusals.len()
    );
    assert!(
        refusals
            .iter()
            .all(|status| status.message().contains("too many requests")),
        "{refusals:?}"
    );
    assert_eq!(store.etcd().get("/small").await, None);
    assert_eq!(store.etcd().list("/k/").await.0.len(), 32);
    assert_within_memory(&cluster);
}

#[tokio::test]
async fn writes_over_the_quota_are_refused_until_something_is_deleted() {
    let cluster = Cluster::builder()
        .store_args(&["--quota-bytes=10MiB"])
        .start()
        .await;
    let (etcd, value) = (cluster.stores[0].etcd(), vec![0; MIB]);
    let outcomes =
        join_all((0..100).map(async |index| etcd.try_put(&format!("/k/{index}"), &value).await))
            .await;
    let refusals: Vec<_> = outcomes
        .iter()
        .filter_map(|outcome| outcome.as_ref().err())
        .collect();
    assert!(
        refusals
            .iter()
            .all(|status| status.code() == Code::ResourceExhausted),
        "{refusals:?}"
    );
    let (stored, _) = etcd.list("/k/").await;
    assert_eq!(stored.len(), 100 - refusals.len());
    assert!(stored.len() <= 11, "{} values were stored", stored.len());
    etcd.kv()
        .delete_range(DeleteRangeRequest {
            key: "/k/".into(),
            range_end: prefix_end("/k/"),
            prev_kv: false,
        })
        .await
        .unwrap();
    etcd.put("/k/again", &value).await;
}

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
    let cluster = Cluster::builder().tls().build();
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
