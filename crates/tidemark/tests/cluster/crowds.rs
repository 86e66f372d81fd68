//! Ten times more waiting than a node has room for: a refusal, in bounded memory, losing nothing.

use std::sync::Arc;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt, TryStreamExt};
use http_body_util::{BodyExt, Full};
use tidemark_net::Security;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::mvccpb::KeyValue;
use tokio_util::task::AbortOnDropHandle;
use tonic::body::Body;
use tonic::{Code, Status};
use tonic_prost::prost::Message;
use tower::ServiceExt;

use crate::harness::*;
use crate::limits::assert_within_memory;

const MIB: usize = 1 << 20;
/// With answers of a mebibyte, ten times the memory for responses.
const CALLS: usize = 2560;

#[tokio::test(flavor = "multi_thread")]
async fn reads_over_the_limit_of_a_filling_cache_are_refused_at_once_and_the_others_served() {
    let cluster = Cluster::builder()
        .cache_args(&["--max-waiting-reads", "500"])
        .build();
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    store.start();
    store.etcd().put_eventually("/first", "").await;
    cluster.isolate(cache, Link::Cut);
    cache.start();
    until("the port to open", async || {
        cache.http().try_get("/livez").await.is_ok()
    })
    .await;
    let channel = Etcd::new(&Security::default(), &cache.url).channel;
    let list = async |_| {
        let request = http::Request::get("/api/v1/pods").body(Body::empty());
        let response = channel.clone().oneshot(request.unwrap()).await.unwrap();
        let (head, body) = response.into_parts();
        let body = body.collect().await.unwrap().to_bytes();
        (head, String::from_utf8_lossy(&body).into_owned())
    };
    let mut reads: FuturesUnordered<_> = (0..5000).map(list).collect();
    let mut answers: Vec<_> = patiently("the refusals", reads.by_ref().take(4500).collect()).await;
    assert!(cache.metric("tidemark_cache_waiting_reads").await <= 500.0);
    cluster.heal();
    answers.extend(patiently("the held reads", reads.collect::<Vec<_>>()).await);
    let refused = |why| {
        let refusals = answers.iter().filter(|(_, body)| body.contains(why));
        refusals
            .inspect(|(head, _)| {
                assert!(head.status == 429 && head.headers.contains_key("retry-after"))
            })
            .count()
    };
    let served = answers
        .iter()
        .filter(|(head, _)| head.status == 200)
        .count();
    // A starved machine may take longer than a read is held.
    let expired = refused("still filling") + refused("cannot prove");
    let crowded = refused("--max-waiting-reads");
    assert_eq!(served + expired + crowded, 5000);
    assert!(
        crowded > 0 && (expired > 0 || served == 500),
        "{served} {expired} {crowded}"
    );
    cache.ready().await;
    assert!(cache.http().names("/api/v1/pods").await.is_empty());
    assert_within_memory(&cluster);
}

/// Makes many calls on one connection and reads no answer. Returns the answers that began.
async fn call_and_stall(node: &Node, method: &str, request: impl Message) -> Vec<Body> {
    let message = request.encode_to_vec();
    let framed = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    let (channel, framed) = (node.etcd().channel, Arc::<[u8]>::from(framed));
    let call = async |_| {
        let request = http::Request::post(method)
            .header("content-type", "application/grpc")
            // Only a server's write is refused in the headers. To see trailers, it would have to read.
            .header(tidemark_net::HOPS, "0")
            .body(Body::new(Full::new(bytes::Bytes::from_owner(
                framed.clone(),
            ))));
        let response = channel.clone().oneshot(request.unwrap()).await.unwrap();
        match Status::from_header_map(response.headers()) {
            Some(refusal) => Err(refusal),
            None => Ok(response.into_body()),
        }
    };
    let mut calls: FuturesUnordered<_> = (0..CALLS).map(call).collect();
    let mut begun = Vec::new();
    // The rest may wait for their memory for as long as the connection lasts.
    for _ in 0..CALLS / 2 {
        loop {
            match patiently("a refusal", calls.next())
                .await
                .expect("too few were refused")
            {
                Ok(body) => begun.push(body),
                Err(refusal) => {
                    assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal}");
                    assert!(refusal.message().contains("too many requests"), "{refusal}");
                    break;
                }
            }
        }
    }
    begun
}

fn get(key: &str) -> RangeRequest {
    RangeRequest {
        key: key.to_owned().into(),
        ..Default::default()
    }
}

fn put_and_read(key: &str, read: RangeRequest) -> TxnRequest {
    let put = Request::RequestPut(PutRequest {
        key: key.to_owned().into(),
        ..Default::default()
    });
    let success = [put, Request::RequestRange(read)].map(|request| RequestOp {
        request: Some(request),
    });
    TxnRequest {
        success: success.into(),
        ..Default::default()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_answers_to_reads_are_bounded_and_other_clients_go_on() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let value = "x".repeat(MIB);
    let targets = [
        (store, "/outside"),
        (cache, "/registry/big"),
        (cache, "/outside"),
    ];
    for (_, key) in targets {
        store.etcd().put(key, &value).await;
    }
    let stall = async |(node, key): (&Node, &str)| {
        let _unread = call_and_stall(node, "/etcdserverpb.KV/Range", get(key)).await;
        assert!(node.etcd().get(key).await.as_ref() == Some(&value));
    };
    join_all(targets.map(stall)).await;
    assert_within_memory(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_answers_to_writes_are_bounded_and_a_refused_write_changes_nothing() {
    let cluster = Cluster::start(1, 1).await;
    let store = cluster.stores[0].etcd();
    store.put("/big", "x".repeat(MIB)).await;
    let stall = async |node: &Node| {
        let txn = put_and_read(&node.name, get("/big"));
        let _unread = call_and_stall(node, "/etcdserverpb.KV/Txn", txn.clone()).await;
        let version = store.try_range(get(&node.name)).await.unwrap().kvs[0].version;
        assert!(version as usize <= CALLS / 2, "{version} were applied");
        assert!(node.etcd().kv().txn(txn).await.unwrap().get_ref().succeeded);
    };
    join_all(cluster.nodes().map(stall)).await;
    assert_within_memory(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_answers_to_writes_hold_no_copy_of_many_packed_values() {
    const VALUES: usize = 512;
    let cluster = Cluster::start(1, 1).await;
    let store = cluster.stores[0].etcd();
    let value = |nth: usize| format!("{nth:08}").repeat(4 << 10);
    for first in (0..VALUES).step_by(64) {
        let pairs = (first..first + 64).map(|nth| (format!("/packed/{nth:03}"), value(nth)));
        store.put_all(pairs).await;
    }
    // Packing takes half a second. If it is late, this test is only the easier to pass.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let all = RangeRequest {
        range_end: "/packed0".into(),
        ..get("/packed/")
    };
    let assert_whole = |kvs: &[KeyValue]| {
        let values = kvs.iter().map(|kv| &kv.value);
        assert!(values.eq(&(0..VALUES).map(value).collect::<Vec<_>>()));
    };
    let client = |node: &Node| node.etcd().kv().max_decoding_message_size(usize::MAX);
    let stall = async |node: &Node| {
        let txn = put_and_read(&node.name, all.clone());
        let _unread = call_and_stall(node, "/etcdserverpb.KV/Txn", txn.clone()).await;
        let answer = client(node).txn(txn).await.unwrap().into_inner();
        let Some(Response::ResponseRange(range)) = &answer.responses[1].response else {
            panic!("a range is answered by a range");
        };
        assert_whole(&range.kvs);
    };
    join_all(cluster.nodes().map(stall)).await;
    let delete = DeleteRangeRequest {
        key: all.key.clone(),
        range_end: all.range_end.clone(),
        prev_kv: true,
    };
    let deleted = client(&cluster.caches[0]).delete_range(delete).await;
    assert_whole(&deleted.unwrap().get_ref().prev_kvs);
    let peaks: Vec<_> = cluster.nodes().map(Node::peak_memory_bytes).collect();
    assert!(
        peaks.iter().all(|&peak| peak < 1024 * MIB as u64),
        "they took {peaks:?} bytes, where one client's waiting answers are 2 GiB"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_lists_of_a_leases_keys_are_bounded() {
    const KEYS: usize = 32;
    let cluster = Cluster::start(1, 1).await;
    let store = cluster.stores[0].etcd();
    let id = store.grant(3600).await;
    for nth in 0..KEYS {
        let put = PutRequest {
            key: format!("{nth:08}").repeat(MIB / KEYS / 8).into(),
            lease: id,
            ..Default::default()
        };
        store.kv().put(put).await.unwrap();
    }
    let request = LeaseTimeToLiveRequest { id, keys: true };
    let stall = async |node: &Node| {
        let _unread = call_and_stall(node, "/etcdserverpb.Lease/LeaseTimeToLive", request).await;
        let answer = node.etcd().lease().lease_time_to_live(request).await;
        assert_eq!(answer.unwrap().get_ref().keys.len(), KEYS);
    };
    join_all(cluster.nodes().map(stall)).await;
    assert_within_memory(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_lists_over_the_limit_of_their_lane_are_refused_and_small_ones_go_on() {
    const QUEUE: usize = 20_000;
    const PODS: usize = 33;
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    for name in (0..PODS).map(|number| format!("p{number}")) {
        let mut pod = pod(&name, &name);
        pod["padding"] = "x".repeat(MIB).into();
        store.put_all([(pod_key(&name), pod.to_string())]).await;
    }
    cache.ready().await;
    let channels = [(); 3].map(|()| Etcd::new(&Security::default(), &cache.url).channel);
    let list = |nth: usize| {
        let request = http::Request::get("/api/v1/pods").body(Body::empty());
        let response = channels[nth % 3].clone().oneshot(request.unwrap());
        AbortOnDropHandle::new(tokio::spawn(async move {
            // A starved cache may lose its proof of freshness, and then sends its clients away.
            let (head, body) = response.await.ok()?.into_parts();
            if head.status == 200 {
                let lengths = body.into_data_stream().map_ok(|chunk| chunk.len());
                let lengths: Vec<_> = lengths.try_collect().await.ok()?;
                assert!(lengths.iter().sum::<usize>() > PODS * MIB);
                return None;
            }
            assert!(head.status == 429 && head.headers.contains_key("retry-after"));
            let body = body.collect().await.ok()?.to_bytes();
            let why = String::from_utf8_lossy(&body);
            why.contains("too many answers of this size").then_some(())
        }))
    };
    let mut answers = futures::stream::iter(0..)
        .map(list)
        .buffer_unordered(QUEUE + 1000);
    let mut refused = 0;
    while refused < 9 * QUEUE {
        let answer = patiently("an answer", answers.next()).await.unwrap();
        refused += usize::from(answer.unwrap().is_some());
    }
    let own = "/api/v1/pods?fieldSelector=spec.nodeName=p1";
    cache.ready().await;
    assert_eq!(cache.http().names(own).await, ["p1"]);
    assert_within_memory(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_copies_of_a_large_object_are_bounded() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let mut large = pod("large", "n1");
    large["padding"] = "x".repeat(MIB).into();
    store.put_all([(pod_key("large"), large.to_string())]).await;
    cache.ready().await;
    let one = "/api/v1/namespaces/default/pods/large";
    assert_eq!(cache.http().json(one).await["padding"], large["padding"]);
    let channel = Etcd::new(&Security::default(), &cache.url).channel;
    let ask = |path| {
        let request = http::Request::get(path).body(Body::empty());
        channel.clone().oneshot(request.unwrap())
    };
    let paths = [one, "/api/v1/pods"].into_iter().cycle().take(2 * CALLS);
    // The rest are refused, or end with the connection when the lane drops its stalled readers.
    let answers = patiently("the answers", join_all(paths.map(ask))).await;
    assert!(
        answers
            .iter()
            .flatten()
            .any(|answer| answer.status() == 200)
    );
    let peak = cache.peak_memory_bytes();
    assert!(peak < 2048 * MIB as u64, "it took {peak} bytes of 5 GB");
}
