//! Files that an earlier version wrote must still open.
//!
//! Never regenerate a fixture. `tests/fixtures/make` adds those of a new release.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use bytes::Bytes;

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

const FIXTURES: [Fixture; 8] = [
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
    // Format 4.
    Fixture {
        directory: "store-0.5.0",
        lease: 0x0a3e9cb8e5509384,
    },
    // Format 5.
    Fixture {
        directory: "store-0.6.0",
        lease: 0x52f0339574919409,
    },
    // Format 6.
    Fixture {
        directory: "store-0.7.0",
        lease: 0x150af45c9630d51d,
    },
    // Format 7.
    Fixture {
        directory: "store-0.8.0",
        lease: 0x3a59860d9ef38af3,
    },
];

/// Each has pods of over 1 KiB in its snapshot and in its log, which formats 5 to 7 compress. Its file
/// `events` is what `etcdctl watch` printed of all that. The flag says whether it has a record of collections.
const OBJECTS: [(&str, bool); 4] = [
    ("objects-0.5.0", false),
    ("objects-0.6.0", true),
    ("objects-0.7.0", true),
    ("objects-0.8.0", true),
];

fn path(fixture: &str, name: &str) -> PathBuf {
    PathBuf::from_iter([env!("CARGO_MANIFEST_DIR"), "tests/fixtures", fixture, name])
}

/// The store keeps its history, which shows that all of it was read.
fn start_on_data_of(fixture: &str) -> Cluster {
    start_as(Cluster::builder(), fixture)
}

fn start_as(builder: Builder, fixture: &str) -> Cluster {
    let cluster = builder.caches(0).build();
    let store = &cluster.stores[0];
    fs::create_dir(&store.data_dir).unwrap();
    for file in fs::read_dir(path(fixture, "data"))
        .unwrap()
        .map(Result::unwrap)
    {
        fs::copy(file.path(), store.data_dir.join(file.file_name())).unwrap();
    }
    store.start();
    cluster
}

async fn start_on_backup_of(fixture: &str) -> Cluster {
    let cluster = Cluster::builder().caches(0).build();
    run_restore(&cluster, &path(fixture, "backup"), &[])
        .await
        .success();
    cluster.stores[0].start();
    cluster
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
        let cluster = start_on_data_of(fixture.directory);
        let store = &cluster.stores[0];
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
async fn a_lone_store_of_each_release_skips_ahead_with_its_keys_and_leases() {
    for fixture in &FIXTURES {
        let cluster = start_as(Cluster::builder().skipping_at_restart(), fixture.directory);
        assert_holds(&cluster.stores[0], fixture).await;
        assert!(too_old(&cluster.stores[0].etcd(), 6).await > 1 << 50);
    }
}

#[tokio::test]
async fn a_backup_of_each_release_restores() {
    for fixture in &FIXTURES {
        let cluster = start_on_backup_of(fixture.directory).await;
        assert_holds(&cluster.stores[0], fixture).await;
    }
}

/// The keys and values of a fixture's `events`. A deletion has an empty value.
fn recorded_events(fixture: &str) -> Vec<(Bytes, Bytes)> {
    let text = Bytes::from(fs::read(path(fixture, "events")).unwrap());
    let lines = Vec::from_iter(text.split(|byte| *byte == b'\n'));
    let (events, _) = lines.as_chunks();
    let events = events
        .iter()
        .map(|[_, key, value]| (text.slice_ref(key), text.slice_ref(value)));
    events.collect()
}

async fn assert_serves_objects(mut cluster: Cluster, fixture: &str, has_record: bool) {
    let mut expected = BTreeMap::new();
    expected.extend(recorded_events(fixture));
    expected.retain(|_, value| !value.is_empty());
    let (stored, _) = agreed_contents(&cluster.stores).await;
    let stored = stored
        .into_iter()
        .filter(|kv| kv.key.starts_with(b"/registry/"));
    assert_eq!(
        BTreeMap::from_iter(stored.map(|kv| (kv.key, kv.value))),
        expected
    );

    // An edge relies on the store's index of owners.
    let url = cluster.stores[0].proxied_url.clone();
    cluster.add_cache(&url, &[]).start();
    cluster.add_edge(0, &[]).start();
    for cache in &cluster.caches {
        cache.ready().await;
        let pods = cache
            .http()
            .json("/api/v1/pods?fieldSelector=spec.nodeName=node-2")
            .await;
        let [pod] = &pods["items"].as_array().unwrap()[..] else {
            panic!("{pods}");
        };
        assert_eq!(name_of(pod), "pod-2");
        assert_eq!(pod["status"]["phase"], "Running");
        if has_record {
            let tasks = "/apis/example.com/v1/tasks?fieldSelector=spec.host=node-1";
            assert_eq!(cache.http().names(tasks).await, ["task"]);
        }
    }
}

#[tokio::test]
async fn every_version_of_the_objects_in_a_data_directory_reads_back() {
    for (fixture, has_record) in OBJECTS {
        let (cluster, expected) = (start_on_data_of(fixture), recorded_events(fixture));
        cluster.ready().await;
        let mut watch = cluster.stores[0].etcd().watch("/registry/", 2).await;
        let events = watch.events(expected.len()).await.into_iter();
        let events = events.flat_map(|it| it.kv).map(|kv| (kv.key, kv.value));
        assert_eq!(Vec::from_iter(events), expected);
        assert_serves_objects(cluster, fixture, has_record).await;
    }
}

#[tokio::test]
async fn the_objects_in_a_backup_read_back() {
    for (fixture, has_record) in OBJECTS {
        assert_serves_objects(start_on_backup_of(fixture).await, fixture, has_record).await;
    }
}

/// The releases that wrote formats 1 to 4 refuse any later one, and name the file.
#[tokio::test]
async fn nothing_is_added_to_a_file_that_an_earlier_release_would_open() {
    const KEY: &str = "/written-by-this-build";
    for fixture in &FIXTURES {
        let cluster = start_on_data_of(fixture.directory);
        let store = &cluster.stores[0];
        store.etcd().put_eventually(KEY, "").await;
        store.kill();
        let files = fs::read_dir(&store.data_dir).unwrap();
        let versions: Vec<_> = files
            .map(|file| fs::read(file.unwrap().path()).unwrap())
            .filter(|bytes| bytes.windows(KEY.len()).any(|it| it == KEY.as_bytes()))
            .map(|bytes| u32::from_le_bytes(bytes[8..12].try_into().unwrap()))
            .collect();
        assert!(versions.iter().min() > Some(&4), "{versions:?}");
    }
}
