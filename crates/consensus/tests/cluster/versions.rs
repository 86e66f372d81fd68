//! What members know of each other's versions.

use tidemark_proto::OLDEST_PROTOCOL;
use tokio::time::sleep;

use crate::harness::ledger::command;
use crate::harness::network::url;
use crate::harness::{Cluster, name, seconds};

const PROTOCOL_OF_0_6: u32 = 3;
const NEWER: u32 = OLDEST_PROTOCOL + 1;

/// Three stopped members of a release after the oldest that may run.
fn upgraded() -> Cluster {
    let mut cluster = Cluster::stopped(3, 1);
    (cluster.members.iter_mut()).for_each(|member| member.version = NEWER);
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_member_that_restarts_learns_the_version_of_one_that_is_down() {
    for version_of_absent in OLDEST_PROTOCOL..=NEWER {
        let mut cluster = upgraded();
        cluster.members[2].version = version_of_absent;
        cluster.start_all();
        cluster.settle().await;
        cluster.kill(2).await;
        cluster.settle().await;
        for member in [0, 1] {
            cluster.terminate(member).await.unwrap();
            cluster.boot(member);
            cluster.settle().await;
            sleep(seconds(1)).await;
            assert_eq!(cluster.status(member).lowest_version, version_of_absent);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_overruled_member_still_knows_the_versions_of_the_lost_ones() {
    for version_of_absent in [OLDEST_PROTOCOL, NEWER] {
        let mut cluster = upgraded();
        cluster.members[2].version = version_of_absent;
        cluster.start_all();
        cluster.settle().await;
        cluster.kill(1).await;
        cluster.kill(2).await;
        sleep(seconds(10)).await;
        cluster.node(0).overrule(command(9, 8)).await.unwrap();
        sleep(seconds(5)).await;
        assert_eq!(cluster.status(0).lowest_version, version_of_absent);
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_of_too_old_a_release_is_refused_by_name_until_it_is_upgraded() {
    let mut cluster = upgraded();
    cluster.start_all();
    cluster.settle().await;
    cluster.terminate(2).await.unwrap();
    cluster.members[2].version = PROTOCOL_OF_0_6;
    cluster.boot(2);
    sleep(seconds(10)).await;
    cluster.node(0).propose(command(9, 8)).await.unwrap();
    assert!(cluster.node(2).read_barrier().await.is_err());
    let name = &cluster
        .status(2)
        .members
        .into_iter()
        .find(|it| it.id == cluster.status(2).id)
        .unwrap()
        .name;
    for member in [0, 1] {
        let refusals = Vec::from_iter(cluster.status(member).outdated_members.into_values());
        assert_eq!(refusals.len(), 1);
        assert!(refusals[0].contains(&format!("member {name} runs a release before 0.7.0")));
    }

    cluster.kill(2).await;
    cluster.members[2].version = NEWER;
    cluster.boot(2);
    cluster.settle().await;
    assert!((0..3).all(|member| cluster.status(member).outdated_members.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_an_emptied_member_of_0_6_is_still_refused() {
    let mut cluster = Cluster::start(3, 1).await;
    for member in 0..3 {
        cluster.kill(member).await;
    }
    cluster.wipe(2);
    cluster.members[2].version = PROTOCOL_OF_0_6;
    (0..3).for_each(|member| cluster.boot(member));
    sleep(seconds(10)).await;
    for member in [0, 1] {
        assert_eq!(cluster.status(member).outdated_members.len(), 1);
    }
    assert_eq!(cluster.node(2).progress().logged, 0);
}

#[tokio::test(start_paused = true)]
async fn an_added_member_gets_no_vote_while_it_is_older_than_all_others() {
    for version in [NEWER - 1, NEWER] {
        let mut cluster = upgraded();
        cluster.members[2].version = version;
        cluster.start_all();
        cluster.settle().await;
        let new = cluster.prepare_member(4);
        let node = cluster.node(0);
        node.add_member(name(new), url(new), false).await.unwrap();
        cluster.members[new].version = version - 1;
        cluster.boot(new);
        sleep(seconds(10)).await;
        assert!(cluster.status(0).members.iter().any(|it| it.is_learner));

        cluster.kill(new).await;
        cluster.members[new].version = version;
        cluster.boot(new);
        cluster.settle().await;
        assert!(cluster.status(0).members.iter().all(|it| !it.is_learner));
    }
}

#[tokio::test(start_paused = true)]
async fn an_added_member_never_lowers_the_version_that_all_have_reached() {
    let mut cluster = upgraded();
    cluster.start_all();
    cluster.settle().await;
    let new = cluster.prepare_member(4);
    let node = cluster.node(0);
    node.add_member(name(new), url(new), false).await.unwrap();
    for member in 0..3 {
        cluster.kill(member).await;
    }
    (0..3).for_each(|member| cluster.boot(member));
    sleep(seconds(10)).await;
    assert_eq!(cluster.status(0).lowest_version, NEWER);

    cluster.members[new].version = NEWER - 1;
    cluster.boot(new);
    sleep(seconds(10)).await;
    assert_eq!(cluster.status(0).lowest_version, NEWER);
    assert_eq!(cluster.status(0).outdated_members.len(), 1);
    assert_eq!(cluster.node(new).progress().logged, 0);
}

#[tokio::test(start_paused = true)]
async fn a_member_that_returns_with_an_older_release_than_all_had_is_refused() {
    let mut cluster = upgraded();
    cluster.start_all();
    cluster.settle().await;
    cluster.kill(2).await;
    cluster.wipe(2);
    cluster.settle().await;
    cluster.members[2].version = NEWER - 1;
    cluster.boot(2);
    sleep(seconds(10)).await;
    cluster.write(0, 1).await;
    for member in [0, 1] {
        assert_eq!(cluster.status(member).lowest_version, NEWER);
        assert_eq!(cluster.status(member).outdated_members.len(), 1);
    }
    assert_eq!(cluster.node(2).progress().logged, 0);

    cluster.kill(2).await;
    cluster.members[2].version = NEWER;
    cluster.boot(2);
    cluster.settle().await;
    cluster.assert_holds_all_writes().await;
}

/// Starts three members, of which the last is upgraded later if `is_rolling`.
async fn all_at_the_newer_version(is_rolling: bool) -> Cluster {
    let mut cluster = upgraded();
    cluster.members[2].version = NEWER - u32::from(is_rolling);
    cluster.start_all();
    cluster.settle().await;
    if is_rolling {
        sleep(seconds(5)).await;
        assert!((0..3).all(|member| cluster.status(member).required_version < NEWER));
        cluster.terminate(2).await.unwrap();
        cluster.members[2].version = NEWER;
        cluster.boot(2);
        cluster.settle().await;
    }
    sleep(seconds(5)).await;
    assert!((0..3).all(|member| cluster.status(member).required_version == NEWER));
    cluster
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_an_emptied_member_older_than_all_had_reached_is_still_refused() {
    for is_rolling in [false, true] {
        let mut cluster = all_at_the_newer_version(is_rolling).await;
        cluster.write(0, 1).await;
        for member in 0..3 {
            cluster.kill(member).await;
        }
        cluster.wipe(2);
        cluster.members[2].version = NEWER - 1;
        (0..3).for_each(|member| cluster.boot(member));
        sleep(seconds(10)).await;
        for member in [0, 1] {
            assert_eq!(cluster.status(member).outdated_members.len(), 1);
        }
        assert_eq!(cluster.node(2).progress().logged, 0);

        cluster.kill(2).await;
        cluster.members[2].version = NEWER;
        cluster.boot(2);
        cluster.settle().await;
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_restart_of_an_upgrade_changes_no_membership_while_a_voter_is_down() {
    let mut cluster = upgraded();
    cluster.members[2].version = NEWER - 1;
    cluster.start_all();
    cluster.settle().await;
    cluster.kill(1).await;
    cluster.settle().await;
    cluster.terminate(2).await.unwrap();
    cluster.members[2].version = NEWER;
    cluster.boot(2);
    cluster.settle().await;
    cluster.write(0, 1).await;
    sleep(seconds(5)).await;
    assert_eq!(cluster.status(0).lowest_version, NEWER);
    assert!(cluster.status(0).required_version < NEWER);

    cluster.boot(1);
    cluster.settle().await;
    sleep(seconds(5)).await;
    assert!((0..3).all(|member| cluster.status(member).required_version == NEWER));
}
