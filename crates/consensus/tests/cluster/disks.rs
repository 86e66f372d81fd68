//! Power loss, damage, full disks and failed syncs.

use std::time::Duration;

use rand::RngExt;
use tidemark_consensus::{Disk, DiskFault, Fatal, found};
use tokio::time::sleep;

use crate::harness::ledger::{chunks, command};
use crate::harness::{Cluster, seconds};

fn flip_a_bit(cluster: &Cluster, member: usize, prefix: &str) {
    let file = cluster.members[member]
        .disk
        .open(&cluster.files(member, prefix)[0])
        .unwrap();
    let offset = file.size().unwrap() / 2;
    file.write_at(offset, &[file.read_at(offset, 1).unwrap()[0] ^ 1])
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn power_lost_by_all_just_after_an_acknowledgement_loses_nothing() {
    for size in [1, 3, 5] {
        let mut cluster = Cluster::start(size, 1).await;
        for round in 0..30 {
            cluster
                .members
                .iter()
                .for_each(|member| member.disk.set_sync_delay(Duration::from_millis(50)));
            cluster.write(round % size, 1 + round as u64).await;
            for member in 0..size {
                cluster.cut_power(member).await;
            }
            cluster.start_all();
            cluster.assert_holds_all_writes().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_torn_tail_is_dropped() {
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in 0..40 {
        let mut cluster = Cluster::start(1, seed).await;
        cluster.write(0, 2).await;
        cluster.members[0]
            .disk
            .set_sync_delay(Duration::from_millis(100));
        let client = cluster.client(0);
        let unanswered = tokio::spawn(async move { client.node.propose(command(2, 8)).await });
        sleep(Duration::from_millis(50)).await;
        assert_eq!(
            cluster.client(0).read().await.unwrap(),
            [0, 1],
            "nothing is seen before it is durable"
        );
        cluster.cut_power(0).await;
        assert!(unanswered.await.unwrap().is_err());
        cluster.boot(0);
        cluster.settle().await;
        outcomes.insert(cluster.client(0).read().await.unwrap());
    }
    assert!(outcomes.contains(&vec![0, 1]));
    assert!(
        outcomes.is_subset(&[vec![0, 1], vec![0, 1, 2]].into()),
        "{outcomes:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn damage_is_repaired_from_the_others_or_else_reported() {
    for (size, prefix) in [
        (1, "log-"),
        (1, "snapshot-"),
        (3, "log-"),
        (3, "snapshot-"),
        (3, "member"),
    ] {
        let mut cluster = Cluster::start(size, 1).await;
        cluster.write(0, 200).await;
        sleep(seconds(1)).await;
        cluster.kill(0).await;
        flip_a_bit(&cluster, 0, prefix);
        cluster.boot(0);
        if size == 1 || prefix == "member" {
            let error = cluster.exit_of(0).await.unwrap_err();
            assert!(
                matches!(&error, Fatal::Damaged(what) if what.contains(prefix)),
                "{error}"
            );
        } else {
            cluster.assert_holds_all_writes().await;
            assert!(!cluster.files(0, "aside-").is_empty());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_only_voter_reports_a_bad_end_of_its_log_after_a_power_cut() {
    for seed in 0..20 {
        let mut cluster = Cluster::start(1, seed).await;
        cluster.write(0, 2).await;
        let name = cluster.files(0, "log-").pop().unwrap();
        let log = cluster.members[0].disk.open(&name).unwrap();
        let before = log.read_at(0, log.size().unwrap() as usize).unwrap();
        cluster.write(0, 1).await;
        cluster.cut_power(0).await;
        // The last write is gone, and so is everything in the log that vouched for it.
        log.truncate(0).unwrap();
        log.write_at(0, &before).unwrap();
        cluster.boot(0);
        let error = cluster.exit_of(0).await.unwrap_err();
        assert!(
            matches!(&error, Fatal::Damaged(what) if what.contains(&name)),
            "{error}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn damage_on_every_disk_does_not_pass_for_a_first_boot() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.write(0, 10).await;
    sleep(seconds(1)).await;
    for member in 0..3 {
        cluster.kill(member).await;
        flip_a_bit(&cluster, member, "log-");
    }
    cluster.start_all();
    assert!(cluster.assert_waits(0).await.contains("lost its disks"));
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_or_failed_sync_stops_that_member_only() {
    for fault in [DiskFault::Full, DiskFault::FailedSync] {
        let mut cluster = Cluster::start(3, 1).await;
        let (leader, follower, _) = cluster.roles().await;
        cluster.write(follower, 3).await;
        cluster.members[leader].disk.set_fault(Some(fault));
        cluster.write(follower, 3).await;
        assert!(matches!(cluster.exit_of(leader).await, Err(Fatal::Disk(_))));
        cluster.members[leader].disk.set_fault(None);
        cluster.boot(leader);
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sole_member_acknowledges_nothing_that_its_disk_refused() {
    for fault in [DiskFault::Full, DiskFault::FailedSync] {
        let mut cluster = Cluster::start(1, 1).await;
        sleep(seconds(1)).await;
        cluster.members[0].disk.set_fault(Some(fault));
        assert!(cluster.node(0).propose(command(0, 100)).await.is_err());
        assert!(cluster.client(0).published.lock().values.is_empty());
        assert!(matches!(cluster.exit_of(0).await, Err(Fatal::Disk(_))));
    }
}

/// Otherwise its disk would pass for an emptied one, and one more would make a majority of those.
#[tokio::test(start_paused = true)]
async fn a_member_that_has_served_has_a_log_however_slow_its_disk() {
    for seed in 0..20 {
        let mut cluster = Cluster::stopped(3, seed);
        let slow = &cluster.members[1].disk;
        slow.set_sync_delay(Duration::from_millis(850));
        cluster.start_all();
        cluster.settle().await;
        cluster.cut_power(1).await;
        cluster.kill(0).await;
        cluster.wipe(0);
        cluster.boot(0);
        cluster.boot(1);
        cluster.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_failed_is_tried_again_without_further_writes() {
    let cluster = Cluster::start(1, 1).await;
    sleep(seconds(1)).await;
    // This is little log but much to replay.
    cluster.node(0).propose(command(0, 1 << 20)).await.unwrap();
    let disk = &cluster.members[0].disk;
    disk.set_fault(Some(DiskFault::Full));
    sleep(seconds(1)).await;
    disk.set_fault(None);
    assert!(cluster.files(0, "snapshot-").is_empty());
    let is_saved = || !cluster.files(0, "snapshot-").is_empty();
    cluster.until("it is saved", is_saved).await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_does_not_fit_leaves_room_for_the_log() {
    let mut cluster = Cluster::stopped(1, 1);
    let (config, disk) = (cluster.config(0), cluster.members[0].disk.clone());
    found(&config, &disk, chunks(vec![0; 600_000]))
        .await
        .unwrap();
    cluster.start_all();
    cluster.settle().await;
    let first = cluster.files(0, "snapshot-");
    let used = disk.open(&first[0]).unwrap().size().unwrap();
    // A snapshot is synced after 2 MiB, and would leave a quarter of one free meanwhile.
    disk.set_capacity(Some(used + (9 << 18)));
    disk.set_sync_delay(Duration::from_millis(300));
    let node = cluster.node(0);
    // This is little log but much to replay.
    for _ in 0..100 {
        node.propose(command(0, 1 << 20)).await.unwrap();
    }
    let snapshot_under_way = async {
        while cluster.files(0, "tmp-snapshot-").is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    _ = tokio::time::timeout(seconds(20), snapshot_under_way).await;
    let mut noise = vec![0; 1 << 19];
    cluster.random.fill(&mut noise[..]);
    node.propose(noise.into()).await.unwrap();

    assert_eq!(cluster.files(0, "snapshot-"), first);
    disk.set_capacity(None);
    let is_saved = || cluster.files(0, "snapshot-") != first;
    cluster.until("it is saved", is_saved).await;
}
