//! Writes, reads, elections and snapshots while the disks are sound.

use std::time::Duration;

use futures::future::join_all;
use tidemark_consensus::{Disk, Error, MAX_COMMAND_BYTES};
use tidemark_net::{Caller, Role};
use tokio::time::{Instant, sleep};

use crate::harness::ledger::command;
use crate::harness::{Cluster, SNAPSHOT_LOG_BYTES, seconds};

#[tokio::test(start_paused = true)]
async fn any_member_takes_writes_and_reads_in_clusters_of_every_size() {
    for size in 1..=5 {
        let mut cluster = Cluster::start(size, 1).await;
        for member in 0..size {
            cluster.write(member, 3).await;
            cluster.assert_holds_all_writes().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_cluster_chooses_a_history_of_its_own_and_keeps_it() {
    let (mut first, second) = (Cluster::start(3, 1).await, Cluster::start(3, 2).await);
    let history = first.status(0).history;
    assert_ne!(history, second.status(0).history);
    for member in 0..3 {
        first.cut_power(member).await;
    }
    first.start_all();
    first.assert_holds_all_writes().await;
    assert_eq!(first.status(0).history, history);
}

#[tokio::test(start_paused = true)]
async fn concurrent_proposals_each_get_their_own_reply() {
    let cluster = Cluster::start(3, 1).await;
    let nodes: Vec<_> = (0..3).map(|member| cluster.node(member)).collect();
    let places =
        join_all((0..3_000).map(|value| nodes[value % 3].propose(command(value as u64, 1_000))))
            .await;
    let values = cluster.client(0).read().await.unwrap();
    assert_eq!(values.len(), 3_000);
    for (value, place) in places.into_iter().enumerate() {
        assert_eq!(values[place.unwrap()], value as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_under_way_survives_its_leader_dying_or_freezing() {
    for seed in 0..40 {
        let mut cluster = Cluster::start(3, seed).await;
        let (leader, follower, _) = cluster.roles().await;
        cluster.write(follower, 5).await;
        match seed % 2 {
            0 => cluster.kill(leader).await,
            _ => cluster.set_frozen(leader, true),
        }
        let simulated_start = Instant::now();
        cluster.write(follower, 1).await;
        assert_eq!(
            cluster.client(follower).read().await.unwrap(),
            [0, 1, 2, 3, 4, 5]
        );
        assert!(
            simulated_start.elapsed() < Duration::from_millis(1_500),
            "seed {seed}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_thawed_leader_vouches_for_nothing() {
    for seed in 0..20 {
        let mut cluster = Cluster::start(3, seed).await;
        let (leader, follower, _) = cluster.roles().await;
        cluster.write(leader, 1).await;
        // Answers to this read's probe will be waiting when the leader thaws.
        let client = cluster.client(leader);
        tokio::spawn(async move { client.read().await });
        sleep(Duration::from_millis(seed % 3)).await;
        cluster.set_frozen(leader, true);
        cluster.write(follower, 1).await;

        let client = cluster.client(leader);
        let late_read = tokio::spawn(async move { client.read().await });
        sleep(Duration::from_millis(1)).await;
        if seed % 2 == 0 {
            cluster.isolate(leader);
        }
        cluster.set_frozen(leader, false);
        let expected = if seed % 2 == 0 {
            Err(Error::NoLeader)
        } else {
            Ok(vec![0, 1])
        };
        assert_eq!(late_read.await.unwrap(), expected, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_and_one_follower_of_five_confirm_no_read() {
    let mut cluster = Cluster::start(5, 1).await;
    let (leader, follower, other) = cluster.roles().await;
    for (inside, outside) in [leader, follower]
        .into_iter()
        .flat_map(|inside| (0..5).map(move |to| (inside, to)))
    {
        if ![leader, follower].contains(&outside) {
            cluster.network.cut(inside, outside);
            cluster.network.cut(outside, inside);
        }
    }
    cluster.write(other, 1).await;
    let (at_leader, at_follower) = (cluster.client(leader), cluster.client(follower));
    assert_eq!(
        tokio::join!(at_leader.read(), at_follower.read()),
        (Err(Error::NoLeader), Err(Error::NoLeader))
    );
}

#[tokio::test(start_paused = true)]
async fn neither_an_isolated_follower_nor_a_stall_of_all_causes_an_election() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, follower, _) = cluster.roles().await;
    let term = cluster.status(leader).term;
    cluster.isolate(follower);
    sleep(seconds(20)).await;
    cluster.network.heal();
    cluster.settle().await;
    (0..3).for_each(|member| cluster.set_frozen(member, true));
    sleep(seconds(5)).await;
    (0..3).for_each(|member| cluster.set_frozen(member, false));
    sleep(seconds(5)).await;
    cluster.write(follower, 1).await;
    assert_eq!(cluster.status(follower).term, term);
}

#[tokio::test(start_paused = true)]
async fn a_leader_is_elected_even_on_very_slow_disks() {
    let mut cluster = Cluster::start(3, 1).await;
    let (leader, follower, _) = cluster.roles().await;
    cluster
        .members
        .iter()
        .for_each(|member| member.disk.set_sync_delay(Duration::from_millis(700)));
    cluster.kill(leader).await;
    cluster.settle().await;
    cluster.write(follower, 1).await;
}

#[tokio::test(start_paused = true)]
async fn the_log_levels_off_and_a_lagging_member_catches_up_under_writes() {
    // The shorter absence is made up from the leader's disk, the longer one by snapshot.
    for (missed, installed) in [(40, 0), (1_000, 1)] {
        let mut cluster = Cluster::start(3, 1).await;
        let (leader, follower, _) = cluster.roles().await;
        cluster.kill(follower).await;
        cluster.write(leader, missed).await;
        cluster.boot(follower);
        cluster.write(leader, 300).await;
        cluster.assert_holds_all_writes().await;

        let mut registry = prometheus_client::registry::Registry::default();
        cluster.node(follower).register_metrics(&mut registry);
        let mut metrics = String::new();
        prometheus_client::encoding::text::encode(&mut metrics, &registry).unwrap();
        assert!(
            metrics.contains(&format!("raft_snapshots_installed_total {installed}\n")),
            "{metrics}"
        );
        sleep(seconds(1)).await;
        for member in &cluster.members {
            let size = |name: &String| member.disk.open(name).unwrap().size().unwrap();
            assert!(
                member.disk.list().unwrap().iter().map(size).sum::<u64>() < 3 * SNAPSHOT_LOG_BYTES
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_largest_command_passes_and_more_is_refused() {
    let cluster = Cluster::start(1, 1).await;
    let node = cluster.node(0);
    assert_eq!(
        node.propose(command(0, MAX_COMMAND_BYTES + 1)).await,
        Err(Error::TooLarge)
    );
    let largest = command(0, MAX_COMMAND_BYTES);
    let replies = join_all((0..4).map(|_| node.propose(largest.clone()))).await;
    assert_eq!(replies, [Ok(0), Ok(1), Ok(2), Err(Error::Overloaded)]);
}

#[tokio::test(start_paused = true)]
async fn only_members_may_call_the_peer_service() {
    let mut cluster = Cluster::stopped(2, 1);
    cluster.boot_serving(0, Caller::new("operator", [Role::Admin]));
    cluster.boot(1);
    assert!(cluster.assert_waits(1).await.contains("only members"));
}
