//! Files that an earlier version wrote must still open.
//!
//! Never regenerate a fixture. When a format changes, add a directory beside the old one.

use std::fs;
use std::path::PathBuf;

use super::new_history::run_restore;
use super::*;

/// What a release left behind. It was written with `etcdctl`, one revision each, from revision 2:
///
/// ```text
/// put /a 1;  put /leased x (on LEASE);  put /gone 1;  del /gone;  put /a 2;  compact 5
/// put /padding (until a snapshot was taken);  then, in the log only:
/// del /padding;  txn { put /b 1, put /c 1 };  keep LEASE alive;  grant and revoke another lease
/// ```
struct Fixture {
    directory: &'static str,
    lease: i64,
}

const FIXTURES: [Fixture; 4] = [
    Fixture {
        directory: "store-v1",
        lease: 0x27135e08e4d0d92f,
    },
    // Its last lease holds `/revoked`, and ends by a guarded revocation, in a log of format 1.
    Fixture {
        directory: "store-0.2.0",
        lease: 0x53116b3e97a34995,
    },
    // Format 2.
    Fixture {
        directory: "store-0.3.0",
        lease: 0x592c4c165927ae83,
    },
    // Format 3.
    Fixture {
        directory: "store-0.4.0",
        lease: 0x160edb4ee31198f4,
    },
];

impl Fixture {
    fn path(&self, name: &str) -> PathBuf {
        let root = env!("CARGO_MANIFEST_DIR");
        PathBuf::from_iter([root, "tests/fixtures", self.directory, name])
    }

    fn copy_data_to(&self, store: &Node) {
        fs::create_dir(&store.data_dir).unwrap();
        for file in fs::read_dir(self.path("data")).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), store.data_dir.join(file.file_name())).unwrap();
        }
    }
}

async fn assert_holds(store: &Node, fixture: &Fixture) {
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
    let lease = time_to_live(&store.etcd(), fixture.lease).await;
    assert_eq!(lease.keys, ["/leased"]);
    store.etcd().put("/new", "").await;
}

#[tokio::test]
async fn a_data_directory_of_each_release_opens_with_its_history() {
    for fixture in &FIXTURES {
        let cluster = Cluster::builder().caches(0).build();
        let store = &cluster.stores[0];
        fixture.copy_data_to(store);
        store.start();
        assert_holds(store, fixture).await;
        assert_eq!(too_old(&store.etcd(), 4).await, 5);
        let events = store.etcd().watch("/", 5).await.events(2).await;
        let keys = events
            .iter()
            .take(2)
            .map(|event| &event.kv.as_ref().unwrap().key);
        assert!(keys.eq(["/gone", "/a"].iter()));
        // The log now has segments of both formats.
        store.etcd().delete("/new").await;
        store.kill();
        store.start();
        assert_holds(store, fixture).await;
    }
}

#[tokio::test]
async fn a_backup_of_each_release_restores() {
    for fixture in &FIXTURES {
        let cluster = Cluster::builder().caches(0).build();
        let backup = fixture.path("backup");
        run_restore(&cluster, &backup, &[]).await.success();
        cluster.stores[0].start();
        assert_holds(&cluster.stores[0], fixture).await;
    }
}

/// The releases that wrote formats 1 to 3 refuse any later one, and name the file.
#[tokio::test]
async fn nothing_is_added_to_a_file_that_an_earlier_release_would_open() {
    const KEY: &str = "/written-by-this-build";
    for fixture in &FIXTURES {
        let cluster = Cluster::builder().caches(0).build();
        let store = &cluster.stores[0];
        fixture.copy_data_to(store);
        store.start();
        store.etcd().put_eventually(KEY, "").await;
        store.kill();
        let files = fs::read_dir(&store.data_dir).unwrap();
        let versions: Vec<_> = files
            .map(|file| fs::read(file.unwrap().path()).unwrap())
            .filter(|bytes| bytes.windows(KEY.len()).any(|it| it == KEY.as_bytes()))
            .map(|bytes| u32::from_le_bytes(bytes[8..12].try_into().unwrap()))
            .collect();
        assert!(versions.iter().min() > Some(&3), "{versions:?}");
    }
}
