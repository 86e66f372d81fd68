//! Only `tidemark found` founds a store.

use crate::harness::{Cluster, Node, patiently, tidemark, until};

async fn asks_for(store: &Node, command: &str) {
    until(&format!("{} to ask for an order", store.name), async || {
        let reply = store.http().try_get("/readyz").await;
        reply.is_ok_and(|reply| {
            assert_ne!(reply.status, 200, "{} serves with no order", store.name);
            reply.text().contains(command)
        })
    })
    .await;
}

#[tokio::test]
async fn a_store_is_founded_once_and_not_again_when_its_volumes_are_missing() {
    for size in [1, 3] {
        let cluster = Cluster::builder()
            .stores(size)
            .caches(0)
            .skipping_at_restart()
            .build();
        let store = &cluster.stores[0];
        let found = ["found", "--endpoints", &store.url];
        let from_disk = [&found[..], &["--from-disk"]].concat();
        cluster.nodes().for_each(Node::start_without_order);
        asks_for(store, "tidemark found").await;
        assert!(tidemark(found).await.success().contains("serving"));
        store.etcd().put("/kept", "v").await;
        assert!(tidemark(found).await.failure().contains("runs already"));
        cluster.ready().await;

        cluster.nodes().for_each(Node::kill);
        let volumes = Vec::from_iter(cluster.nodes().map(Node::copy_disk));
        cluster.nodes().for_each(Node::wipe);
        cluster.nodes().for_each(Node::start);
        asks_for(store, "mount its volume").await;
        assert!(tidemark(from_disk).await.failure().contains("has no data"));
        assert!(!store.data_dir.join("member").exists());

        for (store, volume) in cluster.nodes().zip(&volumes) {
            store.restore_disk(volume);
            store.start();
        }
        cluster.ready().await;
        assert_eq!(store.etcd().get("/kept").await.unwrap(), "v");
    }
}

#[tokio::test]
async fn the_word_that_a_disk_is_lost_ends_once_it_cannot_be_taken_back() {
    let cluster = Cluster::start(3, 0).await;
    let lost = &cluster.stores[0];
    cluster.nodes().for_each(Node::kill);
    lost.wipe();
    cluster.stores[..2]
        .iter()
        .for_each(Node::start_without_order);
    asks_for(lost, "disk-lost").await;
    let order = tidemark(["member", "disk-lost", "--endpoints", &lost.url]);
    patiently("the order", order).await.success();
    assert!(lost.data_dir.join("member").exists());
}
