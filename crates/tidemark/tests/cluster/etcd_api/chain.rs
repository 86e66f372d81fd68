//! The promises hold through two levels of caches, and the store sees only the first.

use futures::StreamExt;
use tidemark_etcd::Error;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::*;
use tonic::Code;

use super::{chain, range_of, revisions, rewrite};
use crate::harness::{Cluster, Link, eventually, patiently, revision_of, until};
use crate::store::new_history::{back_up, restore};

#[tokio::test(flavor = "multi_thread")]
async fn the_last_cache_includes_every_acknowledged_write() {
    let cluster = chain(Cluster::builder()).await;
    let (store, last) = (cluster.stores[0].etcd(), &cluster.caches[1]);
    let etcd = last.etcd();
    for round in 0..200 {
        store.put("/registry/a", round.to_string()).await;
        assert_eq!(etcd.get("/registry/a").await, Some(round.to_string()));
        let elsewhere = store.put("/outside", "x").await;
        assert_eq!(
            revision_of(&last.http().get("/api/v1/pods").await.json()),
            elsewhere
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_store_does_no_more_work_for_a_second_level() {
    let cluster = chain(Cluster::builder()).await;
    let store = &cluster.stores[0];
    let first = store.etcd().put("/registry/a", "x").await;
    let scans = async || {
        store
            .metric("tidemark_etcd_requests_total{method=\"Scan\"}")
            .await
    };
    let scans_before = scans().await;
    let ranges = async || {
        let passed_on = "tidemark_etcd_passed_on_total{method=\"Range\"}";
        cluster.caches[0].metric(passed_on).await
    };
    let ranges_before = ranges().await;
    cluster.caches[1].restart().await;
    // At its start a cache reads the other prefixes and the record of 0.5.0, which lie beside its keys.
    let ranges_at_start = ranges().await;
    assert_eq!(ranges_at_start - ranges_before, 2.0);
    let etcd = cluster.caches[1].etcd();
    let mut watches = Vec::new();
    for _ in 0..50 {
        watches.push(etcd.watch("/registry/", first + 1).await);
        assert_eq!(etcd.list("/registry/").await.0.len(), 1);
    }
    assert_eq!(scans().await, scans_before);
    until("one watch on the store", async || {
        store.metric("tidemark_etcd_watches").await == 1.0
    })
    .await;
    assert_eq!(ranges().await, ranges_at_start);
    // Status goes through too, once for each start of the second cache, to check the version.
    for method in ["Probe", "Watch", "Split", "Scan"] {
        let passed_on = format!("tidemark_etcd_passed_on_total{{method=\"{method}\"}}");
        assert_eq!(cluster.caches[0].metric(&passed_on).await, 0.0, "{method}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_cut_from_the_store_vouches_for_nothing_and_then_catches_up() {
    let cluster = chain(Cluster::builder()).await;
    let (store, last) = (cluster.stores[0].etcd(), cluster.caches[1].etcd());
    let old = store.put("/registry/a", "old").await;
    let mut watch = last.watch("/registry/", 0).await;
    let mut request = tonic::Request::new(futures::stream::pending::<WatchRequest>());
    request
        .metadata_mut()
        .insert("hasleader", "true".parse().unwrap());
    let mut needs_leader = WatchClient::new(last.channel.clone())
        .watch(request)
        .await
        .unwrap()
        .into_inner();

    cluster.link(&cluster.caches[0], &cluster.stores[0], Link::Cut);
    let written = rewrite(&store, "/registry/a", "new", 100).await;
    assert_eq!(
        last.try_get("/registry/a").await.unwrap_err().code(),
        Code::Unavailable
    );
    assert_eq!(
        last.try_put("/registry/b", "x").await.unwrap_err().code(),
        Code::Unavailable
    );
    let stale = last
        .try_range(RangeRequest {
            serializable: true,
            ..range_of("/registry/")
        })
        .await
        .unwrap();
    assert_eq!(
        (stale.header.unwrap().revision, &stale.kvs[0].value[..]),
        (old, &b"old"[..])
    );
    let ended = patiently("the stream to end", needs_leader.message())
        .await
        .unwrap_err();
    assert!(Error::NoLeader.is(&ended), "{ended}");

    cluster.heal();
    assert_eq!(revisions(&watch.events(100).await), written);
    let value = eventually("a consistent read", async || {
        last.try_get("/registry/a").await.ok()
    });
    assert_eq!(value.await.as_deref(), Some("new"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_resumes_through_restarted_caches() {
    let cluster = chain(Cluster::builder()).await;
    let store = cluster.stores[0].etcd();
    let written = rewrite(&store, "/registry/a", "x", 100).await;
    cluster.caches.iter().for_each(|cache| cache.kill());
    cluster.caches.iter().for_each(|cache| cache.start());
    cluster.ready().await;
    let last = cluster.caches[1].etcd();
    assert_eq!(
        revisions(&last.watch("/registry/", written[50]).await.events(50).await),
        written[50..]
    );
    let past = last
        .try_range(RangeRequest {
            revision: written[9],
            ..range_of("/registry/")
        })
        .await
        .unwrap();
    assert_eq!(past.kvs[0].version, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn leases_and_status_pass_through() {
    let cluster = chain(Cluster::builder()).await;
    for node in cluster.nodes() {
        let etcd = node.etcd();
        let id = etcd.grant(600).await;
        let renewals =
            futures::stream::iter([id, 12345, id].map(|id| LeaseKeepAliveRequest { id }));
        let answers = etcd
            .lease()
            .lease_keep_alive(renewals)
            .await
            .unwrap()
            .into_inner();
        assert_eq!(
            answers
                .map(|answer| answer.unwrap().ttl)
                .collect::<Vec<_>>()
                .await,
            [600, 0, 600]
        );
        let missing = etcd
            .lease()
            .lease_revoke(LeaseRevokeRequest { id: 12345 })
            .await
            .unwrap_err();
        assert!(Error::LeaseNotFound.is(&missing), "{missing}");
        let status = etcd
            .maintenance()
            .status(StatusRequest {})
            .await
            .unwrap()
            .into_inner();
        assert!(
            status.db_size > 0 && status.version.starts_with("3.7."),
            "{status:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn caches_that_name_each_other_settle_on_the_store() {
    let cluster = Cluster::builder().caches(3).build();
    let (store, (inner, ring)) = (&cluster.stores[0], cluster.caches.split_first().unwrap());
    for (cache, other) in ring.iter().zip(ring.iter().rev()) {
        let mut arguments = cache.arguments.lock();
        let upstream = arguments
            .iter()
            .position(|argument| argument == "--upstream")
            .unwrap()
            + 1;
        arguments[upstream] = format!("{},{}", other.proxied_etcd_url, inner.proxied_etcd_url);
    }
    cluster.nodes().for_each(|node| node.start());
    cluster.ready().await;
    // With the store gone, each has only the other left to try.
    cluster.isolate(store, Link::Cut);
    store.etcd().put("/registry/a", "new").await;
    for cache in &cluster.caches {
        assert!(cache.etcd().try_get("/registry/a").await.is_err());
        assert!(cache.etcd().try_put("/registry/b", "x").await.is_err());
    }
    cluster.heal();
    for cache in &cluster.caches {
        let value = eventually("a consistent read", async || {
            cache.etcd().try_get("/registry/a").await.ok()
        });
        assert_eq!(value.await.as_deref(), Some("new"));
    }
}

/// kubernetes/kubernetes#107457.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_ends_watches_at_every_level() {
    let cluster = chain(Cluster::builder()).await;
    let store = &cluster.stores[0];
    store.etcd().put("/registry/a", "x").await;
    let backup = back_up(&cluster).await;
    let lost = store.etcd().put("/registry/b", "x").await;
    let mut watches = Vec::new();
    for cache in &cluster.caches {
        assert_eq!(cache.etcd().list("/registry/").await.0.len(), 2);
        watches.push(cache.etcd().watch("/registry/", lost + 1).await);
    }

    restore(&cluster, &backup).await;
    store.etcd().put_eventually("/registry/c", "x").await;
    for cache in &cluster.caches {
        let etcd = cache.etcd();
        let listed = eventually("a consistent list", async || {
            etcd.try_range(range_of("/registry/")).await.ok()
        })
        .await;
        assert!(
            listed
                .kvs
                .iter()
                .map(|kv| &kv.key)
                .eq(["/registry/a", "/registry/c"])
        );
        for prefix in ["/registry/", "/outside/"] {
            watches.push(etcd.watch(prefix, lost + 1).await);
        }
    }
    for mut watch in watches {
        let response = watch.next().await;
        assert!(
            response.canceled && response.compact_revision > lost + 1,
            "{response:?}"
        );
    }
    // The lost history never came near this revision, so the watch is meant to wait.
    for cache in &cluster.caches {
        let start = store.etcd().put("/registry/d", "x").await + 2;
        let mut ahead = cache.etcd().watch("/registry/", start).await;
        store.etcd().put("/registry/d", "x").await;
        store.etcd().put("/registry/d", "x").await;
        assert_eq!(super::revisions(&ahead.next().await.events), [start]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_dies_inside_a_passed_on_answer_fails_only_that_call() {
    let cluster = Cluster::start(1, 1).await;
    let store = cluster.stores[0].etcd();
    // More than the windows of both hops hold.
    for key in 0..40 {
        store
            .put(&format!("/outside/{key}"), vec![b'x'; 1 << 20])
            .await;
    }
    let cache = cluster.caches[0].etcd();
    let mut other_call = cache.watch("/registry/", 0).await;
    let mut client = tonic::client::Grpc::new(cache.channel).max_decoding_message_size(usize::MAX);
    client.ready().await.unwrap();
    let path = "/etcdserverpb.KV/Range".parse().unwrap();
    let codec = tonic_prost::ProstCodec::<RangeRequest, RangeResponse>::default();
    let answer = client
        .server_streaming(tonic::Request::new(range_of("/outside/")), path, codec)
        .await;
    let mut answer = answer.unwrap().into_inner();
    cluster.stores[0].kill();
    let error = answer.message().await.map(drop).unwrap_err();
    assert!(
        std::error::Error::source(&error).is_some(),
        "not the transport's error: {error}"
    );
    assert_eq!(error.code(), tonic::Code::Unavailable);
    other_call.create(super::watch_of("/registry/", -1));
    assert!(other_call.next().await.canceled);
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_passed_to_a_frozen_store_end() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let etcd = cache.etcd();
    let mut watch = etcd.watch("/outside/", 0).await;
    store.pause();
    let delete = DeleteRangeRequest {
        key: "/registry/".into(),
        range_end: "/registry0".into(),
        prev_kv: true,
    };
    let mut kv = etcd.kv();
    let (put, watched, read, deleted) = tokio::join!(
        etcd.try_put("/registry/a", ""),
        watch.try_next(),
        etcd.try_range(range_of("/outside/")),
        patiently("a deletion", kv.delete_range(delete)),
    );
    for error in [put.err(), watched.err(), read.err(), deleted.err()] {
        assert_eq!(error.unwrap().code(), Code::Unavailable);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_passed_on_renewal_ends_if_its_member_freezes_before_it_answers() {
    let mut cluster = Cluster::start(2, 0).await;
    let upstream = cluster.stores[0].proxied_etcd_url.clone();
    cluster.add_cache(&upstream, &[]).start();
    cluster.ready().await;
    let (member, etcd) = (&cluster.stores[0], cluster.caches[0].etcd());
    let id = etcd.grant(600).await;
    // Without a majority, the member begins its answer and cannot finish it.
    cluster.stores[1].pause();
    let renewal = futures::stream::iter([LeaseKeepAliveRequest { id }]);
    let answers = etcd.lease().lease_keep_alive(renewal).await;
    until("the member to take the renewal", async || {
        let calls = "tidemark_etcd_requests_total{method=\"LeaseKeepAlive\"}";
        member.metric(calls).await == 1.0
    })
    .await;
    member.pause();
    let answer = patiently("the renewal", answers.unwrap().into_inner().message()).await;
    assert_eq!(answer.unwrap_err().code(), Code::Unavailable);
}
