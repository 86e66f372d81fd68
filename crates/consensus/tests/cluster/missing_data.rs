//! Data that is missing, and that a member can know of.

use tidemark_consensus::{ChangeError, Disk, Fatal, Order, found};
use tokio::time::sleep;

use crate::harness::ledger::{chunks, command};
use crate::harness::{Cluster, seconds};

#[tokio::test(start_paused = true)]
async fn a_lone_store_stops_if_its_newest_segment_is_gone() {
    for segments in [1, 2] {
        let mut cluster = Cluster::start(1, 1).await;
        while cluster.files(0, "log-").len() < segments {
            cluster.write(0, 1).await;
        }
        cluster.write(0, 1).await;
        cluster.cut_power(0).await;
        let newest = cluster.files(0, "log-").pop().unwrap();
        cluster.members[0].disk.remove(&newest).unwrap();
        cluster.boot(0);
        let exit = cluster.exit_of(0).await;
        assert!(matches!(exit, Err(Fatal::Damaged(_))), "{exit:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_before_a_restore_is_not_overruled_beside_the_restored_members() {
    let mut cluster = Cluster::start(3, 1).await;
    let absent = cluster.status(2).id;
    for member in 0..3 {
        cluster.kill(member).await;
    }
    cluster.wipe(0);
    cluster.wipe(1);
    let (config, disk) = (cluster.config(0), cluster.members[0].disk.clone());
    found(&config, &disk, chunks(vec![7])).await.unwrap();
    cluster.boot(0);
    cluster.boot(1);
    cluster.order(0, Order::FoundFromDisk);
    sleep(seconds(2)).await;
    cluster.node(0).remove_member(absent).await.unwrap();
    cluster.settle().await;
    cluster.boot(2);
    let reason = cluster.assert_waits(2).await;
    let outcome = cluster.node(2).overrule(command(0, 8)).await;
    let is_refused = matches!(&outcome, Err(ChangeError::Refused(why)) if why.contains("restore"));
    assert!(is_refused, "{outcome:?}");
    assert!(!reason.contains("overrule"), "{reason}");
}

#[tokio::test(start_paused = true)]
async fn the_old_history_does_not_serve_while_the_overruled_members_volume_is_missing() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    sleep(seconds(5)).await;
    cluster.node(0).overrule(command(7, 8)).await.unwrap();
    cluster.kill(0).await;
    let volume = std::mem::take(&mut cluster.members[0].disk);
    cluster.start_all();
    cluster.order(0, Order::Found);
    cluster.assert_waits(1).await;
    assert!(cluster.assert_waits(0).await.contains("member disk-lost"));

    cluster.kill(0).await;
    cluster.members[0].disk = volume;
    cluster.boot(0);
    cluster.order(0, Order::FoundFromDisk);
    cluster.assert_holds(&[7]).await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_needs_an_order_only_if_no_majority_is_running() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.write(0, 3).await;
    for crashed in [0..1, 0..2, 0..3] {
        for member in crashed.clone() {
            cluster.cut_power(member).await;
        }
        cluster.members[0].disk = Default::default();
        cluster.start_all();
        if crashed.len() > 1 {
            cluster.assert_waits(1).await;
            cluster.order(0, Order::DiskLost);
        }
        cluster.assert_holds_all_writes().await;
    }
}
