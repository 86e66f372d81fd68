//! Exactly what five members survive, as docs/deployment.md lists it.

use crate::harness::Cluster;

/// Members below `dead` lose power for good. The next `restarted` lose it too, and come back.
async fn struck(dead: usize, restarted: usize) -> Cluster {
    let mut cluster = Cluster::start(5, 1).await;
    cluster.write(0, 3).await;
    for member in 0..dead + restarted {
        cluster.cut_power(member).await;
    }
    (dead..dead + restarted).for_each(|member| cluster.boot(member));
    cluster
}

#[tokio::test(start_paused = true)]
async fn they_serve_while_three_keep_running_or_all_come_back() {
    for (dead, restarted) in [(2, 0), (1, 1), (0, 2), (0, 3), (0, 5)] {
        let mut cluster = struck(dead, restarted).await;
        cluster.settle().await;
        cluster.write(4, 3).await;
        cluster.assert_holds_all_writes().await;
    }
}

#[tokio::test(start_paused = true)]
async fn otherwise_they_wait_for_every_dead_member() {
    for (dead, restarted) in [(2, 1), (1, 2), (1, 4)] {
        let mut cluster = struck(dead, restarted).await;
        for member in 0..dead {
            let reason = cluster.assert_waits(dead).await;
            assert!(reason.contains(&format!("m{member}")), "{reason}");
            cluster.boot(member);
        }
        cluster.assert_holds_all_writes().await;
    }
}
