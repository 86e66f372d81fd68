//! Ways to get a damaged value into a store, which refuses most.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde_json::json;
use tidemark_history::{Record, Revision, Snapshot, Value};
use tidemark_mvcc::State;

use super::Cluster;
use crate::store::new_history::run_restore;

/// A value for this pod's key that no cache can parse. The store takes it, because a kube-apiserver
/// could write it: it only nests too deep.
pub fn unreadable_pod(namespace: &str, name: &str) -> String {
    let metadata = json!({"name": name, "namespace": namespace, "uid": "1"});
    let nest = "[".repeat(1001) + &"]".repeat(1001);
    format!(r#"{{"apiVersion":"v1","kind":"Pod","metadata":{metadata},"spec":{{"x":{nest}}}}}"#)
}

/// One store with the data of a backup of 0.5.0, which took any value and kept the last good version
/// beside it. The pods are in the namespace `default`, and their history is gone.
///
/// | Backup | Holds |
/// | --- | --- |
/// | `twice` | `bad`, which was on n0 with `app=z`, then on n1 with `app=a`, and was then damaged twice; `new`, which has never been good; `waiting`, with no node; `other`, on n2 with `app=b` |
/// | `overwritten` | What `overwrite_pods` writes, under `pods` and `workloads` |
/// | `copied` | `db` on n1, copied to `staging/db`; `web` on n3, copied to `web-2`; `large` on n5, which has 100 KB and another name; `good` on n2 |
pub async fn start_with_damage_of_0_5(backup: &str) -> Cluster {
    let root = env!("CARGO_MANIFEST_DIR");
    let backup = PathBuf::from_iter([root, "tests/fixtures/damaged-0.5.0", backup]);
    start_from(Cluster::builder().caches(0).build(), &backup).await
}

/// One store with one value, which has `last_good` beside it as 0.5.0 would have left it.
pub async fn start_with_noted_value(key: &str, value: &[u8], last_good: &str) -> Cluster {
    let record = Record {
        value: Value::from(value).replacing(Some(last_good.as_bytes().into())),
        version: 2,
        create_revision: Revision(2),
        ..Record::tombstone(key.as_bytes().into(), Revision(3))
    };
    let head = Snapshot::from_sorted(Revision(3), [Arc::new(record)]);
    let pieces = tidemark_store::backup::pieces(State::imported(head, &BTreeMap::new()).unwrap());
    let cluster = Cluster::builder().caches(0).build();
    let backup = cluster.path().join("noted");
    std::fs::write(&backup, Vec::from_iter(pieces).concat()).unwrap();
    start_from(cluster, &backup).await
}

async fn start_from(cluster: Cluster, backup: &Path) -> Cluster {
    run_restore(&cluster, backup, &[]).await.success();
    cluster.stores[0].start();
    cluster.ready().await;
    cluster
}
