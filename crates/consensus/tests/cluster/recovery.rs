//! Members that come back with an empty disk, or an old one.

use std::time::Duration;

use tidemark_consensus::{ChangeError, Fatal, MemoryDisk, Phase, found};
use tokio::time::sleep;

use crate::harness::ledger::{chunks, command};
use crate::harness::{Cluster, name, seconds};

/// A write is acknowledged by A and B while C is away. A dies, B returns with a copy from before
/// the write, and C returns.
async fn lose_the_only_current_disks(seed: u64) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::start(3, seed).await;
    let (a, b, c) = cluster.roles().await;
    cluster.write(a, 2).await;
    cluster.assert_holds_all_writes().await;
    sleep(seconds(1)).await;
    let old_copy = cluster.members[b].disk.copy();
    cluster.kill(c).await;
    cluster.write(a, 1).await;
    cluster.kill(a).await;
    cluster.kill(b).await;
    cluster.members[b].disk = old_copy;
    cluster.boot(b);
    cluster.boot(c);
    (cluster, [a, b, c])
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_and_a_lagging_member_do_not_go_on_without_a_write() {
    for seed in 0..10 {
        let (mut cluster, [a, b, c]) = lose_the_only_current_disks(seed).await;
        for waiting in [b, c] {
            assert!(
                cluster
                    .assert_waits(waiting)
                    .await
                    .starts_with(&format!("waiting for {}:", name(a)))
            );
        }
        cluster.boot(a);
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_gives_no_vote_to_a_member_that_was_only_cut_off() {
    let mut cluster = Cluster::start(3, 1).await;
    let (a, b, c) = cluster.roles().await;
    let old_copy = cluster.members[b].disk.copy();
    cluster.isolate(c);
    sleep(seconds(5)).await;
    cluster.write(a, 1).await;
    cluster.kill(a).await;
    cluster.kill(b).await;
    cluster.members[b].disk = old_copy;
    cluster.boot(b);
    cluster.network.heal();
    cluster.assert_waits(b).await;
    assert!(cluster.client(c).read().await.is_err());
    cluster.boot(a);
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_knows_what_it_lost_votes_for_nobody_who_lacks_it() {
    let mut cluster = Cluster::start(3, 1).await;
    let (a, b, c) = cluster.roles().await;
    let old_copy = cluster.members[b].disk.copy();
    cluster.isolate(c);
    cluster.write(a, 1_000).await;
    cluster.kill(b).await;
    cluster.members[b].disk = old_copy;
    cluster.network.heal();
    cluster.network.cut(a, c);
    cluster.boot(b);
    cluster
        .until("B has heard both", || {
            cluster.status(b).phase == Phase::CatchingUp
        })
        .await;
    cluster.kill(a).await;
    sleep(seconds(10)).await;
    assert!(!cluster.status(c).is_leader());
    cluster.network.heal();
    cluster.boot(a);
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_or_old_disk_catches_up_without_an_election() {
    for (size, writes) in [(3, 5), (3, 500), (5, 5), (5, 500)] {
        let mut cluster = Cluster::start(size, 1).await;
        let (leader, follower, _) = cluster.roles().await;
        let term = cluster.status(leader).term;
        for disk in [cluster.members[follower].disk.copy(), MemoryDisk::default()] {
            cluster.write(leader, writes).await;
            cluster.kill(follower).await;
            cluster.members[follower].disk = disk;
            cluster.boot(follower);
            cluster.assert_holds_all_writes().await;
        }
        assert_eq!(cluster.status(follower).term, term);
    }
}

#[tokio::test(start_paused = true)]
async fn five_members_recover_one_while_another_is_dead() {
    let mut cluster = Cluster::start(5, 1).await;
    let (leader, dead, wiped) = cluster.roles().await;
    cluster.kill(dead).await;
    cluster.write(leader, 10).await;
    cluster.kill(wiped).await;
    cluster.wipe(wiped);
    cluster.boot(wiped);
    cluster.assert_holds_all_writes().await;
    let leader = cluster.settle().await;
    cluster.kill(leader).await;
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn first_boot_needs_every_member() {
    let mut cluster = Cluster::stopped(3, 1);
    cluster.boot(0);
    cluster.boot(1);
    assert!(cluster.assert_waits(0).await.contains("waiting for m2"));
    cluster.boot(2);
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_majority_of_empty_disks_waits_for_the_operator() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.write(0, 3).await;
    cluster.assert_holds_all_writes().await;
    for member in [1, 2] {
        cluster.kill(member).await;
        cluster.wipe(member);
    }
    cluster.start_all();
    assert!(
        cluster
            .assert_waits(1)
            .await
            .contains("a majority has lost its disks")
    );
    assert!(matches!(
        cluster.node(1).overrule(command(3, 8)).await,
        Err(ChangeError::Refused(_))
    ));
    cluster.node(0).overrule(command(3, 8)).await.unwrap();
    cluster.assert_holds(&[0, 1, 2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn with_one_of_three_dead_another_can_restart_if_it_stopped_cleanly() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, follower, dead) = cluster.roles().await;
    cluster.kill(dead).await;
    for (restarted, loses_disk) in [
        (follower, false),
        (leader, false),
        (follower, true),
        (leader, true),
    ] {
        cluster.write(restarted, 3).await;
        cluster.assert_holds_all_writes().await;
        sleep(seconds(1)).await;
        cluster.terminate(restarted).await.unwrap();
        if loses_disk {
            cluster.wipe(restarted);
        }
        cluster.boot(restarted);
        cluster.assert_holds_all_writes().await;
    }
    // A shutdown notice serves one start only.
    cluster.kill(leader).await;
    cluster.boot(leader);
    cluster.assert_waits(leader).await;
}

#[tokio::test(start_paused = true)]
async fn an_overrule_starts_a_new_history_that_the_lost_member_later_joins() {
    let (mut cluster, [a, b, c]) = lose_the_only_current_disks(1).await;
    cluster.assert_waits(b).await;
    let old_history = cluster.status(b).history;
    let history = cluster.node(b).overrule(command(99, 8)).await.unwrap();
    assert_ne!(history, old_history);
    cluster
        .until("C joins", || cluster.status(c).history == history)
        .await;
    cluster.assert_holds(&[0, 1, 99]).await;

    cluster.boot(a);
    cluster.assert_pauses(a).await;
    assert!(cluster.files(a, "aside-").is_empty());
    cluster.resolve(b).await;
    cluster
        .until("all vote", || {
            cluster
                .status(b)
                .members
                .iter()
                .all(|member| !member.is_learner)
        })
        .await;
    cluster.assert_holds(&[0, 1, 99]).await;
    assert_eq!(cluster.status(a).history, history);
    assert!(!cluster.files(a, "aside-").is_empty());
    for member in 0..3 {
        cluster.cut_power(member).await;
    }
    cluster.start_all();
    cluster.assert_holds(&[0, 1, 99]).await;
}

#[tokio::test(start_paused = true)]
async fn an_overrule_is_refused_where_it_would_lose_writes_for_nothing() {
    let mut cluster = Cluster::start(3, 1).await;
    let (a, b, c) = cluster.roles().await;
    assert!(matches!(
        cluster.node(b).overrule(command(9, 8)).await,
        Err(ChangeError::Refused(_))
    ));
    cluster.kill(c).await;
    cluster.write(a, 1).await;
    cluster.kill(a).await;
    cluster.kill(b).await;
    cluster.boot(b);
    cluster.boot(c);
    cluster.assert_waits(c).await;
    let refusal = cluster
        .node(c)
        .overrule(command(9, 8))
        .await
        .unwrap_err()
        .to_string();
    assert!(
        refusal.starts_with(&format!("{} holds a longer log", name(b))),
        "{refusal}"
    );
    // B never learned that the write was committed, and must keep it all the same.
    cluster.node(b).overrule(command(9, 8)).await.unwrap();
    cluster.assert_holds(&[0, 9]).await;
}

#[tokio::test(start_paused = true)]
async fn a_cluster_founded_on_one_disk_spreads_to_the_empty_ones() {
    let mut cluster = Cluster::stopped(3, 1);
    let (config, disk) = (cluster.config(1), cluster.members[1].disk.clone());
    let history = found(&config, &disk, chunks(vec![7, 8])).await.unwrap();
    assert!(matches!(
        found(&config, &disk, chunks(vec![])).await,
        Err(Fatal::Config(_))
    ));
    cluster.start_all();
    cluster.assert_holds(&[7, 8]).await;
    cluster
        .until("all vote", || {
            cluster
                .status(0)
                .members
                .iter()
                .all(|member| !member.is_learner)
        })
        .await;
    cluster.kill(1).await;
    cluster.assert_holds(&[7, 8]).await;
    assert_eq!(cluster.status(0).history, history);
}

#[tokio::test(start_paused = true)]
async fn a_disk_of_another_member_or_cluster_is_never_served() {
    let (mut cluster, other) = (Cluster::start(3, 1).await, Cluster::start(3, 2).await);
    let (_, follower, third) = cluster.roles().await;
    cluster.kill(follower).await;
    cluster.members[follower].disk = cluster.members[third].disk.copy();
    cluster.boot(follower);
    assert!(matches!(
        cluster.exit_of(follower).await,
        Err(Fatal::Config(_))
    ));
    cluster.members[follower].disk = other.members[follower].disk.copy();
    cluster.boot(follower);
    cluster.assert_waits(follower).await;
    cluster.write(third, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_missed_a_failed_election_learns_its_term_from_recovering_members() {
    // One of these instants falls between the others' votes and their leader's first entry.
    for cut_after_ms in (800..1600).step_by(40) {
        let mut cluster = Cluster::start(3, cut_after_ms).await;
        let (leader, first, second) = cluster.roles().await;
        for follower in [first, second] {
            cluster.members[follower]
                .disk
                .set_sync_delay(Duration::from_millis(100));
        }
        cluster.isolate(leader);
        let node = cluster.node(leader);
        tokio::spawn(async move { node.propose(command(u64::MAX, 16)).await });
        sleep(Duration::from_millis(cut_after_ms)).await;
        for follower in [first, second] {
            cluster.cut_power(follower).await;
        }
        sleep(seconds(5)).await;
        cluster.network.heal();
        cluster.boot(first);
        cluster.boot(second);
        cluster.settle().await;
    }
}

/// C has fetched a snapshot from A or B, and its slow disk is still syncing the name.
async fn catch_a_fetch_after_its_rename() -> (Cluster, (usize, usize, usize), MemoryDisk) {
    let mut cluster = Cluster::start(3, 1).await;
    let (a, b, c) = cluster.roles().await;
    cluster.write(a, 1).await;
    cluster.assert_holds_all_writes().await;
    cluster.isolate(c);
    sleep(seconds(5)).await;
    cluster.write(a, 1_000).await;
    sleep(seconds(5)).await;
    let disk = cluster.members[c].disk.clone();
    disk.set_sync_delay(seconds(4));
    cluster.network.heal();
    let has_arrived = || !cluster.files(c, "snapshot-").is_empty();
    cluster
        .until("the snapshot has its name", has_arrived)
        .await;
    (cluster, (a, b, c), disk)
}

#[tokio::test(start_paused = true)]
async fn an_overrule_is_not_undone_by_a_snapshot_that_was_being_fetched() {
    let (mut cluster, (a, b, c), disk) = catch_a_fetch_after_its_rename().await;
    disk.set_sync_delay(Duration::from_millis(2));
    cluster.kill(a).await;
    cluster.kill(b).await;

    // The operator tries until it is accepted.
    while cluster.node(c).overrule(command(9_999, 8)).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }
    cluster.settle().await;
    let values = cluster.client(c).read().await.unwrap();
    assert_eq!(values.last(), Some(&9_999));
}

#[tokio::test(start_paused = true)]
async fn an_overrule_is_not_undone_by_a_fetch_that_failed_after_its_rename() {
    let (mut cluster, (a, b, c), disk) = catch_a_fetch_after_its_rename().await;
    cluster.kill(a).await;
    cluster.kill(b).await;
    disk.set_fault(Some(tidemark_consensus::DiskFault::FailedSync));
    sleep(seconds(5)).await;
    disk.set_fault(None);
    disk.set_sync_delay(Duration::from_millis(2));

    cluster.node(c).overrule(command(9_999, 8)).await.unwrap();
    cluster.assert_holds(&[0, 9_999]).await;
}
