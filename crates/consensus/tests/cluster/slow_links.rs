//! A message that takes longer to cross a link than a member may stay silent.

use bytes::Bytes;
use rand::RngExt;
use tidemark_consensus::{Phase, found};
use tokio::time::{Instant, sleep};

use crate::harness::ledger::{chunks, command};
use crate::harness::{Cluster, seconds};

const BYTES_PER_SECOND: usize = 500_000;

/// Begins with the value 0, and does not compress.
fn noise(cluster: &mut Cluster, bytes: usize) -> Bytes {
    let mut noise = vec![0; bytes];
    cluster.random.fill(&mut noise[8..]);
    noise.into()
}

#[tokio::test(start_paused = true)]
async fn a_large_command_only_takes_longer() {
    for (is_forwarded, is_restarted) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::start(3, 1).await;
        let (leader, follower, other) = cluster.roles().await;
        sleep(seconds(1)).await;
        let (term, large) = (cluster.status(leader).term, noise(&mut cluster, 3 << 20));
        if is_restarted {
            // The leader must then probe with the large entry.
            cluster.terminate(follower).await.unwrap();
            cluster.node(leader).propose(large).await.unwrap();
            cluster.network.limit(BYTES_PER_SECOND);
            cluster.boot(follower);
            sleep(seconds(1)).await;
            cluster.kill(other).await;
        } else {
            cluster.kill(other).await;
            cluster.network.limit(BYTES_PER_SECOND);
            let through = if is_forwarded { follower } else { leader };
            // Its caller gives up first.
            cluster.node(through).propose(large).await.unwrap_err();
        }
        sleep(seconds(9)).await;
        cluster.write(follower, 1).await;
        assert_eq!(cluster.status(leader).term, term);
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_with_large_chunks_only_takes_longer() {
    let mut cluster = Cluster::stopped(2, 1);
    let (config, disk) = (cluster.config(0), cluster.members[0].disk.clone());
    found(&config, &disk, [noise(&mut cluster, 6 << 20)].into_iter())
        .await
        .unwrap();
    cluster.network.limit(BYTES_PER_SECOND);
    cluster.start_all();
    sleep(seconds(30)).await;
    assert_eq!(cluster.status(1).phase, Phase::Serving);
}

#[tokio::test(start_paused = true)]
async fn a_slow_follower_that_fetches_a_snapshot_does_not_set_the_pace_of_writes() {
    // Much more than the buffers on the way hold.
    const STATE_BYTES: usize = 48 << 20;
    let mut cluster = Cluster::stopped(3, 1);
    let (config, disk) = (cluster.config(0), cluster.members[0].disk.clone());
    let state = chunks(vec![0; STATE_BYTES / 8]);
    found(&config, &disk, state).await.unwrap();
    cluster.network.limit_towards(2, 2 << 20);
    cluster.start_all();
    cluster.until_serving(0).await;
    let began = Instant::now();
    for value in 0..80 {
        let written = cluster.node(0).propose(command(value, 1 << 20)).await;
        written.unwrap();
    }
    assert!(began.elapsed() < seconds(4), "{:?}", began.elapsed());
    sleep(seconds(60)).await;
    assert_eq!(cluster.status(2).phase, Phase::Serving);
}
