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

    lost.wipe();
    lost.start();
    cluster.ready().await;
    assert_eq!(lost.etcd().get("/a").await.unwrap(), "kept");
}
