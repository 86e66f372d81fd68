//! A leader that removes itself hands over, and stays until the others know.

use std::time::Duration;

use tidemark_consensus::{ChangeError, Fatal};
use tokio::time::{sleep, timeout};

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::{Cluster, PATIENCE, name, seconds};

/// The member that stays becomes the only voter with a sync under way, and is told to take over.
#[tokio::test(start_paused = true)]
async fn a_leader_hands_over_to_a_sole_voter_that_is_still_syncing() {
    for seed in 0..20 {
        let cluster = Cluster::start_resizable(2, seed).await;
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
    let mut cluster = Cluster::start_resizable(2, 1).await;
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
    cluster.list_only(stays, [stays]);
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
async fn a_removed_member_that_is_added_again_before_it_stops_takes_its_new_id() {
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
