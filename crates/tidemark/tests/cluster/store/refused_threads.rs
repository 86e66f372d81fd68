//! A server that cannot start another thread goes on.

use std::fs;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::*;

/// A limit on tasks does not bind root. So each thread's stack is made larger than the address space
/// that is left, which is still plenty for all else.
const STACK_BYTES: u64 = 2 << 30;

fn allow_threads(node: &Node, is_allowed: bool) {
    let sizes = fs::read_to_string(format!("/proc/{}/status", node.pid())).unwrap();
    let line = sizes.lines().find(|it| it.starts_with("VmSize")).unwrap();
    let used = line
        .split_whitespace()
        .nth(1)
        .unwrap()
        .parse::<u64>()
        .unwrap()
        << 10;
    let limit = Rlimit {
        current: (!is_allowed).then_some(used + STACK_BYTES / 4 * 3),
        maximum: None,
    };
    prlimit(Pid::from_raw(node.pid() as i32), Resource::As, limit).unwrap();
}

#[tokio::test]
async fn servers_go_on_without_new_threads_and_a_snapshot_waits_for_one() {
    let cluster = Cluster::builder().store_args(&SMALL_LOG).build();
    let stack = format!("RUST_MIN_STACK={STACK_BYTES}");
    (cluster.nodes()).for_each(|node| node.start_under(&["env", &stack]));
    cluster.ready().await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    cluster.nodes().for_each(|node| allow_threads(node, false));

    until("a snapshot to come due", async || {
        cache.etcd().put("/registry/bulk", noise(100_000)).await;
        store.log().contains("has refused a thread")
    })
    .await;
    cache.etcd().put_pod("a", "n1").await;
    assert_eq!(cache.http().names("/api/v1/pods").await, ["a"]);
    allow_threads(store, true);
    until("the snapshot", async || {
        store.log().contains("saved a snapshot")
    })
    .await;
    assert!(cluster.nodes().all(|node| !node.log().contains("panicked")));
}
