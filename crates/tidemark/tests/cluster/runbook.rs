//! The procedures of docs/runbook.md work as written.

use crate::harness::*;

#[tokio::test]
async fn four_of_five_wait_after_a_power_cut_until_an_empty_member_stands_in() {
    let cluster = Cluster::start(5, 0).await;
    cluster.leader().await.etcd().put("/a", "kept").await;
    cluster.stores.iter().for_each(Node::kill);
    let (lost, survivors) = cluster.stores.split_last().unwrap();
    survivors.iter().for_each(Node::start);
    until("a survivor to name the missing member", async || {
        let reply = survivors[0].http().try_get("/readyz").await;
        reply.is_ok_and(|reply| reply.status == 503 && reply.text().contains(&lost.name))
    })
    .await;

    let problem = survivors[0]
        .http()
        .try_get("/readyz")
        .await
        .unwrap()
        .text()
        .to_owned();
    let places = ["disk-lost", "overrule"].map(|way| problem.find(way).expect(way));
    assert!(
        places.is_sorted(),
        "the safe way must come first: {problem}"
    );

    lost.wipe();
    lost.start();
    let order = ["member", "disk-lost", "--endpoints", &lost.url];
    crate::harness::tidemark(order).await.success();
    cluster.ready().await;
    assert_eq!(lost.etcd().get("/a").await.unwrap(), "kept");
}

#[tokio::test]
async fn status_and_metrics_count_unreadable_values_until_they_heal() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let status = [
        "status",
        "--endpoints",
        &cluster.stores[0].url,
        "--cache-urls",
        &cache.url,
    ];
    store
        .put(&pod_key("a"), unreadable_pod("default", "a"))
        .await;
    store
        .put(&pod_key("b"), unreadable_pod("default", "b"))
        .await;
    cache
        .reached(
            store
                .put("/registry/configmaps/default/c", "k8s:enc:aescbc:v1:key:")
                .await,
        )
        .await;
    let table = tidemark(status).await.success();
    assert!(
        table.contains(", 2 malformed, 1 in a foreign encoding"),
        "{table}"
    );

    cache.reached(store.put_pod("a", "n1").await).await;
    for name in [
        "tidemark_cache_malformed_values",
        "tidemark_cache_foreign_values",
    ] {
        assert_eq!(cache.metric(name).await, 1.0, "{name}");
    }
}
