//! What the clients of a starting cache can cost it and its store.

use std::ops::ControlFlow::Continue;

use futures::future::join_all;
use tonic::Status;

use crate::harness::*;

const MIB: usize = 1 << 20;

async fn start_cache_that_cannot_fill(cluster: &mut Cluster) {
    start_cache_behind(cluster, &[], |request| {
        match request.uri().path().ends_with("/Scan") {
            true => refuse(Status::unavailable("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.caches[0].listening().await;
}

/// Each fetch is also a copy in memory, for as long as its client takes to read it.
#[tokio::test(flavor = "multi_thread")]
async fn a_collection_that_every_agent_lists_is_fetched_once_and_stays_exact() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let key = |nth: usize| format!("/registry/services/specs/default/s{nth:02}");
    store.put(&key(0), "{}").await;
    start_cache_that_cannot_fill(&mut cluster).await;
    let (cache, http) = (&cluster.caches[0], cluster.caches[0].http());
    for nth in 1..20 {
        let written = store.put(&key(nth), "{}").await;
        let previous = revision_of(&http.json("/api/v1/services").await);
        let deleted = store.delete(&key(nth - 1)).await;
        let list = http.json("/api/v1/services").await;
        let versions = Vec::from_iter(list["items"].as_array().unwrap().iter().map(revision_of));
        assert_eq!(
            (previous, revision_of(&list), versions),
            (written, deleted, vec![written])
        );
    }
    assert_eq!(cache.metric("tidemark_cache_slice_joins_total").await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_to_a_large_object_that_every_agent_watches_is_fetched_once() {
    let mut cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let key = "/registry/configmaps/default/bundle";
    let bundle = format!(r#"{{"data":{{"certificates":"{}"}}}}"#, "x".repeat(MIB / 2));
    store.put(key, &bundle).await;
    let mut bookmarks = Vec::new();
    for _ in 0..20 {
        bookmarks.push(store.put_pod("other", "n1").await);
    }
    let changed = store.put(key, &bundle).await;
    start_cache_that_cannot_fill(&mut cluster).await;
    let cache = &cluster.caches[0];
    let path = "/api/v1/namespaces/default/configmaps?fieldSelector=metadata.name=bundle";
    for bookmark in bookmarks.iter().rev() {
        let path = format!("{path}&watch=true&resourceVersion={bookmark}");
        let event = cache.http().watch(&path).await.next().await;
        assert_eq!(revision_of(&event["object"]), changed);
    }
    assert_eq!(cache.metric("tidemark_cache_slice_joins_total").await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_segments_of_the_past_share_the_room_in_the_window() {
    let cluster = start_as_if_on_etcd(&["--window-bytes", "40MiB"]).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    cache.kill();
    let mut large = pod("large", "n1");
    large["padding"] = "x".repeat(MIB / 16).into();
    let (key, large, first) = (pod_key("large"), large.to_string(), store.revision().await);
    // Twelve segments of 31 MiB each, so that only the newest and a part of the next one fit.
    for _ in 0..120 {
        let value = |nth| {
            if nth % 2 == 0 {
                large.as_str()
            } else {
                r#"{"spec":{}}"#
            }
        };
        join_all((0..100).map(|nth| store.put(&key, value(nth)))).await;
    }
    let last = store.revision().await;
    cache.restart().await;
    let idle = cache.peak_memory_bytes();
    let first_event = async |revision: i64| {
        let path = format!("/api/v1/pods?watch=true&resourceVersion={revision}");
        cache.http().watch(&path).await.next().await
    };
    assert_eq!(first_event(first).await["object"]["code"], 410);
    let grown = (cache.peak_memory_bytes() - idle) as usize / MIB;
    assert!(grown < 240, "it took {grown} MiB");
    let event = first_event(last - 1100).await;
    assert_eq!(revision_of(&event["object"]), last - 1099);
}
