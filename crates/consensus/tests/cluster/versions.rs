//! What members know of each other's versions.

use tokio::time::sleep;

use crate::harness::ledger::command;
use crate::harness::{Cluster, seconds};

#[tokio::test(start_paused = true)]
async fn a_member_that_restarts_learns_the_version_of_one_that_is_down() {
    for version_of_absent in [0, 1] {
        let mut cluster = Cluster::stopped(3, 1);
        for (member, version) in cluster.members.iter_mut().zip([1, 1, version_of_absent]) {
            member.version = version;
        }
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

        // What a member says of itself outweighs what the others remember.
        cluster.members[2].version = 0;
        cluster.boot(2);
        cluster.settle().await;
        sleep(seconds(1)).await;
        assert!((0..3).all(|member| cluster.status(member).lowest_version == 0));
    }
}

#[tokio::test(start_paused = true)]
async fn an_overruled_member_still_knows_the_versions_of_the_lost_ones() {
    for version_of_absent in [0, 1] {
        let mut cluster = Cluster::stopped(3, 1);
        for (member, version) in cluster.members.iter_mut().zip([1, 1, version_of_absent]) {
            member.version = version;
        }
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
