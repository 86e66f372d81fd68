//! No crash, lost disk or old disk costs an acknowledged write.

use std::fs;
use std::io::Write;
use std::path::PathBuf;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Resource;
use tidemark_proto::mvccpb::event::EventType;

use super::*;

/// etcd-io/etcd#18089
#[tokio::test]
async fn compacting_at_a_deletion_keeps_its_event() {
    let cluster = stores_keeping_history(1, &SMALL_LOG).await;
    let store = &cluster.stores[0];
    let etcd = store.etcd();
    etcd.put("/a", "1").await;
    let deleted = etcd.delete("/a").await;
    etcd.put("/b", "1").await;
    etcd.compact(deleted).await;
    let check = async || {
        let events = store.etcd().watch("/", deleted).await.events(2).await;
        let seen: Vec<_> = events
            .iter()
            .map(|event| (event.r#type(), event.kv.as_ref().unwrap().mod_revision))
            .collect();
        assert_eq!(
            seen,
            [(EventType::Delete, deleted), (EventType::Put, deleted + 1)]
        );
        assert_eq!(too_old(&store.etcd(), deleted - 1).await, deleted);
    };
    check().await;

    let before_trim = store.metric("tidemark_store_history_bytes").await;
    until("history to be freed", async || {
        store.metric("tidemark_store_history_bytes").await < before_trim
    })
    .await;
    check().await;
    store.restart().await;
    check().await;

    write_until_snapshot(store).await;
    store.restart().await;
    check().await;
}

/// etcd-io/etcd#17780
#[tokio::test]
async fn a_crash_while_compacting_away_deletions_keeps_the_revision() {
    let cluster = stores_keeping_history(1, &[]).await;
    let store = &cluster.stores[0];
    for delay_microseconds in [0, 200, 500, 1000, 5000] {
        let etcd = store.etcd();
        etcd.put("/a", "1").await;
        etcd.put("/b", "1").await;
        etcd.delete("/a").await;
        let revision = etcd.delete("/b").await;
        let mut kv = etcd.kv();
        let _ = tokio::join!(
            kv.compact(pb::CompactionRequest {
                revision,
                physical: true
            }),
            async {
                tokio::time::sleep(std::time::Duration::from_micros(delay_microseconds)).await;
                store.kill();
            }
        );
        store.restart().await;
        assert_eq!(store.etcd().put("/c", "1").await, revision + 1);
    }
}

/// xline-kv/Xline#848
#[tokio::test]
async fn concurrent_writes_get_consecutive_revisions_that_match_their_events() {
    let cluster = stores(3, &[]).await;
    let first = cluster.stores[0].etcd().revision().await + 1;
    let client = async |number: usize| {
        let (etcd, key) = (cluster.stores[number % 3].etcd(), format!("/{number}"));
        let mut written = Vec::new();
        for count in 0..1000 {
            written.push((
                etcd.put(&key, count.to_string()).await,
                key.clone().into(),
                count.to_string().into(),
            ));
        }
        written
    };
    let mut written = join_all((0..6).map(client)).await.concat();
    written.sort();
    assert!(written.iter().map(|write| write.0).eq(first..first + 6000));
    let events = cluster.stores[0]
        .etcd()
        .watch("/", first)
        .await
        .events(6000)
        .await;
    let watched = events.into_iter().map(|event| event.kv.unwrap());
    assert!(
        watched
            .map(|kv| (kv.mod_revision, kv.key, kv.value))
            .eq(written)
    );
}

/// etcd-io/etcd#13766
#[tokio::test]
async fn members_agree_after_fifty_crashes_under_load() {
    let cluster = stores(3, &SMALL_LOG).await;
    let mut random = SmallRng::seed_from_u64(14);
    loses_no_write(&cluster, &Vec::from_iter(&cluster.stores), async {
        for _ in 0..50 {
            cluster.stores[random.random_range(0..3)].restart().await;
        }
    })
    .await;
}

#[tokio::test]
async fn members_that_all_crash_together_recover_by_themselves() {
    for count in [1, 3, 5] {
        let cluster = stores_keeping_history(count, &SMALL_LOG).await;
        loses_no_write(&cluster, &Vec::from_iter(&cluster.stores), async {
            for _ in 0..3 {
                cluster.stores[0].etcd().put_eventually("/round", "").await;
                cluster.stores.iter().for_each(Node::kill);
                cluster.stores.iter().for_each(Node::start);
                cluster.ready().await;
            }
        })
        .await;
    }
}

#[tokio::test]
async fn a_rolling_restart_hands_over_and_exits_cleanly() {
    let cluster = stores(3, &[]).await;
    loses_no_write(&cluster, &Vec::from_iter(&cluster.stores), async {
        for _ in 0..3 {
            let leader = cluster.leader().await;
            assert!(leader.stop().await.success());
            leader.restart().await;
        }
    })
    .await;
}

#[tokio::test]
async fn each_member_in_turn_refills_an_emptied_disk() {
    let cluster = stores(3, &SMALL_LOG).await;
    loses_no_write(&cluster, &Vec::from_iter(&cluster.stores), async {
        for store in &cluster.stores {
            store.wipe();
            let etcd = cluster.leader().await.etcd();
            for _ in 0..30 {
                etcd.put_eventually("/bulk", noise(100_000)).await;
            }
            store.restart().await;
        }
    })
    .await;
}

#[tokio::test]
async fn an_old_disk_and_an_absentee_do_not_go_on_without_a_write() {
    let cluster = stores(3, &[]).await;
    let [a, b, c] = &cluster.stores[..] else {
        unreachable!()
    };
    a.etcd().put("/before", "").await;
    b.pause();
    let old = b.copy_disk();
    b.resume();
    c.kill();
    a.etcd().put_eventually("/acknowledged", "").await;
    a.kill();
    b.restore_disk(&old);
    b.start();
    c.start();

    for store in [b, c] {
        until("a member to say what it waits for", async || {
            let reply = store.http().try_get("/readyz").await;
            reply.is_ok_and(|reply| reply.status == 503 && reply.text().contains(&a.name))
        })
        .await;
        assert!(store.etcd().try_put("/lost", "").await.is_err());
        let stale = pb::RangeRequest {
            key: "/before".into(),
            serializable: true,
            ..Default::default()
        };
        assert!(store.etcd().try_range(stale).await.is_err());
    }
    a.start();
    assert_eq!(
        agreed_keys(&cluster.stores).await,
        ["/acknowledged", "/before"]
    );
}

/// etcd-io/etcd#14098
#[tokio::test]
async fn a_torn_tail_is_discarded() {
    for count in [1, 3] {
        let cluster = stores(count, &[]).await;
        let store = &cluster.stores[0];
        store.etcd().put("/a", "").await;
        store.kill();
        let mut log = fs::File::options()
            .append(true)
            .open(files(store, LOG).pop().unwrap())
            .unwrap();
        log.write_all(noise(777).as_bytes()).unwrap();
        store.restart().await;
        store.etcd().put_eventually("/b", "").await;
        store.restart().await;
        assert_eq!(agreed_keys(&cluster.stores).await, ["/a", "/b"]);
    }
}

#[tokio::test]
async fn damage_to_synced_data_is_repaired_from_the_others_or_stops_a_lone_member() {
    for (count, kind) in [(3, LOG), (3, SNAPSHOT), (1, LOG), (1, SNAPSHOT)] {
        let cluster = stores(count, &SMALL_LOG).await;
        let store = &cluster.stores[0];
        if kind == SNAPSHOT {
            write_until_snapshot(store).await;
        }
        for number in 0..20 {
            store.etcd().put(&format!("/{number}"), noise(1000)).await;
        }
        let (contents, _) = agreed_contents(&cluster.stores).await;
        store.kill();
        for path in files(store, kind) {
            let mut bytes = fs::read(&path).unwrap();
            let middle = bytes.iter().rposition(|&byte| byte != 0).unwrap() / 2;
            bytes[middle] ^= 1;
            fs::write(path, bytes).unwrap();
        }
        store.start();
        if count == 1 {
            assert!(!store.exited().await.success());
            assert!(store.log().contains("the data directory is damaged"));
        } else {
            assert!(agreed_contents(&cluster.stores).await.0 == contents);
        }
    }
}

#[tokio::test]
async fn a_member_whose_disk_fills_up_stops_and_recovers_once_there_is_room() {
    for count in [1, 3] {
        let cluster = Cluster::builder().stores(count).caches(0).build();
        let full = &cluster.stores[0];
        full.limits.lock().push((Resource::Fsize, 4 << 20));
        cluster.stores.iter().for_each(Node::start);
        cluster.ready().await;
        loses_no_write(&cluster, &Vec::from_iter(&cluster.stores), async {
            while full.is_running() {
                _ = full.etcd().try_put("/bulk", noise(100_000)).await;
            }
            assert_eq!(full.exited().await.code(), Some(1));
            assert!(full.log().contains("the disk failed"));
            full.limits.lock().clear();
            full.restart().await;
        })
        .await;
    }
}

const LOG: &str = "log";
const SNAPSHOT: &str = "snapshot";

/// The finished files of one kind, oldest first.
fn files(store: &Node, kind: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(&store.data_dir)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths
        .filter(|path| {
            path.file_name()
                .unwrap()
                .to_str()
                .unwrap()
                .starts_with(kind)
        })
        .collect();
    paths.sort();
    paths
}

async fn write_until_snapshot(store: &Node) {
    let etcd = store.etcd();
    until("a snapshot", async || {
        etcd.put("bulk", noise(100_000)).await;
        !files(store, SNAPSHOT).is_empty()
    })
    .await;
}
