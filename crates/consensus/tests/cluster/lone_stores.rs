//! A lone store never grows, and a cluster never shrinks to one.

use std::time::Duration;

use tidemark_consensus::{ChangeError, Fatal, MemberId, Order, Phase, found};
use tokio::time::sleep;

use crate::harness::ledger::{chunks, command};
use crate::harness::network::url;
use crate::harness::{Cluster, name, seconds};

fn assert_refused<T: std::fmt::Debug>(outcome: Result<T, ChangeError>, advice: &str) {
    let is_refused = matches!(&outcome, Err(ChangeError::Refused(why)) if why.contains(advice));
    assert!(is_refused, "{outcome:?}");
}

fn id_of(cluster: &Cluster, member: usize) -> MemberId {
    let mut members = cluster.status(0).members.into_iter();
    members.find(|it| it.url == url(member)).unwrap().id
}

#[tokio::test(start_paused = true)]
async fn a_lone_store_takes_no_member_and_goes_on_serving() {
    let mut cluster = Cluster::start(1, 1).await;
    for stays_learner in [false, true] {
        let node = cluster.node(0);
        let added = node.add_member(name(1), url(1), stays_learner).await;
        assert_refused(added, "tidemark import");
        cluster.write(0, 1).await;
    }
    assert_eq!(cluster.status(0).members.len(), 1);
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_store_of_an_earlier_release_needs_an_order_only_at_its_first_start() {
    for is_from_earlier_release in [false, true] {
        let mut cluster = Cluster::stopped(1, 1);
        cluster.resizes_freely = is_from_earlier_release;
        cluster.start_all();
        cluster.settle().await;
        cluster.resizes_freely = false;
        for must_wait in [is_from_earlier_release, false] {
            sleep(seconds(3)).await;
            cluster.cut_power(0).await;
            cluster.boot(0);
            sleep(Duration::from_millis(500)).await;
            assert_eq!(cluster.status(0).phase != Phase::Serving, must_wait);
            cluster.order(0, Order::FoundFromDisk);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_store_keeps_its_learner_of_an_earlier_release_but_never_promotes_it() {
    let mut cluster = Cluster::start_resizable(1, 1).await;
    let (learner, node) = (cluster.prepare_member(2), cluster.node(0));
    let added = node.add_member(name(learner), url(learner), true).await;
    cluster.terminate(0).await.unwrap();
    cluster.resizes_freely = false;
    cluster.start_all();
    cluster.order(0, Order::FoundFromDisk);
    cluster.settle().await;
    cluster.write(learner, 1).await;
    sleep(seconds(2)).await;
    let promoted = cluster.node(0).promote_member(added.unwrap().id).await;
    assert_refused(promoted, "tidemark import");
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn the_last_two_voters_stay_even_beside_a_learner_or_a_newcomer() {
    let mut cluster = Cluster::start(2, 1).await;
    let node = cluster.node(0);
    for newcomer in [None, Some((2, true)), Some((3, false))] {
        if let Some((new, stays_learner)) = newcomer {
            let added = node.add_member(name(new), url(new), stays_learner).await;
            added.unwrap();
        }
        for member in [0, 1] {
            let removed = node.remove_member(id_of(&cluster, member)).await;
            assert_refused(removed, "never shrinks to one");
        }
        cluster.write(1, 1).await;
    }
    cluster.assert_holds_all_writes().await;
}

#[tokio::test(start_paused = true)]
async fn a_member_of_a_cluster_refuses_the_flags_of_a_lone_store() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.write(0, 3).await;
    cluster.terminate(0).await.unwrap();
    cluster.list_only(0, [0]);
    cluster.boot(0);
    let exit = cluster.exit_of(0).await;
    let is_refused = matches!(&exit, Err(Fatal::Config(why)) if why.contains("m0, m1, m2"));
    assert!(is_refused, "{exit:?}");
    cluster.list_everyone();
    cluster.boot(0);
    cluster.assert_holds_all_writes().await;
    assert!(cluster.files(0, "aside-").is_empty());
}

#[tokio::test(start_paused = true)]
async fn no_disk_from_after_an_overrule_lets_its_member_serve_alone_again() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    sleep(seconds(5)).await;
    let node = cluster.node(0);
    node.overrule(command(0, 8)).await.unwrap();
    node.remove_member(id_of(&cluster, 1)).await.unwrap();
    let last = id_of(&cluster, 2);
    assert_refused(node.remove_member(last).await, "tidemark member replace");
    let mut disks = vec![cluster.members[0].disk.copy()];

    for listed in [4, 5] {
        let new = cluster.prepare_member(listed);
        node.add_member(name(new), url(new), false).await.unwrap();
        if new == 3 {
            node.remove_member(last).await.unwrap();
            disks.push(cluster.members[0].disk.copy());
        }
        cluster.boot(new);
        cluster.until_serving(new).await;
        sleep(seconds(2)).await;
    }
    node.propose(command(1, 8)).await.unwrap();

    cluster.isolate(0);
    for disk in disks.into_iter().chain([Default::default()]) {
        cluster.kill(0).await;
        cluster.members[0].disk = disk;
        cluster.boot(0);
        cluster.assert_waits(0).await;
    }
    cluster.kill(0).await;
    cluster.list_only(0, [0, 3, 4]);
    cluster.boot(0);
    cluster.network.heal();
    cluster.assert_holds(&[0, 1]).await;
}

#[tokio::test(start_paused = true)]
async fn a_restored_member_waits_for_one_other_whatever_the_operator_removes() {
    let mut cluster = Cluster::stopped(3, 1);
    let (config, disk) = (cluster.config(0), cluster.members[0].disk.clone());
    found(&config, &disk, chunks(vec![7])).await.unwrap();
    cluster.boot(0);
    cluster.assert_waits(0).await;
    let (node, ids) = (cluster.node(0), [1, 2].map(|it| id_of(&cluster, it)));
    assert_refused(node.remove_member(ids[0]).await, "try again");
    assert_refused(node.remove_member(ids[1]).await, "tidemark restore");
    cluster.assert_waits(0).await;

    // The operator changes their mind about which of the two is lost.
    cluster.boot(1);
    sleep(seconds(2)).await;
    node.remove_member(ids[1]).await.unwrap();
    cluster.assert_holds(&[7]).await;
}
