//! The same answers over HTTP/1.1 and HTTP/2, compressed or not, and in each format.

use std::io::{Read, Write};

use http_body_util::BodyExt;

use crate::harness::start_as_if_on_etcd;

use super::*;
use crate::harness::{Cluster, Http, patiently};

/// Enough for an answer to span many buffers and to be worth compressing.
const COUNT: usize = 1024;

async fn loaded_cluster() -> Cluster {
    let cluster = Cluster::builder()
        .cache_args(&["--gzip", "always"])
        .start()
        .await;
    load(&cluster.stores[0].etcd(), "p").await;
    cluster
}

async fn load(store: &Etcd, filler: &str) {
    let entry = |number: usize| {
        let name = format!("p{number:04}");
        let mut pod = pod(&name, &format!("n{}", number % 2));
        pod["spec"]["padding"] = json!(format!("{filler}{number:04}").repeat(2400));
        (pod_key(&name), pod.to_string())
    };
    for start in (0..COUNT).step_by(128) {
        store.put_all((start..start + 128).map(entry)).await;
    }
}

fn both_versions(cluster: &Cluster) -> [Http; 2] {
    [cluster.caches[0].http(), cluster.caches[0].http().http2()]
}

/// Reads exactly one gzip member and checks its CRC, as the strictest clients do.
fn gunzip(mut compressed: &[u8]) -> String {
    let mut text = String::new();
    flate2::bufread::GzDecoder::new(&mut compressed)
        .read_to_string(&mut text)
        .unwrap();
    assert!(compressed.is_empty(), "bytes follow the first gzip member");
    text
}

#[tokio::test]
async fn a_large_list_is_the_same_however_it_travels() {
    let cluster = loaded_cluster().await;
    let store = cluster.stores[0].etcd();
    for (query, count) in [
        ("", COUNT),
        ("limit=700", 700),
        ("fieldSelector=metadata.name!=p0002", COUNT - 1),
    ] {
        // Whatever was prepared for the previous readers is now out of date.
        let changed = store.put_pod("p0001", "n1").await;
        let path = &format!("{PODS}?{query}");
        let expected = cluster.caches[0].http().json(path).await;
        assert_eq!(versions(&expected).len(), count);
        assert!(versions(&expected).contains(&format!("p0001@{changed}")));
        for http in both_versions(&cluster) {
            assert_eq!(http.json(path).await, expected);
            assert_eq!(
                http.clone()
                    .header("accept-encoding", "gzip;q=0")
                    .json(path)
                    .await,
                expected
            );
            let compressed = http.header("accept-encoding", "br, gzip").get(path).await;
            assert_eq!(compressed.headers["content-encoding"], "gzip");
            assert_eq!(
                serde_json::from_str::<Value>(&gunzip(&compressed.body)).unwrap(),
                expected
            );
        }
    }
}

/// An older disk keeps the store's identity, so the same keys come again at the same revisions.
#[tokio::test]
async fn nothing_prepared_for_a_replaced_history_is_sent_again() {
    let cluster = start_as_if_on_etcd(&["--gzip", "always"]).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    store.kill();
    let empty = store.copy_disk();
    for filler in ["x", "y"] {
        store.restore_disk(&empty);
        store.start();
        cluster.ready().await;
        load(&store.etcd(), filler).await;
        let compressed = cache.http().header("accept-encoding", "gzip");
        let list = gunzip(&compressed.get(PODS).await.body);
        assert_eq!(
            list.matches(&format!("\"padding\":\"{filler}")).count(),
            COUNT
        );
    }
}

#[tokio::test]
async fn a_compressed_stream_is_one_member_that_holds_nothing_back() {
    let cluster = loaded_cluster().await;
    let path = &watch_path(0, "allowWatchBookmarks=true");
    for http in both_versions(&cluster) {
        let response = http
            .header("user-agent", "Go-http-client/2.0")
            .header("accept-encoding", "gzip")
            .try_send("GET", path)
            .await
            .unwrap();
        assert_eq!(response.headers()["content-encoding"], "gzip");
        let (mut body, mut decoder) = (
            response.into_body(),
            flate2::write::GzDecoder::new(Vec::new()),
        );
        let mut read_through = async |marker: &str| loop {
            let frame = patiently(marker, body.frame()).await.unwrap().unwrap();
            decoder.write_all(&frame.into_data().unwrap()).unwrap();
            decoder.flush().unwrap();
            let text = String::from_utf8_lossy(decoder.get_ref());
            if text.ends_with('\n') && text.contains(marker) {
                return text.matches("\"ADDED\"").count();
            }
        };
        assert_eq!(read_through("initial-events-end").await, COUNT);
        cluster.stores[0].etcd().put_pod("p0001", "n1").await;
        assert_eq!(read_through("MODIFIED").await, COUNT);
    }

    let http = cluster.caches[0]
        .http()
        .header("user-agent", "Go-http-client/2.0")
        .header("accept-encoding", "gzip");
    let ended = gunzip(&http.get(&format!("{path}&timeoutSeconds=1")).await.body);
    assert!(
        ended
            .lines()
            .all(|line| serde_json::from_str::<Value>(line).is_ok())
    );
}

#[tokio::test]
async fn large_events_keep_their_places_among_small_ones_and_bookmarks() {
    let cluster = loaded_cluster().await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let path = &watch_path(0, "allowWatchBookmarks=true");
    let mut bodies = Vec::new();
    for encoding in ["identity", "gzip"] {
        let http = http
            .clone()
            .header("user-agent", "Go-http-client/2.0")
            .header("accept-encoding", encoding);
        bodies.push(http.try_send("GET", path).await.unwrap().into_body());
    }
    let objects = [
        ("a", 0),
        ("b", 300_000),
        ("c", 0),
        ("d", 70_000),
        ("e", 70_000),
    ];
    let entries = objects.map(|(name, padding)| {
        let mut pod = pod(name, "n1");
        pod["padding"] = "x".repeat(padding).into();
        (pod_key(name), pod.to_string())
    });
    store.put_all(entries).await;
    let added = store.revision().await;
    store.delete(&pod_key("b")).await;
    let last = store.put_pod("last", "n1").await;
    let mut expected = Vec::from(objects.map(|(name, _)| format!("ADDED {name}@{added}")));
    expected.push(format!("DELETED b@{}", added + 1));
    expected.push(format!("ADDED last@{last}"));

    for (mut body, is_gzipped) in bodies.into_iter().zip([false, true]) {
        let mut decoder = flate2::write::GzDecoder::new(Vec::new());
        let mut text = Vec::new();
        let is_whole = |text: &[u8]| {
            let end = String::from_utf8_lossy(&text[text.len().saturating_sub(4096)..]);
            end.ends_with('\n') && end.contains("\"last\"")
        };
        while !is_whole(&text) {
            let frame = patiently(path, body.frame()).await.unwrap().unwrap();
            let data = frame.into_data().unwrap();
            if is_gzipped {
                decoder.write_all(&data).unwrap();
                decoder.flush().unwrap();
                text.append(decoder.get_mut());
            } else {
                text.extend(data);
            }
        }
        let (mut changes, mut bookmarked) = (Vec::new(), 0);
        for line in String::from_utf8(text).unwrap().lines().skip(COUNT) {
            let event: Value = serde_json::from_str(line).unwrap();
            let (kind, object) = (event["type"].as_str().unwrap(), &event["object"]);
            assert!(kind == "BOOKMARK" || revision_of(object) > bookmarked);
            match kind {
                "BOOKMARK" => bookmarked = revision_of(object),
                _ => changes.push(format!("{kind} {}", version(object))),
            }
        }
        assert_eq!(changes, expected);
    }
}

#[tokio::test]
async fn tables_and_metadata_are_served_beside_whole_objects() {
    let cluster = loaded_cluster().await;
    let http = cluster.caches[0].http().http2();
    let asking = |kind: &str| {
        http.clone().header(
            "accept",
            &format!("application/json;as={kind};v=v1;g=meta.k8s.io"),
        )
    };
    let (whole, _) = http.stream(PODS).await.initial_state().await;
    let partial = |object: &Value| json!({"kind": "PartialObjectMetadata", "apiVersion": "meta.k8s.io/v1", "metadata": object["metadata"]});
    let metadata: Vec<_> = whole.iter().map(partial).collect();
    assert_eq!(metadata.len(), COUNT);

    assert_eq!(
        asking("PartialObjectMetadataList").json(PODS).await["items"],
        json!(metadata)
    );
    assert_eq!(
        asking("PartialObjectMetadata")
            .stream(PODS)
            .await
            .initial_state()
            .await
            .0,
        metadata
    );
    assert_eq!(
        asking("PartialObjectMetadata")
            .json(&pod_path("p0000"))
            .await,
        metadata[0]
    );

    let table = asking("Table").json(PODS).await;
    assert!(
        table["rows"]
            .as_array()
            .unwrap()
            .iter()
            .map(|row| &row["object"])
            .eq(&metadata)
    );
    let mut watch = asking("Table").watch(&watch_path(0, "")).await;
    for position in 0..COUNT {
        let event = watch.next().await;
        assert_eq!(event["object"]["rows"][0], table["rows"][position]);
        assert_eq!(
            event["object"]["columnDefinitions"].is_array(),
            position == 0
        );
    }
}
