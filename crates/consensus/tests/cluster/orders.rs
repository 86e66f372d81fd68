//! What flags and disks cannot vouch for takes the operator's order.

use tidemark_consensus::{Order, found};
use tokio::time::sleep;

use crate::harness::ledger::chunks;
use crate::harness::network::url;
use crate::harness::{Cluster, name, seconds};

#[tokio::test(start_paused = true)]
async fn members_whose_volumes_are_all_missing_found_nothing() {
    for size in [1, 3] {
        let mut cluster = Cluster::start(size, 1).await;
        for member in 0..size {
            cluster.kill(member).await;
            cluster.wipe(member);
        }
        cluster.start_all();
        drop(cluster.node(0).order(Order::Found));
        cluster.order(0, Order::FoundFromDisk);
        for member in 0..size {
            assert!(
                cluster
                    .assert_waits(member)
                    .await
                    .contains("tidemark found")
            );
            assert!(cluster.files(member, "").is_empty());
        }
        cluster.order(size - 1, Order::Found);
        cluster.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_disk_and_flags_of_a_grown_store_do_not_serve() {
    let mut cluster = Cluster::start_resizable(1, 1).await;
    let (first_disk, node) = (cluster.members[0].disk.copy(), cluster.node(0));
    let new = cluster.prepare_member(2);
    node.add_member(name(new), url(new), false).await.unwrap();
    cluster.boot(new);
    cluster.settle().await;

    cluster.resizes_freely = false;
    cluster.isolate(0);
    for disk in [first_disk, Default::default()] {
        cluster.kill(0).await;
        cluster.members[0].disk = disk;
        cluster.boot(0);
        assert!(cluster.assert_waits(0).await.contains("tidemark found"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_restored_disk_leads_no_empty_members() {
    let mut cluster = Cluster::stopped(3, 1);
    let (config, disk) = (cluster.config(0), cluster.members[0].disk.clone());
    found(&config, &disk, chunks(vec![7])).await.unwrap();
    let copy = disk.copy();
    cluster.start_all();
    cluster.order(0, Order::FoundFromDisk);
    cluster.assert_holds(&[7]).await;
    sleep(seconds(2)).await;

    for member in 0..3 {
        cluster.kill(member).await;
        cluster.wipe(member);
    }
    cluster.members[0].disk = copy;
    cluster.start_all();
    cluster.order(0, Order::Found);
    assert!(cluster.assert_waits(0).await.contains("--from-disk"));
}

#[tokio::test(start_paused = true)]
async fn a_restored_lone_store_needs_no_order() {
    let mut cluster = Cluster::stopped(1, 1);
    let (config, disk) = (cluster.config(0), cluster.members[0].disk.clone());
    found(&config, &disk, chunks(vec![7])).await.unwrap();
    cluster.boot(0);
    cluster.assert_holds(&[7]).await;
}
