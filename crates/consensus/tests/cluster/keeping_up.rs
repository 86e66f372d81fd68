//! Members that lag: when they serve, vote, count and lead.

use std::time::Duration;

use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use rand::RngExt;
use tidemark_consensus::{ChangeError, found};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::ledger::{chunks, command};
use crate::harness::network::url;
use crate::harness::seeded::simulate;
use crate::harness::{Cluster, name, seconds};

/// It shows none of that, but can serve as soon as its disk returns.
async fn assert_is_sent_all(cluster: &Cluster, stalled: usize, leader: usize) {
    let committed = cluster.node(leader).progress().committed;
    let has_all = || cluster.node(stalled).progress().committed >= committed;
    let sent = tokio::time::timeout(seconds(5), cluster.until("it has all", has_all));
    sent.await.unwrap();
    assert!(cluster.client(stalled).published.lock().values.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_member_whose_leader_dies_does_not_serve_before_it_has_caught_up() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, late, other) = cluster.roles().await;
    // After a refill from a snapshot, its disk shows that all that it holds is committed.
    cluster.kill(late).await;
    cluster.write(leader, 1_000).await;
    cluster.wipe(late);
    cluster.boot(late);
    cluster.settle().await;
    sleep(Duration::from_millis(300)).await;
    cluster.terminate(late).await.unwrap();
    cluster.write(leader, 1_000).await;
    cluster.set_frozen(other, true);
    let disk = &cluster.members[late].disk;
    disk.set_sync_delay(Duration::from_millis(300));
    cluster.boot(late);
    let follows = || cluster.status(late).leader.is_some();
    cluster.until("it follows the leader", follows).await;
    cluster.kill(leader).await;
    cluster.set_frozen(other, false);
    cluster.until_serving(late).await;
    assert_eq!(cluster.client(late).published.lock().values.len(), 2_000);
}

#[tokio::test(start_paused = true)]
async fn a_slow_new_member_gets_its_vote_under_load_and_serves_only_then() {
    let mut cluster = Cluster::start(3, 1).await;
    let (node, new) = (cluster.node(0), cluster.prepare_member(4));
    let disk = &cluster.members[new].disk;
    disk.set_sync_delay(Duration::from_millis(150));
    let id = node
        .add_member(name(new), url(new), false)
        .await
        .unwrap()
        .id;
    let _writer = AbortOnDropHandle::new(tokio::spawn(async move {
        while node.propose(command(0, 8)).await.is_ok() {}
    }));
    cluster.boot(new);
    cluster.until_serving(new).await;
    let members = cluster.status(new).members;
    assert!(members.iter().any(|it| it.id == id && !it.is_learner));
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_is_stuck_does_not_count_towards_a_removal() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, healthy, stuck) = cluster.roles().await;
    cluster.members[stuck].disk.set_sync_delay(seconds(1_000));
    cluster.write(leader, 3).await;
    sleep(seconds(2)).await;
    let removal = cluster
        .node(leader)
        .remove_member(cluster.status(healthy).id)
        .await;
    assert!(
        matches!(removal, Err(ChangeError::Refused(_))),
        "{removal:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_leader_hands_over_when_its_stalled_disk_holds_up_a_snapshot() {
    // A state this large is synced several times as it is saved.
    const HELD: usize = 600_000;
    let mut cluster = Cluster::stopped(3, 1);
    let (config, disk) = (cluster.config(0), cluster.members[0].disk.clone());
    found(&config, &disk, chunks(vec![0; HELD])).await.unwrap();
    cluster.start_all();
    let (leader, follower, _) = cluster.roles().await;
    cluster.members[leader].disk.set_sync_delay(seconds(10_000));
    // A snapshot comes due once the log's work is as large as the state.
    for _ in 0..24 {
        cluster
            .node(follower)
            .propose(command(0, 1 << 20))
            .await
            .unwrap();
    }
    sleep(seconds(1)).await;
    // These compress to nearly nothing, so the log's own limit is never reached.
    for value in 0..60 {
        let written = cluster
            .node(follower)
            .propose(command(value, 1 << 20))
            .await;
        assert_eq!(written, Ok(HELD + 24 + value as usize));
    }
    assert!(!cluster.status(leader).is_leader());
}

/// That one's frozen state would stay in memory beside the new one.
#[tokio::test(start_paused = true)]
async fn a_follower_that_installs_a_snapshot_gives_up_the_one_that_it_is_saving() {
    let mut cluster = Cluster::stopped(3, 1);
    let (config, disk) = (cluster.config(0), cluster.members[0].disk.clone());
    // A state this large is synced several times as it is saved.
    let state = chunks(vec![0; 600_000]);
    found(&config, &disk, state).await.unwrap();
    cluster.start_all();
    let (leader, late, _) = cluster.roles().await;
    let (node, disk) = (cluster.node(leader), cluster.members[late].disk.clone());
    let is_saving = || !cluster.files(late, "tmp-snapshot").is_empty();
    disk.set_sync_delay(Duration::from_millis(50));
    let mut polls = 0;
    while !is_saving() {
        // The log is idle whenever a snapshot begins, so that only the snapshot gets stuck.
        if polls % 100 == 0 {
            node.propose(command(0, 1 << 20)).await.unwrap();
        }
        polls += 1;
        sleep(Duration::from_millis(5)).await;
    }
    cluster.isolate(late);
    disk.set_sync_delay(seconds(10_000));
    sleep(seconds(2)).await;
    disk.set_sync_delay(Duration::ZERO);
    // The leader drops its log behind a snapshot of its own.
    for (count, bytes) in [(1_000, 200), (48, 1 << 20)] {
        for _ in 0..count {
            node.propose(command(0, bytes)).await.unwrap();
        }
    }
    sleep(seconds(2)).await;
    assert!(is_saving());
    cluster.network.heal();
    let count = |member| cluster.client(member).published.lock().values.len();
    let has_all = || count(late) == count(leader);
    cluster.until("it has caught up", has_all).await;
    cluster
        .until("it has stopped saving", || !is_saving())
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_with_a_stalled_disk_keeps_up_under_a_new_leader() {
    let mut cluster = Cluster::start(3, 1).await;
    let (_, successor, stalled) = cluster.roles().await;
    sleep(seconds(1)).await;
    cluster.members[stalled].disk.set_sync_delay(seconds(1_000));
    cluster.lead(successor, &[0, 1, 2]).await;
    sleep(seconds(1)).await;
    for _ in 0..30 {
        let mut noise = vec![0; 100 << 10];
        cluster.random.fill(&mut noise[..]);
        cluster.node(successor).propose(noise.into()).await.unwrap();
    }
    assert_is_sent_all(&cluster, stalled, successor).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_with_a_stalled_disk_gets_the_entries_that_the_last_leader_could_not_send() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, successor, stalled) = cluster.roles().await;
    sleep(seconds(1)).await;
    cluster.members[stalled].disk.set_sync_delay(seconds(1_000));
    cluster.network.cut(leader, stalled);
    cluster.write(leader, 3).await;
    cluster.lead(successor, &[0, 1, 2]).await;
    sleep(seconds(1)).await;
    cluster.network.heal();
    assert_is_sent_all(&cluster, stalled, successor).await;
}

/// The follower's first report to the new leader may be outdated by the time it arrives.
#[test]
fn a_follower_with_a_stalled_disk_keeps_up_if_writes_follow_an_election_at_once() {
    let run = async |seed| {
        let mut cluster = Cluster::start(3, seed).await;
        let (_, successor, stalled) = cluster.roles().await;
        sleep(seconds(1) + Duration::from_millis(7 * seed)).await;
        cluster.members[stalled].disk.set_sync_delay(seconds(1_000));
        cluster.network.cut(stalled, successor);
        cluster.lead(successor, &[0, 1, 2]).await;
        for written in 0..60 {
            if written == seed % 20 {
                cluster.network.heal();
            }
            cluster.write(successor, 1).await;
        }
        assert_is_sent_all(&cluster, stalled, successor).await;
    };
    (0..200).for_each(|seed| simulate(seed, run));
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_restarts_under_load_needs_no_snapshot() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, follower, other) = cluster.roles().await;
    cluster.write(leader, 1_000).await;
    cluster.kill(follower).await;
    // It drops what the leader sends until it has heard from both.
    cluster.network.cut(other, follower);
    cluster.boot(follower);
    for _ in 0..5 {
        sleep(Duration::from_millis(100)).await;
        cluster.write(leader, 1).await;
    }
    cluster.network.heal();
    cluster.assert_holds_all_writes().await;
    let (mut registry, mut metrics) = (Registry::default(), String::new());
    cluster.node(follower).register_metrics(&mut registry);
    encode(&mut metrics, &registry).unwrap();
    assert!(metrics.contains("snapshots_installed_total 0"), "{metrics}");
}
