//! Members that are empty, and stay so for a while.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tidemark_consensus::{Phase, found};
use tokio::time::sleep;

use crate::harness::ledger::{chunks, command};
use crate::harness::network::url;
use crate::harness::{Cluster, name, seconds};

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_being_refilled_still_counts_as_lost() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::start(3, 1).await;
        let (leader, refilled, lagging) = cluster.roles().await;
        cluster.write(leader, 1).await;
        cluster.assert_holds_all_writes().await;
        cluster.isolate(lagging);
        sleep(seconds(4)).await;
        cluster.write(leader, 1_000).await;
        cluster.kill(lagging).await;
        cluster.kill(refilled).await;
        cluster.wipe(refilled);
        cluster.network.heal();
        cluster.start_all();
        let has_polled = || cluster.status(refilled).phase == Phase::CatchingUp;
        cluster.until("it knows what it lacks", has_polled).await;
        cluster.isolate(leader);
        cluster.kill(leader).await;
        cluster.wipe(leader);
        sleep(seconds(4)).await;
        if is_restarted {
            cluster.cut_power(refilled).await;
        }
        cluster.network.heal();
        cluster.start_all();
        let reason = cluster.assert_waits(leader).await;
        assert!(reason.contains("a majority has lost its disks"), "{reason}");
        assert!(cluster.client(lagging).read().await.is_err());
    }
}

/// The cluster has grown from member 0, whose command line still names only itself.
#[tokio::test(start_paused = true)]
async fn an_empty_member_that_is_reached_as_it_founds_a_cluster_recovers_first() {
    for reached_after_ms in (240..400).step_by(10) {
        let mut cluster = Cluster::start_resizable(1, reached_after_ms).await;
        for listed in [2, 3] {
            let (new, node) = (cluster.prepare_member(listed), cluster.node(0));
            node.add_member(name(new), url(new), false).await.unwrap();
            cluster.boot(new);
            cluster.settle().await;
            sleep(seconds(1)).await;
        }
        cluster.isolate(2);
        sleep(seconds(4)).await;
        cluster.write(0, 1).await;
        cluster.kill(0).await;
        cluster.wipe(0);
        cluster.isolate(1);
        cluster.resizes_freely = false;
        cluster.boot(0);
        sleep(Duration::from_millis(reached_after_ms)).await;
        cluster.network.heal();
        cluster.isolate(1);
        sleep(seconds(10)).await;
        assert!(cluster.client(2).read().await.is_err());
        // It may have stopped for its flags, and must recover with the cluster's too.
        cluster.kill(0).await;
        cluster.list_everyone();
        cluster.boot(0);
        sleep(seconds(10)).await;
        assert!(cluster.client(2).read().await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_confirms_no_write_that_has_too_few_copies() {
    for size in [3, 5] {
        let mut cluster = Cluster::stopped(size, 1);
        let (config, disk) = (cluster.config(0), cluster.members[0].disk.clone());
        found(&config, &disk, chunks(vec![7])).await.unwrap();
        for member in &cluster.members[1..] {
            member.disk.set_sync_delay(Duration::from_millis(200));
        }
        cluster.start_all();
        while cluster.node(0).propose(command(8, 8)).await.is_err() {
            sleep(Duration::from_millis(5)).await;
        }
        let voters = cluster
            .status(0)
            .members
            .into_iter()
            .filter(|it| !it.is_learner);
        assert!(voters.count() >= size - 1);
        cluster.kill(0).await;
        cluster.wipe(0);
        cluster.boot(0);
        cluster.assert_holds(&[7, 8]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_refilled_from_a_log_is_no_second_witness() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, copy, healthy) = cluster.roles().await;
    cluster.kill(copy).await;
    cluster.client(leader).error.store(1000, Ordering::Relaxed);
    cluster.write(leader, 1).await;
    cluster.wipe(copy);
    // The same error at each replay stands for a wrong entry in the leader's log.
    for _ in 0..2 {
        cluster.boot(copy);
        cluster.client(copy).error.store(1000, Ordering::Relaxed);
        sleep(seconds(30)).await;
        assert_eq!(cluster.client(copy).read().await.unwrap(), [1000]);
        assert!(!cluster.has_exited(healthy));
        cluster.kill(copy).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_serves_once_the_members_that_never_started_are_removed() {
    for (size, started) in [(4, 2), (5, 3)] {
        let mut cluster = Cluster::stopped(size, 1);
        let (config, disk) = (cluster.config(0), cluster.members[0].disk.clone());
        found(&config, &disk, chunks(vec![7])).await.unwrap();
        (0..started).for_each(|member| cluster.boot(member));
        cluster.assert_waits(0).await;
        let id_of = |member| {
            let members = cluster.status(0).members;
            members
                .iter()
                .find(|it| it.name == name(member))
                .unwrap()
                .id
        };
        let (first, second) = (id_of(size - 1), id_of(size - 2));
        let node = cluster.node(0);
        let refusal = node.remove_member(first).await.unwrap_err().to_string();
        assert!(refusal.contains(&name(size - 2)), "{refusal}");
        node.remove_member(second).await.unwrap();
        sleep(seconds(3)).await;
        node.remove_member(first).await.unwrap();
        cluster.assert_holds(&[7]).await;
    }
}
