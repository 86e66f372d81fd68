//! Many clients that read the same thing.

use std::collections::BTreeMap;
use std::io::{Read, read_to_string};
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};

use super::busy_streams::read_gzipped;
use super::watch_path;
use crate::harness::{Cluster, pod, pod_key, until};

const MADE: &str = "tidemark_cache_bulk_blocks_made_total";

#[tokio::test]
async fn a_small_collection_is_compressed_once_for_its_many_readers_whatever_their_selectors() {
    const READERS: usize = 200;
    let cluster = Cluster::builder()
        .cache_args(&["--gzip", "always"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    for number in 0..300_u32 {
        let name = format!("p{number:03}");
        let mut pod = pod(&name, "n1");
        let padding = String::from_iter((0..200).map(|it| (it * it * number % 977).to_string()));
        pod["metadata"]["annotations"] = json!({ "padding": padding });
        store.put(&pod_key(&name), pod.to_string()).await;
    }
    let expected = cache.http().get("/api/v1/pods").await.json()["items"].take();
    let mut lengths = Vec::new();
    for reader in 0..READERS {
        // Each of them is a connection of its own, and selects all pods in a way of its own.
        let http = cache.http().header("accept-encoding", "gzip");
        let path = format!("/api/v1/pods?labelSelector=reader!%3D{reader}");
        let (body, mut text) = (http.get(&path).await.body, Vec::new());
        let mut decoder = flate2::read::GzDecoder::new(&body[..]);
        decoder.read_to_end(&mut text).unwrap();
        assert_eq!(
            serde_json::from_slice::<Value>(&text).unwrap()["items"],
            expected
        );
        lengths.push(body.len());
    }
    let made = cache.metric(MADE).await;
    assert!((1.0..=20.0).contains(&made), "{made} blocks were made");
    assert!(lengths[READERS - 1] < lengths[20], "{lengths:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_reads_see_every_change_between_them() {
    let cluster = Cluster::builder()
        .cache_args(&["--gzip", "always"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let put = async |number: usize, is_rare: bool| {
        let name = format!("p{number:03}");
        let mut pod = pod(&name, "n1");
        pod["metadata"]["labels"] = json!({ "rare": is_rare.to_string() });
        pod["spec"]["hostname"] = "x".repeat(if is_rare { 12_000 } else { 1 }).into();
        let revision = store.put(&pod_key(&name), pod.to_string()).await;
        (name, (revision, is_rare))
    };
    let pods = join_all((0..400).map(|number| put(2 * number, number % 10 == 0))).await;
    let mut pods = BTreeMap::from_iter(pods);
    // It takes this many for some of a plan's blocks to be compressed again, and others not.
    for reader in 0..160 {
        let number = reader / 6 * 140 % 800;
        match reader % 24 {
            0 => pods.extend([put(number, true).await]),
            6 => pods.extend([put(number + 1, true).await]),
            12 => pods.extend([put(number, false).await]),
            18 => {
                let name = format!("p{number:03}");
                store.delete(&pod_key(&name)).await;
                pods.remove(&name);
            }
            _ => {}
        }
        // By the index, by a scan, and a page.
        for (query, only_rare, limit) in [
            ("labelSelector=rare%3Dtrue", true, usize::MAX),
            ("labelSelector=rare!%3Dfalse", true, usize::MAX),
            ("limit=200", false, 200),
        ] {
            let http = cache.http().header("accept-encoding", "gzip");
            let body = http.get(&format!("/api/v1/pods?{query}")).await.body;
            let text = read_to_string(flate2::read::GzDecoder::new(&body[..])).unwrap();
            let list: Value = serde_json::from_str(&text).unwrap();
            let version =
                |pod: &Value| json!([pod["metadata"]["name"], pod["metadata"]["resourceVersion"]]);
            let selected = pods
                .iter()
                .filter(|(_, (_, is_rare))| *is_rare || !only_rare);
            let expected =
                selected.map(|(name, (revision, _))| json!([name, revision.to_string()]));
            assert_eq!(
                Vec::from_iter(list["items"].as_array().unwrap().iter().map(version)),
                Vec::from_iter(expected.take(limit)),
                "reader {reader} with {query}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_gets_every_change_of_a_quiet_collection_compressed_once() {
    const CROWD: usize = 100;
    const EVENTS: usize = 60;
    let cluster = Cluster::builder()
        .cache_args(&["--gzip", "always", "--window-age", "2s"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let start = store.put_pod("first", "n1").await;
    let follow = async |reader: usize| {
        let http = [cache.http(), cache.http().http2()]
            .into_iter()
            .nth(reader % 2);
        let query = format!("allowWatchBookmarks=true&labelSelector=reader!%3D{reader}");
        read_gzipped(http.unwrap(), &watch_path(start, &query)).await
    };
    let write = async {
        until("the crowd", async || {
            cache.metric("tidemark_cache_watchers").await >= CROWD as f64
        })
        .await;
        let (mut written, mut stored) = (Vec::new(), 0);
        for number in 0..=EVENTS {
            let name = if number == EVENTS {
                "last".into()
            } else {
                format!("p{}", number % 7)
            };
            let mut pod = pod(&name, "n1");
            pod["metadata"]["annotations"] = json!({"filler": format!("{number:05}").repeat(600)});
            stored += pod.to_string().len();
            let revision = store.put(&pod_key(&name), pod.to_string()).await;
            written.push(format!("{name}@{revision}"));
            tokio::time::sleep(Duration::from_millis(number as u64 % 4 * 10)).await;
        }
        (written, stored)
    };
    let ((written, stored), crowd) = tokio::join!(write, join_all((0..CROWD).map(follow)));
    for (changes, sent) in crowd {
        assert_eq!(changes, written);
        assert!(sent < stored / 8, "{sent} of {stored} bytes");
    }
    // An event has one block for after the event before it, and one for after a bookmark.
    assert!(cache.metric(MADE).await <= 3.0 * EVENTS as f64);
}
