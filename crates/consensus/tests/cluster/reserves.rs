//! Followers that a busy leader does not need for its majority.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::harness::ledger::command;
use crate::harness::{Cluster, seconds};

const COMMIT_DELAY: Duration = Duration::from_millis(20);
const WRITERS: u64 = 6;

/// Writes `each` values from every writer. Returns how long the slowest write took.
async fn write_busily(cluster: &Cluster, member: usize, each: u64) -> Duration {
    // After each, the leader would do without reserves for long.
    cluster.network.stop_hiccups();
    sleep(seconds(1)).await;
    let writer = async |writer| {
        let mut longest = Duration::ZERO;
        for nth in 0..each {
            sleep(Duration::from_millis(writer)).await;
            let (began, node) = (Instant::now(), cluster.node(member));
            node.propose(command(writer * each + nth, 8)).await.unwrap();
            longest = longest.max(began.elapsed());
        }
        longest
    };
    let longest = join_all((0..WRITERS).map(writer)).await;
    longest.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_reserve_steps_in_for_any_stalled_disk_and_a_power_cut_then_loses_nothing() {
    for seed in 0..12 {
        let mut cluster = Cluster::start_with_commit_delay(3, seed, COMMIT_DELAY).await;
        let (stalled, wiped) = (seed as usize % 3, seed as usize / 4);
        let healthy = usize::from(stalled == 0);
        let stall = async {
            sleep(Duration::from_millis(1200 + 7 * seed)).await;
            cluster.members[stalled].disk.set_sync_delay(seconds(100));
        };
        let (longest, ()) = tokio::join!(write_busily(&cluster, healthy, 40), stall);
        assert!(longest < 3 * COMMIT_DELAY, "seed {seed}: {longest:?}");
        let written = cluster.client(healthy).read().await.unwrap();
        assert_eq!(written.len() as u64, WRITERS * 40);
        for member in 0..3 {
            cluster.cut_power(member).await;
        }
        cluster.members[stalled].disk.set_sync_delay(Duration::ZERO);
        cluster.wipe(wiped);
        cluster.start_all();
        cluster.assert_holds(&written).await;
    }
}
