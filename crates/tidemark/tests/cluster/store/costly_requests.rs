//! No request takes time or memory that no limit counts.

use futures::stream;
use http_body_util::StreamBody;
use hyper::body::Frame;
use tidemark_kv::Error;
use tidemark_net::pki::Subject;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget};
use tidemark_proto::etcdserverpb::request_op::Request;
use tower::ServiceExt;

use super::*;

fn operations(request: Request, count: usize) -> Vec<pb::RequestOp> {
    let request = Some(request);
    vec![pb::RequestOp { request }; count]
}

fn nested(inner: pb::TxnRequest, count: usize) -> pb::TxnRequest {
    pb::TxnRequest {
        success: operations(Request::RequestTxn(inner), count),
        ..Default::default()
    }
}

async fn assert_too_large(etcd: &Etcd, request: pb::TxnRequest) {
    let refusal = etcd.kv().txn(request).await.map(drop).unwrap_err();
    assert!(Error::RequestTooLarge.is(&refusal), "{refusal}");
}

#[tokio::test]
async fn compares_of_values_count_by_their_bytes() {
    let cluster = stores(1, &[]).await;
    let etcd = cluster.stores[0].etcd();
    etcd.put("/large", vec![b'a'; 3 << 20]).await;
    for range_end in ["", "/m"] {
        let compare = pb::Compare {
            key: "/large".into(),
            range_end: range_end.into(),
            target: CompareTarget::Value.into(),
            result: CompareResult::NotEqual.into(),
            ..Default::default()
        };
        let comparing = |count| pb::TxnRequest {
            compare: vec![compare.clone(); count],
            ..Default::default()
        };
        etcd.kv().txn(comparing(128)).await.unwrap();
        let mut request = nested(comparing(60), 3);
        assert_too_large(&etcd, request.clone()).await;
        let put = pb::PutRequest {
            key: "/k".into(),
            ..Default::default()
        };
        (request.success).extend(operations(Request::RequestPut(put), 1));
        assert_too_large(&etcd, request).await;
    }
}

#[tokio::test]
async fn a_filtered_read_counts_every_key_that_it_visits_on_a_member_and_a_cache() {
    let cluster = Cluster::start(1, 1).await;
    for batch in 0..10 {
        let pairs = (0..100).map(|key| (format!("/registry/x/{batch}-{key}"), String::new()));
        cluster.stores[0].etcd().put_all(pairs).await;
    }
    let range = pb::RangeRequest {
        key: "/registry/x/".into(),
        range_end: prefix_end("/registry/x/"),
        min_mod_revision: 1,
        limit: 1,
        ..Default::default()
    };
    let inner = pb::TxnRequest {
        success: operations(Request::RequestRange(range), 63),
        ..Default::default()
    };
    for node in cluster.nodes() {
        let etcd = node.etcd();
        etcd.kv().txn(nested(inner.clone(), 3)).await.unwrap();
        assert_too_large(&etcd, nested(inner.clone(), 63)).await;
    }
}

#[tokio::test]
async fn a_caller_without_the_role_is_refused_before_its_request_is_read() {
    let cluster = Cluster::builder().stores(1).caches(0).tls().start().await;
    let node = cluster.credentials(&Subject::node("n1"));
    let channel = Etcd::new(&node, &cluster.stores[0].url).channel;
    for path in [
        "/tidemark.consensus.v1.Peer/Describe",
        "/tidemark.v1.Operator/Overrule",
    ] {
        let never = stream::pending::<Result<Frame<bytes::Bytes>, tonic::Status>>();
        let request = http::Request::post(path)
            .header("content-type", "application/grpc")
            .body(tonic::body::Body::new(StreamBody::new(never)));
        let response = patiently("a refusal", channel.clone().oneshot(request.unwrap())).await;
        let status = tonic::Status::from_header_map(response.unwrap().headers());
        assert_eq!(status.unwrap().code(), tonic::Code::PermissionDenied);
    }
}

#[tokio::test]
async fn ranges_in_the_past_pay_for_later_events_only_if_they_overlap() {
    let cluster = stores(1, &[]).await;
    let etcd = cluster.stores[0].etcd();
    let revision = etcd.put("/0/a", "").await;
    for _ in 0..140 {
        let pairs = (0..128).map(|key| (format!("/other/{key}"), String::new()));
        etcd.put_all(pairs).await;
    }
    let reading = |prefixes: usize| {
        let reads = (0..128).map(|index| {
            let prefix = format!("/{}/", index % prefixes);
            Request::RequestRange(pb::RangeRequest {
                range_end: prefix_end(&prefix),
                key: prefix.into(),
                revision,
                ..Default::default()
            })
        });
        pb::TxnRequest {
            success: reads.flat_map(|read| operations(read, 1)).collect(),
            ..Default::default()
        }
    };
    etcd.kv().txn(reading(128)).await.unwrap();
    assert_too_large(&etcd, reading(1)).await;
}

#[tokio::test]
async fn a_raised_limit_allows_many_small_compares_and_many_revisions_that_lie_close() {
    let cluster = stores(1, &["--max-txn-ops=1000"]).await;
    let etcd = cluster.stores[0].etcd();
    let mut reads = Vec::new();
    for number in 0..150 {
        let read = Request::RequestRange(pb::RangeRequest {
            key: "/counter".into(),
            revision: etcd.put("/counter", number.to_string()).await,
            ..Default::default()
        });
        reads.extend(operations(read, 1));
    }
    for _ in 0..10 {
        let pairs = (0..200).map(|key| (format!("/key/{key}/a"), "v".to_owned()));
        etcd.put_all(pairs).await;
    }
    let comparing = |prefixes: usize| {
        Vec::from_iter((0..200).map(|index| {
            let prefix = format!("/key/{}/", index % prefixes);
            pb::Compare {
                range_end: prefix_end(&prefix),
                key: prefix.into(),
                target: CompareTarget::Value.into(),
                result: CompareResult::NotEqual.into(),
                ..Default::default()
            }
        }))
    };
    let put = Request::RequestPut(pb::PutRequest {
        key: "/counter".into(),
        ..Default::default()
    });
    for writes in [0, 1] {
        let mut request = pb::TxnRequest {
            compare: comparing(200),
            success: [operations(put.clone(), writes), reads.clone()].concat(),
            ..Default::default()
        };
        let answer = etcd.kv().txn(request.clone()).await.unwrap().into_inner();
        let values = answer.responses[writes..]
            .iter()
            .map(|it| match &it.response {
                Some(pb::response_op::Response::ResponseRange(range)) => range.kvs[0].value.clone(),
                other => panic!("{other:?}"),
            });
        assert!(values.eq((0..150).map(|number| number.to_string())));
        request.compare = comparing(1);
        assert_too_large(&etcd, request).await;
    }
}
