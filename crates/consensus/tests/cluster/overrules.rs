//! Overrules at a bad moment, and members that come back after one.

use std::time::Duration;

use tidemark_consensus::{ChangeError, Error, Order, Phase, found};
use tokio::time::sleep;

use crate::harness::ledger::{chunks, command};
use crate::harness::{Cluster, seconds};

async fn refusal(cluster: &Cluster, member: usize) -> String {
    let overruled = cluster.node(member).overrule(command(9, 8)).await;
    overruled.unwrap_err().to_string()
}

/// The operator stops the command while the member writes its snapshot.
async fn abandon_overrule(cluster: &Cluster, member: usize) {
    let (node, mut status) = (cluster.node(member), cluster.node(member).status());
    tokio::select! {
        outcome = node.overrule(command(9, 8)) => panic!("{outcome:?}"),
        _ = status.wait_for(|it| it.phase == Phase::Loading) => {}
    }
}

/// Members 1 and 2 have confirmed a write that member 0, which is stopped, lacks.
pub async fn leave_one_behind() -> Cluster {
    let mut cluster = Cluster::start(3, 1).await;
    sleep(seconds(1)).await;
    cluster.kill(0).await;
    cluster.write(1, 1).await;
    cluster
}

/// Member 0 is cut off from the two others, which go on serving.
pub async fn cut_one_off() -> Cluster {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.write(0, 1).await;
    cluster.assert_holds_all_writes().await;
    cluster.isolate(0);
    sleep(seconds(5)).await;
    cluster
}

/// All three hold a write. Members 0 and 1 have started again, and wait for member 2.
pub async fn lose_one_in_a_power_cut() -> Cluster {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.write(0, 1).await;
    sleep(seconds(1)).await;
    for member in 0..3 {
        cluster.cut_power(member).await;
    }
    cluster.boot(0);
    cluster.boot(1);
    sleep(seconds(2)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn an_overrule_just_after_the_start_asks_the_others_first() {
    let mut cluster = leave_one_behind().await;
    cluster.kill(2).await;
    sleep(seconds(5)).await;
    cluster.isolate(0);
    cluster.boot(0);
    sleep(Duration::from_millis(100)).await;
    let heal = async {
        sleep(Duration::from_millis(100)).await;
        cluster.network.heal();
    };
    let (refusal, ()) = tokio::join!(refusal(&cluster, 0), heal);
    assert!(refusal.starts_with("m1 holds a longer log"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn an_overrule_is_refused_while_another_member_loads() {
    let mut cluster = leave_one_behind().await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.boot(0);
    cluster.members[1].disk.set_sync_delay(seconds(100));
    cluster.boot(1);
    sleep(seconds(2)).await;
    let refusal = refusal(&cluster, 0).await;
    assert!(refusal.starts_with("m1 is loading"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn of_two_overrules_that_overlap_at_most_one_is_accepted() {
    for delay_ms in [0, 1, 3, 10, 100, 400] {
        let cluster = lose_one_in_a_power_cut().await;
        let disk = &cluster.members[0].disk;
        disk.set_sync_delay(Duration::from_millis(100));
        let overrule = async |member, delay_ms| {
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.node(member).overrule(command(9, 8)).await
        };
        let (first, second) = tokio::join!(overrule(0, 0), overrule(1, delay_ms));
        assert!(first.is_err() || second.is_err(), "after {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_member_of_another_overrule_does_not_hide_whom_a_member_waits_for() {
    let mut cluster = lose_one_in_a_power_cut().await;
    let id = cluster.status(0).id;
    cluster.kill(1).await;
    cluster.node(0).overrule(command(9, 8)).await.unwrap();
    cluster.kill(0).await;
    cluster.boot(1);
    sleep(seconds(2)).await;
    cluster.node(1).overrule(command(8, 8)).await.unwrap();
    cluster.boot(2);
    cluster.until_serving(2).await;
    cluster.node(1).remove_member(id).await.unwrap();
    sleep(seconds(1)).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.boot(0);
    cluster.boot(1);
    let reason = cluster.assert_waits(1).await;
    assert!(reason.starts_with("waiting for m2"), "{reason}");
    assert!(!reason.contains("tidemark resolve"), "{reason}");
}

#[tokio::test(start_paused = true)]
async fn an_overrule_that_did_not_finish_ends_nothing_later() {
    for do_others_serve in [true, false] {
        let mut cluster = cut_one_off().await;
        cluster.write(1, 1).await;
        let disk = cluster.members[0].disk.clone();
        disk.set_sync_delay(Duration::from_millis(200));
        let node = cluster.node(0);
        let overruling = tokio::spawn(async move { node.overrule(command(9, 8)).await });
        let is_written = || !cluster.files(0, "snapshot-").is_empty();
        cluster.until("its snapshot has a name", is_written).await;
        cluster.kill(0).await;
        overruling.await.unwrap().unwrap_err();
        disk.set_sync_delay(Duration::from_millis(2));
        if !do_others_serve {
            cluster.kill(1).await;
            cluster.kill(2).await;
        }
        cluster.network.heal();
        cluster.start_all();
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_data_is_set_aside_before_the_new_historys_has_arrived() {
    let mut cluster = lose_one_in_a_power_cut().await;
    cluster.kill(1).await;
    cluster.node(0).overrule(command(9, 8)).await.unwrap();
    // Member 1 has lost its disk, and learns of the new history just before its founder loses its own.
    cluster.wipe(1);
    let disk = cluster.members[1].disk.clone();
    disk.set_sync_delay(Duration::from_millis(300));
    cluster.boot(1);
    let history = cluster.status(0).history;
    cluster
        .until("it knows", || cluster.status(1).history == history)
        .await;
    cluster.kill(0).await;
    cluster.wipe(0);
    disk.set_sync_delay(Duration::from_millis(2));
    cluster.boot(0);
    sleep(seconds(2)).await;

    cluster.boot(2);
    cluster.assert_waits(2).await;
    assert!(cluster.files(2, "aside-").is_empty());
    cluster.node(2).overrule(command(8, 8)).await.unwrap();
    cluster.assert_holds(&[0, 8]).await;
}

#[tokio::test(start_paused = true)]
async fn an_overrule_keeps_what_only_a_removed_member_holds() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, lagging, removed) = cluster.roles().await;
    sleep(seconds(1)).await;
    cluster.network.cut(leader, lagging);
    cluster.write(leader, 1).await;
    let id = cluster.status(removed).id;
    cluster.node(leader).remove_member(id).await.unwrap();
    let knows = || cluster.status(removed).members.len() == 2;
    cluster.until("it knows of its removal", knows).await;
    sleep(Duration::from_millis(20)).await;
    for member in 0..3 {
        cluster.kill(member).await;
    }
    cluster.network.heal();
    cluster.boot(lagging);
    cluster.boot(removed);
    sleep(seconds(2)).await;
    let refusal = refusal(&cluster, lagging).await;
    assert!(refusal.contains("holds a longer log"), "{refusal}");
    cluster.node(removed).overrule(command(9, 8)).await.unwrap();
    cluster.assert_holds(&[0, 9]).await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_member_does_not_choose_between_unrelated_histories() {
    let mut cluster = Cluster::stopped(3, 1);
    for (member, value) in [(0, 7), (2, 8)] {
        let (config, disk) = (cluster.config(member), cluster.members[member].disk.clone());
        found(&config, &disk, chunks(vec![value])).await.unwrap();
        cluster.boot(member);
    }
    sleep(seconds(1)).await;
    cluster.boot(1);
    let reason = cluster.assert_waits(1).await;
    assert!(reason.contains("different histories"), "{reason}");
    cluster.kill(2).await;
    cluster.wipe(2);
    cluster.boot(2);
    cluster.assert_holds(&[7]).await;
}

#[tokio::test(start_paused = true)]
async fn an_overrule_keeps_a_removal_that_is_only_in_its_log() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, survivor, removed) = cluster.roles().await;
    let id = cluster.status(removed).id;
    cluster.kill(removed).await;
    sleep(seconds(1)).await;
    let disk = cluster.members[survivor].disk.clone();
    disk.set_sync_delay(Duration::from_millis(200));
    let node = cluster.node(leader);
    let cut = async {
        sleep(Duration::from_millis(150)).await;
        cluster.network.cut(leader, survivor);
    };
    tokio::join!(node.remove_member(id), cut).0.unwrap();
    cluster.kill(leader).await;
    sleep(seconds(5)).await;
    assert_eq!(cluster.status(survivor).members.len(), 3);
    cluster
        .node(survivor)
        .overrule(command(9, 8))
        .await
        .unwrap();
    assert_eq!(cluster.status(survivor).members.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_member_rejoins_after_overrules_that_were_abandoned() {
    for attempts in [1, 2] {
        let mut cluster = Cluster::start(3, 1).await;
        cluster.lead(0, &[0, 1, 2]).await;
        cluster.write(0, 1).await;
        sleep(seconds(1)).await;
        cluster.kill(1).await;
        cluster.kill(2).await;
        cluster.kill(0).await;
        cluster.boot(0);
        sleep(seconds(2)).await;
        for _ in 0..attempts {
            abandon_overrule(&cluster, 0).await;
            let reason = cluster.assert_waits(0).await;
            assert!(reason.contains("did not finish"), "{reason}");
        }
        cluster.start_all();
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_reaches_itself_at_a_former_url_can_be_overruled() {
    let mut cluster = lose_one_in_a_power_cut().await;
    cluster.network.redirect(0..1, 2, 0);
    cluster.node(0).overrule(command(9, 8)).await.unwrap();
    cluster.write(0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_overrule_does_not_count_as_a_lost_disk() {
    for emptied in [2, 1] {
        let mut cluster = lose_one_in_a_power_cut().await;
        if emptied == 1 {
            // Only members 0 and 1 hold the last write.
            cluster.boot(2);
            cluster.settle().await;
            cluster.kill(2).await;
            cluster.write(0, 1).await;
            for member in [0, 1] {
                cluster.kill(member).await;
                cluster.boot(member);
            }
            sleep(seconds(2)).await;
        }
        abandon_overrule(&cluster, 0).await;
        sleep(seconds(5)).await;
        if emptied == 1 {
            cluster.kill(1).await;
        }
        cluster.wipe(emptied);
        cluster.start_all();
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn after_an_abandoned_overrule_a_member_keeps_the_only_copy_of_a_write() {
    let mut cluster = Cluster::start(3, 1).await;
    sleep(seconds(1)).await;
    let old_copy = cluster.members[1].disk.copy();
    cluster.kill(2).await;
    cluster.write(0, 1).await;
    cluster.kill(1).await;
    cluster.members[1].disk = old_copy;
    sleep(seconds(5)).await;
    abandon_overrule(&cluster, 0).await;
    sleep(seconds(1)).await;
    cluster.start_all();
    cluster.assert_holds_all_writes().await;
    assert!(cluster.files(0, "aside-").is_empty());
}

#[tokio::test(start_paused = true)]
async fn after_an_abandoned_overrule_nothing_moves_until_every_voter_is_back() {
    for is_empty_one_first in [false, true] {
        let mut cluster = lose_one_in_a_power_cut().await;
        let history = cluster.status(0).history;
        cluster.kill(1).await;
        abandon_overrule(&cluster, 0).await;
        sleep(seconds(1)).await;
        cluster.wipe(2);
        cluster.boot(if is_empty_one_first { 2 } else { 1 });
        sleep(seconds(3)).await;
        assert!(cluster.files(0, "aside-").is_empty());
        for member in cluster.running() {
            cluster.assert_waits(member).await;
            assert_eq!(cluster.status(member).history, history);
        }
        cluster.start_all();
        cluster.assert_holds_all_writes().await;
    }
}

/// Only member 0 runs, after a power cut. Its log is the longest, and ends in a confirmed write.
async fn leave_only_the_longest_log() -> Cluster {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.lead(0, &[0, 1, 2]).await;
    sleep(seconds(1)).await;
    cluster.kill(1).await;
    cluster.write(0, 1).await;
    cluster.kill(2).await;
    sleep(Duration::from_millis(20)).await;
    cluster.kill(0).await;
    cluster.boot(0);
    sleep(seconds(2)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_overrule_on_the_longest_log_needs_no_second_one() {
    let mut cluster = leave_only_the_longest_log().await;
    abandon_overrule(&cluster, 0).await;
    sleep(seconds(1)).await;
    cluster.wipe(2);
    cluster.start_all();
    cluster.assert_holds_all_writes().await;
    assert!(cluster.files(0, "aside-").is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_member_of_an_abandoned_overrule_joins_the_next() {
    let mut cluster = leave_only_the_longest_log().await;
    abandon_overrule(&cluster, 0).await;
    sleep(seconds(1)).await;
    cluster.kill(0).await;
    cluster.boot(2);
    sleep(seconds(2)).await;
    cluster.node(2).overrule(command(8, 8)).await.unwrap();
    cluster.boot(0);
    cluster.assert_holds(&[0, 8]).await;
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_at_any_moment_leaves_all_of_an_overrule_or_nothing() {
    let mut outcomes = Vec::new();
    for delay_ms in 0..24 {
        let mut cluster = leave_only_the_longest_log().await;
        let (node, mut status) = (cluster.node(0), cluster.node(0).status());
        let former = cluster.status(0).history;
        let overruling = tokio::spawn(async move { node.overrule(command(9, 8)).await });
        drop(status.wait_for(|it| it.phase == Phase::Loading).await);
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.cut_power(0).await;
        let answer = overruling.await.unwrap();
        cluster.start_all();
        cluster.order(0, Order::FoundFromDisk);
        let stands = cluster.status(cluster.settle().await).history != former;
        cluster
            .assert_holds(if stands { &[0, 9] } else { &[0] })
            .await;
        match answer {
            Ok(_) => assert!(stands, "after {delay_ms} ms"),
            Err(ChangeError::Request(Error::Unknown)) => {}
            Err(_) => assert!(!stands, "after {delay_ms} ms"),
        }
        outcomes.push(stands);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[tokio::test(start_paused = true)]
async fn a_founder_whose_disk_goes_back_to_before_its_overrule_joins_it() {
    let mut cluster = leave_only_the_longest_log().await;
    let old_copy = cluster.members[0].disk.copy();
    cluster.node(0).overrule(command(9, 8)).await.unwrap();
    cluster.start_all();
    cluster.settle().await;
    cluster.write(0, 1).await;
    cluster.kill(0).await;
    cluster.members[0].disk = old_copy;
    cluster.boot(0);
    cluster.assert_holds(&[0, 9, 1]).await;
}
