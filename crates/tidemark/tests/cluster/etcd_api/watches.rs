//! No watch loses, repeats or reorders an event.

use std::collections::BTreeMap;

use tidemark_proto::etcdserverpb::watch_create_request::FilterType;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::*;
use tidemark_proto::mvccpb::event::EventType;

use super::{bytes, chain, revisions, rewrite, watch_of};
use crate::harness::{Cluster, Etcd, Link, Watch, until};

/// etcd-io/etcd#17529.
#[tokio::test(flavor = "multi_thread")]
async fn watches_on_a_congested_stream_get_everything_or_an_unbroken_run_and_too_old() {
    const WATCHES: usize = 500;
    let cluster = Cluster::builder()
        .cache_args(&["--window-bytes", "1MB"])
        .start()
        .await;
    let store = cluster.stores[0].etcd();
    let mut streams = Vec::new();
    for node in cluster.nodes() {
        let mut stream = node.etcd().try_watch_stream().await.unwrap();
        (0..WATCHES).for_each(|_| stream.create(watch_of("/registry/p/", 0)));
        for id in 0..WATCHES {
            assert_eq!(stream.next().await.watch_id, id as i64);
        }
        streams.push(stream);
    }
    let written = rewrite(&store, "/registry/p/a", "x", 20_000).await;
    let last = *written.last().unwrap();
    cluster.caches[0].reached(last).await;
    store.compact(last).await;

    let read_all = async |mut stream: Watch| {
        let mut received = BTreeMap::<i64, usize>::new();
        let mut finished = 0;
        while finished < WATCHES {
            let response = stream.next().await;
            let received = received.entry(response.watch_id).or_default();
            let run = revisions(&response.events);
            assert_eq!(run, written[*received..][..run.len()]);
            *received += run.len();
            assert!(!response.canceled || response.compact_revision > written[*received]);
            finished += usize::from(response.canceled || *received == written.len());
        }
    };
    futures::future::join_all(streams.into_iter().map(read_all)).await;
}

/// etcd-io/etcd#15271.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_was_cut_off_continues_exactly_or_says_too_old() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let follower = cluster.stores_except(leader)[0];
    let mut watch = follower.etcd().watch("/a", 0).await;
    let before = rewrite(&leader.etcd(), "/a", "x", 10).await;
    assert_eq!(revisions(&watch.events(10).await), before);

    cluster.isolate(follower, Link::Cut);
    let mut written = rewrite(&leader.etcd(), "/a", &"x".repeat(100_000), 1500).await;
    cluster.heal();
    written.push(leader.etcd().put_eventually("/a", "last").await);
    let mut expected = &written[..];
    while !expected.is_empty() {
        let response = watch.next().await;
        if response.canceled {
            assert!(response.compact_revision > expected[0]);
            return;
        }
        expected = expected
            .strip_prefix(&revisions(&response.events)[..])
            .expect("the next events");
    }
}

/// kubernetes/kubernetes#110210.
#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_lease_arrives_as_one_response() {
    let cluster = chain(Cluster::builder()).await;
    for node in cluster.nodes() {
        let etcd = node.etcd();
        let lease = etcd.grant(600).await;
        // Together far more than a watch's usual batch.
        for key in ["/registry/l/c", "/registry/l/a", "/registry/l/b"] {
            let value = vec![0; 1 << 20].into();
            etcd.kv()
                .put(PutRequest {
                    key: bytes(key),
                    value,
                    lease,
                    ..Default::default()
                })
                .await
                .unwrap();
        }
        let mut whole = etcd.try_watch_stream().await.unwrap();
        let mut fragmented = etcd.try_watch_stream().await.unwrap();
        let request = WatchCreateRequest {
            prev_kv: true,
            ..watch_of("/registry/l/", 0)
        };
        whole.create(request.clone());
        fragmented.create(WatchCreateRequest {
            fragment: true,
            ..request
        });
        assert!(whole.next().await.created && fragmented.next().await.created);

        let revoked = etcd
            .lease()
            .lease_revoke(LeaseRevokeRequest { id: lease })
            .await
            .unwrap();
        let events = whole.next().await.events;
        assert_eq!(
            revisions(&events),
            [revoked.get_ref().header.unwrap().revision; 3]
        );
        for (index, event) in events.into_iter().enumerate() {
            assert_eq!(event.r#type(), EventType::Delete);
            assert_eq!(event.prev_kv.as_ref().unwrap().lease, lease);
            let piece = fragmented.next().await;
            assert!(piece.events == [event]);
            assert_eq!(piece.fragment, index < 2);
        }
    }
}

/// etcd-io/etcd#18089.
#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_at_the_compaction_revision_survives() {
    let cluster = chain(Cluster::builder()).await;
    let etcd = cluster.caches[1].etcd();
    etcd.put("/registry/a", "1").await;
    let deleted = etcd.delete("/registry/a").await;
    etcd.put("/registry/b", "1").await;
    cluster.caches[1].reached(deleted - 1).await;
    etcd.compact(deleted).await;

    let check = async |etcd: Etcd| {
        let events = etcd.watch("/registry/", deleted).await.events(2).await;
        assert_eq!(revisions(&events), [deleted, deleted + 1]);
        assert_eq!(events[0].r#type(), EventType::Delete);
        let refused = etcd.watch("/registry/", deleted - 1).await.next().await;
        assert!(refused.canceled && refused.events.is_empty());
        assert_eq!(refused.compact_revision, deleted);
    };
    for node in cluster.nodes() {
        check(node.etcd()).await;
    }
    cluster.stores[0].restart().await;
    check(cluster.stores[0].etcd()).await;
}

/// etcd-io/etcd#16839.
#[tokio::test(flavor = "multi_thread")]
async fn stalled_watchers_cost_little_memory_and_are_dropped() {
    const STALLED: usize = 1000;
    const WRITES: usize = 2000;
    let cluster = Cluster::start(1, 1).await;
    let mut stalled = Vec::new();
    let mut healthy = Vec::new();
    for node in cluster.nodes() {
        let connection = node.etcd();
        for _ in 0..STALLED {
            stalled.push(connection.watch("/registry/big", 0).await);
        }
        let mut watch = node.etcd().watch("/registry/big", 0).await;
        healthy.push(tokio::spawn(async move {
            revisions(&watch.events(WRITES).await)
        }));
    }
    let written = rewrite(
        &cluster.stores[0].etcd(),
        "/registry/big",
        &"x".repeat(30_000),
        WRITES,
    )
    .await;
    for watch in healthy {
        assert_eq!(watch.await.unwrap(), written);
    }
    for node in cluster.nodes() {
        until("the stalled watchers to be dropped", async || {
            node.metric("tidemark_etcd_stalled_readers_total").await > 0.0
        })
        .await;
        // A queue for each watcher would hold 60 GB.
        assert!(
            node.peak_memory_bytes() < 1 << 30,
            "{} held {}",
            node.name,
            node.peak_memory_bytes()
        );
    }
    for mut watch in stalled {
        let mut expected = &written[..];
        while let Ok(Some(response)) = watch.try_next().await {
            expected = expected
                .strip_prefix(&revisions(&response.events)[..])
                .expect("no gap");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ids_filters_and_refusals_are_per_watch() {
    let cluster = chain(Cluster::builder()).await;
    for (node, prefix) in cluster
        .nodes()
        .flat_map(|node| [(node, "/registry/w/"), (node, "/outside/")])
    {
        let etcd = node.etcd();
        let mut stream = etcd.try_watch_stream().await.unwrap();
        let filtered = |watch_id, filter: i32| WatchCreateRequest {
            watch_id,
            filters: vec![filter],
            ..watch_of(prefix, 0)
        };
        let requests = [
            (filtered(1, FilterType::Noput.into()), 1, ""),
            (filtered(0, FilterType::Nodelete.into()), 0, ""),
            (watch_of(prefix, 0), 2, ""),
            (filtered(1, 0), -1, "duplicate watch ID"),
            (filtered(0, 9), -1, "unknown watch filter"),
            (watch_of(prefix, -5), -1, "compacted"),
            (
                WatchCreateRequest {
                    range_end: bytes("/"),
                    ..watch_of(prefix, 0)
                },
                -1,
                "range is empty",
            ),
        ];
        requests
            .iter()
            .for_each(|(request, ..)| stream.create(request.clone()));
        for (_, id, reason) in requests {
            let response = stream.next().await;
            assert_eq!(
                (response.created, response.watch_id, response.canceled),
                (true, id, id == -1)
            );
            assert!(response.cancel_reason.contains(reason), "{response:?}");
        }
        for watch_id in [77, 2] {
            stream.send(RequestUnion::CancelRequest(WatchCancelRequest { watch_id }));
        }
        let response = stream.next().await;
        assert_eq!((response.canceled, response.watch_id), (true, 2));

        let put = etcd.put(&format!("{prefix}a"), "1").await;
        let response = stream.next().await;
        assert_eq!(
            (response.watch_id, revisions(&response.events)),
            (0, vec![put])
        );
        let deleted = etcd.delete(&format!("{prefix}a")).await;
        let response = stream.next().await;
        assert_eq!(
            (response.watch_id, revisions(&response.events)),
            (1, vec![deleted])
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_batch_is_compressed_for_a_cache_and_not_for_a_client_that_did_not_ask() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let value = "tidemark ".repeat(1000);
    let pairs = (0..50).map(|key| (format!("/registry/{key}"), value.clone()));
    let revision = store.etcd().put_all(pairs).await;
    let (held, _) = cache.etcd().list("/registry/").await;
    assert_eq!(held, store.etcd().list("/registry/").await.0);
    let sent = async || {
        let name = "tidemark_etcd_sent_bytes_total{method=\"Watch\"}";
        store.metric(name).await as usize
    };
    assert!(sent().await < 50 * value.len() / 10);
    let mut plain = store.etcd().watch("/registry/", revision).await;
    assert_eq!(plain.events(50).await.len(), 50);
    assert!(sent().await > 50 * value.len());
}
