//! The store alone: durability, history, leases, limits and the operator's commands.

mod backups;
mod chosen_revisions;
mod costly_requests;
mod damaged_values;
mod durability;
mod formats;
mod founding;
mod guarded_revokes;
mod interrupted_commands;
mod late_writes;
mod leases;
mod limits;
mod lone_restarts;
mod lone_stores;
mod membership;
mod moved_directory;
mod moves;
pub mod new_history;
mod overrules;
mod random_operator;
mod refused_threads;
mod reissued_revisions;
mod removals;
pub mod resolving;
mod slow_syncs;
mod stray_endpoints;
mod unfinished_restores;
mod unnamed_members;
mod wrong_states;

use std::cell::Cell;

use tidemark_proto::etcdserverpb as pb;
use tidemark_proto::mvccpb::KeyValue;

use crate::harness::*;

/// Makes snapshots and log trimming happen within a test.
const SMALL_LOG: [&str; 2] = ["--snapshot-log-bytes", "1MiB"];

async fn stores(count: usize, arguments: &[&str]) -> Cluster {
    let builder = Cluster::builder().stores(count).caches(0);
    builder
        .skipping_at_restart()
        .store_args(arguments)
        .start()
        .await
}

/// For a test that reads the history after a restart, which a lone store would compact.
async fn stores_keeping_history(count: usize, arguments: &[&str]) -> Cluster {
    let builder = Cluster::builder().stores(count).caches(0);
    builder.store_args(arguments).start().await
}

/// Text that compresses by half at best.
fn noise(bytes: usize) -> String {
    (0..bytes).map(|_| rand::random_range('0'..='z')).collect()
}

/// Waits for each store, and checks that all hold the same keys at the same revision.
async fn agreed_contents(stores: impl IntoIterator<Item = &Node>) -> (Vec<KeyValue>, i64) {
    let stores: Vec<_> = stores.into_iter().collect();
    for store in &stores {
        store.ready().await;
    }
    // A write of unknown outcome may still land, so all are compared at one revision.
    let (contents, revision) = stores[0].etcd().list("/").await;
    for store in &stores[1..] {
        let request = pb::RangeRequest {
            key: "/".into(),
            range_end: prefix_end("/"),
            revision,
            ..Default::default()
        };
        let theirs = store.etcd().try_range(request).await.unwrap().kvs;
        assert!(
            theirs == contents,
            "{} differs from {}",
            store.name,
            stores[0].name
        );
    }
    (contents, revision)
}

async fn agreed_keys(stores: impl IntoIterator<Item = &Node>) -> Vec<String> {
    let (contents, _) = agreed_contents(stores).await;
    contents
        .iter()
        .map(|kv| String::from_utf8(kv.key.to_vec()).unwrap())
        .collect()
}

/// Runs `faults` while ten writers use every store, then checks that each write that was
/// acknowledged is in the history of every one of `survivors`, at its revision.
async fn loses_no_write(cluster: &Cluster, survivors: &[&Node], faults: impl Future<Output = ()>) {
    let done = Cell::new(false);
    let writer = async |number: usize| {
        let clients: Vec<_> = cluster.stores.iter().map(Node::etcd).collect();
        let (key, mut acknowledged) = (format!("/k{number}"), Vec::new());
        for (attempt, client) in clients.iter().cycle().enumerate().skip(number) {
            let value = format!("{attempt:<500}");
            match client.try_put(&key, &value).await {
                Ok(revision) => acknowledged.push((revision, key.clone(), attempt)),
                Err(_) => tokio::time::sleep(std::time::Duration::from_millis(5)).await,
            }
            if done.get() && !acknowledged.is_empty() {
                break;
            }
        }
        acknowledged
    };
    let (acknowledged, ()) = tokio::join!(futures::future::join_all((0..10).map(writer)), async {
        faults.await;
        done.set(true);
    });
    agreed_contents(survivors.iter().copied()).await;
    let acknowledged = acknowledged.concat();
    let last = acknowledged.iter().map(|write| write.0).max().unwrap();
    for store in survivors {
        // Nothing has been compacted since the cluster was founded.
        let first = too_old(&store.etcd(), 1).await + 1;
        let mut watch = store.etcd().watch("/", first).await;
        let events = watch.events((last + 1 - first) as usize).await;
        for (revision, key, attempt) in &acknowledged {
            let kv = events[(revision - first) as usize].kv.as_ref().unwrap();
            assert_eq!((kv.mod_revision, &kv.key[..]), (*revision, key.as_bytes()));
            assert_eq!(kv.value.trim_ascii_end(), attempt.to_string().as_bytes());
        }
    }
}

async fn put_on_lease(etcd: &Etcd, key: &'static str, lease: i64) -> i64 {
    let request = pb::PutRequest {
        key: key.into(),
        value: "leased".into(),
        lease,
        ..Default::default()
    };
    etcd.kv()
        .put(request)
        .await
        .unwrap()
        .into_inner()
        .header
        .unwrap()
        .revision
}

async fn time_to_live(etcd: &Etcd, id: i64) -> pb::LeaseTimeToLiveResponse {
    let request = pb::LeaseTimeToLiveRequest { id, keys: true };
    etcd.lease()
        .lease_time_to_live(request)
        .await
        .unwrap()
        .into_inner()
}

/// The compaction revision that a watch from `start_revision` is cancelled with.
async fn too_old(etcd: &Etcd, start_revision: i64) -> i64 {
    let response = etcd.watch("/", start_revision).await.next().await;
    assert!(
        response.canceled && response.events.is_empty(),
        "{response:?}"
    );
    response.compact_revision
}
