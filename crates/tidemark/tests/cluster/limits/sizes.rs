//! Requests and data that are too large.

use bytes::Bytes;
use futures::future::join_all;
use tidemark_net::Security;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tonic::{Code, Status};

use super::{MIB, assert_unharmed, assert_within_memory, load_tiny_pods};
use crate::harness::*;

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
async fn an_operator_can_raise_the_size_of_a_transaction() {
    let raised = ["--max-txn-ops=5000"];
    let cluster = Cluster::builder().store_args(&raised).cache_args(&raised);
    let cluster = cluster.start().await;
    for node in cluster.nodes() {
        let etcd = node.etcd();
        assert!(etcd.kv().txn(puts(5000, 1)).await.is_ok());
        assert_refused(etcd.kv().txn(puts(5001, 1)).await, "too many operations");
        assert_eq!(etcd.list("/k/").await.0.len(), 5000);
    }
}

#[tokio::test]
async fn oversized_values_keys_and_transactions_are_refused() {
    let cluster = Cluster::builder().counting_from_one().start().await;
    for node in cluster.nodes() {
        let etcd = node.etcd();
        for bytes in [3 * MIB + 1, 15 * MIB] {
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
    let (etcd, value) = (cluster.caches[0].etcd(), "x".repeat(3 * MIB));
    etcd.put("/registry/big", &value).await;
    assert!(etcd.get("/registry/big").await == Some(value));
    etcd.kv().txn(puts(128, 63 << 10)).await.unwrap();
    assert_eq!(etcd.list("/k/").await.0.len(), 128);
}

#[tokio::test]
async fn oversized_selectors_tokens_and_headers_are_refused() {
    let cluster = Cluster::builder().counting_from_one().start().await;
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
    let deep =
        unreadable_pod("default", "deep").replace("[]", &("[".repeat(9000) + &"]".repeat(9000)));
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
    let mut cluster = Cluster::builder().counting_from_one().start().await;
    for level in 1..9 {
        let upstream = cluster.caches[level - 1].etcd_url.clone();
        cluster.add_cache(&upstream, &[]).start();
    }
    cluster.ready().await;
    let refusal = cluster.caches[8].etcd().try_put("/a", "1").await;
    assert_eq!(refusal.unwrap_err().code(), Code::FailedPrecondition);
    assert_eq!(cluster.caches[7].etcd().put("/a", "1").await, 2);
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
