//! Memory and disk stay bounded, and a member that cannot prove freshness says so.

use std::time::{Duration, Instant};

use std::fs;

use tidemark_etcd::Error;

use super::*;

fn disk_bytes(store: &Node) -> u64 {
    let entries = fs::read_dir(&store.data_dir).unwrap().flatten();
    entries
        .filter_map(|entry| entry.metadata().ok())
        .map(|file| file.len())
        .sum()
}

#[tokio::test]
async fn memory_and_disk_level_off_under_endless_writes() {
    const MIB: u64 = 1 << 20;
    let cluster = stores(3, &[&SMALL_LOG[..], &["--history-bytes", "2MiB"]].concat()).await;
    let etcd = cluster.stores[0].etcd();
    let values: Vec<_> = (0..50).map(|_| noise(20_000)).collect();
    // 40 MB a round, over 1 MB of live data.
    for _round in 0..6 {
        for _ in 0..40 {
            etcd.put_all(
                values
                    .iter()
                    .enumerate()
                    .map(|(key, value)| (format!("/{key}"), value.clone())),
            )
            .await;
        }
        for store in &cluster.stores {
            until("history to be freed", async || {
                store.metric("tidemark_store_history_bytes").await <= 4.0 * MIB as f64
            })
            .await;
        }
    }
    for store in &cluster.stores {
        // A snapshot may hold one round, the log twice that, and the next snapshot be under way.
        until("the disk to hold less than was written", async || {
            disk_bytes(store) < 170 * MIB
        })
        .await;
    }
    assert!(too_old(&etcd, 2).await > 200);
    assert_eq!(agreed_keys(&cluster.stores).await.len(), 50);
}

#[tokio::test]
async fn old_history_is_compacted_without_cancelling_a_live_watch() {
    let cluster = stores(3, &["--history-age", "1s"]).await;
    let etcd = cluster.stores[0].etcd();
    etcd.put("/a", "first").await;
    let revision = etcd.put("/a", "second").await;
    let mut watch = etcd.watch("/", revision + 1).await;
    for store in &cluster.stores {
        until("a compaction", async || {
            store.metric("tidemark_store_compacted_revision").await == revision as f64
        })
        .await;
        assert_eq!(too_old(&store.etcd(), revision - 1).await, revision);
    }
    etcd.put("/a", "third").await;
    assert_eq!(watch.events(1).await[0].kv.as_ref().unwrap().value, "third");
}

#[tokio::test]
async fn a_large_delete_leaves_history_although_no_write_follows() {
    for limit in ["--history-bytes=1MiB", "--history-age=1s"] {
        let cluster = stores(3, &[limit]).await;
        let (etcd, value) = (cluster.stores[0].etcd(), noise(1 << 20));
        for key in 0..40 {
            etcd.put(&format!("/{}/{key}", key % 2), &value).await;
        }
        let mut live = etcd.watch("/quiet", 0).await;
        for prefix in ["/0/", "/1/"] {
            let delete = pb::DeleteRangeRequest {
                key: prefix.into(),
                range_end: prefix_end(prefix),
                prev_kv: false,
            };
            let answer = etcd.kv().delete_range(delete).await.unwrap();
            let deleted = answer.into_inner().header.unwrap().revision;
            for store in &cluster.stores {
                assert!(store.etcd().revision().await >= deleted);
                until("history to be freed", async || {
                    store.metric("tidemark_store_history_bytes").await < value.len() as f64
                })
                .await;
            }
        }
        let current = etcd.revision().await;
        assert_eq!(too_old(&etcd, current - 1).await, current);
        let mut resumed = etcd.watch("/quiet", current).await;
        let next = etcd.put("/quiet", "").await;
        for watch in [&mut live, &mut resumed] {
            let event = watch.events(1).await[0].kv.clone().unwrap();
            assert_eq!(event.mod_revision, next);
        }
    }
}

#[tokio::test]
async fn a_full_store_refuses_growth_but_takes_updates_and_deletes() {
    let cluster = stores(1, &["--quota-bytes", "1MB", "--first-revision=1"]).await;
    let (etcd, value) = (cluster.stores[0].etcd(), noise(300_000));
    for key in ["/a", "/b", "/c"] {
        etcd.put(key, &value).await;
    }
    assert!(Error::NoSpace.is(&etcd.try_put("/d", &value).await.unwrap_err()));
    assert!(Error::NoSpace.is(&etcd.try_put("/a", noise(500_000)).await.unwrap_err()));
    assert_eq!(etcd.put("/a", noise(300_000)).await, 5);
    etcd.delete("/b").await;
    etcd.put("/d", &value).await;
    assert_eq!(
        cluster.stores[0]
            .metric("tidemark_store_refused_for_space_total")
            .await,
        2.0
    );
}

#[tokio::test]
async fn a_cut_off_leader_vouches_for_nothing() {
    let cluster = stores(3, &[]).await;
    let old = cluster.leader().await;
    old.etcd().put("/a", "1").await;
    cluster.isolate(old, Link::BlackHole);
    cluster.stores_except(old)[0]
        .etcd()
        .put_eventually("/a", "2")
        .await;

    let etcd = old.etcd();
    let mut maintenance = etcd.maintenance();
    let (ready, read, backup) = tokio::join!(
        old.is_ready(),
        etcd.try_get("/a"),
        maintenance.snapshot(pb::SnapshotRequest {})
    );
    assert!(!ready && read.is_err() && backup.is_err());
    until("its status to name no leader", async || {
        let status = maintenance
            .status(pb::StatusRequest {})
            .await
            .unwrap()
            .into_inner();
        status.leader == 0 && !status.errors.is_empty()
    })
    .await;
    assert_eq!(old.http().get("/livez").await.status, 200);

    cluster.heal();
    old.ready().await;
    assert_eq!(etcd.get("/a").await.unwrap(), "2");
}

/// Only a fixed number of descriptors is kept back from clients, so files must not take more.
#[tokio::test]
async fn a_long_log_keeps_only_its_newest_segment_open() {
    let cluster = stores(1, &SMALL_LOG).await;
    let store = &cluster.stores[0];
    let count_logs = |directory: &std::path::Path| {
        let entries = fs::read_dir(directory).unwrap().flatten();
        let paths = entries.map(|entry| fs::read_link(entry.path()).unwrap_or(entry.path()));
        let is_log = |path: &std::path::PathBuf| {
            path.starts_with(&store.data_dir) && path.to_string_lossy().contains("/log-")
        };
        paths.filter(is_log).count()
    };
    let (etcd, value, mut key) = (store.etcd(), noise(400_000), 0);
    while count_logs(&store.data_dir) < 20 {
        key += 1;
        etcd.put(&format!("/{key}"), &value).await;
    }
    let open = || count_logs(format!("/proc/{}/fd", store.pid()).as_ref());
    // One more may be in the middle of its removal.
    assert!(open() <= 2, "{} are open", open());
    store.restart().await;
    assert!(open() <= 2, "{} are open after a restart", open());
}

#[tokio::test]
async fn a_member_that_lags_behind_a_delete_does_not_refuse_for_space() {
    let cluster = stores(3, &["--quota-bytes=1MiB", "--election-timeout=5s"]).await;
    let leader = cluster.leader().await;
    let (follower, value) = (cluster.stores_except(leader)[0], noise(600_000));
    follower.etcd().put("/first", &value).await;
    cluster.link(follower, leader, Link::Frozen);
    cluster.link(leader, follower, Link::Frozen);
    leader.etcd().delete("/first").await;
    let etcd = follower.etcd();
    let mut put = std::pin::pin!(etcd.try_put("/second", &value));
    let early = tokio::time::timeout(std::time::Duration::from_millis(500), &mut put).await;
    assert!(early.is_err(), "{early:?}");
    cluster.heal();
    put.await.unwrap();
}

fn json_of(bytes: usize) -> String {
    format!(r#"{{"x":"{}"}}"#, "x".repeat(bytes))
}

#[tokio::test]
async fn tiny_writes_to_a_key_that_once_held_much_json_add_little_history() {
    let cluster = stores(1, &[]).await;
    let (store, etcd) = (&cluster.stores[0], cluster.stores[0].etcd());
    etcd.put("/registry/app/state", json_of(1_000_000)).await;
    for count in 0..20 {
        etcd.put("/registry/app/state", count.to_string()).await;
    }
    assert!(store.metric("tidemark_store_history_bytes").await < 3e6);
}

#[tokio::test]
async fn a_full_store_takes_a_shorter_value_that_is_no_object() {
    let cluster = stores(1, &["--quota-bytes=1MiB"]).await;
    let etcd = cluster.stores[0].etcd();
    let keys = Vec::from_iter((0..10).map(|nth| format!("/app/{nth}")));
    for key in &keys {
        etcd.put(key, json_of(50_000)).await;
    }
    etcd.put("/fill", "x".repeat((1 << 20) - 503_000)).await;
    assert!(etcd.try_put(&keys[0], json_of(53_000)).await.is_err());
    for key in &keys {
        etcd.put(key, "x".repeat(50_000)).await;
    }
    let live_bytes = cluster.stores[0].metric("tidemark_store_live_bytes").await;
    assert!(live_bytes <= f64::from(1 << 20));
}

#[tokio::test]
async fn a_large_last_write_can_be_read_for_the_age_of_history_after_it_was_current() {
    let cluster = stores(1, &["--history-age=2s"]).await;
    let (etcd, value) = (cluster.stores[0].etcd(), noise(1 << 20));
    for key in 0..20 {
        etcd.put(&format!("/{key}"), &value).await;
    }
    let delete = pb::DeleteRangeRequest {
        key: "/".into(),
        range_end: prefix_end("/"),
        prev_kv: false,
    };
    let mut was_current = Instant::now();
    let answer = etcd.kv().delete_range(delete).await.unwrap();
    let read = pb::RangeRequest {
        key: "/0".into(),
        revision: answer.into_inner().header.unwrap().revision,
        ..Default::default()
    };
    until("the compaction", async || {
        let asked = Instant::now();
        let Ok(answer) = etcd.try_range(read.clone()).await else {
            return true;
        };
        if answer.header.unwrap().revision == read.revision {
            was_current = asked;
        }
        false
    })
    .await;
    assert!(was_current.elapsed() >= Duration::from_secs(2));
}
