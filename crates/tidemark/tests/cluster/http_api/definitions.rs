//! No watch and no paged list goes on under another definition than it began with.

use std::cell::RefCell;
use std::future::pending;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::FutureExt;
use tidemark_kube::{Catalog, CollectionsRecord, own_keys};
use tonic::Status;

use super::*;
use crate::harness::{Cluster, Node, eventually, refuse, start_cache_behind, until};
use crate::store::new_history::{back_up, run_restore};

pub const TASKS: &str = "/apis/example.com/v1/tasks";
pub const ON_N1: &str = "fieldSelector=host=n1";
pub const BY_WISH: &str = "paths = { host = 'wish' }";
pub const RECORD: &str = "/registry/tidemark%collections";

/// Writes a file that declares tasks with `more`, and returns its path.
pub fn write_file(cluster: &Cluster, name: &str, more: &str) -> String {
    let path = cluster.path().join(name);
    let kind = "group = 'example.com'\nversion = 'v1'\nkind = 'Task'\nplural = 'tasks'";
    let text = format!("[[collection]]\n{kind}\nowner = 'host'\n{more}");
    std::fs::write(&path, text).unwrap();
    path.display().to_string()
}

/// The same, and returns the argument that gives it to a cache.
pub fn declare(cluster: &Cluster, name: &str, more: &str) -> String {
    format!("--collections={}", write_file(cluster, name, more))
}

/// Has the store declare tasks with `more`, and returns the revision from which that holds.
pub async fn apply(cluster: &Cluster, more: &str) -> i64 {
    let file = write_file(cluster, "applied", more);
    let mut command = vec!["collections", "apply", &file];
    // No test copies the tasks to their new keys.
    command.extend(
        more.starts_with("prefix")
            .then_some("--drop=tasks.example.com"),
    );
    let printed = cluster.cli(&command).await.success();
    let revision = printed.split_whitespace().last().unwrap();
    revision.parse().unwrap()
}

/// Whether a watch from `revision` gets a 410. If not, it must bring the next write.
pub async fn has_expired(cluster: &Cluster, cache: &Node, query: &str, revision: i64) -> bool {
    let path = format!("{TASKS}?watch=true&resourceVersion={revision}&{query}");
    let mut watch = cache.http().watch(&path).await;
    for prefix in ["example.com/tasks", "moved"] {
        let key = format!("/registry/{prefix}/a/both");
        let store = cluster.stores[0].etcd();
        store.put(&key, r#"{"host":"n1","wish":"n1"}"#).await;
    }
    watch.next_change().await["object"]["code"] == 410
}

/// A store with two tasks on n1, of which the second wishes to be there.
pub async fn store_with_tasks() -> Cluster {
    let cluster = Cluster::start(1, 0).await;
    for (name, wish) in [("one", "n2"), ("two", "n1")] {
        let key = format!("/registry/example.com/tasks/a/{name}");
        let task = json!({"host": "n1", "wish": wish});
        cluster.stores[0].etcd().put(&key, task.to_string()).await;
    }
    cluster
}

/// The same with a cache whose file declares them.
pub async fn start_with_tasks() -> Cluster {
    let mut cluster = store_with_tasks().await;
    let (url, file) = (cluster.stores[0].url.clone(), declare(&cluster, "own", ""));
    cluster.add_cache(&url, &[&file]).start();
    cluster.ready().await;
    cluster
}

/// The same, and then an edge with no file.
async fn start_with_edge() -> Cluster {
    let mut cluster = start_with_tasks().await;
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    cluster
}

#[tokio::test]
async fn a_resume_or_a_page_expires_only_if_what_it_selects_by_has_changed() {
    for restarts in [false, true] {
        let cluster = start_with_tasks().await;
        let (cache, http) = (&cluster.caches[0], cluster.caches[0].http());
        for (more, expire) in [
            ("selectable = ['wish']", [false, false]),
            (BY_WISH, [true, false]),
            ("prefix = 'moved'", [true, true]),
        ] {
            let first = http.json(&format!("{TASKS}?limit=1")).await;
            let applied = apply(&cluster, more).await;
            if restarts {
                cache.restart().await;
            }
            cache.reached(applied).await;
            for (query, expires) in [ON_N1, ""].into_iter().zip(expire) {
                let has_expired = has_expired(&cluster, cache, query, revision_of(&first)).await;
                assert_eq!(has_expired, expires, "{more} {query}");
                let token = first["metadata"]["continue"].as_str().unwrap();
                let page = http.get(&format!("{TASKS}?continue={token}&{query}")).await;
                assert_eq!(page.status, if expires { 410 } else { 200 });
            }
            let listed = revision_of(&http.json(&format!("{TASKS}?resourceVersion=0")).await);
            assert!(!has_expired(&cluster, cache, ON_N1, listed).await);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_caches_and_edges_serve_a_new_kind_at_once_and_their_watchers_resume() {
    let mut cluster = store_with_tasks().await;
    let url = cluster.stores[0].url.clone();
    cluster.add_cache(&url, &[]).start();
    cluster.add_edge(0, &[]).start();
    let first_cache = cluster.caches[0].proxied_etcd_url.clone();
    cluster.add_cache(&first_cache, &[]).start();
    cluster.add_edge_of(&first_cache, &[]).start();
    cluster.ready().await;
    let store = cluster.stores[0].etcd();
    let before = store.put_pod("a", "n1").await;
    let resume = watch_path(before, "fieldSelector=spec.nodeName=n1");
    let mut watches = Vec::new();
    for cache in &cluster.caches {
        assert_eq!(cache.http().get(TASKS).await.status, 404);
        watches.push(cache.http().watch(&resume).await);
    }
    // The default collections need no record, so nothing else has been written.
    assert_eq!(store.revision().await, before);

    apply(&cluster, "").await;
    let later = store.put_pod("b", "n1").await;
    for (nth, (cache, mut watch)) in cluster.caches.iter().zip(watches).enumerate() {
        let on_n1 = format!("{TASKS}?{ON_N1}");
        assert_eq!(cache.http().names(&on_n1).await, ["one", "two"]);
        // A full cache holds the tasks undecoded, and so starts over. An edge goes on if its source does.
        let mut change = None;
        while change.is_none()
            && let Some(event) = watch.try_next().await.unwrap()
        {
            change = (event["type"] != "BOOKMARK").then(|| revision_of(&event["object"]));
        }
        let expected = [None, Some(later), None, change.and(Some(later))];
        assert_eq!(change, expected[nth]);
        expect_change(&mut cache.http().watch(&resume).await, "ADDED", "b", later).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kind_that_has_no_objects_yet_ends_no_watch_and_loses_none_of_its_first() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.add_edge(0, &[]).start();
    let first_cache = cluster.caches[0].proxied_etcd_url.clone();
    cluster.add_cache(&first_cache, &[]).start();
    cluster.add_edge_of(&first_cache, &[]).start();
    cluster.ready().await;
    let store = cluster.stores[0].etcd();
    let before = store.put_pod("a", "n1").await;
    for full in [0, 2].map(|it| &cluster.caches[it]) {
        let is_filled = async || full.metric("tidemark_cache_refills_total").await > 0.0;
        until("the copy", is_filled).await;
    }
    let mut watches = Vec::new();
    for cache in &cluster.caches {
        cache.reached(before).await;
        let resume = watch_path(before, "fieldSelector=spec.nodeName=n1");
        watches.push(cache.http().watch(&resume).await);
    }

    // In one revision, so that every feed reads the first task before it has applied the record.
    let file = std::fs::read_to_string(write_file(&cluster, "tasks", "")).unwrap();
    let catalog = Catalog::new("/registry/", &file).unwrap();
    let record = CollectionsRecord::default().changed_to(&catalog, "/registry/");
    let task = |name| {
        (
            format!("/registry/example.com/tasks/a/{name}"),
            r#"{"host":"n1"}"#.to_string(),
        )
    };
    let record = (RECORD.into(), String::from_utf8(record.encode()).unwrap());
    let listing = (own_keys::listing_key("/registry/"), String::new());
    let applied = store.put_all([record, listing, task("first")]).await;
    let next = store.put_all([task("next")]).await;
    let later = store.put_pod("b", "n1").await;

    let on_n1 = format!("{TASKS}?{ON_N1}");
    let mut of_tasks = Vec::new();
    for (cache, watch) in cluster.caches.iter().zip(&mut watches) {
        expect_change(watch, "ADDED", "b", later).await;
        assert_eq!(cache.http().names(&on_n1).await, ["first", "next"]);
        let resume = format!("{on_n1}&watch=true&resourceVersion={applied}");
        of_tasks.push(cache.http().watch(&resume).await);
    }
    let second = store.put_all([task("second")]).await;
    for watch in &mut of_tasks {
        expect_change(watch, "ADDED", "next", next).await;
        expect_change(watch, "ADDED", "second", second).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_lists_a_kind_that_was_dropped_under_its_readers_and_is_declared_again() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put_pod("a", "n1").await;
    apply(&cluster, "").await;
    let hosts = Vec::from_iter((0..16).map(|number| format!("n{number}")));
    for host in &hosts {
        let key = format!("/registry/example.com/tasks/a/{host}");
        store.put(&key, &format!(r#"{{"host":"{host}"}}"#)).await;
    }
    let upstream = cluster.stores[0].url.clone();
    cluster.add_cache(&upstream, &[]).start();
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    let edge = cluster.caches[1].http();
    let tasks_on = |host| format!("{TASKS}?fieldSelector=host={host}");
    let drop = [
        "collections",
        "apply",
        "/dev/null",
        "--drop",
        "tasks.example.com",
    ];

    for _ in 0..3 {
        let read_until_gone = async |host| while edge.get(&tasks_on(host)).await.status != 404 {};
        let readers = futures::future::join_all(hosts.iter().map(read_until_gone));
        tokio::join!(readers, cluster.cli(&drop)).1.success();
        apply(&cluster, "").await;
        let is_served = async || edge.get(&tasks_on(&hosts[0])).await.status == 200;
        until("the kind's return", is_served).await;
        for host in &hosts {
            assert_eq!(edge.names(&tasks_on(host)).await, [host.as_str()]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_was_paused_hands_out_no_later_revision_under_its_old_definition() {
    let cluster = start_with_edge().await;
    let on_n1 = format!("{TASKS}?{ON_N1}");
    let mut watches = Vec::new();
    for cache in &cluster.caches {
        let listed = revision_of(&cache.http().json(&on_n1).await);
        let resume =
            format!("{on_n1}&watch=true&allowWatchBookmarks=true&resourceVersion={listed}");
        watches.push(cache.http().watch(&resume).await);
        cache.pause();
    }
    let applied = apply(&cluster, BY_WISH).await;
    let key = "/registry/example.com/tasks/a/late";
    cluster.stores[0].etcd().put(key, r#"{"host":"n1"}"#).await;
    for (cache, mut watch) in cluster.caches.iter().zip(watches) {
        let (http, any_age) = (cache.http(), format!("{on_n1}&resourceVersion=0"));
        let waking = async { cache.resume() };
        let (stale, fresh, ()) = tokio::join!(http.json(&any_age), http.names(&on_n1), waking);
        assert_eq!(fresh, ["two"]);
        let expected = if revision_of(&stale) < applied { 2 } else { 1 };
        assert_eq!(stale["items"].as_array().unwrap().len(), expected);
        while let Some(event) = watch.try_next().await.unwrap() {
            assert!(revision_of(&event["object"]) < applied, "{event}");
        }
        assert!(has_expired(&cluster, cache, ON_N1, applied - 1).await);
        let store = cluster.stores[0].etcd();
        store.delete("/registry/example.com/tasks/a/both").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_and_its_undoing_are_noticed_although_compaction_hides_both() {
    let cluster = start_with_edge().await;
    cluster.caches.iter().for_each(Node::kill);
    let between = apply(&cluster, BY_WISH).await;
    let undone = apply(&cluster, "").await;
    cluster.stores[0].etcd().compact(between).await;
    for cache in &cluster.caches {
        cache.start();
        cache.ready().await;
        assert!(has_expired(&cluster, cache, ON_N1, between).await);
        assert!(!has_expired(&cluster, cache, ON_N1, undone).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wide_read_at_an_edge_follows_a_change_too() {
    let mut cluster = start_with_tasks().await;
    let wide = json!({"host": "n1", "wish": "n1", "padding": "x".repeat(1 << 20)}).to_string();
    for name in ["wide", "wider"] {
        let key = format!("/registry/example.com/tasks/a/{name}");
        cluster.stores[0].etcd().put(&key, &wide).await;
    }
    cluster.add_edge(1, &["--slice-bytes=1MiB"]).start();
    cluster.ready().await;
    let (edge, on_n1) = (&cluster.caches[1], format!("{TASKS}?{ON_N1}"));
    let before = revision_of(&edge.http().json(&on_n1).await);
    apply(&cluster, BY_WISH).await;
    assert_eq!(edge.http().names(&on_n1).await, ["two", "wide", "wider"]);
    assert!(has_expired(&cluster, edge, ON_N1, before).await);
    let first = edge.http().json(&format!("{on_n1}&limit=1")).await;
    let token = first["metadata"]["continue"].as_str().unwrap();
    let rest = format!("{on_n1}&continue={token}");
    assert_eq!(edge.http().get(&rest).await.status, 200);
    assert!(!has_expired(&cluster, edge, ON_N1, revision_of(&first)).await);
    assert!(edge.metric("tidemark_cache_passed_on_reads_total").await >= 4.0);
}

#[tokio::test]
async fn a_record_copied_from_a_store_at_a_later_revision_expires_only_what_came_before_the_copy() {
    let cluster = start_with_tasks().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let before = revision_of(&cache.http().json(TASKS).await);
    cache.kill();
    let mut record: Value = serde_json::from_str(&store.get(RECORD).await.unwrap()).unwrap();
    record["meanings"]["example.com/v1/tasks"]["since"] = json!(before + 1_000_000);
    store.put(RECORD, record.to_string()).await;
    cache.start();
    cache.ready().await;
    let listed = revision_of(&cache.http().json(TASKS).await);
    for more in ["selectable = ['wish']", ""] {
        assert!(!has_expired(&cluster, cache, ON_N1, listed).await, "{more}");
        assert!(has_expired(&cluster, cache, ON_N1, before).await, "{more}");
        cache.reached(apply(&cluster, more).await).await;
    }
}

#[tokio::test]
async fn after_a_restore_a_cache_serves_the_definition_of_the_backup() {
    let cluster = start_with_tasks().await;
    let backup = back_up(&cluster).await;
    apply(&cluster, BY_WISH).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let on_n1 = format!("{TASKS}?{ON_N1}");
    assert_eq!(cache.http().names(&on_n1).await, ["two"]);
    store.wipe();
    run_restore(&cluster, &backup, &[]).await.success();
    store.start();
    store.ready().await;
    let listed = eventually("a list", async || {
        Some(cache.http().get(&on_n1).await).filter(|it| it.status == 200)
    });
    assert_eq!(listed.await.json()["items"].as_array().unwrap().len(), 2);
}

/// Whether a connection has carried a probe. A go-between gives each connection its own copy.
#[derive(Default)]
struct HasProbed(AtomicBool);

impl Clone for HasProbed {
    fn clone(&self) -> Self {
        Self::default()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_reads_the_record_although_its_caches_connection_for_clients_is_stuck() {
    let mut cluster = Cluster::start(1, 0).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    let (has_probed, arguments) = (HasProbed::default(), ["--allow-empty-prefix"]);
    start_cache_behind(&mut cluster, &arguments, move |request| {
        let (path, has_probed) = (request.uri().path(), &has_probed);
        has_probed.0.fetch_or(path.ends_with("/Probe"), SeqCst);
        match path.ends_with("/Range") && !has_probed.0.load(SeqCst) {
            true => Break(pending().boxed()),
            false => Continue(request),
        }
    })
    .await;
    let upstream = cluster.caches[0].proxied_etcd_url.clone();
    cluster.add_edge_of(&upstream, &arguments).start();
    cluster.ready().await;
    let on_n1 = format!("{PODS}?fieldSelector=spec.nodeName=n1");
    assert_eq!(cluster.caches[1].http().names(&on_n1).await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_has_not_read_the_record_neither_lists_nor_resumes() {
    let mut cluster = start_with_tasks().await;
    let first = cluster.stores[0].etcd().put_pod("a", "n1").await;
    let is_kept = std::sync::Arc::new(AtomicBool::new(true));
    let flag = is_kept.clone();
    start_cache_behind(
        &mut cluster,
        &["--allow-empty-prefix"],
        move |request| match flag.load(SeqCst) && request.uri().path().ends_with("/Range") {
            true => refuse(Status::permission_denied("")),
            false => Continue(request),
        },
    )
    .await;
    cluster.caches[1].listening().await;
    let later = cluster.stores[0].etcd().put_pod("b", "n1").await;
    let http = cluster.caches[1].http();
    let status = async |path: &str| http.try_send("GET", path).await.unwrap().status();
    let paths = [&watch_path(first, ""), &watch_path(later, ""), PODS, TASKS];
    let statuses = futures::future::join_all(paths.map(status)).await;
    assert_eq!(statuses, [429; 4]);
    assert!(http.get("/readyz").await.text().contains(RECORD));
    is_kept.store(false, SeqCst);
    cluster.ready().await;
    assert_eq!(http.names(PODS).await, ["a", "b"]);
    assert_eq!(http.names(TASKS).await, ["one", "two"]);
}

#[tokio::test]
async fn no_list_begins_at_a_revision_of_another_definition() {
    let cluster = start_with_tasks().await;
    let (cache, http) = (&cluster.caches[0], cluster.caches[0].http());
    let before = revision_of(&http.json(TASKS).await);
    cache.reached(apply(&cluster, BY_WISH).await).await;
    let exact = format!("{TASKS}?resourceVersion={before}&resourceVersionMatch=Exact");
    assert_eq!(http.get(&exact).await.status, 200);
    assert_eq!(http.get(&format!("{exact}&{ON_N1}")).await.status, 410);
}

/// A read that waits while the edge starts over was parsed under the earlier definition.
#[tokio::test(flavor = "multi_thread")]
async fn reads_under_way_at_a_change_leave_the_slices_of_an_edge_exact() {
    let cluster = start_with_edge().await;
    let (store, edge) = (cluster.stores[0].etcd(), cluster.caches[1].http());
    let (written, lists) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    let write = async {
        for nth in 0.. {
            let key = format!("/registry/example.com/tasks/b/{nth}");
            let revision = store.put(&key, r#"{"host":"n1"}"#).await;
            written.borrow_mut().push(revision);
        }
    };
    let read = futures::future::join_all((0..8).map(async |_| {
        loop {
            let answer = edge.get(&format!("{TASKS}?{ON_N1}")).await;
            if answer.status == 200 {
                let list = answer.json();
                let count = list["items"].as_array().unwrap().len();
                lists.borrow_mut().push((revision_of(&list), count));
            }
        }
    }));
    let change = async {
        for more in ["selectable = ['wish']", ""].repeat(8) {
            let revision = apply(&cluster, more).await;
            let is_served = async || lists.borrow().last().is_some_and(|it| it.0 > revision + 10);
            until("lists under the new definition", is_served).await;
        }
    };
    tokio::select! {
        () = write => unreachable!(),
        _ = read => unreachable!(),
        () = change => {}
    }
    let written = written.into_inner();
    let is_known = |&(revision, _): &(i64, usize)| Some(&revision) <= written.last();
    for (revision, count) in lists.into_inner().into_iter().filter(is_known) {
        let expected = 2 + written.partition_point(|&it| it <= revision);
        assert_eq!(count, expected, "at {revision}");
    }
}
