//! Adding, removing and replacing members.

use std::time::Duration;

use tidemark_consensus::{ChangeError, Fatal, Phase};
use tokio::time::{sleep, timeout};

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::{Cluster, PATIENCE, name, seconds};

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

#[tokio::test(start_paused = true)]
async fn a_founder_that_comes_back_with_its_first_disk_does_not_rule_alone() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.write(0, 1).await;
    let first_disk = cluster.members[0].disk.copy();
    grow(&mut cluster, 0).await;
    grow(&mut cluster, 1).await;
    for disk in [first_disk, Default::default()] {
        cluster.write(2, 3).await;
        cluster.kill(0).await;
        cluster.members[0].disk = disk;
        cluster.boot(0);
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
        let mut cluster = Cluster::start(1, crash_after_ms).await;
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
    let mut cluster = Cluster::start(1, 0).await;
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
    cluster.boot(0);
    cluster.assert_holds_all_writes().await;
    assert_ne!(cluster.status(0).id, founder);
}

#[tokio::test(start_paused = true)]
async fn a_learner_with_a_faster_disk_does_not_hold_up_recovery() {
    for seed in 0..10 {
        let mut cluster = Cluster::start(1, seed).await;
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
        cluster.boot(0);
        let serves = || cluster.status(0).phase == Phase::Serving;
        cluster.until("the voter serves", serves).await;
    }
}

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

/// A learner can recover, and be promoted, without the witness of its farewell hearing of it.
#[tokio::test(start_paused = true)]
async fn a_farewell_as_a_learner_does_not_vouch_for_a_later_voter() {
    let mut cluster = Cluster::start(3, 1).await;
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

/// The member that stays becomes the only voter with a sync under way, and is told to take over.
#[tokio::test(start_paused = true)]
async fn a_leader_hands_over_to_a_sole_voter_that_is_still_syncing() {
    for seed in 0..20 {
        let cluster = Cluster::start(2, seed).await;
        let (leader, stays, _) = cluster.roles().await;
        sleep(seconds(1)).await;
        let disk = &cluster.members[stays].disk;
        disk.set_sync_delay(Duration::from_millis(100));
        let (node, id) = (cluster.node(leader), cluster.status(leader).id);
        let writer = node.clone();
        tokio::spawn(async move {
            sleep(Duration::from_millis(50)).await;
            writer.propose(command(0, 8)).await
        });
        node.remove_member(id).await.unwrap();
        let leads = || cluster.status(stays).is_leader();
        cluster.until("the other leads", leads).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_removes_itself_stays_until_the_other_knows() {
    let mut cluster = Cluster::start(2, 1).await;
    let (leader, stays, _) = cluster.roles().await;
    cluster.write(leader, 3).await;
    sleep(seconds(1)).await;
    let disk = &cluster.members[stays].disk;
    disk.set_sync_delay(Duration::from_millis(200));
    let (node, id) = (cluster.node(leader), cluster.status(leader).id);
    let removal = tokio::spawn(async move { node.remove_member(id).await });
    sleep(Duration::from_millis(150)).await;
    cluster.network.cut(leader, stays);
    removal.await.unwrap().unwrap();
    sleep(seconds(5)).await;
    cluster.network.heal();
    assert!(matches!(cluster.exit_of(leader).await, Err(Fatal::Removed)));
    cluster.cut_power(stays).await;
    cluster.boot(stays);
    cluster.assert_holds_all_writes().await;
}

/// Has the leader of three remove itself, and cuts it off before the others hear that this is
/// committed. Returns it, and one of the others once they have a leader.
async fn strand_removed_leader(cluster: &mut Cluster) -> (usize, usize) {
    let (leader, first, second) = cluster.roles().await;
    cluster.write(leader, 3).await;
    sleep(seconds(1)).await;
    for member in [first, second] {
        let disk = &cluster.members[member].disk;
        disk.set_sync_delay(Duration::from_millis(200));
    }
    let (node, id) = (cluster.node(leader), cluster.status(leader).id);
    let remover = node.clone();
    let removal = tokio::spawn(async move { remover.remove_member(id).await });
    sleep(Duration::from_millis(150)).await;
    for member in [first, second] {
        cluster.network.cut(leader, member);
        let disk = &cluster.members[member].disk;
        disk.set_sync_delay(Duration::from_millis(2));
    }
    let cut_off = async {
        removal.await.unwrap().unwrap();
        cluster.isolate(leader);
    };
    let under_way =
        async { tokio::join!(node.propose(command(99, 8)), node.read_barrier(), cut_off) };
    let (write, read, ()) = timeout(PATIENCE, under_way).await.unwrap();
    assert!(write.is_err() && read.is_err(), "{write:?} {read:?}");
    let leads = |member| cluster.status(member).is_leader();
    cluster
        .until("another leads", || leads(first) || leads(second))
        .await;
    cluster.write(first, 3).await;
    (leader, first)
}

#[tokio::test(start_paused = true)]
async fn a_removed_member_that_is_cut_off_serves_nothing_across_restarts() {
    let mut cluster = Cluster::start(3, 1).await;
    let (removed, _) = strand_removed_leader(&mut cluster).await;
    assert!(cluster.assert_waits(removed).await.contains("was removed"));
    cluster.terminate(removed).await.unwrap();
    cluster.boot(removed);
    assert!(cluster.assert_waits(removed).await.contains("was removed"));
    cluster.cut_power(removed).await;
    cluster.boot(removed);
    assert!(cluster.assert_waits(removed).await.contains("was removed"));
    let overruled = cluster.node(removed).overrule(command(9, 8)).await;
    assert!(matches!(overruled, Err(ChangeError::Refused(_))));

    cluster.network.heal();
    let exit = cluster.exit_of(removed).await;
    assert!(matches!(exit, Err(Fatal::Removed)));
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_removed_member_that_is_added_again_before_it_stops_takes_its_new_seat() {
    let mut cluster = Cluster::start(3, 1).await;
    let (removed, stays) = strand_removed_leader(&mut cluster).await;
    let node = cluster.node(stays);
    let added = node.add_member(name(removed), url(removed), false).await;
    // Reports that are held up in the network would stop it before it hears of the addition.
    sleep(PATIENCE).await;
    cluster.network.heal();
    cluster.assert_holds_all_writes().await;
    assert_eq!(cluster.status(removed).id, added.unwrap().id);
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

/// The farewell is held up in the network while two more voters make its witness dispensable.
#[tokio::test(start_paused = true)]
async fn a_farewell_that_arrives_after_a_change_of_members_is_void() {
    let mut cluster = Cluster::start(3, 1).await;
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
