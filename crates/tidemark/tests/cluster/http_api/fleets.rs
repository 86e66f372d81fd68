//! Many clients that read the same thing.

use std::io::Read;

use serde_json::{Value, json};

use crate::harness::{Cluster, pod, pod_key};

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
