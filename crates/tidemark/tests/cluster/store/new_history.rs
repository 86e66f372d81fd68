//! A restore or an overrule starts a new history, and nobody mistakes it for the old one.

use std::fs;
use std::path::{Path, PathBuf};

use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::tidemark::v1::OverruleRequest;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;

use super::resolving::{history_of, resolve, until_paused};
use super::*;

pub async fn back_up(cluster: &Cluster) -> PathBuf {
    let file = cluster.path().join("backup");
    cluster
        .cli(&["backup", file.to_str().unwrap()])
        .await
        .success();
    file
}

pub async fn run_restore(cluster: &Cluster, file: &Path, further: &[&str]) -> Output {
    let members: Vec<_> = cluster
        .stores
        .iter()
        .map(|store| format!("{}={}", store.name, store.proxied_url))
        .collect();
    let store = cluster.stores.last().unwrap();
    let (file, data_dir) = (file.to_str().unwrap(), store.data_dir.to_str().unwrap());
    let arguments = [
        "restore",
        file,
        "--name",
        &store.name,
        "--data-dir",
        data_dir,
        "--members",
        &members.join(","),
    ];
    tidemark([&arguments, further].concat()).await
}

pub async fn restore(cluster: &Cluster, file: &Path) {
    cluster.stores.iter().for_each(Node::wipe);
    run_restore(cluster, file, &[]).await.success();
    cluster.stores.iter().for_each(Node::start);
    cluster.ready().await;
}

async fn header(store: &Node) -> pb::ResponseHeader {
    let probe = pb::RangeRequest {
        key: "probe".into(),
        ..Default::default()
    };
    store.etcd().try_range(probe).await.unwrap().header.unwrap()
}

async fn assert_new_history(store: &Node, old: pb::ResponseHeader) {
    let new = header(store).await;
    assert_ne!(new.cluster_id, old.cluster_id);
    let compacted = too_old(&store.etcd(), old.revision + 1).await;
    assert!(old.revision < compacted && compacted <= new.revision);
}

#[tokio::test]
async fn restoring_twice_never_reuses_a_revision() {
    let cluster = stores(3, &[]).await;
    let store = &cluster.stores[0];
    let lease = store.etcd().grant(1000).await;
    put_on_lease(&store.etcd(), "/leased", lease).await;
    for number in 0..30 {
        store
            .etcd()
            .put(&format!("/{number}"), noise(100_000))
            .await;
    }
    let (contents, _) = agreed_contents(&cluster.stores).await;
    let file = back_up(&cluster).await;

    for _ in 0..2 {
        store.etcd().put("/lost", "").await;
        let old = header(store).await;
        restore(&cluster, &file).await;
        assert!(agreed_contents(&cluster.stores).await.0 == contents);
        assert_new_history(store, old).await;
        assert_eq!(time_to_live(&store.etcd(), lease).await.keys, ["/leased"]);
    }
}

/// kubernetes/kubernetes#107457
#[tokio::test]
async fn a_restore_under_a_running_cache_makes_its_watchers_relist() {
    const PODS: &str = "/api/v1/pods";
    let cluster = Cluster::start(3, 1).await;
    let (etcd, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    etcd.put_pod("a", "n1").await;
    let file = back_up(&cluster).await;
    let lost = etcd.put_pod("b", "n1").await;
    assert_eq!(cache.http().names(PODS).await, ["a", "b"]);
    let resume = format!("{PODS}?watch=true&resourceVersion={lost}");
    let mut watcher = cache.http().watch(&resume).await;
    let mut etcd_watcher = cache.etcd().watch("/registry/", lost + 1).await;

    restore(&cluster, &file).await;
    for _ in 0..10 {
        cluster.stores[0].etcd().put_pod("c", "n1").await;
    }
    assert_eq!(cache.http().names(PODS).await, ["a", "c"]);
    // A cache that was cut off for long closes its watches. Resuming must then fail alike.
    while let Some(event) = watcher.try_next().await.unwrap() {
        let is_old_bookmark = event["type"] == "BOOKMARK" && revision_of(&event["object"]) == lost;
        assert!(is_old_bookmark || event["object"]["code"] == 410, "{event}");
    }
    assert_eq!(
        cache.http().watch(&resume).await.next().await["object"]["code"],
        410
    );
    while let Ok(Some(response)) = etcd_watcher.try_next().await {
        assert!(response.events.is_empty(), "{response:?}");
        if response.canceled {
            assert!(response.compact_revision > lost);
            break;
        }
    }
}

/// The pod `a` was last written before `lost`, as far as the new history knows.
async fn assert_nothing_is_served_from(cluster: &mut Cluster, lost: i64) {
    const ONE_NAME: &str = "/api/v1/namespaces/default/pods?fieldSelector=metadata.name=a";
    cluster.stores[0].etcd().put_pod("other", "n2").await;
    let upstream = cluster.stores[0].proxied_url.clone();
    cluster.add_cache(&upstream, &[]).start();
    cluster.add_edge(1, &[]).start();
    cluster.ready().await;
    for cache in &cluster.caches {
        let (http, path) = (cache.http(), format!("{ONE_NAME}&resourceVersion={lost}"));
        let watch = http
            .get(&format!("{path}&watch=true&timeoutSeconds=1"))
            .await;
        assert!(watch.text().contains(r#""code":410"#), "{}", cache.name);
        let list = http
            .get(&format!("{path}&resourceVersionMatch=Exact"))
            .await;
        assert_eq!(list.status, 410, "{}", cache.name);
    }
}

#[tokio::test]
async fn a_keys_own_revision_proves_nothing_about_the_time_before_a_restore() {
    let mut cluster = stores(1, &[]).await;
    cluster.stores[0].etcd().put_pod("a", "in-backup").await;
    let file = back_up(&cluster).await;
    let lost = cluster.stores[0].etcd().put_pod("a", "lost").await;
    restore(&cluster, &file).await;
    assert_nothing_is_served_from(&mut cluster, lost).await;
}

#[tokio::test]
async fn a_keys_own_revision_proves_nothing_about_the_time_before_an_import() {
    let (source, mut cluster) = (stores(1, &[]).await, stores(1, &[]).await);
    let (old, new) = (&source.stores[0], &cluster.stores[0]);
    old.etcd().put_pod("a", "imported").await;
    new.wipe();
    tidemark([
        "import".into(),
        "--keep-source-writable".into(),
        format!("--etcd-servers={}", old.url),
        format!("--name={}", new.name),
        format!("--data-dir={}", new.data_dir.display()),
        format!("--members={}={}", new.name, new.proxied_url),
    ])
    .await
    .success();
    let lost = old.etcd().put_pod("a", "lost").await;
    new.start();
    new.ready().await;
    assert_nothing_is_served_from(&mut cluster, lost).await;
}

#[tokio::test]
async fn a_keys_own_revision_proves_nothing_about_the_time_before_an_overrule() {
    let mut cluster = stores(3, &[]).await;
    let (survivor, others) = cluster.stores.split_first().unwrap();
    survivor.etcd().put_pod("a", "kept").await;
    survivor.kill();
    let value = pod("a", "lost").to_string();
    let lost = others[0].etcd().put_eventually(&pod_key("a"), value).await;
    others.iter().for_each(Node::kill);
    survivor.start();
    let overrule = [
        "overrule",
        "--accept-data-loss",
        "--endpoints",
        &survivor.url,
    ];
    until("the survivor to wait", async || {
        let reply = survivor.http().try_get("/readyz").await;
        reply.is_ok_and(|reply| reply.text().contains(&others[0].name))
    })
    .await;
    tidemark(overrule).await.success();
    others.iter().for_each(Node::start);
    for other in others {
        until_paused(other).await;
    }
    let (keep, discard) = (history_of(survivor).await, history_of(&others[0]).await);
    resolve(survivor, &keep, &discard).await.success();
    cluster.ready().await;
    assert_nothing_is_served_from(&mut cluster, lost).await;
}

#[tokio::test]
async fn a_backup_under_load_holds_exactly_one_revision() {
    let (cluster, other) = (stores(3, &[]).await, stores(1, &[]).await);
    let etcd = cluster.stores[0].etcd();
    let acknowledged = etcd.put("/first", "").await;
    loses_no_write(&cluster, &[&cluster.stores[0]], async {
        _ = back_up(&cluster).await
    })
    .await;
    restore(&other, &cluster.path().join("backup")).await;

    let (restored, _) = agreed_contents(&other.stores).await;
    let revision = restored.iter().map(|kv| kv.mod_revision).max().unwrap();
    let original = pb::RangeRequest {
        key: "/".into(),
        range_end: prefix_end("/"),
        revision,
        ..Default::default()
    };
    assert!(revision >= acknowledged);
    assert_eq!(etcd.try_range(original).await.unwrap().kvs, restored);
}

#[tokio::test]
async fn a_restore_refuses_damage_a_used_directory_and_a_low_revision() {
    let cluster = stores(1, &["--first-revision=1"]).await;
    let store = &cluster.stores[0];
    store.etcd().put("/a", noise(10_000)).await;
    let file = back_up(&cluster).await;
    store.etcd().put("/b", "").await;
    store.kill();
    assert!(
        run_restore(&cluster, &file, &[])
            .await
            .failure()
            .contains("not empty")
    );
    store.restart().await;
    assert_eq!(agreed_keys([store]).await, ["/a", "/b"]);

    store.wipe();
    assert!(
        run_restore(&cluster, &file, &["--revision=2"])
            .await
            .failure()
            .contains("the old one reached 2")
    );
    let good = fs::read(&file).unwrap();
    let mut flipped = good.clone();
    flipped[5000] ^= 1;
    for (bytes, reason) in [
        (&flipped[..], "checksum"),
        (&good[..5000], "checksum"),
        (b"", "not a Tidemark backup"),
    ] {
        fs::write(&file, bytes).unwrap();
        assert!(
            run_restore(&cluster, &file, &[])
                .await
                .failure()
                .contains(reason)
        );
    }
}

#[tokio::test]
async fn an_overrule_lets_a_waiting_member_go_on_and_the_others_rejoin() {
    let cluster = Cluster::builder().stores(3).caches(0).tls().start().await;
    let [survivor, b, c] = &cluster.stores[..] else {
        unreachable!()
    };
    let overrule = async || {
        let arguments = [
            "overrule",
            "--accept-data-loss",
            "--endpoints",
            &survivor.url,
        ]
        .map(String::from);
        tidemark(arguments.into_iter().chain(cluster.administrator.flags())).await
    };
    survivor.etcd().put("/kept", "").await;
    // A healthy cluster is not overruled.
    overrule().await.failure();
    survivor.kill();
    b.etcd().put_eventually("/lost", "").await;
    let old = header(b).await;
    b.kill();
    c.kill();
    survivor.start();
    until("the survivor to wait", async || {
        survivor
            .http()
            .try_get("/readyz")
            .await
            .is_ok_and(|reply| reply.text().contains(&b.name))
    })
    .await;

    let writer = Etcd::new(
        &cluster.credentials(&Subject::client("writer", &[Role::Writer])),
        &survivor.url,
    );
    let refused = OperatorClient::new(writer.channel)
        .overrule(OverruleRequest { revision: 1000 })
        .await;
    assert_eq!(refused.unwrap_err().code(), tonic::Code::PermissionDenied);

    overrule().await.success();
    survivor.ready().await;
    survivor.etcd().put("/new", "").await;
    assert_new_history(survivor, old).await;
    b.start();
    c.start();
    // They hold a write that the overrule lacks.
    until_paused(b).await;
    until_paused(c).await;
    let (keep, discard) = (history_of(survivor).await, history_of(b).await);
    let resolve = ["resolve", "--keep", &keep, "--discard", &discard];
    cluster.cli(&resolve).await.success();
    assert_eq!(agreed_keys(&cluster.stores).await, ["/kept", "/new"]);
    assert_new_history(b, old).await;
}

#[tokio::test]
async fn a_cluster_that_replaces_a_wiped_one_reuses_none_of_its_revisions() {
    let cluster = stores(3, &[]).await;
    let store = &cluster.stores[0];
    store.etcd().put("/old", "").await;
    let old = header(store).await;
    assert!(old.revision < 1 << 53, "JSON tools would round it");

    cluster.stores.iter().for_each(Node::wipe);
    cluster.stores.iter().for_each(Node::start_new_store);
    cluster.ready().await;
    let first = header(store).await.revision;
    for _ in 0..5 {
        store.etcd().put("/new", "").await;
    }
    for store in &cluster.stores {
        assert_new_history(store, old).await;
        let events = store.etcd().watch("/", first).await.events(5).await;
        assert_eq!(events[0].kv.as_ref().unwrap().mod_revision, first + 1);
    }
}

#[tokio::test]
async fn the_first_revision_can_be_chosen_and_counts_only_at_first_boot() {
    for (chosen, first) in [("1", 1), ("500", 501)] {
        let cluster = stores_keeping_history(1, &["--first-revision", chosen]).await;
        let store = &cluster.stores[0];
        assert_eq!(store.etcd().put("/a", "").await, first + 1);
        store.restart().await;
        assert_eq!(store.etcd().put("/b", "").await, first + 2);
    }
}
