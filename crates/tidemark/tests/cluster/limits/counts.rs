//! Too many watches, streams and reads at once.

use std::collections::BTreeSet;

use futures::future::join_all;
use tidemark_net::Security;
use tidemark_proto::etcdserverpb::*;
use tower::ServiceExt;

use super::{MEMORY_CAP, MIB, assert_unharmed, assert_within_memory, load_tiny_pods};
use crate::harness::*;

#[tokio::test]
async fn watches_over_the_limit_get_spread_out_hints_and_the_others_go_on() {
    let cluster = Cluster::builder()
        .counting_from_one()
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
    let cluster = Cluster::builder().counting_from_one().start().await;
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
    let cluster = Cluster::builder().counting_from_one().start().await;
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

#[tokio::test(flavor = "multi_thread")]
async fn lists_that_wait_their_turn_hold_no_copy_of_their_keys() {
    crate::harness::wait_for_free_cores();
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
    let distinct = BTreeSet::from_iter(outcomes.iter().flatten().map(|outcome| match outcome {
        Ok(answer) => answer.status().to_string(),
        Err(why) => format!("{why:?}"),
    }));
    assert!(distinct.contains("200 OK"), "{distinct:?}");
    let growth = cache.peak_memory_bytes() - before;
    assert!(growth < 2 * MEMORY_CAP, "it grew by {growth} bytes");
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
    let reads = join_all((0..640).map(async |_| {
        // Called as a stream, so that it returns before the answer is read.
        let mut client = tonic::client::Grpc::new(etcd.channel.clone());
        client.ready().await.unwrap();
        let (request, path) = (
            tonic::Request::new(everything.clone()),
            "/etcdserverpb.KV/Range",
        );
        let codec = tonic_prost::ProstCodec::<_, ()>::default();
        client
            .server_streaming(request, path.parse().unwrap(), codec)
            .await
    }));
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
