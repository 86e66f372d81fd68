//! Adding, removing and replacing members.

use std::time::Duration;

use tidemark_consensus::{ChangeError, Fatal, Order, Phase};
use tokio::time::sleep;

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::{Cluster, name, seconds};

/// Adds and starts one more member, and waits for its vote.
async fn grow(cluster: &mut Cluster, through: usize) -> usize {
    let new = cluster.prepare_member(cluster.members.len() + 1);
    let id = cluster
        .node(through)
        .add_member(String::new(), url(new), false)
        .await
        .unwrap()
        .id;
    cluster.boot(new);
    let has_joined = || {
        let is_it = |member: &tidemark_consensus::Member| {
            member.id == id && member.name == name(new) && !member.is_learner
        };
        cluster
            .running()
            .into_iter()
            .all(|member| cluster.status(member).members.iter().any(is_it))
    };
    cluster.until("it is named and promoted", has_joined).await;
    cluster.settle().await;
    new
}

#[tokio::test(start_paused = true)]
async fn every_member_is_replaced_in_turn_while_serving() {
    for seed in 0..5 {
        let mut cluster = Cluster::start(3, seed).await;
        for old in 0..3 {
            let new = grow(&mut cluster, old).await;
            cluster.write(new, 100).await;
            cluster
                .node(new)
                .remove_member(cluster.status(old).id)
                .await
                .unwrap();
            assert!(matches!(cluster.exit_of(old).await, Err(Fatal::Removed)));
            cluster.write(new, 100).await;
        }
        for member in 3..6 {
            cluster.cut_power(member).await;
        }
        cluster.wipe(4);
        (3..6).for_each(|member| cluster.boot(member));
        cluster.assert_holds_all_writes().await;
        assert_eq!(cluster.status(4).members.len(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_member_is_replaced_under_its_own_name() {
    let mut cluster = Cluster::start(3, 1).await;
    let (_, follower, dead) = cluster.roles().await;
    let old_id = cluster.status(dead).id;
    cluster.write(dead, 5).await;
    cluster.kill(dead).await;
    cluster.write(follower, 3).await;
    cluster.node(follower).remove_member(old_id).await.unwrap();
    let new_id = cluster
        .node(follower)
        .add_member(name(dead), url(dead), false)
        .await
        .unwrap()
        .id;

    cluster.boot(dead);

    cluster.assert_holds_all_writes().await;
    assert_eq!(cluster.status(dead).id, new_id);
}

/// It must refuse them once it knows of the others, and is then given the cluster's.
async fn start_founder_with_its_first_flags(cluster: &mut Cluster) {
    cluster.list_only(0, [0]);
    cluster.boot(0);
    if cluster.files(0, "").is_empty() {
        assert!(
            cluster
                .assert_waits(0)
                .await
                .contains("list all its members")
        );
        cluster.kill(0).await;
    } else {
        assert!(matches!(cluster.exit_of(0).await, Err(Fatal::Config(_))));
    }
    cluster.list_everyone();
    cluster.boot(0);
}

#[tokio::test(start_paused = true)]
async fn a_founder_that_comes_back_with_its_first_disk_does_not_rule_alone() {
    let mut cluster = Cluster::start_resizable(1, 1).await;
    cluster.write(0, 1).await;
    let first_disk = cluster.members[0].disk.copy();
    grow(&mut cluster, 0).await;
    grow(&mut cluster, 1).await;
    cluster.resizes_freely = false;
    for disk in [first_disk, Default::default()] {
        cluster.write(2, 3).await;
        cluster.kill(0).await;
        cluster.members[0].disk = disk;
        start_founder_with_its_first_flags(&mut cluster).await;
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_learner_reads_and_writes_but_votes_only_once_promoted() {
    let mut cluster = Cluster::start(3, 1).await;
    let (_, follower, _) = cluster.roles().await;
    let (node, learner) = (cluster.node(follower), cluster.prepare_member(4));
    cluster.boot(learner);
    assert!(cluster.assert_waits(learner).await.contains("add it first"));
    cluster.kill(learner).await;

    let id = node
        .add_member(name(learner), url(learner), true)
        .await
        .unwrap()
        .id;
    assert_eq!(
        node.promote_member(id).await,
        Err(ChangeError::LearnerBehind)
    );
    cluster.boot(learner);
    cluster.settle().await;
    cluster.write(learner, 3).await;
    cluster.assert_holds_all_writes().await;
    sleep(seconds(2)).await;
    assert_eq!(
        cluster
            .status(follower)
            .members
            .iter()
            .filter(|member| member.is_learner)
            .count(),
        1
    );
    node.promote_member(id).await.unwrap();
    assert_eq!(node.promote_member(id).await, Err(ChangeError::NotLearner));
}

#[tokio::test(start_paused = true)]
async fn changes_that_are_wrong_or_would_cost_the_majority_are_refused() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, follower, dead) = cluster.roles().await;
    let node = cluster.node(follower);
    assert_eq!(
        node.add_member(name(0), url(9), false).await,
        Err(ChangeError::Exists)
    );
    assert_eq!(
        node.add_member(name(9), url(0), false).await,
        Err(ChangeError::Exists)
    );
    assert_eq!(node.remove_member(9).await, Err(ChangeError::NotFound(9)));
    cluster.kill(dead).await;
    sleep(seconds(2)).await;
    assert!(matches!(
        node.remove_member(cluster.status(leader).id).await,
        Err(ChangeError::Refused(_))
    ));

    let alone = Cluster::start(1, 1).await;
    assert!(matches!(
        alone.node(0).remove_member(alone.status(0).id).await,
        Err(ChangeError::Refused(_))
    ));
}

#[tokio::test(start_paused = true)]
async fn leadership_moves_on_request_and_before_a_clean_stop() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, follower, _) = cluster.roles().await;
    cluster
        .node(leader)
        .transfer_leadership(cluster.status(follower).id)
        .await
        .unwrap();
    assert_eq!(cluster.settle().await, follower);
    cluster.terminate(follower).await.unwrap();
    assert!(
        cluster
            .running()
            .into_iter()
            .any(|member| cluster.status(member).is_leader())
    );
}

#[tokio::test(start_paused = true)]
async fn a_sole_voter_that_crashes_while_adding_a_learner_goes_on() {
    for crash_after_ms in 0..40 {
        let mut cluster = Cluster::start_resizable(1, crash_after_ms).await;
        cluster.members[0]
            .disk
            .set_sync_delay(Duration::from_millis(10));
        let (new, node) = (cluster.prepare_member(2), cluster.node(0));
        tokio::spawn(async move { node.add_member(String::new(), url(new), false).await });
        sleep(Duration::from_millis(crash_after_ms)).await;
        cluster.cut_power(0).await;
        cluster.boot(0);
        cluster.boot(new);
        let serves = || cluster.status(0).phase == Phase::Serving;
        cluster.until("the founder serves", serves).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_founder_with_nobody_to_ask_founds_no_second_cluster() {
    let mut cluster = Cluster::start_resizable(1, 0).await;
    grow(&mut cluster, 0).await;
    grow(&mut cluster, 0).await;
    let founder = cluster.status(0).id;
    cluster.terminate(0).await.unwrap();
    cluster.settle().await;
    cluster.node(1).remove_member(founder).await.unwrap();
    cluster
        .node(1)
        .add_member(String::new(), url(0), false)
        .await
        .unwrap();
    cluster.write(1, 3).await;
    cluster.resizes_freely = false;
    start_founder_with_its_first_flags(&mut cluster).await;
    cluster.assert_holds_all_writes().await;
    assert_ne!(cluster.status(0).id, founder);
}

#[tokio::test(start_paused = true)]
async fn a_learner_with_a_faster_disk_does_not_hold_up_recovery() {
    for seed in 0..10 {
        let mut cluster = Cluster::start_resizable(1, seed).await;
        let (learner, node) = (cluster.prepare_member(2), cluster.node(0));
        node.add_member(name(learner), url(learner), true)
            .await
            .unwrap();
        cluster.boot(learner);
        cluster.settle().await;
        cluster.members[0]
            .disk
            .set_sync_delay(Duration::from_millis(200));
        tokio::spawn(async move { node.propose(command(u64::MAX, 16)).await });
        sleep(Duration::from_millis(100)).await;
        cluster.cut_power(0).await;
        cluster.resizes_freely = false;
        cluster.boot(0);
        cluster.order(0, Order::FoundFromDisk);
        let serves = || cluster.status(0).phase == Phase::Serving;
        cluster.until("the voter serves", serves).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sole_voter_that_waits_for_a_learner_lets_the_operator_remove_it() {
    let mut cluster = Cluster::start_resizable(1, 1).await;
    cluster.write(0, 1).await;
    let node = cluster.node(0);
    let added = node.add_member(String::new(), url(9), true).await.unwrap();
    cluster.terminate(0).await.unwrap();
    cluster.resizes_freely = false;
    cluster.boot(0);
    cluster.order(0, Order::FoundFromDisk);
    cluster.assert_waits(0).await;
    cluster.node(0).remove_member(added.id).await.unwrap();
    cluster.assert_holds_all_writes().await;
    assert_eq!(cluster.status(0).members.len(), 1);
}
