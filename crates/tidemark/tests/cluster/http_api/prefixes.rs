//! A second prefix is refused until it is declared a tenant or a move, so no watch crosses to it.

use super::record_of_collections::expect_alert;
use super::*;
use crate::harness::{Cluster, Node, until};

const MOVE: &str = "tidemark collections move --from /registry/ --to /moved/";

/// A store with a pod under each of two prefixes, a cache of the first, and an edge.
async fn start_with_two_prefixes(edge: &[&str]) -> Cluster {
    let mut cluster = Cluster::start(1, 1).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    store.put("/moved/pods/default/b", "{}").await;
    cluster.add_edge(0, edge).start();
    cluster.caches[1].listening().await;
    cluster
}

async fn run(cluster: &Cluster, command: &str) -> i64 {
    let words = Vec::from_iter(command.split(' ').skip(1));
    cluster.cli(&words).await.success();
    cluster.stores[0].etcd().revision().await
}

async fn list_revision(cache: &Node) -> i64 {
    revision_of(&cache.http().json(PODS).await)
}

/// Whether a watch of pods from `revision` gets a 410. If not, it must bring the next write.
async fn pods_expire(cluster: &Cluster, at: &Node, revision: i64) -> bool {
    let mut watch = at.http().watch(&watch_path(revision, "")).await;
    for key in ["/registry/pods/default/c", "/moved/pods/default/c"] {
        cluster.stores[0].etcd().put(key, r#"{"spec":{}}"#).await;
    }
    watch.next_change().await["object"]["code"] == 410
}

async fn expect_refusals(cache: &Node, revision: i64, advice: &str) {
    for path in [
        PODS,
        &pod_path("a"),
        &pod_path("b"),
        &watch_path(revision, ""),
    ] {
        let message = expect_status(&cache.http().get(path).await, 429);
        assert!(message.contains(advice), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_prefix_is_refused_until_the_clients_are_moved_and_no_watch_crosses() {
    let cluster = start_with_two_prefixes(&["--prefix=/moved/"]).await;
    let (old, new) = (&cluster.caches[0], &cluster.caches[1]);
    let before = list_revision(old).await;
    expect_refusals(new, before, MOVE).await;
    expect_alert(&cluster, new, "refused", MOVE).await;
    assert!(!new.is_ready().await);
    assert_eq!(list_revision(old).await, before);
    let resume = watch_path(before, "allowWatchBookmarks=true");
    let mut watch = old.http().watch(&resume).await;

    let moved = run(&cluster, &format!("{MOVE} --allow-differences")).await;
    cluster.stores[0].etcd().put_pod("late", "n1").await;
    while let Some(event) = watch.try_next().await.unwrap() {
        assert!(revision_of(&event["object"]) < moved, "{event}");
    }
    assert_eq!(new.http().names(PODS).await, ["b"]);
    assert!(pods_expire(&cluster, new, before).await);
    let listed = list_revision(new).await;
    assert!(!pods_expire(&cluster, new, listed).await);
    let back = "tidemark collections move --from /moved/ --to /registry/";
    old.restart().await;
    expect_refusals(old, listed, back).await;
    assert!(
        old.etcd()
            .get(&crate::harness::pod_key("a"))
            .await
            .is_some()
    );

    run(&cluster, &format!("{back} --allow-differences")).await;
    assert_eq!(old.http().names(PODS).await, ["a", "c", "late"]);
    assert!(pods_expire(&cluster, old, listed).await);
    expect_refusals(new, listed, "have moved to /registry/").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_that_is_declared_costs_the_other_nothing() {
    for by_flag in [true, false] {
        let arguments = ["--prefix=/moved/", "--tenant=/moved"];
        let cluster = start_with_two_prefixes(&arguments[..1 + usize::from(by_flag)]).await;
        let (own, other) = (&cluster.caches[0], &cluster.caches[1]);
        let before = list_revision(own).await;
        if !by_flag {
            let undeclared = ["collections", "apply", "--prefix=/moved/"];
            assert!(cluster.cli(&undeclared).await.failure().contains(MOVE));
            let declare = "tidemark collections apply --prefix /moved/ --tenant /moved/";
            run(&cluster, declare).await;
            expect_refusals(other, before, "--tenant /moved/").await;
            other.arguments.lock().push(arguments[1].into());
            other.restart().await;
            other.ready().await;
        }
        assert_eq!(other.http().names(PODS).await, ["b"]);
        assert!(!pods_expire(&cluster, own, before).await);
        assert!(!pods_expire(&cluster, other, list_revision(other).await).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistyped_prefix_writes_nothing() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "[[collection]]\nplural = 'pods'\nprefix = 'moved'").unwrap();
    let file = format!("--collections={}", file.path().display());
    let cluster = start_with_two_prefixes(&["--prefix=/registy/", &file]).await;
    let (own, other) = (&cluster.caches[0], &cluster.caches[1]);
    let before = list_revision(own).await;
    assert_eq!(other.http().get(PODS).await.status, 429);
    assert_eq!(list_revision(own).await, before);
    assert!(!pods_expire(&cluster, own, before).await);
}

/// An empty store, with a cache of the default prefix and a cache or an edge of `/moved/`.
async fn start_unused(is_edge: bool) -> Cluster {
    let mut cluster = Cluster::start(1, 1).await;
    let (url, arguments) = (cluster.stores[0].url.clone(), ["--prefix=/moved/"]);
    match is_edge {
        true => cluster.add_edge(0, &arguments).start(),
        false => cluster.add_cache(&url, &arguments).start(),
    }
    cluster.ready().await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_prefix_to_get_an_object_needs_no_declaration() {
    for is_edge in [false, true] {
        let cluster = start_unused(is_edge).await;
        let (unused, first) = (&cluster.caches[0], &cluster.caches[1]);
        let (before, store) = (list_revision(unused).await, cluster.stores[0].etcd());
        assert_eq!(list_revision(first).await, before);
        let mut watch = first.http().watch(&watch_path(before, "")).await;
        assert_eq!(store.revision().await, before, "nothing is written yet");

        let written = store.put("/moved/pods/default/b", "{}").await;
        assert_eq!(revision_of(&watch.next_change().await["object"]), written);
        let listed = list_revision(first).await;
        assert_eq!(unused.http().get(PODS).await.status, 429);
        // Until it was retired, the other prefix could give out these revisions too.
        assert!(pods_expire(&cluster, first, before).await);
        assert!(pods_expire(&cluster, first, written).await);
        assert!(!pods_expire(&cluster, first, listed).await);
        assert_eq!(watch.next_change().await["object"]["metadata"]["name"], "c");
        unused.reached(listed).await;
        expect_refusals(unused, listed, "have moved to /moved/").await;

        let back = "tidemark collections move --from /moved/ --to /registry/";
        let second_tenant = ["collections", "apply", "--tenant=/registry/"];
        let refusal = cluster.cli(&second_tenant).await.failure();
        assert!(refusal.contains(back), "{refusal}");
        run(&cluster, &format!("{back} --allow-differences")).await;
        assert_eq!(unused.http().names(PODS).await, ["c"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistyped_prefix_that_was_read_first_hides_no_object_and_stops_no_other_cache() {
    for is_edge in [false, true] {
        let cluster = start_unused(is_edge).await;
        let (own, mistyped) = (&cluster.caches[0], &cluster.caches[1]);
        let listed = list_revision(mistyped).await;
        let written = cluster.stores[0].etcd().put_pod("a", "n1").await;
        assert_eq!(mistyped.http().get(PODS).await.status, 429);
        assert_eq!(own.http().names(PODS).await, ["a"]);
        let mut watch = own.http().watch(&watch_path(listed, "")).await;
        assert_eq!(revision_of(&watch.next_change().await["object"]), written);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prefix_that_was_read_first_but_gets_its_object_second_shows_it_to_nobody() {
    for is_edge in [false, true] {
        let cluster = start_unused(is_edge).await;
        let (own, second) = (&cluster.caches[0], &cluster.caches[1]);
        let listed = list_revision(second).await;
        let resume = watch_path(listed, "allowWatchBookmarks=true");
        let mut watch = second.http().watch(&resume).await;
        second.pause();
        assert!(!pods_expire(&cluster, own, listed).await);
        second.resume();
        while let Some(event) = watch.try_next().await.unwrap() {
            let is_harmless = event["type"] == "ERROR" || revision_of(&event["object"]) == listed;
            assert!(is_harmless, "{event}");
        }
        expect_alert(&cluster, second, "refused", MOVE).await;
        expect_refusals(second, listed, MOVE).await;
        assert_eq!(own.http().names(PODS).await, ["c"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prefix_that_the_caches_of_0_5_had_moved_to_is_kept_and_its_watches_resume() {
    let mut cluster = Cluster::start(1, 0).await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    store.put_pod("a", "n1").await;
    let since = store.put("/moved/pods/default/b", "{}").await;
    let meanings = json!({r#"["/moved/pods/","Pod",true]"#: 5});
    let old = json!({"v1/pods": {"meanings": meanings, "since": since}});
    store
        .put("tidemark_definitions1_registry", old.to_string())
        .await;
    cluster.add_cache(&url, &["--prefix=/moved/"]).start();
    cluster.ready().await;
    let cache = &cluster.caches[0];
    let record = "/moved/tidemark%collections";
    until("a record", async || store.get(record).await.is_some()).await;
    assert!(!pods_expire(&cluster, cache, since).await);
    assert!(pods_expire(&cluster, cache, since - 1).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_passes_no_read_on_to_a_cache_that_takes_it_for_other_keys() {
    let mut cluster = Cluster::start(1, 1).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    let wide = json!({"padding": "x".repeat(1 << 20)}).to_string();
    store.put("/blue/pods/default/wide", wide).await;
    let arguments = ["--prefix=/blue/", "--tenant=/blue/", "--slice-bytes=1MiB"];
    cluster.add_edge(1, &arguments).start();
    cluster.ready().await;
    let answer = cluster.caches[1].http().get(PODS).await;
    assert!(expect_status(&answer, 429).contains("other keys"));
}
