//! A progress notification is a point from which a client can resume without loss or repeat.

use std::collections::BTreeMap;

use tidemark_proto::etcdserverpb::WatchCreateRequest;

use super::{chain, progress, revisions, rewrite, watch_of};
use crate::harness::{Cluster, Node};

/// etcd-io/etcd#15220.
#[tokio::test(flavor = "multi_thread")]
async fn progress_never_overtakes_events() {
    let cluster = chain(Cluster::builder()).await;
    let written = rewrite(
        &cluster.stores[0].etcd(),
        "/registry/a",
        &"x".repeat(500),
        5000,
    )
    .await;
    for node in cluster.nodes() {
        let mut watch = node.etcd().try_watch_stream().await.unwrap();
        watch.create(watch_of("/registry/a", written[0]));
        let mut received = Vec::new();
        let notified = loop {
            watch.request_progress();
            let response = watch.next().await;
            received.extend(revisions(&response.events));
            if let Some(revision) = progress(&response) {
                break revision;
            }
        };
        assert_eq!(Some(&notified), written.last());
        assert_eq!(received, written);
    }
}

/// etcd-io/etcd#17557.
#[tokio::test(flavor = "multi_thread")]
async fn one_request_is_enough_on_a_quiet_key() {
    let cluster = chain(Cluster::builder()).await;
    for node in cluster.nodes() {
        for (busy, ahead) in [
            ("/registry/busy", 0),
            ("/outside", 0),
            ("/registry/busy", 1),
        ] {
            let revision = cluster.stores[0].etcd().put(busy, "x").await;
            let mut watch = node.etcd().watch("/registry/quiet", revision + ahead).await;
            watch.request_progress();
            let response = watch.next().await;
            assert_eq!(
                (response.watch_id, progress(&response)),
                (-1, Some(revision))
            );
        }
    }
}

/// etcd-io/etcd#20221.
#[tokio::test(flavor = "multi_thread")]
async fn a_watch_from_the_future_hears_nothing_earlier() {
    let cluster = chain(Cluster::builder()).await;
    let store = cluster.stores[0].etcd();
    for node in cluster.nodes() {
        let start = store.revision().await + 50;
        let mut watch = node.etcd().watch("/registry/a", start).await;
        watch.request_progress();
        for _ in 0..60 {
            store.put("/registry/a", "x").await;
        }
        let (mut resume_from, mut answered) = (start, false);
        while resume_from <= start + 10 || !answered {
            let response = watch.next().await;
            for revision in revisions(&response.events) {
                assert_eq!(revision, resume_from);
                resume_from += 1;
            }
            if let Some(revision) = progress(&response) {
                assert_eq!(revision + 1, resume_from);
                answered = true;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn progress_divides_every_watch_of_a_stream_at_one_revision_while_writes_run() {
    let cluster = chain(Cluster::builder()).await;
    let store = cluster.stores[0].etcd();
    let keys = ["/registry/a", "/registry/b", "/outside"];
    for node in cluster.nodes() {
        let mut stream = node.etcd().try_watch_stream().await.unwrap();
        for key in keys {
            stream.create(watch_of(key, 0));
            assert!(stream.next().await.created);
        }
        let writing = futures::future::join_all(keys.map(|key| rewrite(&store, key, "x", 2000)));
        let reading = async {
            let mut received = BTreeMap::<i64, Vec<i64>>::new();
            let mut notifications = Vec::new();
            stream.request_progress();
            loop {
                let response = stream.next().await;
                let Some(revision) = progress(&response) else {
                    received
                        .entry(response.watch_id)
                        .or_default()
                        .extend(revisions(&response.events));
                    continue;
                };
                let events_so_far: usize = received.values().map(Vec::len).sum();
                assert!(
                    received
                        .values()
                        .all(|revisions| revisions.last() <= Some(&revision))
                );
                notifications.push((revision, events_so_far));
                if events_so_far == 6000 {
                    return (received, notifications);
                }
                stream.request_progress();
            }
        };
        let (written, (received, notifications)) = tokio::join!(writing, reading);
        assert!(received.values().eq(&written));
        for (revision, events_before) in notifications {
            assert_eq!(
                written
                    .iter()
                    .flatten()
                    .filter(|&&write| write <= revision)
                    .count(),
                events_before
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quiet_watch_is_told_of_progress_periodically() {
    let cluster = Cluster::start(1, 1).await;
    let check = async |node: &Node, key| {
        let mut watch = node.etcd().try_watch_stream().await.unwrap();
        watch.create(WatchCreateRequest {
            progress_notify: true,
            watch_id: 7,
            ..watch_of(key, 0)
        });
        assert!(watch.next().await.created);
        let revision = node.etcd().put("/registry/busy", "x").await;
        loop {
            let response = watch.next().await;
            assert_eq!(response.watch_id, 7);
            if progress(&response).unwrap() >= revision {
                break;
            }
        }
    };
    let cases = cluster
        .nodes()
        .flat_map(|node| [check(node, "/registry/quiet"), check(node, "/outside")]);
    futures::future::join_all(cases).await;
}
