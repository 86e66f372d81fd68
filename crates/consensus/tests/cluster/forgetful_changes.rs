//! Changes of members that meet an old or empty disk, each in one scripted order.

use std::time::Duration;

use tidemark_consensus::{Fatal, Phase};
use tokio::time::sleep;

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::{Cluster, name, seconds};

/// Lets bytes flow between these pairs of members only.
fn connect_only(cluster: &Cluster, pairs: &[(usize, usize)]) {
    cluster.network.heal();
    for from in 0..cluster.members.len() {
        for to in 0..cluster.members.len() {
            if !pairs.contains(&(from, to)) && !pairs.contains(&(to, from)) {
                cluster.network.cut(from, to);
            }
        }
    }
}

/// Only A knows that X is removed. X stands for election with B's vote, which B then forgets, and
/// its request reaches C after C has answered B's poll.
#[tokio::test(start_paused = true)]
async fn a_removed_member_is_not_elected_with_a_forgotten_vote() {
    for seed in 0..10 {
        let mut cluster = Cluster::start(4, seed).await;
        let a = cluster.settle().await;
        // Members campaign in the order of their ids.
        let mut followers: Vec<_> = (0..4).filter(|member| *member != a).collect();
        followers.sort_by_key(|member| cluster.status(*member).id);
        let [x, b, c] = followers[..] else { panic!() };
        cluster.write(a, 1).await;
        cluster.assert_holds_all_writes().await;
        sleep(seconds(1)).await;
        let (term, old_copy) = (cluster.status(a).term, cluster.members[b].disk.copy());

        let set_sync_delay = |cluster: &Cluster, millis| {
            for member in [x, b, c] {
                let disk = &cluster.members[member].disk;
                disk.set_sync_delay(Duration::from_millis(millis));
            }
        };
        set_sync_delay(&cluster, 200);
        let (node, id) = (cluster.node(a), cluster.status(x).id);
        let removal = tokio::spawn(async move { node.remove_member(id).await });
        sleep(Duration::from_millis(150)).await;
        for member in [x, b, c] {
            cluster.network.cut(a, member);
        }
        removal.await.unwrap().unwrap();
        set_sync_delay(&cluster, 20);

        connect_only(&cluster, &[(x, b), (x, c)]);
        let has_moved_on = |member| cluster.status(member).term > term;
        cluster.until("X stands", || has_moved_on(x)).await;
        connect_only(&cluster, &[(x, b)]);
        cluster.until("B votes", || has_moved_on(b)).await;
        cluster.set_frozen(x, true);
        sleep(Duration::from_millis(50)).await;

        cluster.kill(b).await;
        cluster.members[b].disk = old_copy;
        connect_only(&cluster, &[(a, b), (b, c)]);
        cluster.boot(b);
        let has_polled = || matches!(cluster.status(b).phase, Phase::CatchingUp | Phase::Serving);
        cluster.until("B has heard A and C", has_polled).await;

        connect_only(&cluster, &[(a, b), (x, c)]);
        cluster.set_frozen(x, false);
        let serves = || cluster.status(b).phase == Phase::Serving;
        cluster.until("A and B go on", serves).await;
        cluster.write(b, 3).await;
        sleep(Duration::from_millis(500)).await;

        cluster.network.heal();
        assert!(matches!(cluster.exit_of(x).await, Err(Fatal::Removed)));
        sleep(seconds(2)).await;
        cluster.assert_holds_all_writes().await;
    }
}

/// A learner can recover, and be promoted, without the witness of its shutdown notice hearing of it.
#[tokio::test(start_paused = true)]
async fn a_shutdown_notice_as_a_learner_does_not_vouch_for_a_later_voter() {
    let mut cluster = Cluster::start_resizable(3, 1).await;
    let (witness, first, second) = cluster.roles().await;
    let (forgetful, lagging) = (cluster.prepare_member(4), cluster.prepare_member(5));
    let node = cluster.node(first);
    let add = async |new| node.add_member(name(new), url(new), true).await.unwrap().id;
    let ids = [add(forgetful).await, add(lagging).await];
    cluster.start_all();
    cluster.settle().await;
    sleep(seconds(1)).await;
    cluster.terminate(forgetful).await.unwrap();
    let old_copy = cluster.members[forgetful].disk.copy();
    sleep(Duration::from_millis(200)).await;

    cluster.isolate(witness);
    cluster.boot(forgetful);
    sleep(seconds(5)).await;
    for id in ids {
        node.promote_member(id).await.unwrap();
        sleep(seconds(1)).await;
    }
    cluster.isolate(lagging);
    sleep(seconds(5)).await;
    cluster.write(first, 3).await;

    cluster.kill(forgetful).await;
    cluster.members[forgetful].disk = old_copy;
    connect_only(&cluster, &[(forgetful, witness), (first, second)]);
    cluster.boot(forgetful);
    sleep(seconds(5)).await;
    connect_only(&cluster, &[(lagging, forgetful), (lagging, witness)]);
    sleep(seconds(10)).await;
    assert!(cluster.client(lagging).read().await.is_err());
    cluster.network.heal();
    cluster.assert_holds_all_writes().await;
}

/// Writes and a removal are committed by the leader and the member that leaves. The one that stays
/// hears of the removal, but has none of it when the leader loses its disk.
#[tokio::test(start_paused = true)]
async fn two_voters_do_not_go_on_without_what_a_removed_third_helped_to_commit() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, lagging, removed) = cluster.roles().await;
    sleep(seconds(1)).await;
    cluster.network.cut(leader, lagging);
    cluster.write(leader, 3).await;
    let id = cluster.status(removed).id;
    cluster.node(leader).remove_member(id).await.unwrap();
    assert!(matches!(
        cluster.exit_of(removed).await,
        Err(Fatal::Removed)
    ));
    cluster.kill(lagging).await;
    cluster.network.heal();
    cluster.boot(lagging);
    let mut status = cluster.node(lagging).status();
    let has_heard = status.wait_for(|status| status.members.len() == 2);
    drop(has_heard.await.unwrap());
    cluster.kill(leader).await;
    cluster.wipe(leader);
    cluster.boot(leader);
    let reason = cluster.assert_waits(leader).await;
    assert!(reason.contains("tidemark overrule"), "{reason}");
    let node = cluster.node(lagging);
    node.overrule(command(9, 8)).await.unwrap();
    cluster.assert_holds(&[9]).await;
}

/// The one that stays has the removal, but not the writes behind it, when the leader's disk is lost.
#[tokio::test(start_paused = true)]
async fn a_removed_member_helps_to_commit_nothing_after_its_removal() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, stays, removed) = cluster.roles().await;
    sleep(seconds(1)).await;
    cluster.network.cut(stays, leader);
    let disk = &cluster.members[removed].disk;
    disk.set_sync_delay(Duration::from_millis(200));
    let (node, id) = (cluster.node(leader), cluster.status(removed).id);
    // This sync holds up the removal and the write, which then share the next.
    let (first, remover) = (node.clone(), node.clone());
    tokio::spawn(async move { first.propose(command(0, 8)).await });
    sleep(Duration::from_millis(10)).await;
    tokio::spawn(async move { remover.remove_member(id).await });
    sleep(Duration::from_millis(100)).await;
    cluster.network.cut(leader, stays);
    let is_acknowledged = node.propose(command(1, 8)).await.is_ok();

    cluster.kill(leader).await;
    cluster.kill(stays).await;
    cluster.wipe(leader);
    cluster.network.heal();
    cluster.start_all();
    assert!(matches!(
        cluster.exit_of(removed).await,
        Err(Fatal::Removed)
    ));
    cluster.settle().await;
    let values = cluster.client(stays).read().await.unwrap();
    assert!(!is_acknowledged || values.contains(&1), "{values:?}");
}

#[tokio::test(start_paused = true)]
async fn an_emptied_retired_machine_does_not_disturb_its_namesake() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, _, retired) = cluster.roles().await;
    let node = cluster.node(leader);
    let id = cluster.status(retired).id;
    node.remove_member(id).await.unwrap();
    cluster.exit_of(retired).await.unwrap_err();
    let namesake = cluster.prepare_member(3);
    cluster.pass_name(retired, namesake);
    for member in cluster.running() {
        cluster.terminate(member).await.unwrap();
        cluster.boot(member);
        cluster.settle().await;
    }
    let node = cluster.node(leader);
    let adding = node.add_member(name(retired), url(namesake), false);
    adding.await.unwrap();
    cluster.boot(namesake);
    cluster.settle().await;

    cluster.wipe(retired);
    cluster.boot(retired);
    for _ in 0..100 {
        sleep(Duration::from_millis(100)).await;
        cluster.write(namesake, 1).await;
        assert!(matches!(
            cluster.status(retired).phase,
            Phase::Waiting(_) | Phase::Loading
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_added_again_after_an_overrule_starts_from_its_old_disk() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.write(0, 3).await;
    cluster.assert_holds_all_writes().await;
    let old_id = cluster.status(1).id;
    cluster.kill(1).await;
    cluster.kill(2).await;
    sleep(seconds(5)).await;
    let node = cluster.node(0);
    node.overrule(command(9, 8)).await.unwrap();
    cluster.settle().await;
    node.remove_member(old_id).await.unwrap();
    let id = node.add_member(name(1), url(1), false).await.unwrap().id;
    cluster.boot(1);
    cluster.assert_holds(&[0, 1, 2, 9]).await;
    assert_eq!(cluster.status(1).id, id);
}

/// The shutdown notice is held up in the network while two more voters make its witness dispensable.
#[tokio::test(start_paused = true)]
async fn a_shutdown_notice_that_arrives_after_a_change_of_members_is_void() {
    let mut cluster = Cluster::start_resizable(3, 1).await;
    let (witness, forgetful, other) = cluster.roles().await;
    let learners = [cluster.prepare_member(4), cluster.prepare_member(5)];
    let node = cluster.node(witness);
    let add = async |new| node.add_member(name(new), url(new), true).await.unwrap().id;
    let ids = [add(learners[0]).await, add(learners[1]).await];
    cluster.start_all();
    cluster.settle().await;
    sleep(seconds(1)).await;
    cluster.network.cut(forgetful, witness);
    cluster.terminate(forgetful).await.unwrap();
    let old_copy = cluster.members[forgetful].disk.copy();
    for id in ids {
        node.promote_member(id).await.unwrap();
        sleep(Duration::from_millis(300)).await;
    }
    cluster.network.heal();
    sleep(Duration::from_millis(200)).await;

    cluster.isolate(witness);
    cluster.boot(forgetful);
    sleep(seconds(5)).await;
    cluster.write(other, 3).await;
    cluster.kill(forgetful).await;
    cluster.members[forgetful].disk = old_copy;
    connect_only(&cluster, &[(forgetful, witness)]);
    cluster.boot(forgetful);
    cluster.assert_waits(forgetful).await;
}
