//! A suspended member has one id on its disk and another in the cluster, which counts fewer voters
//! until it is back.

use std::time::Duration;

use tidemark_consensus::{ChangeError, MemoryDisk, Phase};
use tokio::time::sleep;

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::{Cluster, name, seconds};

/// Five ticks.
const SLOW_DIAL: Duration = Duration::from_millis(300);

/// Member 2 is suspended, and overruled after the others have lost power.
async fn overruled_while_suspended() -> Cluster {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.suspend(2).await;
    cluster.write(0, 3).await;
    cluster.cut_power(0).await;
    cluster.cut_power(1).await;
    cluster.boot(2);
    sleep(seconds(2)).await;
    cluster.node(2).overrule(command(9, 8)).await.unwrap();
    cluster
}

#[tokio::test(start_paused = true)]
async fn distant_members_pause_for_a_suspended_one_that_was_overruled_and_has_replaced_them() {
    let mut cluster = overruled_while_suspended().await;
    for lost in [0, 1] {
        let new = cluster.prepare_member(0);
        cluster.replace(lost, new).await;
        cluster.list_only(new, [2, new]);
        cluster.boot(new);
    }
    cluster.settle().await;
    (0..5).for_each(|machine| cluster.network.delay_dials(machine, SLOW_DIAL));
    cluster.start_all();
    cluster.assert_pauses(0).await;
    cluster.assert_pauses(1).await;
}

#[tokio::test(start_paused = true)]
async fn members_pause_for_a_suspended_one_that_was_overruled_and_has_restarted() {
    let mut cluster = overruled_while_suspended().await;
    cluster.terminate(2).await.unwrap();
    cluster.start_all();
    cluster.assert_pauses(0).await;
    cluster.assert_pauses(1).await;
    cluster.resolve(0).await;
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_suspended_member_returns_although_it_dials_more_slowly_than_the_others() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.suspend(2).await;
    cluster.write(0, 3).await;
    // The others stop dialling its old id.
    sleep(seconds(5)).await;
    cluster.network.delay_dials(2, SLOW_DIAL);
    cluster.boot(2);
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_distant_member_rejoins_from_a_disk_on_which_every_id_is_out_of_date() {
    let mut cluster = Cluster::start(3, 1).await;
    let copy = cluster.members[0].disk.copy();
    for member in 0..3 {
        cluster.suspend(member).await;
        cluster.boot(member);
        cluster.settle().await;
        cluster.write(member, 1).await;
    }
    cluster.kill(0).await;
    cluster.members[0].disk = copy;
    (0..3).for_each(|machine| cluster.network.delay_dials(machine, SLOW_DIAL));
    cluster.boot(0);
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_overruled_before_it_was_named_again_names_itself() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.suspend(2).await;
    cluster.kill(0).await;
    cluster.boot(2);
    sleep(seconds(4)).await;
    cluster.kill(1).await;
    sleep(seconds(4)).await;
    let own_name = || {
        let status = cluster.status(2);
        let mut members = status.members.into_iter();
        members.find(|it| it.id == status.id).unwrap().name
    };
    assert_eq!(own_name(), "");
    cluster.node(2).overrule(command(9, 8)).await.unwrap();
    // The operator's next command prints the names, so they must be right once a change is possible.
    let node = cluster.node(2);
    node.add_member(String::new(), url(3), false).await.unwrap();
    assert_eq!(own_name(), name(2));
}

/// Such histories never pause for each other.
#[tokio::test(start_paused = true)]
async fn an_overrule_is_refused_beside_a_suspended_member_with_an_unrelated_history() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.suspend(2).await;
    cluster.kill(1).await;
    cluster.members[2].disk = Cluster::start(3, 2).await.members[2].disk.copy();
    cluster.boot(2);
    sleep(seconds(5)).await;
    let refusal = cluster.node(0).overrule(command(9, 8)).await.unwrap_err();
    assert!(refusal.to_string().contains("unrelated"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_member_that_was_only_frozen_when_it_was_suspended_returns() {
    for seed in 1..5 {
        let mut cluster = Cluster::start(3, seed).await;
        let (leader, _, frozen) = cluster.roles().await;
        let (node, id) = (cluster.node(leader), cluster.status(frozen).id);
        cluster.set_frozen(frozen, true);
        sleep(seconds(seed)).await;
        node.remove_member(id).await.unwrap();
        let added = node.add_member(String::new(), url(frozen), false);
        added.await.unwrap();
        cluster.write(leader, 3).await;
        cluster.set_frozen(frozen, false);
        sleep(seconds(5)).await;
        assert!(!cluster.has_exited(frozen));
        cluster.assert_holds_all_writes().await;
        assert_eq!(cluster.voters(frozen), 3);
    }
}

/// Members 0 to 2 vote, and 3 and 4 are yet to start. They were either suspended, or are new.
async fn three_voters_of_five(were_suspended: bool) -> Cluster {
    let mut cluster = Cluster::start(if were_suspended { 5 } else { 3 }, 1).await;
    for member in [3, 4] {
        if were_suspended {
            cluster.suspend(member).await;
        } else {
            cluster.prepare_member(5);
            let node = cluster.node(0);
            let added = node.add_member(String::new(), url(member), false);
            added.await.unwrap();
        }
    }
    cluster.write(0, 1).await;
    cluster.assert_holds_all_writes().await;
    cluster
}

fn copy_first_two_disks(cluster: &Cluster) -> [MemoryDisk; 2] {
    [0, 1].map(|member| cluster.members[member].disk.copy())
}

/// Cuts all power, puts the copies back, and starts members `0..started`.
async fn restart_from(cluster: &mut Cluster, copies: [MemoryDisk; 2], started: usize) {
    for member in cluster.running() {
        cluster.cut_power(member).await;
    }
    [cluster.members[0].disk, cluster.members[1].disk] = copies;
    (0..started).for_each(|member| cluster.boot(member));
}

#[tokio::test(start_paused = true)]
async fn a_fifth_voter_waits_for_one_that_missed_the_promotion_of_the_fourth() {
    for were_suspended in [true, false] {
        let mut cluster = three_voters_of_five(were_suspended).await;
        let copies = copy_first_two_disks(&cluster);
        cluster.kill(2).await;
        cluster.boot(3);
        cluster.settle().await;
        cluster.boot(4);
        let reason = cluster.assert_waits(4).await;
        assert!(reason.starts_with("waiting for m2,"), "{reason}");
        let promoted = cluster.node(0).promote_member(cluster.status(4).id).await;
        assert_eq!(promoted, Err(ChangeError::Refused(reason)));

        cluster.boot(2);
        cluster.until_serving(4).await;
        cluster.kill(2).await;
        cluster.settle().await;
        cluster.write(4, 3).await;
        restart_from(&mut cluster, copies, 3).await;
        cluster.assert_waits(2).await;
        cluster.start_all();
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn suspending_the_voter_that_missed_a_promotion_ends_the_wait() {
    let mut cluster = three_voters_of_five(true).await;
    cluster.kill(2).await;
    cluster.boot(3);
    cluster.replace(2, 2).await;
    cluster.boot(4);
    cluster.assert_holds_all_writes().await;
    assert_eq!(cluster.voters(4), 4);
}

#[tokio::test(start_paused = true)]
async fn one_of_five_gets_its_vote_back_while_another_is_down() {
    let mut cluster = three_voters_of_five(true).await;
    cluster.start_all();
    cluster.settle().await;
    cluster.kill(2).await;
    cluster.suspend(3).await;
    cluster.boot(3);
    cluster.assert_holds_all_writes().await;
    assert_eq!(cluster.voters(3), 5);
}

#[tokio::test(start_paused = true)]
async fn two_voters_of_five_members_do_not_both_restart_on_their_own_word() {
    let mut cluster = Cluster::start(5, 1).await;
    for member in 0..5 {
        cluster.cut_power(member).await;
    }
    (0..2).for_each(|member| cluster.boot(member));
    sleep(seconds(2)).await;
    let longest = (0..2).max_by_key(|it| cluster.node(*it).progress().logged);
    let founder = cluster.node(longest.unwrap());
    founder.overrule(command(9, 8)).await.unwrap();
    cluster.settle().await;
    // One that keeps running still vouches for the other.
    cluster.kill(1).await;
    cluster.boot(1);
    cluster.settle().await;
    let copies = copy_first_two_disks(&cluster);
    cluster.start_all();
    cluster.settle().await;
    cluster.write(4, 1).await;

    restart_from(&mut cluster, copies, 2).await;
    cluster.assert_waits(0).await;
    assert!(matches!(cluster.status(1).phase, Phase::Waiting(_)));
    cluster.start_all();
    cluster.assert_holds(&[9, 0]).await;
}
