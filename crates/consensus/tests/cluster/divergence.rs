//! Members whose state is not the cluster's: one that was once alone, and one that applied wrongly.

use std::sync::atomic::Ordering;

use tidemark_consensus::{Fatal, MemoryDisk, Order, Phase};
use tokio::time::sleep;

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::{Cluster, name, seconds};

/// Member 0 writes alone, and then the cluster grows to three, as it could under 0.5.0, and writes
/// more. Member 0 is left stopped, with its disk from before the growth.
async fn grown_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_resizable(1, seed).await;
    cluster.write(0, 3).await;
    cluster.terminate(0).await.unwrap();
    let old_copy: MemoryDisk = cluster.members[0].disk.copy();
    cluster.boot(0);
    cluster.settle().await;
    for listed in [2, 3] {
        let new = cluster.prepare_member(listed);
        let node = cluster.node(0);
        node.add_member(name(new), url(new), false).await.unwrap();
        cluster.boot(new);
        cluster.settle().await;
        sleep(seconds(1)).await;
    }
    cluster.write(1, 5).await;
    cluster.kill(0).await;
    cluster.members[0].disk = old_copy;
    cluster.resizes_freely = false;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_member_that_was_once_alone_waits_for_those_on_its_command_line() {
    for seed in 0..5 {
        let mut cluster = grown_cluster(seed).await;
        cluster.list_everyone();
        cluster.isolate(0);
        cluster.boot(0);
        let reason = cluster.assert_waits(0).await;
        assert!(reason.contains("--members also names m1"), "{reason}");
        cluster.network.heal();
        cluster.assert_holds_all_writes().await;
    }
}

/// The operator wrongly vouches for member 0, so it forks. Its entries get the cluster's terms and indexes.
async fn forked_cluster(seed: u64, writes: u64) -> Cluster {
    let mut cluster = grown_cluster(seed).await;
    cluster.isolate(0);
    cluster.boot(0);
    cluster.order(0, Order::FoundFromDisk);
    let serves = || cluster.status(0).phase == Phase::Serving;
    cluster.until("it serves alone", serves).await;
    for value in 1000..1000 + writes {
        cluster.node(0).propose(command(value, 8)).await.unwrap();
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_forked_member_stops_when_a_peer_reaches_it_and_refills_at_its_next_start() {
    for (seed, writes) in (0..).zip([1, 2, 8, 300]) {
        let mut cluster = forked_cluster(seed, writes).await;
        cluster.network.heal();
        assert!(matches!(cluster.exit_of(0).await, Err(Fatal::Diverged(_))));
        assert!(!cluster.files(0, "aside-").is_empty());
        cluster.list_everyone();
        cluster.boot(0);
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_forked_before_a_restart_is_set_aside_and_never_merged() {
    for (seed, writes) in (0..).zip([1, 2, 8, 300]) {
        let mut cluster = forked_cluster(seed, writes).await;
        cluster.kill(0).await;
        cluster.network.heal();
        cluster.list_everyone();
        cluster.boot(0);
        cluster.assert_holds_all_writes().await;
        assert!(!cluster.files(0, "aside-").is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_left_alone_starts_once_the_removed_are_off_its_command_line() {
    let mut cluster = Cluster::start_resizable(2, 1).await;
    cluster.write(0, 3).await;
    let (node, removed) = (cluster.node(0), cluster.status(1).id);
    node.remove_member(removed).await.unwrap();
    cluster.exit_of(1).await.unwrap_err();
    cluster.terminate(0).await.unwrap();
    cluster.resizes_freely = false;
    cluster.boot(0);
    let reason = cluster.assert_waits(0).await;
    assert!(
        reason.contains("take the others out of --members"),
        "{reason}"
    );
    cluster.kill(0).await;
    cluster.list_only(0, [0]);
    cluster.boot(0);
    cluster.order(0, Order::FoundFromDisk);
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_member_whose_state_is_outvoted_stops_and_refills_at_its_next_start() {
    for odd in 0..3 {
        let mut cluster = Cluster::start(3, 1).await;
        cluster.client(odd).error.store(1000, Ordering::Relaxed);
        cluster.write(0, 3).await;
        assert!(matches!(
            cluster.exit_of(odd).await,
            Err(Fatal::Diverged(_))
        ));
        cluster.boot(odd);
        sleep(seconds(20)).await;
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn members_that_differ_with_no_majority_all_keep_their_data() {
    let mut cluster = Cluster::start(3, 1).await;
    for odd in [1, 2] {
        cluster
            .client(odd)
            .error
            .store(odd as u64, Ordering::Relaxed);
    }
    cluster.write(0, 1).await;
    sleep(seconds(20)).await;
    assert!((0..3).all(|member| !cluster.has_exited(member)));
}

/// Brings `member` back with an empty disk, once the leader's log no longer reaches back to the start.
async fn refill_from_snapshot(cluster: &mut Cluster, member: usize, leader: usize) {
    cluster.wipe(member);
    cluster.write(leader, 600).await;
    sleep(seconds(2)).await;
    cluster.boot(member);
    cluster.settle().await;
    assert!(!cluster.files(member, "snapshot-").is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_wrong_leader_does_not_help_to_outvote_the_healthy_member() {
    for seed in 0..3 {
        let mut cluster = Cluster::start(3, seed).await;
        let (leader, copy, healthy) = cluster.roles().await;
        cluster.kill(copy).await;
        cluster.client(leader).error.store(1000, Ordering::Relaxed);
        refill_from_snapshot(&mut cluster, copy, leader).await;
        assert_eq!(cluster.client(copy).read().await.unwrap()[0], 1000);
        // Neither time nor snapshots of its own and a restart make the copy a second witness.
        for _ in 0..2 {
            sleep(seconds(200)).await;
            assert!(!cluster.has_exited(healthy));
            cluster.write(healthy, 600).await;
            cluster.kill(copy).await;
            cluster.boot(copy);
            cluster.settle().await;
        }
        assert_eq!(cluster.client(healthy).read().await.unwrap()[0], 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_helps_to_outvote_its_source_at_once_and_the_other_after_all_have_agreed() {
    for is_source_wrong in [true, false] {
        let mut cluster = Cluster::start(3, 1).await;
        let (leader, copy, other) = cluster.roles().await;
        cluster.kill(copy).await;
        refill_from_snapshot(&mut cluster, copy, leader).await;
        let odd = if is_source_wrong {
            leader
        } else {
            sleep(seconds(20)).await;
            other
        };
        cluster.client(odd).error.store(1000, Ordering::Relaxed);
        cluster.write(copy, 1).await;
        let exit = cluster.exit_of(odd).await;
        assert!(matches!(exit, Err(Fatal::Diverged(_))));
    }
}
