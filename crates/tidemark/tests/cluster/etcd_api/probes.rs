//! The probe that says since when a range has been quiet.

use tidemark_proto::tidemark::v1::ProbeRequest;
use tidemark_proto::tidemark::v1::barrier_client::BarrierClient;

use super::{bytes, chain, rewrite};
use crate::harness::{Cluster, Node, patiently, prefix_end, revision_of};

/// The span `(after, through)` in which `node` says that nothing under `prefix` changed.
async fn quiet(node: &Node, prefix: &str, known: i64) -> (i64, i64) {
    let request = ProbeRequest {
        key: bytes(prefix),
        range_end: prefix_end(prefix),
        known,
        ..Default::default()
    };
    let mut client = BarrierClient::new(node.etcd().channel);
    let answer = patiently("a probe", client.probe(request)).await;
    let answer = answer.unwrap().into_inner();
    (answer.quiet_after, answer.header.unwrap().revision)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_is_quiet_after_its_last_put_or_deletion_at_every_level() {
    let cluster = chain(Cluster::builder()).await;
    let store = cluster.stores[0].etcd();
    let put = store.put("/registry/a/1", "").await;
    let outside = store.put("/outside/1", "").await;
    let other = store.put("/registry/b/1", "").await;
    let deleted = store.delete("/registry/b/1").await;
    let head = store.put("/elsewhere", "").await;
    for node in cluster.nodes() {
        assert_eq!(quiet(node, "/registry/a/", 0).await, (put, head));
        assert_eq!(quiet(node, "/registry/b/", 0).await, (deleted, head));
        assert_eq!(quiet(node, "/outside/", 0).await, (outside, head));
        assert_eq!(quiet(node, "/registry/a/", other).await, (other, head));
        assert_eq!(quiet(node, "/registry/b/", head + 9).await, (head, head));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_probe_vouches_for_no_event_that_it_has_not_seen() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    store.etcd().put("/registry/a/1", "").await;
    let deleted = store.etcd().delete("/registry/a/1").await;
    let head = store.etcd().put("/outside", "").await;
    // Its window now starts after the deletion.
    cache.restart().await;
    assert_eq!(quiet(cache, "/registry/a/", 0).await, (head, head));

    let head = *rewrite(&store.etcd(), "/outside", "", 3000)
        .await
        .last()
        .unwrap();
    let (after, through) = quiet(store, "/registry/a/", 0).await;
    assert!(
        deleted <= after && after < head && through == head,
        "{after} {through}"
    );
    assert_eq!(revision_of(&cache.http().json("/api/v1/pods").await), head);
}
