//! A member confirms and shows only what it has synced.

use std::time::Duration;

use tidemark_consensus::{Error, Phase};
use tokio::time::{sleep, timeout};

use crate::harness::ledger::command;
use crate::harness::{Cluster, seconds};

#[tokio::test(start_paused = true)]
async fn an_overrule_keeps_all_that_a_member_with_a_slow_disk_has_confirmed_or_shown() {
    for (seed, millis) in (0..).zip([30, 30, 300, 300, 100_000, 100_000]) {
        let mut cluster = Cluster::start(3, seed).await;
        let (leader, follower, _) = cluster.roles().await;
        let slow = [leader, follower][seed as usize % 2];
        let (disk, client) = (cluster.members[slow].disk.clone(), cluster.client(slow));
        disk.set_sync_delay(Duration::from_millis(millis));
        let mut confirmed = Vec::new();
        for value in 0..5 {
            let written = timeout(seconds(2), client.node.propose(command(value, 8))).await;
            confirmed.extend(written.expect("it must not keep a client").map(|_| value));
        }
        let shown = client.published.lock().values.clone();
        for member in 0..3 {
            cluster.cut_power(member).await;
        }
        disk.set_sync_delay(Duration::ZERO);
        cluster.boot(slow);
        sleep(seconds(2)).await;
        cluster.node(slow).overrule(command(99, 8)).await.unwrap();
        let kept = cluster.client(slow).read().await.unwrap();
        let is_kept = confirmed.iter().chain(&shown).all(|it| kept.contains(it));
        assert!(is_kept, "{confirmed:?} and {shown:?} are not in {kept:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_member_refuses_at_once_while_the_others_serve_and_returns_with_its_disk() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, follower, other) = cluster.roles().await;
    for stalled in [follower, leader] {
        cluster.members[stalled].disk.set_sync_delay(seconds(20));
        timeout(seconds(1), cluster.write(other, 10)).await.unwrap();
        sleep(seconds(1)).await;
        let node = cluster.node(stalled);
        assert_eq!(node.read_barrier().await, Err(Error::Recovering));
        assert_eq!(node.propose(command(0, 8)).await, Err(Error::Recovering));
        cluster.write(other, 10).await;
        assert!(!cluster.status(stalled).is_leader());
        cluster.members[stalled].disk.set_sync_delay(Duration::ZERO);
        sleep(seconds(20)).await;
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_fetches_a_snapshot_notices_its_stalled_disk() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, stalled, _) = cluster.roles().await;
    cluster.isolate(stalled);
    sleep(seconds(2)).await;
    cluster.write(leader, 1_000).await;
    sleep(seconds(2)).await;
    cluster.members[stalled].disk.set_sync_delay(seconds(20));
    cluster.network.heal();
    sleep(seconds(8)).await;
    assert_eq!(cluster.status(stalled).phase, Phase::Stalled);
    cluster.members[stalled].disk.set_sync_delay(Duration::ZERO);
    sleep(seconds(20)).await;
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_member_with_no_room_for_the_snapshot_that_it_needs_stops_serving() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, full, _) = cluster.roles().await;
    cluster.isolate(full);
    sleep(seconds(2)).await;
    cluster.write(leader, 1_000).await;
    sleep(seconds(2)).await;
    cluster.members[full].disk.set_capacity(Some(4096));
    cluster.network.heal();
    sleep(seconds(8)).await;
    assert_eq!(cluster.status(full).phase, Phase::Stalled);
    cluster.members[full].disk.set_capacity(None);
    sleep(seconds(10)).await;
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn no_member_stops_serving_when_all_disks_are_slow() {
    let cluster = Cluster::start(3, 1).await;
    let (leader, follower, other) = cluster.roles().await;
    for (member, millis) in [(leader, 1000), (other, 1100), (follower, 2500)] {
        (cluster.members[member].disk).set_sync_delay(Duration::from_millis(millis));
    }
    for value in 0..10 {
        cluster
            .node(leader)
            .propose(command(value, 8))
            .await
            .unwrap();
        for _ in 0..30 {
            sleep(Duration::from_millis(100)).await;
            assert_eq!(cluster.status(follower).phase, Phase::Serving);
        }
    }
}
