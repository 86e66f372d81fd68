//! Watches that carry enough to be compressed.

use std::io::Write;
use std::time::{Duration, Instant};

use http_body_util::BodyExt;
use serde_json::{Value, json};

use super::{version, watch_path};
use crate::harness::{Cluster, Http, patiently, pod, pod_key};

/// The changes of a gzipped watch through the pod `last`, and the bytes that they took to send.
pub async fn read_gzipped(http: Http, path: &str) -> (Vec<String>, usize) {
    let response = http
        .header("user-agent", "Go-http-client/2.0")
        .header("accept-encoding", "gzip")
        .try_send("GET", path)
        .await
        .unwrap();
    assert_eq!(response.headers()["content-encoding"], "gzip");
    let (mut body, mut decoder, mut sent) = (
        response.into_body(),
        flate2::write::GzDecoder::new(Vec::new()),
        0,
    );
    let is_whole = |text: &[u8]| {
        let end = String::from_utf8_lossy(&text[text.len().saturating_sub(4096)..]);
        end.ends_with('\n') && end.contains("\"last\"")
    };
    while !is_whole(decoder.get_ref()) {
        let data = patiently(path, body.frame())
            .await
            .unwrap()
            .unwrap()
            .into_data()
            .unwrap();
        sent += data.len();
        decoder.write_all(&data).unwrap();
        decoder.flush().unwrap();
    }
    let events = serde_json::Deserializer::from_slice(decoder.get_ref()).into_iter::<Value>();
    let changes = events
        .map(Result::unwrap)
        .filter(|event| event["type"] != "BOOKMARK");
    let checked = |event: Value| {
        let annotations = &event["object"]["metadata"]["annotations"];
        let padding = annotations["padding"].as_str().unwrap_or("");
        assert!(padding.is_empty() || annotations["checksum"] == checksum(padding));
        version(&event["object"])
    };
    (changes.map(checked).collect(), sent)
}

/// Annotations that show whether they arrived intact. A watch never reaches gzip's own checksum.
fn annotations(padding: String) -> Value {
    json!({"checksum": checksum(&padding), "padding": padding})
}

fn checksum(text: &str) -> String {
    let mut crc = flate2::Crc::new();
    crc.update(text.as_bytes());
    crc.sum().to_string()
}

#[tokio::test]
async fn a_backlog_is_compressed_once_for_watchers_that_resume_from_different_places() {
    const EVENTS: usize = 1500;
    let cluster = Cluster::builder()
        .cache_args(&["--gzip", "always"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let mut revisions = vec![store.put_pod("first", "n1").await];
    let (mut expected, mut stored) = (Vec::new(), 0);
    for number in 0..=EVENTS {
        let name = if number == EVENTS {
            "last".into()
        } else {
            format!("p{}", number % 50)
        };
        let mut pod = pod(&name, "n1");
        // Events too small to compress alone, ordinary ones, and some too large to copy.
        let length = match number {
            _ if number % 5 == 0 => 0,
            _ if number % 499 == 0 => 30_000,
            _ => 1000,
        };
        pod["metadata"]["annotations"] = annotations(format!("{number:05}").repeat(length));
        stored += pod.to_string().len();
        revisions.push(store.put(&pod_key(&name), pod.to_string()).await);
        expected.push(format!("{name}@{}", revisions[number + 1]));
    }
    cache.reached(revisions[EVENTS + 1]).await;

    for skipped in [0, 7, 100] {
        let shared_before = cache
            .metric("tidemark_cache_bulk_blocks_shared_total")
            .await;
        let (changes, sent) = read_gzipped(cache.http(), &watch_path(revisions[skipped], "")).await;
        assert_eq!(changes, expected[skipped..]);
        assert!(sent < stored / 10, "{sent} of {stored} bytes");
        // The backlog is about 48 runs.
        let shared = cache
            .metric("tidemark_cache_bulk_blocks_shared_total")
            .await
            - shared_before;
        assert!(
            skipped == 0 || shared >= 15.0,
            "only {shared} blocks were shared"
        );
    }
}

/// Each of these events is compressed with reference to the one before it in the stream.
#[tokio::test]
async fn live_events_inflate_rightly_whatever_lies_between_them() {
    // The short window makes for many bookmarks.
    let cluster = Cluster::builder()
        .cache_args(&["--gzip", "always", "--window-age", "4s"])
        .start()
        .await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let start = store.put_pod("first", "n1").await;
    let write = async {
        let (mut written, began) = (Vec::new(), Instant::now());
        while written.len() < 100 || began.elapsed() < Duration::from_secs(2) {
            let number = written.len();
            let name = format!("p{}", number % 3);
            let mut pod = pod(&name, "n1");
            let length = if number % 7 == 0 { 0 } else { 4000 };
            let padding: String = (number..number + length)
                .map(|it| format!("{it:07}"))
                .collect();
            pod["metadata"]["annotations"] = annotations(padding);
            written.push(format!(
                "{name}@{}",
                store.put(&pod_key(&name), pod.to_string()).await
            ));
        }
        written.push(format!("last@{}", store.put_pod("last", "n1").await));
        written
    };
    let all = watch_path(start, "allowWatchBookmarks=true");
    let some = watch_path(start, "fieldSelector=metadata.name!=p1");
    let (mut written, (all, _), (some, _)) = tokio::join!(
        write,
        read_gzipped(cache.http(), &all),
        read_gzipped(cache.http(), &some)
    );
    assert_eq!(all, written);
    written.retain(|version| !version.starts_with("p1@"));
    assert_eq!(some, written);
    assert!(cache.metric("tidemark_cache_bulk_blocks_made_total").await > 0.0);
}
