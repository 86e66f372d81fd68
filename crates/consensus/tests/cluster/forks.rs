//! A former sole voter leads from an old or empty disk, and others follow it. Only a store that
//! has grown under 0.5.0 has such a member.

use tidemark_consensus::{Fatal, MemoryDisk, Order};
use tokio::time::sleep;

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::{Cluster, name, seconds};

async fn add(cluster: &mut Cluster, through: usize, new: usize, stays_learner: bool) {
    let node = cluster.node(through);
    node.add_member(name(new), url(new), stays_learner)
        .await
        .unwrap();
    cluster.list_only(new, [through, new]);
    cluster.boot(new);
    cluster.until_serving(new).await;
}

/// Member 0 is alone, and three more machines stand ready. Only this process of it may grow.
async fn lone_member() -> Cluster {
    let mut cluster = Cluster::start_resizable(1, 1).await;
    cluster.resizes_freely = false;
    (0..3).for_each(|_| _ = cluster.prepare_member(4));
    cluster.write(0, 1).await;
    cluster
}

/// Adds members 1 and 2, and then starts member 0 from `disk` out of their reach.
async fn grow_and_fork(cluster: &mut Cluster, disk: MemoryDisk) {
    cluster.write(0, 10).await;
    add(cluster, 0, 1, false).await;
    add(cluster, 0, 2, false).await;
    cluster.kill(0).await;
    cluster.write(1, 1).await;
    cluster.split(&[0, 3]);
    cluster.members[0].disk = disk;
    cluster.boot(0);
    cluster.order(0, Order::FoundFromDisk);
}

/// Starts member 0 again as 0.5.0, which lets its fork grow.
async fn restart_resizable(cluster: &mut Cluster) {
    cluster.kill(0).await;
    cluster.resizes_freely = true;
    cluster.boot(0);
    cluster.resizes_freely = false;
}

async fn write_to_fork(cluster: &Cluster, count: u64) {
    cluster.until_serving(0).await;
    for value in 1000..1000 + count {
        cluster.node(0).propose(command(value, 8)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_forks_list_of_members_removes_nobody() {
    let mut cluster = lone_member().await;
    let old_copy = cluster.members[0].disk.copy();
    grow_and_fork(&mut cluster, old_copy).await;
    restart_resizable(&mut cluster).await;
    write_to_fork(&cluster, 100).await;
    add(&mut cluster, 0, 3, false).await;
    cluster.network.heal();
    assert!(matches!(cluster.exit_of(0).await, Err(Fatal::Diverged(_))));
    cluster.kill(3).await;
    cluster.list_only(0, 0..3);
    cluster.boot(0);
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_learner_that_followed_a_fork_stops() {
    for writes in [1, 100] {
        let mut cluster = lone_member().await;
        add(&mut cluster, 0, 3, true).await;
        cluster.kill(3).await;
        let old_copy = cluster.members[0].disk.copy();
        grow_and_fork(&mut cluster, old_copy).await;
        cluster.boot(3);
        cluster.until_serving(3).await;
        write_to_fork(&cluster, writes).await;
        cluster.network.heal();
        for member in [0, 3] {
            let exit = cluster.exit_of(member).await;
            assert!(matches!(exit, Err(Fatal::Diverged(_))));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_forks_member_that_is_added_to_the_cluster_gives_up_its_data() {
    let mut cluster = lone_member().await;
    let old_copy = cluster.members[0].disk.copy();
    grow_and_fork(&mut cluster, old_copy).await;
    restart_resizable(&mut cluster).await;
    write_to_fork(&cluster, 1).await;
    add(&mut cluster, 0, 3, true).await;
    cluster.kill(0).await;
    cluster.kill(3).await;
    cluster.network.heal();
    add(&mut cluster, 1, 3, false).await;
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_founded_a_cluster_of_its_own_stops_when_its_cluster_reaches_it() {
    let mut cluster = lone_member().await;
    grow_and_fork(&mut cluster, MemoryDisk::default()).await;
    cluster.order(0, Order::Found);
    write_to_fork(&cluster, 1).await;
    cluster.network.heal();
    sleep(seconds(1)).await;
    let reason = cluster.assert_waits(0).await;
    assert!(reason.contains("founded a cluster of its own"), "{reason}");
    cluster.write(1, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_stray_at_a_founders_url_removes_no_other_founder() {
    let mut cluster = Cluster::stopped(3, 1);
    cluster.start_all();
    let has_voted = || (0..3).all(|member| cluster.status(member).term > 0);
    cluster.until("the first election", has_voted).await;
    for member in 0..3 {
        assert_eq!(cluster.status(member).history, 0);
        cluster.kill(member).await;
    }
    let own_disk = std::mem::take(&mut cluster.members[2].disk);
    cluster.list_only(2, [2]);
    cluster.boot(2);
    cluster.order(2, Order::Found);
    cluster.until_serving(2).await;
    cluster.start_all();
    cluster.assert_waits(0).await;

    cluster.kill(2).await;
    cluster.members[2].disk = own_disk;
    cluster.list_everyone();
    cluster.boot(2);
    // Member 1 has forgotten its part in the founding that was cut short.
    cluster.order(1, Order::Found);
    let leader = cluster.settle().await;
    cluster.write(leader, 1).await;
    cluster.assert_holds_all_writes().await;
}
