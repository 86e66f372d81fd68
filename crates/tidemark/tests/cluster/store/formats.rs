//! Files that an earlier version wrote must still open.
//!
//! Never regenerate a fixture. When a format changes, add a directory beside the old one.

use std::fs;
use std::path::PathBuf;

use super::new_history::run_restore;
use super::*;

/// Written with `etcdctl`, one revision each, from revision 2:
///
/// ```text
/// put /a 1;  put /leased x (on LEASE);  put /gone 1;  del /gone;  put /a 2;  compact 5
/// put /padding (until a snapshot was taken);  then, in the log only:
/// del /padding;  txn { put /b 1, put /c 1 };  keep LEASE alive;  grant and revoke another lease
/// ```
fn fixture(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests/fixtures/store-v1", name]
        .iter()
        .collect()
}

const LEASE: i64 = 0x27135e08e4d0d92f;

async fn assert_holds_the_fixture(store: &Node) {
    let (contents, _) = agreed_contents([store]).await;
    let rows: Vec<_> = contents
        .iter()
        .map(|kv| {
            format!(
                "{}={} v{}",
                kv.key.escape_ascii(),
                kv.value.escape_ascii(),
                kv.version
            )
        })
        .collect();
    assert_eq!(rows, ["/a=2 v2", "/b=1 v1", "/c=1 v1", "/leased=x v1"]);
    assert_eq!(
        (contents[0].create_revision, contents[0].mod_revision),
        (2, 6)
    );
    assert_eq!(time_to_live(&store.etcd(), LEASE).await.keys, ["/leased"]);
    store.etcd().put("/new", "").await;
}

#[tokio::test]
async fn a_data_directory_of_format_1_opens_with_its_history() {
    let cluster = Cluster::builder().caches(0).build();
    let store = &cluster.stores[0];
    fs::create_dir(&store.data_dir).unwrap();
    for file in fs::read_dir(fixture("data")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), store.data_dir.join(file.file_name())).unwrap();
    }
    store.start();
    assert_holds_the_fixture(store).await;
    assert_eq!(too_old(&store.etcd(), 4).await, 5);
    let events = store.etcd().watch("/", 5).await.events(2).await;
    let keys = events
        .iter()
        .take(2)
        .map(|event| &event.kv.as_ref().unwrap().key);
    assert!(keys.eq(["/gone", "/a"].iter()));
}

#[tokio::test]
async fn a_backup_of_format_1_restores() {
    let cluster = Cluster::builder().caches(0).build();
    run_restore(&cluster, &fixture("backup"), &[])
        .await
        .success();
    cluster.stores[0].start();
    assert_holds_the_fixture(&cluster.stores[0]).await;
}
