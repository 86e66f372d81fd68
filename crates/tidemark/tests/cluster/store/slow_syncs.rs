//! A write is confirmed only after a majority's syncs have returned.
//!
//! Killing a process cannot show that, because the kernel keeps what it wrote. So `strace` holds up
//! each sync, and a write must take at least as long. A busy machine cannot make that fail.

use std::time::{Duration, Instant};

use super::*;

/// Well under the election timeout, after which a leader with a slow disk hands over.
const DELAY: Duration = Duration::from_millis(200);

fn start_with_slow_syncs(member: &Node) {
    let delay = format!("--inject=fdatasync:delay_enter={}ms", DELAY.as_millis());
    let only_syncs = ["--follow-forks", "--trace=fdatasync", "--output=/dev/null"];
    member.start_under(&[&["strace", "--daemonize", &delay], &only_syncs[..]].concat());
}

async fn assert_writes_take(syncs: u32, member: &Node) {
    let etcd = member.etcd();
    for _ in 0..3 {
        let began = Instant::now();
        etcd.put_eventually("/a", "").await;
        let took = began.elapsed();
        assert!(
            took >= syncs * DELAY,
            "{} confirmed a write after {took:?}",
            member.name
        );
    }
}

#[tokio::test]
async fn an_only_voter_confirms_after_syncing_its_log_and_its_note() {
    let cluster = Cluster::builder().stores(1).caches(0).build();
    start_with_slow_syncs(&cluster.stores[0]);
    cluster.ready().await;
    assert_writes_take(2, &cluster.stores[0]).await;
}

#[tokio::test]
async fn one_quick_disk_of_three_confirms_nothing_whoever_leads() {
    let cluster = Cluster::builder().stores(3).caches(0).build();
    cluster.stores[0].start();
    cluster.stores[1..].iter().for_each(start_with_slow_syncs);
    cluster.ready().await;
    for member in &cluster.stores[..2] {
        let status = member
            .etcd()
            .maintenance()
            .status(pb::StatusRequest {})
            .await;
        let target_id = status.unwrap().into_inner().header.unwrap().member_id;
        until("the lead to move", async || {
            let leader = cluster.leader().await;
            let request = pb::MoveLeaderRequest { target_id };
            _ = leader.etcd().maintenance().move_leader(request).await;
            leader.name == member.name
        })
        .await;
        assert_writes_take(1, member).await;
    }
}

#[tokio::test]
async fn a_sick_follower_takes_each_write() {
    let cluster = stores(3, &[]).await;
    let follower = cluster.stores_except(cluster.leader().await)[0];
    until("the follower to count as sick", async || {
        for _ in 0..5 {
            follower.pause();
            tokio::time::sleep(DELAY).await;
            follower.resume();
            tokio::time::sleep(DELAY / 20).await;
        }
        follower.log().contains("this member is sick")
    })
    .await;
    follower.ready().await;
    follower.patient_etcd().put("/a", "").await;
}
