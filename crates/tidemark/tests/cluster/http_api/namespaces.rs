//! The namespaces that the objects imply keep the promises of any collection.

use super::definitions::{apply, store_with_tasks};
use super::record_of_collections::deletion_of;
use super::*;
use crate::harness::{Cluster, Http, until};

const NAMESPACES: &str = "/api/v1/namespaces";

fn key(namespace: &str) -> String {
    format!("/registry/configmaps/{namespace}/c")
}

async fn resume(http: &Http, revision: i64) -> Events {
    let path = format!("{NAMESPACES}?watch=true&resourceVersion={revision}");
    http.watch(&path).await
}

fn exactly(revision: i64) -> String {
    format!("{NAMESPACES}?resourceVersion={revision}&resourceVersionMatch=Exact")
}

#[tokio::test]
async fn each_event_has_the_revision_of_its_cause_also_at_a_restarted_cache() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let listed = revision_of(&http.json(NAMESPACES).await);
    let a = store.put(&key("a"), "{}").await;
    let b = store.put(&key("b"), "{}").await;
    store.put("/registry/leases/a/l", "{}").await;
    store.put(&key("default"), "{}").await;
    store.delete(&key("default")).await;
    store.delete(&key("a")).await;
    let emptied = store.delete("/registry/leases/a/l").await;
    for _ in 0..2 {
        let mut watch = resume(&http, listed).await;
        expect_change(&mut watch, "ADDED", "a", a).await;
        expect_change(&mut watch, "ADDED", "b", b).await;
        expect_change(&mut watch, "DELETED", "a", emptied).await;
        expect_change(&mut resume(&http, a).await, "ADDED", "b", b).await;
        assert_eq!(http.names(&exactly(a)).await, ["a", "default"]);
        cluster.caches[0].restart().await;
    }
}

#[tokio::test]
async fn a_revision_that_adds_two_is_no_resume_point_and_no_list_names_it() {
    let cluster = Cluster::start(1, 1).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let both = ["a", "b"].map(|it| (key(it), "{}".into()));
    let split = store.put_all(both).await;
    let listed = revision_of(&http.json(NAMESPACES).await);
    let mut watch = resume(&http, listed).await;
    let c = store.put(&key("c"), "{}").await;
    expect_change(&mut watch, "ADDED", "c", c).await;
    expect_error(&mut resume(&http, split).await, 410).await;
}

#[tokio::test]
async fn no_read_is_answered_from_before_the_revision_that_it_names() {
    let cluster = Cluster::start(1, 1).await;
    let future = cluster.stores[0].etcd().revision().await + 1000;
    let path = format!("{NAMESPACES}/a?resourceVersion={future}");
    expect_status(&cluster.caches[0].http().get(&path).await, 504);
}

#[tokio::test]
async fn a_list_has_one_page_and_an_idle_one_can_be_followed_from_before_the_window() {
    let builder = Cluster::builder().stores(1).caches(1);
    let cluster = builder.cache_args(&["--window-age", "3s"]).start().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let http = cache.http();
    store.put(&key("a"), "{}").await;
    let first = http.json(&format!("{NAMESPACES}?limit=1")).await;
    let b = store.put(&key("b"), "{}").await;
    assert_eq!(first["items"].as_array().unwrap().len(), 2);
    assert!(first["metadata"]["continue"].is_null());

    until("the window to move on", async || {
        store.put("/registry/minions/n1", "{}").await;
        cache.metric("tidemark_cache_window_floor").await > b as f64
    })
    .await;
    let mut watch = resume(&http, b).await;
    let c = store.put(&key("c"), "{}").await;
    expect_change(&mut watch, "ADDED", "c", c).await;
    expect_error(&mut resume(&http, b - 1).await, 410).await;
}

#[tokio::test]
async fn nothing_goes_on_from_before_a_change_of_what_they_are_made_from() {
    let mut cluster = store_with_tasks().await;
    let (url, store) = (cluster.stores[0].url.clone(), cluster.stores[0].etcd());
    cluster.add_cache(&url, &[]).start();
    cluster.ready().await;
    let http = cluster.caches[0].http();
    for (more, expires) in [
        ("", true),
        ("short-names = ['tk']", false),
        ("[[collection]]\nplural = 'namespaces'", true),
    ] {
        let listed = revision_of(&http.json(NAMESPACES).await);
        let mut open = resume(&http, listed).await;
        apply(&cluster, more).await;
        let written = store.put(&key(&format!("n{listed}")), "{}").await;
        while let Some(event) = open.try_next().await.unwrap() {
            assert_ne!(event["type"], "ADDED");
        }
        http.json(PODS).await;
        let mut watch = resume(&http, listed).await;
        if expires {
            let message = expect_error(&mut watch, 410).await;
            assert!(message.contains("another definition"), "{message}");
            expect_status(&http.get(&exactly(listed)).await, 410);
        } else {
            expect_change(&mut watch, "ADDED", &format!("n{listed}"), written).await;
        }
    }
}

#[tokio::test]
async fn a_list_of_over_8_mib_passes_an_edge() {
    let mut cluster = Cluster::start(1, 1).await;
    cluster.add_edge(1, &[]).start();
    cluster.ready().await;
    put_8_mib_of_namespaces(&cluster.stores[0].etcd()).await;
    let names = cluster.caches[1].http().names(NAMESPACES).await;
    assert_eq!(names.len(), 16_001);
}

#[tokio::test]
async fn unread_lists_of_different_revisions_are_bounded_and_finished_ones_do_not_count() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    put_8_mib_of_namespaces(&store).await;
    let mut unread = Vec::new();
    loop {
        store.put(&key("a"), "{}").await;
        let list = cache.http().try_send("GET", NAMESPACES).await.unwrap();
        if list.status() == 429 {
            break;
        }
        unread.push(list);
        assert!(unread.len() < 30);
    }
    drop(unread);
    for _ in 0..12 {
        store.put(&key("a"), "{}").await;
        until("a list", async || {
            cache.http().get(NAMESPACES).await.status == 200
        })
        .await;
    }
}

async fn put_8_mib_of_namespaces(store: &Etcd) {
    for batch in 0..160 {
        let pair = |nth| (key(&format!("{batch:0>240}-{nth}")), "{}".into());
        store.put_all((0..100).map(pair)).await;
    }
}

#[tokio::test]
async fn watchers_with_nothing_to_read_keep_no_events() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let (http, mut watches) = (cache.http(), Vec::new());
    let listed = revision_of(&http.json(NAMESPACES).await);
    let path =
        format!("{NAMESPACES}?watch=1&fieldSelector=metadata.name=a&resourceVersion={listed}");
    for _ in 0..100 {
        watches.push(http.watch(&path).await);
    }
    let before = cache.peak_memory_bytes();
    for _ in 0..40 {
        for _ in 0..4 {
            let jobs = (0..100).map(|it| (key(&format!("job-{it}")), "{}".into()));
            store.put_all(jobs).await;
            let jobs = deletion_of("/registry/configmaps/job-");
            store.kv().delete_range(jobs).await.unwrap();
        }
        let added = store.put(&key("a"), "{}").await;
        let deleted = store.delete(&key("a")).await;
        for watch in &mut watches {
            expect_change(watch, "ADDED", "a", added).await;
            expect_change(watch, "DELETED", "a", deleted).await;
        }
    }
    let grown = cache.peak_memory_bytes() - before;
    assert!(grown < 250 << 20, "{grown}");
}
