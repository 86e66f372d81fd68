//! Calls whose answer grows with the store must not take its memory.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::LeaseLeasesRequest;

use crate::harness::{Cluster, Node, patiently};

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
        for status in refusals {
            assert!(Error::TooManyRequests.is(status), "{}: {status}", node.name);
        }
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
