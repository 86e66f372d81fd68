//! Calls whose work or answer grows with the store must not take its serving threads or its memory.

use std::fs;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::{HashKvRequest, LeaseLeasesRequest};

use crate::harness::{Cluster, Node, patiently};

/// The clock ticks that the threads with this name have run for. Unlike a latency, it does not
/// depend on what else the machine is doing.
fn cpu_ticks(node: &Node, thread_name: &str) -> u64 {
    const USER_TIME_FIELD: usize = 11;
    let threads = fs::read_dir(format!("/proc/{}/task", node.pid())).unwrap();
    let ticks = |thread: fs::DirEntry| {
        let stat = fs::read_to_string(thread.path().join("stat")).ok()?;
        let (_, fields) = stat.split_once(&format!("({thread_name}) "))?;
        fields.split(' ').nth(USER_TIME_FIELD)?.parse::<u64>().ok()
    };
    threads.flatten().filter_map(ticks).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn hashing_and_rewinding_for_it_leave_the_serving_threads_free() {
    let cluster = Cluster::start(1, 0).await;
    let (store, mut revisions) = (&cluster.stores[0], Vec::new());
    let etcd = store.etcd();
    // With this few keys, undoing the later events takes about as long as hashing.
    for round in 0..200 {
        let pair = |index| {
            (
                format!("/k/{:05}", (round * 128 + index) % 8000),
                "x".repeat(500),
            )
        };
        revisions.push(etcd.put_all((0..128).map(pair)).await);
    }
    let spent = || {
        [
            cpu_ticks(store, "tokio-rt-worker"),
            cpu_ticks(store, "bulk"),
        ]
    };
    let before = spent();
    let since = |kind: usize| spent()[kind] - before[kind];
    for &revision in revisions[64..].iter().cycle() {
        let hashed = patiently(
            "a hash",
            etcd.maintenance().hash_kv(HashKvRequest { revision }),
        )
        .await;
        assert_eq!(hashed.unwrap().get_ref().hash_revision, revision);
        if since(0) + since(1) >= 200 {
            break;
        }
    }
    assert!(
        since(0) < 30,
        "serving threads took {} of 200 ticks",
        since(0)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_lists_of_leases_take_bounded_memory() {
    const LEASES: usize = 30_000;
    const CALLS: usize = 4000;
    let cluster = Cluster::start(1, 1).await;
    let etcd = cluster.stores[0].etcd();
    let grants = futures::stream::iter(0..LEASES).map(|_| etcd.grant(3600));
    grants.buffer_unordered(500).count().await;
    let flood = async |node: &Node| {
        let (greedy, before) = (node.etcd(), node.peak_memory_bytes());
        // Called as a stream, so that it returns before the answer is read.
        let list = async |_| {
            let mut client = tonic::client::Grpc::new(greedy.channel.clone());
            client.ready().await.unwrap();
            let path = "/etcdserverpb.Lease/LeaseLeases".parse().unwrap();
            let codec = tonic_prost::ProstCodec::<(), ()>::default();
            client
                .server_streaming(tonic::Request::new(()), path, codec)
                .await
        };
        // The few that hold a slot wait for memory for as long as nobody reads.
        let mut calls: FuturesUnordered<_> = (0..CALLS).map(list).collect();
        let outcomes: Vec<_> =
            patiently("the refusals", calls.by_ref().take(CALLS - 16).collect()).await;
        let refusals: Vec<_> = outcomes
            .iter()
            .filter_map(|outcome| outcome.as_ref().err())
            .collect();
        assert!(
            refusals.len() > CALLS / 2,
            "{} were refused",
            refusals.len()
        );
        assert!(
            refusals
                .iter()
                .all(|status| Error::TooManyRequests.is(status))
        );
        // Holding every list would take 960 MB.
        let growth = node.peak_memory_bytes() - before;
        assert!(growth < 400 << 20, "{} grew by {growth}", node.name);
        let listed = node
            .etcd()
            .lease()
            .lease_leases(LeaseLeasesRequest {})
            .await;
        assert_eq!(listed.unwrap().get_ref().leases.len(), LEASES);
    };
    tokio::join!(flood(&cluster.stores[0]), flood(&cluster.caches[0]));
}
