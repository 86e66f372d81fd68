//! Every limit at ten times its size: a refusal that names it, in bounded memory, losing nothing.

mod connections;
mod counts;
mod names;
mod sizes;

use futures::{StreamExt, stream};

use crate::harness::*;

const MIB: usize = 1 << 20;
/// Several times an idle node, and far below what the refused requests add up to.
const MEMORY_CAP: u64 = 512 << 20;

/// The nodes still serve, hold nothing of what they refused, and never grew large.
async fn assert_unharmed(cluster: &Cluster) {
    let last = cluster.stores[0].etcd().put_pod("last", "n1").await;
    assert_eq!(last, 2);
    assert_eq!(
        cluster.caches[0].http().names("/api/v1/pods").await,
        ["last"]
    );
    assert_within_memory(cluster);
}

pub fn assert_within_memory(cluster: &Cluster) {
    for node in cluster.nodes() {
        assert!(
            node.peak_memory_bytes() < MEMORY_CAP,
            "{} took {} bytes",
            node.name,
            node.peak_memory_bytes()
        );
    }
}

/// Loads `count` pods that hold next to nothing, every ninth of them on the node `n1`.
async fn load_tiny_pods(store: &Etcd, count: usize) {
    let entry = |number: usize| {
        let value = match number % 9 {
            0 => r#"{"spec":{"nodeName":"n1"}}"#,
            _ => "{}",
        };
        (pod_key(&number.to_string()), value.to_owned())
    };
    stream::iter((0..count).step_by(100))
        .for_each_concurrent(16, async |start| {
            store.put_all((start..start + 100).map(entry)).await;
        })
        .await;
}
